//! What passes between a server and a scan that runs on other machines, and so needs no shard in this one's memory.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::{Query, Scheme, Widths};

use crate::scan::View;

/// A scan on other machines.
pub trait Elsewhere<P>: Send + Sync {
    /// Takes a finished query over so many stripes of `view`. The work begins when sums are asked for.
    fn begin(self: Arc<Self>, view: Arc<View<P>>, scheme: Scheme, query: Query, stripes: usize) -> Arc<dyn FarLanes>;

    /// The same for one range of a long read, if it holds any of the `needed` pieces.
    /// There are `coefficients` for each kind of row, each lane and each row.
    fn begin_range(
        self: Arc<Self>,
        scheme: Scheme,
        needed: &Arc<[Needed]>,
        coefficients: &[Vec<Vec<u8>>; 2],
    ) -> Option<FarAndRest>;
}

/// A range's totals over the pieces that are held elsewhere, and the other pieces.
pub type FarAndRest = (Arc<dyn FarLanes>, Arc<[Needed]>);

/// One stripe that a range takes in.
#[derive(Clone, Copy)]
pub struct Needed {
    /// See [`Range::rows`](lanternfold_protocol::ranges::Range::rows).
    pub kind: usize,
    /// Among the rows of that kind.
    pub row: usize,
    /// Its piece.
    pub root: Digest,
}

/// A piece of a wide row that is worth holding in memory.
#[derive(Clone, Copy)]
pub struct WidePiece {
    /// Which piece.
    pub root: Digest,
    /// The one range that takes it in, unless several do.
    pub range: Option<u16>,
    /// About how long it is.
    pub length: usize,
}

/// One query's total for each lane, which stays where it was made.
#[async_trait::async_trait]
pub trait FarLanes: Send + Sync {
    /// As [`Scheme::sums`]. They have been checked. Dropping the future ends the work.
    async fn sums(self: Arc<Self>, widths: Widths) -> Result<Vec<u8>, Refusal>;
}

/// A piece, as far as it is known without its bytes.
pub trait Stored {
    /// A name that no other bytes have.
    fn root(&self) -> Digest;

    /// The length of all its lanes.
    fn length(&self) -> usize;
}

/// Where the pieces' bytes are.
#[async_trait::async_trait]
pub trait Shard: Send + Sync {
    /// A piece's lanes, end to end and verified, unless they cannot be had just now.
    async fn read(&self, root: Digest) -> Option<Bytes>;

    /// The pieces that are here of the rows which the shorter long reads cover, the oldest first.
    async fn wide_pieces(&self) -> Vec<WidePiece>;

    /// As [`Self::read`], for one of those.
    async fn read_wide(&self, root: Digest) -> Option<Bytes>;

    /// Frees the memory that pieces take. Views that are made from now on cannot be scanned here.
    fn leave_on_disk(&self);

    /// Returns once all whole views can be scanned here again.
    async fn bring_to_memory(&self);
}

impl Stored for WidePiece {
    fn root(&self) -> Digest {
        self.root
    }

    fn length(&self) -> usize {
        self.length
    }
}
