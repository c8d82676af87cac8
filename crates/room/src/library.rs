//! All that the reading room asks of a library.

use async_trait::async_trait;
use bytes::Bytes;
use serde::Serialize;

use crate::problem::Problem;

/// A library as one reader sees it. The asynchronous methods use the network, and the others never do.
#[async_trait]
pub trait Library: Send + Sync + 'static {
    /// The snapshot of the local catalog, if there is one yet.
    fn snapshot(&self) -> Option<u64>;
    /// Calls `each` with every name of the local catalog in order, and with its document's length.
    fn list(&self, each: &mut dyn FnMut(&str, u64));
    fn holds(&self, name: &str) -> bool;
    fn download(&self) -> Download;
    fn can_write(&self) -> bool;
    fn slot_bytes(&self) -> usize;

    async fn refresh(&self) -> Result<(), Problem>;
    async fn status(&self) -> Status;
    /// Exactly one private retrieval, whether or not the name exists.
    async fn get(&self, name: &str) -> Result<Retrieved, Problem>;
    async fn put(&self, name: &str, bytes: Bytes) -> Result<Receipt, Problem>;
    async fn delete(&self, name: &str) -> Result<Receipt, Problem>;
}

/// How far the latest download of the catalog has come.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Download {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

pub struct Retrieved {
    pub snapshot: u64,
    pub bytes: Option<Vec<u8>>,
}

#[derive(Serialize)]
pub struct Receipt {
    pub snapshot: u64,
    pub existed: bool,
}

#[derive(Clone, Serialize)]
pub struct Status {
    /// The newest that any node reported.
    pub snapshot: Option<u64>,
    pub shares: usize,
    pub shares_needed: usize,
    pub shares_up: usize,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Serialize)]
pub struct Node {
    pub role: Role,
    pub index: usize,
    pub share: Option<usize>,
    pub address: String,
    pub state: NodeState,
    pub snapshot: Option<u64>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Server,
    Relay,
    Librarian,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    CatchingUp,
    Down,
}
