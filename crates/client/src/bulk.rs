//! Reading many documents openly, as an export and an indexer do. It takes coded pieces instead of making retrievals, so
//! as few servers will do as a stripe has seats. They see what is read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use lanternfold_net::gather::history::{self, Peers, Progress};
use lanternfold_net::gather::read_stripe;
use lanternfold_protocol::catalog::{Catalog, Listed, MAX_PARTS, Name, NameKey, Part as _, Seated, unpack};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::Slot;

use crate::network::NetworkHalf;
use crate::{Client, Error};

const STRIPES_AT_ONCE: usize = 8;

/// A document and its verified bytes, or `None` if its writer stored what does not expand.
pub type Read<'a> = (Listed<'a>, Option<Vec<u8>>);

/// One part of a document that is yet to be read.
struct Part<'a> {
    document: Listed<'a>,
    number: usize,
    key: NameKey,
    seat: usize,
}

impl Client {
    /// Downloads all that the servers know of the newest snapshot, and keeps none of it. It is for exports and audits.
    pub async fn fetch_catalog(&self) -> Result<Catalog, Error> {
        self.update_catalog(None).await
    }

    /// As [`Self::fetch_catalog`], downloading only what has changed since an `earlier` one.
    pub async fn update_catalog(&self, earlier: Option<Catalog>) -> Result<Catalog, Error> {
        self.refresh().await?;
        let fetch = |network: Arc<NetworkHalf>| async move {
            let (members, newest) = (network.members(), network.index.id().expect("a refresh leaves an index"));
            let have = match earlier {
                Some(catalog) if catalog.id() == newest => return Ok(catalog),
                _ => earlier.as_ref().map(Catalog::id),
            };
            let peers = Peers::new(members.servers(), newest.number as usize);
            let update = history::fetch::<Catalog>(&peers, have, newest, &Progress::default()).await?;
            offload(move || {
                let mut catalog = update.checkpoint.or(earlier).expect("who has nothing gets a checkpoint");
                update.manifests.iter().try_for_each(|manifest| catalog.apply(manifest))?;
                Ok::<_, Refusal>(catalog)
            })
            .await
        };
        Ok(self.device.ask(fetch).await??)
    }

    /// Reads some of a catalog's documents, in no order and not privately. It takes an admin's profile or an indexer's.
    ///
    /// An error stands for one stripe, and the stream goes on. Servers soon drop the stripes that writes replace, so ask
    /// again for what is missing with a newer catalog.
    pub fn read_openly<'a, D: Iterator<Item = Listed<'a>>>(
        &self,
        catalog: &'a Catalog,
        documents: D,
    ) -> impl Stream<Item = Result<Read<'a>, Error>> + use<'a, D> {
        let (members, scheme) = (self.members(), self.scheme());
        let mut by_stripe: BTreeMap<usize, Vec<Part>> = BTreeMap::new();
        for document in documents {
            for (number, (name, slot)) in parts_of(catalog, document.name).enumerate() {
                let (stripe, seat) = scheme.stripe_and_seat(slot);
                by_stripe.entry(stripe).or_default().push(Part { document, number, key: name.key(), seat });
            }
        }
        let read = move |(number, parts): (usize, Vec<Part<'a>>)| {
            let stripe = catalog.stripes()[number].clone().expect("a stripe with a document has a version");
            let members = members.clone();
            // A task of its own goes on while the caller works, and so is never late through the caller's fault.
            let seats = tokio::spawn(async move { read_stripe(&members, &stripe).await });
            async move { (parts, seats.await.unwrap_or(Err(Refusal::Broken))) }
        };

        // Parts of long documents, until the stripes with the rest have come.
        let mut gathered: BTreeMap<&str, BTreeMap<usize, Bytes>> = BTreeMap::new();
        let mut take = move |Part { document, number, key, seat }: Part<'a>, seats: &[Option<Seated>]| {
            let Some(seated) = seats[seat].as_ref().filter(|seated| seated.name == key) else {
                return Some(Err(Error::Verification(format!("{:?} is not where the catalog has it", document.name))));
            };
            let parts = gathered.entry(document.name).or_default();
            parts.insert(number, seated.bytes.clone());
            if parts.len() < document.parts {
                return None;
            }
            let slots: Vec<_> = gathered.remove(document.name)?.into_values().collect();
            Some(Ok((document, unpack(scheme.slot_bytes, &slots).ok())))
        };
        stream::iter(by_stripe).map(read).buffer_unordered(STRIPES_AT_ONCE).flat_map(move |(parts, seats)| {
            stream::iter(match seats {
                Ok(seats) => parts.into_iter().filter_map(|part| take(part, &seats)).collect(),
                Err(refusal) => vec![Err(refusal.into())],
            })
        })
    }

    /// The digests of the stripes that a document lies in. While those stay, so do its bytes.
    pub fn stripes_of(&self, catalog: &Catalog, name: &str) -> Vec<Digest> {
        let scheme = self.scheme();
        let digest = |(_, slot)| Some(catalog.stripes()[scheme.stripe_and_seat(slot).0].as_ref()?.digest);
        parts_of(catalog, name).filter_map(digest).collect()
    }
}

/// The name and slot of each part of a document.
fn parts_of(catalog: &Catalog, name: &str) -> impl Iterator<Item = (Name, Slot)> {
    let name = Name::new(name).expect("a committed name is valid");
    (0..MAX_PARTS)
        .map(move |number| name.part(number))
        .map_while(|part| catalog.get(&part).map(|entry| (part, entry.slot)))
}
