//! Which versions this program speaks and reads. docs/protocol.md has the rules for raising them.
//!
//! Three things change apart. Two ends settle a [wire](Versions::wire) version for each connection. A server's
//! [folder](Versions::folder) is nobody's business but its own. What the whole library shares is in the one
//! [`FORMAT`](crate::trust::encoding::FORMAT).

use std::fmt;

use serde::{Deserialize, Serialize};

/// A run of versions, with both ends included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first version of the range.
    pub oldest: u8,
    /// The last, which is included.
    pub newest: u8,
}

/// Two ends that have no wire version in common. Its encoding never changes, since every version must understand it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the node speaks wire version {node} and its caller {caller}, so {} must upgrade",
    if node.newest < caller.oldest { "the node's operator" } else { "the caller" }
)]
pub struct Incompatible {
    /// What the called end speaks.
    pub node: Versions,
    /// The versions that its caller speaks.
    pub caller: Versions,
}

impl Versions {
    /// Of the frames and messages. Operators can upgrade in turn between two releases that share one.
    pub fn wire() -> Self {
        Self::only(11)
    }

    /// Of a server's files. It reads them all, and writes the newest.
    pub fn folder() -> Self {
        Self::only(5)
    }

    /// The run of one version.
    pub fn only(version: u8) -> Self {
        Self { oldest: version, newest: version }
    }

    /// Whether `version` is among them.
    pub fn contains(self, version: u8) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { oldest, newest } = self;
        f.pad(&if oldest == newest { oldest.to_string() } else { format!("{oldest}-{newest}") })
    }
}
