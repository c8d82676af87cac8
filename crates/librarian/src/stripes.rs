//! Coding the stripes that a commit changes. A stripe is coded whole, so the documents that stay are read back first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lanternfold_net::gather::read_stripe;
use lanternfold_protocol::catalog::{CommitAttempt, Piece, Seated, Stripe};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Recent, Refusal, offload};
use lanternfold_scheme::Scheme;

use crate::seating::{Occupant, Row, Seating};

/// The documents of stripes written lately, by number and first root. The next upload of a width goes where the last went.
pub type StripeCache = Recent<(usize, Digest), Arc<[Option<Seated>]>>;

pub const STRIPE_CACHE_BYTES: usize = 256 << 20;

pub struct Encoded {
    pub number: u32,
    /// `None` for a stripe that is now empty.
    pub stripe: Option<Stripe>,
    /// By share. An empty stripe has none.
    pub pieces: Vec<Piece>,
}

/// The stripes that a commit reads back.
pub struct Sources {
    scheme: Scheme,
    stripes: BTreeMap<usize, Arc<[Option<Seated>]>>,
}

impl Sources {
    pub fn new(scheme: Scheme) -> Self {
        Self { scheme, stripes: BTreeMap::new() }
    }

    /// Reads the stripes in which those of `occupants` lie that are not new, unless it has them.
    pub async fn read(
        &mut self,
        members: &Members,
        seating: &Seating,
        stripe_cache: &StripeCache,
        occupants: Vec<&Occupant>,
    ) -> Result<(), Refusal> {
        let scheme = self.scheme;
        let old = occupants.into_iter().filter(|occupant| occupant.document.is_none());
        let numbers = old.map(|occupant| scheme.stripe_and_seat(occupant.entry.slot).0);
        let numbers: BTreeSet<usize> = numbers.filter(|number| !self.stripes.contains_key(number)).collect();
        let read = async |number: usize| {
            // Only a thief seats a name in a stripe that has no version.
            let Some(stripe) = &seating.catalog.stripes()[number] else {
                return Ok((number, vec![None; scheme.seats].into()));
            };
            let documents = match stripe_cache.get(&(number, stripe.root)) {
                Some(documents) => documents,
                None => read_stripe(members, stripe).await?.into(),
            };
            Ok::<_, Refusal>((number, documents))
        };
        self.stripes.extend(try_join_all(numbers.into_iter().map(read)).await?);
        Ok(())
    }

    pub fn document_of(&self, occupant: &Occupant) -> Option<Seated> {
        let (stripe, seat) = self.scheme.stripe_and_seat(occupant.entry.slot);
        occupant.document.clone().or_else(|| self.stripes[&stripe][seat].clone())
    }
}

/// Drops the stripes that were replaced, and those of commits that lost to another librarian's.
pub fn keep_only(stripe_cache: &mut StripeCache, stripes: &[Option<Stripe>]) {
    stripe_cache.retain(|&(number, root), _| matches!(stripes.get(number), Some(Some(now)) if now.root == root));
}

pub async fn encode(
    sources: &Sources,
    stripe_cache: &mut StripeCache,
    attempt: CommitAttempt,
    rows: &BTreeMap<usize, Row>,
) -> Vec<Encoded> {
    let (scheme, document_of) = (sources.scheme, |occupant: &Occupant| sources.document_of(occupant));
    let mut encodings = Vec::new();
    for (&number, row) in rows {
        let documents: Arc<[Option<Seated>]> =
            (0..scheme.seats).map(|seat| row.seats.get(&seat).and_then(document_of)).collect();
        let (number, width, is_empty) = (number as u32, row.width.max(1) as u32, row.seats.is_empty());
        encodings.push(async move {
            let seated = documents.clone();
            let code = move || {
                if is_empty {
                    return Encoded { number, stripe: None, pieces: Vec::new() };
                }
                let (digest, seats) = Seated::lay_out(&scheme, width, &seated);
                let pieces = Piece::encode(&scheme, attempt, number, width, &seats);
                Encoded { number, stripe: Some(Stripe { width, digest, root: pieces[0].label.root() }), pieces }
            };
            (offload(code).await, documents)
        });
    }
    let remember = |(encoded, documents): (Encoded, Arc<[Option<Seated>]>)| {
        if let Some(stripe) = &encoded.stripe {
            let bytes = documents.iter().flatten().map(|document| document.bytes.len() + 512).sum();
            stripe_cache.insert((encoded.number as usize, stripe.root), documents, bytes);
        }
        encoded
    };
    join_all(encodings).await.into_iter().map(remember).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stripes_of_a_commit_that_lost_do_not_stay_in_the_cache() {
        let (won, lost) = (Digest::of(b"won"), Digest::of(b"lost"));
        let (keys, mut cache) = ([(0, won), (0, lost), (1, lost), (2, lost)], StripeCache::new(100));
        keys.into_iter().for_each(|key| cache.insert(key, Arc::new([]), 1));
        keep_only(&mut cache, &[Some(Stripe { width: 1, digest: won, root: won }), None]);
        assert_eq!(keys.map(|key| cache.get(&key).is_some()), [true, false, false, false]);
    }
}
