//! All that passes between the two halves of a reader. Nothing here depends on the name, except under encryption.
//!
//! ```text
//! network half ── Order: a pinned head, and the index and keys for it ────▶ secret half
//!              ◀── Sealed: queries that only the servers can open ─────────
//!              ── Received: the replies, unread ──────────────────────────▶
//! ```

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_net::gather::Gathered;
use lanternfold_protocol::catalog::{Head, Index, Limits, SnapshotId};
use lanternfold_protocol::messages::{Ask, Fold};
use lanternfold_protocol::trust::Mask;
use lanternfold_protocol::{Members, Refusal};
use lanternfold_scheme::{Query, Scheme};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// How many slots a retrieval fetches. Peers see it, so it is the caller's choice, and never follows from the name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Class {
    /// One slot.
    #[default]
    Plain = 1,
    /// A long retrieval at a quarter of the cost, which does not reach the longest documents.
    Four = 4,
    /// A long retrieval that has room for any document.
    Sixteen = 16,
}

/// What the secret half needs to make one set of queries.
pub struct Order {
    /// Which of the class's slots the queries are for.
    pub part: usize,
    pub head: Head,
    /// A copy of the index that covers `head`. It never changes, so reading it takes no lock.
    pub index: Arc<Index>,
    pub keys: SealingKeys,
}

/// The part of a roster that the secret half may use. It gives no way to the nodes.
pub struct SealingKeys(Arc<Members>);

/// One set of queries, for one slot.
pub struct Sealed {
    /// Tells the secret half, when it comes back, which set was answered.
    pub number: usize,
    /// One for each share.
    pub queries: Vec<Bytes>,
}

/// What came back for a retrieval, all of it from one snapshot.
pub struct Received {
    /// For each of the class's slots in order, the number of the set that was answered, and the replies.
    pub replies: Vec<(usize, Replies)>,
    /// When the network half was done with the retrieval.
    pub at: Instant,
}

/// The replies to one set of queries, by slice. Their shape has been checked, and nothing else.
pub enum Replies {
    Folds(Vec<Fold>),
    Answers(Vec<Answers>),
}

/// One slice's answers, and for each share the address of its server.
pub type Answers = (Gathered, Vec<(usize, String)>);

/// The network half's end of one retrieval's channel.
pub struct Sealer(mpsc::UnboundedSender<(Order, oneshot::Sender<Sealed>)>);

/// The secret half's end. It never holds more orders than there are sets of queries under way.
pub type Orders = mpsc::UnboundedReceiver<(Order, oneshot::Sender<Sealed>)>;

impl Class {
    /// The slots that it fetches.
    pub fn slots(self) -> usize {
        self as usize
    }

    /// The long retrieval of this many slots, if there is one.
    pub fn long(slots: usize) -> Option<Self> {
        [Self::Four, Self::Sixteen].into_iter().find(|class| class.slots() == slots)
    }
}

pub fn channel() -> (Sealer, Orders) {
    let (sender, orders) = mpsc::unbounded_channel();
    (Sealer(sender), orders)
}

impl Sealer {
    /// Has the secret half make queries from fresh randomness.
    pub async fn seal(&self, order: Order) -> Result<Sealed, Refusal> {
        let (reply, sealed) = oneshot::channel();
        _ = self.0.send((order, reply));
        sealed.await.map_err(|_| Refusal::Broken)
    }
}

impl SealingKeys {
    pub fn of(members: Arc<Members>) -> Self {
        Self(members)
    }

    pub fn scheme(&self) -> Scheme {
        self.0.roster.scheme
    }

    pub fn limits(&self) -> Limits {
        Limits::of(&self.0.roster)
    }

    /// Seals each share's query, and returns the masks that their answers will wear.
    pub fn seal(&self, snapshot: SnapshotId, queries: Vec<Query>) -> (Vec<Bytes>, Vec<Mask>) {
        Ask::seal(&self.0, snapshot, queries)
    }
}
