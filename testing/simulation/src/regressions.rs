//! Each bug that the search has found, as a story that does not depend on the luck of one seed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Error, Options};
use lanternfold_history::Outcome;
use lanternfold_protocol::Service;
use lanternfold_protocol::catalog::{Head, Manifest};
use lanternfold_protocol::messages::{Publish, Request, State};
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use tokio::time::{Instant, sleep};

use crate::attacks::real_code;
use crate::disk::{Ailment, Files};
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::load::{Load, NAMES, Person};
use crate::machine::{Machine, Step};
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, register, tenant};

const SECOND: Duration = Duration::from_secs(1);

/// Tells a story a few times over, with different delays and choices, in a library that has had time to start.
#[inline]
pub fn holds(shape: Shape, story: impl AsyncFn(&Load)) {
    for seed in 0..6 {
        let report = run(
            seed,
            || shape,
            async |load| {
                sleep(SECOND).await;
                story(load).await
            },
        );
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
    }
}

/// Has the first librarian stage a write and stop there, which makes its writer turn to the second.
async fn stage_in_vain(load: &Load, meanwhile: impl AsyncFnOnce()) -> Arc<Machine> {
    let (librarian, writer) = (load.library.machine("librarian-0"), load.person(Role::Writer));
    librarian.state.lock().trap = Some((Step::BeforeSwap, 1));
    let stop = async {
        librarian.trapped.notified().await;
        inject(&load.library, &librarian, MachineFault::Kill);
        meanwhile().await;
    };
    tokio::join!(biased; stop, load.write(&writer, load.name(0), true));
    librarian
}

#[test]
fn a_relay_that_is_back_stands_in_for_one_that_is_cut_off_from_the_servers() {
    holds(Shape { relays: 2, ..Shape::small() }, async |load| {
        let library = &load.library;
        let reader = Person { number: 100, client: library.client(Role::Reader, Options::default()) };
        let relays = library.machines_of(&library.roster().relays);
        for (back, cut_off) in [(&relays[0], &relays[1]), (&relays[1], &relays[0])] {
            inject(library, back, MachineFault::Cut);
            load.get(&reader, load.name(0)).await;
            sleep(5 * SECOND).await;
            restore(library, back);
            inject(library, cut_off, MachineFault::CutFrom(&[Role::Server]));
            sleep(5 * SECOND).await;
            load.get(&reader, load.name(0)).await;
            restore(library, cut_off);
            sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn a_manifest_that_lost_leaves_a_server_that_catches_up_from_a_checkpoint() {
    holds(Shape::small(), async |load| {
        let (library, server) = (&load.library, load.library.machine("server-0"));
        let stop_server = async || {
            sleep(SECOND / 20).await;
            inject(library, &server, MachineFault::Kill);
        };
        restore(library, &stage_in_vain(load, stop_server).await);
        let writer = load.person(Role::Writer);
        join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true))).await;
        sleep(3 * SECOND).await;
        restore(library, &server);
        heal(load).await;
    });
}

#[test]
fn a_manifest_that_loses_while_it_is_being_written_leaves_the_disk() {
    holds(Shape::small(), async |load| {
        let library = &load.library;
        let slow = &library.servers()[..library.shape.scheme.silent];
        slow.iter().for_each(|server| server.drive.slow_down(20_000));
        let speed_up = async || slow.iter().for_each(|server| server.drive.slow_down(0));
        restore(library, &stage_in_vain(load, speed_up).await);
        sleep(20 * SECOND).await;
        heal(load).await;
    });
}

#[test]
fn a_retrieval_that_begins_as_a_partition_heals_completes() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, load.person(Role::Reader));
        for _ in 0..4 {
            let servers = library.servers();
            servers.iter().for_each(|server| inject(library, server, MachineFault::Cut));
            load.get(&reader, load.name(0)).await;
            sleep(dice::millis(0..=1500)).await;
            servers.iter().for_each(|server| restore(library, server));
            sleep(SECOND / 100).await;
            load.get(&reader, load.name(0)).await;
        }
    });
}

