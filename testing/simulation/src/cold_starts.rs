//! A library whose servers all start at once, after a power cut or from old copies of their disks.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::Options;
use lanternfold_librarian::RecoveryError;
use lanternfold_protocol::messages::{GetManifests, GetPiece, OfferRoster, State};
use lanternfold_protocol::trust::{Digest, Role, Roster};
use lanternfold_protocol::{Peer, Refusal};
use tokio::time::sleep;

use crate::declared_losses::recover;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{status, tell};
use crate::load::Load;
use crate::machine::{Machine, Step};
use crate::old_copies::with_a_rollback_in;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { librarians: 1, relays: 1, ..Shape::small() }
}

fn kill(load: &Load, machines: &[Arc<Machine>]) {
    machines.iter().for_each(|machine| inject(&load.library, machine, MachineFault::Kill));
}

async fn start(load: &Load, machines: &[Arc<Machine>]) {
    machines.iter().for_each(|machine| restore(&load.library, machine));
    sleep(10 * SECOND).await;
}

async fn correct(load: &Load) {
    load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
}

/// Whether new devices get the correction, with a relay and without. They must not get anything else.
async fn is_served(load: &Load) -> bool {
    let mut answered = Vec::new();
    for direct in [false, true] {
        let read = load.library.client(Role::Reader, Options { direct, ..Options::default() }).get(&load.name(0)).await;
        answered.push(read.is_ok());
        assert!(read.ok().is_none_or(|read| read.bytes.as_deref() == Some(&[7])), "a reader got replaced bytes");
    }
    assert_eq!(answered[0], answered[1]);
    answered[0]
}

async fn assert_waits(load: &Load, words: &str) {
    assert!(!is_served(load).await);
    for server in load.library.servers().iter().filter(|server| server.is_running()) {
        let status = status(server);
        assert!(status.state == State::Starting && status.trouble.as_ref().unwrap().contains(words), "{status:?}");
    }
    assert!(load.library.client(Role::Reader, Options::default()).status().await.unwrap().awaits_the_register());
}

#[test]
fn after_a_power_cut_reads_need_a_librarian_and_its_register_once() {
    tell(3, shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let librarian = [library.machine("librarian-0")];
        correct(load).await;
        servers.iter().chain(&librarian).for_each(|node| inject(library, node, MachineFault::PowerLoss));
        start(load, &servers[2..]).await;
        assert_waits(load, "waits for a librarian").await;
        library.register.lock().delay = 60 * SECOND;
        start(load, &librarian).await;
        assert_waits(load, "waits for a librarian").await;
        library.register.lock().delay = Duration::ZERO;
        sleep(8 * SECOND).await;
        kill(load, &librarian);
        assert!(is_served(load).await);
        start(load, &servers[..2]).await;
        assert!(servers.iter().all(|server| status(server).state == State::Ready));
    });
}

#[test]
fn old_copies_answer_nothing_whether_the_librarian_ran_on_was_restarted_or_is_off() {
    for (is_killed, is_started) in [(false, true), (true, true), (true, false)] {
        tell(2, shape(), async |load| {
            let (servers, librarian) = (&load.library.servers(), [load.library.machine("librarian-0")]);
            let swap_disks = |disks: Vec<_>| {
                kill(load, servers);
                let before = Vec::from_iter(servers.iter().map(|server| server.drive.files()));
                servers.iter().zip(disks).for_each(|(server, files)| server.drive.replace(files));
                before
            };
            let copies = servers.iter().map(|server| server.drive.files()).collect();
            correct(load).await;
            let true_disks = swap_disks(copies);
            kill(load, &librarian[..is_killed.into()]);
            start(load, &librarian[..is_started.into()]).await;
            start(load, servers).await;
            assert_waits(load, if is_started { "which its disk lacks" } else { "waits for a librarian" }).await;

            swap_disks(true_disks);
            start(load, &load.library.nodes()).await;
            assert!(is_served(load).await);
        });
    }
}

