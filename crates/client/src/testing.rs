use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::Network;
use lanternfold_protocol::catalog::{Head, WriteId};

use crate::network::Marks;
use crate::state::{Mark, State};
use crate::threads::Threads;
use crate::{Change, Client, Error, Name, Options, Profile, Receipt};

/// What simulations and load generators need. In a real program it could leak a name or lose a write.
pub struct Testing<'a>(pub &'a Client);

impl Testing<'_> {
    /// A client over a network of the caller's, and all on the caller's runtime. The halves then share threads, so a peer
    /// with a real clock could time the decoding.
    pub fn open_over(profile: &Profile, options: Options, network: Arc<dyn Network>) -> Result<Client, Error> {
        Client::build(&profile.try_into()?, options, Threads::Simulated, network, Arc::default())
    }

    /// Another reader with a mark of its own, kept in memory, that shares this one's catalog and connections.
    pub fn another_device(self) -> Client {
        Client { marks: Marks::new(State::in_memory(), self.0.network.lineage.clone()).into(), ..self.0.clone() }
    }

    /// Leaves the device as if it had read at `head`, whether or not any library has that.
    pub async fn mark(self, head: Head) -> Result<(), Error> {
        self.0.network.state.keep_mark(&Mark { head, roster: self.0.members().roster.version }).await
    }

    /// Any change, under an id of the caller's that no other write may ever have.
    pub async fn change(self, id: WriteId, name: Name, change: Change) -> Result<Receipt, Error> {
        match change {
            Change::Put(upload) if upload.document.shelved().is_none() => self.0.store(id, name, upload).await,
            change => self.0.change_as(id, name, change, None).await,
        }
    }

    /// Likewise a put, or without a document a delete.
    pub async fn write(self, id: WriteId, name: Name, document: Option<Bytes>) -> Result<Receipt, Error> {
        let change = match document {
            Some(document) => Change::Put(self.0.pack(document).await?),
            None => Change::Delete,
        };
        self.change(id, name, change).await
    }
}
