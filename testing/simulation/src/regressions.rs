//! Each bug that the search has found, as a story that does not depend on the luck of one seed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Client, Error, Options};
use lanternfold_history::{Action, Outcome};
use lanternfold_protocol::catalog::{Head, Manifest};
use lanternfold_protocol::messages::{Attest, OfferRoster, Publish, Request, State};
use lanternfold_protocol::timing::{LINK_PATIENCE, QUERY_LIFETIME};
use lanternfold_protocol::trust::{Role, Roster, Signed};
use lanternfold_protocol::{Peer, Service};
use lanternfold_scheme::Settings;
use tokio::time::{Instant, sleep};

use crate::attacks::real_code;
use crate::disk::{Ailment, Files};
use crate::ending::heal;
use crate::faults::{MachineFault, inject, publish, restore};
use crate::load::{Load, NAMES, Person};
use crate::machine::{Machine, Step};
use crate::network::Dialer;
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, register, report};

const SECOND: Duration = Duration::from_secs(1);

/// Tells a story a few times over, with different delays and choices, in a library that has had time to start.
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
        let (library, server) = (&load.library, load.library.machine("server-0.0"));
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
        let slow = &library.cells()[0][..library.shape.scheme.silent];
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
            let servers = library.cells().concat();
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
        let (librarian, server) = (library.machine("librarian-0"), library.machine("server-0.0"));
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
        let out = &library.cells()[0][..library.shape.scheme.silent];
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
    let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
    roster.cells[0].servers[0] = library.add_machine("successor".into(), Role::Server).node();
    publish(library, roster).await;
    sleep(3 * SECOND).await;
    let servers = library.cells().concat();
    [&servers[1], &servers[2]].into_iter().for_each(|server| inject(library, server, MachineFault::Pause));
    servers.iter().for_each(|server| server.replug(|cable| cable.flaky = true));
}

