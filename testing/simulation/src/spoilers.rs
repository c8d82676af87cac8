//! Ways in which one server, relay, card or writer could once stop or stall the others.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Name, Options};
use lanternfold_history::Outcome;
use lanternfold_net::gather::history::{Peers, Source};
use lanternfold_protocol::catalog::{Change, SnapshotId, WriteId};
use lanternfold_protocol::messages::{
    Answer, Ask, Call, GetManifests, GetOffer, GetPiece, GetStatus, Request, State, Status, Write,
};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Issue, KeyOffer, Role};
use lanternfold_protocol::{Network, Peer, Refusal, Service};
use lanternfold_scheme::Settings;
use lanternfold_server::store::File;
use tokio::time::{Instant, sleep, timeout};

use crate::dice;
use crate::disk::Ailment;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::hostile::{Reply, garble};
use crate::load::{Load, Person};
use crate::machine::Machine;
use crate::network::Dialer;
use crate::regressions::holds;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

/// Gives true history, as little and as late as it can without being hedged.
async fn drip(honest: Arc<dyn Service>, mut request: Request) -> Reply {
    match &mut request {
        Request::GetManifests(wanted) => {
            sleep(Duration::from_millis(if wanted.newest.number - wanted.above < 100 { 15 } else { 900 })).await;
            wanted.above = wanted.newest.number - 1;
        }
        Request::GetOutline(_) => sleep(Duration::from_millis(450)).await,
        Request::GetBlob(_) => sleep(Duration::from_millis(2900)).await,
        _ => {}
    }
    honest.handle(request).await
}

async fn commit_one_by_one(load: &Load, commits: usize) {
    let writer = load.person(Role::Writer);
    for _ in 0..commits {
        load.write(&writer, load.name(0), true).await;
    }
}

fn direct_reader(load: &Load, home: usize) -> Person {
    let (profile, network) = load.library.network_of(Role::Reader);
    let options = Options { direct: true, home, ..Options::default() };
    Person { number: 100 + home as u32, client: load.library.open_at_home(&profile, options, network) }
}

/// The network as a node has it, for messages that its own code would not send.
pub fn network_of_node(load: &Load, name: &str) -> Arc<dyn Network> {
    let process = load.library.machine(name).process().unwrap();
    Arc::new(Dialer { library: load.library.clone(), process, credential: None })
}

#[test]
fn a_dripping_server_does_not_stall_a_direct_reader_that_catches_up() {
    holds(Shape::small(), async |load| {
        let readers: Vec<_> = (0..10).map(|home| direct_reader(load, home)).collect();
        let everyone_reads = || join_all(readers.iter().map(|reader| load.get(reader, load.name(0))));
        everyone_reads().await;
        commit_one_by_one(load, 200).await;
        load.library.machine("server-1").misbehave(drip);
        timeout(2 * SECOND, everyone_reads()).await.expect("a reader was stalled");
    });
}

#[test]
fn a_dripping_server_does_not_stall_a_newcomer_who_downloads_the_catalog() {
    holds(Shape::small(), async |load| {
        load.library.machine("server-1").misbehave(drip);
        let readers: Vec<_> = (0..10).map(|home| direct_reader(load, home)).collect();
        let everyone_reads = join_all(readers.iter().map(|reader| load.get(reader, load.name(0))));
        timeout(2 * SECOND, everyone_reads).await.expect("a reader was stalled");
    });
}

#[test]
fn a_dripping_server_does_not_stall_its_neighbours_return() {
    holds(Shape::small(), async |load| {
        let (library, machine) = (&load.library, load.library.machine("server-0"));
        inject(library, &machine, MachineFault::Kill);
        commit_one_by_one(load, 200).await;
        library.machine("server-1").misbehave(drip);
        restore(library, &machine);
        sleep(3 * SECOND).await;
        assert_eq!(machine.state.lock().server.as_ref().unwrap().status().state, State::Ready);
    });
}

#[test]
fn a_dripping_server_does_not_stall_a_librarian_that_starts() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, machine) = (&load.library, load.library.machine("librarian-0"));
        commit_one_by_one(load, 120).await;
        inject(library, &machine, MachineFault::Kill);
        let first_asked = library.truth.lock().newest().number as usize % 10;
        library.servers()[first_asked].misbehave(drip);
        restore(library, &machine);
        sleep(2 * SECOND).await;
        let librarian = Peer::new(machine.node(), library.network_of(Role::Writer).1);
        assert_eq!(librarian.call(GetStatus).await.unwrap().state, State::Ready);
    });
}

