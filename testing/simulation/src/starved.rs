//! Every node is up, and something is short of processor time. The audit met both of these on real processes.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Cause, Error, Options};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep, sleep_until};

use crate::readers::{Taps, tapped};
use crate::run::run;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

#[test]
#[should_panic(expected = "the write was given up")]
fn known_bug_1800_a_write_completes_although_the_devices_first_calls_take_seconds() {
    let mut outcome = None;
    let report = run(1, Shape::small, async |load| {
        sleep(SECOND).await;
        let (profile, network) = load.library.network_of(Role::Writer);
        // Its timers are on time, as when other threads make its connections. `held-up.test.ts` has a thread that is late.
        let connected = Instant::now() + 6 * SECOND;
        let slow = Taps(network, Arc::new(move |_, _, reply| sleep_until(connected).then(|()| reply).boxed()));
        let writer = load.library.open(&profile, Options::default(), Arc::new(slow));
        outcome = Some(writer.put(crate::wide_rows::name("first"), "first").await.map(drop));
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(matches!(outcome, Some(Ok(()))), "the write was given up: {outcome:?}");
}

/// Bug 1801.
#[test]
fn nodes_that_take_six_seconds_over_each_call_are_not_called_an_outage() {
    let (shape, mut outcome) = (|| Shape { relays: 1, ..Shape::small() }, None);
    let report = run(1, shape, async |load| {
        sleep(SECOND).await;
        let reader = tapped(load, false, |_, _, reply| sleep(6 * SECOND).then(|()| reply).boxed());
        outcome = Some(reader.get(&load.name(0)).await.map(drop));
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let is_outage = matches!(outcome, Some(Err(Error::Refused(Cause::Unavailable(_)))));
    assert!(!is_outage, "it was called an outage: {outcome:?}");
}
