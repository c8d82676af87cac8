//! Clocks and tasks: tokio's, or in WebAssembly the event loop's. Code that a reader runs takes them from here.

#[cfg(target_family = "wasm")]
mod page;

#[cfg(target_family = "wasm")]
pub use page::*;
#[cfg(not(target_family = "wasm"))]
pub use {
    std::time::{Instant as Uptime, SystemTime},
    tokio::task::{AbortHandle, JoinHandle, spawn},
    tokio::time::{Instant, sleep, sleep as sleep_unheld, sleep_until, timeout, timeout_at},
};