/// The copies are made after the swap, and the librarian that is started can reach no server to publish anything.
#[test]
fn copies_that_have_the_last_commit_only_staged_do_not_serve_the_one_before() {
    tell(3, shape(), async |load| {
        let (library, servers, librarian) =
            (&load.library, &load.library.servers(), load.library.machine("librarian-0"));
        librarian.state.lock().trap = Some((Step::AfterSwap, 1));
        let copy = async {
            librarian.trapped.notified().await;
            let copies = Vec::from_iter(servers.iter().map(|server| server.drive.files()));
            restore(library, &librarian);
            copies
        };
        let (copies, ()) = tokio::join!(biased; copy, correct(load));
        kill(load, servers);
        inject(library, &librarian, MachineFault::Kill);
        servers.iter().zip(copies).for_each(|(server, files)| server.drive.replace(files));
        librarian.state.lock().trap = Some((Step::Publishing, 1));
        restore(library, &librarian);
        start(load, servers).await;
        is_served(load).await;
        start(load, &[librarian]).await;
        assert!(is_served(load).await, "what is staged and committed is published");
    });
}

#[test]
fn a_register_that_is_lost_or_older_than_the_disks_shows_nothing() {
    for is_lost in [false, true] {
        tell(2, shape(), async |load| {
            let (library, older) = (&load.library, load.library.register.lock().value);
            correct(load).await;
            kill(load, &library.nodes());
            let sound = std::mem::replace(&mut library.register.lock().value, older.filter(|_| !is_lost));
            start(load, &library.nodes()).await;
            assert_waits(load, "the register is empty or older").await;
            library.register.lock().value = sound;
            sleep(5 * SECOND).await;
            assert!(is_served(load).await);
        });
    }
}

#[test]
fn a_librarian_that_ran_on_does_not_vouch_for_a_register_that_went_back_with_the_disks() {
    tell(2, shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let copy = || (Vec::from_iter(servers.iter().map(|it| it.drive.files())), library.register.lock().value);
        let put_back = async |(disks, register): (Vec<_>, _)| {
            kill(load, servers);
            servers.iter().zip(disks).for_each(|(server, files)| server.drive.replace(files));
            library.register.lock().value = register;
            start(load, servers).await;
        };
        let older = copy();
        correct(load).await;
        let newer = copy();
        put_back(older).await;
        assert_waits(load, "the register is empty or older").await;
        put_back(newer).await;
        assert!(is_served(load).await);
    });
}

#[test]
fn servers_that_ran_on_but_missed_a_write_do_not_let_a_register_be_recovered_from_copies() {
    tell(2, shape(), async |load| {
        let (library, librarian) = (&load.library, [load.library.machine("librarian-0")]);
        let servers = &library.servers();
        let (paused, rest) = servers.split_at(library.shape.scheme.silent);
        let copies = Vec::from_iter(rest.iter().map(|server| server.drive.files()));
        paused.iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(30 * SECOND).await;
        correct(load).await;
        kill(load, rest);
        kill(load, &librarian);
        let true_disks = Vec::from_iter(rest.iter().map(|server| server.drive.files()));
        rest.iter().zip(copies).for_each(|(server, files)| server.drive.replace(files));
        let register = library.register.lock().value.take();
        start(load, &library.nodes()).await;
        assert!(matches!(recover(library).await, Err(RecoveryError::NotShownCurrent)));

        kill(load, rest);
        rest.iter().zip(true_disks).for_each(|(server, files)| server.drive.replace(files));
        library.register.lock().value = register;
        start(load, rest).await;
        assert!(is_served(load).await);
    });
}

#[test]
fn servers_need_no_librarian_while_a_pin_quorum_runs_on_and_one_fewer_is_not_enough() {
    tell(3, shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let spare = servers.len() - library.shape.scheme.pin_quorum();
        correct(load).await;
        kill(load, &[library.machine("librarian-0")]);
        for (restarted, is_enough) in [(spare, true), (spare + 1, false)] {
            kill(load, &servers[..restarted]);
            start(load, &servers[..restarted]).await;
            assert_eq!(is_served(load).await, is_enough);
        }
    });
}

#[test]
fn a_revoked_admin_stays_out_of_a_library_that_restarts_on_full_disks() {
    tell(2, shape(), async |load| {
        let (library, servers, librarian) =
            (&load.library, &load.library.servers(), load.library.machine("librarian-0"));
        let ((profile, network), tenant) = (library.network_of(Role::Admin), library.network_of(Role::Admin).1);
        correct(load).await;
        let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
        roster.revoked.insert(profile.secret_key.public());
        servers.iter().for_each(|server| server.state.lock().cannot_store_rosters = true);
        Peer::new(librarian.node(), tenant).call(OfferRoster(library.issue(roster))).await.unwrap();
        let read_a_piece = async |server: &Machine| {
            Peer::new(server.node(), network.clone()).call(GetPiece::new(Digest::default(), 0)).await.err()
        };

        kill(load, &library.nodes());
        start(load, servers).await;
        assert_eq!(read_a_piece(&servers[0]).await, Some(Refusal::Behind));
        start(load, &library.nodes()).await;
        for server in servers {
            assert!(matches!(read_a_piece(server).await, Some(Refusal::Denied(_))), "the key is still let in");
        }
        assert!(is_served(load).await);
    });
}