#[test]
fn a_rebuild_asks_again_after_a_reset_rather_than_wait_for_servers_that_are_gone() {
    holds(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let servers = library.cells().concat();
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
    let (librarian, servers) = (library.machine("librarian-0"), library.cells().concat());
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
        let (library, server) = (&load.library, load.library.machine("server-0.0"));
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
            let (library, machine) = (&load.library, load.library.machine("server-0.0"));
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
        let servers = &library.cells()[0][..=library.shape.scheme.silent];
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
            let (library, cells) = (&load.library, load.library.cells());
            let mut victims = cells[0][..=library.shape.scheme.silent].to_vec();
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
        inject(library, &library.machine("server-0.0"), MachineFault::CutFrom(&[Role::Admin, Role::Server]));
        let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
        roster.cells[0].servers[0] = library.add_machine("successor".into(), Role::Server).node();
        publish(library, roster).await;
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
    let settings =
        Settings { servers: 10, seats: 4, colluders: 1, silent: 2, lanes: 4, axes: 1, slices: 1, slot_bytes: 100 };
    holds(Shape { scheme: settings.try_into().unwrap(), ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, load.person(Role::Reader));
        for share in 0..2 {
            let (mut roster, old) = (Roster::clone(&library.roster()), library.cells()[0][share].clone());
            roster.version += 1;
            roster.cells[0].servers[share] = library.add_machine(format!("successor-{share}"), Role::Server).node();
            publish(library, roster).await;
            sleep(5 * SECOND).await;
            inject(library, &old, MachineFault::PowerLoss);
        }
        library.cells()[0][8..].iter().for_each(|server| inject(library, server, MachineFault::Pause));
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
            library.cells()[0].iter().for_each(|server| inject(library, server, MachineFault::Pause));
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
            for server in &load.library.cells()[0] {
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

/// The tenant cannot tell the servers that leave, so it tells no librarian either, for as long as `meanwhile` takes.
async fn retire_a_replica_that_is_cut_off(load: &Load, meanwhile: impl AsyncFnOnce()) {
    let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
    let leaving = library.machines_of(&roster.cells.pop().unwrap().servers);
    roster.version += 1;
    leaving.iter().for_each(|server| inject(library, server, MachineFault::Deaf));
    let story = async {
        // Until the time before the new roster excuses nothing.
        sleep(6 * SECOND).await;
        meanwhile().await;
        leaving.iter().for_each(|server| restore(library, server));
    };
    tokio::join!(biased; publish(library, roster), story);
}

#[test]
fn writes_are_refused_while_a_lost_replica_cannot_be_told_that_it_retires() {
    holds(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let write = async || load.write(&load.person(Role::Writer), load.name(0), true).await;
        retire_a_replica_that_is_cut_off(load, async || assert!(matches!(write().await, Outcome::Refused { .. })))
            .await;
        sleep(6 * SECOND).await;
        assert!(matches!(write().await, Outcome::Acknowledged { .. }));
    });
}

/// The tenant's command is killed as soon as one server has the roster, and the rest of that replica is cut off.
#[test]
fn commits_wait_for_a_retiring_replica_until_the_tenant_has_told_the_others() {
    holds(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let leaving = library.machines_of(&roster.cells.remove(0).servers);
        roster.version += 1;
        // A new server denies the retiring ones from the start, whether or not the roster is in force.
        let newcomer = library.add_machine("server-1.1-v2".into(), Role::Server);
        roster.cells[0].servers[1] = newcomer.node();
        sleep(SECOND).await;
        let (signed, network) = (library.issue(roster), library.network_of(Role::Admin).1);
        let tell = async |machine: &Machine| {
            Peer::new(machine.node(), network.clone()).call(OfferRoster(signed.clone())).await.unwrap();
        };
        let version_at = |machine: &Arc<Machine>| {
            let stored = machine.state.lock().roster.clone().expect("every node has one");
            stored.open(&library.root().public()).unwrap().version
        };
        let stays = |node: &Arc<Machine>| node.role != Role::Relay && node.name != newcomer.name;
        let others: Vec<_> = library.nodes().into_iter().filter(stays).collect();
        leaving[1..].iter().for_each(|server| inject(library, server, MachineFault::Island));
        tell(&leaving[0]).await;
        sleep(120 * SECOND).await;
        assert!(others.iter().all(|node| version_at(node) == 1), "the roster spread from a retired server");

        leaving[1..].iter().for_each(|server| restore(library, server));
        sleep(10 * SECOND).await;
        tell(&library.cells()[0][0]).await;
        sleep(60 * SECOND).await;
        assert!(others.iter().chain(&leaving).all(|node| version_at(node) == 2));
    });
}

/// As above, but the one server is hostile, and hands every other node what the tenant sends first, which is its notice.
#[test]
fn a_retiring_replica_answers_nothing_stale_though_its_notice_gets_out_early() {
    holds(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let leaving = library.machines_of(&roster.cells.remove(0).servers);
        let (writer, (profile, network)) = (load.person(Role::Writer).client, library.network_of(Role::Reader));
        roster.version += 1;
        let notice = roster.notice_to(leaving.iter().map(|server| server.node().key));
        let (signed, hostile) = (Signed::new(&notice, &library.root()), leaving[0].process().expect("it runs"));
        let hostile = Arc::new(Dialer { library: library.clone(), process: hostile, credential: None });
        for (_, node) in roster.nodes() {
            Peer::new(node.clone(), hostile.clone()).call(OfferRoster(signed.clone())).await.unwrap_err();
        }
        sleep(10 * SECOND).await;
        writer.put(load.name(0), vec![7]).await.unwrap();

        // A device that has not heard of the roster, and reaches only that replica.
        let is_leaving = |node: &Arc<Machine>| leaving.iter().any(|server| server.name == node.name);
        library.nodes().iter().filter(|node| !is_leaving(node)).for_each(|it| inject(library, it, MachineFault::Kill));
        let device = library.open(&profile, Options { direct: true, ..Options::default() }, network);
        let read = device.get(&load.name(0)).await;
        assert!(read.ok().is_none_or(|it| it.bytes.as_deref() == Some(&[7])), "a retiring replica gave replaced bytes");
    });
}

#[test]
fn servers_that_have_their_notice_attest_no_more_even_after_a_restart_and_still_take_the_roster() {
    holds(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let leaving = library.machines_of(&roster.cells.remove(0).servers);
        roster.version += 1;
        sleep(SECOND).await;
        let notice = Signed::new(&roster.notice_to(leaving.iter().map(|it| it.node().key)), &library.root());
        Peer::new(leaving[0].node(), library.network_of(Role::Admin).1).call(OfferRoster(notice)).await.unwrap();
        sleep(SECOND).await;
        leaving.iter().for_each(|server| inject(library, server, MachineFault::PowerLoss));
        sleep(SECOND).await;
        leaving.iter().for_each(|server| restore(library, server));
        sleep(10 * SECOND).await;
        for machine in &leaving {
            let service = machine.state.lock().service.clone().expect("it runs");
            let reply = service.handle(Attest(Default::default()).into()).await;
            assert_eq!(reply.err(), Some(lanternfold_protocol::Refusal::Retired), "{}", machine.name);
        }

        publish(library, roster).await;
        let stored = |machine: &Arc<Machine>| machine.state.lock().roster.clone().expect("every node has one");
        assert!(leaving.iter().all(|server| !stored(server).open(&library.root().public()).unwrap().is_draft));
    });
}

