//! What a write asks for. The librarian that takes a write and those that witness it come to the same by this one way.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Change, Details, EarlierDetails, Limits, Name, Person, Upload};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::messages::{Witness, Write};
use lanternfold_protocol::trust::{Digest, Roster, Seen};
use lanternfold_protocol::warrant::AnyWrite;

use crate::guessing;
use crate::seating::{Edit, Put};
use crate::text_index::IndexWrite;
use crate::wide::Long;

/// What a write asks for, checked and sealed.
#[allow(clippy::large_enum_variant, reason = "most are of documents")]
pub enum Subject {
    Document { by: Person, name: Name, edit: Edit, seen: Option<Seen> },
    Index(IndexWrite),
    GiveUp { by: Person, roots: Vec<Digest> },
}

impl Subject {
    pub fn new(
        roster: &Roster,
        keyring: &Keyring,
        Witness { write, by, unix_seconds, generation, .. }: Witness,
    ) -> Result<Self, Refusal> {
        // One of the two librarians has yet to hear of a change of keys.
        if generation != keyring.generation() {
            return Err(Refusal::OtherLibrarian);
        }
        let Write { id, name, change, seen, .. } = match write {
            AnyWrite::Document(write) => *write,
            AnyWrite::Index(write) => return IndexWrite::new(&roster.scheme, write.change).map(Self::Index),
        };
        let by = by.ok_or_else(|| Refusal::Denied("a write must come from a person".into()))?;
        let put = |upload: Upload| {
            let upload = upload.afresh(Limits::of(roster)).map_err(|unfit| Refusal::Invalid(unfit.to_string()))?;
            Put::new(&roster.scheme, keyring, id, &name, upload)
        };
        let edit = match change {
            Change::Delete => Edit::Delete,
            Change::Describe(details) => Edit::Describe(details),
            Change::Restore(entry) => Edit::Restore(entry),
            Change::Purge => Edit::Purge(Vec::new()),
            Change::PurgeAgain(marks) => Edit::Purge(marks),
            Change::PurgePart(portion) => Edit::PurgePart(portion),
            Change::RestoreMoved(entry) => Edit::RestoreMoved(entry),
            Change::Move(to) if to.name == name => return Err(Refusal::Invalid("it has that name already".into())),
            Change::Move(to) => Edit::Move(to),
            Change::GiveUp(roots) => return Ok(Self::GiveUp { by, roots }),
            Change::Put(mut upload) => {
                if let Some(heading) = upload.heading.take() {
                    upload.details = upload.details.or_guessed(&guessing::details(&heading, unix_seconds));
                }
                Edit::Put(put(upload)?)
            }
            Change::Reseal(least, _) if least > generation => return Err(Refusal::OtherLibrarian),
            Change::Reseal(_, None) => Edit::Reseal,
            Change::Reseal(_, Some(upload)) => {
                let mut put = put(Upload { details: Details::default(), earlier: EarlierDetails::Repeat, ..*upload })?;
                put.is_reseal = true;
                Edit::Put(put)
            }
        };
        Ok(Self::Document { by, name, edit, seen })
    }

    pub fn version_to_restore(&self) -> Option<u64> {
        match *self {
            Self::Document { edit: Edit::Restore(Some(entry)) | Edit::RestoreMoved(entry), .. } => Some(entry),
            _ => None,
        }
    }

    /// The names that it writes.
    pub fn names(&self) -> Vec<&Name> {
        match self {
            Self::Document { name, edit: Edit::Move(to), .. } => vec![name, &to.name],
            Self::Document { name, .. } => vec![name],
            _ => Vec::new(),
        }
    }

    /// The long document that it puts, if any.
    pub fn long(&self) -> Option<&Long> {
        if let Self::Document { edit: Edit::Put(put), .. } = self { put.long() } else { None }
    }

    /// What it adds to the stripes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Document { edit: Edit::Put(put), .. } => put.occupants().map(|one| one.entry.stored as usize).sum(),
            Self::Index(IndexWrite::Store { blocks, .. }) => blocks.iter().map(|block| block.len()).sum(),
            _ => 0,
        }
    }

    pub fn seen(&self) -> Option<Seen> {
        if let Self::Document { seen, .. } = self { *seen } else { None }
    }

    /// The name that it writes with no knowledge of its past, if any.
    pub fn unseen_name(&self) -> Option<&Name> {
        match self {
            Self::Document { edit: Edit::Move(to), .. } => to.is_unseen.then_some(&to.name),
            Self::Document { name, seen: Some(Seen { snapshot: Seen::NOTHING, .. }), .. } => Some(name),
            _ => None,
        }
    }

    pub fn roots_to_give_up(&self) -> Option<&[Digest]> {
        if let Self::GiveUp { roots, .. } = self { Some(roots) } else { None }
    }
}
