//! The worker's own clock, in milliseconds. Unlike the client's it never stands still.

use std::time::Duration;

use lanternfold_protocol::runtime::sleep_unheld;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance)]
    pub fn now() -> f64;
}

pub fn in_ms(length: Duration) -> f64 {
    length.as_secs_f64() * 1000.0
}

/// A negative number is no time at all.
pub fn of_ms(ms: f64) -> Duration {
    Duration::try_from_secs_f64(ms.max(0.0) / 1000.0).unwrap_or(Duration::MAX)
}

pub async fn sleep(ms: f64) {
    sleep_unheld(of_ms(ms)).await;
}

/// Between three and five quarters of `ms`, by lot. A busy processor makes timers late, and this hides by how much.
pub fn roughly(ms: f64) -> f64 {
    ms * rand::random_range(0.75..1.25)
}