/// Neither the servers nor the relay can know whether this key has been revoked since their disks were written.
#[test]
fn servers_that_wait_give_no_names_to_a_person_nor_to_a_relay_for_one() {
    tell(1, shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let (relay, network) = (library.machine("relay-0"), library.network_of(Role::Admin).1);
        correct(load).await;
        let wanted = GetManifests { newest: library.truth.lock().newest().id(), above: 0 };
        let gives = async |node: &Machine| Peer::new(node.node(), network.clone()).call(wanted.clone()).await.is_ok();
        kill(load, &library.nodes());
        restore(library, &relay);
        start(load, servers).await;
        assert_eq!([gives(&servers[0]).await, gives(&relay).await], [false; 2]);
        start(load, &library.nodes()).await;
        assert_eq!([gives(&servers[0]).await, gives(&relay).await], [true; 2]);
    });
}

#[test]
fn a_relay_that_ran_on_shows_that_servers_and_register_went_back_together() {
    tell(2, shape(), async |load| {
        let library = &load.library;
        let rest = Vec::from_iter(library.nodes().into_iter().filter(|node| node.role != Role::Relay));
        let copy = || (Vec::from_iter(rest.iter().map(|it| it.drive.files())), library.register.lock().value);
        let put_back = async |(disks, register): (Vec<_>, _)| {
            kill(load, &rest);
            rest.iter().zip(disks).for_each(|(node, files)| node.drive.replace(files));
            library.register.lock().value = register;
            start(load, &rest).await;
        };
        let older = copy();
        correct(load).await;
        sleep(2 * SECOND).await;
        let newer = copy();
        put_back(older).await;
        assert_waits(load, "the register is empty or older").await;
        put_back(newer).await;
        assert!(is_served(load).await);
    });
}

#[test]
fn a_librarian_that_has_just_started_does_not_vouch_for_a_register_that_a_colleague_knows_to_be_old() {
    tell(2, Shape { librarians: 2, ..shape() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let (disks, register) =
            (Vec::from_iter(servers.iter().map(|it| it.drive.files())), library.register.lock().value);
        correct(load).await;
        sleep(5 * SECOND).await;
        let mut restarted = library.nodes();
        restarted.retain(|node| !Arc::ptr_eq(node, &library.machine("librarian-0")));
        kill(load, &restarted);
        servers.iter().zip(disks).for_each(|(server, files)| server.drive.replace(files));
        library.register.lock().value = register;
        start(load, &restarted).await;
        assert_waits(load, "the register is empty or older").await;
    });
}

/// Everything but the `witness` goes back to before a correction. The witness suffers the `fault` meanwhile.
async fn go_back_without(load: &Load, witness: &Arc<Machine>, fault: Option<MachineFault>) {
    let library = &load.library;
    let rest = Vec::from_iter(library.nodes().into_iter().filter(|node| !Arc::ptr_eq(node, witness)));
    let (disks, register) = (Vec::from_iter(rest.iter().map(|it| it.drive.files())), library.register.lock().value);
    correct(load).await;
    sleep(3 * SECOND).await;
    fault.into_iter().for_each(|fault| inject(library, witness, fault));
    kill(load, &rest);
    rest.iter().zip(disks).for_each(|(node, files)| node.drive.replace(files));
    library.register.lock().value = register;
    start(load, &rest).await;
}

#[test]
fn no_upload_gets_old_copies_served_while_a_relay_or_a_librarian_has_run_on() {
    for witness in ["relay-0", "librarian-0"] {
        with_a_rollback_in(Shape { librarians: 2, ..shape() }, async |load| {
            go_back_without(load, &load.library.machine(witness), None).await;
            assert!(load.person(Role::Writer).client.put(load.name(1), vec![8]).await.is_err());
            sleep(3 * SECOND).await;
            assert!(!is_served(load).await);
        });
    }
}