/// Whoever asks for history that is gone goes on to a checkpoint, or to a newer head, once that is clear.
#[test]
fn one_server_can_neither_delay_nor_change_the_news_that_nobody_has_a_manifest() {
    for lie in [None, Some(Refusal::Fork(1)), Some(Refusal::Denied("revoked".into()))] {
        holds(Shape::small(), async |load| {
            let lie = lie.clone();
            load.library.machine("server-9").misbehave(move |_, _| {
                let lie = lie.clone();
                async move { if let Some(lie) = lie { Err(lie) } else { pending().await } }
            });
            let (reader, newest) = (load.person(Role::Reader), SnapshotId { number: 7, manifest: Digest::default() });
            let peers = Peers::new(reader.client.members().servers.iter(), 0);
            let outcome = timeout(2 * SECOND, peers.manifests(GetManifests { newest, above: 0 })).await;
            assert_eq!(outcome.expect("the search was stalled").err(), Some(Refusal::Missing));
        });
    }
}

#[test]
fn a_server_that_never_finishes_staging_does_not_hold_up_a_refusal_nor_the_writes_after_it() {
    holds(Shape::small(), async |load| {
        let (library, servers, writer) = (&load.library, load.library.servers(), load.person(Role::Writer));
        servers[0].state.lock().is_hostile = true;
        servers[0].misbehave(async |honest, request| match request {
            Request::Stage(_) => pending().await,
            request => honest.handle(request).await,
        });
        servers[1..3].iter().for_each(|server| inject(library, server, MachineFault::Disk(Ailment::Full)));
        timeout(5 * SECOND, load.write(&writer, load.name(0), true)).await.expect("the refusal was held up");
        servers[1..3].iter().for_each(|server| restore(library, server));
        let outcome = timeout(2 * SECOND, load.write(&writer, load.name(0), true)).await;
        assert!(matches!(outcome, Ok(Outcome::Acknowledged { .. })), "{outcome:?}");
    });
}

#[test]
fn a_relay_that_is_cut_off_does_not_confirm_anothers_false_news_of_an_outage() {
    holds(Shape { relays: 2, ..Shape::small() }, async |load| {
        load.library.machine("relay-0").misbehave(async |_, _| Err(Refusal::Unavailable("a false reason".into())));
        inject(&load.library, &load.library.machine("relay-1"), MachineFault::CutFrom(&[Role::Server]));
        sleep(3 * SECOND).await;
        for number in 100..106 {
            let reader = Person { number, client: load.library.client(Role::Reader, Options::default()) };
            load.get(&reader, load.name(0)).await;
        }
    });
}

#[test]
fn news_of_an_outage_that_has_just_ended_does_not_confirm_a_relays_false_refusal() {
    holds(Shape { relays: 2, ..Shape::small() }, async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        library.machine("relay-0").misbehave(async |_, _| Err(Refusal::Unavailable("a false reason".into())));
        servers[..3].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(SECOND * 3 / 2).await;
        servers[..3].iter().for_each(|server| restore(library, server));
        sleep(SECOND / 100).await;
        let reader = |number| Person { number, client: library.client(Role::Reader, Options::default()) };
        join_all((100..110).map(reader).map(async |reader| load.get(&reader, load.name(0)).await)).await;
    });
}

/// Eight servers are late, so the reader fetches narrower sums from all the rest, and has none of those to spare.
#[test]
fn a_server_that_lies_only_in_further_sums_does_not_spoil_a_direct_read_that_can_do_without_them() {
    let scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
    holds(Shape { scheme, ..Shape::small() }, async |load| {
        let (servers, lies) = (load.library.servers(), Arc::new(AtomicUsize::new(0)));
        for late in &servers[32..] {
            late.misbehave(async |honest, request| {
                sleep(Duration::from_millis(if matches!(request, Request::Ask(_)) { 150 } else { 0 })).await;
                honest.handle(request).await
            });
        }
        let told = lies.clone();
        servers[0].misbehave(move |honest, request| {
            let (is_further, told) = (matches!(request, Request::GetSums(_)), told.clone());
            async move {
                let mut reply = honest.handle(request).await?.to_vec();
                told.fetch_add(is_further.into(), Relaxed);
                reply.last_mut().into_iter().for_each(|last| *last ^= u8::from(is_further));
                Ok(reply.into())
            }
        });
        load.get(&direct_reader(load, 1), load.name(0)).await;
        assert!(lies.load(Relaxed) > 0, "the reader asked for no further sums");
    });
}

