//! What the [fronts](crate::front) of one reader have in common, and where each is.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use lanternfold_client::apart::Apart;
use lanternfold_protocol::trust::{PublicKey, Role, Web};
use lanternfold_protocol::{LineClock, Members};
use serde::Deserialize;
use tokio::sync::Notify;

use crate::pace::Pace;
use crate::passes::Passes;
use crate::surroundings::Surroundings;

/// The part of `config.json` that says how to reach the nodes.
#[derive(Deserialize)]
pub struct Addresses {
    pub library: PublicKey,
    pub host: Option<String>,
    pub via: Option<String>,
}

pub struct Line {
    pub surroundings: Surroundings,
    pub addresses: Addresses,
    pub pace: Rc<Pace>,
    /// There are none behind a forwarder, which has a key of its own, or after signing out.
    pub passes: RefCell<Option<Rc<Passes>>>,
    /// Those of replies. They tell a slow link from a stalling node.
    pub received_bytes: Cell<u64>,
    pub clock: Arc<LineClock>,
    /// Is told whenever a request begins or ends.
    pub activity: Notify,
    /// What each node said last when it found the sign-in expired.
    pub expiries: RefCell<BTreeMap<PublicKey, String>>,
    /// Whose roster says where the fronts are now.
    pub client: OnceCell<Weak<Apart>>,
    /// As the configuration's roster has them.
    given: Web,
}

impl Line {
    pub fn new(surroundings: Surroundings, addresses: Addresses, given: Web, pace: Rc<Pace>) -> Self {
        let (passes, received_bytes, clock, activity, expiries, client) = Default::default();
        Self { surroundings, addresses, pace, passes, received_bytes, clock, activity, expiries, client, given }
    }

    /// The newest roster, unless the client has closed.
    pub fn members(&self) -> Option<Arc<Members>> {
        self.client.get()?.upgrade().map(|apart| apart.client().members())
    }

    /// The address of a relay's or librarian's front. The library's own key stands for a forwarder's relay.
    pub fn address_of(&self, node: PublicKey) -> Option<String> {
        let members = self.members()?;
        let web = match members.role_of(&node) {
            Some(Role::Server) => return None,
            Some(_) => &members.roster.web,
            None => &self.given,
        };
        match &self.addresses {
            Addresses { via: Some(via), library, .. } if node == *library => Some(format!("{via}direct")),
            Addresses { via: Some(via), .. } => Some(format!("{via}{node}")),
            Addresses { host: Some(host), .. } => web.fronts.contains_key(&node).then(|| format!("{host}{node}")),
            _ => web.fronts.get(&node).cloned(),
        }
    }

    /// Whether signing in again would end a denial that came with these words.
    pub fn is_expiry(&self, message: &str) -> bool {
        self.expiries.borrow().values().any(|why| message.ends_with(why))
    }
}
