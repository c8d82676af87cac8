//! Folders that another user or another command has a claim on.

use lanternfold_client::Profile;
use lanternfold_node::settings::read_roster;

use crate::guide::Shell;

/// The unit runs a node as a user of its own, and its operator runs commands as root.
#[test]
fn what_root_writes_into_a_nodes_folder_is_its_owners() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("only root can lock a node out in this way");
    }
    let mut shell = Shell::new();
    shell.follow("Set up across operators");
    shell.run(
        "stop relay; stop librarian; stop server-0; rm -r relay/data librarian/data server-0/data
        chown -R 65534:65534 relay librarian server-0
        lanternfold node join relay tenant/roster
        lanternfold node join server-0 tenant/roster --genesis tenant/genesis
        for try in $(seq 20); do lanternfold recover-register librarian && break; done; test -s librarian/data/register",
    );
    assert_eq!(shell.run("find relay librarian server-0 ! -uid 65534"), "");
}

#[test]
fn a_card_with_a_persons_key_is_refused_and_blocks_no_revocation() {
    let mut shell = Shell::new();
    shell.follow("Set up across operators");
    shell.run(
        r#"lanternfold tenant issue mallory --role writer -o mallory.toml
        CARD=$(grep -rl "$(grep ^key server-7/card.toml)" tenant/cards); cp $CARD card.before
        sed -i "s/^key = .*/$(grep ^key tenant/issued.toml)/" $CARD"#,
    );
    shell.refuses("tenant sign", 2, "was issued to \"mallory\"");

    // As if the roster had been signed first.
    shell.run("mv tenant/issued.toml .; lanternfold tenant sign; lanternfold tenant publish; mv issued.toml tenant");
    shell.run("lanternfold tenant revoke mallory");
    shell.refuses("--profile mallory.toml ls", 6, "revoked");
}

#[test]
fn someone_who_was_revoked_by_subject_stays_out_when_the_provider_moves() {
    let mut shell = Shell::new();
    shell.follow("Set up across operators");
    shell.run(
        r#"cat >tenant/sign-in.toml <<END
issuer = "https://login.quillmarsh.example"
client_id = "lanternfold"
scope = "openid"
roles_claim = "roles"
readers = ["caseworker"]
writers = ["clerk"]
retrievals_per_second = 10
END
        lanternfold tenant sign; lanternfold tenant publish; lanternfold tenant revoke --subject dora
        lanternfold tenant issue keeper --role admin -o keeper.toml
        sed -i s/login/accounts/ tenant/sign-in.toml; lanternfold tenant sign; lanternfold tenant publish"#,
    );
    let profile = Profile::load(shell.path("keeper.toml")).unwrap();
    let roster = read_roster(&shell.path("tenant/roster"), &profile.library).unwrap().1;
    let sign_in = roster.web.sign_in.unwrap();
    assert!(!roster.is_draft && sign_in.issuer.contains("accounts"));
    assert!(roster.revoked.contains(&sign_in.person("dora")) && !roster.revoked.contains(&sign_in.person("clara")));
}
