//! A server with an empty disk has its peers rebuild for it. Times are by the simulated clock.

use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{Call, GetPiece, Rebuild, Request, State};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_protocol::{Refusal, Service};
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { documents: 24 * 1000, ..real_code(100, 0) }
}

/// Every server is left to rebuild by itself, as it is while readers crowd the others.
pub fn withhold_help(load: &Load) {
    for server in load.library.servers() {
        server.misbehave(|honest, request| match request {
            Request::Rebuild(_) => ready(Err(Refusal::Busy)).boxed(),
            request => honest.handle(request),
        });
    }
}

/// Empties the first server, which is far from the rest. Returns how long it took to be whole, and checks its answers.
async fn time_to_rebuild(load: &Load) -> Duration {
    let (library, server, began) = (&load.library, &load.library.servers()[0], Instant::now());
    inject(library, server, MachineFault::Kill);
    server.drive.replace(Default::default());
    server.replug(|cable| cable.delay = 40);
    restore(library, server);
    let status = || server.state.lock().server.as_ref().map(|it| it.status());
    while !status().is_some_and(|status| status.state == State::Ready && status.missing_pieces == 0) {
        assert!(began.elapsed() < 300 * SECOND, "it never became whole");
        sleep(SECOND / 10).await;
    }
    let took = began.elapsed();
    // An answer is a sum over every piece, and a reader without a relay names whoever gives a wrong one.
    let read = load.person(Role::Reader).client.get(&load.name(0)).await.unwrap();
    assert!(read.liars.is_empty());
    println!("it took {took:?}");
    took
}

#[test]
fn peers_rebuild_a_shard_quickly_although_two_lie_and_two_stall() {
    holds_once(shape(), async |load| {
        let (servers, lies) = (load.library.servers(), Arc::new(AtomicUsize::new(0)));
        for (number, server) in servers[1..5].iter().enumerate() {
            let lies = lies.clone();
            server.misbehave(move |honest, request| match request {
                Request::Rebuild(_) if number < 2 => pending().boxed(),
                Request::Rebuild(_) => {
                    lies.fetch_add(1, Relaxed);
                    let spoil = |piece: Piece| Piece { data: piece.data.iter().map(|byte| !byte).collect(), ..piece };
                    honest.handle(request).map(move |reply| Rebuild::reply(Ok(spoil(decode(&reply?)?)))).boxed()
                }
                request => honest.handle(request),
            });
        }
        assert!(time_to_rebuild(load).await < 15 * SECOND);
        assert!(lies.load(Relaxed) > 0);
    });
}

#[test]
fn a_server_that_no_peer_helps_rebuilds_by_itself() {
    holds_once(shape(), async |load| {
        withhold_help(load);
        assert!(time_to_rebuild(load).await > 30 * SECOND, "the test above would pass without any help");
    });
}

#[test]
fn a_server_rebuilds_for_others_at_its_own_pace_whatever_they_ask_for() {
    holds_once(real_code(16 << 10, 0), async |load| {
        let server = load.library.servers()[0].state.lock().server.clone().unwrap();
        let ask = |share| server.clone().handle(Rebuild(GetPiece::new(Digest::default(), share)).into());
        assert!(matches!(ask(40).await, Err(Refusal::Invalid(_))));
        let began = Instant::now();
        assert!(join_all((0..500).map(|_| ask(1))).await.iter().all(|reply| *reply == Err(Refusal::Missing)));
        // Had those pieces been there, that would have been 197 MB.
        assert!(began.elapsed() > 2 * SECOND, "{:?}", began.elapsed());
    });
}
