//! Coding the stripes that a commit changes. A stripe is coded whole, so the documents that stay are read back first.
//! Servers are then sent only the columns that have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lanternfold_net::gather::read_stripe;
use lanternfold_protocol::catalog::{CommitAttempt, Difference, Seated, Seats, Stripe};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Recent, Refusal, offload};
use lanternfold_scheme::Scheme;

use crate::delivery::Parcel;
use crate::seating::{Occupant, Row, Seating, SeatingPlan};

pub struct StripeCache {
    /// The documents of stripes written lately, by number and root. The next upload most often goes where the last went.
    written: Recent<(usize, Digest), Arc<Seats>>,
    /// The stripes that the servers lacked, or that were coded wrongly, when they were last needed.
    pub unreadable: BTreeSet<u32>,
}

impl StripeCache {
    pub fn new(bytes: usize) -> Self {
        Self { written: Recent::new(bytes), unreadable: BTreeSet::new() }
    }

    pub fn get(&self, number_and_root: &(usize, Digest)) -> Option<Arc<Seats>> {
        self.written.get(number_and_root)
    }
}

pub const STRIPE_CACHE_BYTES: usize = 256 << 20;

pub struct Encoded {
    pub number: u32,
    /// `None` for a stripe that is now empty.
    pub stripe: Option<Stripe>,
    /// An empty stripe has none.
    pub pieces: Parcel,
}

/// The stripes that a commit reads back.
pub struct Sources {
    scheme: Scheme,
    stripes: BTreeMap<usize, Arc<Seats>>,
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
        stripe_cache: &mut StripeCache,
        occupants: Vec<&Occupant>,
    ) -> Result<(), Refusal> {
        let scheme = self.scheme;
        let old = occupants.into_iter().filter(|occupant| occupant.document.is_none());
        let numbers = old.map(|occupant| scheme.stripe_and_seat(occupant.entry.slot).0);
        let numbers: BTreeSet<usize> = numbers.filter(|number| !self.stripes.contains_key(number)).collect();
        let read = async |number: usize| {
            // Only a thief seats a name in a stripe that has no version.
            let Some(stripe) = &seating.catalog.stripes()[number] else {
                return Ok((number, Arc::default()));
            };
            let documents = match stripe_cache.get(&(number, stripe.root)) {
                Some(documents) => documents,
                None => read_stripe(members, stripe).await.map_err(|refusal| (number, refusal))?.into(),
            };
            Ok::<_, (usize, Refusal)>((number, documents))
        };
        let outcome = try_join_all(numbers.into_iter().map(read)).await;
        if let Err((number, Refusal::Missing | Refusal::Malformed)) = outcome {
            stripe_cache.unreadable.insert(number as u32);
        }
        self.stripes.extend(outcome.map_err(|(_, refusal)| refusal)?);
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.stripes.len()
    }

    pub fn document_of(&self, occupant: &Occupant) -> Option<Seated> {
        let (stripe, seat) = self.scheme.stripe_and_seat(occupant.entry.slot);
        occupant.document.clone().or_else(|| self.stripes[&stripe].get(seat, occupant.key()))
    }

    /// By seat. Only a thief lists a document as shorter than it is, and the plan then has no room for it.
    fn documents_of(&self, row: &Row) -> Vec<Vec<Seated>> {
        let mut seats = vec![Vec::new(); self.scheme.seats];
        for (seat, occupant) in row.values() {
            seats[*seat]
                .extend(self.document_of(occupant).filter(|it| it.bytes.len() <= occupant.entry.stored as usize));
        }
        seats
    }

    /// The stripe as it is now, if any document stays in it. What else happens to have been read must not matter.
    fn to_build_on(&self, number: usize, row: &Row) -> Option<Arc<Seats>> {
        let stays = |old: &Occupant| old.document.is_none() && self.scheme.stripe_and_seat(old.entry.slot).0 == number;
        row.values().any(|(_, occupant)| stays(occupant)).then(|| self.stripes[&number].clone())
    }
}

/// Drops the stripes that were replaced, and those of commits that lost to another librarian's.
pub fn keep_only(stripe_cache: &mut StripeCache, stripes: &[Option<Stripe>]) {
    stripe_cache
        .written
        .retain(|&(number, root), _| matches!(stripes.get(number), Some(Some(now)) if now.root == root));
}

pub async fn encode(
    sources: &Sources,
    stripe_cache: &mut StripeCache,
    attempt: CommitAttempt,
    plan: &SeatingPlan<'_>,
) -> Vec<Encoded> {
    let (scheme, mut codings) = (sources.scheme, Vec::new());
    for (&number, row) in &plan.rows {
        let (documents, width) = (sources.documents_of(row), plan.width(number) as u32);
        let root = plan.catalog().stripes().get(number).and_then(Option::as_ref).map(|stripe| stripe.root);
        let (base, before) = root.zip(sources.to_build_on(number, row)).unzip();
        let code = move || {
            let before = before.unwrap_or_default();
            let seats = Seats::lay_out(&scheme, width, &documents, &before);
            let (stripe, pieces) = seats.encode(&scheme, attempt, number as u32);
            let difference =
                base.map(|base| Difference { base, width, columns: seats.changed_columns(&scheme, &before) });
            (seats, stripe, Parcel::new(&scheme, pieces, difference))
        };
        codings.push(async move { (number, if width > 0 { Some(offload(code).await) } else { None }) });
    }
    let remember = |(number, coded): (usize, Option<(Seats, Stripe, Parcel)>)| {
        stripe_cache.unreadable.remove(&(number as u32));
        let Some((seats, stripe, pieces)) = coded else {
            return Encoded { number: number as u32, stripe: None, pieces: Vec::new().into() };
        };
        let bytes = seats.memory_bytes();
        stripe_cache.written.insert((number, stripe.root), seats.into(), bytes);
        Encoded { number: number as u32, stripe: Some(stripe), pieces }
    };
    join_all(codings).await.into_iter().map(remember).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stripes_of_a_commit_that_lost_do_not_stay_in_the_cache() {
        let (won, lost) = (Digest::of(b"won"), Digest::of(b"lost"));
        let (keys, mut cache) = ([(0, won), (0, lost), (1, lost), (2, lost)], StripeCache::new(100));
        keys.into_iter().for_each(|key| cache.written.insert(key, Arc::default(), 1));
        keep_only(&mut cache, &[Some(Stripe { width: 1, digest: won, root: won }), None]);
        assert_eq!(keys.map(|key| cache.get(&key).is_some()), [true, false, false, false]);
    }
}
