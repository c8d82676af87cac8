//! More disks fail than the code allows for, so that something is really lost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Change, Class, Client, Error, Name, Since, Testing, Undo};
use lanternfold_protocol::catalog::{Arrival, WriteId};
use lanternfold_protocol::messages::{GetPiece, State, Status};
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use lanternfold_server::store::File;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::disk::Ailment;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::machine::Machine;
use crate::shape::Shape;
use crate::{dice, long};

const SECOND: Duration = Duration::from_secs(1);

/// These servers come back without these files, and no librarian remembers anything.
pub async fn lose(load: &Load, servers: &[Arc<Machine>], files: &[File]) {
    let library = &load.library;
    let librarians = library.machines_of(&library.roster().librarians);
    servers.iter().chain(&librarians).for_each(|machine| inject(library, machine, MachineFault::Kill));
    for server in servers {
        let mut kept = server.drive.files();
        files.iter().for_each(|file| _ = kept.remove(&file.to_string()));
        server.drive.replace(kept);
    }
    servers.iter().chain(&librarians).for_each(|machine| restore(library, machine));
    sleep(10 * SECOND).await;
}

/// What the newest commit wrote: its stripes, and its volumes.
fn last_written(load: &Load) -> (Vec<File>, Vec<File>) {
    let newest = load.library.truth.lock().newest();
    let stripes = newest.stripes.iter().filter_map(|(_, stripe)| Some(File::Piece(stripe.as_ref()?.root)));
    (stripes.collect(), newest.archive.written().map(|coded| File::Volume(coded.root)).collect())
}

#[test]
fn a_library_that_has_lost_a_stripe_never_looks_sound() {
    holds_once(real_code(100, 1), async |load| {
        let writer = load.person(Role::Writer).client;
        writer.put("new".parse().unwrap(), vec![1; 50]).await.unwrap();
        lose(load, &load.library.servers()[..17], &last_written(load).0).await;
        for _ in 0..50 {
            let status = writer.status().await.unwrap();
            assert_eq!((status.serves_retrievals, status.spare_failures), (false, -11));
            assert!(status.nodes[0].trouble.as_ref().is_some_and(|trouble| trouble.contains("give-up")));
            sleep(SECOND / 30).await;
        }
    });
}

#[test]
fn a_server_that_lacks_a_volume_says_so_and_answers_all_the_same() {
    holds_once(real_code(100, 1), async |load| {
        let (writer, servers) = (load.person(Role::Writer).client, &load.library.servers());
        writer.put("new".parse().unwrap(), vec![1; 50]).await.unwrap();
        lose(load, &servers[..17], &last_written(load).1).await;
        let status = servers[0].state.lock().server.as_ref().unwrap().status();
        assert!(status.state == State::Ready && status.lacks_volumes());
        assert!(writer.get(&load.name(0)).await.unwrap().bytes.is_some());
    });
}

/// A stripe or two may be on their way to a server that keeps up. Here that is the whole library.
#[test]
fn a_replaced_disk_does_not_pass_for_whole_before_it_has_its_pieces() {
    holds_once(Shape { documents: 3, ..real_code(100, 1) }, async |load| {
        let (library, server) = (&load.library, &load.library.servers()[0]);
        load.person(Role::Writer).client.put("new".parse().unwrap(), vec![1; 50]).await.unwrap();
        sleep(20 * SECOND).await;
        inject(library, server, MachineFault::Kill);
        server.drive.replace(Default::default());
        restore(library, server);
        loop {
            sleep(SECOND / 100).await;
            let status = server.state.lock().server.as_ref().map(|server| server.status());
            // As `/ready` decides it.
            if let Some(status) = status.filter(|status| status.state == State::Ready && !status.lacks_volumes()) {
                break assert_eq!(status.missing_pieces, 0, "it says that it is whole");
            }
        }
    });
}

fn checkpoint_files(server: &Machine) -> Vec<String> {
    server.drive.files().into_keys().filter(|name| matches!(File::parse(name), Some(File::Blob(..)))).collect()
}

