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
