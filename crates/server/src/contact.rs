//! Telling whether this server is cut off, so that commits could go on without its hearing of them.
//!
//! Each commit is on all but a few servers. So whoever hears from as many others has it, or hears from one that has.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::quorum::first_of;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::{LINK_PATIENCE, USUAL_CALL};
use lanternfold_protocol::{Members, Peer};
use tokio::time::{sleep, timeout};

use crate::Server;

impl Server {
    pub(crate) fn is_cut_off(&self, members: &Members) -> bool {
        self.has_heard_too_few(members, 2 * LINK_PATIENCE)
    }

    /// Gossip asks one peer at a time, and may meet many in a row that are silent. Then this asks others, in good time.
    pub(crate) async fn keep_in_touch(&self) {
        loop {
            sleep(USUAL_CALL).await;
            let members = self.members();
            if self.has_heard_too_few(&members, LINK_PATIENCE) {
                let mut peers = Vec::from_iter(self.others(&members));
                peers.sort_by_cached_key(|peer| (peer.health().is_doubtful(), peer.health().unheard));
                let ask = |at: usize| peers[at].call(GetStatus);
                let enough = first_of(peers.len(), self.scheme.silent, None, |_, waited| waited > USUAL_CALL, ask);
                _ = timeout(LINK_PATIENCE, enough).await;
            }
        }
    }

    fn has_heard_too_few(&self, members: &Members, within: Duration) -> bool {
        // One that shuts it out tells it nothing.
        let heard = self.others(members).filter(|peer| peer.health().unheard < within && !peer.denies());
        let needed = self.scheme.silent;
        heard.take(needed).count() < needed && members.role_of(&self.key.public()).is_some()
    }

    fn others<'a>(&self, members: &'a Members) -> impl Iterator<Item = &'a Arc<Peer>> + use<'a> {
        let me = self.key.public();
        members.servers.iter().filter(move |peer| peer.node.key != me)
    }
}