#[test]
fn a_writer_is_not_starved_by_a_librarian_that_keeps_losing_to_a_busier_one() {
    holds(Shape::small(), async |load| {
        let (library, first) = (&load.library, load.library.machine("librarian-0"));
        let (moved, busy) = (load.person(Role::Writer), load.person(Role::Writer));
        inject(library, &first, MachineFault::Kill);
        load.write(&moved, load.name(0), true).await;
        restore(library, &first);
        library.machine("librarian-1").replug(|cable| cable.delay = 10);
        sleep(6 * SECOND).await;
        let keep_writing = async |index: usize| {
            sleep(SECOND / 100 * index as u32).await;
            loop {
                load.write(&busy, load.name(index), true).await;
            }
        };
        let write = async {
            sleep(SECOND).await;
            tokio::time::timeout(5 * SECOND, load.write(&moved, load.name(0), true)).await.expect("the write starved")
        };
        tokio::select! { biased; _ = join_all((1..8).map(keep_writing)) => {} _ = write => {} }
    });
}

#[test]
fn a_checkpoint_that_reaches_the_disk_after_it_is_out_of_date_leaves_again() {
    holds(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let (librarian, server) = (library.machine("librarian-0"), library.machine("server-0"));
        let import = || join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true)));
        librarian.state.lock().trap = Some((Step::Compacting, 1));
        let delay_the_checkpoint = async {
            librarian.trapped.notified().await;
            sleep(SECOND / 10).await;
            server.drive.slow_down(30_000);
            restore(library, &librarian);
            sleep(SECOND / 20).await;
            server.drive.slow_down(0);
        };
        tokio::join!(biased; delay_the_checkpoint, import());
        for _ in 0..2 {
            sleep(2 * SECOND).await;
            import().await;
        }
        sleep(30 * SECOND).await;
        heal(load).await;
    });
}

#[test]
fn readers_go_around_their_only_relay_when_it_is_cut_off_from_the_servers() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let reader = Person { number: 100, client: load.library.client(Role::Reader, Options::default()) };
        inject(&load.library, &load.library.machine("relay-0"), MachineFault::CutFrom(&[Role::Server]));
        for _ in 0..3 {
            load.get(&reader, load.name(0)).await;
        }
    });
}

/// Its links come back one by one, so when the relay gives up it may no longer look cut off.
#[test]
fn a_relay_that_was_cut_off_at_any_time_during_a_pin_does_not_blame_the_servers() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, relay) = (&load.library, load.library.machine("relay-0"));
        let out = &library.servers()[..library.shape.scheme.silent];
        out.iter().for_each(|server| inject(library, server, MachineFault::Cut));
        for turn in 0..60 {
            let reader = Person { number: 100 + turn, client: library.client(Role::Reader, Options::default()) };
            sleep(dice::millis(3000..=4000)).await;
            inject(library, &relay, MachineFault::CutFrom(&[Role::Server]));
            let get = async {
                sleep(dice::millis(0..=1000)).await;
                load.get(&reader, load.name(0)).await;
            };
            let heal = async {
                sleep(dice::millis(1800..=2400)).await;
                restore(library, &relay);
            };
            tokio::join!(biased; get, heal);
        }
    });
}

#[test]
fn a_reset_connection_does_not_keep_a_reader_on_an_old_roster() {
    holds(Shape::small(), async |load| {
        let readers: Vec<_> = (0..10).map(|_| load.person(Role::Reader)).collect();
        let everyone_reads = || join_all(readers.iter().map(|reader| load.get(reader, load.name(0))));
        everyone_reads().await;
        replace_a_server_and_reset_connections(load).await;
        everyone_reads().await;
    });
}

#[test]
fn a_reset_connection_does_not_keep_a_newcomer_on_an_old_roster() {
    holds(Shape::small(), async |load| {
        replace_a_server_and_reset_connections(load).await;
        for _ in 0..10 {
            load.get(&load.person(Role::Reader), load.name(0)).await;
        }
    });
}

