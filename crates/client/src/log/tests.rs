use lanternfold_protocol::catalog::ArchiveChanges;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::PublicKey;

use super::*;

fn keyring() -> Keyring {
    Keyring::from_seed([0; 32], &[])
}

fn sealed(entry: u64, contents: &impl serde::Serialize) -> Item {
    Item::seal(&keyring().sealer(CollectionId::STAFF).unwrap(), entry, contents)
}

fn write(holder: &str, action: Action, existed: bool) -> LogEntry {
    let by = Person { key: PublicKey([holder.as_bytes()[0]; 32]), holder: holder.into() };
    LogEntry { by, name: Name::new("a").unwrap(), action, existed }
}

/// A word for each write to one name: the writer's letter, and then `+` for a new document, `=` for a replacement, `-` for
/// a deletion, `~` for a change of details, `%` for sealing afresh, `<` and an entry for a restoring or `!` for a purge, which is `0` if
/// the name was empty.
/// A closing `?` says that its version is no longer kept. A word that begins with `.` is a write to the name of its text,
/// and one that ends with `*` displaces a text.
pub(crate) fn log_of(words: &str) -> Log {
    let logged = |(number, word): (u64, &str)| {
        let (word, name) = word.strip_prefix('.').map_or((word, "a"), |word| (word, "a.txt"));
        let (action, existed) = match &word[1..2] {
            "+" => (Action::Put(1), false),
            "=" => (Action::Put(1), true),
            "-" => (Action::Delete, true),
            "%" => (Action::Reseal, true),
            "~" => (Action::Describe, true),
            "<" => (Action::Restore(word[2..].parse().ok()), true),
            "0" => (Action::Purge, false),
            _ => (Action::Purge, true),
        };
        let is_kept = existed && !word.ends_with(['?', '!']);
        let write = LogEntry { name: Name::new(name).unwrap(), ..write(&word[..1], action, existed) };
        Logged {
            number,
            snapshot: number,
            unix_seconds: 0,
            write,
            is_kept,
            is_text: word.ends_with('*'),
            is_given_up: false,
            other_name: None,
        }
    };
    Log { entries: (1..).zip(words.split(' ')).map(logged).collect(), ..Log::default() }
}

#[test]
fn undoing_a_thief_goes_back_to_the_last_that_anyone_else_wrote() {
    for (words, since, expected) in [
        ("h+ t-", 1, Undo::Restore(Some(2))),
        ("h+ t= t= t- t+", 1, Undo::Restore(Some(2))),
        ("t+ t= t=", 3, Undo::Restore(Some(3))),
        ("t+ t=", 1, Undo::Restore(None)),
        ("t+ t-", 1, Undo::Done),
        ("h+ t= h= t=", 1, Undo::Restore(Some(4))),
        ("h+ t= h=", 1, Undo::Overwritten(2)),
        ("h+ t= a<2", 1, Undo::Done),
        ("h+ t= a<2 t-", 1, Undo::Restore(Some(4))),
        ("h+ t=? a!", 1, Undo::Done),
        ("h+ t=? t=", 1, Undo::NotKept),
        ("h+ t= a%", 1, Undo::Restore(Some(2))),
        ("t+ a%", 1, Undo::Restore(None)),
        ("h+ t= a% a<2 a%", 1, Undo::Done),
        ("h+ t%", 1, Undo::Restore(Some(2))),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(since)));
        assert_eq!(Vec::from_iter(undone.into_values()), [expected], "{words}");
    }
}

#[test]
fn undoing_a_thiefs_purge_ends_and_says_whether_versions_were_erased() {
    for (words, expected) in [
        ("h+ h-? t0", Undo::NotKept),
        ("h+ h-? t0 t0", Undo::NotKept),
        ("h+ h-? t+ t!", Undo::NotKept),
        ("h+ h-? t0 t+", Undo::Restore(None)),
        ("h+ h-? t0 t+ a<", Undo::NotKept),
        ("h+ t!", Undo::NotKept),
        ("t0", Undo::Done),
        ("t+ t=? t!", Undo::Done),
        ("h+ a! t0", Undo::Done),
        ("h+ h-? t0 a0", Undo::Done),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(Vec::from_iter(undone.into_values()), [expected], "{words}");
    }
}

