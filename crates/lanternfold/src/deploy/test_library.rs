//! What a test library on one machine and one on many have in common: one person makes every key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_protocol::trust::{
    Cell, Credential, Node, Profile, PublicKey, Role, Roster, Share, Signed, SigningKey,
};
use lanternfold_scheme::Scheme;

use crate::deploy::generated::Generated;
use crate::deploy::settings::{NodeKeys, NodeSettings, write};

impl NodeSettings {
    /// For a node whose own files are in `nodes/NAME/` of the library's folder.
    pub(crate) fn in_test_library(library: PublicKey, role: Role, index: usize, listen: SocketAddr) -> Self {
        Self { data: Path::new("../..").join(data_folder(role, index)), ..Self::new(library, listen) }
    }
}

/// Within the library's folder. A librarian's only data is the register, which they share.
pub fn data_folder(role: Role, index: usize) -> PathBuf {
    Path::new("data").join(if role == Role::Librarian { "register".into() } else { format!("{role}-{index:02}") })
}

/// Makes keys for nodes at these addresses, and their roster. The servers come cell after cell.
pub fn enlist(name: &str, scheme: Scheme, nodes: &[(Role, String)]) -> (Roster, Vec<NodeKeys>) {
    let keys: Vec<NodeKeys> = nodes.iter().map(|_| NodeKeys { signing: SigningKey::generate() }).collect();
    let listed = |wanted: Role| -> Vec<Node> {
        let of_role = nodes.iter().zip(&keys).filter(|((role, _), _)| *role == wanted);
        of_role.map(|((_, address), keys)| Node { address: address.clone(), key: keys.signing.public() }).collect()
    };
    let cell = |(id, servers): (usize, &[Node])| Cell {
        id: id as u32,
        slice: id % scheme.slices,
        since: 1,
        servers: servers.to_vec(),
    };
    let roster = Roster {
        name: name.into(),
        version: 1,
        test: true,
        long_documents: false,
        settling_ms: 0,
        keeping: Default::default(),
        scheme,
        shares: vec![Share { operator: "the tester".into(), keys_since: 0 }; scheme.servers],
        cells: listed(Role::Server).chunks(scheme.servers).enumerate().map(cell).collect(),
        relays: listed(Role::Relay),
        librarians: listed(Role::Librarian),
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        web: Default::default(),
    };
    (roster, keys)
}

/// Signs the roster, and writes a profile for each role into `dir`.
pub fn hand_out(dir: &Path, tenant: &SigningKey, roster: &Roster, generated: Generated) -> Result<Signed<Roster>> {
    roster.validate()?;
    let signed = Signed::new(roster, tenant);
    for role in [Role::Reader, Role::Writer, Role::Admin] {
        let secret_key = SigningKey::generate();
        // One profile stands in for a whole tenant's people here, so it is hardly limited.
        let credential = Credential {
            charters: Default::default(),
            holder: format!("test {role}"),
            key: secret_key.public(),
            role,
            expires_unix_seconds: u64::MAX,
            retrievals_per_second: 100_000,
        };
        let (credential, generated) = (Signed::new(&credential, tenant), Some(generated.to_string()));
        let profile = Profile { library: tenant.public(), secret_key, generated, credential, roster: signed.clone() };
        write(&dir.join(format!("{role}.toml")), profile.to_toml().as_bytes())?;
    }
    Ok(signed)
}
