//! The names of the deliberate bugs, and their switch. A checker's silence means something only if it catches these.
//!
//! Only tests depend on this crate. The bugs themselves are in `edits.toml`, and exist only in the copy of the tree that
//! `scripts/planted` builds.

pub mod stops;

use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{LazyLock, Mutex};

/// The environment variable that switches bugs on in a program of the planted build. It holds names joined by commas.
pub const VARIABLE: &str = "LANTERNFOLD_PLANT";

/// One of the edits makes this true.
const IS_PLANTED_BUILD: bool = false;

static FROM_ENVIRONMENT: LazyLock<String> = LazyLock::new(|| std::env::var(VARIABLE).unwrap_or_default());
static IN_THIS_PROCESS: Mutex<Option<&str>> = Mutex::new(None);

/// Whether `bug` is switched on, by [`VARIABLE`] or by [`plant`].
pub fn on(bug: &str) -> bool {
    FROM_ENVIRONMENT.split(',').any(|name| name == bug) || *IN_THIS_PROCESS.lock().expect("nothing panics") == Some(bug)
}

/// Switches `bug` on until the result is dropped. That holds for the whole process, and nextest gives each test its own.
pub fn plant(bug: &'static str) -> Planted {
    if !IS_PLANTED_BUILD {
        panic!("this build has no bug to switch on; run the test with `scripts/planted test`");
    }
    *IN_THIS_PROCESS.lock().expect("nothing panics") = Some(bug);
    Planted(())
}

thread_local! {
    /// Whether a reader has found a document, in the simulation that runs on this thread.
    pub static HAS_FOUND: Cell<bool> = const { Cell::new(false) };
    /// The next simulated client to be opened sends this kind of request a millisecond later, once that is so.
    pub static LATE_AFTER_FINDING: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// A bug that is switched on.
#[must_use]
pub struct Planted(());

impl Drop for Planted {
    fn drop(&mut self) {
        *IN_THIS_PROCESS.lock().expect("nothing panics") = None;
    }
}

/// For [`REUSED_RANDOMNESS`]: bytes that look random, and depend on nothing but `seed`.
pub fn fill_the_same_each_time(bytes: &mut [u8], seed: usize) {
    for (at, byte) in bytes.iter_mut().enumerate() {
        *byte = BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, at)) as u8;
    }
}

