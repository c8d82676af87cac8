//! The two calls that a server makes to a worker.

use std::time::Duration;

use bytes::Bytes;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::shared;
use lanternfold_scheme::{Scheme, Widths};
use serde::{Deserialize, Serialize};

/// A worker that has had no [`Update`] for this long drops all that it holds, some of which may have been erased since.
pub const LEASE: Duration = Duration::from_secs(60);

/// What a worker is sent.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// The reply is a [`Report`].
    Update(Update),
    /// The reply is [`Summed`].
    Sum(Sum),
}

/// The next step by which a worker follows its server. One that is sent again does nothing. A worker that has missed a
/// step, as by a restart, says that it is missing, and the server begins a new session.
#[derive(Serialize, Deserialize)]
pub struct Update {
    /// Drawn at random.
    pub session: u64,
    /// From 0, which empties the worker.
    pub step: u64,
    /// All that it is to hold.
    pub holdings: Vec<Changes>,
}

/// What changes in one *holding*, which is one part of every piece. What is dropped goes first.
#[derive(Default, Serialize, Deserialize)]
pub struct Changes {
    /// Names the holding.
    pub holding: u64,
    /// Whether its pieces are those of wide rows, and not of documents.
    pub is_shelf: bool,
    /// The lanes of each piece.
    pub lanes: usize,
    /// The most bytes that the part has of a lane.
    pub width: usize,
    /// About how large the holding will be.
    pub bytes: usize,
    /// The roots of pieces that no view has any more.
    pub dropped_pieces: Vec<Digest>,
    /// Views that no query will name.
    pub dropped_views: Vec<u64>,
    /// New pieces' roots, and the part of their lanes.
    pub pieces: Vec<(Digest, Bytes)>,
    /// New views.
    pub views: Vec<NewView>,
}

/// A view, by how it differs from another.
#[derive(Serialize, Deserialize)]
pub struct NewView {
    /// Names the view.
    pub id: u64,
    /// The other, unless that is the empty one.
    pub base: Option<u64>,
    /// How many stripes it has.
    pub stripes: usize,
    /// Each stripe that differs, and the root of its piece.
    pub differences: Vec<(usize, Option<Digest>)>,
}

/// How a worker is doing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Report {
    /// The most memory that it may use, if that is known.
    pub memory_bytes: Option<u64>,
    /// How long a query that came now would take.
    pub turn: Duration,
    /// About how many queries a second it can answer, if it can tell.
    pub capacity: Option<f64>,
    /// How often its graphics card has failed.
    pub card_faults: u64,
}

/// Asks for one part of some of a query's sums. The worker scans, unless it still has the totals of that query.
#[derive(Serialize, Deserialize)]
pub struct Sum {
    /// Which part.
    pub holding: u64,
    /// Which snapshot.
    pub view: u64,
    /// Queries are numbered as they come.
    pub query: u64,
    /// How to expand factors, and to make sums.
    pub scheme: Scheme,
    /// What each piece is multiplied by.
    pub coefficients: Coefficients,
    /// The sums that are wanted.
    pub widths: Widths,
    /// Earlier queries of which no more will be.
    pub finished: Vec<u64>,
}

/// Those of one query.
#[derive(Clone, Serialize, Deserialize)]
pub enum Coefficients {
    /// For documents.
    Factors {
        /// How many stripes they span.
        stripes: usize,
        /// The finished query.
        factors: Bytes,
    },
    /// For a shelf. Each is a [run](lanternfold_server::scan::RUN)'s number, and its first places' coefficients,
    /// the lanes end to end.
    Runs(Vec<(usize, Bytes)>),
}

/// One part of some sums.
#[derive(Serialize, Deserialize)]
pub struct Summed {
    /// As in a [`Report`].
    pub turn: Duration,
    /// How long it had this one.
    pub took_micros: u32,
    /// End to end, the widest first.
    #[serde(deserialize_with = "shared")]
    pub sums: Bytes,
}

impl Changes {
    /// Whether the holding stays as it is.
    pub fn is_empty(&self) -> bool {
        self.dropped_pieces.len() + self.dropped_views.len() + self.pieces.len() + self.views.len() == 0
    }
}
