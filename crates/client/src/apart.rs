//! A reader whose halves share no memory, as in a page, where each is an instance of WebAssembly in a worker of its own.
//!
//! [`Apart`] is the network half's end, and [`SecretHalf`] the other. What passes between them is bytes, which only the
//! same build of this crate can read. `crates/wasm` binds both to JavaScript.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Head, Manifest, Part, ReadersPart, Region, SealedListing, SnapshotId, TextIndex};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::{Network, Refusal};
use parking_lot::Mutex;

use crate::handover::{self, Aim, Order, PostedOrder, PostedReplies, Purpose, Replies, Spooled};
use crate::search::Round;
pub use crate::secret::apart::{Opened, PostedHint, Retrieval, SecretHalf, Wish};
pub use crate::secret::listing::PostedListing;
use crate::state::Mark;
use crate::threads::Threads;
use crate::turnstile::Turnstile;
use crate::{Class, Client, Error, Given, Options};

/// A client that is told no name to read. It runs on the caller's runtime, which must do no secret work.
pub struct Apart {
    client: Client,
    /// The snapshot whose index the secret half has.
    posted_index: Mutex<Option<SnapshotId>>,
    /// The listing that the last update led to.
    posted_listing: Mutex<SealedListing>,
    /// For plain retrievals and for long ones, so that a plain one never waits for minutes.
    turnstiles: [Turnstile; 2],
}

impl Apart {
    /// `network` must not [reach the servers](Network::reaches_servers). Sends nothing yet.
    pub fn open(given: &Given, options: Options, network: Arc<dyn Network>) -> Result<Self, Error> {
        let client = Client::build(given, options, Threads::Simulated, network, Arc::default())?;
        client.network.take_recent();
        Ok(Self {
            client,
            posted_index: Mutex::default(),
            posted_listing: Mutex::default(),
            turnstiles: Default::default(),
        })
    }

    /// Reads the stored roster and index, which every call does that needs them.
    pub async fn resume(&self) {
        self.client.network.resume().await;
    }

    /// Holds the device to the encoded head that a page or a Node program of the format before this one has stored.
    pub async fn take_over(&self, head: &[u8]) -> Result<(), Error> {
        let head: Head = decode(head).map_err(Refusal::from)?;
        self.client.network.state.keep_mark(&Mark { head, roster: head.roster }).await
    }

    /// Forgets the keys that it holds, and starts from these.
    pub fn start_from_keys(&self, ring: Keyring, owner: Option<lanternfold_protocol::trust::SigningKey>) {
        self.client.network.keys.start_from(ring, owner);
    }

    /// For all but reading and searching, which it would do on this thread.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Steps 3 to 8 of a retrieval. `aim` posts an order to [`SecretHalf::take_order`], and brings its aim at a moment that
    /// was set beforehand. Returns what [`Retrieval::take_replies`] takes last. Before that it takes what `spool` was last
    /// given for each range, in order.
    pub async fn fetch(
        &self,
        class: Class,
        aim: impl AsyncFn(Vec<u8>) -> Option<Bytes>,
        spool: impl Fn(usize, Vec<u8>) + Send + Sync + 'static,
    ) -> Result<Vec<u8>, Error> {
        let spool =
            move |Spooled { range, set, replies, .. }| spool(range, posted([(set, replies)]).unwrap_or_default());
        self.fetch_for(Purpose::Document(class), aim, spool).await
    }

    /// Likewise for a document whose [hint](PostedHint) is of this snapshot.
    pub async fn fetch_hinted(
        &self,
        snapshot: &[u8],
        aim: impl AsyncFn(Vec<u8>) -> Option<Bytes>,
    ) -> Result<Vec<u8>, Error> {
        self.fetch_for(Purpose::Hinted(decode(snapshot).map_err(Refusal::from)?), aim, drop).await
    }

    /// Likewise for a look-up of results.
    pub async fn locate(&self, aim: impl AsyncFn(Vec<u8>) -> Option<Bytes>) -> Result<Vec<u8>, Error> {
        self.fetch_for(Purpose::Results, aim, drop).await
    }

    /// Likewise for a round of a search.
    pub async fn fetch_blocks(
        &self,
        round: Round,
        aim: impl AsyncFn(Vec<u8>) -> Option<Bytes>,
    ) -> Result<Vec<u8>, Error> {
        self.fetch_for(Purpose::Search(round), aim, drop).await
    }

    /// The index of the text. One that is out of date costs a search only a pin, so this sends nothing if it has any.
    /// But a large library would still answer for the one before its newest.
    pub async fn text_index(&self) -> Result<Arc<TextIndex>, Error> {
        self.client.network.resume().await;
        let held = self.client.network.index.view().map(|index| index.text_index().clone());
        match held.filter(|held| held.exists() && !self.client.is_large()) {
            Some(held) => Ok(held),
            None => self.client.text_index().await,
        }
    }