/// Two more are paused, so the old roster no longer lists enough that answer.
async fn replace_a_server_and_reset_connections(load: &Load) {
    let library = &load.library;
    tenant::replace_server(library, 0, "successor").await;
    sleep(3 * SECOND).await;
    let servers = library.servers();
    [&servers[1], &servers[2]].into_iter().for_each(|server| inject(library, server, MachineFault::Pause));
    servers.iter().for_each(|server| server.replug(|cable| cable.flaky = true));
}

#[test]
fn a_rebuild_asks_again_after_a_reset_rather_than_wait_for_servers_that_are_gone() {
    holds(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let servers = library.servers();
        servers[..2].iter().for_each(|server| inject(library, server, MachineFault::Disk(Ailment::Full)));
        join_all((0..NAMES).map(|index| load.write(&writer, load.name(index), true))).await;
        servers[..2].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        library
            .machines_of(&library.roster().librarians)
            .iter()
            .for_each(|one| inject(library, one, MachineFault::Kill));
        servers[2..4].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        servers[4..].iter().for_each(|server| server.replug(|cable| cable.flaky = true));
        servers[..2].iter().for_each(|server| restore(library, server));
        sleep(SECOND).await;
        let outcome = load.get(&writer, load.name(0)).await;
        assert!(matches!(outcome, Outcome::Read { .. }), "{outcome:?}");
    });
}

/// The first server's syncs fail for a commit and then for `spell`. They work again just as a commit needs its head.
async fn need_a_head_after_failing_syncs(load: &Load, spell: Duration) {
    let (library, writer) = (&load.library, load.person(Role::Writer));
    let (librarian, servers) = (library.machine("librarian-0"), library.servers());
    inject(library, &servers[0], MachineFault::Disk(Ailment::FailingSync));
    load.write(&writer, load.name(0), true).await;
    sleep(spell).await;
    librarian.state.lock().trap = Some((Step::BeforeSwap, 1));
    let move_the_outage = async {
        librarian.trapped.notified().await;
        sleep(SECOND / 20).await;
        restore(library, &servers[0]);
        servers[1..=library.shape.scheme.silent].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        restore(library, &librarian);
    };
    let ((), outcome) = tokio::join!(biased; move_the_outage, load.write(&writer, load.name(1), true));
    assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
}

#[test]
fn a_head_is_durable_although_the_scrub_tried_the_disk_while_syncs_failed() {
    holds(Shape::small(), async |load| need_a_head_after_failing_syncs(load, 12 * SECOND).await);
}

#[test]
fn a_head_is_durable_although_its_file_was_created_while_syncs_failed() {
    holds(Shape::small(), async |load| {
        let (library, server) = (&load.library, load.library.machine("server-0"));
        inject(library, &server, MachineFault::Kill);
        server.drive.replace(Files::new());
        restore(library, &server);
        sleep(3 * SECOND).await;
        need_a_head_after_failing_syncs(load, SECOND / 10).await;
    });
}

#[test]
fn a_server_that_took_a_head_which_lost_says_so_and_is_healed_by_a_restart() {
    for library_moves_on in [false, true] {
        holds(Shape::small(), async |load| {
            let (library, machine) = (&load.library, load.library.machine("server-0"));
            let cut_off = async || {
                sleep(SECOND / 20).await;
                inject(library, &machine, MachineFault::Cut);
            };
            let librarian = stage_in_vain(load, cut_off).await;
            // What that librarian would publish, had it woken to a register that was set back.
            let manifests = machine.drive.files().into_iter().filter(|(name, _)| name.starts_with("manifest"));
            let lost = manifests.map(|(_, file)| Manifest::parse(file).unwrap()).max_by_key(|one| one.number).unwrap();
            let head = Head::sign(&load.person(Role::Reader).client.members().library, &lost, &librarian.key);
            let server = machine.state.lock().server.clone().unwrap();
            server.clone().handle(Request::Publish(Publish { head, is_settled: true })).await.unwrap();
            if library_moves_on {
                load.write(&load.person(Role::Writer), load.name(1), true).await;
            }
            restore(library, &machine);
            sleep(8 * SECOND).await;
            let status = server.status();
            let says_so = status.trouble.as_ref().is_some_and(|why| why.contains("not in the others' history"));
            assert!(status.state == State::Blocked && says_so, "{status:?}");
            inject(library, &machine, MachineFault::Kill);
            [&machine, &librarian].into_iter().for_each(|one| restore(library, one));
            heal(load).await;
        });
    }
}

