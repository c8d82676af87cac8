use std::fmt;

use lanternfold_protocol::catalog::{Name, SnapshotId, Whereabouts};
use lanternfold_protocol::queries::LookUp;

/// Where a document lay at one snapshot. It is as secret as its name.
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
}

impl fmt::Debug for Hint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Hint(..)")
    }
}
