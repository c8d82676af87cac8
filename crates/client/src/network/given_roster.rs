//! Finding the way back from a thief's roster, by asking the servers that the profile names.
//!
//! Whoever stole the root key can sign a roster of its own machines. Those will never mention its successor, and may
//! serve the device well. But the thief cannot change the profile.

use std::time::Duration;

use lanternfold_net::gather::quorum::{NO_LIMIT, first_of};
use lanternfold_protocol::Members;
use lanternfold_protocol::timing::{BEAT, LINK_PATIENCE, PIN_LIFETIME};
use lanternfold_protocol::trust::Cell;
use tokio::time::{Instant, timeout};

use super::NetworkHalf;
use super::second_opinion::ROSTER_CHECK_SPACING;

impl NetworkHalf {
    /// Before an operation. If so many servers are new that a pin could be made without five of the old, the pin would
    /// not show that a newer roster exists. If most relays are new and no pin has lately come, they could use up
    /// the operation's time.
    pub(super) async fn ask_given_servers_if_far_from_them(&self) {
        let (members, given) = (self.members(), self.membership.given());
        let scheme = members.roster.scheme;
        let is_far = |cell: &Cell| {
            let new = cell.servers.iter().filter(|server| !given.lists(server)).count();
            new > 0 && new + 2 * scheme.colluders >= scheme.pin_quorum()
        };
        let new_relays = members.roster.relays.iter().filter(|relay| !given.lists(relay)).count();
        let may_stall = 2 * new_relays > members.relays.len() && self.following.roster_age(&members) > PIN_LIFETIME;
        if may_stall || members.roster.cells.iter().any(is_far) {
            self.ask_given_servers(PIN_LIFETIME).await;
        }
    }

    /// After an operation under `members` has failed, perhaps for a thief's relays or librarians.
    /// Returns whether a newer roster came.
    pub(super) async fn finds_a_way_back(&self, members: &Members) -> bool {
        let given = self.membership.given();
        if members.peers().all(|peer| given.lists(&peer.node)) {
            return false;
        }
        self.ask_given_servers(ROSTER_CHECK_SPACING).await;
        self.members().roster.version > members.roster.version
    }

    async fn ask_given_servers(&self, spacing: Duration) {
        let mut asked = self.given_servers_asked.lock().await;
        if asked.is_some_and(|at| at.elapsed() < spacing) {
            return;
        }
        let given = self.membership.given();
        let servers: Vec<_> = given.servers().collect();
        let learn = |at: usize| self.membership.learn_from(servers[(self.options.home + at) % servers.len()]);
        let needed = given.roster.scheme.colluders + 1;
        _ = timeout(LINK_PATIENCE, first_of(servers.len(), needed, NO_LIMIT, |_, waited| waited > 2 * BEAT, learn))
            .await;
        *asked = Some(Instant::now());
    }
}