    /// The listing's snapshot, and for [`PostedListing::updated`] what has come since the last call. Sends and opens nothing.
    pub async fn update_of_listing(&self, scoped: &Client) -> Option<(u64, Vec<u8>)> {
        self.client.network.listing.load().await;
        let (sealed, keyring) = (SealedListing::clone(&*self.client.network.listing.view()?), self.keyring());
        keyring.sealer(scoped.scope()).ok()?;
        let older = std::mem::replace(&mut *self.posted_listing.lock(), sealed.clone());
        let (runs, names) = (Bytes::from(sealed.update_from(&older)), self.client.network.listing.names());
        Some((sealed.id().number, encode(&(&*keyring, scoped.scope(), runs, names))))
    }

    /// Whether it has a listing, and a relay's news tells of a later snapshot. Where writes do not settle no news comes by
    /// itself, and so it asks for some if it `may_ask`.
    ///
    /// Without news the index moves only when a document is opened, and then a refresh would follow each opening.
    pub async fn is_listing_behind(&self, may_ask: bool) -> bool {
        let network = &self.client.network;
        let Some(listed) = network.listing.id().filter(|_| !self.client.is_large()) else { return false };
        let newest = match may_ask && self.client.members().roster.settling_ms == 0 {
            true => network.rumoured_snapshot().await,
            false => self.client.steps().snapshot().filter(|_| network.is_following()),
        };
        Some(listed.number) < newest
    }

    /// Whether there is a listing to be had without sending.
    pub async fn has_listing(&self) -> bool {
        self.client.network.listing.load().await;
        self.client.network.listing.id().is_some()
    }

    /// Blobs done and blobs in all, of the index and of the listing, while each is being downloaded.
    /// Then the bytes of long retrievals, and of long uploads.
    pub fn progress(&self) -> [Option<(u64, u64)>; 4] {
        let [index, listing] = self.client.network.progress_of_each();
        [index, listing, self.client.download_progress(), self.client.upload_progress()]
    }

    /// See [`Client::keyring`].
    pub fn keyring(&self) -> Arc<lanternfold_protocol::keyring::Keyring> {
        self.client.keyring()
    }

    /// The commits that the catalog has taken in since the last call, or the newest of them.
    pub fn take_recent(&self) -> Vec<Arc<Manifest>> {
        self.client.network.take_recent()
    }

    async fn fetch_for(
        &self,
        purpose: Purpose,
        aim: impl AsyncFn(Vec<u8>) -> Option<Bytes>,
        spool: impl Fn(Spooled) + Send + Sync + 'static,
    ) -> Result<Vec<u8>, Error> {
        let (mut aimer, mut orders) = handover::channel(spool);
        aimer.takes_turns = true;
        let aim_on_order = async move {
            let mut number = 0;
            while let Some((order, aimed)) = orders.recv().await {
                if !aimed.is_closed() {
                    let Some(bytes) = aim(self.post(order)).await else { return };
                    _ = aimed.send(Aim { number, bytes });
                    number += 1;
                }
            }
        };
        let network = &self.client.network;
        let is_long = matches!(purpose, Purpose::Document(class) if class != Class::Plain);
        let retrieval = Box::pin(network.remembering(network.retrieve(&self.client.marks, purpose, aimer)));
        let (received, ()) = tokio::join!(self.turnstiles[usize::from(is_long)].pass(retrieval), aim_on_order);
        posted(received?.replies)
    }

    fn post(&self, Order { part, head, index, finding, scheme, keyring, secrets, .. }: Order) -> Vec<u8> {
        let is_of_blocks = secrets.span().region() == Some(Region::Blocks);
        let is_held = !is_of_blocks && self.posted_index.lock().replace(head.id) == Some(head.id);
        let copy = || index.at(head.id).ok().flatten().expect("an order's index covers its head").to_bytes();
        let index = (!is_held).then(|| copy().into());
        let finding = finding.convert(|replies| match &*replies {
            Replies::Fold(fold) => Ok(encode(fold).into()),
            Replies::Answers(_) => Err(()),
        });
        let finding = finding.expect("it reaches no servers");
        encode(&PostedOrder { part, head, index, finding, scheme, keyring, secrets: secrets.into_bytes().into() })
    }
}

fn posted(replies: impl IntoIterator<Item = (usize, Replies)>) -> Result<Vec<u8>, Error> {
    let fold = |(set, replies)| match replies {
        Replies::Fold(fold) => Ok((set, fold)),
        Replies::Answers(_) => Err(Refusal::Unreachable),
    };
    Ok(encode(&replies.into_iter().map(fold).collect::<Result<PostedReplies, _>>()?))
}
