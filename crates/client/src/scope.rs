//! Which collection a client's names lie in.

use std::sync::Arc;

use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::keyring::{CollectionId, Keyring};

/// A collection by its title. A new member learns its number only with the keys, which may come during a call.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    title: Option<Arc<str>>,
    /// A new client reads everybody's collection without anybody having chosen that.
    pub is_chosen: bool,
}

impl Scope {
    pub fn new(title: Option<&str>) -> Self {
        Self { title: title.map(Into::into), is_chosen: true }
    }

    /// Without a title, a name stays in the collection that it has.
    pub fn apply(&self, keyring: &Keyring, name: &Name) -> Name {
        name.within(self.id(keyring).unwrap_or(name.collection()))
    }

    pub fn id(&self, keyring: &Keyring) -> Option<CollectionId> {
        // It takes as long with no title.
        let found = std::hint::black_box(keyring.find(self.title.as_deref().unwrap_or_default()));
        self.title.as_ref().map(|_| found.unwrap_or(CollectionId::NONE))
    }
}