#[test]
fn one_that_was_away_meanwhile_stops_old_copies_however_far_they_have_gone_until_the_loss_is_declared() {
    for (witness, uploads) in ["relay-0", "librarian-1"].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        with_a_rollback_in(Shape { librarians: 2, ..shape() }, async |load| {
            let (library, witness) = (&load.library, load.library.machine(witness));
            let upload = async |byte| load.person(Role::Writer).client.put(load.name(1), vec![byte]).await;
            go_back_without(load, &witness, Some(MachineFault::Pause)).await;
            for byte in 0..uploads {
                upload(byte).await.unwrap();
            }
            start(load, &[witness]).await;
            assert!(!is_served(load).await && upload(9).await.is_err());
            kill(load, &library.servers());
            start(load, &library.servers()).await;
            assert!(!is_served(load).await);

            crate::tenant::declare_loss(library).await;
            recover(library).await.unwrap();
            sleep(5 * SECOND).await;
            correct(load).await;
            assert!(is_served(load).await);
        });
    }
}

#[test]
fn empty_disks_are_rebuilt_though_fewer_than_a_pin_quorum_are_left() {
    for (empty, restarted) in [(5, 5), (6, 6), (5, 10), (6, 10)] {
        tell(1, shape(), async |load| {
            let servers = &load.library.servers();
            correct(load).await;
            sleep(5 * SECOND).await;
            kill(load, &servers[..restarted]);
            servers[..empty].iter().for_each(|server| server.drive.replace(Default::default()));
            start(load, &servers[..restarted]).await;
            assert!(is_served(load).await, "{empty} are empty");
        });
    }
}

#[test]
fn empty_disks_are_rebuilt_while_others_are_down() {
    for (empty, down) in [(4, 1), (3, 2), (4, 2)] {
        tell(1, shape(), async |load| {
            let servers = &load.library.servers();
            correct(load).await;
            sleep(5 * SECOND).await;
            kill(load, &servers[..empty + down]);
            servers[..empty].iter().for_each(|server| server.drive.replace(Default::default()));
            start(load, &servers[..empty]).await;
            sleep(10 * SECOND).await;
            assert!(is_served(load).await, "{empty} are empty, and {down} down");
        });
    }
}

async fn start_without_heads(load: &Load, headless: usize, restarted: &[Arc<Machine>]) {
    sleep(5 * SECOND).await;
    kill(load, restarted);
    for server in &load.library.servers()[..headless] {
        server.drive.replace(server.drive.files().into_iter().filter(|(name, _)| !name.starts_with("head-")).collect());
    }
    start(load, restarted).await;
    sleep(30 * SECOND).await;
}

#[test]
fn servers_that_have_lost_their_heads_get_the_registers() {
    for (headless, is_a_blackout) in [(8, false), (8, true), (10, false), (10, true)] {
        tell(1, shape(), async |load| {
            let (servers, nodes) = (load.library.servers(), load.library.nodes());
            correct(load).await;
            start_without_heads(load, headless, if is_a_blackout { &nodes } else { &servers[..headless] }).await;
            assert!(is_served(load).await, "{headless} have none");
            correct(load).await;
        });
    }
}

#[test]
fn servers_without_heads_do_not_go_back_to_an_old_register() {
    for commits in [1, 2] {
        with_a_rollback_in(shape(), async |load| {
            let (library, older) = (&load.library, load.library.register.lock().value);
            for _ in 0..commits {
                correct(load).await;
            }
            library.register.lock().value = older;
            start_without_heads(load, 10, &library.nodes()).await;
            assert!(!is_served(load).await);
        });
    }
}

#[test]
fn a_checkpoint_that_is_damaged_everywhere_is_made_again_though_the_keys_have_changed_since() {
    tell(1, shape(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        while library.truth.lock().newest().earlier_checkpoints[0] == 0 {
            writer.put(load.name(0), vec![7]).await.unwrap();
        }
        crate::tenant::revoke(library, lanternfold_protocol::trust::PublicKey([9; 32])).await;
        correct(load).await;
        let (truth, nodes) = (library.truth.lock().newest(), library.nodes());
        assert!(truth.generation().is_some_and(|generation| generation.0 > 1));
        kill(load, &nodes);
        for server in library.servers() {
            let (mut files, named) = (server.drive.files(), format!("checkpoint-{}-", truth.checkpoint.number));
            files.iter_mut().filter(|(name, _)| name.starts_with(&named)).for_each(|(_, bytes)| bytes.truncate(5));
            server.drive.replace(files);
        }
        start(load, &nodes).await;
        assert!(is_served(load).await);
    });
}
