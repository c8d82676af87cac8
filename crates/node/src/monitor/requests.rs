//! How long requests take, and why they are refused.

use std::time::Duration;

use lanternfold_protocol::{Observer, Refusal};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

type Labels<const N: usize> = [(&'static str, &'static str); N];

const BUCKETS_SECONDS: [f64; 12] = [0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.35, 0.5, 1.0, 2.0, 5.0];

pub struct Requests {
    seconds: Family<Labels<1>, Histogram>,
    refusals: Family<Labels<2>, Counter>,
}

impl Default for Requests {
    fn default() -> Self {
        Self { seconds: Family::new_with_constructor(|| Histogram::new(BUCKETS_SECONDS)), refusals: Family::default() }
    }
}

impl Requests {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("request_seconds", "From a request's arrival to its reply", self.seconds.clone());
        registry.register("refusals", "Requests and connections turned down", self.refusals.clone());
    }
}

impl Observer for Requests {
    fn served(&self, request: &'static str, took: Duration) {
        self.seconds.get_or_create(&[("request", request)]).observe(took.as_secs_f64());
    }

    fn refused(&self, request: &'static str, refusal: &Refusal) {
        let reason = match refusal {
            Refusal::Denied(_) => "denied",
            Refusal::Throttled => "throttled",
            Refusal::Busy => "busy",
            Refusal::Behind | Refusal::Rebuilding => "behind",
            Refusal::FewHeard => "unavailable",
            Refusal::FewWhole => "few_whole",
            Refusal::TimedOut => "timed_out",
            Refusal::OtherLibrarian => "other_librarian",
            Refusal::UnknownKey => "unknown_key",
            Refusal::Changed => "changed",
            Refusal::Purged => "purged",
            Refusal::Taken => "taken",
            Refusal::Unshelved(_) => "unshelved",
            Refusal::NoDestination => "no_destination",
            Refusal::ArchiveFull => "archive_full",
            Refusal::TurnedDown(..) => "turned_down",
            Refusal::Expired(_) => "expired",
            Refusal::Missing => "missing",
            Refusal::Retired => "retired",
            Refusal::Stalling => "stalling",
            Refusal::Incompatible(_) => "incompatible",
            Refusal::Fork(_) => "fork",
            Refusal::Malformed | Refusal::Invalid(_) => "invalid",
            Refusal::Unreachable | Refusal::Broken | Refusal::Unavailable(_) | Refusal::Undecided(_) => "unavailable",
        };
        self.refusals.get_or_create(&[("request", request), ("reason", reason)]).inc();
    }
}
