//! Servers that come back from old copies of their disks.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::{Client, Doubt, Error, Options};
use lanternfold_protocol::Peer;
use lanternfold_protocol::messages::{GetLacking, Lacking, Pin, State};
use lanternfold_protocol::trust::{Profile, Role, Signed};
use lanternfold_server::store::File;
use tokio::time::sleep;

use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{first_piece, status, tell};
use crate::load::Load;
use crate::machine::{Machine, Step};
use crate::register;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant;

const SECOND: Duration = Duration::from_secs(1);
/// More than devices could once see past (bug 493).
const MANY_STARTS: usize = 34;

fn shape() -> Shape {
    Shape { librarians: 1, ..Shape::small() }
}

/// Replaces a document, and then starts the servers from copies that were made before.
async fn come_back_from_old_copies(load: &Load, meanwhile: impl FnOnce()) {
    let (library, servers) = (&load.library, load.library.servers());
    let copies: Vec<_> = servers.iter().map(|server| server.drive.files()).collect();
    load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
    servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
    meanwhile();
    for (server, copy) in servers.iter().zip(copies) {
        server.drive.replace(copy);
        restore(library, server);
    }
}

/// Devices that have never seen the library get the new bytes, or a refusal. Returns whether the last got them.
async fn assert_never_stale(load: &Load) -> bool {
    let mut was_answered = false;
    for _ in 0..10 {
        let read = load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await;
        was_answered = read.is_ok();
        assert!(read.ok().is_none_or(|read| read.bytes.as_deref() == Some(&[7])), "a reader got replaced bytes");
        sleep(SECOND / 10).await;
    }
    was_answered
}

/// Acknowledges a write, and then cuts the power of every node.
async fn cut_all_power(load: &Load) {
    load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
    load.library.nodes().iter().for_each(|node| inject(&load.library, node, MachineFault::PowerLoss));
}

/// Too few have the stripe or the volume to rebuild them, and
/// of the volume the name is left.
#[test]
fn servers_that_wait_say_what_their_disks_lack() {
    tell(2, shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
        let volume = library.truth.lock().newest().archive.written().next().unwrap().root;
        let piece @ File::Piece(stripe) = first_piece(load).await else { unreachable!() };
        sleep(5 * SECOND).await;
        library.nodes().iter().for_each(|node| inject(library, node, MachineFault::Kill));
        for server in &servers[..7] {
            let mut files = server.drive.files();
            files.remove(&piece.to_string());
            files.insert(File::Volume(volume).to_string(), Default::default()).unwrap();
            server.drive.replace(files);
        }
        servers.iter().for_each(|server| restore(library, server));
        sleep(10 * SECOND).await;
        let network = library.network_of(Role::Admin).1;
        for (server, expected) in [(&servers[0], vec![stripe.min(volume), stripe.max(volume)]), (&servers[9], vec![])] {
            assert_eq!(status(server).state, State::Starting);
            let Lacking(roots) =
                Peer::new(server.node(), network.clone()).call(GetLacking { after: None }).await.unwrap();
            assert_eq!(roots, expected);
        }
    });
}

/// The write is on no disk any more, so there is nothing right to answer.
#[test]
fn a_library_from_old_copies_refuses_everyone_once_a_librarian_has_shown_it_what_is_lost() {
    tell(2, shape(), async |load| {
        come_back_from_old_copies(load, || {}).await;
        sleep(10 * SECOND).await;
        assert!(!assert_never_stale(load).await);
        let trouble = status(&load.library.servers()[0]).trouble;
        assert!(trouble.is_some_and(|why| why.contains("bring back newer ones")));
    });
}

