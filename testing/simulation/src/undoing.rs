//! An admin who restores and purges while everything else goes on, what the archive must hold at the end, and stories
//! of thieves and clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Change, Error, Log, Mistake, Name, Since, Testing, Undo};
use lanternfold_history::{Action, Deed, Digest, LogLine, Micros, Outcome, SECOND};
use lanternfold_protocol::catalog::{self, Archive, Keeping, Shelf, WriteId};
use lanternfold_protocol::trust::Role;
use lanternfold_server::store::{File, parse_piece};
use tokio::time::{Instant, sleep};

use crate::disk::Ailment;
use crate::faults::{Faults, MachineFault, inject, restore};
use crate::library::Library;
use crate::load::{Load, NAMES, Person};
use crate::regressions::holds;
use crate::report::{self, Report, now};
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, ending};

/// The usual load and faults, and two admins. In a third of the runs versions expire within seconds.
pub fn at_random(seed: u64) -> Report {
    let shape = || {
        let seconds = dice::pick(&[dice::within(2..=12) as u64, 3600, Keeping::default().seconds]);
        Shape { keeping: Keeping { seconds, ..Keeping::default() }, long_documents: dice::one_in(3), ..Shape::draw() }
    };
    run(seed, shape, async |load| {
        let end = Instant::now() + dice::millis(12_000..=30_000);
        let admins = join_all((0..2).map(|_| keep_undoing(load, end)));
        tokio::join!(biased; load.run(end), admins, Faults::run(load.library.clone(), end));
        ending::heal(load).await;
        check_archive(load).await;
    })
}

/// A document as an admin read it.
#[derive(Clone)]
struct Seen {
    name: Name,
    value: Digest,
    snapshot: u64,
    /// When that snapshot was committed. Whatever displaced the document was planned after this.
    at: Micros,
}

async fn keep_undoing(load: &Load, end: Instant) {
    let (admin, mut seen) = (load.person(Role::Admin), Vec::new());
    while Instant::now() < end {
        // Mostly the few names that writers race over.
        let name = load.name(dice::below(dice::pick(&[3, 3, NAMES])));
        match dice::below(8) {
            0 => _ = change(load, &admin, name, Change::Purge, Action::Purge).await,
            1..4 if !seen.is_empty() => restore_seen(load, &admin, seen.swap_remove(dice::below(seen.len()))).await,
            _ => seen.extend(look_at(load, &admin, name).await),
        }
        sleep(dice::millis(0..=600)).await;
    }
}

async fn look_at(load: &Load, admin: &Person, name: Name) -> Option<Seen> {
    let Outcome::Read { snapshot, value } = load.get(admin, name.clone()).await else { return None };
    let at = load.library.truth.lock().committed_at[snapshot as usize - 1];
    Some(Seen { name, value: value?, snapshot, at })
}

/// The first write after the read displaced what was read, so the admin knows which bytes must come back.
async fn restore_seen(load: &Load, admin: &Person, Seen { name, value, snapshot, at }: Seen) {
    let log = match admin.client.admin().log().await {
        Ok((log, _)) => log,
        Err(Error::Refused(_)) => return,
        Err(error) => return report::violation(format!("Alarm: reading the log, {error}")),
    };
    let Some(next) = log.entries.iter().find(|one| one.snapshot > snapshot && one.write.name == name) else { return };
    let kept_until = at + load.library.shape.keeping.seconds as Micros * SECOND;
    let action = Action::Restore { value, seen_at: snapshot, kept_until };
    change(load, admin, name, Change::Restore(Some(next.number)), action).await;
}

async fn change(load: &Load, admin: &Person, name: Name, change: Change, action: Action) -> Outcome {
    let (called, id) = (report::now(), WriteId(dice::array()));
    let is_purge = action == Action::Purge;
    let outcome = match Testing(&admin.client).change(id, name.clone(), change).await {
        Ok(receipt) => {
            report::count(if is_purge { "purges acknowledged" } else { "restores acknowledged" });
            Outcome::Acknowledged { snapshot: receipt.snapshot, existed: receipt.existed }
        }
        Err(Error::UnknownOutcome(why)) => {
            report::count("restores and purges of unknown outcome");
            Outcome::Unknown { message: why.to_string() }
        }
        Err(error) => {
            load.library.truth.lock().note_refused(id);
            match error {
                Error::Input(mistake) if !is_purge => {
                    // No other mistake ends a doubt, so no other has the time that the checker gives this outcome.
                    if !matches!(mistake, Mistake::NoSuchVersion) && now() - called > 5 * SECOND {
                        report::violation(format!("PromptRefusal: a restore waited over 5 s to be told: {mistake}"));
                    }
                    report::count("versions no longer kept");
                    Outcome::NotKept
                }
                error => crate::load::failure(error),
            }
        }
    };
    load.record(admin, name, action, called, outcome)
}

