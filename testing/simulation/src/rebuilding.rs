//! Servers with empty disks have their peers rebuild for them. Times are by the simulated clock.

use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{Call, GetPiece, Rebuild, Rebuilt, Request, State};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_protocol::{Refusal, Service};
use lanternfold_server::store::File;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{holders, tell};
use crate::load::{Load, NAMES};
use crate::machine::Machine;
use crate::shape::Shape;
use crate::text_index::{publish, with_room};
use crate::{dice, ending, wide_rows};

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { documents: 24 * 1000, ..real_code(100, 0) }
}

/// Every server is left to rebuild by itself.
pub fn withhold_help(load: &Load) {
    for server in load.library.servers() {
        server.misbehave(|honest, request| match request {
            Request::Rebuild(_) => ready(Err(Refusal::Busy)).boxed(),
            request => honest.handle(request),
        });
    }
}

fn wipe(load: &Load, server: &Arc<Machine>) {
    inject(&load.library, server, MachineFault::Kill);
    server.drive.replace(Default::default());
}

async fn until_whole(servers: &[Arc<Machine>]) {
    let (began, status) =
        (Instant::now(), |server: &Arc<Machine>| server.state.lock().server.as_ref().map(|it| it.status()));
    while !servers
        .iter()
        .all(|server| status(server).is_some_and(|it| it.state == State::Ready && it.missing_pieces == 0))
    {
        assert!(began.elapsed() < 300 * SECOND, "they never became whole");
        sleep(SECOND / 10).await;
    }
}

fn spoiled(reply: Rebuilt) -> Rebuilt {
    Rebuilt { piece: Piece { data: reply.piece.data.iter().map(|byte| !byte).collect(), ..reply.piece }, ..reply }
}

/// Counts the pieces that servers give out from now on.
fn count_fetches(load: &Load) -> Arc<AtomicUsize> {
    let fetched = Arc::new(AtomicUsize::new(0));
    for server in load.library.servers() {
        let fetched = fetched.clone();
        server.misbehave(move |honest, request| {
            let (fetched, pieces) = (fetched.clone(), usize::from(matches!(request, Request::GetPiece(_))));
            async move { honest.handle(request).await.inspect(|_| _ = fetched.fetch_add(pieces, Relaxed)) }
        });
    }
    fetched
}

