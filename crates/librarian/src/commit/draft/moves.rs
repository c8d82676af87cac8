//! Giving a document another name. Its record opens for one name alone, so it is read back and sealed anew.
//!
//! A long one keeps its row if that is its own, and its key may stay. Otherwise it is read too, and gets a new key and a new row.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Destination, Limits, Lodger, Name, NameTag, Person, Version, WriteId};
use lanternfold_protocol::keyring::Generation;
use lanternfold_protocol::messages::Choices;
use lanternfold_protocol::trust::Seen;
use lanternfold_protocol::{Refusal, offload};

use super::Draft;
use crate::archiving::Written;
use crate::seating::{Edit, Put};
use crate::subject::Subject;
use crate::wide;

/// A commit reads no further row once it has read so many wide stripes.
const STRIPES_READ: usize = 16;

/// What the moves of one commit have read.
#[derive(Default)]
pub(super) struct Moving {
    /// The documents of rows. Those that share one often move together.
    stored: BTreeMap<Lodger, Bytes>,
    stripes: usize,
    /// The end of the log.
    written: Option<Written>,
}

impl Draft<'_> {
    /// Whether this write must wait, since it may read or code one more row.
    pub(super) fn has_moved_enough_for(&self, subject: &Subject) -> bool {
        let is_long = |name: &Name| self.plan.catalog().get(name).is_some_and(|entry| entry.is_long());
        let may_be_long = match subject {
            Subject::Document { edit: Edit::Move(_), .. } => subject.names().into_iter().any(is_long),
            Subject::Document { edit: Edit::RestoreMoved(_), .. } => true,
            _ => false,
        };
        may_be_long && (self.moving.stripes >= STRIPES_READ || !self.plan.wide.has_room_for(None))
    }

    /// Returns whether the document has the new name now. The outer error ends the whole commit.
    pub(super) async fn move_to(
        &mut self,
        choices: &Choices,
        id: WriteId,
        by: &Person,
        from: &Name,
        to: &Destination,
        seen: Option<Seen>,
    ) -> Result<Result<bool, Refusal>, Refusal> {
        let Some(old) = self.plan.standing(from) else { return Ok(Ok(self.is_a_repeat(from, &to.name).await)) };
        if let Err(refusal) = self.deeds.check_move(&self.plan, &old, to, seen) {
            return Ok(Err(refusal));
        }
        self.sources.read(self.members, &self.parent.seating, self.stripe_cache, old.occupants().collect()).await?;
        Ok(self.move_what_was_read(choices, id, by, &old, to).await.map(|()| true))
    }

    async fn move_what_was_read(
        &mut self,
        choices: &Choices,
        id: WriteId,
        by: &Person,
        old: &Put,
        to: &Destination,
    ) -> Result<(), Refusal> {
        let (from, rows) = (old.name(), self.plan.catalog().wide());
        let barred_by = Vec::from_iter(to.is_one_of_many.then(|| NameTag::of(&self.keyring, &to.name, false)));
        self.check_purges(&barred_by, &to.name).await?;
        if to.is_unseen {
            self.require_unused(&to.name)?;
        }
        let is_long = old.occupants().any(|occupant| occupant.entry.is_long());
        let lodger = is_long.then(|| rows.standing(self.keyring.tag(from))).flatten();
        let sharer = if is_long { self.sharer_of_its_row(old.tag(), from).await } else { None };
        // Another collection must not share a key with this one, and a removed member may have that of an earlier generation.
        let may_stay = |&lodger: &Lodger| {
            from.collection() == to.name.collection()
                && sharer.is_none()
                && Generation::of(&lodger.seat()) == Some(self.keyring.generation())
                && rows.holder_of(lodger).is_some_and(|(id, row)| {
                    !row.is_shared()
                        && !self.plan.wide.has_lost(id)
                        && !row.roots.iter().any(|root| choices.scarce.contains(root))
                })
        };
        let staying = lodger.filter(may_stay);
        let stored = if is_long && staying.is_none() { Some(self.stored_bytes(lodger).await?) } else { None };
        let version = old.to_version(|occupant| self.sources.document_of(occupant));
        let new = self.sealed_for(&to.name, id, version, stored).await?;
        let renamed = staying.zip(new.long().map(|long| long.lodger));
        self.deeds.move_to(&mut self.plan, by, from, new, sharer)?;
        renamed.into_iter().for_each(|(old, new)| self.plan.wide.rename(old, new));
        if to.is_one_of_many {
            self.deeds.purges.keep_what_was_read();
        }
        Ok(())
    }

    /// As [`Self::write`], for a version that another name had.
    pub(super) async fn restore_moved(
        &mut self,
        id: WriteId,
        by: &Person,
        name: &Name,
        entry: u64,
        seen: Option<Seen>,
    ) -> Result<bool, Refusal> {
        let old = self.deeds.kept(entry)?;
        let stored = if let Some(long) = old.long() { Some(self.stored_bytes(Some(long.lodger)).await?) } else { None };
        let new = self.sealed_for(name, id, old.to_version(|it| it.document.clone()), stored).await?;
        self.write(&[], by, name, &Edit::Restored(entry, new), seen).await
    }

    async fn sealed_for(
        &mut self,
        name: &Name,
        id: WriteId,
        version: Version,
        stored: Option<Bytes>,
    ) -> Result<Put, Refusal> {
        let (limits, keyring, name) = (Limits::of(&self.members.roster), self.keyring.clone(), name.clone());
        offload(move || Put::moved(limits, &keyring, &id.0, (version, stored.map(Vec::from)), &name)).await
    }

    async fn stored_bytes(&mut self, lodger: Option<Lodger>) -> Result<Bytes, Refusal> {
        let unreadable = |why| Refusal::Unavailable(format!("the long document cannot be read: {why}"));
        let lodger = lodger.ok_or(Refusal::Missing)?;
        if !self.moving.stored.contains_key(&lodger) {
            let (id, row) = self.plan.catalog().wide().holder_of(lodger).ok_or(Refusal::Missing)?;
            self.moving.stripes += row.roots.len();
            self.moving.stored.extend(wide::read(self.members, vec![(id, row.clone())]).await.map_err(unreadable)?);
        }
        self.moving.stored.remove(&lodger).ok_or(Refusal::Missing)
    }

    /// So a writer who does not know what became of a move can send it again, and be told that it is done.
    async fn is_a_repeat(&mut self, from: &Name, to: &Name) -> bool {
        if self.plan.has(to) && self.moving.written.is_none() {
            let written = self.archivist.written_since(self.members, &self.keyring, self.plan.catalog(), Some(0));
            self.moving.written = Some(written.await);
        }
        self.plan.has(to) && self.moving.written.as_ref().is_some_and(|written| written.has_moved(from, to))
    }
}
