//! A whole library that is put back to a backup, against the guide, and the device that wrote what was lost (bug 493).

use crate::guide::Shell;

const FORK: &str = "two different snapshots";

/// The device `away` has corrected a ruling, which the library no longer has.
fn gone_back() -> Shell {
    let mut shell = Shell::with_library();
    shell.run(
        r#"nodes=$(echo server-{0..39} relay librarian)
        on() { lanternfold --profile clerk.toml --state "state-$1" "${@:2}"; }
        put() { echo "$3" >file; on "$1" put file --name "$2"; }
        down() { for node in $nodes; do stop $node; done; }
        up() { for node in $nodes; do start $node; done; for node in $nodes; do lanternfold node wait $node; done; }

        put other ruling old
        down; mkdir backup; cp -a $nodes backup/; up
        put away ruling corrected
        lost=$(ls state-away/*/marks | cut -d- -f1 | sed 's/^0*//')
        down; for node in $nodes; do rm -r $node; cp -a backup/$node $node; done; up"#,
    );
    shell
}

/// Until a checkpoint has passed the lost snapshot, so that no manifest that a reader fetches tells of it.
fn write_past_the_loss(shell: &mut Shell) {
    shell.run(
        r#"mkdir many; for n in {1..150}; do echo $n >many/$n; done
        newest_checkpoint() { ls server-0/data | grep ^checkpoint- | cut -d- -f2 | sort -n | tail -1; }
        until [ $(newest_checkpoint) -gt $lost ]; do on newcomer put many; done
        put newcomer note x"#,
    );
}

fn assert_told(shell: &mut Shell, words: &str) {
    for command in ["get ruling", "get --direct ruling", "ls"] {
        shell.refuses(&format!("--profile clerk.toml --state state-away {command}"), 5, words);
    }
    shell.prints("on other get ruling", "old");
}

#[test]
fn the_device_is_told_however_often_the_librarian_has_started_since() {
    let mut shell = gone_back();
    shell.run(
        "for turn in {1..33}; do
            stop librarian; start librarian; lanternfold node wait librarian; put newcomer note-$turn x
        done",
    );
    write_past_the_loss(&mut shell);
    assert_told(&mut shell, FORK);
    // The tenant has declared nothing.
    shell.refuses("--profile clerk.toml --state state-away accept-loss", 5, FORK);
}

#[test]
fn the_device_is_still_told_after_the_librarian_has_been_replaced() {
    let mut shell = gone_back();
    write_past_the_loss(&mut shell);
    assert_told(&mut shell, FORK);
    shell.follow("Replace a librarian");
    assert_told(&mut shell, FORK);
    shell.refuses("--profile clerk.toml --state state-away accept-loss", 5, FORK);
}
