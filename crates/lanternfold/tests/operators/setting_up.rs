//! Who gets into the roster, and whom the nodes admit.

use std::time::Duration;

use lanternfold_client::{Error, Name, Options};

use crate::block_on;
use crate::guide::Shell;

#[test]
fn an_operator_of_several_shares_draws_a_warning_and_of_five_is_refused_unless_it_is_a_test() {
    let (mut shell, commands) = (Shell::new(), Shell::commands("Set up across operators"));
    shell.run(commands.split_once("lanternfold tenant sign").unwrap().0);
    assert_eq!(shell.run("grep -hE '^signing' */keys.toml | cut -d'\"' -f2 | grep -rlFf - tenant || true"), "");

    let rename = |shares, to| format!("sed -i 's/^operator.*/operator = \"{to}\"/' tenant/cards/cell-0/{shares}.toml");
    shell.run(&rename("[0-3]", "Acme"));
    shell.run(&rename("4", " ACME"));
    shell.refuses("tenant sign", 2, "acme would run 5 shares");
    shell.run("sed -i 's/^test = false/test = true/' tenant/library.toml");
    shell.prints("lanternfold tenant sign", "warning: acme runs 5 shares");
    shell.run("sed -i 's/^test = true/test = false/' tenant/library.toml");
    shell.run(&rename("4", "Other"));
    shell.refuses("tenant sign", 2, "has served elsewhere; make it new keys");
    shell.run("lanternfold node init other --library $LIBRARY --share 4 --operator Other --address other:1");
    shell.run("cp other/card.toml tenant/cards/cell-0/4.toml");
    shell.prints("lanternfold tenant sign", "warning: acme runs 4 shares");

    shell.run("mv tenant/cards/cell-0/17.toml .");
    shell.refuses("tenant sign", 2, "lacks the cards of shares [17]");
    shell.refuses("node init server-0 --library $LIBRARY --relay --operator A --address a:1", 2, "already holds");
    shell.run("lanternfold node init stray --library $LIBRARY --relay --operator A --address a:1");
    shell.refuses("node join stray tenant/roster", 2, "does not list this node");
    shell.run("chmod g+r server-0/keys.toml");
    shell.refuses("node join server-0 tenant/roster", 1, "chmod 600");
}

#[test]
fn a_card_with_a_key_that_no_secret_key_has_is_refused_by_name() {
    let (mut shell, commands) = (Shell::new(), Shell::commands("Set up across operators"));
    shell.run(commands.split_once("lanternfold tenant sign").unwrap().0);
    let card = "tenant/cards/cell-0/17.toml";
    shell.run(&format!("cp {card} sound"));
    for (field, key) in [
        ("key", "0100000000000000000000000000000000000000000000000000000000000000"),
        ("key", "0200000000000000000000000000000000000000000000000000000000000000"),
    ] {
        shell.run(&format!("sed 's/^{field} = .*/{field} = \"{key}\"/' sound > {card}"));
        shell.refuses("tenant sign", 2, "17.toml has a");
    }
}

/// Enough padding would make every roster too long to send.
#[test]
fn a_card_whose_address_is_padded_with_spaces_is_refused_by_name() {
    let (mut shell, commands) = (Shell::new(), Shell::commands("Set up across operators"));
    shell.run(commands.split_once("lanternfold tenant sign").unwrap().0);
    shell.run(&format!("sed -i 's/^address = \"/&{}/' tenant/cards/cell-0/17.toml", " ".repeat(1000)));
    shell.refuses("tenant sign", 2, "17.toml lacks an address");
}

