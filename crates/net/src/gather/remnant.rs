//! The heads that are left, when so many servers have none that [`newest_head`](super::newest_head) would wait for ever.

use futures::future::join_all;
use lanternfold_protocol::Members;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::runtime::timeout;
use lanternfold_protocol::timing::LARGE_CALL;
use lanternfold_protocol::trust::PublicKey;
use lanternfold_scheme::Scheme;

use super::heads::newest_without_fork;

/// What the servers say that reply at once.
pub struct Remnant {
    scheme: Scheme,
    /// The valid ones.
    pub heads: Vec<Head>,
    headless: usize,
    /// Counts whoever asked, if that is a server.
    heard: usize,
}

impl Remnant {
    /// Asks every server but `me`.
    pub async fn gather(members: &Members, me: &PublicKey) -> Self {
        let others = members.servers.iter().filter(|peer| peer.node.key != *me);
        let calls = Vec::from_iter(others.map(|peer| timeout(LARGE_CALL, peer.call(GetStatus))));
        let unasked = members.servers.len() - calls.len();
        let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten().map(|status| status.head));
        let heads = Vec::from_iter(replies.iter().flatten().copied().filter(|head| members.verify(head).is_ok()));
        let headless = replies.iter().filter(|head| head.is_none()).count();
        Self { scheme: members.roster.scheme, heard: heads.len() + headless + unasked, heads, headless }
    }

    /// Whether a write quorum was heard, and too many of them have no head for a server to find a quorum that has.
    pub fn is_all_there_is(&self) -> bool {
        self.heard >= self.scheme.write_quorum() && self.scheme.servers - self.headless <= self.scheme.pin_quorum()
    }

    /// Whether those with heads are enough to rebuild the rest.
    pub fn can_rebuild(&self) -> bool {
        self.heads.len() >= self.scheme.seats
    }

    /// It may be stale.
    pub fn newest(&self) -> Option<Head> {
        newest_without_fork(&self.heads).ok()
    }
}
