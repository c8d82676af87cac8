//! Binds `lanternfold-client` to JavaScript. `web/reader` is its only caller, and `scripts/wasm` builds it.
//!
//! Each thread has an instance of its own: one is the [`network`] half, one the [`secret`] half, and any that lists or
//! searches holds a [`listing`]. It adds what only a page needs: calls over `fetch`, and their [`pace`].
//! Values cross as JSON, and what only Rust reads as bytes.
#![cfg(target_family = "wasm")]

mod front;
mod half;
mod line;
mod listing;
mod network;
mod pace;
mod passes;
mod search;
mod secret;
mod store;
mod surroundings;
mod tickets;
mod timers;
mod upkeep;
mod values;
mod vetting;

use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = queueMicrotask)]
    fn queue_microtask(task: &JsValue);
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
