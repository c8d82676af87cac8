//! The tenant works from an old copy of its folder, or from two at once.

mod model;
mod story;

use self::model::{outcome, roster_in, settled_outcome};
use crate::guide::Shell;
use crate::mistakes::small_library;

const REPLACE: &str = "replace-root --stolen tenant-recovery/1.toml tenant-recovery/2.toml";
/// `pause_at FILES COMMAND` stops the command once those files change, and `end_paused SIGNAL` gives its outcome.
const HELPERS: &str = r#"
pause_at() {
  local before=$(stat -c %n%z $1); "${@:2}" >paused.log 2>&1 & paused=$!
  while [ "$(stat -c %n%z $1)" = "$before" ] && kill -0 $paused; do :; done 2>/dev/null
  signal_paused STOP
}
signal_paused() { if [[ " $(echo $(jobs -rp; jobs -sp)) " = *" $paused "* ]]; then kill -$1 $paused || true; fi; }
end_paused() { local code=0; signal_paused $1; wait $paused || code=$?; cat paused.log; return $code; }
"#;

/// Ada and the clerk are in Housing, and `twin` is a copy of the tenant's folder.
fn twins() -> Shell {
    let mut shell = small_library(&[]);
    shell.run(
        r#"for words in 'create Housing' 'add Housing ada' 'add Housing clerk --write'; do lanternfold tenant collection $words; done
        cp -a tenant twin; twin() { lanternfold tenant --dir twin "$@"; }"#,
    );
    shell
}

fn put(shell: &mut Shell, name: &str, collection: &str) {
    let put = format!("echo {name} >{name}; lanternfold --profile clerk.toml put {name} --collection {collection}");
    settled_outcome(shell, &put).unwrap();
}

/// Three servers take the twin's roster, with another collection of the same number and another secret. The other six never do.
#[test]
fn a_roster_that_lost_to_its_rival_takes_nothing_from_the_winner_and_still_keeps_its_leaver_out() {
    let mut shell = twins();
    shell.run(
        "for node in server-[3-8] relay librarian; do stop $node; done
        for words in 'create Newsletter' 'remove Housing ada'; do twin collection $words || [ $? = 4 ]; done
        for node in server-[0-2]; do stop $node; done; for node in server-[3-8] relay librarian; do start $node; done
        listens() { until [[ $(lanternfold node wait $1 --for 1s 2>&1) != *connect* ]]; do :; done; }
        for node in server-[3-8] relay librarian; do listens $node; done
        lanternfold tenant collection create Privileged || [ $? = 4 ]
        for node in server-[0-2]; do start $node; listens $node; done",
    );
    shell.refuses("tenant --dir twin publish", 2, "a roster that this folder does not know of");
    shell.run("cp server-8/roster twin/published/theirs; twin publish; cmp server-0/roster server-8/roster");
    let listed = shell.run("twin collection list");
    assert!(listed.contains("Privileged") && !listed.contains("Newsletter") && !listed.contains("ada"), "{listed}");

    shell.run("twin collection add Privileged clerk --write");
    put(&mut shell, "advice", "Privileged");
    shell.run("stop librarian; lanternfold salvage server-*/data --recovery tenant-recovery/[12].toml -o salvaged");
    shell.run("cmp advice $(find salvaged -name advice); start librarian; lanternfold node wait librarian");
    shell.run(&format!("lanternfold tenant {REPLACE}"));
    let get = "lanternfold --profile registrar.toml --state new get advice --collection Privileged";
    assert_eq!(settled_outcome(&mut shell, get), Ok("advice".into()));
}

#[test]
fn a_name_stands_for_the_keys_that_another_folder_issued_too_and_can_be_issued_to_again() {
    let mut shell = twins();
    shell.run(
        "twin issue ada -o laptop.toml; twin collection add Housing ada; cp server-0/roster tenant/published/theirs",
    );
    shell.run("lanternfold tenant collection remove Housing ada");
    put(&mut shell, "offer", "Housing");
    shell.refuses("--profile laptop.toml get offer --collection Housing", 6, "");

    shell.run("lanternfold --profile laptop.toml get iqbal.txt; lanternfold tenant revoke ada");
    shell.run("twin issue ada -o stale.toml; lanternfold tenant issue ada -o anew.toml");
    for profile in ["laptop", "stale"] {
        shell.refuses(&format!("--profile {profile}.toml get iqbal.txt"), 6, "revoked");
    }
    shell.prints("lanternfold --profile anew.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn whoever_was_revoked_after_the_backup_stays_out_until_the_tenant_says_that_a_thief_did_it() {
    let mut shell = twins();
    shell.run("twin revoke ada");
    shell.prints(&format!("lanternfold tenant {REPLACE}"), "\"ada\" stays revoked");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
    shell.run(&format!("lanternfold tenant revoke clerk; lanternfold tenant {}", REPLACE.replace("stolen", "readmit")));
    assert_eq!(settled_outcome(&mut shell, "lanternfold --profile ada.toml get iqbal.txt"), Ok("Dismissed.".into()));
    shell.refuses("--profile clerk.toml get iqbal.txt", 6, "revoked");
}

#[test]
fn what_is_said_of_a_second_thief_who_published_nothing_lets_no_earlier_leaver_in() {
    let mut shell = twins();
    shell.run(&format!("twin revoke ada; lanternfold tenant {REPLACE}; lanternfold tenant {REPLACE} --readmit"));
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
}

#[test]
fn an_old_description_takes_on_later_settings_and_the_tenant_can_still_change_them() {
    let mut shell = twins();
    let days = |folder, days| format!("sed -i 's/^restore_days.*/restore_days = {days}/' {folder}/library.toml");
    shell.run(&format!("{}; twin allow-long-documents; twin sign; twin publish", days("twin", 365)));
    shell.run("cp server-0/roster tenant/published/theirs; lanternfold tenant revoke ada");
    shell.prints("lanternfold tenant sign", "It changes nothing.");
    outcome(&mut shell, &format!("{}; lanternfold tenant sign && lanternfold tenant publish", days("tenant", 7)))
        .unwrap();
    assert_eq!(roster_in(&shell, "server-0").keeping.days(), 7.0);
}

/// Nobody declares a loss here, since none of the disks shows one.
#[test]
fn a_library_that_is_restored_with_its_tenants_folder_never_turns_to_keys_that_it_had() {
    let mut shell = twins();
    let restart = |between| {
        let each = |step| format!("for node in server-? relay librarian; do {step}; done\n");
        ["stop $node", between, "start $node", "lanternfold node wait $node"].map(each).concat()
    };
    shell.run(&restart("cp -a $node copy-$node"));
    shell.run("lanternfold tenant turn-keys; lanternfold tenant issue ben -o ben.toml");
    shell.run(&restart("rm -r $node; mv copy-$node $node"));
    shell.run("twin revoke ada; twin issue cy -o cy.toml");
    let [earlier, later] =
        ["ben.toml", "cy.toml"].map(|it| lanternfold_client::Profile::load(shell.path(it)).unwrap().keys);
    let sealed = later.sealer(Default::default()).unwrap().seal("test", b"", b"later");
    assert_eq!(earlier.generation(), later.generation());
    assert!(earlier.open(Default::default(), "test", b"", &sealed).is_err());
}