/// More of them than may be down, up to as many as the code can spare. Every stripe was written since the copies were made.
#[test]
fn servers_from_old_copies_heal_on_disks_that_have_no_room_for_two_shards() {
    for count in [3, 6] {
        tell(2, shape(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let old = &library.servers()[..count];
            let fill = async |byte: u8| {
                for at in 0..40 {
                    writer.put(format!("{at}").parse().unwrap(), vec![byte; 50]).await.unwrap();
                }
                sleep(20 * SECOND).await;
            };
            fill(1).await;
            let copies: Vec<_> = old.iter().map(|server| server.drive.files()).collect();
            fill(2).await;
            for (server, copy) in old.iter().zip(copies) {
                inject(library, server, MachineFault::Kill);
                server.drive.limit_to(copy.keys().filter(|name| name.starts_with("piece")).count() + 3);
                server.drive.replace(copy);
            }
            old.iter().for_each(|server| restore(library, server));
            sleep(30 * SECOND).await;
            assert!(old.iter().all(|server| status(server).state == State::Ready), "{:?}", status(&old[0]).trouble);
            writer.put(load.name(0), vec![7]).await.unwrap();
        });
    }
}

#[test]
fn a_device_notices_a_fork_from_before_the_oldest_manifest() {
    notice_an_old_fork(Role::Reader);
}

#[test]
fn so_does_one_that_has_only_written_before_the_fork_and_ever_since() {
    notice_an_old_fork(Role::Writer);
}

fn notice_an_old_fork(role: Role) {
    let story = async move |load: &Load| {
        sleep(SECOND).await;
        let (library, device, name) = (&load.library, load.person(role).client, load.name(0));
        let unharmed = load.person(Role::Reader).client;
        unharmed.get(&name).await.unwrap();
        let nodes = [library.servers(), vec![library.machine("librarian-0")]].concat();
        let copies: Vec<_> = nodes.iter().map(|node| node.drive.files()).collect();
        let register = library.register.lock().value;
        if role == Role::Writer {
            device.put(load.name(0), vec![7]).await.unwrap();
        } else {
            load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
            assert_eq!(device.get(&name).await.unwrap().bytes.as_deref(), Some(&[7][..]));
        }

        nodes.iter().for_each(|node| inject(library, node, MachineFault::Kill));
        sleep(10 * SECOND).await;
        library.register.lock().value = register;
        for (node, copy) in nodes.iter().zip(copies) {
            node.drive.replace(copy);
            restore(library, node);
        }
        sleep(10 * SECOND).await;
        let other = load.person(Role::Writer).client;
        let writer = if role == Role::Writer { &device } else { &other };
        for turn in 0..800_u32 {
            writer.put(load.name(1), turn.to_le_bytes().to_vec()).await.unwrap();
            sleep(SECOND / 4).await;
        }
        unharmed.get(&name).await.expect("a device that saw nothing after the backup is served");
        let read = device.get(&name).await.map(|read| read.bytes);
        assert!(matches!(read, Err(Error::Verification(_))), "a device was not told of the fork: {read:?}");
    };
    // The rollback itself loses an acknowledged write, so only the story's own assertions count.
    let mut violations = run(0, shape, story).violations;
    violations.retain(|violation| violation.starts_with("Panic"));
    assert!(violations.is_empty(), "{violations:#?}");
}

/// Tells a story in which the library goes back to a backup. That loses writes, so only the story's own assertions count.
fn with_a_rollback(story: impl AsyncFnOnce(&Load)) {
    with_a_rollback_of(1, story);
}

fn with_a_rollback_of(librarians: usize, story: impl AsyncFnOnce(&Load)) {
    with_a_rollback_in(Shape { librarians, settling_ms: 1000, ..shape() }, story);
}

pub fn with_a_rollback_in(shape: Shape, story: impl AsyncFnOnce(&Load)) {
    let mut violations = run(0, || shape, story).violations;
    violations.retain(|violation| violation.starts_with("Panic"));
    assert!(violations.is_empty(), "{violations:#?}");
}

