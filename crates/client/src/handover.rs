//! All that passes between the two halves of a reader. Nothing here depends on the name, except under encryption.
//!
//! ```text
//! network half ── Order: a pinned head, and the index and keys for it ────▶ secret half
//!              ◀── Sealed: queries that only the servers can open ─────────
//!              ── Received: the replies, unread ──────────────────────────▶
//! ```

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_catalog::{Head, Index, SnapshotId};
use lanternfold_gather::Gathered;
use lanternfold_protocol::messages::{Ask, Fold};
use lanternfold_protocol::{Fleet, Refusal};
use lanternfold_scheme::{Query, Scheme};
use lanternfold_trust::Mask;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// What the secret half needs to make one attempt's queries.
pub struct Order {
    pub head: Head,
    /// A copy of the index that covers `head`. It never changes, so reading it takes no lock.
    pub index: Arc<Index>,
    pub keys: SealingKeys,
}

/// The part of a roster that the secret half may use. It gives no way to the nodes.
pub struct SealingKeys(Arc<Fleet>);

/// One attempt's queries.
pub struct Sealed {
    /// Tells the secret half, when it comes back, which attempt was answered.
    pub attempt: usize,
    /// For each slot that is fetched, one query for each share.
    pub sets: Vec<Vec<Bytes>>,
}

/// What came back for one attempt.
pub struct Received {
    pub attempt: usize,
    /// One for each set of queries.
    pub replies: Vec<Replies>,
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

/// The secret half's end. It never holds more orders than there are attempts under way.
pub type Orders = mpsc::UnboundedReceiver<(Order, oneshot::Sender<Sealed>)>;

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
    pub fn of(fleet: Arc<Fleet>) -> Self {
        Self(fleet)
    }

    pub fn scheme(&self) -> Scheme {
        self.0.roster.scheme
    }

    /// Seals each share's query, and returns the masks that their answers will wear.
    pub fn seal(&self, snapshot: SnapshotId, queries: Vec<Query>) -> (Vec<Bytes>, Vec<Mask>) {
        Ask::seal(&self.0, snapshot, queries)
    }
}
