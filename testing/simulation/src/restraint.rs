//! What nodes and devices do not do: call each other much while idle, fall on a librarian, or wait without end.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Cause, Error, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::{Node, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::readers::{Reply, Taps};
use crate::remainders::OfAPage;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

/// Calls made and calls taken count alike.
#[test]
fn an_idle_node_has_a_few_calls_a_second_for_each_node_that_it_watches() {
    holds_once(real_code(100, 2), async |load| {
        sleep(2 * SECOND).await;
        let nodes = load.library.nodes();
        nodes.iter().for_each(|node| node.state.lock().calls = Default::default());
        sleep(20 * SECOND).await;
        for node in nodes {
            let most = match node.role {
                Role::Server => 20,
                Role::Relay => 3 * 40,
                _ => 3 * 40 / 2,
            };
            let calls = node.state.lock().calls.count / 20;
            assert!(calls <= most, "{} has {calls} calls a second", node.name);
        }
    });
}

#[test]
fn a_server_that_starts_before_all_others_calls_each_a_few_times_a_second() {
    holds_once(real_code(100, 0), async |load| {
        let (library, first) = (&load.library, load.library.machine("server-0"));
        library.nodes().iter().for_each(|node| inject(library, node, MachineFault::Kill));
        first.state.lock().calls = Default::default();
        restore(library, &first);
        sleep(4 * SECOND).await;
        let calls = first.state.lock().calls.count / 4;
        assert!(calls <= 11 * 40, "it makes {calls} calls a second");
    });
}

#[test]
fn a_page_whose_relays_are_all_too_busy_to_pin_does_not_read_through_a_librarian() {
    holds_once(Shape { relays: 2, ..Shape::small() }, async |load| {
        let ((profile, network), seen) = (load.library.network_of(Role::Reader), Arc::new(Mutex::new(Vec::new())));
        let noted = seen.clone();
        let tap = move |node: &Node, request: Request, reply: Reply| {
            noted.lock().extend(node.address.starts_with("librarian").then(|| request.name()));
            match request {
                Request::Pin(_) if node.address.starts_with("relay") => ready(Err(Refusal::Busy)).boxed(),
                _ => reply,
            }
        };
        let reader = load.library.open(&profile, Options::default(), Arc::new(OfAPage(Taps(network, Arc::new(tap)))));
        assert!(matches!(reader.get(&load.name(0)).await, Err(Error::Refused(Cause::Overload))));
        assert_eq!(*seen.lock(), [""; 0]);
    });
}

/// The page's `settle` waits for up to a second more, for the call before it.
#[test]
fn each_call_to_settle_goes_on_for_12_s_and_ends_within_16_if_the_librarians_are_paused_or_hold_it() {
    for are_paused in [true, false] {
        holds_once(Shape::small().followed(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let snapshot = writer.provisional().put(load.name(0), vec![7]).await.unwrap().snapshot;
            for librarian in library.machines_of(&library.roster().librarians) {
                match are_paused {
                    true => inject(library, &librarian, MachineFault::Pause),
                    false => librarian.misbehave(|honest, request| match request {
                        Request::Settle(_) => pending().boxed(),
                        request => honest.handle(request),
                    }),
                }
            }
            let settle = async |after| {
                sleep(Duration::from_millis(after)).await;
                let began = Instant::now();
                assert!(matches!(writer.settle(snapshot).await, Err(Error::UnknownOutcome(_))));
                assert!((SECOND * 119 / 10..=16 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
            };
            futures::future::join_all([0, 100, 6000, 11_900, 12_500].map(settle)).await;
        });
    }
}