/// Once the library has healed, its disks hold the archive's volumes and no others. So what those decode to is all that is
/// left of the past: the whole log, every version that is due, and none that was purged.
async fn check_archive(load: &Load) {
    let (library, admin) = (&load.library, load.person(Role::Admin));
    let (log, archive) = match admin.client.admin().log().await {
        Ok(both) => both,
        Err(error) => return report::violation(format!("Logged: the log cannot be read: {error}")),
    };
    load.judge_log(&log.entries.iter().filter_map(|one| line(load, one)).collect::<Vec<_>>());

    let purges = log.entries.iter().filter(|one| one.write.action == catalog::Action::Purge);
    let purged: BTreeMap<_, _> = purges.map(|one| (&one.write.name, one.number)).collect();
    let (on_disk, committed_at) = (versions_on_disk(library, &archive), library.truth.lock().committed_at.clone());
    for one in log.entries.iter().filter(|one| one.write.existed) {
        let is_purged = purged.get(&one.write.name).is_some_and(|&purge| one.number <= purge);
        // It was planned after the commit before its own.
        let age = now() - committed_at[one.snapshot as usize - 2];
        let is_due = !is_purged && age < library.shape.keeping.seconds as Micros * SECOND;
        if is_purged && on_disk.contains(&one.number) {
            report::violation(format!("Purged: the disks still hold what entry {} displaced", one.number));
        } else if is_due && !(one.is_kept && on_disk.contains(&one.number)) {
            report::violation(format!("Restorable: what entry {} displaced is gone", one.number));
        }
        report::count(if is_purged {
            "versions purged"
        } else if one.is_kept {
            "versions kept"
        } else {
            "versions expired"
        });
    }
}

fn line(load: &Load, one: &lanternfold_client::Logged) -> Option<LogLine> {
    let deed = match one.write.action {
        catalog::Action::Put(_) => Deed::Put,
        catalog::Action::Delete => Deed::Delete,
        catalog::Action::Restore(_) => Deed::Restore,
        catalog::Action::Purge => Deed::Purge,
        _ => return None,
    };
    let client = load.number_of(&one.write.by.key).unwrap_or(u32::MAX);
    Some(LogLine { client, name: one.write.name.as_str().into(), deed, snapshot: one.snapshot })
}

/// The entries whose versions are in the volumes, listed or not, decoded from some servers' files.
fn versions_on_disk(library: &Library, archive: &Archive) -> BTreeSet<u64> {
    let (scheme, disks, mut entries) = (library.shape.scheme, library.some_disks(), BTreeSet::new());
    for volume in archive.shelf(Shelf::Versions) {
        let root = &volume.coded.root;
        let name = File::Volume(*root).to_string();
        let pieces = disks.iter().map(|(share, files)| Some((*share, parse_piece(files.get(&name)?, root, *share)?)));
        let items = pieces.collect::<Option<Vec<_>>>().and_then(|pieces| volume.coded.decode(&scheme, &pieces).ok());
        entries.extend(items.unwrap_or_default().iter().map(|item| item.entry));
    }
    entries
}

async fn log_of(admin: &Person) -> Log {
    admin.client.admin().log().await.unwrap().0
}