/// Empties the first server, which is far from the rest. Returns how long it took to be whole, and checks its answers.
async fn time_to_rebuild(load: &Load) -> Duration {
    let (library, server, began) = (&load.library, &load.library.servers()[0], Instant::now());
    wipe(load, server);
    server.replug(|cable| cable.delay = 40);
    restore(library, server);
    until_whole(std::slice::from_ref(server)).await;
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
                    honest.handle(request).map(|reply| Rebuild::reply(Ok(spoiled(decode(&reply?)?)))).boxed()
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

/// Six come back empty, so many milliseconds apart, among servers whose messages take 40 ms on average. Returns how often each
/// stripe's pieces were fetched.
fn fetches_of_each_stripe(apart_ms: u32, hinder: impl Fn(&[Arc<Machine>])) -> f64 {
    let times = std::cell::Cell::new(0.0);
    holds_once(Shape { documents: 24 * 3000, ..shape() }, async |load| {
        let (servers, fetched, began) = (load.library.servers(), count_fetches(load), Instant::now());
        let stripes = servers[0].drive.files().keys().filter(|name| name.starts_with("piece")).count();
        servers.iter().for_each(|server| server.replug(|cable| cable.delay = 76));
        servers[..6].iter().for_each(|server| wipe(load, server));
        hinder(&servers);
        for server in &servers[..6] {
            restore(&load.library, server);
            sleep(SECOND / 1000 * apart_ms).await;
        }
        until_whole(&servers[..6]).await;
        times.set(fetched.load(Relaxed) as f64 / (24 * stripes) as f64);
        println!("each of {stripes} stripes was fetched {:.2} times, in {:?}", times.get(), began.elapsed());
        assert!(load.person(Role::Reader).client.get(&load.name(0)).await.unwrap().liars.is_empty());
    });
    times.get()
}

#[test]
fn six_that_return_together_have_each_stripe_fetched_about_once() {
    assert!(fetches_of_each_stripe(0, |_| {}) < 1.3);
}

/// What the last has missed is fetched again, but once for all who missed it.
#[test]
fn six_that_return_in_turn_join_those_that_are_under_way() {
    assert!(fetches_of_each_stripe(400, |_| {}) < 2.2);
}

#[test]
fn six_share_their_fetches_although_one_is_slow_and_helpers_are_dead_or_slow() {
    let hinder = |servers: &[Arc<Machine>]| {
        servers[0].replug(|cable| cable.bytes_a_second = Some(400_000));
        servers[6..8].iter().for_each(|server| server.lose_power());
        servers[8..11].iter().for_each(|server| server.replug(|cable| cable.delay = 280));
    };
    assert!(fetches_of_each_stripe(0, hinder) < 2.5);
}

#[test]
fn documents_come_before_the_index_and_that_before_long_documents() {
    holds_once(with_room(Shape { documents: 4 * 1500, ..wide_rows::shape() }), async |load| {
        let (server, writer) = (&load.library.servers()[0], load.person(Role::Writer).client);
        let files = |prefix| BTreeSet::from_iter(server.drive.files().into_keys().filter(|it| it.starts_with(prefix)));
        let documents = files("piece");
        publish(&load.person(Role::Indexer).client, 4 * 500, false).await.unwrap();
        let index = &files("piece") - &documents;
        for name in 0..8 {
            wide_rows::put(&writer, &name.to_string(), 250).await;
        }
        sleep(20 * SECOND).await;
        let (tiers, asked) = ([documents, index, files("volume")], Arc::new(parking_lot::Mutex::new(Vec::new())));
        for server in load.library.servers() {
            let asked = asked.clone();
            server.misbehave(move |honest, request| {
                if let Request::Rebuild(Rebuild(wanted)) = &request {
                    asked.lock().push(wanted.root);
                }
                honest.handle(request)
            });
        }
        time_to_rebuild(load).await;
        // The middle half of each tier's turns. A helper that has finished its part of one tier goes on to the next.
        let turns = tiers.map(|tier| {
            let is_in = |root| [File::Piece(root), File::Volume(root)].iter().any(|it| tier.contains(&it.to_string()));
            let turns = Vec::from_iter(asked.lock().iter().enumerate().filter(|it| is_in(*it.1)).map(|it| it.0));
            assert!(turns.len() > 400, "peers rebuilt {} of {}", turns.len(), tier.len());
            [turns[turns.len() / 4], turns[turns.len() * 3 / 4]]
        });
        assert!(turns.as_flattened().is_sorted(), "{turns:?}");
    });
}

/// The ending compares every disk with the catalog, file for file, and the history's checkers judge the reads and the writes.
#[test]
fn servers_heal_whatever_befalls_them_and_their_helpers_meanwhile() {
    tell(8, Shape { documents: 4 * 400, ..wide_rows::shape() }, async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin).client);
        let (mut servers, end) = (dice::some(10, library.servers()), Instant::now() + 15 * SECOND);
        let (emptied, lies) = (servers.split_off(8), Arc::new(AtomicUsize::new(0)));
        for server in &servers[..3] {
            let lies = lies.clone();
            server.misbehave(move |honest, request| match request {
                Request::Rebuild(_) if dice::one_in(8) => pending().boxed(),
                Request::Rebuild(_) if dice::one_in(4) => {
                    lies.fetch_add(1, Relaxed);
                    honest.handle(request).map(|reply| Rebuild::reply(Ok(spoiled(decode(&reply?)?)))).boxed()
                }
                request => honest.handle(request),
            });
        }
        let upset = async |server: &Arc<Machine>| {
            wipe(load, server);
            while Instant::now() < end {
                sleep(dice::millis(0..=1000)).await;
                restore(library, server);
                sleep(dice::millis(500..=4000)).await;
                if dice::one_in(2) { wipe(load, server) } else { inject(library, server, MachineFault::PowerLoss) }
            }
            restore(library, server);
        };
        let purge = async {
            for document in dice::some(3, NAMES..4 * 400) {
                sleep(dice::millis(0..=4000)).await;
                admin.admin().purge(load.name(document)).await.unwrap();
            }
        };
        tokio::join!(biased; load.run(end), join_all(emptied.iter().map(upset)), purge);
        ending::heal(load).await;
        assert!(lies.load(Relaxed) > 0);
    });
}