/// As `/ready` decides it.
fn passes_for_whole(server: &Machine) -> bool {
    let status = server.state.lock().server.as_ref().map(|server| server.status());
    status.is_some_and(|status| status.state == State::Ready && !status.lacks_volumes())
}

#[test]
fn a_server_does_not_pass_for_whole_before_it_has_the_checkpoint() {
    holds_once(Shape::small(), async |load| {
        let (library, server) = (&load.library, &load.library.servers()[0]);
        sleep(5 * SECOND).await;
        let files = checkpoint_files(server);
        let mut without = server.drive.files();
        without.retain(|name, _| !files.contains(name));
        for disk in [without, Default::default()] {
            inject(library, server, MachineFault::Kill);
            server.drive.replace(disk);
            restore(library, server);
            while !passes_for_whole(server) {
                sleep(SECOND / 100).await;
            }
            assert_eq!(checkpoint_files(server), files, "it says that it is whole");
        }
    });
}

/// The servers start without that part, since they need only the list of stripes.
#[test]
fn servers_that_all_lack_a_part_of_the_checkpoint_do_not_pass_for_whole() {
    holds_once(Shape::small(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        sleep(5 * SECOND).await;
        let sound = Vec::from_iter(servers.iter().map(|server| server.drive.files()));
        for lost in checkpoint_files(&servers[0]) {
            for (server, mut files) in servers.iter().zip(sound.clone()) {
                inject(library, server, MachineFault::Kill);
                files.remove(&lost);
                server.drive.replace(files);
            }
            servers.iter().for_each(|server| restore(library, server));
            sleep(10 * SECOND).await;
            assert!(!servers.iter().any(|server| passes_for_whole(server)), "one says that it is whole");
            inject(library, &servers[0], MachineFault::Kill);
            servers[0].drive.replace(sound[0].clone());
            restore(library, &servers[0]);
            sleep(10 * SECOND).await;
            assert!(servers.iter().all(|server| passes_for_whole(server)), "one copy mends them all");
        }
    });
}

/// As after a copy to a new machine that ran out of room.
#[test]
fn a_server_that_starts_on_damaged_volumes_mends_them_before_it_passes_for_whole() {
    holds_once(Shape::small(), async |load| {
        let (library, server) = (&load.library, &load.library.servers()[0]);
        load.person(Role::Writer).client.put(load.name(0), vec![1; 50]).await.unwrap();
        let volume = last_written(load).1[0].to_string();
        sleep(20 * SECOND).await;
        inject(library, server, MachineFault::Kill);
        let mut files = server.drive.files();
        let sound = files.insert(volume.clone(), Default::default());
        server.drive.replace(files);
        restore(library, server);
        // As `node wait` decides it.
        let is_whole = |status: Status| status.state == State::Ready && status.missing_pieces == 0;
        while !server.state.lock().server.as_ref().is_some_and(|server| is_whole(server.status())) {
            sleep(SECOND / 100).await;
        }
        assert!(server.drive.files().get(&volume) == sound.as_ref(), "it says that it is whole");
    });
}

/// A folder with pieces and no head is refused at a start, as it may be another library's.
#[test]
fn a_running_server_that_loses_its_files_writes_its_head_back_first() {
    holds_once(Shape::small(), async |load| {
        let (server, writer) = (&load.library.servers()[0], load.person(Role::Writer).client);
        // So many files that the scrub takes longer over them than a piece waits to be saved.
        for turn in 0..200 {
            writer.put(format!("{turn}").parse().unwrap(), vec![1; 50]).await.unwrap();
        }
        sleep(20 * SECOND).await;
        server.drive.replace(Default::default());
        while server.drive.files().is_empty() {
            sleep(SECOND / 1000).await;
        }
        assert!(server.drive.files().keys().any(|name| matches!(File::parse(name), Some(File::Head(_)))));
    });
}

