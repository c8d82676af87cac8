//! Folders that another user or another command has a claim on.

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
