//! A draft is corrected, handed to the wrong node, or left behind by a command that was interrupted.

use lanternfold_operations::tenant::Tenant;

use crate::guide::Shell;
use crate::mistakes::{FEW_SERVERS, patient, small_library};

/// Cells `a` and `b` hold a slice each. Cell `c` is to take over from `b`, but its draft says `slice = 0`.
const TWO_SLICES: &str = r#"
    cell() {
      mkdir -p tenant/cards/cell-$2
      for share in {0..8}; do
        lanternfold node init $1-$share --library $LIBRARY --share $share --operator "Operator $share" --address localhost:$((PORT + 10 * $2 + share))
        cp $1-$share/card.toml tenant/cards/cell-$2/$share.toml
      done
    }
    running() { for node; do until [[ $(lanternfold node wait $node --for 1s 2>&1) != *connect* ]]; do :; done; done; }
    cell a 0; cell b 1
    lanternfold node init librarian --library $LIBRARY --librarian --operator Quillmarsh --address localhost:$((PORT + 91))
    cp librarian/card.toml tenant/cards/librarians/a.toml; lanternfold tenant sign
    for node in a-* b-* librarian; do lanternfold node join $node tenant/roster --genesis tenant/genesis; done
    for node in a-* b-* librarian; do start $node; done
    for node in a-* b-* librarian; do lanternfold node wait $node; done
    lanternfold tenant issue clerk --role writer --rate 100 -o clerk.toml
    head -c 100000 /dev/urandom >scan; lanternfold --profile clerk.toml put scan

    cell c 2; echo '2 = { slice = 0, servers = "cards/cell-2" }' >>tenant/library.toml; lanternfold tenant sign
    for node in c-*; do lanternfold node join $node tenant/roster; start $node; done; running c-*
    cp tenant/roster first-draft
    sed -i 's/^2 = { slice = 0/2 = { slice = 1/' tenant/library.toml; lanternfold tenant sign"#;

#[test]
fn servers_that_started_with_a_draft_that_was_then_corrected_never_pass_for_holding_their_slice() {
    let mut shell = Shell::new();
    shell.run(&format!("LIBRARY=$(lanternfold tenant init Test --slices 2); {FEW_SERVERS}\n{TWO_SLICES}"));
    shell.run("for node in c-*; do lanternfold node join $node tenant/roster; done");
    shell.refuses("tenant publish", 4, "started with an earlier draft");
    shell.run("test ! -e tenant/published/roster-3");

    // One is off when the roster is published, and then comes up with the first draft.
    shell.run("for node in c-*; do stop $node; done; for node in c-{1..8}; do start $node; done; running c-{1..8}");
    shell.run("cp first-draft c-0/roster; cp first-draft c-0/roster.given");
    shell.run("lanternfold tenant publish; for node in c-{1..8}; do lanternfold node wait $node; done; start c-0");
    shell.run("until cmp -s c-0/roster tenant/roster; do sleep 0.1; done");
    shell.refuses("node wait c-0 --for 1s", 4, "was started for share 0 of slice 0");
    shell.run("lanternfold node join c-0 tenant/roster; stop c-0; start c-0; lanternfold node wait c-0");

    shell.run("sed -i '/cards.cell-1/d' tenant/library.toml; lanternfold tenant sign; lanternfold tenant publish");
    shell.run("for node in b-*; do stop $node; lanternfold node discard $node --ask librarian; done");
    shell.run("lanternfold profile update clerk.toml tenant/roster");
    shell.run("lanternfold --profile clerk.toml get scan -o got; cmp scan got");
}

#[test]
fn a_librarian_commits_nothing_under_a_draft() {
    let mut shell = small_library(&["Add a replica"]);
    shell.run("sed -i '/cards.cell-0/d' tenant/library.toml; lanternfold tenant sign");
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
fn the_recipe_stops_no_server_of_a_cell_whose_retirement_was_not_signed() {
    let mut shell = small_library(&[]);
    // It is the only cell, so `sign` refuses.
    let recipe = patient("Retire a replica");
    shell.run(&format!("set +e; stop() {{ touch stopped; }}\n{recipe}\nset -e; test ! -e stopped"));
}

#[test]
fn a_relay_that_was_away_while_the_library_moved_hears_of_it_from_a_librarian() {
    let mut shell = small_library(&[]);
    shell.run("stop relay");
    for title in ["Add a replica", "Retire a replica"] {
        shell.run(&patient(title));
    }
    shell.run("start relay; lanternfold node wait relay --for 90s");
}
