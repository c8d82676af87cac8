use std::fmt;

use lanternfold_protocol::catalog::{Name, SnapshotId, Whereabouts};
use lanternfold_protocol::queries::LookUp;
use lanternfold_protocol::trust::encoding::{Malformed, decode};

/// Where a document lay at one snapshot, or that it was absent. It is as secret as its name.
#[derive(Clone)]
pub struct Hint {
    pub(crate) name: Name,
    pub(crate) located: Located,
}

/// The snapshot, and the whereabouts of the document and of its text.
pub(crate) type Located = (SnapshotId, [Whereabouts; 2]);

impl Hint {
    /// The most names that [`Client::locate`](crate::Client::locate) takes.
    pub const MOST: usize = LookUp::Results.documents();

    /// The document's.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// Whether the library had it then. Peers see a retrieval that is left out, so never skip one for this.
    pub fn exists(&self) -> bool {
        self.located.1[0].exists()
    }

    /// Whether the name had been given other bytes or details since that snapshot of a large library.
    pub fn is_redescribed_since(&self, snapshot: u64) -> bool {
        self.redescribed_at() > snapshot
    }

    /// The last snapshot that had done so, or 0.
    pub fn redescribed_at(&self) -> u64 {
        let (now, [own, _]) = self.located;
        own.redescribed_at(now.number)
    }

    /// The one for `name` that another worker has posted.
    #[doc(hidden)]
    pub fn posted(name: Name, [snapshot, rest]: &[Vec<u8>; 2]) -> Result<Self, Malformed> {
        Ok(Self { name, located: (decode(snapshot)?, decode(rest)?) })
    }
}

impl fmt::Debug for Hint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Hint(..)")
    }
}