/// The librarian acknowledges a write well before its head is published.
pub const EARLY_ACKNOWLEDGMENT: &str = "early-acknowledgment";
/// The librarian acknowledges a write once it is published, without settling it.
pub const UNSETTLED_ACKNOWLEDGMENT: &str = "unsettled-acknowledgment";
/// A purge deletes the document, and leaves its earlier versions to be restored.
pub const SHALLOW_PURGE: &str = "shallow-purge";
/// A purge strikes the earlier versions off the list, and their bytes are copied on with their neighbours'.
pub const UNERASED_PURGE: &str = "unerased-purge";
/// Versions expire by the date on the librarian's clock.
pub const EXPIRY_BY_THE_CALENDAR: &str = "expiry-by-the-calendar";
/// The librarian leaves deletions out of the log.
pub const UNLOGGED_DELETION: &str = "unlogged-deletion";
/// A reader that follows takes its relay's news for the newest, whatever the pin says.
pub const UNCHECKED_NEWS: &str = "unchecked-news";
/// The aim of a set of one axis has no pads.
pub const BARE_LONG_AIM: &str = "bare-long-aim";
/// Sets of one axis, which are dear to make, all have the same pads.
pub const REPARKED_SET: &str = "reparked-set";
/// The reader keeps the first head it pinned.
pub const STALE_PIN: &str = "stale-pin";
/// Servers answer from their oldest snapshot, and the reader does not verify.
pub const WRONG_SNAPSHOT: &str = "wrong-snapshot";
/// A server makes new sealing keys, and keeps the old ones.
pub const KEPT_KEYS: &str = "kept-keys";
/// A server's keys age by its wall clock alone, which may stand still.
pub const KEYS_BY_THE_WALL_CLOCK: &str = "keys-by-the-wall-clock";
/// A server stops using its old keys, but leaves them in its memory.
pub const UNERASED_KEYS: &str = "unerased-keys";
/// A server damages every answer it gives.
pub const LYING_SERVER: &str = "lying-server";
/// A server gives the sums of all widths one mask, which a relay can cancel between them.
pub const ONE_MASK: &str = "one-mask";
/// A query's noise has one degree too few, so 4 servers can interpolate the target.
pub const LOW_DEGREE: &str = "low-degree";
/// A reader draws the same noise at every attempt, so a retry repeats it.
pub const REUSED_RANDOMNESS: &str = "reused-randomness";
/// A reader draws fresh queries but the same pads, so two aims differ only where their targets do.
pub const REUSED_PADS: &str = "reused-pads";
/// The masks do not depend on the aim, so a relay can alter it to make only some targets fail.
pub const UNBOUND_AIM: &str = "unbound-aim";
/// A reader sends no query for a name that the catalog lacks.
pub const NO_QUERY_IF_MISSING: &str = "no-query-if-missing";
/// A reader sends no query for a collection whose key it lacks.
pub const NO_QUERY_WITHOUT_THE_KEY: &str = "no-query-without-the-key";
/// A reader takes longer to aim in any collection but everybody's.
pub const DELAY_BY_COLLECTION: &str = "delay-by-collection";
/// Between its pin and its query, a reader takes longer over a name that exists.
pub const DELAY_BY_NAME: &str = "delay-by-name";
/// A reader keeps its mark only if it has found the document.
pub const MARK_ONLY_IF_FOUND: &str = "mark-only-if-found";
/// A reader takes 2 s to look a name up, which shows on the wire if it does so after sending anything.
pub const SLOW_LOOKUP: &str = "slow-lookup";
/// A reader takes half a second to decode, which shows on the wire if it has anything left to send.
pub const SLOW_DECODING: &str = "slow-decoding";
/// A reader asks again when a document does not verify.
pub const RETRY_AFTER_FAILED_HASH: &str = "retry-after-failed-hash";
/// A reader does not verify the bytes that round a slot up to whole lanes.
pub const UNCHECKED_FILLER: &str = "unchecked-filler";
/// A reader is content that its own record is sound, whatever became of the others in its seat. It can tell so only of an
/// empty document.
pub const UNCHECKED_NEIGHBOURS: &str = "unchecked-neighbours";
/// A reader takes longer to decode the first seat than the others, as liars once could make it. It must not show.
pub const UNEVEN_DECODING: &str = "uneven-decoding";
/// As [`UNEVEN_DECODING`], and on a thread that also holds the connections.
pub const DECODING_ON_THE_NETWORK_THREAD: &str = "decoding-on-the-network-thread";
/// As [`UNEVEN_DECODING`], and `get` returns as soon as it has decoded.
pub const RETURN_WHEN_DECODED: &str = "return-when-decoded";
/// The thread that decodes sleeps for the rest of the pause, and so frees its core when it is done.
pub const SLEEP_IN_THE_PAUSE: &str = "sleep-in-the-pause";
/// A reader sends no query for a missing document, and searches twice for long words.
pub const UNEVEN_ERRANDS: &str = "uneven-errands";
/// A search sends no set of queries all of whose blocks only make up the number.
pub const ONLY_NEEDED_BLOCKS: &str = "only-needed-blocks";
/// A search does not verify the blocks that only make up the number.
pub const UNCHECKED_EMPTY_BLOCKS: &str = "unchecked-empty-blocks";
/// A search of a large library fetches no records if it has found nothing.
pub const RECORDS_ONLY_IF_FOUND: &str = "records-only-if-found";
/// It asks for the records with no pause, as soon as it has ranked, which takes 100 ms if it has found anything.
pub const RECORDS_WHEN_RANKED: &str = "records-when-ranked";
/// It keeps the pause, and then takes a millisecond more if it has found anything.
pub const RECORDS_AFTER_THE_PAUSE: &str = "records-after-the-pause";
/// A search asks by hands once more if a block that it wanted found no hand.
pub const MISSED_BLOCKS_AGAIN: &str = "missed-blocks-again";
/// A reader without a relay gives all of its retrievals one ticket.
pub const REUSED_TICKET: &str = "reused-ticket";
/// A long retrieval fetches no ranges for a document that is short or missing.
pub const RANGES_ONLY_IF_LONG: &str = "ranges-only-if-long";
/// A long retrieval does not verify the ranges past its document's end.
pub const UNCHECKED_EMPTY_RANGES: &str = "unchecked-empty-ranges";
/// The masks do not depend on a range's number, so a relay can pass one range off as another.
pub const ONE_MASK_FOR_ALL_RANGES: &str = "one-mask-for-all-ranges";
/// No retrieval follows a look-up whose name is missing, or whose replies are forged.
pub const NO_RETRIEVAL_UNLESS_FOUND: &str = "no-retrieval-unless-found";
/// The retrieval leaves later if its look-up has found the name.
pub const DELAY_IF_FOUND: &str = "delay-if-found";
/// A look-up does not verify the bytes after a bucket's proof.
pub const UNCHECKED_BUCKET_FILLER: &str = "unchecked-bucket-filler";
/// A reader whose hint leads to no document looks the name up.
pub const LOOK_UP_IF_STALE: &str = "look-up-if-stale";
/// A reader asks for its keys again when a document does not open.
pub const KEYS_ON_DEMAND: &str = "keys-on-demand";
/// A device that lets go of a collection asks a librarian for the keys once more.
pub const LEAVER_ASKS_AGAIN: &str = "leaver-asks-again";
/// A librarian's reply is only as long as the keys in it.
pub const UNPADDED_KEYS: &str = "unpadded-keys";
/// Ranking takes 4 ms for each result, which is far more than its pause allows for.
pub const SLOW_RANKING: &str = "slow-ranking";

/// No bug: the program acts as a later release might. It adds wire version 12 and folder format 6, which differ from ours.
pub const NEXT_RELEASE: &str = "next-release";
/// No bug: the program has dropped wire version 11.
pub const RELEASE_AFTER_NEXT: &str = "release-after-next";
