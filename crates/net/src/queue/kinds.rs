//! A queue for each [`Kind`], so that an overload of one takes no place from another. All follow the same rules, and differ in
//! their limits alone. journal/decisions/places-for-each-kind.md has the figures behind those.

use lanternfold_protocol::burden::Kind;
use lanternfold_protocol::timing::{ATTEMPT_LATE, QUEUE_WAIT, USUAL_CALL};

use super::{Limits, Queue};

/// One node's queues.
pub struct Queues<L>([Queue<L>; Kind::ALL.len()]);

impl<L: Ord + Copy> Queues<L> {
    /// For one of so many `doors`. No kind has more than `most_places`.
    pub fn of_a_door(doors: usize, most_places: usize) -> Self {
        let usual = Limits::of_a_door(doors);
        let up_to = |places| Limits { first_places: places, most_places: places, ..usual };
        // A long retrieval that is under way would lose all its ranges by one that was shed.
        let for_ranges = |places| Limits { standing_wait: None, ..up_to(places) };
        // They wait for a pass that they share, which more places do not make longer.
        let for_heavy_ranges = |places| Limits { fewest_places: places, ..for_ranges(places) };
        let limits = |kind| match kind {
            Kind::Documents | Kind::Blocks => usual,
            // It takes a round trip to the servers and hardly any of their time.
            Kind::LookUp => up_to(256),
            // A search takes six places at once, and twice as long as a plain retrieval.
            Kind::Hands => Limits {
                round: ATTEMPT_LATE,
                easy_round: ATTEMPT_LATE * 3 / 2,
                first_places: 3 * usual.first_places,
                fewest_places: 24,
                ..usual
            },
            // While the rows are few, a few readers keep the servers busy.
            Kind::LightRange => for_ranges(16),
            // Sixteen readers, each with all of its ranges.
            Kind::ShortRange => for_heavy_ranges(256),
            // Four, each with a stripe's worth.
            Kind::LongRange => for_heavy_ranges(96),
        };
        let capped = |limits: Limits| Limits { most_places: limits.most_places.min(most_places), ..limits };
        Self(Kind::ALL.map(|kind| Queue::new(capped(limits(kind)))))
    }

    /// For a server whose scan is quickest with a batch of `largest_batch`.
    pub fn of_a_server(largest_batch: usize) -> Self {
        let usual = Limits::of_a_scan(64, largest_batch);
        let with_places = |fewest_places, first_places, most_places| Limits {
            fewest_places,
            first_places,
            most_places,
            full_after: Some(USUAL_CALL),
            ..usual
        };
        let for_ranges = |limits| Limits { round: QUEUE_WAIT, easy_round: QUEUE_WAIT, ..limits };
        let limits = |kind| match kind {
            // The doors see enough of these to judge by themselves, and must hold a burst.
            Kind::Documents | Kind::LookUp => usual,
            Kind::Blocks | Kind::Hands => with_places(16, 256, 512),
            // Places grow by what finishes, which would be too slow for work that takes seconds.
            Kind::LightRange | Kind::ShortRange => for_ranges(with_places(256, 1536, 2048)),
            // A pass may outlast any call, so its time says nothing of the load.
            Kind::LongRange => for_ranges(with_places(1024, 1024, 1024)),
        };
        Self(Kind::ALL.map(|kind| Queue::new(limits(kind))))
    }

    /// That of one kind.
    pub fn of(&self, kind: Kind) -> &Queue<L> {
        &self.0[kind as usize]
    }
}
