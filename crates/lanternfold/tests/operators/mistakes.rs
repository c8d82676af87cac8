//! The guide's recipes, with each step left out and each done twice. Whoever follows one stops at the first refusal.
//! Afterwards the documents must all be on the disks that are left, and the tenant must still have its library.
//!
//! There are over a hundred cases, so the library has 9 servers, of which 1 may be down and 3 hold enough.

use rayon::prelude::*;

use crate::guide::Shell;

const AT_ONCE: usize = 12;
pub const FOUNDING: [&str; 3] = ["Set up across operators", "Issue credentials", "Import a library"];
pub const FEW_SERVERS: &str = "sed -i -E 's/^servers = 40/servers = 9/; s/^seats = .*/seats = 3/; s/^colluders = .*/colluders = 2/; \
                           s/^silent = .*/silent = 1/; s/^lanes = .*/lanes = 2/; s/^settling_ms = .*/settling_ms = 0/' tenant/library.toml";

/// Ends whatever runs, and starts the librarian and every server that has a disk.
/// A node that has died leaves its id behind, which by now may be another test's process. Ours all work in this folder.
const RESTART: &str = r#"
    for pid in $(jobs -p) $(cat */pid 2>/dev/null); do
      if [ /proc/$pid/cwd -ef . ]; then kill -KILL $pid 2>/dev/null || true; fi
    done; wait || true
    for node in server-* new-server-*; do
      if [ -d $node/data.after ]; then rm -rf $node/data; mv $node/data.after $node/data; fi
      if [ -d $node/data ]; then start $node; fi
    done
    start librarian"#;
/// For recipes in which a slip may leave no register, without which servers that start all at once do not serve.
const RESTART_IN_TURN: &str = "
    for node in server-*; do stop $node; start $node; lanternfold node wait $node; done";