#[test]
fn undoing_a_thief_never_passes_over_a_forgery_in_silence() {
    for (words, expected) in [
        // Undoing a second thief has brought the first one's document back.
        ("h+ t= u= a<3", Undo::Restore(Some(2))),
        ("h+ t= u= a<3 a<2", Undo::Done),
        ("h+ t= h~ t~", Undo::Overwritten(2)),
        ("t+ a<", Undo::Done),
        // A plain restoring, or an undoing from too late a moment, has brought a forgery back.
        ("h+ t= t- a<3", Undo::Restore(Some(2))),
        ("h+ t= t= a<3", Undo::Restore(Some(2))),
        ("h+ t= h~ t=", Undo::Overwritten(2)),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(Vec::from_iter(undone.into_values()), [expected], "{words}");
    }
}

#[test]
fn removing_a_forgery_does_not_hide_the_deletion_that_made_room_for_it() {
    for (words, expected) in [
        ("h+ t- t+ a<", Undo::Restore(Some(2))),
        ("h+ t- u+ u= a<", Undo::Restore(Some(2))),
        ("h+ t- t+ a< a<2", Undo::Done),
        ("h+ h- t+ t= a<", Undo::Done),
        ("t+ t- t+ a<", Undo::Done),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(Vec::from_iter(undone.into_values()), [expected], "{words}");
    }
}

#[test]
fn undoing_a_thief_gives_no_pdf_the_text_of_another() {
    for (words, expected) in [
        ("h+ t= .t-*", Undo::Done),
        ("h+ t= .t=*", Undo::Restore(None)),
        ("h+ t= .t-* a<2", Undo::Done),
        ("h+ .t-* h=", Undo::Done),
        ("h+ .t-*", Undo::Restore(Some(2))),
        ("h+ .t-* h~", Undo::Restore(Some(2))),
        ("h+ .t-* t= .t-*", Undo::Restore(Some(2))),
        ("h+ .t-* t= a<3", Undo::Restore(Some(2))),
        // An ordinary document that has such a name.
        (".h+ h+ t= .t-", Undo::Restore(Some(4))),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(undone[&Name::new("a.txt").unwrap()], expected, "{words}");
    }
    assert!(log_of("h+ .h-* h=").is_stray_text(2) && !log_of("h+ .h-* h= a<3").is_stray_text(2));
}

/// A text arrives with its PDF, which leaves no entry under its own name.
#[test]
fn undoing_a_thief_brings_back_a_text_that_came_between_their_writes() {
    for (words, expected) in [
        ("h+ .t-* h= .t-*", Undo::Restore(Some(4))),
        ("h+ .t-* h= .t=*", Undo::Restore(Some(4))),
        ("h+ .t-* h= .t=* .t-", Undo::Restore(Some(4))),
        ("h+ .t-* h= .t-* t= .t-*", Undo::Restore(Some(4))),
        (".t+ .t- h+ .t-*", Undo::Restore(Some(4))),
        ("h+ .t-* h= .t-* .a<4", Undo::Done),
        (".t+ .t< h+ .t-* .a<4", Undo::Done),
        (".t+ .t- h+ t= .t-*", Undo::Done),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(undone[&Name::new("a.txt").unwrap()], expected, "{words}");
    }
}

#[test]
fn restoring_a_name_undoes_its_last_loss_once() {
    for (words, expected) in [
        ("h+", Undo::NotKept),
        ("h+ h= h-", Undo::Restore(Some(3))),
        ("h+ h- h+", Undo::Restore(Some(2))),
        ("h+ h= a<2", Undo::Done),
        ("h+ h= a%", Undo::Restore(Some(2))),
        ("h+ h= a<2 a%", Undo::Done),
        ("h+ a%", Undo::NotKept),
        ("h+ h=? a!", Undo::NotKept),
    ] {
        assert_eq!(log_of(words).undo_last(&Name::new("a").unwrap()), expected, "{words}");
    }
}

