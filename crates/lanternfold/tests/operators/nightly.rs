//! The guide to backups: from a library of 9 servers to one of 40, by way of the desk.

use lanternfold_client::Profile;
use lanternfold_node::settings::{NodeKeys, read_roster, read_toml};
use lanternfold_protocol::keyring::{CollectionId, Member, Right};
use lanternfold_protocol::trust::Role;

use crate::cold_starts::{SWAP_DISKS, until_they_say, with_old_copies};
use crate::mistakes::{small_library, whole_recipe};

const GUIDE: &str = include_str!("../../../../docs/backups.md");

#[test]
fn the_guide_backs_up_without_a_key_and_restores_members_revocations_and_settings() {
    let blocks = Vec::from_iter(GUIDE.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0));
    let mut shell = small_library(&[]);
    shell.prints("lanternfold --profile ada.toml doctor", "know of no backup");
    shell.prints(blocks[0], "Verified 2 nights");
    shell.run(
        "lanternfold tenant collection create Housing; lanternfold tenant collection add Housing clerk --write
        lanternfold tenant collection add Housing ada
        lanternfold tenant issue leaver -o leaver.toml; lanternfold tenant issue other -o other.toml
        lanternfold tenant allow-long-documents; sed -i 's/^restore_days = 30/restore_days = 90/' tenant/library.toml
        lanternfold tenant sign; lanternfold tenant publish
        cp -a tenant old-copy; lanternfold tenant revoke leaver
        echo Settle. >advice; lanternfold --profile clerk.toml put --collection Housing advice",
    );

    // Neither its profile nor the roster has any key for it.
    let nightly = Profile::load(shell.path("nightly.toml")).unwrap();
    let (_, roster) = read_roster(&shell.path("tenant/roster"), &nightly.library).unwrap();
    assert!(!nightly.keys.holds(CollectionId::EVERYBODY) && roster.keys.generation().0 > 0);
    assert!(roster.keys.with_spare_of(&nightly.keys, &nightly.secret_key, Role::Backup).is_none());
    for command in ["get iqbal.txt", "get --direct iqbal.txt", "rm iqbal.txt", "purge iqbal.txt", "export out", "log"] {
        shell.refuses(&format!("--profile nightly.toml {command}"), 6, "");
    }
    shell.refuses("--profile clerk.toml backup vault", 6, "role backup");
    shell.refuses("--profile nightly.toml backup cases", 2, "is not a backup");
    shell.refuses("backup vault --restore-to out --recovery tenant-recovery/1.toml", 2, "it takes 2");

    // Servers remember the last night across a restart.
    assert!(!shell.run("lanternfold --profile ada.toml doctor").contains("backup"));
    shell.run(
        "for node in server-{0..4}; do
          stop $node; echo $(($(cat $node/backed-up-at) - 3 * 86400)) >$node/backed-up-at; start $node; lanternfold node wait $node
        done",
    );
    shell.prints("lanternfold --profile ada.toml doctor", "The last backup is 3 days old.");

    // A restore on one machine has the members and the revocations too.
    shell.run(
        "lanternfold --profile nightly.toml backup vault
        lanternfold backup vault --restore-to tried --recovery tenant-recovery/{1,2}.toml
        lanternfold up --dir local --from tried --servers 10 --no-indexer --port $((PORT + 100)) >up.log &
        until grep -qs ^ready up.log; do kill -0 $!; sleep 0.1; done; kill $!; wait $!",
    );
    let root: NodeKeys = read_toml(&shell.path("local/tenant.toml")).unwrap();
    let local = Profile::load(shell.path("local/reader.toml")).unwrap().roster.open(&root.signing.public()).unwrap();
    let collections = local.keys.open(&root.signing).unwrap().collections;
    let rights = ["clerk", "ada", "other"].map(|who| {
        let key = Profile::load(shell.path(&format!("{who}.toml"))).unwrap().secret_key.public();
        collections.right(collections.find("Housing").unwrap(), &Member::Key(key))
    });
    assert_eq!(rights, [Some(Right::Write), Some(Right::Read), None]);
    assert!(local.dismisses("leaver", 0));

    // Even a copy of the folder from before the revocation lets nobody back in.
    let printed = shell.run(&blocks[1].replace("reissue ../tenant", "reissue ../old-copy"));
    assert!(printed.contains("reader \"ada\"") && !printed.contains("leaver"), "{printed}");
    assert_eq!(shell.run("grep -rlE 'iqbal|Dismissed|Housing|Settle' ../vault || find . -name 'share-*'"), "");
    shell.run("for who in clerk other; do lanternfold profile accept ../$who.toml grants/$who-*; done");
    shell.prints("lanternfold --profile ../ada.toml get --collection Housing advice", "Settle.");
    shell.refuses("--profile ../other.toml get --collection Housing advice", 6, "not a member");
    shell.run("lanternfold --profile ../clerk.toml put --collection Housing ../advice --name more");
    shell.prints("lanternfold tenant collection list", "clerk");
    shell.run("grep -q '^restore_days = 90' tenant/library.toml; grep -q '^long_documents = true' tenant/library.toml");
    shell.prints("lanternfold tenant sign", "Roster 1 is in");
    shell.refuses("--profile ../ada.toml backup ../vault", 6, "role backup");
    shell.run("lanternfold profile accept ../nightly.toml grants/nightly-*");
    shell.refuses("--profile ../nightly.toml backup ../vault", 2, "another library's backup");
}

#[test]
fn a_purge_that_only_the_backup_remembers_holds_after_a_declared_loss() {
    let mut shell = with_old_copies();
    shell.run(
        "echo Sealed. >sealed; echo Kept. >kept; lanternfold --profile clerk.toml --state writer put sealed kept
        for command in 'backup vault' 'purge sealed' 'backup vault'; do
          lanternfold --profile registrar.toml --state lost-device $command
        done",
    );
    shell.run(&format!("{SWAP_DISKS}; {}", until_they_say("server-*", "which its disk lacks")));
    shell.run(&whole_recipe("If the library goes back to a backup"));
    shell.run(
        "lanternfold --profile registrar.toml --state new-device backup vault
        lanternfold backup vault --restore-to out --night 1 --recovery tenant-recovery/{1,2}.toml",
    );
    assert_eq!(Vec::from_iter(shell.run("ls out/documents").lines()), ["2026", "iqbal.txt", "kept"]);
}
