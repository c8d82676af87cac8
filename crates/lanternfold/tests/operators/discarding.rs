//! What `node discard` may delete, and on whose word.

use crate::mistakes::small_library;

/// One that was down when it was replaced is denied by the others. One that was told finds itself in no roster.
#[test]
fn a_replaced_servers_disk_is_kept_until_enough_others_are_seen_to_hold_the_documents() {
    let mut shell = small_library(&[]);
    shell.run(
        r#"stop server-4; mv server-4 untold
        lanternfold node init server-4 --library $LIBRARY --share 4 --operator "Operator 4" --address localhost:$((PORT + 80))
        cp server-4/card.toml tenant/cards/cell-0/4.toml; lanternfold tenant sign
        lanternfold node join server-4 tenant/roster; start server-4
        for _ in $(seq 20); do lanternfold tenant publish && break; done; lanternfold node wait server-4
        cp -a untold told; cp tenant/roster told/roster; stop server-0; stop server-1"#,
    );
    for old in ["untold", "told"] {
        shell.refuses(&format!("node discard {old}"), 4, "nothing was deleted");
        shell.refuses(&format!("node discard {old} --ask server-4"), 4, "nothing was deleted");
    }
    shell.run("start server-0; start server-1; for node in server-*; do lanternfold node wait $node; done");
    shell.refuses("node discard untold", 4, "Add --ask");
    shell.run("for old in untold told; do lanternfold node discard $old --ask server-4; test ! -e $old/data; done");
}

/// As when `data` names the folder that all of a machine's nodes are in.
#[test]
fn nothing_but_the_servers_own_files_is_discarded() {
    let mut shell = small_library(&[]);
    shell.run("stop server-0; mkdir server-0/data/other; echo key >server-0/data/other/keys.toml; echo 7 >server-0/data/register");
    shell.run("for node in server-{1..8}; do lanternfold node wait $node; done; lanternfold node discard server-0");
    let left = shell.run("cd server-0; find . -path './data/*' -type f | sort; cd ..");
    assert_eq!(Vec::from_iter(left.lines()), ["./data/other/keys.toml", "./data/register"]);
}

/// Their scrubs have yet to notice, so the servers still call themselves whole.
#[test]
fn a_disk_is_kept_while_the_other_servers_folders_are_away() {
    let mut shell = small_library(&[]);
    shell.run("for node in server-*; do lanternfold node wait $node; done; stop server-0");
    shell.run("for node in server-{1..8}; do mv $node/data $node/away; mkdir $node/data; done");
    shell.refuses("node discard server-0", 4, "nothing was deleted");
}
