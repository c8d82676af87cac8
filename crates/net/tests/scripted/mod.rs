//! A library whose servers are links that a test makes.

use std::sync::Arc;

use lanternfold_protocol::trust::{Node, Roster, Share, Signed, SigningKey};
use lanternfold_protocol::{Link, Members, Membership, Network};
use lanternfold_scheme::{Scheme, Settings};

struct Links(Vec<Arc<dyn Link>>);

impl Network for Links {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.0[node.address.parse::<usize>().expect("an address is a share")].clone()
    }
}

pub fn scheme() -> Scheme {
    Settings { slot_bytes: 600, ..Settings::default() }.try_into().expect("the settings are valid")
}

pub fn members(tenant: &SigningKey, servers: Vec<Arc<dyn Link>>) -> Arc<Members> {
    let node = |at: usize| Node { address: at.to_string(), key: SigningKey::generate().public() };
    let roster = Roster {
        name: "Scripted".into(),
        version: 1,
        test: true,
        long_documents: false,
        settling_ms: 0,
        keeping: Default::default(),
        scheme: scheme(),
        shares: (0..40).map(|_| Share::run_by("one")).collect(),
        servers: (0..40).map(node).collect(),
        relays: Vec::new(),
        librarians: vec![node(40)],
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        epochs: Vec::new(),
        keeps_checking: false,
        annex: Default::default(),
        keys: Default::default(),
        web: Default::default(),
    };
    let membership =
        Membership::new(tenant.public(), Signed::new(&roster, tenant), Arc::new(Links(servers)), |_| Ok(()));
    membership.expect("the roster is valid").members()
}
