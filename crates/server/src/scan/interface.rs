//! What a server asks of a scan, whether the processor, a graphics card or workers do the work.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::scanning::Scanning;

use crate::scan::{Elsewhere, LARGEST_BATCH, Totals, View};

/// Answers queries over views of a shard. The processor's is [`super::Scanner`], whose methods say more.
#[async_trait::async_trait]
pub trait Scan<P>: Send + Sync {
    /// Each lane's sum over `view`, end to end, written over `buffer`. Dropping the future cancels the query.
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8>;

    /// Says that queries will soon name `view`, for a scan that keeps its own copy of the pieces. It does not block.
    fn prepare(&self, _view: Arc<View<P>>) {}

    /// Where queries go instead of to [`Self::answer_into`], while other machines do the work. A scan says so before it has
    /// the shard [left on disk](super::Shard), and until that is back in memory.
    fn elsewhere(self: Arc<Self>) -> Option<Arc<dyn Elsewhere<P>>> {
        None
    }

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

    /// The threads that the processor may give to a second scan, of the few stripes that hold blocks.
    fn processor_threads(&self) -> usize {
        0
    }

    /// The work done so far.
    fn totals(&self) -> Totals;
}
