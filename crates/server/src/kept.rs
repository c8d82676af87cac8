//! The sums of recent answers that have not been sent yet. A relay asks for them when another server is late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::{Either, ready};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{AnswerId, Sum, Sums};
use lanternfold_protocol::timing::QUERY_LIFETIME;
use lanternfold_protocol::trust::{Mask, PublicKey};
use lanternfold_scheme::{Scheme, Widths};
use tokio::time::Instant;

use crate::scan::FarLanes;

/// Answers may take this many bytes, and a sixteenth of the shard more: larger shards have slower stragglers.
const LEAST_BYTES: usize = 40 << 20;
/// The most that is held in buffers which wait for another query.
const SPARE_BYTES: usize = 8 << 20;

/// One query's lanes, from which each sum is made when it is asked for. Each is given once, so an answer costs no more
/// than its lanes.
pub struct Unsent {
    scheme: Scheme,
    mask: Arc<Mask>,
    lanes: Lanes,
    given: Widths,
}

/// Each lane's total.
pub enum Lanes {
    /// End to end.
    Here(Vec<u8>),
    Far(Arc<dyn FarLanes>),
}

/// The relay that asked, if one did.
type Asker = Option<PublicKey>;

/// Bounded in bytes and in time. Whoever has the most kept loses its oldest, so a relay that never releases its answers
/// does not push out the others'.
#[derive(Default)]
pub struct Kept {
    answers: BTreeMap<AnswerId, (Unsent, Asker, Arrival)>,
    /// Each asker's answers, oldest first. Only the roster's relays get here, so there are few askers.
    arrivals: BTreeMap<Asker, BTreeSet<Arrival>>,
    count: u64,
    /// The buffers of answers that are gone, for the scan to write over.
    spare: Vec<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    number: u64,
    at: Instant,
    id: AnswerId,
}

impl Unsent {
    pub fn new(scheme: &Scheme, mask: Mask, lanes: Lanes) -> Self {
        Self { scheme: *scheme, mask: Arc::new(mask), lanes, given: Widths::default() }
    }

    pub fn take(&mut self, widths: Widths) -> Result<impl Future<Output = Result<Sums, Refusal>> + use<>, Refusal> {
        if widths.iter().any(|width| width > self.scheme.lanes || self.given.contains(width)) {
            return Err(Refusal::Missing);
        }
        widths.iter().for_each(|width| self.given.insert(width));
        let sums = match &self.lanes {
            Lanes::Here(lanes) => Either::Left(ready(Ok(self.scheme.sums(lanes, widths)))),
            Lanes::Far(lanes) => Either::Right(lanes.clone().sums(widths)),
        };
        let (mask, length) = (self.mask.clone(), self.scheme.answer_bytes());
        Ok(async move {
            let mut sums = BytesMut::from(Bytes::from(sums.await?));
            let masked = |width| {
                let (mut sum, nonce) = (sums.split_to(length), rand::random());
                mask.apply(width, &nonce, &mut sum);
                Sum { nonce, masked: sum.freeze() }
            };
            Ok(Sums(widths.iter().map(masked).collect()))
        })
    }
}

impl Kept {
    /// `piece_bytes` is what one answer takes, and `stripes` how many such the shard holds.
    pub fn keep(&mut self, asker: Asker, unsent: Unsent, piece_bytes: usize, stripes: usize) -> AnswerId {
        let id = rand::random();
        if unsent.given.len() < unsent.scheme.lanes {
            self.count += 1;
            let arrival = Arrival { number: self.count, at: Instant::now(), id };
            self.answers.insert(id, (unsent, asker, arrival));
            self.arrivals.entry(asker).or_default().insert(arrival);
        }
        while self.answers.len() > LEAST_BYTES / piece_bytes + stripes / 16
            && let Some(&oldest) = self.arrivals.values().max_by_key(|own| own.len()).and_then(BTreeSet::first)
        {
            self.remove(&oldest.id);
        }
        self.expire();
        id
    }