#[test]
fn a_write_that_one_librarian_refused_is_not_kept_waiting_by_another_that_is_silent() {
    holds(Shape { librarians: 3, ..Shape::small() }, async |load| {
        let (library, early, late) = (&load.library, load.person(Role::Writer), load.person(Role::Writer));
        load.write(&early, load.name(0), true).await;
        sleep(2 * SECOND).await;
        inject(library, &library.machine("librarian-1"), MachineFault::PowerLoss);
        let servers = &library.servers()[..=library.shape.scheme.silent];
        servers.iter().for_each(|server| inject(library, server, MachineFault::PowerLoss));
        // It shares the first one's refusal, and so gets it with a little patience left.
        let follow = async {
            sleep(SECOND / 4).await;
            load.write(&late, load.name(1), true).await
        };
        tokio::join!(biased; load.write(&early, load.name(0), true), follow);
    });
}

#[test]
fn a_slow_register_does_not_hold_up_the_refusal_of_a_write_that_too_few_servers_can_store() {
    for first_librarian_is_silent in [false, true] {
        holds(Shape::small(), async |load| {
            let (library, servers) = (&load.library, load.library.servers());
            let mut victims = servers[..=library.shape.scheme.silent].to_vec();
            victims.extend(first_librarian_is_silent.then(|| library.machine("librarian-0")));
            for _ in 0..6 {
                let writer = load.person(Role::Writer);
                victims.iter().for_each(|machine| inject(library, machine, MachineFault::Pause));
                let slow_down = async {
                    sleep(SECOND * 19 / 10).await;
                    library.register.lock().ailment = Some(register::Ailment::LandingLate);
                };
                tokio::join!(biased; slow_down, load.write(&writer, load.name(0), true));
                library.register.lock().ailment = None;
                victims.iter().for_each(|machine| restore(library, machine));
                sleep(10 * SECOND).await;
            }
        });
    }
}

#[test]
fn a_relay_that_pins_under_an_older_roster_than_its_readers_raises_no_alarm() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, relay) = (&load.library, load.library.machine("relay-0"));
        inject(library, &relay, MachineFault::CutFrom(&[Role::Admin, Role::Server]));
        inject(library, &library.machine("server-0"), MachineFault::CutFrom(&[Role::Admin, Role::Server]));
        tenant::replace_server(library, 0, "successor").await;
        sleep(3 * SECOND).await;
        let (mut profile, network) = library.network_of(Role::Reader);
        profile.roster = library.machine("successor").state.lock().roster.clone().unwrap();
        let reader = Person { number: 100, client: load.library.open(&profile, Options::default(), network) };
        let reconnect = async {
            sleep(SECOND / 20).await;
            restore(library, &relay);
        };
        tokio::join!(biased; load.get(&reader, load.name(0)), reconnect);
    });
}

#[test]
fn a_reader_whose_servers_were_replaced_learns_so_although_too_few_are_left_to_pin() {
    // A pin takes 7 of these.
    let settings = Settings { servers: 10, seats: 4, colluders: 1, silent: 2, lanes: 4, axes: 1, slot_bytes: 100 };
    holds(Shape { scheme: settings.try_into().unwrap(), ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, load.person(Role::Reader));
        for share in 0..2 {
            let old = library.servers()[share].clone();
            tenant::replace_server(library, share, &format!("successor-{share}")).await;
            sleep(5 * SECOND).await;
            inject(library, &old, MachineFault::PowerLoss);
        }
        library.servers()[8..].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        assert!(matches!(load.get(&reader, load.name(0)).await, Outcome::Read { .. }));
    });
}