#[test]
fn a_running_server_that_loses_its_files_writes_its_head_back_before_a_volume() {
    holds_once(Shape::small(), async |load| {
        let server = &load.library.servers()[0];
        load.person(Role::Writer).client.put(load.name(0), vec![1; 50]).await.unwrap();
        let File::Volume(root) = last_written(load).1[0] else { unreachable!() };
        sleep(22 * SECOND).await;
        server.drive.replace(Default::default());
        let service = server.state.lock().service.clone().unwrap();
        service.handle(GetPiece::new(root, 0).into()).await.unwrap_err();
        while !server.drive.files().contains_key(&File::Volume(root).to_string()) {
            sleep(SECOND / 1000).await;
        }
        assert!(server.drive.files().keys().any(|name| matches!(File::parse(name), Some(File::Head(_)))));
    });
}

/// As `lanternfold give-up --read-all --yes` does it. Returns the names that are gone.
pub async fn give_up(load: &Load) -> Result<Vec<String>, Error> {
    let (client, mut named) = (load.person(Role::Admin).client, std::collections::BTreeSet::new());
    loop {
        let catalog = client.admin().catalog(None).await?;
        let losses = client.admin().losses(&catalog, &client.admin().spoiled(&catalog).await?.0).await?;
        if losses.roots.is_empty() {
            let gone = named.into_iter().filter(|name| catalog.get(name).is_none());
            return Ok(gone.map(|name: Name| name.as_str().into()).collect());
        }
        named.extend(losses.documents);
        client.admin().give_up(losses.roots).await?;
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

async fn put(load: &Load, text: &str, byte: u8) {
    load.person(Role::Writer).client.put(name(text), vec![byte; 50]).await.unwrap();
}

async fn read(client: &Client, text: &str) -> Option<Vec<u8>> {
    client.get(&name(text)).await.unwrap().bytes
}

/// Of ten servers any four determine a stripe, so it is lost with seven.
fn small() -> Shape {
    Shape { documents: 0, ..Shape::small() }
}

/// Waits until all servers have the last write, and have removed what it displaced.
async fn rest() {
    sleep(15 * SECOND).await;
}

#[test]
fn a_lost_stripe_costs_its_own_documents_and_no_others() {
    holds_once(real_code(100, 1), async |load| {
        let (admin, scheme) = (load.person(Role::Admin).client, load.library.shape.scheme);
        // The first stripe is filled up, so that the new documents lie in another.
        let (writer, documents) = (load.person(Role::Writer).client, [(); 24].map(|()| dice::bytes(scheme.slot_bytes)));
        for (index, bytes) in documents.iter().enumerate() {
            writer.put(load.name(index), bytes.clone()).await.unwrap();
        }
        put(load, "new", 1).await;
        put(load, "newer", 2).await;
        rest().await;
        let before = admin.admin().log().await.unwrap().0.end();
        let (stripes, volumes) = last_written(load);
        lose(load, &load.library.servers()[..17], &[stripes, volumes].concat()).await;
        assert!(admin.get(&load.name(0)).await.is_err());

        assert_eq!(give_up(load).await.unwrap(), ["new", "newer"]);
        for index in 0..24 {
            let bytes = admin.get(&load.name(index)).await.unwrap().bytes;
            assert_eq!(bytes.as_ref(), documents.get(index));
        }
        assert_eq!(read(&admin, "new").await, None);
        put(load, "new", 3).await;
        assert_eq!(read(&admin, "new").await, Some(vec![3; 50]));

        let log = admin.admin().log().await.unwrap().0;
        let entries = log.entries.iter().map(|one| (one.number, one.write.name.as_str()));
        assert_eq!(Vec::from_iter(entries.skip(24)), [(27, "new"), (28, "newer"), (29, "new")]);
        assert!(log.gap.is_some_and(|gap| gap.lost == 2) && log.continues(before).is_err());
        rest().await;
        assert!(admin.status().await.unwrap().nodes.iter().all(|it| it.state == "ready" && it.missing_pieces == 0));
    });
}

/// Loses the volumes of the last write, and has them given up.
async fn lose_the_end_of_the_log(load: &Load) {
    rest().await;
    lose(load, &load.library.servers()[..7], &last_written(load).1).await;
    assert!(give_up(load).await.unwrap().is_empty());
}

#[test]
fn a_log_that_has_lost_pages_refuses_only_what_was_decided_before_it_was_given_up() {
    holds_once(small(), async |load| {
        let writer = load.person(Role::Writer).client;
        let before = writer.refresh().await.unwrap();
        put(load, "taken", 1).await;
        lose_the_end_of_the_log(load).await;
        let after = writer.refresh().await.unwrap();
        // A refusal makes a commit, which logs nothing.
        let stale = writer.having_seen(before).put(name("taken"), "stale").await;
        assert!(matches!(stale, Err(Error::Refused(Cause::Changed))), "{stale:?}");
        writer.having_seen(after).put(name("free"), "fresh").await.unwrap();
    });
}

#[test]
fn undoing_a_thief_removes_no_upload_whose_entry_in_the_log_is_lost() {
    holds_once(small(), async |load| {
        let (thief, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        thief.put(name("ruling"), "forged").await.unwrap();
        // Enough for a full volume, which no later page joins.
        for _ in 0..100 {
            thief.put(name("other"), "forged").await.unwrap();
        }
        put(load, "ruling", 1).await;
        lose_the_end_of_the_log(load).await;
        thief.put(name("later"), "forged").await.unwrap();

        let log = admin.admin().log().await.unwrap().0;
        let undone = log.undo_all(log.by(|by| *by == log.entries[0].write.by, Since::Entry(1)));
        assert_eq!(undone[&name("ruling")], Undo::Untold(1));
        assert_eq!(undone[&name("later")], Undo::Restore(None));
    });
}

#[test]
fn nothing_is_given_up_that_anyone_may_still_hold() {
    holds_once(small(), async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin).client);
        put(load, "new", 1).await;
        rest().await;
        let (servers, stripes) = (library.servers(), last_written(load).0);
        let File::Piece(root) = stripes[0] else { unreachable!() };
        let refused = async |words: &str| {
            let refusal = admin.admin().give_up(vec![root]).await.unwrap_err().to_string();
            assert!(refusal.contains(words), "{refusal}");
            assert!(give_up(load).await.unwrap().is_empty());
        };
        refused("can still be rebuilt").await;

        // Three shares are in sight, and the fourth is on one silent server.
        inject(library, &servers[6], MachineFault::Pause);
        lose(load, &servers[..6], &stripes).await;
        refused("do not say").await;
        restore(library, &servers[6]);
        rest().await;
        assert_eq!(read(&admin, "new").await, Some(vec![1; 50]));

        // A librarian may have pieces that it could not deliver.
        lose(load, &servers[..7], &stripes).await;
        inject(library, &library.machine("librarian-1"), MachineFault::Pause);
        refused("librarian-1").await;
        restore(library, &library.machine("librarian-1"));
        rest().await;
        assert_eq!(give_up(load).await.unwrap(), ["new"]);
    });
}

