//! Every server starts at once: from its own disk, from an old copy, or on a disk that is full.

use crate::guide::Shell;
use crate::mistakes::{small_library, whole_recipe};

pub const SWAP_DISKS: &str = "for node in server-*; do stop $node; done
    for node in server-*; do mv $node/data $node/was; mv $node/copy $node/data; mv $node/was $node/copy; done
    for node in server-*; do start $node; done";

/// Waits until each of `nodes` gives these `words` as its reason for not being ready.
pub fn until_they_say(nodes: &str, words: &str) -> String {
    format!(
        "for node in {nodes}; do until [[ $(lanternfold node wait $node --for 1s 2>&1) = *'{words}'* ]]; do :; done; done"
    )
}

/// Each server has a copy of its disk from before a correction.
pub fn with_old_copies() -> Shell {
    let mut shell = small_library(&[]);
    shell.run("for node in server-*; do stop $node; cp -a $node/data $node/copy; start $node; lanternfold node wait $node; done");
    shell.run("echo Corrected. >iqbal.txt; lanternfold --profile clerk.toml --state writer put iqbal.txt");
    shell
}

#[test]
fn old_copies_answer_nobody_with_the_librarian_off_or_restarted_and_the_true_disks_do() {
    let mut shell = with_old_copies();
    shell.run(&format!("stop librarian; {SWAP_DISKS}; {}", until_they_say("server-*", "waits for a librarian")));
    shell.refuses("--profile ada.toml --state new get iqbal.txt", 4, "");
    shell.refuses("--profile ada.toml status", 4, "cannot tell that they are current");

    shell.run(&format!("start librarian; {}", until_they_say("server-*", "which its disk lacks")));
    shell.refuses("--profile ada.toml --state new get iqbal.txt", 4, "");
    shell.refuses("--profile ada.toml doctor", 4, "until the register shows that the servers");

    shell.run(&format!("{SWAP_DISKS}; for node in server-* relay; do lanternfold node wait $node; done"));
    shell.prints("lanternfold --profile ada.toml --state new get iqbal.txt", "Corrected.");
}

#[test]
fn old_copies_serve_only_on_the_tenants_word_and_a_device_that_saw_more_is_told() {
    let mut shell = with_old_copies();
    shell.run(&format!("{SWAP_DISKS}; {}", until_they_say("server-*", "which its disk lacks")));
    shell.refuses("recover-register librarian", 4, "declare-loss");
    shell.run("cp librarian/data/register kept; rm librarian/data/*");
    shell.refuses("recover-register librarian", 4, "declare-loss");
    shell.run("cp kept librarian/data/register");

    let printed = shell.run(&whole_recipe("If the library goes back to a backup"));
    assert!(printed.contains("The library goes on from snapshot") && printed.contains("Dismissed."), "{printed}");
    shell.refuses("--profile clerk.toml --state writer get iqbal.txt", 5, "its newest changes were lost");
    shell.run("lanternfold --profile clerk.toml --state writer accept-loss");
    shell.prints("lanternfold --profile clerk.toml --state writer get iqbal.txt", "Dismissed.");
}

#[test]
fn an_import_that_is_repeated_after_a_loss_skips_nothing_that_was_lost() {
    // The bad record makes it keep its notes. The correction is as long as what it replaced.
    let (mut shell, import) = (with_old_copies(), "--profile clerk.toml --state writer import records.jsonl");
    shell.run(r#"printf '%s\n' '{"name": "iqbal.txt", "text": "Corrected.\n"}' '{}' >records.jsonl"#);
    shell.refuses(import, 2, "Stored 1 document.");
    shell.run(&format!("{SWAP_DISKS}; {}", until_they_say("server-*", "which its disk lacks")));
    shell.run(&whole_recipe("If the library goes back to a backup"));
    shell.run("lanternfold --profile clerk.toml --state writer accept-loss");
    shell.run("test $(lanternfold --profile ada.toml get iqbal.txt | wc -c) = $(wc -c <iqbal.txt)");

    shell.refuses(import, 2, "Stored 1 document.");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Corrected.");
}

#[test]
fn a_second_loss_cannot_keep_what_the_first_gave_up_and_the_library_goes_on() {
    let mut shell = with_old_copies();
    shell.run(&format!("{SWAP_DISKS}; {}", until_they_say("server-*", "which its disk lacks")));
    shell.run(&whole_recipe("If the library goes back to a backup"));
    shell.run(&format!("{SWAP_DISKS}; {}", until_they_say("server-*", "which its disk lacks")));
    shell.refuses("tenant declare-loss", 4, "an earlier loss gave up");

    shell.run(&format!("{SWAP_DISKS}; for node in server-*; do lanternfold node wait $node; done"));
    shell.run("lanternfold tenant publish; lanternfold node wait librarian");
    shell.run("lanternfold --profile clerk.toml put iqbal.txt");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Corrected.");
}

#[test]
fn declaring_a_loss_where_there_is_none_loses_nothing() {
    let mut shell = with_old_copies();
    shell.run(&whole_recipe("If the library goes back to a backup").replace("put cases", "put iqbal.txt"));
    shell.prints("lanternfold --profile clerk.toml --state writer get iqbal.txt", "Corrected.");
}

/// A limit on the size of files stands in for full disks.
#[test]
fn a_revoked_key_stays_out_when_servers_that_could_not_store_the_roster_start_again() {
    let mut shell = small_library(&[]);
    let restart = "for node in server-*; do stop $node; done; for node in server-*; do
        (trap '' XFSZ; exec prlimit --fsize=300 lanternfold serve $node >/dev/null 2>&1) & echo $! >$node/pid; done";
    let ready = "for node in server-*; do lanternfold node wait $node; done";
    shell.run(&format!("{restart}; {ready}; lanternfold --profile ada.toml get --direct iqbal.txt"));
    shell.refuses("tenant revoke ada", 4, "");

    shell.run(&format!("stop librarian; {restart}; {}", until_they_say("server-*", "waits for a librarian")));
    shell.refuses("--profile ada.toml get --direct iqbal.txt", 4, "");
    shell.run(&format!("start librarian; {ready}"));
    shell.refuses("--profile ada.toml get --direct iqbal.txt", 6, "revoked");
    shell.prints("lanternfold --profile clerk.toml get --direct iqbal.txt", "Dismissed.");
}
