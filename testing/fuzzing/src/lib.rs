//! One set of targets, for the mutation test in `tests/` and for the coverage-guided fuzzer in `testing/fuzz/`.
//!
//! A target takes any bytes, and panics only on finding a bug. The [decoders] are called directly. The [intruders]
//! go further, and put their bytes to a whole running [library], since what decodes may still do harm.

mod decoders;
mod edit;
mod intruders;
mod library;
mod workers;

pub use edit::{EDIT_BYTES, edited, edits_at};

pub struct Target {
    pub name: &'static str,
    /// Valid inputs, from which a fuzzer sets out.
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

pub const FRAME: Target = Target { name: "frame", seeds: decoders::frames, run: decoders::frame };
pub const MESSAGE: Target = Target { name: "message", seeds: decoders::messages, run: decoders::message };
pub const FILE: Target = Target { name: "file", seeds: decoders::files, run: decoders::file };
pub const TEXT: Target = Target { name: "text", seeds: decoders::texts, run: decoders::text };
pub const CALLER: Target = Target { name: "caller", seeds: intruders::calls, run: intruders::caller };
pub const LIAR: Target = Target { name: "liar", seeds: intruders::lies, run: intruders::liar };
pub const ROGUE: Target = Target { name: "rogue", seeds: intruders::commits, run: intruders::rogue };
pub const ORDER: Target = Target { name: "order", seeds: workers::orders, run: workers::order };
pub const WORKER: Target = Target { name: "worker", seeds: workers::lies, run: workers::worker };

pub const TARGETS: [Target; 9] = [FRAME, MESSAGE, FILE, TEXT, CALLER, LIAR, ROGUE, ORDER, WORKER];
