//! How many servers to ask, and for which sums. It follows from their waits alone.
//!
//! Each further server costs a scan and saves bytes. So those beyond the fewest are asked unless they would keep the
//! retrieval waiting, and those beyond a full quorum only while they have room to spare.

use std::time::Duration;

use lanternfold_protocol::messages::Load;
use lanternfold_scheme::{Scheme, Widths};

use crate::gather::records::Rank;

/// Waits that differ by less than this are alike.
pub const LATENESS: Duration = Duration::from_millis(8);

/// What a server may be slower than the others and still be worth its scan, since narrower sums cost bytes that other
/// retrievals wait behind.
const MARGIN: f32 = 1.2;
/// With servers to spare the slow ones are not asked, so a straggler is most often just unlucky, and soon there.
const MARGIN_WITH_SPARES: f32 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    /// The best this many are asked.
    pub asked: usize,
    /// With this many answers, no further sums are needed.
    pub needed: usize,
    pub widths: Widths,
    /// A straggler is waited for until it has taken this many times as long as the fewest that decode.
    pub margin: f32,
}

impl Plan {
    /// Every server, for sums that a bare quorum decodes. The rest are spares that show up liars.
    pub fn everyone(scheme: &Scheme) -> Self {
        Self { asked: scheme.servers, ..Self::for_servers(scheme, scheme.write_quorum()) }
    }

    /// `ranks` has each share's best server, the best first.
    pub fn fitted(scheme: &Scheme, ranks: &[Rank], narrowing: Duration) -> Self {
        let fewest = scheme.fewest_answers();
        let Some(last_needed) = ranks.get(fewest - 1) else { return Self::for_servers(scheme, fewest) };
        let is_worth_asking = |&(at, rank): &(usize, &Rank)| {
            // Busy servers are held against the median. Against one another, several of them would all look in time,
            // and fall ever further behind together.
            let is_busy = rank.crowded || rank.wait >= Load::HEAVY_WAIT;
            let others = if is_busy { ranks[fewest / 2].wait } else { last_needed.wait };
            let is_in_time = rank.wait <= patience(others, MARGIN, narrowing);
            is_in_time && !rank.troubled && !(rank.crowded && at >= scheme.write_quorum())
        };
        let worth_asking = fewest + ranks.iter().enumerate().skip(fewest).take_while(is_worth_asking).count();
        // Leaving this many out by turns evens the load. In an overload all are slow, and leaving out more only adds bytes.
        let sound = ranks.iter().filter(|rank| !rank.troubled).count();
        let at_hand = worth_asking.max(sound.saturating_sub(scheme.silent));
        let plan = Self::for_servers(scheme, at_hand);
        // A spare saves fetching narrower sums from everyone when one server is late.
        let has_spare = at_hand > plan.needed && ranks[..=plan.needed].iter().all(|rank| !rank.crowded);
        let margin = if sound > scheme.write_quorum() + 2 { MARGIN_WITH_SPARES } else { MARGIN };
        Self { asked: plan.needed + usize::from(has_spare), margin, ..plan }
    }

    fn for_servers(scheme: &Scheme, servers: usize) -> Self {
        let steps = scheme.steps_for(servers).expect("no fewer than the fewest are planned for");
        let needed = steps.iter().map(|step| step.servers).max().unwrap_or(servers);
        Self { asked: needed, needed, widths: steps.iter().map(|step| step.width).collect(), margin: MARGIN }
    }
}

/// How long a server is worth waiting for when enough others take `wait`, and doing without it takes `narrowing` more.
pub fn patience(wait: Duration, margin: f32, narrowing: Duration) -> Duration {
    // A wider margin already covers the noise that LATENESS allows for.
    wait.mul_f32(margin).max(wait.mul_f32(MARGIN) + LATENESS) + narrowing
}