#[test]
fn writes_that_wait_to_settle_behind_a_failing_round_are_told_when_it_fails() {
    holds(Shape { librarians: 1, ..Shape::small().followed() }, async |load| {
        let library = &load.library;
        let write = async |at: u32| {
            sleep(SECOND / 5 * at).await;
            let outcome = load.write(&load.person(Role::Writer), load.name(at as usize), true).await;
            assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
            Instant::now()
        };
        let outage = async {
            sleep(SECOND * 9 / 10).await;
            library.servers().iter().for_each(|server| inject(library, server, MachineFault::Pause));
        };
        let (ends, ()) = tokio::join!(biased; join_all((0..4).map(write)), outage);
        let spread = *ends.iter().max().unwrap() - *ends.iter().min().unwrap();
        assert!(spread < SECOND / 2, "{spread:?}");
    });
}

#[test]
fn connections_that_keep_being_reset_while_scans_are_slow_are_no_outage() {
    for relays in [1, 2] {
        holds(real_code(100, relays), async |load| {
            let reader = load.library.client(Role::Reader, Options::default());
            for server in &load.library.servers() {
                server.replug(|cable| cable.flaky = true);
                server.state.lock().time_for_a_query = SECOND / 2;
            }
            for _ in 0..4 {
                let outcome = reader.get(&load.name(0)).await.map(drop);
                assert!(!matches!(outcome, Err(Error::Refused(Cause::Unavailable(_)))), "{outcome:?}");
            }
        });
    }
}

/// Each of the others is silent in turn, so one of them is the first that it asks for news.
#[test]
fn a_server_that_was_away_is_not_ready_before_it_has_the_roster_of_its_peers() {
    holds(Shape::small(), async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        for silent in &servers[1..] {
            inject(library, &servers[0], MachineFault::PowerLoss);
            tenant::rename(library).await;
            let version = library.roster().version;
            inject(library, silent, MachineFault::Pause);
            restore(library, &servers[0]);
            let status = loop {
                sleep(Duration::from_millis(10)).await;
                let server = servers[0].state.lock().server.clone();
                if let Some(status) = server.map(|it| it.status()).filter(|it| it.state == State::Ready) {
                    break status;
                }
            };
            assert_eq!(status.roster, version);
            restore(library, silent);
            sleep(5 * SECOND).await;
        }
    });
}

/// Each operation takes a time of up to some weeks.
#[test]
fn a_server_whose_disk_hangs_does_not_call_itself_ready() {
    holds(Shape::small(), async |load| {
        let (writer, hung) = (load.person(Role::Writer), &load.library.servers()[..2]);
        let spare = async || writer.client.status().await.unwrap().spare_failures;
        assert_eq!(spare().await, 2);
        hung.iter().for_each(|server| server.drive.slow_down(1 << 31));
        load.write(&writer, load.name(0), true).await;
        sleep(12 * SECOND).await;
        assert!(hung.iter().all(|server| crate::late_heads::status(server).state == State::Blocked));
        assert_eq!(spare().await, 0);
    });
}

#[test]
fn a_server_whose_disk_hangs_only_in_reads_does_not_call_itself_ready() {
    holds(Shape::small(), async |load| {
        let hung = &load.library.servers()[..2];
        hung.iter().for_each(|server| server.drive.slow_down_reads(1 << 31));
        sleep(30 * SECOND).await;
        assert!(hung.iter().all(|server| crate::late_heads::status(server).state == State::Blocked));
    });
}