/// Takes a backup, does `what`, and goes back to the backup.
async fn lose<T>(load: &Load, what: impl Future<Output = T>) -> T {
    lose_on(load, [load.library.servers(), vec![load.library.machine("librarian-0")]].concat(), what).await
}

async fn lose_on<T>(load: &Load, nodes: Vec<Arc<Machine>>, what: impl Future<Output = T>) -> T {
    sleep(SECOND).await;
    let library = &load.library;
    let copies: Vec<_> = nodes.iter().map(|node| node.drive.files()).collect();
    let register = library.register.lock().value;
    let outcome = what.await;
    nodes.iter().for_each(|node| inject(library, node, MachineFault::Kill));
    sleep(10 * SECOND).await;
    library.register.lock().value = register;
    for (node, copy) in nodes.iter().zip(copies) {
        node.drive.replace(copy);
        restore(library, node);
    }
    sleep(10 * SECOND).await;
    outcome
}

#[test]
fn provisional_writes_that_the_library_has_lost_are_not_settled_and_those_that_it_has_kept_are() {
    settle_after_a_rollback(4);
}

#[test]
fn so_it_is_when_their_manifests_are_long_gone() {
    settle_after_a_rollback(800);
}

fn settle_after_a_rollback(writes_since: u32) {
    with_a_rollback(async move |load: &Load| {
        let [kept, lost, goes_on] = [(); 3].map(|()| load.person(Role::Writer).client.provisional());
        let put = async |writer: &Client| writer.put(load.name(0), vec![7]).await.unwrap().snapshot;
        sleep(SECOND).await;
        let kept_at = put(&kept).await;
        let (lost_at, _) = lose(load, async { (put(&lost).await, put(&goes_on).await) }).await;
        let mut last = 0;
        for _ in 0..writes_since {
            last = put(&goes_on).await;
            sleep(SECOND / 4).await;
        }
        kept.settle(kept_at).await.unwrap();
        for (writer, snapshot) in [(&lost, lost_at), (&lost, lost_at), (&goes_on, last)] {
            let settled = writer.settle(snapshot).await;
            assert!(matches!(settled, Err(Error::UnknownOutcome(Doubt::OtherHistory(_)))), "{settled:?}");
        }
    });
}

#[test]
fn a_lost_write_is_noticed_though_the_librarians_that_go_on_were_only_cut_off() {
    go_on_with_librarians_that_were_cut_off(true);
}

#[test]
fn so_it_is_if_its_librarian_never_heard_that_it_had_won_the_swap() {
    go_on_with_librarians_that_were_cut_off(false);
}

/// The third sees nothing of what is lost, and goes on first. The second makes the lost commit, and goes on later.
/// Each has a countersigner of its own, which no writer reaches, and which meets with the same faults.
fn go_on_with_librarians_that_were_cut_off(hears_that_it_won: bool) {
    with_a_rollback_of(6, async move |load: &Load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client.provisional());
        let librarians = library.machines_of(&library.roster().librarians);
        let stop = |at: usize, fault| [at, at + 3].into_iter().for_each(|at| inject(library, &librarians[at], fault));
        let bring_back = |at: usize| {
            [at, at + 3].into_iter().for_each(|at| restore(library, &librarians[at]));
            inject(library, &librarians[at + 3], MachineFault::CutFrom(&[Role::Writer]));
        };
        let leave_only = async |at: usize| {
            sleep(5 * SECOND).await;
            librarians.iter().for_each(|librarian| inject(library, librarian, MachineFault::Pause));
            bring_back(at);
            sleep(5 * SECOND).await;
        };
        let write_by = async |at: usize| {
            leave_only(at).await;
            for turn in 0..3 {
                load.person(Role::Writer).client.put(load.name(1), vec![turn]).await.unwrap();
            }
        };
        for at in [0, 2, 1] {
            write_by(at).await;
        }
        let lose_the_reply = async {
            if !hears_that_it_won {
                library.register.lock().ailment = Some(register::Ailment::LosingReplies);
                librarians[1].state.lock().trap = Some((Step::AfterSwap, 1));
                librarians[1].trapped.notified().await;
                library.register.lock().ailment = None;
                bring_back(0);
            }
        };
        let correct = async {
            let put = async { writer.put(load.name(0), vec![7]).await.unwrap() };
            let ((), receipt) = tokio::join!(biased; lose_the_reply, put);
            stop(0, MachineFault::Kill);
            stop(1, MachineFault::Pause);
            receipt.snapshot
        };
        let lost_at = lose_on(load, library.servers(), correct).await;
        for at in [2, 1] {
            // It knows better, so with it the library goes on only at the tenant's word.
            if at == 1 {
                leave_only(at).await;
                assert!(load.person(Role::Reader).client.get(&load.name(0)).await.is_err());
                assert!(writer.settle(lost_at).await.is_err());
                tenant::declare_loss(library).await;
            }
            write_by(at).await;
            let settled = writer.settle(lost_at).await;
            assert!(matches!(settled, Err(Error::UnknownOutcome(_))), "by {at}: {settled:?}");
            let unharmed = load.person(Role::Writer).client.provisional();
            unharmed.settle(unharmed.put(load.name(2), vec![9]).await.unwrap().snapshot).await.unwrap();
        }
    });
}