#[test]
fn what_earlier_stripes_and_volumes_still_hold_is_saved() {
    holds_once(small(), async |load| {
        let (servers, admin) = (&load.library.servers(), load.person(Role::Admin).client);
        for (text, byte) in [("untouched", 1), ("replaced", 2)] {
            put(load, text, byte).await;
        }
        put(load, "replaced", 3).await;
        rest().await;
        put(load, "replaced", 4).await;
        let (stripes, volumes) = last_written(load);
        lose(load, &servers[..7], &[stripes, volumes].concat()).await;
        rest().await;

        assert_eq!(give_up(load).await.unwrap(), ["replaced"]);
        rest().await;
        assert_eq!(read(&admin, "untouched").await, Some(vec![1; 50]));
        let log = admin.admin().log().await.unwrap().0;
        let entries = log.entries.iter().map(|one| (one.number, one.is_kept));
        assert_eq!(Vec::from_iter(entries), [(1, false), (2, false), (3, true), (5, true)]);
        assert_eq!(log.undo_last(&name("replaced")), Undo::Restore(Some(5)));
        for (entry, byte) in [(5, 3), (3, 2)] {
            admin.admin().restore(name("replaced"), Some(entry)).await.unwrap();
            assert_eq!(read(&admin, "replaced").await, Some(vec![byte; 50]));
        }
    });
}

