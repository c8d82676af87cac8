//! What a server asks of a scan, whether the processor or a graphics card does the work.

use std::sync::Arc;
use std::time::Duration;

use crate::scan::{Totals, View};

/// Answers queries over views of a shard. The processor's is [`super::Scanner`], whose methods say more.
#[async_trait::async_trait]
pub trait Scan<P>: Send + Sync {
    /// Each lane's sum over `view`, end to end, written over `buffer`. Dropping the future cancels the query.
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8>;

    /// Says that queries will soon name `view`, for a scan that keeps its own copy of the pieces. It does not block.
    fn prepare(&self, _view: Arc<View<P>>) {}

    /// How long a query that came now would take.
    fn expected_turn(&self) -> Duration;

    /// The threads that the processor may give to a second scan, of the few stripes that hold blocks.
    fn processor_threads(&self) -> usize {
        0
    }

    /// The work done so far.
    fn totals(&self) -> Totals;
}
