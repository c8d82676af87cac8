//! The sums of recent answers that have not been sent yet. A relay asks for them when another server is late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{AnswerId, Sum, Sums};
use lanternfold_scheme::{Scheme, Widths};
use lanternfold_trust::Mask;
use tokio::time::Instant;

/// No retrieval waits longer than this between its first answer and its last.
const LIFETIME: Duration = Duration::from_secs(4);
/// Answers may take this many bytes, and a sixteenth of the shard more: larger shards have slower stragglers.
const LEAST_BYTES: usize = 40 << 20;

/// One query's sum of each width, the narrowest first. Each is given once, so an answer costs no more than its lanes.
pub struct Unsent {
    slice: usize,
    mask: Mask,
    sums: Vec<Option<BytesMut>>,
}

/// Bounded in bytes and in time. The oldest go first, so whoever asks most gains nothing over the others.
#[derive(Default)]
pub struct Kept {
    answers: BTreeMap<AnswerId, Unsent>,
    /// Oldest first. It may still list answers that have been released.
    arrivals: VecDeque<(AnswerId, Instant)>,
}

impl Unsent {
    /// From each lane's sum, end to end.
    pub fn new(scheme: &Scheme, slice: usize, mask: Mask, mut lanes: Vec<u8>) -> Self {
        scheme.accumulate(&mut lanes);
        let mut sums = BytesMut::from(Bytes::from(lanes));
        Self { slice, mask, sums: (0..scheme.lanes).map(|_| Some(sums.split_to(scheme.answer_bytes()))).collect() }
    }

    pub fn take(&mut self, widths: Widths) -> Result<Sums, Refusal> {
        let take = |width: usize| {
            let (mut sum, nonce) = (self.sums.get_mut(width - 1).and_then(Option::take)?, rand::random());
            self.mask.apply(self.slice, &nonce, &mut sum);
            Some(Sum { nonce, masked: sum.freeze() })
        };
        widths.iter().map(take).collect::<Option<_>>().map(Sums).ok_or(Refusal::Missing)
    }
}

impl Kept {
    /// `piece_bytes` is what one answer takes, and `stripes` how many such the shard holds.
    pub fn keep(&mut self, unsent: Unsent, piece_bytes: usize, stripes: usize) -> AnswerId {
        let id = rand::random();
        if unsent.sums.iter().any(Option::is_some) {
            self.answers.insert(id, unsent);
            self.arrivals.push_back((id, Instant::now()));
        }
        while self.answers.len() > LEAST_BYTES / piece_bytes + stripes / 16
            && let Some((oldest, _)) = self.arrivals.pop_front()
        {
            self.answers.remove(&oldest);
        }
        self.expire();
        id
    }

    pub fn take(&mut self, id: &AnswerId, widths: Widths) -> Result<Sums, Refusal> {
        self.answers.get_mut(id).ok_or(Refusal::Missing)?.take(widths)
    }

    pub fn release(&mut self, ids: &[AnswerId]) {
        ids.iter().for_each(|id| _ = self.answers.remove(id));
    }

    pub fn expire(&mut self) {
        while let Some((id, _)) = self.arrivals.pop_front_if(|(_, at)| at.elapsed() > LIFETIME) {
            self.answers.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_scheme::Settings;
    use lanternfold_trust::OpeningKey;

    use super::*;

    const MEBIBYTE: usize = 1 << 20;

    fn unsent() -> Unsent {
        let scheme: Scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
        let (_, mask) = OpeningKey::generate().public().seal(b"", vec![0].into());
        Unsent::new(&scheme, 0, mask, vec![0; scheme.lanes * scheme.answer_bytes()])
    }

    fn widths(widths: &[usize]) -> Widths {
        widths.iter().copied().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn each_sum_is_given_once_under_a_mask_of_its_own() {
        let mut kept = Kept::default();
        let id = kept.keep(unsent(), MEBIBYTE, 0);
        let Sums(sums) = kept.take(&id, widths(&[6, 3])).unwrap();
        assert_ne!(sums[0].masked, sums[1].masked, "both sums are zeros, so these are their masks");
        for refused in [&[3][..], &[7], &[32]] {
            assert_eq!(kept.take(&id, widths(refused)).err(), Some(Refusal::Missing));
        }
        assert!(kept.take(&id, widths(&[1])).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_kept_is_bounded_in_bytes_and_in_time() {
        let mut kept = Kept::default();
        let ids: Vec<_> = (0..100).map(|_| kept.keep(unsent(), MEBIBYTE, 160)).collect();
        let held = |kept: &Kept| ids.iter().map(|id| kept.answers.contains_key(id)).collect::<Vec<_>>();
        assert_eq!(held(&kept), [[false; 50], [true; 50]].concat());
        kept.release(&ids[90..]);
        assert_eq!(kept.answers.len(), 40);
        tokio::time::advance(LIFETIME * 2).await;
        kept.expire();
        assert!(kept.answers.is_empty() && kept.arrivals.is_empty());
    }
}
