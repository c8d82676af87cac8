//! Libraries for trying and testing, in which one person makes every key. `up` starts a [local] one, filled with
//! [generated] documents.

#![warn(missing_docs)]

#[macro_use(eprintln)]
extern crate lanternfold_node;

pub mod generated;
pub mod local;
mod profiles;
mod shape;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_node::settings::{NodeKeys, NodeSettings};
use lanternfold_protocol::keyring::Vault;
use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster, Share, SigningKey};
use lanternfold_scheme::Scheme;

pub use crate::profiles::hand_out;
pub use crate::shape::{Servers, Shape};

/// For a node whose own files are in `nodes/NAME/` of the library's folder.
pub fn node_settings(library: PublicKey, role: Role, index: usize, listen: SocketAddr) -> NodeSettings {
    NodeSettings { data: Path::new("../..").join(data_folder(role, index)), ..NodeSettings::new(library, listen) }
}

/// Within the library's folder. A librarian's only data is the register, which they share.
fn data_folder(role: Role, index: usize) -> PathBuf {
    Path::new("data").join(if role == Role::Librarian { "register".into() } else { format!("{role}-{index:02}") })
}

/// Makes keys for nodes at these addresses, and their roster.
pub fn enlist(name: &str, scheme: Scheme, nodes: &[(Role, String)]) -> (Roster, Vec<NodeKeys>) {
    let keys: Vec<NodeKeys> = nodes.iter().map(|_| NodeKeys { signing: SigningKey::generate() }).collect();
    let listed = |wanted: Role| -> Vec<Node> {
        let of_role = nodes.iter().zip(&keys).filter(|((role, _), _)| *role == wanted);
        of_role.map(|((_, address), keys)| Node { address: address.clone(), key: keys.signing.public() }).collect()
    };
    let roster = Roster {
        name: name.into(),
        version: 1,
        test: true,
        scheme,
        shares: vec![Share::run_by("the tester"); scheme.servers],
        servers: listed(Role::Server),
        relays: listed(Role::Relay),
        librarians: listed(Role::Librarian),
        ..Roster::default()
    };
    (roster, keys)
}

/// Brings the keys of a roster up to date with the rest of it, or gives a first roster its keys. Returns them, opened.
pub fn rekey(roster: &mut Roster, root: &SigningKey, credentials: &[PublicKey]) -> Result<Vault> {
    profiles::vault(roster, root)?.lock(roster, root, credentials)?;
    Ok(roster.keys.open(root)?)
}

#[cfg(test)]
mod tests {
    use lanternfold_node::membership;
    use lanternfold_node::settings::write_binary;
    use lanternfold_protocol::messages::GetStatus;
    use lanternfold_protocol::trust::Signed;
    use lanternfold_scheme::Settings;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn only_a_test_librarys_node_dials_from_its_loopback_address() {
        for test in [true, false] {
            let (folder, relay) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
            let mut nodes: Vec<_> = (0..40).map(|share| (Role::Server, format!("server-{share}:1"))).collect();
            nodes.extend([
                (Role::Relay, relay.local_addr().unwrap().to_string()),
                (Role::Librarian, "librarian:1".into()),
            ]);
            let (mut roster, keys) = enlist("Dialling", Settings::default().try_into().unwrap(), &nodes);
            roster.shares.iter_mut().enumerate().for_each(|(at, share)| share.operator = format!("operator {at}"));
            let tenant = SigningKey::generate();
            let own = NodeSettings::new(tenant.public(), "127.0.0.2:1".parse().unwrap());
            let settings = NodeSettings { roster: folder.path().join("roster"), ..own };
            write_binary(&settings.roster, &Signed::new(&Roster { test, ..roster }, &tenant)).unwrap();

            let members = membership(&settings, &keys[0]).unwrap().members();
            tokio::spawn(async move { members.relays[0].call(GetStatus).await });
            let source = relay.accept().await.unwrap().1;
            assert_eq!(source.ip() == settings.listen.ip(), test);
        }
    }
}
