//! docs/disasters.md, and what a thief or a careless operator can do with what the tenant has signed.

use lanternfold_client::Options;
use lanternfold_node::settings::{read_roster, read_toml, write_toml};
use lanternfold_operations::operator::Card;
use lanternfold_operations::tenant::Invitation;
use lanternfold_protocol::messages::OfferRoster;
use lanternfold_protocol::trust::Profile;
use lanternfold_protocol::trust::encoding::decode;

use crate::block_on;
use crate::guide::{DISASTERS, Shell};
use crate::mistakes::small_library;

#[test]
fn the_guide_to_disasters_works_from_top_to_bottom() {
    let mut shell = Shell::with_library();
    let titles = DISASTERS.lines().filter_map(|line| line.strip_prefix("## "));
    let printed: String = titles.map(|title| shell.follow(title)).collect();
    for words in
        ["Roster 1000002 is in force on 42 of 42", "Roster 3000002 is", "writer \"clerk\"", "It changes nothing."]
    {
        assert!(printed.contains(words), "nothing said {words:?} in\n{printed}");
    }
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn the_root_key_takes_its_passphrase_and_a_new_one_takes_two_recovery_keys() {
    let mut shell = Shell::with_library();
    shell.prints("lanternfold tenant sign", "still holds recovery keys");
    shell.follow("Be ready");
    assert!(!shell.run("lanternfold tenant sign").contains("warning"));

    // It is a standard file, which can be opened without this program.
    shell.prints("openssl pkey -in tenant/tenant.toml -passin env:LANTERNFOLD_PASSPHRASE -noout -text_pub", "ED25519");
    shell.run("echo $LANTERNFOLD_PASSPHRASE >words; export LANTERNFOLD_PASSPHRASE=short");
    shell.refuses("tenant issue ben -o ben.toml", 2, "the passphrase is wrong");
    shell.refuses("tenant replace-root safe-1/key.toml safe-2/key.toml", 2, "12 characters or more");
    shell.run("export LANTERNFOLD_PASSPHRASE_FILE=words; lanternfold tenant issue ben -o ben.toml");

    shell.refuses("tenant replace-root safe-1/key.toml safe-1/key.toml", 2, "takes 2 different recovery keys");
    shell.run("cp -a safe-1 old-1; cp -a safe-2 old-2; cp -a tenant stale; rm tenant/tenant.toml");
    shell.follow("If a recovery key is lost or stolen");
    shell.refuses("tenant replace-root old-1/key.toml old-2/key.toml", 2, "and 0 were given");
    shell.refuses("tenant --dir stale replace-root --stolen old-1/key.toml old-2/key.toml", 2, "a later root key");
    shell.prints("lanternfold --profile ben.toml get iqbal.txt", "Dismissed.");
}

/// Bug 690. Whoever pastes a recipe does not stop at a refusal.
#[test]
fn replacing_the_recovery_keys_can_be_interrupted_and_repeated() {
    let mut shell = small_library(&["Be ready"]);
    let recipe = Shell::commands("If a recovery key is lost or stolen");
    let (replace, pasted) = (recipe.lines().next().unwrap(), format!("set +e\n{recipe}set -e"));
    // It ends just after it has written the new keys, since it cannot write the root key.
    shell.run("cp -a safe-1 old-1; cp -a safe-2 old-2; mv tenant/tenant.toml root; mkdir tenant/tenant.toml");
    shell.run(&format!("! {replace}; rmdir tenant/tenant.toml; mv root tenant/tenant.toml"));
    assert_eq!(shell.run("ls tenant-recovery | wc -l"), "3\n");
    let printed = shell.run(&pasted);
    shell.run("diff -r old-1 safe-1; diff -r old-2 safe-2");
    assert!(printed.contains("Keep the keys that you have"), "{printed}");
    let printed = shell.run("lanternfold tenant publish 2>&1");
    assert!(printed.contains("Keep the keys that you have"), "{printed}");

    // As if it had ended just after it filed the roster.
    shell.run(&format!(
        "rm -r tenant-recovery; {replace}; for n in 2 3; do mv tenant-recovery/$n.toml{{,.pending}}; done"
    ));
    shell.run(&pasted);
    shell
        .run("cmp old-1/key.toml safe-1/key.toml.~1~; lanternfold tenant replace-root safe-2/key.toml safe-3/key.toml");

    // The same, but finished with `publish`.
    shell.run(&format!("{replace}; for n in 1 2 3; do mv tenant-recovery/$n.toml{{,.pending}}; done"));
    shell.run("lanternfold tenant publish; lanternfold tenant replace-root tenant-recovery/{1,2}.toml");
}

#[test]
fn what_a_thief_of_the_root_key_signed_stops_counting_and_honest_people_go_on() {
    let mut shell = Shell::with_library();
    shell.follow("Be ready");
    shell.run(
        r#"stop server-7; cp -a tenant loot
        thief() { lanternfold tenant --dir loot "$@"; }
        thief issue mallory --role admin -o mallory.toml

        lanternfold node init own --library $LIBRARY --librarian --operator Mallory --address localhost:$((PORT + 95))
        thief revoke $(grep ^key librarian/card.toml | cut -d'"' -f2)
        cp own/card.toml loot/cards/librarians/a.toml; thief sign
        lanternfold node join own loot/roster; start own; thief publish
        lanternfold recover-register own; lanternfold node wait own
        echo Forged. >forged; lanternfold --profile clerk.toml put forged
        lanternfold --profile ada.toml get forged
        thief revoke ada
        lanternfold --profile mallory.toml get iqbal.txt"#,
    );
    shell.refuses("--profile ada.toml get iqbal.txt", 6, "revoked");
    shell.refuses("tenant replace-root safe-1/key.toml safe-2/key.toml", 2, "add --stolen");

    let recipe = Shell::commands("If the root key is stolen").replace("--stolen", "--stolen --readmit");
    shell.prints(&recipe, "+ librarian at localhost");
    // Readers go by the head of the thief's librarian until the second roster, and only until then.
    let library = Profile::load(shell.path("ada.toml")).unwrap().library;
    let librarians = |version: u64| {
        let roster = read_roster(&shell.path(&format!("tenant/published/roster-{version}")), &library).unwrap().1;
        Vec::from_iter(roster.librarians.iter().map(|librarian| roster.revoked.contains(&librarian.key)))
    };
    assert_eq!([1_000_001, 1_000_002].map(librarians), [vec![false, true], vec![false]]);
    shell.prints("start server-7; lanternfold node wait server-7", "with roster 1000002");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
    shell.refuses("--profile mallory.toml get iqbal.txt", 6, "root key was replaced");
    shell.run("thief issue again -o again.toml; ! thief revoke clerk");
    shell.refuses("--profile again.toml get --direct iqbal.txt", 6, "root key was replaced");
    // What it really committed stays, for the tenant to find.
    shell.run("lanternfold --profile clerk.toml rm forged");
}

#[test]
fn a_roster_that_was_signed_and_not_published_cannot_be_put_in_force() {
    let mut shell = Shell::with_library();
    shell.run("rm tenant/cards/relays/a.toml; lanternfold tenant sign");
    let draft = decode(&std::fs::read(shell.path("tenant/roster")).unwrap()).unwrap();
    let offer =
        async { shell.client("ada.toml", Options::forgetful()).members().servers[0].call(OfferRoster(draft)).await };
    assert!(block_on(offer).is_err_and(|refusal| refusal.to_string().contains("draft")));
    shell.refuses("profile update ada.toml tenant/roster", 2, "a draft");
    shell.refuses("node join server-1 tenant/roster", 2, "a draft");

    // Nor does it spread from a node that has it all the same.
    shell.run("stop server-1; cp tenant/roster server-1/roster; cp tenant/roster server-1/roster.given");
    shell.run("start server-1; lanternfold node wait server-1");
    shell.run("lanternfold --profile ada.toml status --direct");
    shell.run("sleep 2; for node in server-[02-9] server-??; do cmp $node/roster tenant/published/roster-1; done");
    shell.run("lanternfold tenant publish; cmp server-1/roster tenant/published/roster-2");
}

#[test]
fn only_a_card_that_was_made_with_its_invitation_is_enrolled() {
    let mut shell = Shell::new();
    shell.run(Shell::commands("Set up across operators").split_once("lanternfold tenant enrol").unwrap().0);
    shell.run(
        "sed -i s/localhost/elsewhere/ server-3/card.toml
        lanternfold node init stranger --library $LIBRARY --share 4 --operator 'Operator 4' --address a:1
        mv server-4 late",
    );
    shell.refuses("tenant enrol server-*/card.toml stranger/card.toml", 2, "server-3/card.toml: it was not made with");
    shell.refuses("tenant sign", 2, "lacks the cards of shares [3, 4]");
    shell.prints("lanternfold tenant enrol late/card.toml", "Waiting for share 3, from Operator 3.");

    // Whoever came first may have read the invitation on its way.
    shell.run("lanternfold node init second --invitation invitations/5.toml --address a:1");
    shell.refuses("tenant enrol second/card.toml", 2, "share 5 was used twice");
    shell.refuses("tenant sign", 2, "lacks the cards of shares [3, 5]");

    shell.run("grep '^[35] ' operators.txt >two; lanternfold tenant invite two -o anew");
    shell.refuses("tenant enrol server-5/card.toml", 2, "not made with the newest invitation");
    shell.run("for n in 3 5; do lanternfold node init new-$n --invitation anew/$n.toml --address a:$n; done");
    shell.prints("lanternfold tenant enrol new-*/card.toml", "Every invitation is answered");
    shell.run("lanternfold tenant sign");
}

#[test]
fn an_invitation_changes_nothing_once_its_server_is_in_the_roster() {
    let mut shell = Shell::new();
    shell.run(Shell::commands("Set up across operators").split_once("lanternfold tenant sign").unwrap().0);
    shell.run("lanternfold tenant sign; cp -a tenant/cards before");
    shell.run("lanternfold node init second --invitation invitations/5.toml --address a:1");
    shell.refuses("tenant enrol second/card.toml", 2, "share 5");
    shell.run("diff -r before tenant/cards");

    // The invitation also signs a card with the server's own key, and another address.
    let invitation: Invitation = read_toml(&shell.path("invitations/5.toml")).unwrap();
    let card: Card = read_toml(&shell.path("server-5/card.toml")).unwrap();
    write_toml(&shell.path("moved.toml"), &invitation.sign(Card { address: "a:1".into(), ..card })).unwrap();
    shell.refuses("tenant enrol moved.toml", 2, "share 5");
    shell.run("lanternfold tenant enrol server-*/card.toml; diff -r before tenant/cards");
    shell.prints("lanternfold tenant sign", "Roster 1 is in");
}

/// Of 9 servers, 1 may be replaced at a time, and a write takes 8.
#[test]
fn more_machines_are_lost_with_their_keys_than_two_rosters_can_replace() {
    let mut shell = small_library(&[]);
    shell.run("for node in server-*; do lanternfold node wait $node; done");
    shell.run("for node in server-{0..2}; do stop $node; rm -r $node; done");
    shell.run(
        r#"for share in 0 1 2; do
          lanternfold node init new-$share --library $LIBRARY --share $share --operator "Operator $share" --address localhost:$((PORT + 40 + share))
          cp new-$share/card.toml tenant/cards/cell-0/$share.toml; lanternfold tenant sign
          lanternfold node join new-$share tenant/roster; start new-$share
          until [[ $(lanternfold node wait new-$share --for 1s 2>&1) = *waiting* ]]; do :; done
          lanternfold tenant publish --gone; lanternfold node wait new-$share
        done
        lanternfold node wait relay; lanternfold node wait librarian"#,
    );
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}
