//! How many servers to ask, and for which sums. It follows from their waits alone.
//!
//! Each further server costs a scan and saves bytes. So those beyond the fewest are asked unless they would keep the
//! retrieval waiting, and those beyond a full quorum only while they have room to spare.

use std::time::Duration;

use lanternfold_protocol::tried;
use lanternfold_scheme::{Scheme, Widths};

use crate::gather::records::Rank;

/// Waits that differ by less than this are alike.
pub const LATENESS: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The best this many are asked.
    pub asked: usize,
    /// With this many answers, no further sums are needed.
    pub needed: usize,
    pub widths: Widths,
    pub is_roomy: bool,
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
            // Crowded servers are held against the median. Against one another, several of them would all look in time,
            // and fall ever further behind together.
            let others = if rank.crowded || rank.wait.as_secs_f32() > tried!("HEAVY", 0.3) {
                ranks[fewest / 2].wait
            } else {
                last_needed.wait
            };
            !rank.troubled
                && rank.wait <= patience(others, narrowing).mul_f32(tried!("ASK", 1.0))
                && !(rank.crowded && at >= scheme.write_quorum())
        };
        let at_hand = fewest + ranks.iter().enumerate().skip(fewest).take_while(is_worth_asking).count();
        let sound = ranks.iter().filter(|rank| !rank.troubled).count();
        let at_hand = at_hand.max(sound.saturating_sub(tried!("LEFT_OUT", 6.0) as usize));
        let at_hand = at_hand.max(tried!("LEAST", 0.0) as usize).min(tried!("MOST", 255.0) as usize);
        let plan = Self::for_servers(scheme, at_hand);
        // A spare saves fetching narrower sums from everyone when one server is late.
        let has_spare = at_hand > plan.needed && ranks[..=plan.needed].iter().all(|rank| !rank.crowded);
        Self { asked: plan.needed + usize::from(has_spare), is_roomy: sound > scheme.write_quorum() + 2, ..plan }
    }

    fn for_servers(scheme: &Scheme, servers: usize) -> Self {
        let steps = scheme.steps_for(servers).expect("no fewer than the fewest are planned for");
        let needed = steps.iter().map(|step| step.servers).max().unwrap_or(servers);
        Self { asked: needed, needed, widths: steps.iter().map(|step| step.width).collect(), is_roomy: false }
    }
}

/// How long a server is worth waiting for when enough others take `wait`, and doing without it takes `narrowing` more.
/// The margin is for the bytes, which others wait behind.
pub fn patience(wait: Duration, narrowing: Duration) -> Duration {
    wait.mul_f32(tried!("MARGIN", 1.2)) + narrowing + LATENESS
}
