//! One run, from a seed to its report.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use lanternfold_protocol::trust::remembering;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

use crate::faults::Faults;
use crate::library::Library;
use crate::load::Load;
use crate::outages::observe;
use crate::report::{self, Report};
use crate::shape::Shape;
use crate::{dice, ending, keys};

thread_local! {
    static LARGE_AFTER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// A library, its load and its faults, all drawn from `seed`.
pub fn at_random(seed: u64) -> Report {
    shaped_at_random(seed, Shape::draw)
}

/// As [`at_random`], with relays enough that a reader who has left two still has one to try.
pub fn with_many_relays(seed: u64) -> Report {
    shaped_at_random(seed, || Shape { relays: dice::within(3..=5), ..Shape::draw() })
}

/// As [`at_random`], with long and compressed documents among the writes, and long retrievals among the reads.
pub fn with_long_documents(seed: u64) -> Report {
    shaped_at_random(seed, || Shape { long_documents: true, ..Shape::draw() })
}

/// As [`at_random`], with readers who follow the library, and writes that settle.
pub fn with_open_readers(seed: u64) -> Report {
    shaped_at_random(seed, || {
        Shape { relays: dice::within(1..=3), long_documents: dice::one_in(4), ..Shape::draw() }.followed_at_random()
    })
}

/// As [`at_random`], with sealing keys that change every few seconds, and servers whose clocks are wrong.
pub fn with_changing_keys(seed: u64) -> Report {
    let shape = || {
        let shape = Shape { key_period: dice::millis(4000..=12_000), ..Shape::draw() };
        if shape.relays > 0 && dice::one_in(2) { shape.followed_at_random() } else { shape }
    };
    run(seed, shape, async |load| {
        let clocks = keys::upset_clocks(&load.library, Instant::now() + dice::millis(0..=24_000));
        let story = async { tokio::join!(biased; under_faults(load), clocks) };
        tokio::select! { biased; _ = story => {} () = keys::see_keys_erased(&load.library) => {} }
    })
}

/// The same as `run`, except that its libraries are large: from the start, or once a few names have been added.
pub fn in_a_large_library<T>(added: u64, run: impl FnOnce() -> T) -> T {
    LARGE_AFTER.set(Some(added));
    let outcome = run();
    LARGE_AFTER.set(None);
    outcome
}

fn shaped_at_random(seed: u64, shape: fn() -> Shape) -> Report {
    run(seed, shape, under_faults)
}

async fn under_faults(load: &Load) {
    let end = Instant::now() + dice::millis(12_000..=30_000);
    tokio::join!(biased; load.run(end), Faults::run(load.library.clone(), end));
    ending::heal(load).await;
    if dice::one_in(6) {
        ending::roll_back(load).await;
    }
}

/// Founds a library, lets `story` happen to it, and judges what its clients saw.
///
/// This, and whatever else is generic over hundreds of stories, is `#[inline]` and short. Otherwise one thread compiles them all.
#[inline]
pub fn run(seed: u64, shape: impl FnOnce() -> Shape, story: impl AsyncFnOnce(&Load)) -> Report {
    let (runtime, load) = begin(seed, Box::new(shape));
    play(&runtime, &load, Box::pin(async { story(&load).await }));
    load.library.close();
    drop(runtime);
    report::end()
}

fn begin(seed: u64, shape: Box<dyn FnOnce() -> Shape + '_>) -> (Runtime, Load) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without threads starts");
    lanternfold_protocol::simulate_on_this_thread();
    dice::seed(seed);
    let load = runtime.block_on(async {
        report::begin();
        let mut shape = shape();
        shape.large_from = shape.large_from.or(LARGE_AFTER.get().map(|added| shape.documents as u64 + added));
        tracing::info!("{shape:?}");
        report::count(if shape.scheme.servers == 40 { "runs of the [40, 24] code" } else { "runs of smaller codes" });
        Load::new(Library::found(shape))
    });
    (runtime, load)
}

fn play(runtime: &Runtime, load: &Load, story: LocalBoxFuture<()>) {
    let watch = async {
        loop {
            observe(&load.library);
            sleep(Duration::from_millis(50)).await;
        }
    };
    // A panic is already in the report.
    _ = remembering(|| {
        catch_unwind(AssertUnwindSafe(|| {
            runtime.block_on(async {
                tokio::select! { biased; _ = watch => {} () = story => {} }
                load.judge();
            })
        }))
    });
}