/// As when a sign-in provider gives somebody another role.
#[test]
fn an_export_takes_no_older_version_that_a_writer_gave_up_as_an_admin() {
    holds_once(small(), async |load| {
        let (library, exporter) = (&load.library, load.person(Role::Admin).client);
        let (profile, network) = library.network_of(Role::Writer);
        let holder = profile.credential.open(&profile.library).unwrap().holder;
        let writer = library.open(&profile, Default::default(), network);
        put(load, "replaced", 1).await;
        rest().await;
        put(load, "replaced", 2).await;
        let (then, stripes) = (exporter.admin().catalog(None).await.unwrap(), last_written(load).0);
        writer.put(name("other"), vec![3; 50]).await.unwrap();
        lose(load, &library.servers()[..7], &[stripes, last_written(load).0].concat()).await;
        rest().await;

        library.machine(&holder).kill();
        let (profile, network) = library.enrol(holder.clone(), Role::Admin, 10_000);
        let admin = library.open(&profile, Default::default(), network);
        let catalog = admin.admin().catalog(None).await.unwrap();
        admin.admin().give_up(admin.admin().losses(&catalog, &Default::default()).await.unwrap().roots).await.unwrap();
        let log = exporter.admin().log().await.unwrap().0;
        let given_up = log.entries.iter().rfind(|one| one.write.name == name("replaced")).unwrap();
        assert!(given_up.is_kept && given_up.write.action == lanternfold_protocol::catalog::Action::Delete);
        assert_eq!(given_up.write.by.holder, holder);

        let read = futures::StreamExt::collect::<Vec<_>>(exporter.admin().read_openly(&then, then.listing().iter()));
        assert!(read.await.into_iter().flatten().all(|(_, bytes)| bytes == Some(vec![2; 50])));
    });
}

/// Enough writes for several checkpoints, none of which touches the stripes of short documents.
async fn write_on(load: &Load) {
    let writer = load.person(Role::Writer).client;
    for round in 0..600 {
        let bytes: Vec<_> = (0..1500).map(|_| dice::below(256) as u8).collect();
        writer.put(name(&format!("long-{}", round % 2)), bytes).await.unwrap();
    }
}

fn with_two_widths() -> Shape {
    let settings = Settings { slot_bytes: 4096, ..*small().scheme };
    Shape { scheme: settings.try_into().unwrap(), ..small() }
}

#[test]
fn an_earlier_stripe_is_found_however_much_is_written_before_giving_up() {
    holds_once(with_two_widths(), async |load| {
        let (servers, admin) = (&load.library.servers(), load.person(Role::Admin).client);
        put(load, "untouched", 1).await;
        rest().await;
        put(load, "new", 2).await;
        let newest = load.library.truth.lock().newest();
        let root = newest.stripes[0].1.as_ref().unwrap().root;
        lose(load, &servers[..7], &[File::Piece(root)]).await;
        write_on(load).await;

        assert_eq!(give_up(load).await.unwrap(), ["new"]);
        assert_eq!(read(&admin, "untouched").await, Some(vec![1; 50]));
        rest().await;
        put(load, "new", 3).await;
        rest().await;
        assert!(load.library.truth.lock().newest().checkpoint.number > 0, "checkpoints are made again");
    });
}

#[test]
fn an_earlier_volume_is_found_however_much_is_written_before_giving_up() {
    holds_once(with_two_widths(), async |load| {
        put(load, "replaced", 1).await;
        put(load, "replaced", 2).await;
        rest().await;
        put(load, "replaced", 3).await;
        lose(load, &load.library.servers()[..7], &last_written(load).1).await;
        write_on(load).await;
        give_up(load).await.unwrap();
        let restored = load.person(Role::Admin).client.admin().restore(name("replaced"), Some(2)).await;
        assert!(restored.is_ok(), "an earlier volume had that version");
        rest().await;
        put(load, "new", 3).await;
        rest().await;
        assert!(load.library.truth.lock().newest().checkpoint.number > 0, "checkpoints are made again");
    });
}