/// The same, with those entries given up that the writer `x` made.
fn log_with_a_gap(words: &str) -> Log {
    let mut log = log_of(words);
    let lost = Vec::from_iter(log.entries.extract_if(.., |one| one.write.by.holder == "x").map(|one| one.number));
    log.gap = Some(Gap { lost: lost.len() as u64, intact: lost[0] - 1, resumed: lost[lost.len() - 1] });
    log.last_lost = lost[lost.len() - 1];
    log
}

#[test]
fn undoing_a_thief_reports_a_deletion_of_what_may_have_come_in_lost_pages() {
    for (words, expected) in [
        ("t+ x= t-", Undo::Untold(1)),
        ("t+ x= t- .x+", Undo::Untold(1)),
        (".x+ t+ t-", Undo::Done),
        ("x+ t-", Undo::Restore(Some(2))),
    ] {
        let log = log_with_a_gap(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(Vec::from_iter(undone.into_values()), [expected], "{words}");
    }
}

#[test]
fn restoring_a_name_brings_back_no_older_version_in_place_of_one_that_is_lost() {
    for (words, expected) in
        [("h+ h= h=?", Undo::NotKept), ("h+ h= h-? h+", Undo::NotKept), ("h+ h=? h=", Undo::Restore(Some(3)))]
    {
        assert_eq!(log_of(words).undo_last(&Name::new("a").unwrap()), expected, "{words}");
    }
}

#[test]
fn restoring_a_name_takes_no_entry_for_the_last_if_later_ones_are_lost() {
    for (words, expected) in [
        ("h+ h= x=", Undo::Untold(2)),
        ("h+ h= x- h+", Undo::Untold(2)),
        ("h+ h= a<2 x-", Undo::Untold(3)),
        ("h+ x= h-", Undo::Restore(Some(3))),
        ("h+ h= x= a<2", Undo::Done),
    ] {
        assert_eq!(log_with_a_gap(words).undo_last(&Name::new("a").unwrap()), expected, "{words}");
    }
}

#[test]
fn a_clock_that_is_set_back_hides_no_later_write() {
    let mut log = log_of("t+ t= t= t=");
    log.entries.iter_mut().zip([10, 20, 5, 6]).for_each(|(one, seconds)| one.unix_seconds = seconds);
    assert_eq!(Vec::from_iter(log.by(|_| true, Since::UnixSeconds(15)).map(|one| one.number)), [2, 3, 4]);
}

#[test]
fn a_log_that_is_altered_cut_or_reordered_is_noticed() {
    let page = |holder: &str| {
        let page = LogPage { snapshot: 2, unix_seconds: 0, entries: vec![write(holder, Action::Delete, true)] };
        sealed(0, &page)
    };
    let verify = |committed: &str, read: &str| {
        let mut archive = Archive::default();
        for item in committed.split(' ').map(page) {
            archive.apply(&ArchiveChanges { page: Some((1, Digest::of(&item.bytes))), ..ArchiveChanges::default() });
        }
        Log::verify(&archive, &keyring(), read.split(' ').map(page))
    };
    let honest = verify("h t h", "h t h").unwrap();
    for forged in ["h h h", "h h", "h t", "t h h", "h t h h"] {
        assert!(verify("h t h", forged).is_err(), "{forged}");
    }
    // Whoever can also replace the servers' history is still found out by a reader of the earlier log.
    assert!(verify("h t h t", "h t h t").unwrap().continues(honest.end()).is_ok());
    assert!(verify("h h h t", "h h h t").unwrap().continues(honest.end()).is_err());
}

#[test]
fn a_mark_of_loss_does_not_let_a_rewritten_log_pass_for_one_that_has_only_grown() {
    let page = |entry: u64, holder: &str| {
        let page = LogPage { snapshot: 2, unix_seconds: 0, entries: vec![write(holder, Action::Delete, true)] };
        sealed(entry, &page)
    };
    let after = |count: u64| {
        let mut archive = Archive::default();
        for item in (1..=count).map(|entry| page(entry, "h")) {
            archive.apply(&ArchiveChanges { page: Some((1, Digest::of(&item.bytes))), ..ArchiveChanges::default() });
        }
        archive
    };
    let mark = || sealed(Item::AFTER_A_LOSS, &Loss { end: after(2).log, snapshot: 2 });
    let verify = |count, items: Vec<Item>| Log::verify(&after(count), &keyring(), items.into_iter()).unwrap();

    let forged = verify(3, vec![page(1, "t"), page(2, "t"), mark(), page(3, "h")]);
    let honest = |count| verify(count, (1..=count).map(|entry| page(entry, "h")).collect());
    assert!(honest(3).continues(honest(2).end()).is_ok());
    assert!(forged.continues(honest(2).end()).is_err() && forged.continues(honest(3).end()).is_err());
    // After a real loss, an end that is noted down guards what is left.
    let noted = verify(3, vec![page(1, "h"), mark(), page(3, "h")]).end();
    assert!(verify(4, vec![page(1, "h"), mark(), page(3, "h"), page(4, "h")]).continues(noted).is_ok());
    assert!(verify(4, vec![page(1, "t"), mark(), page(3, "h"), page(4, "h")]).continues(noted).is_err());
}

/// The forged text came with its PDF, and so has no entry that says that the name was empty.
#[test]
fn removing_a_forged_text_does_not_hide_the_deletion_of_the_true_one() {
    for (words, expected) in [
        ("h+ .t-* t= .t=* .a<", Undo::Restore(Some(2))),
        ("h+ .t-* t= .t=* .a< a<3", Undo::Restore(Some(2))),
        ("h+ .t-* t= .t=* .a< a<3 .a<2", Undo::Done),
        ("h+ .t-* h= .t=* .a<", Undo::Done),
        ("h+ .h-* t= .t=* .a<", Undo::Done),
    ] {
        let log = log_of(words);
        let undone = log.undo_all(log.by(|person| person.holder == "t", Since::Entry(1)));
        assert_eq!(undone[&Name::new("a.txt").unwrap()], expected, "{words}");
    }
}

#[test]
fn the_entries_that_bear_on_some_names_say_all_that_the_whole_log_says_of_them() {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    let mut left_out = 0;
    for seed in 0..300 {
        let (rng, mut whole) = (&mut StdRng::seed_from_u64(seed), Log::default());
        let name = |rng: &mut StdRng| {
            Name::new(&format!("{}{}", rng.random_range(0..8), ".txt".repeat(rng.random_range(0..3)))).unwrap()
        };
        while whole.entries.len() < 80 {
            let word = ["+", "=", "=?", "=*", "-", "-*", "~", "%", "<", "<3", "<20", "!"][rng.random_range(0..12)];
            let mut one = log_of(&format!("{}{word}", if rng.random_bool(0.1) { "t" } else { "w" })).entries.remove(0);
            (one.number, one.write.name) = (whole.entries.len() as u64 + 1, name(rng));
            if rng.random_bool(0.1) {
                let mut away = Logged { number: one.number + 1, is_kept: false, is_text: false, ..one.clone() };
                (away.write.name, away.write.action, away.write.existed) = (name(rng), Action::MovedAway, true);
                (one.other_name, away.other_name) = (Some(away.write.name.clone()), Some(one.write.name.clone()));
                one.write.action = Action::MovedHere;
                whole.entries.extend([one, away]);
            } else {
                whole.entries.push(one);
            }
        }
        let about = |names: Vec<Name>| {
            let mut links = Links::default();
            whole.entries.iter().for_each(|one| links.note(one));
            let names = links.bearing_on(names);
            let entries = whole.entries.iter().filter(|one| names.contains(&one.write.name)).cloned().collect();
            Log { entries, ..Log::default() }
        };
        let asked = name(rng);
        let (part, entries) = (about(vec![asked.clone()]), whole.lineage(&asked).entries_of(&asked));
        assert_eq!(part.undo_last(&asked), whole.undo_last(&asked));
        assert_eq!(part.lineage(&asked).entries_of(&asked), entries);
        assert!(entries.iter().all(|&entry| part.is_stray_text(entry) == whole.is_stray_text(entry)));
        left_out += whole.entries.len() - part.entries.len();

        let thefts = || whole.by(|by| by.holder == "t", Since::Entry(0));
        let part = about(thefts().map(|one| one.write.name.clone()).collect());
        assert_eq!(part.undo_all(thefts()), whole.undo_all(thefts()));
    }
    assert!(left_out > 300 * 40);
}
