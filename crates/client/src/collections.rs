//! Choosing a collection.

use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::keyring::CollectionId;

use crate::scope::Scope;
use crate::{Client, Error, Mistake};

impl Client {
    /// A client that reads, lists and writes in the collection with this title, and whose searches cover that one and
    /// everybody's. It shares all else with this one, and making it sends nothing.
    ///
    /// Peers cannot tell which collection is read. So the reads of somebody who is no member go out like any others, and
    /// only then end in [`Error::NotAuthorised`].
    pub fn collection(&self, title: &str) -> Self {
        Self { scope: Scope::new(Some(title)), ..self.clone() }
    }

    /// The same for everybody's collection. A new client reads that one too, but a member of any other must choose before
    /// she writes: see [`Mistake::NoDestination`].
    pub fn everybodys(&self) -> Self {
        Self { scope: Scope::new(None), ..self.clone() }
    }

    /// Fails if the device already knows that this client's writes would end in [`Mistake::NoDestination`]. The librarian
    /// decides that, so this only spares work.
    pub async fn require_destination(&self) -> Result<(), Error> {
        let is_lacking = || !self.scope.is_chosen && self.can_write() && self.network.is_a_member();
        // She may have left since.
        if is_lacking()
            && let Err(error @ Error::NotAuthorised(_)) = self.refresh().await
        {
            return Err(error);
        }
        if is_lacking() { Err(Mistake::NoDestination.into()) } else { Ok(()) }
    }

    /// The titles of this person's collections, as of the last retrieval or refresh. Sends nothing.
    pub fn collections(&self) -> Vec<String> {
        self.keyring().collections().map(|(_, title)| title.into()).collect()
    }

    /// The number of this client's collection as of then, or [`CollectionId::NONE`] for somebody who is no member.
    pub fn scope(&self) -> CollectionId {
        self.scope.id(&self.keyring()).unwrap_or_default()
    }

    /// Fails for somebody who is no member, as of then. Asking before a retrieval would show peers the answer.
    pub fn require_member(&self) -> Result<(), Error> {
        if self.scope() == CollectionId::NONE { Err(self.keyring().lack().into()) } else { Ok(()) }
    }

    /// `name` within this client's collection, for what is not private. If the device does not know that collection, it
    /// first asks whether the person has become a member.
    pub async fn scoped(&self, name: Name) -> Result<Name, Error> {
        if self.scope() == CollectionId::NONE {
            self.refresh().await?;
        }
        self.require_member().map(|()| self.scope.apply(&self.keyring(), &name))
    }
}
