//! Bugs that showed once in thousands of seeds, each as a story that brings its coincidence about on purpose.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use lanternfold_client::{Class, Options};
use lanternfold_history::Outcome;
use lanternfold_protocol::catalog::{SnapshotId, WriteId};
use lanternfold_protocol::messages::{Call, GetStatus, Publish, Request, Status};
use lanternfold_protocol::timing::{READ_PATIENCE, REFUSAL_DUE};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Refusal, Service};
use tokio::time::{Instant, sleep, timeout};

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::load::{Load, NAMES};
use crate::machine::Step;
use crate::regressions::holds;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_swap_that_wins_only_because_the_register_was_set_back_forks_no_server() {
    for commits in [1, 3] {
        holds(Shape::small(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer));
            let (loser, lagging) = (library.machine("librarian-0"), library.machine("server-0"));
            let before = library.register.lock().value;
            loser.state.lock().trap = Some((Step::BeforeSwap, 1));
            let cut_off = async {
                loser.trapped.notified().await;
                sleep(SECOND / 20).await;
                inject(library, &lagging, MachineFault::CutFrom(&[Role::Librarian, Role::Server]));
            };
            tokio::join!(biased; cut_off, load.write(&writer, load.name(0), true));
            for index in 1..commits {
                load.write(&writer, load.name(index), true).await;
            }
            inject(library, &library.machine("librarian-1"), MachineFault::Kill);
            inject(library, &lagging, MachineFault::CutFrom(&[Role::Server]));
            let newest = std::mem::replace(&mut library.register.lock().value, before);
            restore(library, &loser);
            sleep(3 * SECOND).await;
            assert_ne!(library.register.lock().value, before, "the late swap was meant to win");
            let head = lagging.state.lock().server.clone().unwrap().status().head.unwrap().id;
            assert!(library.truth.lock().committed.iter().any(|manifest| manifest.id() == head), "it took {head:?}");

            library.register.lock().value = newest;
            [&lagging, &library.machine("librarian-1")].into_iter().for_each(|machine| restore(library, machine));
            heal(load).await;
        });
    }
}

#[test]
fn a_swap_that_lands_after_the_register_was_lost_and_recovered_still_finds_its_data() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        let writer = library.client(Role::Writer, Options::default());
        let write = |index| {
            lanternfold_client::Testing(&writer).write(
                WriteId(dice::array()),
                load.name(NAMES + index),
                Some(vec![1].into()),
            )
        };
        let set_trap = || librarian.state.lock().trap = Some((Step::BeforeSwap, 1));
        set_trap();
        let lose_the_register = async {
            librarian.trapped.notified().await;
            library.register.lock().delay = 9 * SECOND;
            restore(library, &librarian);
            sleep(SECOND / 10).await;
            let mut register = library.register.lock();
            register.delay = Duration::ZERO;
            register.value.take()
        };
        let (value, _) = tokio::join!(biased; lose_the_register, write(0));
        sleep(SECOND).await;

        // The librarian stops before its next swap, so the first one wins.
        set_trap();
        library.register.lock().value = value;
        _ = timeout(10 * SECOND, write(1)).await;
        sleep(10 * SECOND).await;
        restore(library, &librarian);
        sleep(6 * SECOND).await;
        write(2).await.expect("the committed snapshot is still on the servers");
    });
}

#[test]
fn a_long_retrieval_with_six_servers_out_does_not_wait_for_a_moment_without_any_reset() {
    holds_once(Shape { long_documents: true, ..real_code(100, 1) }, async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        servers[..6].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        servers.iter().for_each(|server| server.replug(|cable| cable.flaky = true));
        for direct in [false, true].repeat(3) {
            let (reader, started) =
                (library.client(Role::Reader, Options { direct, ..Options::default() }), Instant::now());
            reader.get_as(&load.name(0), Class::Sixteen).await.unwrap();
            assert!(started.elapsed() < 3 * SECOND, "{:?}", started.elapsed());
        }
    });
}

#[test]
fn a_relay_does_not_wait_for_silent_servers_to_bring_manifests_that_are_no_longer_kept() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let reader = library.client(Role::Reader, Options::default());
        let seen = reader.get(&load.name(0)).await.unwrap().snapshot;
        while library.truth.lock().newest().log_start() <= seen {
            join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true))).await;
            sleep(2 * SECOND).await;
        }
        library.servers()[..2].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(3 * SECOND).await;
        let started = Instant::now();
        reader.get(&load.name(0)).await.unwrap();
        assert!(started.elapsed() < SECOND, "{:?}", started.elapsed());
    });
}

