//! Which servers the relays call slow, and what their tallies must not show.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Client, LibraryStatus, Options};
use lanternfold_protocol::Peer;
use lanternfold_protocol::messages::{Call, GetStatus, Request, Status};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::waits::{Pace, Waits};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::dice;
use crate::load::Load;
use crate::machine::Machine;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

fn shape(relays: usize) -> Shape {
    Shape { librarians: 1, relays, ..Shape::small() }
}

fn reader(load: &Load, home: usize) -> Client {
    let (profile, network) = load.library.network_of(Role::Reader);
    load.library.open_at_home(&profile, Options { home, ..Options::default() }, network)
}

/// Reads a few times a second through each relay, and returns the library's status of every second.
async fn read_for(load: &Load, seconds: u32) -> Vec<LibraryStatus> {
    let end = Instant::now() + seconds * SECOND;
    let read = async |home| {
        let reader = reader(load, home);
        while Instant::now() < end {
            reader.get(&load.name(0)).await.unwrap();
            sleep(dice::millis(0..=200)).await;
        }
    };
    let watch = async {
        let (reader, mut statuses) = (reader(load, 0), Vec::new());
        while Instant::now() < end {
            sleep(SECOND).await;
            statuses.push(reader.status().await.unwrap());
        }
        statuses
    };
    tokio::join!(biased; join_all((0..load.library.shape.relays).map(read)), watch).1
}

fn slow(status: &LibraryStatus) -> Vec<usize> {
    status.nodes.iter().filter(|node| node.is_slow()).filter_map(|node| node.share).collect()
}

/// Stops each server for 200 ms, about once in `period`, for as long as `work` takes.
async fn stuttering<T>(servers: &[Arc<Machine>], period: usize, work: impl Future<Output = T>) -> T {
    let stutter = async |server: &Arc<Machine>| loop {
        sleep(dice::millis(0..=2 * (period - 200))).await;
        server.set_paused(true);
        sleep(SECOND / 5).await;
        server.set_paused(false);
    };
    let outcome = tokio::select! {
        biased;
        outcome = work => outcome,
        _ = join_all(servers.iter().map(stutter)) => unreachable!(),
    };
    servers.iter().for_each(|server| server.set_paused(false));
    outcome
}

#[test]
fn servers_that_stutter_are_named_and_cleared_once_they_have_stopped() {
    holds_once(shape(3), async |load| {
        let statuses = stuttering(&load.library.servers()[..3], 600, read_for(load, 30)).await;
        assert!(statuses.iter().flat_map(slow).all(|share| share < 3));
        assert_eq!(slow(statuses.last().unwrap()), [0, 1, 2]);
        assert_eq!(slow(read_for(load, 20).await.last().unwrap()), [0; 0]);
    });
}

#[test]
fn servers_that_all_stutter_alike_are_not() {
    for period in [600, 4000] {
        holds_once(shape(3), async |load| {
            let statuses = stuttering(&load.library.servers(), period, read_for(load, 30)).await;
            assert_eq!(Vec::from_iter(statuses.iter().flat_map(slow)), [0; 0]);
        });
    }
}

#[test]
fn a_thin_link_is_named_with_its_true_wait_though_no_read_waits_for_it() {
    holds_once(shape(3), async |load| {
        let link = Arc::new(tokio::sync::Mutex::new(()));
        load.library.machine("server-4").misbehave(move |honest, request| {
            let link = link.clone();
            async move {
                if matches!(request, Request::Ask(_) | Request::GetSums(_)) {
                    let _turn = link.lock().await;
                    sleep(SECOND / 5).await;
                }
                honest.handle(request).await
            }
        });
        let status = read_for(load, 50).await.pop().unwrap();
        assert_eq!(slow(&status), [4]);
        let [usual, thin] = [3, 4].map(|share| status.nodes[share].waits.unwrap());
        assert!(thin.wait_ms >= Some(200) && usual.wait_ms < Some(50), "{thin:?} {usual:?}");
        assert!(thin.asked_percent < usual.asked_percent && thin.bytes_a_second < usual.bytes_a_second);
    });
}

#[test]
fn one_relay_cannot_have_a_server_called_slow() {
    holds_once(shape(2), async |load| {
        load.library.machine("relay-1").misbehave(async |honest, request| match request {
            Request::GetStatus(_) => {
                let status: Status = decode(&honest.handle(request).await?)?;
                let waits = vec![Waits { pace: Pace::Slow, bytes_a_second: u64::MAX, ..Waits::default() }; 256];
                GetStatus::reply(Ok(Status { waits, ..status }))
            }
            request => honest.handle(request).await,
        });
        let status = read_for(load, 15).await.pop().unwrap();
        assert_eq!((slow(&status), &status.nodes[0].slow_for[..]), (vec![], &[1][..]));
    });
}

/// A server that has a query in hand, and would lie to it unless it is a probe, can ask the relay for its status first.
#[test]
fn tallies_count_probes_like_reads_and_change_only_with_the_clock_whatever_is_read() {
    let seen = [0, 1, 99].map(|wanted| {
        let seen = Mutex::new(Vec::new());
        holds_once(shape(1), async |load| {
            let relay = Peer::new(load.library.machine("relay-0").node(), load.library.network_of(Role::Reader).1);
            sleep(20 * SECOND).await;
            let idle = relay.call(GetStatus).await.unwrap();
            assert!(idle.retrievals == 0 && idle.waits.iter().any(|waits| waits.asked_percent > 0));

            let (reader, began) = (reader(load, 0), Instant::now());
            while began.elapsed() < 10 * SECOND {
                reader.get(&load.name(wanted)).await.unwrap();
                let waits = relay.call(GetStatus).await.unwrap().waits;
                seen.lock().push(waits);
            }
        });
        seen.into_inner()
    });
    assert!(seen[0].len() > 30 && (2..=12).contains(&seen[0].chunk_by(|one, next| one == next).count()));
    assert!(seen[0] == seen[1] && seen[0] == seen[2]);
}