#[test]
fn a_purge_takes_a_piece_out_of_a_helpers_stock_and_it_is_not_rebuilt_from_what_disks_still_have() {
    holds_once(Shape { documents: 40, ..Shape::small() }, async |load| {
        let (server, admin) =
            (load.library.servers()[0].state.lock().server.clone().unwrap(), load.person(Role::Admin));
        let ask = async |root, share| -> Result<Rebuilt, Refusal> {
            Ok(decode(&server.clone().handle(Rebuild(GetPiece::new(root, share)).into()).await?)?)
        };
        let catalog = wide_rows::catalog(load).await;
        let slot = catalog.iter().find(|(name, _)| name.as_str() == load.name(0).as_str()).unwrap().1.slot;
        let purged = catalog.stripes()[load.library.shape.scheme.stripe_and_seat(slot).0].as_ref().unwrap().root;
        let other = catalog.stripes().iter().flatten().map(|it| it.root).find(|&it| it != purged);
        let in_stock = async || ask(other.unwrap(), 2).await.unwrap().in_stock.contains(&purged);
        assert!(!in_stock().await && ask(purged, 1).await.is_ok() && in_stock().await);
        admin.client.admin().purge(load.name(0)).await.unwrap();
        sleep(SECOND).await;
        let fetched = count_fetches(load);
        assert_eq!((holders(load, File::Piece(purged)), ask(purged, 2).await.err()), (10, Some(Refusal::Missing)));
        assert!(fetched.load(Relaxed) == 0 && !in_stock().await);
    });
}

#[test]
fn a_server_rebuilds_for_others_at_its_own_pace_whatever_they_ask_for() {
    holds_once(Shape { documents: 24 * 16, ..real_code(16 << 10, 0) }, async |load| {
        let server = load.library.servers()[0].state.lock().server.clone().unwrap();
        let fetched = count_fetches(load);
        let ask = |root, share| server.clone().handle(Rebuild(GetPiece::new(root, share)).into());
        let (catalog, unknown) = (wide_rows::catalog(load).await, Digest::default());
        // Calls for one root go one after another, which would take that long with no pace at all.
        let roots = Vec::from_iter(catalog.stripes().iter().flatten().map(|stripe| stripe.root));
        assert!(matches!(ask(roots[0], 40).await, Err(Refusal::Invalid(_))));
        assert!(join_all((0..500).map(|_| ask(unknown, 1))).await.iter().all(|reply| *reply == Err(Refusal::Missing)));
        assert_eq!(fetched.load(Relaxed), 0);
        for other in load.library.servers() {
            other.misbehave(|honest, request| match request {
                Request::GetPiece(_) => ready(Err(Refusal::Missing)).boxed(),
                request => honest.handle(request),
            });
        }
        let began = Instant::now();
        let replies = join_all(roots.iter().cycle().take(500).map(|&root| ask(root, 1))).await;
        assert!(replies.iter().all(|reply| *reply == Err(Refusal::Missing)));
        // Had those pieces been there, that would have been 197 MB.
        assert!(began.elapsed() > 2 * SECOND, "{:?}", began.elapsed());
    });
}
