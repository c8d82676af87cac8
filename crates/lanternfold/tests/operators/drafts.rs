//! A draft is corrected, handed to the wrong node, or left behind by a command that was interrupted.

use lanternfold_operations::tenant::Tenant;

use crate::mistakes::{replace_every_server, small_library};

/// The heir is to take over share 1, but its card and the first draft say 0.
const WRONG_SHARE: &str = r#"
running() { until [[ $(lanternfold node wait heir --for 1s 2>&1) != *connect* ]]; do :; done; }
lanternfold node init heir --library $LIBRARY --share 0 --operator Heir --address localhost:$((PORT + 40))
cp heir/card.toml tenant/cards/cell-0/0.toml; lanternfold tenant sign
lanternfold node join heir tenant/roster; start heir; running
cp tenant/roster first-draft; cp server-0/card.toml tenant/cards/cell-0/0.toml
sed -i 's/^share = 0/share = 1/' heir/card.toml; cp heir/card.toml tenant/cards/cell-0/1.toml; lanternfold tenant sign"#;

#[test]
fn a_server_that_started_with_a_draft_that_was_then_corrected_never_passes_for_holding_its_share() {
    let mut shell = small_library(&[]);
    shell.run(WRONG_SHARE);
    shell.run("lanternfold node join heir tenant/roster");
    shell.refuses("tenant publish", 4, "started with an earlier draft");
    shell.run("test ! -e tenant/published/roster-3");

    // It is off when the roster is published, and then comes up with the first draft.
    shell.run("stop heir; cp first-draft heir/roster; cp first-draft heir/roster.given");
    shell.run("lanternfold tenant publish; start heir; until cmp -s heir/roster tenant/roster; do sleep 0.1; done");
    shell.refuses("node wait heir --for 1s", 4, "was started for share 0");
    shell.run("lanternfold node join heir tenant/roster; stop heir; start heir; lanternfold node wait heir");
    shell.prints("stop server-1; stop server-2; lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn a_librarian_commits_nothing_under_a_draft() {
    let mut shell = small_library(&[]);
    shell.run("sed -i 's/^restore_days = .*/restore_days = 31/' tenant/library.toml; lanternfold tenant sign");
    shell.run("cp -a librarian/roster published; lanternfold node join librarian tenant/roster || true");

    // A librarian that was new with an abandoned draft has one for a moment, however it is joined.
    shell.run("cp librarian/roster joined; stop librarian; cp tenant/roster librarian/roster");
    shell.run("cp tenant/roster librarian/roster.given; start librarian; echo New. >new");
    shell.run("until [[ $(lanternfold node wait librarian --for 1s 2>&1) =~ draft|'is ready' ]]; do :; done");
    shell.refuses("--profile clerk.toml put new", 4, "");
    shell.run("cmp joined published");

    shell.run("lanternfold tenant publish; lanternfold node wait librarian; lanternfold --profile clerk.toml put new");
}

#[test]
fn a_revocation_that_was_interrupted_is_finished_by_whatever_is_published_next() {
    let mut shell = small_library(&[]);
    for (person, next) in [
        ("ben", "lanternfold tenant revoke ada"),
        ("cy", "lanternfold tenant sign; lanternfold tenant publish"),
        ("di", "lanternfold tenant replace-root tenant-recovery/[12].toml"),
    ] {
        shell.run(&format!("lanternfold tenant issue {person} -o {person}.toml"));
        // All that the command does before it waits for the servers.
        let tenant = Tenant::open(&shell.path("tenant")).unwrap();
        tenant.unlock(|| Ok("only for the rehearsal".into())).unwrap().revoke(person).unwrap();
        shell.run(next);
        shell.refuses(&format!("--profile {person}.toml get iqbal.txt"), 6, "");
    }
}

/// The guide's remedy is to repeat the command, since `publish` cannot know of a revocation that was never recorded.
#[test]
fn publishing_after_a_revocation_that_recorded_nothing_says_to_repeat_it() {
    let mut shell = small_library(&[]);
    shell.run("mv tenant/issued.toml .; ! lanternfold tenant revoke ada; mv issued.toml tenant");
    shell.prints("lanternfold tenant publish 2>&1", "may have recorded nothing: repeat it");
    shell.run("lanternfold tenant revoke ada; lanternfold tenant revoke ada");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "");
}

#[test]
fn a_draft_from_an_old_backup_does_not_undo_a_roster_that_was_copied_in() {
    let mut shell = small_library(&[]);
    shell.run("lanternfold tenant issue ben -o ben.toml; cp -a tenant backup; lanternfold tenant revoke ada");
    // Each try raises the draft's version.
    for _ in 0..2 {
        shell.refuses("tenant --dir backup revoke ben", 2, "a roster that this folder does not know of");
    }
    shell.run("cp tenant/roster backup/published/from-a-node");
    shell.refuses("tenant --dir backup publish", 2, "and would undo it");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "");

    shell.run("lanternfold tenant --dir backup sign; lanternfold tenant --dir backup publish");
    for person in ["ada", "ben"] {
        shell.refuses(&format!("--profile {person}.toml get iqbal.txt"), 6, "");
    }
}

#[test]
fn a_draft_that_a_revocation_displaced_does_not_pass_for_published() {
    let mut shell = small_library(&[]);
    shell.run("sed -i 's/^restore_days.*/restore_days = 365/' tenant/library.toml; lanternfold tenant sign");
    shell.run("lanternfold tenant revoke ada 2>warned");
    shell.refuses("tenant publish", 2, "the change that you signed earlier is not in this roster");
    shell.prints("cat warned", "run `lanternfold tenant sign`");

    shell.prints("lanternfold tenant sign; lanternfold tenant publish", "+ restore_days = 365");
    shell.run("lanternfold tenant revoke clerk; lanternfold tenant publish");

    // No damage to the note of that holds up a revocation.
    shell.run("lanternfold tenant issue ben -o ben.toml; : >tenant/intended; lanternfold tenant revoke ben");
    shell.refuses("--profile ben.toml get iqbal.txt", 6, "");
}

#[test]
fn a_relay_that_was_away_while_the_library_moved_hears_of_it_from_a_librarian() {
    let mut shell = small_library(&[]);
    shell.run("stop relay");
    replace_every_server(&mut shell, "stop $node");
    shell.run("start relay; lanternfold node wait relay --for 90s");
}