#[test]
fn a_server_that_cannot_write_does_not_keep_every_commit_in_memory() {
    holds(Shape::small(), async |load| {
        let (writer, ailing) = (load.person(Role::Writer).client, &load.library.servers()[0]);
        writer.put(load.name(0), vec![0]).await.unwrap();
        ailing.drive.ail(Some(Ailment::FailingSync));
        for version in 1..=60 {
            writer.put(load.name(0), vec![version]).await.unwrap();
        }
        let server = ailing.state.lock().server.clone().unwrap();
        let mut kept = 0;
        for file in load.library.servers()[1].drive.files().keys() {
            if let Some(lanternfold_server::store::File::Manifest(newest)) =
                lanternfold_server::store::File::parse(file)
            {
                let wanted =
                    lanternfold_protocol::messages::GetManifests { newest, above: newest.number.saturating_sub(1) };
                kept += usize::from(server.clone().handle(wanted.into()).await.is_ok());
            }
        }
        assert!((1..30).contains(&kept), "it holds {kept} commits");

        ailing.drive.ail(None);
        sleep(15 * SECOND).await;
        assert_eq!(crate::late_heads::status(ailing).state, State::Ready);
    });
}

#[test]
fn a_server_that_is_cut_off_does_not_call_itself_ready() {
    crate::attacks::holds_once(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let server = &library.servers()[0];
        writer.put(load.name(0), vec![1]).await.unwrap();
        inject(library, server, MachineFault::Island);
        for version in 2..10 {
            writer.put(load.name(0), vec![version]).await.unwrap();
        }
        sleep(60 * SECOND).await;
        let is_ready = crate::late_heads::status(server).state == State::Ready;
        assert!(!is_ready, "it is behind, and calls itself ready");
        restore(library, server);
        sleep(5 * SECOND).await;
        assert_eq!(crate::late_heads::status(server).state, State::Ready);
    });
}

/// Cuts off the first server, writes, and looks at it after `wait`.
fn are_not_ready_when_cut_off(wait: Duration) {
    crate::attacks::holds_once(Shape::small(), async move |load| {
        let (library, servers) = (&load.library, load.library.servers());
        sleep(2 * SECOND).await;
        inject(library, &servers[0], MachineFault::Island);
        load.person(Role::Writer).client.put(load.name(0), vec![1]).await.unwrap();
        sleep(wait).await;
        let is_ready = crate::late_heads::status(&servers[0]).state == State::Ready;
        assert!(!is_ready, "it is behind, and calls itself ready");
    });
}

#[test]
fn a_server_that_is_cut_off_soon_stops_calling_itself_ready() {
    are_not_ready_when_cut_off(5 * SECOND);
}

#[test]
fn a_server_that_was_replaced_while_it_was_cut_off_does_not_call_itself_ready() {
    crate::attacks::holds_once(Shape::small(), async |load| {
        let library = &load.library;
        let server = &library.servers()[0];
        inject(library, server, MachineFault::Cut);
        tenant::replace_server(library, 0, "successor").await;
        sleep(5 * SECOND).await;
        restore(library, server);
        sleep(30 * SECOND).await;
        let status = crate::late_heads::status(server);
        assert_eq!((status.roster, status.state), (1, State::CatchingUp));
    });
}

#[test]
fn of_40_servers_those_cut_off_together_are_not_ready_and_the_rest_stay_so() {
    for count in [6, 19] {
        crate::attacks::holds_once(crate::attacks::real_code(100, 0), async |load| {
            let (library, servers) = (&load.library, load.library.servers());
            let (island, rest) = servers.split_at(count);
            let is_ready = |server: &Arc<Machine>| crate::late_heads::status(server).state == State::Ready;
            island.iter().for_each(|server| inject(library, server, MachineFault::Island));
            for _ in 0..160 {
                sleep(SECOND / 4).await;
                assert!(rest.iter().all(is_ready));
            }
            assert!(count > 6 || !island.iter().any(is_ready));
        });
    }
}

#[test]
fn status_through_a_relay_learns_of_a_roster_that_replaced_the_first_server() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let monitor = load.person(Role::Reader).client;
        assert_eq!(monitor.status().await.unwrap().roster, 1);
        tenant::replace_server(library, 0, "server-0-v2").await;
        sleep(10 * SECOND).await;
        assert_eq!(monitor.status().await.unwrap().roster, 2);
    });
}
