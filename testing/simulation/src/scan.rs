//! A scan that takes simulated time, so that a library has a capacity and can be overloaded.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_server::scan::{RegionScan, Scan, Scannable, Scanner, Totals, View};
use tokio::time::sleep;

use crate::machine::Machine;

/// A turn takes as long as this many queries do, however few are on it.
const CHEAP_BATCH: usize = 8;
/// How often a query looks at how many others share the scan.
const STEP: Duration = Duration::from_millis(20);

/// The real scan, slowed to its machine's `time_for_a_query`.
pub struct Timed<P> {
    pub machine: Arc<Machine>,
    pub scanner: RegionScan<P>,
    /// Each query on the scan holds a copy.
    pub batch: Arc<()>,
}

#[async_trait::async_trait]
impl<P: Scannable> Scan<P> for Timed<P> {
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8> {
        let (_in_batch, mut left) = (self.batch.clone(), 1.0);
        while left > 1e-6 && !self.expected_turn().is_zero() {
            let turn = self.expected_turn();
            let step = STEP.min(turn.mul_f64(left));
            sleep(step).await;
            left -= step.div_duration_f64(turn);
        }
        let mut lanes = self.scanner.answer_into(view, coefficients, buffer).await;
        lanes[0] ^= u8::from(self.machine.state.lock().scans_wrongly);
        lanes
    }

    fn expected_turn(&self) -> Duration {
        let batch = Arc::strong_count(&self.batch) - 1;
        self.machine.state.lock().time_for_a_query * batch.max(CHEAP_BATCH) as u32
    }

    fn prepare(&self, view: Arc<View<P>>) {
        self.machine.state.lock().prepared_stripes = view.stripes();
        self.scanner.prepare(view);
    }

    fn forget_dropped(&self) {
        self.scanner.forget_dropped();
    }

    fn threads(&self) -> Scanner {
        self.scanner.threads()
    }

    fn totals(&self) -> Totals {
        self.scanner.totals()
    }
}