const SALVAGE: &str = r#"
    lanternfold profile update admin.toml $(ls -v tenant/published/* | tail -1)
    for try in $(seq 40); do
      rm -rf salvaged; lanternfold --profile admin.toml --state salvage export salvaged && break; sleep 0.5
    done
    diff -r cases salvaged/documents
    cmp tenant/tenant.toml first-key"#;

/// For recipes that change the root key. What is in the safes and the backup must still give the tenant its library, and
/// a person who was enrolled at the start must still read.
const TAKE_CONTROL: &str = r#"
    [ -d tenant ] || tar xzf tenant-backup.tgz
    keys=$(find safe-* tenant-recovery -name '*.toml')
    if ! lanternfold tenant replace-root --stolen $keys; then
      cp server-0/roster tenant/published/as-it-advises; lanternfold tenant replace-root $keys
    fi
    lanternfold tenant issue heir --role writer -o heir.toml
    echo After. >cases/after.txt; lanternfold --profile heir.toml put cases
    lanternfold --profile ada.toml get after.txt
    cp tenant/tenant.toml first-key"#;

/// A recipe's commands, for 9 servers.
fn recipe(title: &str) -> Vec<String> {
    let commands = Shell::commands(title)
        .replace("\\\n", "")
        .replace("seq 0 39", "seq 0 8")
        .replace("%g 0 15", "%g 0 3")
        .replace("%g 16 39", "%g 4 8")
        .replace("Legal Aid\")", &format!("Legal Aid\"); {FEW_SERVERS}"));
    commands.lines().filter(|line| !line.trim().is_empty()).map(String::from).collect()
}

/// A library of 9 servers that runs, after these recipes.
pub fn small_library(then: &[&str]) -> Shell {
    let mut shell = Shell::new();
    for title in FOUNDING.iter().chain(then) {
        shell.run(&whole_recipe(title));
    }
    shell
}

/// As [`recipe`], in one piece.
pub fn whole_recipe(title: &str) -> String {
    recipe(title).join("\n")
}

/// Moves a small library to new servers, named `heir-0` and so on, one by one. `first` is run for each old `$node`.
pub fn replace_every_server(shell: &mut Shell, first: &str) {
    shell.run(&format!(
        r#"for share in {{0..8}}; do
          node=server-$share; {first}
          lanternfold node init heir-$share --library $LIBRARY --share $share --operator "Operator $share" --address localhost:$((PORT + 40 + share))
          cp heir-$share/card.toml tenant/cards/cell-0/$share.toml; lanternfold tenant sign
          lanternfold node join heir-$share tenant/roster; start heir-$share
          lanternfold tenant publish --gone; lanternfold node wait heir-$share
        done"#
    ));
}

/// The recipe as it is, and then each way to get one step wrong, with descriptions.
/// A step in a loop goes wrong in every round.
fn slips(title: &str) -> Vec<(String, Vec<String>)> {
    let steps = recipe(title);
    let is_a_step = |line: &str| !line.ends_with("; do") && line != "done";
    let mut slips = vec![(title.to_owned(), steps.clone())];
    for (at, step) in steps.iter().enumerate().filter(|(_, step)| is_a_step(step)) {
        for (how, instead) in [("left out", ":".to_owned()), ("done twice", format!("{step}\n{step}"))] {
            let mut steps = steps.clone();
            steps[at] = instead;
            slips.push((format!("{title}: `{}` {how}", step.trim()), steps));
        }
    }
    slips.push((format!("{title}: all done twice"), [steps.clone(), steps].concat()));
    slips
}

/// `before` are the recipes that this one builds on.
fn no_slip_loses_a_document(before: &[&str], title: &str) {
    after_every_slip(before, title, &format!("{RESTART}{SALVAGE}"));
}

fn after_every_slip(before: &[&str], title: &str, check: &str) {
    let _turn = crate::turn();
    let lost = |(slip, steps): &(String, Vec<String>)| {
        let mut shell = Shell::beside_others();
        for title in FOUNDING.iter().chain(before) {
            shell.run(&recipe(title).join("\n"));
        }
        // This one is in no copy that an earlier recipe made.
        shell.run(
            "echo Late. >cases/late.txt; lanternfold --profile clerk.toml put cases; cp tenant/tenant.toml first-key; cp registrar.toml admin.toml",
        );
        if slip == title {
            // Otherwise every slip might be refused before it is reached.
            shell.run(&steps.join("\n"));
        } else {
            // After a slip, a node may never become ready.
            shell.until_refused(&steps.join("\n").replace("node wait ", "node wait --for 8s "));
        }
        shell.try_to(check).err().map(|printed| format!("{slip}\n{printed}"))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(AT_ONCE.min(lanternfold_node::cores())).build();
    let losses: Vec<_> = pool.unwrap().install(|| slips(title).par_iter().with_max_len(1).filter_map(lost).collect());
    assert!(losses.is_empty(), "{}", losses.join("\n"));
}

/// A slip before there is a library loses nothing, so these are made in one that has begun.
#[test]
fn setting_up_or_importing_again_loses_nothing() {
    let mut shell = Shell::new();
    let steps: Vec<_> = FOUNDING.iter().flat_map(|title| recipe(title)).collect();
    shell.run(&steps.join("\n"));
    shell.run("cp tenant/tenant.toml first-key; cp registrar.toml admin.toml");
    let mut command = String::new();
    for step in steps {
        command = format!("{command}{step}\n");
        if !command.lines().next().unwrap().ends_with("; do") || step == "done" {
            shell.until_refused(&std::mem::take(&mut command));
        }
    }
    shell.run(&format!("{RESTART}{SALVAGE}"));
}

#[test]
fn no_slip_in_revoking_restarting_or_recovering_loses_a_document() {
    for title in ["Revoke a credential", "Restart in turn"] {
        no_slip_loses_a_document(&[], title);
    }
    for title in ["Recover the register", "Replace a librarian"] {
        after_every_slip(&[], title, &format!("{RESTART_IN_TURN}{SALVAGE}"));
    }
}

#[test]
fn no_slip_in_upgrading_or_going_back_loses_a_document() {
    no_slip_loses_a_document(&[], "Upgrade");
    no_slip_loses_a_document(&["Upgrade"], "Go back");
}

/// The same program as `NEW`, but for what it says of its version.
const LATER_RELEASE: &str = r#"
    NEW=$PWD/later; mkdir $NEW
    printf '#!/bin/sh\n[ "$1" != --version ] || echo later\nexec %s "$@"\n' "$(command -v lanternfold)" >$NEW/lanternfold
    chmod +x $NEW/lanternfold"#;
/// A copy that is made anew has other permissions again.
const MARK_COPIES: &str = "chmod +t server-*/data.before";
const MARKED_COPIES: &str = "find server-* -name data.before -perm -1000 | wc -l";

/// A server erases what is purged from its folder, but not from a folder inside that.
#[test]
fn a_second_upgrade_leaves_no_copy_inside_the_data_after_going_back() {
    let mut shell = small_library(&["Upgrade"]);
    shell.run(&format!("{LATER_RELEASE}\n{MARK_COPIES}"));
    // As at a terminal, where a command that fails does not end the recipe.
    shell.run(&format!("set +e\n{}\nset -e", whole_recipe("Upgrade")));
    let of_the_first = shell.run(MARKED_COPIES);
    shell.run(&whole_recipe("Go back"));
    assert_eq!(shell.run("find server-*/data* -mindepth 1 -type d"), "");
    assert_eq!(of_the_first.trim(), "0");
}

/// A new copy would be in the new format, which the old program refuses.
#[test]
fn repeating_an_upgrade_keeps_the_copies_from_before_it() {
    let mut shell = small_library(&[]);
    shell.run(LATER_RELEASE);
    shell.run(&whole_recipe("Upgrade").replace("for node in server-* relay librarian*", "for node in server-[0-4]"));
    shell.run(MARK_COPIES);
    // It was cut off just after this one's copy was made.
    shell.run("stop server-5; cp -al server-5/data server-5/data.before");
    // The second time in a shell that has forgotten which program is new.
    for before in ["", "unset NEW"] {
        shell.run(&format!("set +e; {before}\n{}\nset -e", whole_recipe("Upgrade")));
        assert_eq!(shell.run(MARKED_COPIES).trim(), "5", "copies from before the upgrade were discarded");
    }
    assert_eq!(shell.run("ls -d server-*/data.before | wc -l; find server-*/data.before -name 'head-*'").trim(), "9");
}

#[test]
fn an_upgrade_can_be_repeated_after_a_copy_that_was_cut_short_at_its_first_file() {
    let mut shell = small_library(&[]);
    let upgrade = whole_recipe("Upgrade").replace("for node in server-* relay librarian*", "for node in server-0");
    let cut_short = r#"cp() { mkdir -p $3; ln $2/head-0 $3/; false; }"#;
    shell.run(&format!("set +e; {cut_short}\n{upgrade}\nunset -f cp; start server-0; lanternfold node wait server-0"));
    shell.run(&format!("{upgrade}\nset -e; test -s server-0/copied-for"));
}

#[test]
fn no_slip_in_replacing_a_machine_loses_a_document() {
    no_slip_loses_a_document(&[], "Replace a machine");
}

#[test]
fn no_slip_in_exporting_loses_a_document() {
    no_slip_loses_a_document(&[], "Export the library");
}

#[test]
fn no_slip_in_replacing_the_root_key_or_its_folder_loses_the_library() {
    for title in [
        "If the root key is lost",
        "If the root key is stolen",
        "If a recovery key is lost or stolen",
        "If the tenant's machine is lost",
    ] {
        after_every_slip(&["Be ready"], title, &format!("{TAKE_CONTROL}{RESTART}{SALVAGE}"));
    }
}

#[test]
fn no_slip_in_replacing_a_profile_or_a_relay_loses_a_document() {
    for title in ["If a profile is lost or stolen", "If a relay is lost or stolen"] {
        no_slip_loses_a_document(&[], title);
    }
}