#[test]
fn a_relay_that_sends_a_newcomer_back_to_its_pin_cannot_then_hold_it_for_ever() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let head = library.servers()[0].state.lock().server.as_ref().unwrap().status().head.unwrap();
        let has_refused = Arc::new(AtomicBool::new(false));
        library.machine("relay-0").misbehave(move |honest, request| {
            let is_outline = matches!(request, Request::GetOutline(_));
            let is_holding = has_refused.fetch_or(is_outline, Relaxed);
            async move {
                match (is_holding, is_outline) {
                    (true, _) => std::future::pending().await,
                    (_, true) => Err(Refusal::Expired(Box::new(head))),
                    _ => honest.handle(request).await,
                }
            }
        });
        library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn asking_for_keys_again_and_again_does_not_pass_for_a_download() {
    holds(Shape::small(), async |load| {
        for server in &load.library.servers() {
            server.misbehave(async |honest, request| {
                let is_status = matches!(request, Request::GetStatus(_));
                let reply = honest.handle(request).await?;
                if is_status {
                    GetStatus::reply(Ok(Status { sealing_key: None, ..decode(&reply)? }))
                } else {
                    Ok(reply)
                }
            });
        }
        let (reader, name) = (load.library.client(Role::Reader, Options::default()), load.name(0));
        timeout(READ_PATIENCE + SECOND, reader.get(&name)).await.expect("it was not refused in time").unwrap_err();
    });
}

#[test]
fn a_newcomer_whose_checkpoint_is_removed_under_it_starts_afresh() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let gate = Arc::new(tokio::sync::RwLock::new(()));
        for server in &library.servers() {
            let gate = gate.clone();
            server.misbehave(move |honest, request| {
                let gate = matches!(request, Request::GetOutline(_)).then(|| gate.clone());
                async move {
                    OptionFuture::from(gate.as_ref().map(|gate| gate.read())).await;
                    honest.handle(request).await
                }
            });
        }
        let closed = gate.write().await;
        let make_checkpoints = async {
            while library.truth.lock().newest().earlier_checkpoints[0] <= 1 {
                join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true))).await;
            }
            sleep(SECOND * 6 / 10).await;
            drop(closed);
        };
        let (reader, name) = (library.client(Role::Reader, Options::default()), load.name(0));
        tokio::join!(biased; reader.get(&name), make_checkpoints).0.unwrap();
    });
}

async fn reaches_servers(load: &Load) -> bool {
    let librarian = load.person(Role::Writer).client.members().librarians[0].clone();
    librarian.call(GetStatus).await.unwrap().reaches_servers
}

#[test]
fn a_standby_does_not_vouch_for_servers_that_it_has_not_heard_from_lately() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        sleep(dice::millis(4000..=8000)).await;
        load.library.servers().iter().for_each(|server| inject(&load.library, server, MachineFault::PowerLoss));
        sleep(2 * SECOND).await;
        assert!(!reaches_servers(load).await);
    });
}