/// `put` settles now and then on its way, and answers for the whole folder only at the end.
#[test]
fn an_import_is_not_settled_if_the_library_has_lost_what_was_settled_on_the_way() {
    with_a_rollback(async |load: &Load| {
        let writer = load.person(Role::Writer).client.provisional();
        let put = async || writer.settle(writer.put(load.name(0), vec![7]).await.unwrap().snapshot).await;
        lose(load, put()).await.unwrap();
        let settled = put().await;
        assert!(matches!(settled, Err(Error::UnknownOutcome(Doubt::OtherHistory(_)))), "{settled:?}");
    });
}

#[test]
fn a_writer_that_has_settled_does_so_again_however_often_the_librarian_has_started_since() {
    crate::attacks::holds_once(Shape { settling_ms: 1000, ..shape() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client.provisional());
        let (librarian, other) = (library.machine("librarian-0"), load.person(Role::Writer).client);
        let put = async || writer.settle(writer.put(load.name(0), vec![7]).await.unwrap().snapshot).await;
        put().await.unwrap();
        for _ in 0..MANY_STARTS {
            inject(library, &librarian, MachineFault::Kill);
            sleep(SECOND).await;
            restore(library, &librarian);
            sleep(5 * SECOND).await;
            other.put(load.name(1), vec![8]).await.unwrap();
        }
        put().await.unwrap();
    });
}

#[test]
fn an_import_is_settled_however_often_the_librarian_starts_meanwhile() {
    crate::attacks::holds_once(Shape { settling_ms: 1000, ..shape() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client.provisional());
        let (librarian, mut last) = (library.machine("librarian-0"), 0);
        for at in 0..MANY_STARTS {
            last = writer.put(format!("imported-{at}").parse().unwrap(), "Granted.").await.unwrap().snapshot;
            inject(library, &librarian, MachineFault::Kill);
            sleep(SECOND).await;
            restore(library, &librarian);
            sleep(5 * SECOND).await;
        }
        writer.settle(last).await.unwrap();
    });
}

