//! Where the two halves meet. This file only carries messages between them, and decides nothing.

use std::sync::{Arc, OnceLock};

use futures::future::join_all;
use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::offload;

use crate::network::{NetworkHalf, NewestHead};
use crate::secret::{Delivery, FixedDelay, Retrieved, Wanted};
use crate::threads::{Cancel, Threads};
use crate::{Class, Error, handover};

/// One reader: it never accepts an older snapshot than one it has seen.
#[derive(Clone)]
pub struct Device {
    pub(crate) network: Arc<NetworkHalf>,
    pub(crate) threads: Arc<Threads>,
    pub(crate) newest: Arc<NewestHead>,
    /// The task that follows the library ends with the last device.
    pub(crate) upkeep: Arc<OnceLock<Cancel>>,
}

impl Device {
    /// Retrieves a document so that no coalition of servers within the library's limit learns which.
    ///
    /// A name that does not exist costs a retrieval like any other, and nothing is ever answered from a cache. This
    /// returns at a moment that was set before decoding began, so the caller may at once send more or disconnect. It
    /// works on any runtime. If the future is dropped, the retrieval still runs to its end.
    pub async fn get(&self, name: &Name) -> Result<Retrieved, Error> {
        self.get_as(name, Class::Plain).await
    }

    /// As [`Self::get`], fetching the slots of `class` at one snapshot, be the document long, short or missing. One that
    /// lies in more slots gives [`Error::Long`].
    ///
    /// Peers see the class. So make a long retrieval only when a person asks for one, and never choose it by the document.
    pub async fn get_as(&self, name: &Name, class: Class) -> Result<Retrieved, Error> {
        self.get_all_as(std::slice::from_ref(name), class).await.remove(0)
    }

    /// Several at once. All are hashed before the first message, and none is opened before the last.
    pub async fn get_all(&self, names: &[Name]) -> Vec<Result<Retrieved, Error>> {
        self.get_all_as(names, Class::Plain).await
    }

    /// As [`Self::get_all`], each with a retrieval of this class.
    pub async fn get_all_as(&self, names: &[Name], class: Class) -> Vec<Result<Retrieved, Error>> {
        self.fetch_and_open(names.iter().map(|name| Wanted::new(name, class)).collect(), Delivery::open).await
    }

    /// Fetches them all, opens each, and returns at a moment that was set before the opening began.
    pub(crate) async fn fetch_and_open<T: Send + 'static>(
        &self,
        wanted: Vec<Wanted>,
        open: fn(&Delivery) -> Result<T, Error>,
    ) -> Vec<Result<T, Error>> {
        let deliveries = join_all(wanted.into_iter().map(|wanted| self.fetch(wanted))).await;
        let delay = FixedDelay::for_opening(deliveries.iter().flatten());
        let delay = if deliveries.iter().all(Result::is_ok) { delay } else { delay.counted_from_now() };
        let open = move || deliveries.into_iter().map(|delivery| open(&delivery?)).collect();
        let opened = self.threads.on_opening(open, move || delay.end()).outcome().await;
        opened.expect("the secret half lasts as long as the client")
    }

    /// Runs both halves of one retrieval until its replies are in. Decoding them is left to [`Delivery::open`].
    pub(crate) async fn fetch(&self, wanted: Wanted) -> Result<Delivery, Error> {
        let (aimer, orders) = handover::channel();
        let (network, newest, purpose) = (self.network.clone(), self.newest.clone(), wanted.purpose);
        let openers = self.threads.on_aiming(wanted.aim_on_order(orders));
        let received =
            self.threads.on_network(async move { network.retrieve(&newest, purpose, aimer).await }).outcome().await??;
        Ok(Delivery::new(openers.outcome().await?, received))
    }

    pub(crate) async fn refresh(&self) -> Result<u64, Error> {
        let newest = self.newest.clone();
        self.ask(|network| async move { network.refresh(&network.index, &newest).await }).await?
    }

    pub(crate) async fn refresh_listing(&self) -> Result<u64, Error> {
        let newest = self.newest.clone();
        let refresh = |network: Arc<NetworkHalf>| async move {
            let reader = network.clone();
            offload(move || _ = reader.listing()).await;
            network.refresh(network.listing(), &newest).await
        };
        self.ask(refresh).await?
    }

    /// Has the network half do something that involves no secret.
    pub(crate) async fn ask<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<NetworkHalf>) -> F) -> Result<T, Error>
    where
        F: Future<Output = T> + Send + 'static,
    {
        self.threads.on_network(work(self.network.clone())).outcome_or_cancel().await
    }
}
