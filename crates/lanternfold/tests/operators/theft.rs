//! A thief has a librarian's key.

use std::sync::Arc;

use futures::future::join_all;
use lanternfold_client::Options;
use lanternfold_net::transport::Dialer;
use lanternfold_node::settings::NodeSettings;
use lanternfold_protocol::Peer;
use lanternfold_protocol::catalog::{Commit, Head, Manifest};
use lanternfold_protocol::messages::Publish;

use crate::block_on;
use crate::guide::Shell;

/// Has every server store a head for a snapshot that does not exist, and that no real one will ever overtake.
fn forge_a_head(shell: &Shell) {
    let key = NodeSettings::load(&shell.path("librarian")).unwrap().load_keys().unwrap().signing;
    block_on(async {
        let members = shell.client("clerk.toml", Options::forgetful()).members();
        let manifest = Manifest::new(Commit { number: 1 << 60, roster: 1, ..Commit::default() });
        let (head, dialer) = (Head::sign(&members.library, &manifest, &key), Arc::new(Dialer::new(key, None)));
        let publish = async |server: &Arc<Peer>| {
            _ = Peer::new(server.node.clone(), dialer.clone()).call(Publish { head, is_settled: true }).await;
        };
        join_all(members.servers.iter().map(publish)).await;
    });
}

#[test]
fn servers_and_devices_that_stored_a_forged_head_recover_once_its_key_is_revoked() {
    let mut shell = Shell::with_library();
    forge_a_head(&shell);
    shell.run("! timeout 3 lanternfold --profile ada.toml get iqbal.txt");
    // Now no server has anything but its disk to tell it which snapshot was the last real one.
    shell.run("for node in server-*; do stop $node && start $node; done; stop relay; start relay");
    shell.run("until (lanternfold --profile clerk.toml status --direct >status || [ $? = 4 ]) && grep -q ^server status && ! grep -q down status; do :; done");

    shell.run(r#"lanternfold tenant revoke $(grep ^key librarian/card.toml | cut -d'"' -f2)"#);
    // They have all been restarted, and so serve again only once there is a librarian.
    // Revoking it a second time changes nothing, and the register is lost with the machine.
    let replace = Shell::commands("Replace a librarian");
    shell.run(
        &replace
            .replace("lanternfold recover-register", "lanternfold tenant declare-loss; lanternfold recover-register"),
    );
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
    shell.run("echo new >new; lanternfold --profile clerk.toml put new; lanternfold --profile ada.toml get new");
}

#[test]
fn the_guide_as_it_stands_undoes_a_forged_head_while_the_servers_run_on() {
    let mut shell = Shell::with_library();
    forge_a_head(&shell);
    shell.follow("Replace a librarian");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn a_forged_head_is_not_written_into_the_register() {
    let mut shell = Shell::with_library();
    shell.run("cp librarian/data/register before");
    forge_a_head(&shell);
    shell.refuses("recover-register librarian", 4, "revoke");
    shell.run("cmp librarian/data/register before");
}