#[test]
fn a_librarian_that_commits_through_resets_says_that_it_reaches_the_servers() {
    holds_once(real_code(100, 0), async |load| {
        let (writer, servers) = (load.person(Role::Writer), load.library.servers());
        servers[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
        servers.iter().for_each(|server| server.replug(|cable| cable.flaky = true));
        let keep_writing = async {
            loop {
                load.write(&writer, load.name(0), true).await;
            }
        };
        let keep_asking = async {
            for _ in 0..20 {
                sleep(SECOND / 4).await;
                assert!(reaches_servers(load).await);
            }
        };
        tokio::select! { biased; () = keep_writing => {} () = keep_asking => {} }
    });
}

#[test]
fn a_writer_that_is_sent_on_late_to_a_dead_librarian_still_finds_the_third() {
    holds(Shape { librarians: 3, ..Shape::small() }, async |load| {
        load.library.machine("librarian-0").misbehave(async |honest, request| {
            if !matches!(request, Request::Write(_)) {
                return honest.handle(request).await;
            }
            sleep(5 * SECOND).await;
            Err(Refusal::OtherLibrarian)
        });
        inject(&load.library, &load.library.machine("librarian-1"), MachineFault::Kill);
        let outcome = load.write(&load.person(Role::Writer), load.name(0), true).await;
        assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
    });
}

#[test]
fn a_server_that_returns_stops_looking_for_an_old_head_once_it_knows_that_its_history_is_gone() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, writer, servers) = (&load.library, load.person(Role::Writer), load.library.servers());
        let server = |share: usize| servers[share].state.lock().server.clone().unwrap();
        inject(library, &servers[0], MachineFault::Cut);
        load.write(&writer, load.name(0), true).await;
        sleep(SECOND).await;
        let head = server(1).status().head.unwrap();
        while library.truth.lock().newest().log_start() <= head.number() {
            join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true))).await;
            sleep(2 * SECOND).await;
        }
        servers[1..3].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        // As from another server that lags.
        tokio::spawn(server(0).handle(Request::Publish(Publish { head, is_settled: true })));
        restore(library, &servers[0]);
        let started = Instant::now();
        load.write(&writer, load.name(0), true).await;
        assert!(started.elapsed() < 2 * SECOND, "{:?}", started.elapsed());
    });
}

#[test]
fn a_reader_asks_again_for_a_key_after_a_reset_while_six_servers_are_silent() {
    holds(real_code(100, 0), async |load| {
        let servers = load.library.servers();
        servers[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Pause));
        servers.iter().for_each(|server| server.replug(|cable| cable.flaky = true));
        for _ in 0..10 {
            load.get(&load.person(Role::Reader), load.name(0)).await;
        }
    });
}

#[test]
fn a_download_that_is_slower_than_any_usable_link_does_not_put_off_a_refusal() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        library.servers().iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Reader])));
        library.machine("relay-0").misbehave(async |honest, request| {
            let is_outline = matches!(request, Request::GetOutline(_));
            sleep(SECOND * if is_outline { 19 } else { 14 } / 10).await;
            if is_outline { Ok(vec![0; 60_000].into()) } else { honest.handle(request).await }
        });
        let (reader, name) = (library.client(Role::Reader, Options::default()), load.name(0));
        timeout(REFUSAL_DUE, reader.get(&name)).await.expect("it was not refused in time").unwrap_err();
    });
}

/// After a theft both commits may be on the thief's servers alone, and the operator lowers the register to be rid of them.
#[test]
fn a_swap_that_lost_is_not_repeated_once_the_register_has_been_lowered() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        let (writer, before) = (library.client(Role::Writer, Options::default()), library.truth.lock().newest().id());
        librarian.state.lock().trap = Some((Step::BeforeSwap, 1));
        let lose = async {
            librarian.trapped.notified().await;
            library.register.lock().value = Some(SnapshotId { number: before.number + 1, ..before });
            restore(library, &librarian);
        };
        tokio::join!(biased; lose, {
            lanternfold_client::Testing(&writer).write(
                WriteId(dice::array()),
                load.name(NAMES),
                Some(vec![1].into()),
            )
        })
        .1
        .unwrap_err();
        library.register.lock().value = Some(before);
        sleep(5 * SECOND).await;
        assert_eq!(library.register.lock().value, Some(before));
    });
}

#[test]
fn a_long_retrieval_whose_first_slots_come_late_and_then_no_more_ends_by_its_cap() {
    holds(Shape { long_documents: true, relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let reader = library.client(Role::Reader, Options::default());
        reader.get(&load.name(0)).await.unwrap();
        library.servers().iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Reader])));
        let (began, name) = (Instant::now(), load.name(0));
        library.machine("relay-0").misbehave(move |honest, request| async move {
            let is_slot = matches!(request, Request::Retrieve(_));
            let wait = if began.elapsed() < SECOND { SECOND * 39 / 10 } else { 60 * SECOND };
            let reply = honest.handle(request).await;
            sleep(if is_slot { wait } else { Duration::ZERO }).await;
            reply
        });
        timeout(READ_PATIENCE + SECOND, reader.get_as(&name, Class::Sixteen))
            .await
            .expect("it was not refused in time")
            .unwrap_err();
    });
}

