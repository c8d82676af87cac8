//! Binds `lanternfold-client` to JavaScript. `web/reader` is its only caller, and `scripts/wasm` builds it.
//!
//! Each thread has an instance of its own: one is the [`network`] half, one the [`secret`] half, and any that lists or
//! searches holds a [`listing`]. Nothing is decided here. Values cross as JSON, and what only Rust reads as bytes.
#![cfg(target_family = "wasm")]

mod fronts;
mod listing;
mod network;
mod passes;
mod secret;
mod store;
mod values;
mod vetting;

use lanternfold_protocol::runtime::{Hold, Instant};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = queueMicrotask)]
    fn queue_microtask(task: &JsValue);
}

thread_local! {
    static BEGAN: Instant = Instant::now();
}

/// A panic leaves the instance unusable, so it becomes an error that nothing catches, which ends the worker. Its own
/// message could hold a name.
#[wasm_bindgen(start)]
fn start() {
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        queue_microtask(&Closure::once_into_js(move || Err::<(), _>(JsError::new(&format!("a panic at {place}")))));
    }));
}

/// The client's clock, in milliseconds.
#[wasm_bindgen]
pub fn now() -> f64 {
    BEGAN.with(Instant::elapsed).as_secs_f64() * 1000.0
}

/// That clock stands still until this is freed.
#[wasm_bindgen]
pub struct ClockHold(Hold);

#[wasm_bindgen]
impl ClockHold {
    #[wasm_bindgen(constructor)]
    pub fn begin() -> Self {
        Self(Hold::begin())
    }
}