/// For a moment after its start, a server takes whatever it lacks to be on its way.
#[test]
fn no_checkpoint_is_made_beside_a_loss_just_after_the_servers_have_started() {
    for is_a_volume in [true, false] {
        holds_once(with_two_widths(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let servers = &library.servers();
            put(load, "replaced", 1).await;
            put(load, "replaced", 2).await;
            let (stripes, volumes) = last_written(load);
            lose(load, &servers[..7], if is_a_volume { &volumes } else { &stripes }).await;
            write_on(load).await;
            for _ in 0..3 {
                rest().await;
                servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
                servers.iter().for_each(|server| restore(library, server));
                for _ in 0..20 {
                    _ = writer.put(name("long-0"), dice::bytes(1500)).await;
                }
            }
            rest().await;
            assert_eq!(library.truth.lock().newest().checkpoint.number, 0, "a checkpoint was made");
        });
    }
}

#[test]
fn restarts_beside_a_lost_volume_do_not_pile_up_leftovers() {
    holds_once(with_two_widths(), async |load| {
        let (servers, mut counts) = (&load.library.servers(), Vec::new());
        put(load, "replaced", 1).await;
        put(load, "replaced", 2).await;
        lose(load, &servers[..7], &last_written(load).1).await;
        for _ in 0..3 {
            write_on(load).await;
            lose(load, servers, &[]).await;
            put(load, "long-0", 1).await;
            rest().await;
            counts.push(servers[0].drive.files().into_keys().filter(|file| file.starts_with("piece")).count());
        }
        assert!(counts[2] <= counts[0], "pieces on one disk after each restart: {counts:?}");
    });
}

#[test]
fn a_piece_that_its_server_cannot_read_is_not_given_up() {
    holds_once(small(), async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin).client);
        put(load, "new", 1).await;
        rest().await;
        let restart = |ailment| {
            library.nodes().iter().for_each(|machine| inject(library, machine, MachineFault::Kill));
            for machine in library.nodes() {
                restore(library, &machine);
                machine.drive.ail(ailment);
            }
        };
        restart(Some(Ailment::UnreadablePieces));
        rest().await;
        assert_eq!(give_up(load).await.unwrap(), [""; 0]);
        restart(None);
        rest().await;
        assert_eq!(read(&admin, "new").await, Some(vec![1; 50]));
    });
}

#[test]
fn a_stripe_that_the_librarian_remembers_is_written_anew() {
    holds_once(small(), async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin).client);
        put(load, "new", 1).await;
        rest().await;
        for server in &library.servers()[..7] {
            inject(library, server, MachineFault::Kill);
        }
        for server in &library.servers()[..7] {
            let is_kept = |(file, _): &(String, _)| !file.starts_with("piece") && !file.starts_with("volume");
            server.drive.replace(server.drive.files().into_iter().filter(is_kept).collect());
            restore(library, server);
        }
        rest().await;
        assert!(admin.get(&name("new")).await.is_err() && give_up(load).await.unwrap().is_empty());
        assert_eq!(read(&admin, "new").await, Some(vec![1; 50]));
        assert_eq!(admin.admin().log().await.unwrap().0.gap, None);
    });
}

#[test]
fn many_lost_stripes_are_all_given_up_and_cost_no_long_document_whose_stub_they_had() {
    holds_once(Shape { long_documents: true, ..small() }, async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        let document = |at: usize| (0..50 + at % 4 * 100).map(|_| dice::below(256) as u8).collect::<Vec<_>>();
        let documents: Vec<_> = (0..480).map(|at| (name(&format!("{at:03}")), document(at))).collect();
        for some in documents.chunks(10) {
            let receipts = join_all(some.iter().map(|(name, bytes)| writer.put(name.clone(), bytes.clone()))).await;
            assert!(receipts.iter().all(Result::is_ok));
        }
        rest().await;
        let catalog = admin.admin().catalog(None).await.unwrap();
        let stripes = catalog.stripes().iter().flatten().enumerate().filter(|(at, _)| at % 5 < 3);
        let (files, digests): (Vec<_>, Vec<_>) = stripes.map(|(_, it)| (File::Piece(it.root), it.digest)).unzip();
        lose(load, &load.library.servers()[..7], &files).await;

        let gone = give_up(load).await.unwrap();
        assert!(files.len() > 24 && gone.len() < documents.len());
        for (name, bytes) in documents {
            let is_lost = admin.admin().stripes_of(&catalog, name.as_str()).iter().any(|it| digests.contains(it));
            let is_lost = is_lost && bytes.len() <= 100;
            assert_eq!(gone.iter().any(|it| it == name.as_str()), is_lost);
            assert_eq!(admin.get_as(&name, Class::Four).await.unwrap().bytes, (!is_lost).then_some(bytes));
        }
    });
}

