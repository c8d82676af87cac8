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

/// The real scan, slowed to its machine's `time_for_a_query` and `time_for_a_set`.
pub struct Timed<P> {
    machine: Arc<Machine>,
    scanner: RegionScan<P>,
    queries: Batch,
    sets: Batch,
}

/// Each query on a scan holds a copy.
#[derive(Clone, Default)]
struct Batch(Arc<()>);

impl<P> Timed<P> {
    pub fn new(machine: Arc<Machine>, scanner: RegionScan<P>) -> Self {
        Self { machine, scanner, queries: Batch::default(), sets: Batch::default() }
    }
}

impl Batch {
    fn turn(&self, for_each: Duration) -> Duration {
        for_each * (Arc::strong_count(&self.0) - 1).max(CHEAP_BATCH) as u32
    }

    async fn go_round(self, for_each: impl Fn() -> Duration) {
        let mut left = 1.0;
        while left > 1e-6 && !for_each().is_zero() {
            let turn = self.turn(for_each());
            let step = STEP.min(turn.mul_f64(left));
            sleep(step).await;
            left -= step.div_duration_f64(turn);
        }
    }
}

#[async_trait::async_trait]
impl<P: Scannable> Scan<P> for Timed<P> {
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8> {
        self.queries.clone().go_round(|| self.machine.state.lock().time_for_a_query).await;
        let mut lanes = self.scanner.answer_into(view, coefficients, buffer).await;
        lanes[0] ^= u8::from(self.machine.state.lock().scans_wrongly);
        lanes
    }

    async fn before_other_scans(&self) {
        self.sets.clone().go_round(|| self.machine.state.lock().time_for_a_set).await;
    }

    fn expected_turn(&self) -> Duration {
        self.queries.turn(self.machine.state.lock().time_for_a_query)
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