    pub fn take(
        &mut self,
        id: &AnswerId,
        widths: Widths,
    ) -> Result<impl Future<Output = Result<Sums, Refusal>> + use<>, Refusal> {
        self.answers.get_mut(id).ok_or(Refusal::Missing)?.0.take(widths)
    }

    pub fn release(&mut self, ids: &[AnswerId]) {
        ids.iter().for_each(|id| self.remove(id));
    }

    pub fn expire(&mut self) {
        let now = Instant::now();
        let old =
            self.arrivals.values().flat_map(|own| own.iter().take_while(|arrival| now - arrival.at > QUERY_LIFETIME));
        self.release(&old.map(|arrival| arrival.id).collect::<Vec<_>>());
    }

    /// A buffer for the scan, which may be empty or hold an earlier answer.
    pub fn spare_buffer(&mut self) -> Vec<u8> {
        self.spare.pop().unwrap_or_default()
    }

    fn remove(&mut self, id: &AnswerId) {
        let Some((Unsent { lanes, .. }, asker, arrival)) = self.answers.remove(id) else { return };
        self.arrivals.entry(asker).or_default().remove(&arrival);
        if let Lanes::Here(lanes) = lanes
            && self.spare.iter().chain([&lanes]).map(Vec::len).sum::<usize>() <= SPARE_BYTES
        {
            self.spare.push(lanes);
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::trust::OpeningKey;
    use lanternfold_scheme::Settings;

    use super::*;

    const MEBIBYTE: usize = 1 << 20;

    fn unsent() -> Unsent {
        let scheme: Scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
        let mask = OpeningKey::generate().public().seal(b"", &vec![0].into()).1.mask(&Default::default());
        Unsent::new(&scheme, mask, Lanes::Here(vec![0; scheme.lanes * scheme.answer_bytes()]))
    }

    fn widths(widths: &[usize]) -> Widths {
        widths.iter().copied().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn each_sum_is_given_once_under_a_mask_of_its_own() {
        let mut kept = Kept::default();
        let id = kept.keep(None, unsent(), MEBIBYTE, 0);
        let Sums(sums) = kept.take(&id, widths(&[6, 3])).unwrap().await.unwrap();
        assert_ne!(sums[0].masked, sums[1].masked, "both sums are zeros, so these are their masks");
        for refused in [&[3][..], &[7], &[32]] {
            assert_eq!(kept.take(&id, widths(refused)).err(), Some(Refusal::Missing));
        }
        assert!(kept.take(&id, widths(&[1])).is_ok());
    }

    /// A relay can send a query twice, and the second time its mask and its widths are the same.
    #[tokio::test]
    async fn a_sum_that_is_given_again_has_another_nonce() {
        let nonce = async || unsent().take(widths(&[3])).unwrap().await.unwrap().0[0].nonce;
        assert_ne!(nonce().await, nonce().await);
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_kept_is_bounded_in_bytes_and_in_time() {
        let mut kept = Kept::default();
        let ids: Vec<_> = (0..100).map(|_| kept.keep(None, unsent(), MEBIBYTE, 160)).collect();
        let held = |kept: &Kept| ids.iter().map(|id| kept.answers.contains_key(id)).collect::<Vec<_>>();
        assert_eq!(held(&kept), [[false; 50], [true; 50]].concat());
        kept.release(&ids[90..]);
        assert_eq!(kept.answers.len(), 40);
        tokio::time::advance(QUERY_LIFETIME * 2).await;
        kept.expire();
        assert!(kept.answers.is_empty() && kept.arrivals[&None].is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_that_never_releases_its_answers_does_not_push_out_anothers() {
        let mut kept = Kept::default();
        let mut keep = |relay| kept.keep(Some(PublicKey([relay; 32])), unsent(), MEBIBYTE, 0);
        let honest: Vec<_> = (0..10).map(|_| keep(1)).collect();
        (0..1000).for_each(|_| _ = keep(2));
        assert!(honest.iter().all(|id| kept.take(id, widths(&[3])).is_ok()));
    }
}