#[test]
fn a_newcomer_starts_afresh_each_time_that_history_is_removed_under_it_though_one_server_stalls() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let until = Instant::now() + 2 * SECOND;
        for (share, server) in library.servers().iter().enumerate() {
            server.misbehave(move |honest, request| async move {
                match request {
                    _ if Instant::now() > until => honest.handle(request).await,
                    Request::GetOutline(_) if share == 0 => std::future::pending().await,
                    Request::GetOutline(_) => Err(Refusal::Missing),
                    _ => honest.handle(request).await,
                }
            });
        }
        let keep_writing = async {
            for _ in 0..15 {
                sleep(SECOND / 5).await;
                load.write(&writer, load.name(1), true).await;
            }
        };
        let (reader, name) = (library.client(Role::Reader, Options::default()), load.name(0));
        tokio::join!(biased; reader.get(&name), keep_writing).0.unwrap();
    });
}

#[test]
fn a_write_is_refused_in_time_when_too_many_servers_and_some_librarians_have_just_been_cut_off() {
    for silent_librarians in 0..3 {
        holds(Shape { librarians: 4, ..Shape::small() }, async |load| {
            let library = &load.library;
            sleep(14 * SECOND).await;
            let librarians = library.machines_of(&library.roster().librarians);
            for machine in library.servers()[..3].iter().chain(&librarians[..silent_librarians]) {
                inject(library, machine, MachineFault::Cut);
            }
            let (writer, started) = (load.person(Role::Writer), Instant::now());
            assert!(writer.client.put(load.name(0), vec![1]).await.is_err());
            assert!(started.elapsed() < 5 * SECOND, "{:?} with {silent_librarians} silent", started.elapsed());
        });
    }
}

#[test]
fn a_standby_soon_sees_that_lost_servers_are_back() {
    holds(Shape::small(), async |load| {
        let library = &load.library;
        library.servers()[..3].iter().for_each(|server| inject(library, server, MachineFault::Cut));
        sleep(16 * SECOND).await;
        library.servers().iter().for_each(|server| restore(library, server));
        inject(library, &library.machine("librarian-0"), MachineFault::CutFrom(&[Role::Server]));
        sleep(3 * SECOND).await;
        load.person(Role::Writer).client.put(load.name(0), vec![1]).await.unwrap();
    });
}

/// A new writer asks a few neighbours among the servers for the roster, from a place that it chooses at random.
#[test]
fn a_new_writer_does_not_wait_for_silent_neighbours_in_turn() {
    holds(Shape { librarians: 1, documents: 0, ..Shape::small() }, async |load| {
        load.library.servers()[8..].iter().for_each(|server| inject(&load.library, server, MachineFault::Mute));
        for round in 0..22 {
            let (writer, started) = (load.person(Role::Writer), Instant::now());
            writer.client.put(load.name(0), vec![round]).await.unwrap();
            assert!(round < 2 || started.elapsed() < SECOND / 4, "{:?}", started.elapsed());
        }
    });
}

/// A purge takes the manifest of the head that was just pinned, and without it no server can prove that head's history.
#[test]
fn a_reader_pins_again_if_the_proof_of_its_head_has_been_purged() {
    holds(Shape::small(), async |load| {
        let (reader, writer) = (load.person(Role::Reader).client, load.person(Role::Writer).client);
        reader.get(&load.name(0)).await.unwrap();
        for version in 0..3 {
            writer.put(load.name(0), vec![version]).await.unwrap();
        }
        // After this one the reader catches up from a checkpoint, and so needs a proof.
        load.person(Role::Admin).client.admin().purge(load.name(2)).await.unwrap();
        sleep(30 * SECOND).await;
        let purged = load.library.truth.lock().newest().id();
        for server in load.library.servers() {
            server.misbehave(move |honest, request| async move {
                if matches!(request, Request::GetAncestry(wanted) if wanted.later == purged) {
                    sleep(SECOND / 2).await;
                    return Err(Refusal::Missing);
                }
                honest.handle(request).await
            });
        }
        let write = async {
            sleep(SECOND / 5).await;
            writer.put(load.name(1), vec![7]).await.unwrap()
        };
        let name = load.name(0);
        let (read, _) = tokio::join!(biased; reader.get(&name), write);
        assert!(read.unwrap().snapshot > purged.number);
    });
}