#[test]
fn the_text_of_a_lost_pdf_goes_with_it_and_can_be_restored_by_itself() {
    for is_text_lost in [false, true] {
        holds_once(Shape { long_documents: true, ..small() }, async |load| {
            let (admin, text) = (load.person(Role::Admin).client, name("ruling.pdf.txt"));
            let writer = load.person(Role::Writer).client;

            let pdf = [vec![2; 8], dice::bytes(340)].concat();
            let upload = Change::Put(long::pack(&load.library, &pdf));
            Testing(&writer).change(WriteId(dice::array()), name("ruling.pdf"), upload).await.unwrap();
            let mut lost = last_wide_row(load);
            rest().await;
            put(load, "beside", 1).await;
            lost.extend(last_written(load).0.into_iter().filter(|_| is_text_lost));
            lose(load, &load.library.servers()[..7], &lost).await;

            give_up(load).await.unwrap();
            assert_eq!(read(&admin, "ruling.pdf").await, None);
            assert_eq!(read(&admin, text.as_str()).await, None, "the text has stayed");
            let log = admin.admin().log().await.unwrap().0;
            let Undo::Restore(Some(entry)) = log.undo_last(&text) else { panic!("the text was not kept") };
            assert!(!log.is_stray_text(entry));
            admin.admin().restore(text.clone(), Some(entry)).await.unwrap();
            writer.delete(name("ruling.pdf")).await.unwrap();
            assert_eq!(read(&admin, text.as_str()).await, Some(vec![2; 8]));

            admin.admin().purge(name("ruling.pdf")).await.unwrap();
            assert!(admin.admin().restore(text, Some(entry)).await.is_err(), "the version outlasted its PDF's purge");
        });
    }
}

fn last_wide_row(load: &Load) -> Vec<File> {
    load.library.truth.lock().newest().wide.roots(Arrival::Staged).map(File::Volume).collect()
}

/// Replaces a long PDF, and gives up these of two stripes: its wide row, and that of its text.
async fn replace_a_pdf_and_lose(load: &Load, stripes: std::ops::Range<usize>) -> Vec<u8> {
    let writer = load.person(Role::Writer).client;
    let pdfs = [2, 4].map(|text| [vec![text; 8], dice::bytes(340)].concat());
    for pdf in &pdfs {
        rest().await;
        let upload = Change::Put(long::pack(&load.library, pdf));
        Testing(&writer).change(WriteId(dice::array()), name("ruling.pdf"), upload).await.unwrap();
    }
    lose(load, &load.library.servers()[..7], &[last_wide_row(load), last_written(load).0].concat()[stripes]).await;
    give_up(load).await.unwrap();
    pdfs[0].clone()
}

async fn restore_last(admin: &Client, text: &str) {
    let Undo::Restore(entry) = admin.admin().log().await.unwrap().0.undo_last(&name(text)) else {
        panic!("none is kept")
    };
    admin.admin().restore(name(text), entry).await.unwrap();
}

#[test]
fn the_older_version_of_a_lost_pdf_comes_back_with_its_own_text() {
    for stripes in [0..1, 0..2] {
        holds_once(Shape { long_documents: true, ..small() }, async |load| {
            let (older, admin) = (replace_a_pdf_and_lose(load, stripes.clone()).await, load.person(Role::Admin).client);
            restore_last(&admin, "ruling.pdf").await;
            assert_eq!(admin.get_as(&name("ruling.pdf"), Class::Four).await.unwrap().bytes, Some(older));
            assert_eq!(read(&admin, "ruling.pdf.txt").await, Some(vec![2; 8]));
        });
    }
}