#[test]
fn a_thief_who_fills_the_archive_pushes_nothing_out_and_is_undone() {
    let keeping = Keeping { bytes: 40 * Archive::VERSION_WEIGHT, ..Keeping::default() };
    holds(Shape { keeping, ..Shape::small() }, async |load| {
        // None of this is in the history, whose checker would take the refusals for an outage.
        let (library, (thief, key)) = (&load.library, load.library.client_and_key(Role::Writer, Default::default()));
        let write = |index, bytes: Option<Vec<u8>>| {
            Testing(&thief).write(WriteId(dice::array()), load.name(index), bytes.map(Into::into))
        };
        join_all((0..4).map(|index| write(index, None))).await;
        let mut churned = 0;
        let refusal = loop {
            match write(churned % 10, Some(dice::bytes(50))).await {
                Ok(_) => churned += 1,
                Err(refusal) => break refusal.to_string(),
            }
            assert!(churned < 60, "the archive never filled");
        };
        assert!(refusal.contains("restore_gigabytes"), "{refusal}");
        let status = thief.status().await.unwrap();
        assert!(status.nodes.iter().any(|node| node.trouble.as_ref().is_some_and(|why| why.contains("100%"))));
        assert!(write(0, None).await.is_err() && write(20, Some(vec![1])).await.is_ok());

        // Another librarian, with another wrong clock, must find it all.
        inject(library, &library.machine("librarian-0"), MachineFault::Kill);
        let admin = load.person(Role::Admin);
        let log = log_of(&admin).await;
        for (name, undo) in log.undo_all(log.by(|person| person.key == key, Since::Entry(1))) {
            let Undo::Restore(entry) = undo else { panic!("{undo:?}") };
            Testing(&admin.client).change(WriteId(dice::array()), name.clone(), Change::Restore(entry)).await.unwrap();
        }
        for index in (0..10).chain([20]) {
            let original = (index < 8).then(|| library.generated.document(&library.shape.scheme, index));
            assert_eq!(admin.client.get(&load.name(index)).await.unwrap().bytes, original, "{index}");
        }
    });
}

#[test]
fn a_version_lasts_its_time_and_no_longer_though_librarians_keep_restarting_with_wrong_clocks() {
    holds(Shape { keeping: Keeping { seconds: 28, ..Keeping::default() }, ..Shape::small() }, async |load| {
        let (library, admin, writer) = (&load.library, load.person(Role::Admin), load.person(Role::Writer));
        let started = Instant::now();
        load.write(&writer, load.name(0), false).await;
        while log_of(&admin).await.entries[0].is_kept {
            assert!(started.elapsed() < Duration::from_secs(42), "it never expired");
            sleep(Duration::from_secs(6)).await;
            let librarian = library.machine(dice::pick(&["librarian-0", "librarian-1"]));
            inject(library, &librarian, MachineFault::Kill);
            restore(library, &librarian);
        }
        assert!(started.elapsed() > Duration::from_secs(28));
        ending::heal(load).await;
    });
}

#[test]
fn a_version_is_not_used_up_while_the_librarians_are_paused() {
    holds(Shape { keeping: Keeping { seconds: 40, ..Keeping::default() }, ..Shape::small() }, async |load| {
        let (library, admin, writer) = (&load.library, load.person(Role::Admin), load.person(Role::Writer));
        load.write(&writer, load.name(0), false).await;
        let librarians = library.machines_of(&library.roster().librarians);
        librarians.iter().for_each(|librarian| inject(library, librarian, MachineFault::Pause));
        sleep(Duration::from_secs(60)).await;
        librarians.iter().for_each(|librarian| restore(library, librarian));
        sleep(Duration::from_secs(10)).await;
        assert!(log_of(&admin).await.entries[0].is_kept, "the pause was counted");
        sleep(Duration::from_secs(45)).await;
        assert!(!log_of(&admin).await.entries[0].is_kept, "it never expired");
        ending::heal(load).await;
    });
}

#[test]
fn a_purge_of_many_versions_is_finished_by_the_next_librarian_and_reaches_a_server_that_was_down() {
    holds(Shape::small(), async |load| {
        let (library, admin, writer) = (&load.library, load.person(Role::Admin), load.person(Role::Writer));
        for _ in 0..12 {
            join_all((0..30).map(|index| load.write(&writer, load.name(index), true))).await;
        }
        let away = library.servers()[3].clone();
        inject(library, &away, MachineFault::Kill);
        change(load, &admin, load.name(1), Change::Purge, Action::Purge).await;
        let librarians = library.machines_of(&library.roster().librarians);
        librarians.iter().for_each(|librarian| inject(library, librarian, MachineFault::Kill));
        assert!(admin.client.admin().archive().await.unwrap().1.holds_purged(), "one commit did it all");

        librarians.iter().chain([&away]).for_each(|machine| restore(library, machine));
        ending::heal(load).await;
        check_archive(load).await;
    });
}

