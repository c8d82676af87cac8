//! Deliberate bugs. A checker's silence means something only if it is known to catch these.
//!
//! In a release build [`on`] is the constant `false`, so the bugs are not even compiled in.

pub mod stops;

/// Whether `bug` is switched on, by `LANTERNFOLD_PLANT` (names joined by commas) or by [`on_this_thread`].
#[inline(always)]
pub fn on(bug: &str) -> bool {
    cfg!(debug_assertions) && (FROM_ENVIRONMENT.split(',').any(|name| name == bug) || ON_THREAD.get() == Some(bug))
}

/// Plants one bug, or none, for code that runs on this thread: a whole simulated library, for instance.
pub fn on_this_thread(bug: Option<&'static str>) {
    ON_THREAD.set(bug);
}

static FROM_ENVIRONMENT: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("LANTERNFOLD_PLANT").unwrap_or_default());

thread_local! {
    static ON_THREAD: std::cell::Cell<Option<&'static str>> = const { std::cell::Cell::new(None) };
}

/// The librarian acknowledges a write well before its head is published.
pub const EARLY_ACKNOWLEDGMENT: &str = "early-acknowledgment";
/// The reader keeps the first head it pinned.
pub const STALE_PIN: &str = "stale-pin";
/// Servers answer from their oldest snapshot, and the reader does not verify.
pub const WRONG_SNAPSHOT: &str = "wrong-snapshot";
/// A server damages every answer it gives.
pub const LYING_SERVER: &str = "lying-server";
/// A query's noise has one degree too few, so 4 servers can interpolate the target.
pub const LOW_DEGREE: &str = "low-degree";
/// A reader draws the same noise at every attempt, so a retry repeats it.
pub const REUSED_RANDOMNESS: &str = "reused-randomness";
/// A reader sends no query for a name that the catalog lacks.
pub const NO_QUERY_IF_MISSING: &str = "no-query-if-missing";
/// Between its pin and its query, a reader takes longer over a name that exists.
pub const DELAY_BY_NAME: &str = "delay-by-name";
/// A reader takes 2 s to look a name up, which shows on the wire if it does so after sending anything.
pub const SLOW_LOOKUP: &str = "slow-lookup";
/// A reader takes half a second to decode, which shows on the wire if it has anything left to send.
pub const SLOW_DECODING: &str = "slow-decoding";
/// A reader asks again when a document does not verify.
pub const RETRY_AFTER_FAILED_HASH: &str = "retry-after-failed-hash";
/// A reader does not verify the bytes that round a slot up to whole lanes.
pub const UNCHECKED_FILLER: &str = "unchecked-filler";
