//! From a plan's rows to coded pieces, which takes reading back the documents that stay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use lanternfold_catalog::{Attempt, Piece, Stripe};
use lanternfold_gather::read_stripe;
use lanternfold_protocol::{Fleet, Recent, Refusal, offload};
use lanternfold_trust::Digest;

use crate::seating::{Occupant, Row, Seating};

/// The documents of stripes written lately, by first root. The next upload of a width goes where the last one went.
pub type Shelf = Recent<Digest, Arc<[Bytes]>>;

pub const SHELF_BYTES: usize = 256 << 20;

pub struct Encoded {
    pub number: u32,
    /// `None` for a stripe that is now empty.
    pub stripe: Option<Stripe>,
    /// By slice, then share.
    pub pieces: Vec<Vec<Piece>>,
}

pub async fn encode(
    fleet: &Fleet,
    seating: &Seating,
    shelf: &mut Shelf,
    attempt: Attempt,
    rows: &BTreeMap<usize, Row>,
) -> Result<Vec<Encoded>, Refusal> {
    let scheme = seating.scheme;
    let staying = rows.values().flat_map(|row| row.seats.values()).filter(|occupant| occupant.document.is_none());
    let sources: BTreeSet<usize> = staying.map(|occupant| scheme.stripe_and_seat(occupant.entry.slot).0).collect();
    let read = async |number: usize| {
        let stripe = seating.catalog.stripes()[number].as_ref().expect("a stripe with a document has a version");
        let documents = match shelf.get(&stripe.roots[0]) {
            Some(documents) => documents,
            None => read_stripe(fleet, stripe, seating.lengths(number)).await?.into_iter().map(Bytes::from).collect(),
        };
        Ok::<_, Refusal>((number, documents))
    };
    let old: BTreeMap<usize, Arc<[Bytes]>> = try_join_all(sources.into_iter().map(read)).await?.into_iter().collect();

    let bytes_of = |occupant: &Occupant| {
        let (stripe, seat) = scheme.stripe_and_seat(occupant.entry.slot);
        occupant.document.clone().unwrap_or_else(|| old[&stripe][seat].clone())
    };
    let mut encodings = Vec::new();
    for (&number, row) in rows {
        let documents: Arc<[Bytes]> =
            (0..scheme.seats).map(|seat| row.seats.get(&seat).map(bytes_of).unwrap_or_default()).collect();
        let (number, width, slices) =
            (number as u32, row.width as u32, if row.seats.is_empty() { 0 } else { scheme.slices });
        let encode_slice = |slice| {
            let documents = documents.clone();
            offload(move || {
                Piece::encode(
                    &scheme,
                    attempt,
                    number,
                    slice,
                    width,
                    &documents.iter().map(|d| &d[..]).collect::<Vec<_>>(),
                )
            })
        };
        let pieces = join_all((0..slices).map(encode_slice));
        encodings.push(async move {
            let pieces = pieces.await;
            let stripe = (slices > 0)
                .then(|| Stripe { width, roots: pieces.iter().map(|of_slice| of_slice[0].label.root()).collect() });
            (Encoded { number, stripe, pieces }, documents)
        });
    }
    let shelve = |(encoded, documents): (Encoded, Arc<[Bytes]>)| {
        if let Some(stripe) = &encoded.stripe {
            let bytes = documents.iter().map(|document| document.len() + 64).sum();
            shelf.insert(stripe.roots[0], documents, bytes);
        }
        encoded
    };
    Ok(join_all(encodings).await.into_iter().map(shelve).collect())
}
