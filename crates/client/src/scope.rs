//! Which collection a client's names lie in.

use std::sync::Arc;

use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::keyring::{CollectionId, Keyring, NoKey};

use crate::{Client, Error};

/// A collection by its title. A new member learns its number only with the keys, which may come during a call.
#[derive(Clone, Default)]
pub(crate) struct Scope(Option<Arc<str>>);

impl Client {
    /// A client that reads, lists and writes in the collection with this title, and whose searches cover that one and
    /// everybody's. It shares all else with this one, and making it sends nothing.
    ///
    /// Peers cannot tell which collection is read. So the reads of somebody who is no member go out like any others, and
    /// only then end in [`Error::NotAuthorised`].
    pub fn collection(&self, title: &str) -> Self {
        Self { scope: Scope::new(Some(title)), ..self.clone() }
    }

    /// The same for everybody's collection, which is where a new client begins.
    pub fn everybodys(&self) -> Self {
        Self { scope: Scope::default(), ..self.clone() }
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
        if self.scope() == CollectionId::NONE { Err(NoKey::NotAMember.into()) } else { Ok(()) }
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

impl Scope {
    pub fn new(title: Option<&str>) -> Self {
        Self(title.map(Into::into))
    }

    /// Without a title, a name stays in the collection that it has.
    pub fn apply(&self, keyring: &Keyring, name: &Name) -> Name {
        name.within(self.id(keyring).unwrap_or(name.collection()))
    }

    fn id(&self, keyring: &Keyring) -> Option<CollectionId> {
        // It takes as long with no title.
        let found = std::hint::black_box(keyring.find(self.0.as_deref().unwrap_or_default()));
        self.0.as_ref().map(|_| found.unwrap_or(CollectionId::NONE))
    }
}