#[test]
fn a_server_that_never_answers_does_not_cost_a_direct_reader_the_spare_answers_that_came() {
    let scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
    holds(Shape { scheme, ..Shape::small() }, async |load| {
        for (share, server) in load.library.servers().iter().enumerate() {
            server.misbehave(move |honest, request| async move {
                let Request::Ask(_) = request else { return honest.handle(request).await };
                let mut answer: Answer = decode(&honest.handle(request).await?)?;
                match share {
                    0 => answer.sums.0[0].masked = garble(&answer.sums.0[0].masked),
                    1 => pending().await,
                    // The scans are slow, so the reader would wait long for the last spare answer.
                    _ => sleep(SECOND / 2).await,
                }
                Ask::reply(Ok(answer))
            });
        }
        let read = direct_reader(load, 2).client.get(&load.name(0)).await.unwrap();
        assert_eq!(read.liars, ["server-0"]);
    });
}

#[test]
fn a_sealing_key_of_low_order_counts_as_one_silent_share() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let key = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800".parse().unwrap();
        let (server, tenant) = (library.machine("server-3"), library.network_of(Role::Reader).0.library);
        let (issue, signer) = (Issue { key, series: [0; 8] }, server.key.clone());
        let offer = move |mark| KeyOffer::for_mark(tenant, 3, issue, mark, &signer);
        let sealing_key = Some(offer(KeyOffer::mark_of(KeyOffer::IN_STATUS)));
        let sealed_to_nothing = Arc::new(AtomicUsize::new(0));
        let count = sealed_to_nothing.clone();
        server.misbehave(move |honest, request| {
            count.fetch_add(matches!(&request, Request::Ask(ask) if ask.sealed.is_empty()).into(), Relaxed);
            if let Request::GetOffer(GetOffer(mark)) = request {
                return std::future::ready(GetOffer::reply(Ok(offer(mark)))).boxed();
            }
            let with_offer = move |reply: Reply| GetStatus::reply(Ok(Status { sealing_key, ..decode(&reply?)? }));
            let is_status = matches!(request, Request::GetStatus(_));
            honest.handle(request).map(move |reply| if is_status { with_offer(reply) } else { reply }).boxed()
        });
        sleep(SECOND).await;
        inject(library, &library.machine("server-0"), MachineFault::Kill);
        let relayed = Person { number: 200, client: library.client(Role::Reader, Options::default()) };
        for reader in [relayed, direct_reader(load, 0)] {
            let before = sealed_to_nothing.load(Relaxed);
            // A relay does not ask every server for every read.
            for _ in (0..20).take_while(|_| sealed_to_nothing.load(Relaxed) == before) {
                let outcome = load.get(&reader, load.name(0)).await;
                assert!(matches!(outcome, Outcome::Read { .. }), "{outcome:?}");
            }
            assert!(sealed_to_nothing.load(Relaxed) > before, "reader {} never used the key", reader.number);
        }
    });
}

#[test]
fn a_server_that_floods_a_peer_is_slowed_down_and_the_others_are_not() {
    holds(Shape::small(), async |load| {
        let victim = load.library.machine("server-0");
        let root = victim.drive.files().keys().find_map(|name| match File::parse(name)? {
            File::Piece(root) => Some(root),
            _ => None,
        });
        let wanted = GetPiece::new(root.unwrap(), 0);
        let time_for = async |requests: usize, from: &str| {
            let (peer, started) = (Peer::new(victim.node(), network_of_node(load, from)), Instant::now());
            for _ in 0..requests / 200 {
                join_all((0..200).map(|_| async { peer.call(wanted.clone()).await.unwrap() })).await;
            }
            started.elapsed()
        };
        let repair = async {
            sleep(2 * SECOND).await;
            time_for(2000, "server-2").await
        };
        let (flood, repair) = tokio::join!(biased; time_for(40_000, "server-1"), repair);
        assert!(flood > 4 * SECOND && repair < SECOND / 5, "{flood:?} and {repair:?}");
    });
}

/// It used to keep them until it had a gigabyte, so its memory grew with every outage.
#[test]
fn a_librarian_keeps_the_pieces_that_a_server_missed_only_until_it_has_caught_up() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, away) = (&load.library, load.library.machine("server-0"));
        let roots = || {
            let files = library.machine("server-1").drive.files();
            Vec::from_iter(files.keys().filter_map(|name| match File::parse(name)? {
                File::Piece(root) | File::Volume(root) => Some(root),
                _ => None,
            }))
        };
        let librarian = Peer::new(library.machine("librarian-0").node(), network_of_node(load, "server-1"));
        let kept = async || {
            let replies = join_all(roots().into_iter().map(|root| librarian.call(GetPiece::new(root, 0)))).await;
            replies.into_iter().flatten().count()
        };
        inject(library, &away, MachineFault::Kill);
        load.write(&load.person(Role::Writer), load.name(0), true).await;
        sleep(10 * SECOND).await;
        assert!(kept().await > 0);
        restore(library, &away);
        sleep(10 * SECOND).await;
        assert_eq!(kept().await, 0);
    });
}

