//! How a server shares its processors between plain reads and the rest of its work (journal/decisions/one-schedule.md).
//!
//! The documents, the blocks and the directory each have a weight of 1 on the scanner. While they keep its threads busy, every
//! other kind of work gets its own weight beside that, no less and no more. Whatever they leave idle is anybody's.

use std::sync::LazyLock;

use lanternfold_protocol::offloading_to;
use tokio::runtime::{Builder, Runtime};

use crate::scan::{Chores, Scanner, give_way_to_messages};

/// As many as the disk's calls have, which no longer wait behind computations.
const BACKGROUND_THREADS: usize = 32;

/// Each kind of a server's work that is no scan.
pub(crate) struct Work {
    /// Checking what is staged, coding the directory for it, and giving a librarian the pieces of a stripe that it rewrites.
    pub writes: Chores,
    pub checkpoints: Chores,
    /// Rebuilding what readers wait for, and giving peers the pieces for that.
    pub urgent_repair: Chores,
    /// Rebuilding a backlog, our own or a peer's.
    pub repair: Chores,
    /// Giving out pieces for a peer's backlog, or for an export.
    pub serving: Chores,
    /// The ranges of the classes that come within seconds.
    pub short_ranges: Chores,
    pub long_ranges: Chores,
}

impl Work {
    pub fn new(scanner: &Scanner) -> Self {
        let chores = |weight| Chores::new(scanner, weight);
        // Four threads need the larger share to give empty servers 60 MB a second. Fewer cannot spare that beside their readers.
        let of_a_backlog = if scanner.threads() < 4 { 1.0 / 32.0 } else { 1.0 / 20.0 };
        Self {
            writes: Chores::prompt(scanner, 1.0 / 8.0),
            checkpoints: chores(1.0 / 32.0),
            urgent_repair: Chores::prompt(scanner, 1.0),
            repair: chores(of_a_backlog),
            serving: chores(of_a_backlog),
            short_ranges: chores(1.0 / 4.0),
            long_ranges: chores(1.0 / 8.0),
        }
    }
}

/// What `task` offloads runs at the scan's priority, on threads apart. That is for work which is too long to be a chore, such as
/// a checkpoint. The time that it takes from the scan shows in the next turn.
pub(crate) fn in_background<F: Future>(task: F) -> impl Future<Output = F::Output> {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut threads = Builder::new_current_thread();
        threads.max_blocking_threads(BACKGROUND_THREADS).thread_name("background");
        threads.on_thread_start(give_way_to_messages).build().expect("it has no drivers, and starts no thread yet")
    });
    offloading_to(THREADS.handle().clone(), task)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use lanternfold_protocol::offload;
    use rustix::process::getpriority_process;

    use super::*;

    #[tokio::test]
    async fn neither_a_chore_nor_a_long_computation_outranks_the_scan() {
        let niceness = || getpriority_process(None).unwrap();
        let of_scan = (niceness() + 10).min(19);
        assert_eq!(Work::new(&Scanner::new(1)).repair.run(Default::default(), niceness).await, of_scan);
        assert_eq!(in_background(offload(niceness)).await, of_scan);
        assert_eq!(offload(niceness).await, niceness());
    }
}
