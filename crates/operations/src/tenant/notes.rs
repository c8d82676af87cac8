//! What the tenant's folder remembers from one command to the next, beside its rosters.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use lanternfold_node::settings::{read_toml, write_toml};
use lanternfold_protocol::trust::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use super::{Exposed, ROSTER, Tenant};

const FILE: &str = "notes.toml";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Notes {
    /// When the file `roster` came to be, as of the last time that a command wrote it. No copy keeps that.
    stamp: Option<String>,
    /// From this version on, the filed rosters have not been seen on enough servers.
    pub unconfirmed_from: Option<u64>,
    /// Hashes of the undone and overruled rosters that a new root key has taken over from.
    pub absorbed: BTreeSet<Digest>,
    /// The keys that are revoked only because such rosters revoked them.
    pub inherited: BTreeSet<PublicKey>,
    /// When the last roster was filed.
    pub filed_unix_seconds: Option<u64>,
    /// The snapshot by which the `exposed` documents were sealed afresh, if only the index of their text is left.
    pub resealed_by: Option<u64>,
    pub exposed: Exposed,
    /// The snapshot by which each collection was last sealed afresh. A loss may give that up.
    pub closed: BTreeMap<String, u64>,
}

impl Tenant {
    /// Dates the first roster of a folder that takes over from another.
    pub fn date_roster(&self, filed: SystemTime) -> Result<()> {
        self.note(|notes| notes.filed_unix_seconds = filed.duration_since(UNIX_EPOCH).ok().map(|age| age.as_secs()))
    }

    /// Damage must not hold up a revocation, and without notes every command is only more careful.
    pub(super) fn notes(&self) -> Notes {
        read_toml(&self.dir.join(FILE)).unwrap_or_default()
    }

    pub(super) fn note(&self, change: impl FnOnce(&mut Notes)) -> Result<()> {
        let before = self.notes();
        let mut notes = before.clone();
        change(&mut notes);
        if notes == before { Ok(()) } else { write_toml(&self.dir.join(FILE), &notes) }
    }

    /// Whether the folder has been copied or restored since it last began an era. Its original may then have handed out the
    /// very keys that it would derive next. A test library's folder begins without notes, and has no original.
    pub(super) fn is_a_copy(&self) -> bool {
        self.notes().stamp.map_or(self.charters.last().is_some(), |noted| Some(noted) != self.stamp())
    }

    pub(super) fn note_as_original(&self) -> Result<()> {
        self.note(|notes| notes.stamp = self.stamp())
    }

    fn stamp(&self) -> Option<String> {
        let file = self.dir.join(ROSTER).metadata().ok()?;
        #[cfg(unix)]
        let made = (std::os::unix::fs::MetadataExt::ctime(&file), std::os::unix::fs::MetadataExt::ctime_nsec(&file));
        #[cfg(not(unix))]
        let made = file.created().ok()?;
        Some(format!("{made:?}"))
    }
}