#[test]
fn expiry_and_revocation_reach_open_connections_and_outlast_a_restart() {
    let mut shell = Shell::with_library();
    shell.run("cp -a tenant backup; cp tenant/roster first; stop server-5");
    block_on(async {
        let name = Name::new("iqbal.txt").unwrap();
        let adas = [false, true].map(|direct| shell.client("ada.toml", Options { direct, ..Options::forgetful() }));
        shell.run("lanternfold tenant issue temp --for 15s -o temp.toml");
        let (temp, expired) =
            (shell.client("temp.toml", Options::forgetful()), tokio::time::sleep(Duration::from_secs(16)));
        for client in [&temp, &adas[0], &adas[1]] {
            assert_eq!(client.get(&name).await.unwrap().bytes.unwrap(), b"Dismissed.\n");
        }
        shell.prints("lanternfold tenant revoke ada", "in force on 41 of 42 nodes");
        expired.await;
        for (client, reason) in [(&temp, "expired"), (&adas[0], "revoked"), (&adas[1], "revoked")] {
            let outcome = client.get(&name).await;
            assert!(
                matches!(&outcome, Err(Error::NotAuthorised(why)) if why.to_string().contains(reason)),
                "{outcome:?}"
            );
        }
    });
    shell.run("start server-5; timeout 60 bash -c 'until cmp -s server-5/roster tenant/roster; do sleep 0.1; done'");
    shell.run("stop relay; start relay; lanternfold node wait relay; lanternfold --profile clerk.toml get iqbal.txt");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
    shell.refuses("node join relay first", 2, "is older");
    shell.refuses("tenant issue ada --key $KEY -o again", 2, "was revoked");
    shell.refuses("node join server-6 tenant/roster --genesis tenant/genesis", 2, "has begun already");

    // A folder from before the revocation signs another roster of the same version, which no node would take.
    shell.refuses("tenant --dir backup revoke clerk", 2, "a roster that this folder does not know of");
    shell.prints("cp relay/roster backup/published/; lanternfold tenant --dir backup revoke clerk", "Roster 3 is in");
    shell.refuses("--profile clerk.toml get iqbal.txt", 6, "revoked");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
}

#[test]
fn a_folder_that_has_lost_a_file_is_not_founded_anew() {
    let (mut shell, commands) = (Shell::new(), Shell::commands("Set up across operators"));
    shell.run(commands.split_once("for node in server-*").unwrap().0);
    shell.run("cp -a tenant whole; mv tenant/tenant.toml .");
    shell.refuses("tenant sign", 2, "restore it from your backup");
    shell.refuses("tenant init Another", 2, "restore it from your backup");
    shell.run("mv tenant.toml tenant/; rm tenant/published/*");
    shell.refuses("tenant sign", 2, "would found a second library");
    shell.run("cp whole/published/* tenant/published/; diff -r tenant whole");

    shell.run("rm server-0/keys.toml");
    shell.refuses("node init server-0 --library $LIBRARY --share 0 --operator A --address a:1", 2, "already holds");
}

/// Its versions can overtake the real ones, and would then undo whatever those changed.
#[test]
fn a_folder_from_an_old_backup_publishes_nothing_however_often_it_has_signed() {
    let mut shell = Shell::with_library();
    shell.run("cp -a tenant backup; lanternfold tenant revoke ada");
    shell.run("for name in One Two; do sed -i \"1s/.*/name = '$name'/\" backup/library.toml; lanternfold tenant --dir backup sign; done");
    shell.refuses("tenant --dir backup publish", 2, "a roster that this folder does not know of");
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
}

#[test]
fn long_documents_are_stored_at_once_and_fetched_once_the_tenant_allows_it() {
    let mut shell = Shell::with_library();
    shell.run("head -c 300000 /dev/urandom >cases/long");
    shell.run("lanternfold --profile clerk.toml put cases");
    shell.refuses("--profile clerk.toml get --long=4 long", 8, "allow-long-documents");
    shell.run("for step in allow-long-documents sign publish; do lanternfold tenant $step; done");
    shell.run("lanternfold --profile clerk.toml get --long=4 long | cmp - cases/long");
    shell.prints("lanternfold --profile registrar.toml export backup", "tenant allow-long-documents");
}

#[test]
fn a_share_that_does_not_exist_and_librarians_that_share_no_register_are_refused() {
    let mut shell = Shell::new();
    let setting_up = Shell::commands("Set up across operators");
    shell.run(setting_up.split("lanternfold tenant sign").next().unwrap());
    let init = "node init --library $LIBRARY --operator Q --address localhost:1";
    shell.refuses(&format!("{init} --share 40 server-40"), 2, "from 0 to 39");

    let etcd = "--etcd http://localhost:2379";
    shell.run(&format!("lanternfold {init} --librarian {etcd} b; cp b/card.toml tenant/cards/librarians/b.toml"));
    shell.refuses("tenant sign", 2, "keeps its register in a file of its own");
    shell.run(&format!("lanternfold {init}2 --librarian {etcd} a; cp a/card.toml tenant/cards/librarians/a.toml"));
    shell.run("lanternfold tenant sign");
}