/// No librarian starts, and nothing is lost. Each swap goes unanswered, and the other then wins it. Bug 493.
#[test]
fn a_write_is_settled_however_many_swaps_have_gone_unanswered_since() {
    crate::attacks::holds_once(Shape { librarians: 2, settling_ms: 1000, ..shape() }, async |load| {
        let library = &load.library;
        let librarians = library.machines_of(&library.roster().librarians);
        let writer = load.person(Role::Writer).client.provisional();
        let written = writer.put(load.name(1), vec![7]).await.unwrap().snapshot;
        for turn in 0..MANY_STARTS + 2 {
            let (loser, winner) = (&librarians[turn % 2], &librarians[1 - turn % 2]);
            let lose_the_swap = async {
                inject(library, winner, MachineFault::Pause);
                loser.state.lock().trap = Some((Step::BeforeSwap, 1));
                loser.trapped.notified().await;
                library.register.lock().ailment = Some(register::Ailment::Down);
                loser.state.lock().trap = Some((Step::AfterSwap, 1));
                restore(library, loser);
                loser.trapped.notified().await;
                library.register.lock().ailment = None;
                restore(library, winner);
            };
            let writer = load.person(Role::Writer).client;
            tokio::join!(biased; lose_the_swap, writer.put(load.name(2), vec![turn as u8])).1.unwrap();
            restore(library, loser);
            sleep(5 * SECOND).await;
        }
        writer.settle(written).await.unwrap();
    });
}

#[test]
fn a_device_without_a_folder_notices_that_what_it_has_only_written_or_listed_is_lost() {
    with_a_rollback(async |load: &Load| {
        let [writer, lister, other] = [Role::Writer, Role::Reader, Role::Writer].map(|role| load.person(role).client);
        let correct = async {
            writer.put(load.name(0), vec![7]).await.unwrap();
            lister.refresh_listing().await.unwrap();
        };
        lose(load, correct).await;
        for turn in 0..4 {
            other.put(load.name(1), vec![turn]).await.unwrap();
        }
        let is_told = async |device: Client| matches!(device.get(&load.name(0)).await, Err(Error::Verification(_)));
        assert_eq!([is_told(writer).await, is_told(lister).await], [true; 2]);
    });
}

/// The backup was taken when only three servers had staged the commit, which is too few to rebuild it.
#[test]
fn a_listing_does_not_stop_a_library_whose_backup_has_its_commit_half_staged() {
    list_what_the_backup_has_staged(3, Librarian::Down);
    list_what_the_backup_has_staged(3, Librarian::Ready);
}

/// The register's copy is from before the commit.
#[test]
fn nor_does_it_stop_the_writes_of_one_whose_backup_has_it_staged_everywhere() {
    list_what_the_backup_has_staged(10, Librarian::Ready);
}

#[test]
fn nor_does_it_while_no_librarian_is_in_reach() {
    list_what_the_backup_has_staged(10, Librarian::Down);
}

#[test]
fn nor_does_it_while_the_librarian_answers_but_is_not_ready() {
    list_what_the_backup_has_staged(10, Librarian::WithoutItsRegister);
}

/// At the time of the listing.
enum Librarian {
    Ready,
    Down,
    WithoutItsRegister,
}

fn list_what_the_backup_has_staged(servers: usize, meanwhile: Librarian) {
    with_a_rollback(async move |load: &Load| {
        let (library, lister) = (&load.library, load.person(Role::Reader).client);
        let early = &library.servers()[..servers];
        let correct = async {
            load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
            lister.refresh_listing().await.unwrap();
            Vec::from_iter(early.iter().map(|server| server.drive.files()))
        };
        for (server, mut staged) in early.iter().zip(lose(load, correct).await) {
            inject(library, server, MachineFault::Kill);
            staged.retain(|name, _| !name.starts_with("head"));
            staged.extend(server.drive.files());
            server.drive.replace(staged);
            restore(library, server);
        }
        let newcomer = async || library.client(Role::Reader, Options::default()).get(&load.name(0)).await;
        sleep(10 * SECOND).await;
        newcomer().await.expect("the backup is served");
        let librarian = library.machine("librarian-0");
        match meanwhile {
            Librarian::Ready => {}
            Librarian::Down => inject(library, &librarian, MachineFault::Kill),
            Librarian::WithoutItsRegister => {
                library.register.lock().delay = 60 * SECOND;
                sleep(20 * SECOND).await;
            }
        }
        _ = lister.refresh_listing().await;
        library.register.lock().delay = Duration::ZERO;
        restore(library, &librarian);
        sleep(10 * SECOND).await;
        assert!(newcomer().await.is_ok(), "a listing stopped the library");
        load.person(Role::Writer).client.put(load.name(1), vec![8]).await.expect("a listing stopped the writes");
    });
}

