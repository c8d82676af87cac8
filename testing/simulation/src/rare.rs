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
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Role, Roster};
use lanternfold_protocol::{Refusal, Service};
use lanternfold_scheme::Settings;
use tokio::time::{Instant, sleep, timeout};

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, publish, restore};
use crate::load::{Load, NAMES};
use crate::machine::{Cable, Step};
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_swap_that_wins_only_because_the_register_was_set_back_forks_no_server() {
    for commits in [1, 3] {
        holds(Shape::small(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer));
            let (loser, lagging) = (library.machine("librarian-0"), library.machine("server-0.0"));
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
fn a_newcomer_without_a_relay_does_not_ask_a_lost_replica_for_the_catalog_server_by_server() {
    holds_once(Shape { replicas: 2, ..real_code(100, 0) }, async |load| {
        load.library.cells()[1].iter().for_each(|server| inject(&load.library, server, MachineFault::PowerLoss));
        for _ in 0..10 {
            load.get(&load.person(Role::Reader), load.name(0)).await;
        }
    });
}

#[test]
fn a_long_retrieval_with_six_servers_out_does_not_wait_for_a_moment_without_any_reset() {
    holds_once(Shape { long_documents: true, ..real_code(100, 1) }, async |load| {
        let (library, servers) = (&load.library, load.library.cells().concat());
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
        library.cells()[0][..2].iter().for_each(|server| inject(library, server, MachineFault::Pause));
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
        let head = library.cells()[0][0].state.lock().server.as_ref().unwrap().status().head.unwrap();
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
        for server in &load.library.cells()[0] {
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
        for server in &library.cells()[0] {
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
    holds(Shape { replicas: 4, librarians: 1, ..Shape::small() }, async |load| {
        sleep(dice::millis(4000..=8000)).await;
        load.library.cells()[1].iter().for_each(|server| inject(&load.library, server, MachineFault::PowerLoss));
        sleep(2 * SECOND).await;
        assert!(!reaches_servers(load).await);
    });
}

#[test]
fn a_librarian_that_commits_through_resets_says_that_it_reaches_the_servers() {
    holds_once(real_code(100, 0), async |load| {
        let (writer, servers) = (load.person(Role::Writer), load.library.cells().concat());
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
        let (library, writer, servers) = (&load.library, load.person(Role::Writer), load.library.cells().concat());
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
fn a_reader_asks_again_for_a_key_after_a_reset_rather_than_wait_for_a_silent_sibling() {
    holds(Shape { replicas: 2, ..real_code(100, 0) }, async |load| {
        let cells = load.library.cells();
        cells[1].iter().chain(&cells[0][..6]).for_each(|server| inject(&load.library, server, MachineFault::Pause));
        cells[0].iter().for_each(|server| server.replug(|cable| cable.flaky = true));
        for _ in 0..10 {
            load.get(&load.person(Role::Reader), load.name(0)).await;
        }
    });
}

#[test]
fn a_reader_learns_the_keys_of_shares_that_are_silent_in_one_slice_and_needed_in_the_other() {
    let scheme = Settings { slices: 2, slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
    holds_once(Shape { scheme, ..real_code(100, 0) }, async |load| {
        let (library, cells) = (&load.library, load.library.cells());
        for (cell, out) in [(&cells[0], 0..6), (&cells[1], 6..12)] {
            cell[out].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        }
        let refusals = Arc::new(AtomicBool::new(false));
        for server in cells.concat() {
            let refusals = refusals.clone();
            server.misbehave(move |honest, request| {
                let refusals = refusals.clone();
                async move {
                    honest
                        .handle(request)
                        .await
                        .inspect_err(|why| _ = refusals.fetch_or(*why == Refusal::UnknownKey, Relaxed))
                }
            });
        }
        load.get(&load.person(Role::Reader), load.name(0)).await;
        assert!(!refusals.load(Relaxed), "a query was sealed to no key");
    });
}

#[test]
fn a_download_that_is_slower_than_any_usable_link_does_not_put_off_a_refusal() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        library.cells()[0].iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Reader])));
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

/// Tells a story in a library of two slices, whose cells could not reach each other as they started.
fn after_making_keys_apart(relays: usize, story: impl AsyncFn(&Load)) {
    let scheme = Settings { slices: 2, slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
    let whole = async |load: &Load| {
        for (island, cell) in load.library.cells().iter().enumerate() {
            let part = |cable: &mut Cable| (cable.deaf_to, cable.island) = (vec![Role::Server], Some(island));
            cell.iter().for_each(|server| server.replug(part));
        }
        sleep(3 * SECOND).await;
        story(load).await;
    };
    let report = run(0, || Shape { scheme, ..real_code(100, relays) }, whole);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

#[test]
fn siblings_that_made_keys_apart_and_are_joined_by_a_third_soon_have_one_in_common() {
    after_making_keys_apart(0, async |load| {
        let (library, servers) = (&load.library, load.library.cells().concat());
        let mut roster = Roster::clone(&library.roster());
        roster.version += 1;
        roster.cells.push(library.new_cell(2, 1, 2));
        publish(library, roster).await;
        servers.iter().for_each(|server| restore(library, server));
        sleep(3 * SECOND).await;
        library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn keys_are_not_taken_from_servers_that_are_cut_off_from_their_siblings_and_behind() {
    for relays in [0, 1] {
        after_making_keys_apart(relays, async |load| {
            let (library, cells) = (&load.library, load.library.cells());
            cells.concat().iter().for_each(|server| restore(library, server));
            for server in cells[0][..6].iter().chain(&cells[1][6..12]) {
                inject(library, server, MachineFault::CutFrom(&[Role::Librarian, Role::Server]));
            }
            load.write(&load.person(Role::Writer), load.name(0), true).await;
            sleep(3 * SECOND).await;
            for _ in 0..4 {
                library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
            }
        });
    }
}

#[test]
fn a_long_retrieval_whose_first_slots_come_late_and_then_no_more_ends_by_its_cap() {
    holds(Shape { long_documents: true, relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let reader = library.client(Role::Reader, Options::default());
        reader.get(&load.name(0)).await.unwrap();
        library.cells()[0].iter().for_each(|server| inject(library, server, MachineFault::CutFrom(&[Role::Reader])));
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
        for (share, server) in library.cells()[0].iter().enumerate() {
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
