//! The servers or a backup, as what is [read openly](crate::Admin::read_openly).

use std::sync::Arc;

use lanternfold_net::gather::history::Source;
use lanternfold_net::gather::{read_row, read_stripe, read_volume};
use lanternfold_protocol::catalog::{Coded, Item, Seats, Stripe, WideRow};
use lanternfold_protocol::{Members, Refusal};

/// Where documents are read from, verified and still sealed.
#[async_trait::async_trait]
pub trait Contents: Send + Sync {
    /// The stripe that has this number.
    async fn stripe(&self, number: u32, stripe: Stripe) -> Result<Seats, Refusal>;

    /// One of the archive's volumes.
    async fn volume(&self, coded: Coded) -> Result<Vec<Item>, Refusal>;

    /// The stored bytes of each of a row's documents, or `None` for one that does not match its stub.
    async fn row(&self, row: Arc<WideRow>) -> Result<Vec<Option<Vec<u8>>>, Refusal>;
}

/// What stands in for the servers when a backup is restored.
pub trait AtRest: Contents {
    /// Its manifests and checkpoints.
    fn history(&self) -> &dyn Source;
}

#[async_trait::async_trait]
impl Contents for Members {
    async fn stripe(&self, _: u32, stripe: Stripe) -> Result<Seats, Refusal> {
        read_stripe(self, &stripe).await
    }

    async fn volume(&self, coded: Coded) -> Result<Vec<Item>, Refusal> {
        read_volume(self, &coded).await
    }

    async fn row(&self, row: Arc<WideRow>) -> Result<Vec<Option<Vec<u8>>>, Refusal> {
        read_row(self, &row).await
    }
}
