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

    /// Frees the memory that pieces take. Views that are made from now on cannot be scanned here.
    fn leave_on_disk(&self);

    /// Returns once all whole views can be scanned here again.
    async fn bring_to_memory(&self);
}