/// The tenant's command is killed as soon as one server has the roster, and most of that replica can be reached.
#[test]
fn a_replica_stops_attesting_though_only_one_of_its_servers_was_told_that_it_retires() {
    holds(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let leaving = library.machines_of(&roster.cells.remove(0).servers);
        roster.version += 1;
        sleep(SECOND).await;
        let (offer, network) = (OfferRoster(library.issue(roster)), library.network_of(Role::Admin).1);
        let (away, first) = (&leaving[1], &leaving[0]);
        inject(library, away, MachineFault::PowerLoss);
        Peer::new(first.node(), network).call(offer).await.unwrap();
        let attest = async |machine: &Arc<Machine>| {
            let service = machine.state.lock().service.clone().expect("it runs");
            service.handle(Attest(Default::default()).into()).await.err()
        };
        sleep(SECOND).await;
        for machine in &leaving[2..] {
            assert_eq!(attest(machine).await, Some(lanternfold_protocol::Refusal::Retired), "{}", machine.name);
        }
        restore(library, away);
        sleep(10 * SECOND).await;
        assert_eq!(attest(away).await, Some(lanternfold_protocol::Refusal::Retired));
    });
}

/// Each of the others is silent in turn, so one of them is the first that it asks for news.
#[test]
fn a_server_that_was_away_is_not_ready_before_it_has_the_roster_of_its_peers() {
    holds(Shape::small(), async |load| {
        let (library, cell) = (&load.library, load.library.cells().remove(0));
        for silent in &cell[1..] {
            inject(library, &cell[0], MachineFault::PowerLoss);
            let version = library.roster().version + 1;
            publish(library, Roster { version, ..Roster::clone(&library.roster()) }).await;
            inject(library, silent, MachineFault::Pause);
            restore(library, &cell[0]);
            let status = loop {
                sleep(Duration::from_millis(10)).await;
                let server = cell[0].state.lock().server.clone();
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

/// A test of the checker.
#[test]
fn a_lost_replica_excuses_no_refusal_once_the_librarians_know_that_it_retires() {
    let story = async |load: &Load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let tell_them_and_feign_a_refusal = async || {
            let (roster, network) = (library.roster(), library.network_of(Role::Admin).1);
            for librarian in &roster.librarians {
                let offer = OfferRoster(Signed::new(&*roster, &library.root()));
                Peer::new(librarian.clone(), network.clone()).call(offer).await.unwrap();
            }
            sleep(6 * SECOND).await;
            assert!(matches!(load.write(&writer, load.name(0), true).await, Outcome::Acknowledged { .. }));
            let refusal =
                Outcome::Refused { why: lanternfold_history::Refusal::Unavailable, message: "feigned".into() };
            load.record(&writer, load.name(1), Action::Delete, (report::now(), roster.version), refusal);
        };
        sleep(SECOND).await;
        retire_a_replica_that_is_cut_off(load, tell_them_and_feign_a_refusal).await;
    };
    let violations = run(0, || Shape { replicas: 2, ..Shape::small() }, story).violations;
    assert!(matches!(&violations[..], [only] if only.contains("no outage to excuse it")), "{violations:#?}");
}

/// Each operation takes a time of up to some weeks.
#[test]
fn a_server_whose_disk_hangs_does_not_call_itself_ready() {
    holds(Shape::small(), async |load| {
        let (writer, hung) = (load.person(Role::Writer), &load.library.cells()[0][..2]);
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
        let hung = &load.library.cells()[0][..2];
        hung.iter().for_each(|server| server.drive.slow_down_reads(1 << 31));
        sleep(30 * SECOND).await;
        assert!(hung.iter().all(|server| crate::late_heads::status(server).state == State::Blocked));
    });
}

#[test]
fn a_server_that_cannot_write_does_not_keep_every_commit_in_memory() {
    holds(Shape::small(), async |load| {
        let (writer, ailing) = (load.person(Role::Writer).client, &load.library.cells()[0][0]);
        writer.put(load.name(0), vec![0]).await.unwrap();
        ailing.drive.ail(Some(Ailment::FailingSync));
        for version in 1..=60 {
            writer.put(load.name(0), vec![version]).await.unwrap();
        }
        let server = ailing.state.lock().server.clone().unwrap();
        let mut kept = 0;
        for file in load.library.cells()[0][1].drive.files().keys() {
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
        let server = &library.cells()[0][0];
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

/// Cuts off the first server of each of `replicas` cells together, writes, and looks at them after `wait`.
fn are_not_ready_when_cut_off(replicas: usize, wait: Duration) {
    crate::attacks::holds_once(Shape { replicas, ..Shape::small() }, async move |load| {
        let (library, cells) = (&load.library, load.library.cells());
        sleep(2 * SECOND).await;
        cells.iter().for_each(|cell| inject(library, &cell[0], MachineFault::Island));
        load.person(Role::Writer).client.put(load.name(0), vec![1]).await.unwrap();
        sleep(wait).await;
        let is_ready = cells.iter().any(|cell| crate::late_heads::status(&cell[0]).state == State::Ready);
        assert!(!is_ready, "it is behind, and calls itself ready");
    });
}

#[test]
#[should_panic(expected = "it is behind, and calls itself ready")]
fn known_bug_547_a_server_that_is_cut_off_soon_stops_calling_itself_ready() {
    are_not_ready_when_cut_off(1, 5 * SECOND);
}

#[test]
#[should_panic(expected = "it is behind, and calls itself ready")]
fn known_bug_547_two_siblings_that_are_cut_off_together_do_not_call_themselves_ready() {
    are_not_ready_when_cut_off(2, 60 * SECOND);
}

#[test]
fn a_server_that_was_replaced_while_it_was_cut_off_does_not_call_itself_ready() {
    crate::attacks::holds_once(Shape { replicas: 1, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let server = &library.cells()[0][0];
        inject(library, server, MachineFault::Cut);
        roster.version += 1;
        roster.cells[0].servers[0] = library.add_machine("successor".into(), Role::Server).node();
        publish(library, roster).await;
        sleep(5 * SECOND).await;
        restore(library, server);
        sleep(30 * SECOND).await;
        let status = crate::late_heads::status(server);
        assert_eq!((status.roster, status.state), (1, State::CatchingUp));
    });
}

#[test]
fn of_a_cell_of_40_those_cut_off_together_are_not_ready_and_the_rest_stay_so() {
    for count in [6, 19] {
        crate::attacks::holds_once(crate::attacks::real_code(100, 0), async |load| {
            let (library, cells) = (&load.library, load.library.cells());
            let (island, rest) = cells[0].split_at(count);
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
fn a_server_that_hears_only_from_another_replica_stays_ready() {
    crate::attacks::holds_once(Shape { replicas: 2, ..Shape::small() }, async |load| {
        let (library, cell) = (&load.library, &load.library.cells()[1]);
        cell[1..].iter().for_each(|server| inject(library, server, MachineFault::PowerLoss));
        for _ in 0..240 {
            sleep(SECOND / 4).await;
            assert_eq!(crate::late_heads::status(&cell[0]).state, State::Ready);
        }
    });
}

#[test]
fn status_through_a_relay_learns_of_a_roster_that_replaced_the_first_server() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, mut roster) = (&load.library, Roster::clone(&load.library.roster()));
        let monitor = load.person(Role::Reader).client;
        assert_eq!(monitor.status().await.unwrap().roster, 1);
        roster.version += 1;
        roster.cells[0].servers[0] = library.add_machine("server-0.0-v2".into(), Role::Server).node();
        publish(library, roster).await;
        sleep(10 * SECOND).await;
        assert_eq!(monitor.status().await.unwrap().roster, 2);
    });
}

#[test]
fn a_reader_from_before_a_new_replicas_log_is_served_while_the_old_replica_is_out() {
    holds(Shape { replicas: 1, relays: 2, ..Shape::small() }, async |load| {
        let (library, old) = (&load.library, load.library.cells().remove(0));
        let (reader, writer) = (library.client(Role::Reader, Options::default()), load.person(Role::Writer));
        let name = load.name(0);
        reader.get(&name).await.unwrap();
        for _ in 0..20 {
            join_all((1..11).map(|at| writer.client.put(load.name(at), vec![7]))).await;
        }
        sleep(2 * SECOND).await;
        let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
        roster.cells.push(library.new_cell(1, 0, 2));
        publish(library, roster).await;
        sleep(3 * SECOND).await;
        writer.client.put(load.name(1), vec![8]).await.unwrap();
        old.iter().for_each(|server| inject(library, server, MachineFault::Cut));
        sleep(4 * SECOND).await;
        let began = Instant::now();
        reader.get(&name).await.unwrap();
        // A reader that knew of the new replica would first have waited for the servers of its profile too.
        assert!(
            began.elapsed() < QUERY_LIFETIME - LINK_PATIENCE,
            "it waited {:?} for the old replica",
            began.elapsed()
        );
        old.iter().for_each(|server| restore(library, server));
    });
}

/// A device reads, a checkpoint is made and a replica added, the device hears of that, and the old replica is cut off.
async fn leave_behind_a_lost_log(load: &Load, command: impl Fn() -> Client) {
    let (library, old, writer) = (&load.library, load.library.cells().remove(0), load.person(Role::Writer));
    command().refresh().await.unwrap();
    for _ in 0..20 {
        join_all((1..11).map(|at| writer.client.put(load.name(at), vec![7]))).await;
    }
    sleep(2 * SECOND).await;
    let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
    roster.cells.push(library.new_cell(1, 0, 2));
    publish(library, roster).await;
    sleep(3 * SECOND).await;
    writer.client.put(load.name(1), vec![8]).await.unwrap();
    assert_eq!(command().status().await.unwrap().roster, 2);
    old.iter().for_each(|server| inject(library, server, MachineFault::Cut));
    sleep(4 * SECOND).await;
}

/// It first waits for the servers of its profile, and then its relay has to ask 40 others in turn.
#[test]
fn a_command_that_has_heard_of_a_new_replica_is_served_while_the_old_one_is_out() {
    let scheme = Settings::default().try_into().unwrap();
    holds(Shape { scheme, relays: 2, ..Shape::small() }.followed(), async |load| {
        let (library, folder) = (&load.library, tempfile::tempdir().unwrap());
        let options = || Options { state: Some(folder.path().into()), follow: false, ..Options::default() };
        let command = || library.client(Role::Reader, options());
        leave_behind_a_lost_log(load, command).await;
        assert!(command().get(&load.name(0)).await.is_ok(), "the command is refused");
        library.cells()[0].iter().for_each(|server| restore(library, server));
    });
}
