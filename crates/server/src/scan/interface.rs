//! What a server asks of a scan, whether the processor, a graphics card or workers do the work.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::scanning::Scanning;

use crate::scan::{Elsewhere, LARGEST_BATCH, Scanner, View};

/// Answers queries over views of a shard. The processor's is [`super::RegionScan`], whose methods say more.
#[async_trait::async_trait]
pub trait Scan<P>: Send + Sync {
    /// Each lane's sum over `view`, end to end, written over `buffer`. Dropping the future cancels the query.
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8>;

    /// Says that queries will soon name `view`, so that the scan can lay its pieces out. It does not wait for that.
    fn prepare(&self, _view: Arc<View<P>>) {}

    /// Lets go of its copies of pieces that no view has any more. That is for while there is no whole view to prepare.
    fn forget_dropped(&self) {}

    /// Where queries go instead of to [`Self::answer_into`], while other machines do the work. A scan says so before it has
    /// the shard [left on disk](super::Shard), and until that is back in memory.
    fn elsewhere(self: Arc<Self>) -> Option<Arc<dyn Elsewhere<P>>> {
        None
    }

    /// Comes before each scan of blocks or wide rows, which do not go through this trait. The simulation gives them their time here.
    async fn before_other_scans(&self) {}

    /// Whether a machine that cannot be told may still hold pieces which the server has dropped.
    fn has_copies_out_of_reach(&self) -> bool {
        false
    }

    /// With more queries than this at once, it answers hardly more a second.
    fn largest_batch(&self) -> usize {
        LARGEST_BATCH
    }

    /// About how many a second it would answer then, if it can tell.
    fn capacity(&self) -> Option<f64> {
        None
    }

    /// What the server's status says of it.
    fn scanning(&self) -> Option<Scanning> {
        None
    }

    /// How long a query that came now would take.
    fn expected_turn(&self) -> Duration;

    /// The processor's threads, which the server's other regions share with this one.
    fn threads(&self) -> Scanner;

    /// The work done so far.
    fn totals(&self) -> Totals;
}

/// Running totals, from which rates and the mean batch follow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Bytes of the shard.
    pub bytes_read: u64,
    /// Those bytes, each times the queries in its batch.
    pub multiply_adds: u64,
    /// Time spent in units, summed over the threads.
    pub busy: Duration,
    /// How often a graphics card was wrong, lost or full, or could not be opened again.
    pub card_faults: u64,
    /// The memory that is taken on a graphics card now.
    pub card_bytes: u64,
    /// How many of workers' sums failed their check.
    pub wrong_sums: u64,
}
