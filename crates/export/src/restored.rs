//! The members and the settings that come out of a backup, and that a plain export lacks.

use std::path::Path;

use anyhow::Result;
use lanternfold_protocol::keyring::{CollectionId, Collections, Member, Right};
use lanternfold_protocol::trust::{HolderTag, PublicKey, Roster, SignIn};
use serde::{Deserialize, Serialize};

use crate::Export;
use crate::lists::Lists;

/// What a library that is founded with a restored backup takes on, beside its [`Heritage`](crate::Heritage).
#[derive(Clone, Serialize, Deserialize)]
pub struct Restored {
    /// Whether it handed out long documents.
    pub long_documents: bool,
    /// The provider that people signed in through.
    pub sign_in: Option<SignIn>,
    /// The holders that were revoked by name, as its roster had them.
    pub dismissed: Vec<(HolderTag, u32)>,
    rights: Vec<(CollectionId, Member, Right)>,
    /// Whose the members' keys are.
    holders: Vec<(PublicKey, HolderTag)>,
}

impl Restored {
    /// Of the library that had this roster, and these members.
    pub fn of(roster: &Roster, collections: &Collections) -> Self {
        Self {
            long_documents: roster.long_documents,
            sign_in: roster.web.sign_in.clone(),
            dismissed: roster.annex.dismissed.clone().into_iter().collect(),
            rights: collections.rights().map(|(id, member, right)| (id, member.clone(), right)).collect(),
            holders: collections.holders().collect(),
        }
    }

    /// Gives the members their rights in a library that has the export's collections.
    pub fn add_members(&self, collections: &mut Collections) -> Result<()> {
        self.rights.iter().try_for_each(|(id, member, right)| collections.add(*id, member.clone(), *right))?;
        self.holders.iter().for_each(|&(key, holder)| collections.note_holder(key, holder));
        Ok(())
    }
}

impl Export {
    /// What the export in `dir` has of that, if it came out of a backup and has a sound cover.
    pub fn restored_in(dir: &Path) -> Option<Restored> {
        Lists::of(dir).cover().ok()?.restored
    }
}