#[test]
fn a_writer_that_floods_the_librarian_does_not_keep_the_others_out() {
    // A write that is taken back at once costs its sender nothing, but keeps its place in the queue for a while.
    for patience in [60 * SECOND, SECOND / 100] {
        holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
            let library = &load.library;
            library.servers().iter().for_each(|server| server.drive.slow_down(150));
            let librarian = Peer::new(library.machine("librarian-0").node(), library.network_of(Role::Writer).1);
            let flood = async |_| loop {
                let (id, name) = (WriteId(dice::array()), Name::new("absent").unwrap());
                _ = timeout(
                    patience,
                    librarian.call(Write {
                        warrant: Default::default(),
                        by: None,
                        is_provisional: false,
                        is_by_omission: false,
                        seen: None,
                        id,
                        after: u64::MAX,
                        name,
                        change: Change::Delete,
                    }),
                )
                .await;
            };
            let write = async {
                sleep(SECOND).await;
                for index in 0..3 {
                    let writer = load.person(Role::Writer);
                    let outcome = timeout(2 * SECOND, load.write(&writer, load.name(index), true)).await;
                    assert!(matches!(outcome, Ok(Outcome::Acknowledged { .. })), "{outcome:?}");
                }
            };
            tokio::select! { biased; () = write => {} _ = join_all((0..1200).map(flood)) => {} }
        });
    }
}

/// No stripe can be rebuilt, so the damaged files are all that is left of the library.
#[test]
fn files_that_no_server_can_read_stay_until_somebody_can() {
    for kind in ["piece", "manifest", "checkpoint", "head"] {
        holds(Shape::small(), async |load| {
            let (library, servers) = (&load.library, load.library.servers());
            commit_one_by_one(load, 3).await;
            sleep(10 * SECOND).await;
            let invert_and_restart = || {
                for server in &servers {
                    inject(library, server, MachineFault::Kill);
                    let files = server.drive.files().into_iter().filter(|(name, _)| name.starts_with(kind));
                    server.drive.install(files.map(|(name, bytes)| (name, bytes.iter().map(|byte| !byte).collect())));
                    restore(library, server);
                }
            };
            let on_disk = || {
                let files = servers.iter().flat_map(|server| server.drive.files());
                files.filter(|(name, _)| name.starts_with(kind)).collect::<Vec<_>>()
            };
            invert_and_restart();
            let damaged = on_disk();
            sleep(30 * SECOND).await;
            assert!(on_disk() == damaged, "a {kind} was destroyed");
            invert_and_restart();
            heal(load).await;
        });
    }
}

/// The piece of a snapshot that has just been replaced may be the only version of its stripe that can be repaired.
#[test]
fn a_damaged_piece_that_no_snapshot_needs_stays_until_the_shard_is_whole() {
    holds(Shape::small(), async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        let pieces = |server: &Machine| {
            server.drive.files().into_iter().filter(|(name, _)| name.starts_with("piece")).collect::<Vec<_>>()
        };
        let on_disk = || servers.iter().map(|server| pieces(server)).collect::<Vec<_>>();
        commit_one_by_one(load, 3).await;
        sleep(SECOND / 2).await;
        servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        let sound = on_disk();
        for (server, sound) in servers.iter().zip(&sound) {
            server.drive.install(sound.iter().map(|(name, bytes)| (name.clone(), bytes.iter().map(|b| !b).collect())));
        }
        let damaged = on_disk();
        servers.iter().for_each(|server| restore(library, server));
        sleep(30 * SECOND).await;
        assert!(on_disk() == damaged, "a piece was destroyed");

        // The others are repaired by hand. The first is not restarted, and has to mend and tidy by itself.
        for (server, sound) in servers.iter().zip(&sound).skip(1) {
            inject(library, server, MachineFault::Kill);
            server.drive.install(sound.clone());
            restore(library, server);
        }
        sleep(30 * SECOND).await;
        let left = pieces(&servers[0]);
        assert!(left.len() < sound[0].len() && left.iter().all(|file| sound[0].contains(file)), "damage was left");
        heal(load).await;
    });
}
