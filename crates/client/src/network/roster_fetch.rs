//! Getting a newer roster over a line that may be long or slow.
//!
//! Operations wait for a roster only briefly, or each liar could hold them up. So a call goes on when its caller has left,
//! and the next try finds the roster there. A long roster is downloaded from one node at a time, since copies that share
//! a slow line would all be late. Nothing here depends on a name.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use lanternfold_protocol::runtime::{sleep, spawn, timeout};
use lanternfold_protocol::timing::{LINK_PATIENCE, SEND_LIMIT, SLOWEST_LINE};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Membership, Network, Peer, Refusal};
use parking_lot::Mutex;
use tokio::sync::oneshot;

type Download = Shared<BoxFuture<'static, Result<(), Refusal>>>;

pub struct RosterFetch {
    common: Arc<Common>,
    /// Dropping it ends the calls, and with them their hold on the connections.
    _open: oneshot::Sender<()>,
}

struct Common {
    membership: Arc<Membership>,
    network: Arc<dyn Network>,
    closed: Shared<BoxFuture<'static, ()>>,
    /// From each node that has said that it has a long roster, until that is over.
    downloads: Mutex<BTreeMap<PublicKey, Download>>,
    /// Held by the download whose turn it is.
    line: tokio::sync::Mutex<()>,
}

impl RosterFetch {
    pub fn new(membership: Arc<Membership>, network: Arc<dyn Network>) -> Self {
        let ((_open, closed), (downloads, line)) = (oneshot::channel(), Default::default());
        Self {
            common: Arc::new(Common {
                membership,
                network,
                closed: closed.map(drop).boxed().shared(),
                downloads,
                line,
            }),
            _open,
        }
    }

    /// Takes `peer`'s roster if that is newer, also if this future is dropped.
    pub async fn learn_from(&self, peer: &Peer) -> Result<(), Refusal> {
        let (common, members) = (self.common.clone(), self.common.membership.members());
        let known = members.peers().chain(common.membership.given().peers()).find(|known| known.node == peer.node);
        let peer = known.ok_or(Refusal::Retired)?.clone();
        let learn = async move {
            match timeout(LINK_PATIENCE, common.membership.ask(&peer, true)).await.unwrap_or(Err(Refusal::Broken)) {
                Err(Refusal::Changed) => common.download(peer).await,
                outcome => outcome,
            }
        };
        self.common.detached(learn).await
    }

    /// Goes on with `work` if the future is dropped, for as long as the client is open.
    pub fn detached(
        &self,
        work: impl Future<Output = Result<(), Refusal>> + Send + 'static,
    ) -> BoxFuture<'static, Result<(), Refusal>> {
        self.common.detached(work)
    }

    /// Waits for a long roster if more nodes than can lie have said that there is one.
    pub async fn until_here_if_certain(&self) {
        let (members, downloads) = (self.common.membership.members(), self.common.downloads.lock().clone());
        if downloads.len() > members.roster.scheme.colluders {
            tokio::select! {
                biased;
                () = self.common.membership.until_replaced(&members) => {}
                _ = join_all(downloads.into_values()) => {}
            }
        }
    }
}

impl Common {
    fn download(self: &Arc<Self>, peer: Arc<Peer>) -> Download {
        let (common, key) = (self.clone(), peer.node.key);
        let download = async move {
            let _turn = tokio::select! {
                biased;
                turn = common.line.lock() => Some(turn),
                _ = timeout(SEND_LIMIT, common.until_the_line_is_idle()) => None,
            };
            let outcome = timeout(2 * SEND_LIMIT, common.membership.ask(&peer, false)).await;
            common.downloads.lock().remove(&key);
            outcome.unwrap_or(Err(Refusal::Broken))
        };
        self.downloads.lock().entry(key).or_insert_with(|| self.detached(download).shared()).clone()
    }

    /// Then the node whose turn it is drips, or sends nothing.
    async fn until_the_line_is_idle(&self) {
        let received = || self.network.received_bytes().unwrap_or(0);
        loop {
            let before = received();
            sleep(LINK_PATIENCE).await;
            if received() - before < SLOWEST_LINE * LINK_PATIENCE.as_secs() {
                return;
            }
        }
    }

    fn detached(
        &self,
        work: impl Future<Output = Result<(), Refusal>> + Send + 'static,
    ) -> BoxFuture<'static, Result<(), Refusal>> {
        let closed = self.closed.clone();
        let task = spawn(async move {
            tokio::select! {
                biased;
                () = closed => Err(Refusal::Broken),
                outcome = work => outcome,
            }
        });
        task.map(|outcome| outcome.unwrap_or(Err(Refusal::Broken))).boxed()
    }
}