#[test]
fn the_older_version_of_a_lost_text_does_not_become_the_text_of_a_later_pdf() {
    holds_once(Shape { long_documents: true, ..small() }, async |load| {
        replace_a_pdf_and_lose(load, 1..2).await;
        let admin = load.person(Role::Admin).client;
        restore_last(&admin, "ruling.pdf.txt").await;
        assert_eq!(read(&admin, "ruling.pdf.txt").await, Some(vec![2; 8]));
        let catalog = admin.admin().catalog(None).await.unwrap();
        assert!(catalog.get(&name("ruling.pdf")).is_some() && !catalog.get(&name("ruling.pdf.txt")).unwrap().is_text);
    });
}

#[test]
fn losing_blocks_costs_only_the_index_of_the_text() {
    holds_once(real_code(1024, 0), async |load| {
        let client = load.person(Role::Admin).client;
        let (admin, id) = (client.admin(), || WriteId(dice::array()));
        let index = async || {
            let generation = admin.store_generation(id(), vec![vec![1; 20].into(); 3]).await.unwrap();
            let lies_in = last_written(load).0;
            admin.switch_text_index(id(), &Default::default(), vec![1].into(), vec![generation]).await.unwrap();
            lies_in
        };
        let stripes = index().await;
        lose(load, &load.library.servers()[..17], &stripes).await;
        assert!(give_up(load).await.unwrap().is_empty());
        assert_eq!(admin.catalog(None).await.unwrap().text_index().switched, 0);
        assert!(client.get(&load.name(0)).await.unwrap().bytes.is_some());
        index().await;
    });
}

/// Two servers are fetching what they missed, which a query waits for, when two others go.
#[test]
fn status_reports_no_outage_while_servers_that_are_catching_up_answer() {
    holds_once(Shape { documents: 40, ..Shape::small() }, async |load| {
        let (library, servers, writer) = (&load.library, load.library.servers(), load.person(Role::Writer).client);
        servers[..2].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        put(load, "missed", 1).await;
        lose(load, &[], &[]).await;
        for server in &servers[2..] {
            server.misbehave(|honest, request| async move {
                if matches!(request, lanternfold_protocol::messages::Request::GetPiece(_)) {
                    sleep(3 * SECOND).await;
                }
                honest.handle(request).await
            });
        }
        servers[..2].iter().for_each(|server| restore(library, server));
        servers[2..4].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        sleep(2 * SECOND).await;
        let (status, read) = tokio::join!(biased; writer.status(), read(&writer, "missed"));
        assert!(
            status.unwrap().serves_retrievals || read.is_none(),
            "status reports an outage, and reads are answered"
        );
    });
}

#[test]
fn volumes_that_could_not_be_read_for_a_while_are_read_again() {
    holds_once(small(), async |load| {
        let (servers, admin) = (&load.library.servers(), load.person(Role::Admin).client);
        put(load, "new", 1).await;
        rest().await;
        servers.iter().for_each(|server| server.drive.ail(Some(Ailment::UnreadableVolumes)));
        rest().await;
        assert!(admin.admin().log().await.is_err());
        servers.iter().for_each(|server| server.drive.ail(None));
        rest().await;
        assert_eq!(admin.admin().log().await.unwrap().0.gap, None);
        assert!(servers.iter().all(|server| crate::late_heads::status(server).missing_pieces == 0));
    });
}

/// The scrub, which would also find that out, takes over an hour to get round a large shard.
#[test]
fn a_server_is_ready_as_soon_as_it_can_remove_files_again() {
    holds_once(small(), async |load| {
        let server = &load.library.servers()[0];
        for version in 0..4 {
            server.drive.ail(Some(Ailment::FailingRemoval));
            put(load, "new", version).await;
            put(load, "new", version + 10).await;
            rest().await;
            while crate::late_heads::status(server).state != State::Blocked {
                sleep(SECOND / 10).await;
            }
            server.drive.ail(None);
            sleep(SECOND).await;
            assert_eq!(crate::late_heads::status(server).state, State::Ready);
        }
    });
}
