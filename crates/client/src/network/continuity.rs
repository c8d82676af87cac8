//! Notices when this process may have been copied, as it is with a virtual machine that is cloned or resumed twice.
//!
//! Two copies that aim one set of queries show both targets. So a set serves only within the unbroken *run* in which it was
//! made. A false alarm costs one new set. Nothing here depends on a name.

use std::time::Duration;

use lanternfold_protocol::runtime::{SystemTime, Uptime, sleep_unheld};
use lanternfold_protocol::timing::{NEWS_PAUSE, NODE_PATIENCE};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Continuity {
    /// A simulation must not depend on the real clocks.
    is_real: bool,
    /// The last reading, and the number of the run.
    last: Mutex<(Option<Reading>, u64)>,
}

#[derive(Clone)]
struct Reading {
    uptime: Uptime,
    time: SystemTime,
    generation: Vec<u8>,
}

impl Continuity {
    pub fn new(is_real: bool) -> Self {
        Self { is_real, ..Self::default() }
    }

    /// The number of the present run. A run also ends if this is not called for some seconds.
    pub fn run(&self) -> u64 {
        let (last, run) = &mut *self.last.lock();
        let earlier = std::mem::replace(last, self.is_real.then(Reading::now));
        *run += u64::from(earlier.zip(last.as_ref()).is_some_and(|(earlier, now)| !now.continues(&earlier)));
        *run
    }

    /// For a sign that comes from the network, and so also to a copy whose clocks have stood still.
    pub fn end_run(&self) {
        self.last.lock().1 += 1;
    }

    /// Keeps a run going while nothing happens to the machine.
    pub async fn watch(&self) {
        if !self.is_real {
            return;
        }
        loop {
            self.run();
            sleep_unheld(NEWS_PAUSE).await;
        }
    }
}

impl Reading {
    fn now() -> Self {
        Self { generation: generation(), uptime: Uptime::now(), time: SystemTime::now() }
    }

    fn continues(&self, earlier: &Self) -> bool {
        let passed = self.uptime.saturating_duration_since(earlier.uptime);
        let agrees = |by_the_time: Duration| by_the_time.abs_diff(passed) < NEWS_PAUSE;
        self.generation == earlier.generation
            && passed < NODE_PATIENCE
            && self.time.duration_since(earlier.time).is_ok_and(agrees)
    }
}

/// It changes at a fork, when a process is restored under another kernel, and when a hypervisor says that it has restored or
/// moved the machine.
#[cfg(not(target_family = "wasm"))]
fn generation() -> Vec<u8> {
    use std::io::Read;

    let read = |path, range: std::ops::Range<usize>| {
        let mut start = vec![0; range.end];
        if cfg!(target_os = "linux") {
            _ = std::fs::File::open(path).and_then(|mut file| file.read_exact(&mut start));
        }
        start.split_off(range.start)
    };
    let (boot, disruption_marker) = (read("/proc/sys/kernel/random/boot_id", 0..36), read("/dev/vmclock0", 16..24));
    [std::process::id().to_le_bytes().into(), boot, disruption_marker].concat()
}

#[cfg(target_family = "wasm")]
fn generation() -> Vec<u8> {
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_ends_at_a_jump_of_either_clock_at_a_long_stop_and_with_its_generation() {
        let (first, ms) = (Reading::now(), Duration::from_millis);
        let after =
            |uptime, time| Reading { uptime: first.uptime + ms(uptime), time: first.time + ms(time), ..first.clone() };
        for (uptime, time) in [(0, 0), (500, 510), (4000, 3990)] {
            assert!(after(uptime, time).continues(&first));
        }
        for (uptime, time) in [(10, 600), (600, 10), (6000, 6000), (500, 86_400_000)] {
            assert!(!after(uptime, time).continues(&first));
        }
        assert!(!Reading { time: first.time - ms(1), ..first.clone() }.continues(&first));
        assert!(!Reading { generation: Vec::new(), ..first.clone() }.continues(&first));
    }
}