#[test]
fn a_restore_that_one_librarian_left_in_doubt_is_told_by_the_next_that_its_version_is_gone() {
    holds(Shape::small(), async |load| {
        let admin = load.person(Role::Admin);
        load.write(&load.person(Role::Writer), load.name(0), false).await;
        change(load, &admin, load.name(0), Change::Purge, Action::Purge).await;
        inject(&load.library, &load.library.machine("librarian-0"), MachineFault::Pause);
        let outcome =
            Testing(&admin.client).change(WriteId(dice::array()), load.name(0), Change::Restore(Some(1))).await;
        assert!(matches!(outcome, Err(Error::Input(_))), "{outcome:?}");
    });
}

#[test]
fn a_purge_that_is_never_committed_makes_no_restore_find_its_version_gone() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin));
        let seen = look_at(load, &admin, load.name(0)).await.unwrap();
        load.write(&load.person(Role::Writer), load.name(0), false).await;
        for server in &library.servers()[..=library.shape.scheme.silent] {
            inject(library, server, MachineFault::Disk(Ailment::Full));
        }
        // Both queue while it waits for the register, and so go into one plan.
        library.register.lock().delay = Duration::from_millis(500);
        let purge = change(load, &admin, load.name(0), Change::Purge, Action::Purge);
        tokio::join!(biased; purge, restore_seen(load, &admin, seen));
    });
}

/// The standby finds in the register the very snapshot that it has, and so never asks the servers.
#[test]
fn a_librarian_that_is_behind_a_register_which_was_set_back_does_not_call_a_version_gone() {
    holds(Shape::small(), async |load| {
        let (library, name) = (&load.library, load.name(0));
        let (writer, admin) = (load.person(Role::Writer), load.person(Role::Admin));
        load.write(&writer, name.clone(), true).await;
        sleep(Duration::from_secs(3)).await;
        let (before, standby) = (library.register.lock().value, library.machine("librarian-1"));

        standby.set_paused(true);
        load.write(&writer, name.clone(), false).await;
        let entry = log_of(&admin).await.entries.last().unwrap().number;
        library.register.lock().value = before;
        inject(library, &library.machine("librarian-0"), MachineFault::Kill);
        standby.set_paused(false);

        let told = Testing(&admin.client).change(WriteId(dice::array()), name, Change::Restore(Some(entry))).await;
        assert!(!matches!(told, Err(Error::Input(_))), "the servers hold the version, but the admin was told {told:?}");
    });
}

/// One that was sent may have been committed, so it cannot be refused. Only a later commit tells that its version is gone.
#[test]
fn a_restore_waits_out_a_blackout_only_if_a_librarian_may_have_had_it() {
    for was_sent in [true, false] {
        holds(Shape::small(), async |load| {
            let (library, admin, name) = (&load.library, load.person(Role::Admin), load.name(0));
            let seen = look_at(load, &admin, name.clone()).await.unwrap();
            load.write(&load.person(Role::Writer), name.clone(), false).await;
            let entry = log_of(&admin).await.entries.last().unwrap().number;
            change(load, &admin, name.clone(), Change::Purge, Action::Purge).await;
            sleep(Duration::from_secs(10)).await;

            let machines = [library.servers(), library.machines_of(&library.roster().librarians)].concat();
            let delay = std::mem::replace(&mut library.register.lock().delay, Duration::from_secs(1));
            let blackout = async {
                sleep(Duration::from_millis(300)).await;
                machines.iter().for_each(|machine| inject(library, machine, MachineFault::PowerLoss));
                library.register.lock().delay = delay;
                sleep(Duration::from_secs(7)).await;
                machines.iter().for_each(|machine| restore(library, machine));
            };
            let ask = async {
                sleep(Duration::from_millis(if was_sent { 0 } else { 400 })).await;
                let action = Action::Restore { value: seen.value, seen_at: seen.snapshot, kept_until: Micros::MAX };
                let began = Instant::now();
                (change(load, &admin, name, Change::Restore(Some(entry)), action).await, began.elapsed().as_secs())
            };
            let ((), told) = tokio::join!(biased; blackout, ask);
            let is_right = match was_sent {
                true => matches!(told, (Outcome::NotKept, 7..12)),
                false => matches!(told, (Outcome::Refused { .. }, 0..5)),
            };
            assert!(is_right, "{told:?}");
            ending::heal(load).await;
        });
    }
}