/// Publishes a roster, replaces a document, and cuts all power. The servers are put back to before that, and not started.
async fn go_back_to_before_a_roster(load: &Load) {
    let (library, first) = (&load.library, &load.library.servers());
    let copy = |server: &Machine| (server.drive.files(), server.state.lock().roster.clone());
    let copies: Vec<_> = first.iter().map(|server| copy(server)).collect();
    tenant::rename(library).await;
    sleep(10 * SECOND).await;
    cut_all_power(load).await;
    for (server, (files, roster)) in first.iter().zip(copies) {
        server.drive.replace(files);
        server.state.lock().roster = roster;
    }
}

/// The servers start before anybody can tell them of the roster.
async fn start_alone_from_before_a_roster(load: &Load) {
    go_back_to_before_a_roster(load).await;
    load.library.servers().iter().for_each(|server| restore(&load.library, server));
    sleep(10 * SECOND).await;
}

/// One of its servers also restarts meanwhile, among peers that run.
#[test]
fn copies_from_before_a_roster_answer_nothing_when_a_relay_starts() {
    tell(6, Shape { relays: 1, ..shape() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        start_alone_from_before_a_roster(load).await;
        restore(library, &library.machine("relay-0"));
        sleep(2 * SECOND).await;
        inject(library, &servers[0], MachineFault::Kill);
        restore(library, &servers[0]);
        assert_never_stale(load).await;
        assert!(servers.iter().all(|server| status(server).state == State::Starting));
    });
}

/// A new device whose profile has the newest roster.
fn informed_device(load: &Load, direct: bool) -> Client {
    let (library, (profile, network)) = (&load.library, load.library.network_of(Role::Reader));
    let roster = Signed::new(&*library.roster(), &library.root());
    library.open(&Profile { roster, ..profile }, Options { direct, ..Options::default() }, network)
}

/// The relay is from a backup too.
#[test]
fn copies_from_before_a_roster_mislead_no_device_that_knows_of_that() {
    for direct in [false, true] {
        tell(2, Shape { relays: 1, ..shape() }, async |load| {
            let (library, relay) = (&load.library, load.library.machine("relay-0"));
            let copy = relay.state.lock().roster.clone();
            start_alone_from_before_a_roster(load).await;
            relay.state.lock().roster = copy;
            restore(library, &relay);
            sleep(2 * SECOND).await;
            let read = informed_device(load, direct).get(&load.name(0)).await;
            assert!(read.is_err(), "a reader got replaced bytes");
        });
    }
}

#[test]
fn a_relay_that_knows_of_a_roster_passes_on_no_pin_from_before_that_even_as_it_starts() {
    tell(6, Shape { relays: 1, ..shape() }, async |load| {
        let (library, relay) = (&load.library, load.library.machine("relay-0"));
        start_alone_from_before_a_roster(load).await;
        let peer = Peer::new(relay.node(), library.network_of(Role::Reader).1);
        restore(library, &relay);
        for nonce in 0..20 {
            let round = peer.call(Pin { nonce: [nonce; 16], keys: Vec::new() }).await;
            assert!(round.is_err(), "a relay pinned the old copies");
            sleep(SECOND / 100).await;
        }
    });
}

/// Their disks and messages are those of a library that never had that roster, and has had a power cut.
#[test]
fn copies_from_before_a_roster_answer_nothing_stale_while_they_are_alone() {
    tell(1, shape(), async |load| {
        start_alone_from_before_a_roster(load).await;
        assert_never_stale(load).await;
    });
}
