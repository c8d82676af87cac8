//! The parts of a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch by the recording machine's clock, or a span of them.
pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;

/// Everything one load generator saw.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub header: Header,
    /// What the library was filled with, for the names that were used. Other names started absent.
    pub generated: BTreeMap<String, Digest>,
    /// Those of them that were long.
    pub long: BTreeMap<String, Long>,
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    pub costs: Costs,
}

/// Whether a long retrieval has room for a long document.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Long {
    Fits,
    TooLong,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// Tells libraries apart: only histories of one library can be judged together.
    pub library: String,
    pub layout: Layout,
    /// Time zero of the load.
    pub start: Micros,
    pub seed: u64,
    /// The snapshot that the library was created with. It is 0 if nothing says what that held, as when it came from an export.
    pub generated_snapshot: u64,
    /// The library's snapshot before the load began.
    pub first_snapshot: u64,
    /// The generator started the library itself, so nobody else wrote to it or failed its nodes meanwhile.
    pub own_library: bool,
    /// How many generators shared the load.
    pub parts: u32,
    /// The library's size and settings, in words.
    pub setup: String,
    /// What the simulated clients had in common, in words.
    pub shared: String,
}

/// The shape of the library, as far as the promises depend on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// Server `i` holds share `i`.
    pub shares: usize,
    /// How many servers the library may lose.
    pub tolerated: usize,
    /// Any one of them is enough for writes.
    pub librarians: usize,
    /// Whether writes wait to settle. Two readers may then differ over a write that is not yet acknowledged.
    #[serde(default)]
    pub settles: bool,
}

/// Stands for a document's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] [u8; 16]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        let mut digest = [0; 16];
        blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut digest);
        Self(digest)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub client: u32,
    pub name: String,
    pub action: Action,
    /// When it was due. Waits count from here, so a generator that falls behind cannot flatter them.
    pub at: Micros,
    /// When it really began. Order is judged from here.
    pub called: Micros,
    pub returned: Micros,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Get,
    /// The same by a search's hint.
    GetHinted,
    /// A long retrieval, of as many slots as any document that is put can have.
    GetLong,
    /// The rounds of a search of the text.
    Search,
    Put(Digest),
    /// A put of a document that does not fit one slot.
    PutLong(Digest),
    Delete,
    /// Brings back what the client had read at snapshot `seen_at`. The library promises to keep that until `kept_until`.
    Restore {
        value: Digest,
        seen_at: u64,
        kept_until: Micros,
    },
    /// Deletes the document and all its earlier versions.
    Purge,
}

/// One entry of the library's own log of writes.
#[derive(Clone, Debug, PartialEq)]
pub struct LogLine {
    pub client: u32,
    pub name: String,
    pub deed: Deed,
    pub snapshot: u64,
}

/// A kind of write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    Put,
    Delete,
    Restore,
    Purge,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No `value` means that there was no such document.
    Read { snapshot: u64, value: Option<Digest> },
    /// The name held a long document, of which a plain retrieval brings no bytes.
    Long { snapshot: u64 },
    /// So many of a search's blocks differed from those that the index has.
    Searched { wrong_blocks: usize },
    /// `existed` says whether the name was there just before.
    Acknowledged { snapshot: u64, existed: bool },
    /// Turned down: a write that ends so must never show.
    Refused { why: Refusal, message: String },
    /// A restore found no such version, and changed nothing.
    NotKept,
    /// Any other error that says a write did not happen.
    Failed { message: String },
    /// A write that may or may not apply, now or later.
    Unknown { message: String },
    /// The generator gave up waiting.
    Stalled,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    Overload,
    /// The credential was over its rate limit.
    Throttled,
    Deadline,
    /// Too few nodes could be reached.
    Unavailable,
}

impl Operation {
    /// The snapshot that it read or was committed in.
    pub(crate) fn snapshot(&self) -> Option<u64> {
        match self.outcome {
            Outcome::Read { snapshot, .. } | Outcome::Long { snapshot } | Outcome::Acknowledged { snapshot, .. } => {
                Some(snapshot)
            }
            _ => None,
        }
    }

    /// Whether it is any kind of read.
    pub fn is_get(&self) -> bool {
        self.deed().is_none()
    }

    pub(crate) fn deed(&self) -> Option<Deed> {
        match self.action {
            Action::Get | Action::GetHinted | Action::GetLong | Action::Search => None,
            Action::Put(_) | Action::PutLong(_) => Some(Deed::Put),
            Action::Delete => Some(Deed::Delete),
            Action::Restore { .. } => Some(Deed::Restore),
            Action::Purge => Some(Deed::Purge),
        }
    }

    /// Whether it brought a result: a read, found or not, or an acknowledgment.
    pub fn is_answered(&self) -> bool {
        self.snapshot().is_some() || matches!(self.outcome, Outcome::Searched { .. })
    }

    pub fn is_acknowledged(&self) -> bool {
        matches!(self.outcome, Outcome::Acknowledged { .. })
    }

    /// A write that may have applied without saying so.
    pub(crate) fn is_in_doubt(&self) -> bool {
        !self.is_get() && matches!(self.outcome, Outcome::Unknown { .. } | Outcome::Stalled)
    }

    /// What it read or tried to write. `None` is an absent document.
    pub(crate) fn value(&self) -> Option<Digest> {
        match (self.action, &self.outcome) {
            (Action::Put(digest) | Action::PutLong(digest) | Action::Restore { value: digest, .. }, _) => Some(digest),
            (_, Outcome::Read { value, .. }) => *value,
            _ => None,
        }
    }
}

/// Something done to nodes. It took effect between `began` and `done`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<Node>,
    pub began: Micros,
    pub done: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Start,
    Pause,
    Resume,
    Cut,
    Heal,
    Wipe,
    /// Seen rather than done: the nodes were serving again after a start.
    Ready,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Node {
    Server(usize),
    Relay(usize),
    Librarian(usize),
    /// Its loss excuses no refusal of a read.
    Worker(usize),
}

/// What the load cost, from time zero until its last operation returned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// By role, for the processes that the generator could see.
    pub cpu_ms: BTreeMap<String, f64>,
    pub reader_sent_bytes: u64,
    pub reader_received_bytes: u64,
}
