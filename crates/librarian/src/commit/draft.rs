//! A commit as a function of its parent, its writes and some [`Choices`].
//!
//! The librarian that proposes a commit and the one that countersigns it both run this, and must come to the same bytes. So
//! it reads no clock and draws nothing, and all that it fetches is named by a hash in the parent.

mod moves;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternfold_protocol::catalog::{Commit, MAX_STRIPES, Name, NameTag, Person, Splice, WriteId};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::messages::Choices;
use lanternfold_protocol::trust::{Digest, Seen};
use lanternfold_protocol::{Members, Refusal};

use self::moves::Moving;
use super::Current;
use super::reuse::Reuse;
use crate::archiving::{Archivist, Deeds};
use crate::delivery::Parcel;
use crate::losses::Losses;
use crate::seating::{Edit, Put, SeatingPlan, content_marks};
use crate::stripes::{self, Sources, StripeCache};
use crate::subject::Subject;
use crate::{checkpoints, text_index, wide};

/// Bounds a commit's memory, and the wait of the writes behind it.
const STRIPES_IN_A_COMMIT: usize = 24;
/// Each may take the reading of a volume.
const MOST_VERSIONS_COMPARED: usize = 32;
const MOST_VOLUMES_COMPARED: usize = 32;
/// Half of the tags that a manifest may list.
const MOST_PURGED: usize = 2048;

/// A commit in the making.
pub(super) struct Draft<'a> {
    members: &'a Arc<Members>,
    keyring: Arc<Keyring>,
    parent: &'a Current,
    stripe_cache: &'a mut StripeCache,
    archivist: &'a Archivist,
    room_bytes: usize,
    plan: SeatingPlan<'a>,
    deeds: Deeds,
    sources: Sources,
    applied: Vec<(WriteId, bool)>,
    pub turned_down: Vec<WriteId>,
    /// Those of the applied writes, even if they changed nothing.
    names: BTreeSet<Name>,
    moving: Moving,
    /// Of the names whose writers have seen [nothing](Seen::NOTHING), those that have had documents.
    used: Result<BTreeSet<Name>, Refusal>,
    /// Whether it moves documents out of sparse stripes, erases unused blocks, or closes up a region.
    tidied: bool,
}

/// A commit that nobody has signed or stored yet.
pub(super) struct Drafted {
    pub commit: Commit,
    /// Of each stripe and volume.
    pub pieces: Vec<Parcel>,
    /// As in [`Draft`], or whether it erases purged versions.
    pub tidied: bool,
}

impl<'a> Draft<'a> {
    /// Reads what any of these `subjects` needs of the archive, and plans what comes before the writes.
    pub async fn begin(
        members: &'a Arc<Members>,
        keyring: Arc<Keyring>,
        parent: &'a Current,
        stripe_cache: &'a mut StripeCache,
        archivist: &'a Archivist,
        choices: &Choices,
        subjects: &[&Subject],
    ) -> Self {
        let (seating, catalog) = (&parent.seating, &parent.seating.catalog);
        let wanted = subjects.iter().filter_map(|subject| subject.version_to_restore()).collect();
        let fetched = archivist.fetch(members, &keyring, catalog.archive(), wanted).await;
        let oldest_seen = subjects.iter().filter_map(|subject| Some(subject.seen()?.snapshot)).min();
        let written = archivist.written_since(members, &keyring, catalog, oldest_seen).await;

        let unseen = subjects.iter().filter_map(|subject| subject.unseen_name()).collect();
        let used = archivist.used_among(members, &keyring, catalog.archive(), unseen).await;

        let (mut plan, room_bytes) = (seating.plan(), choices.room_bytes);
        plan.avoid(&choices.avoided);

        let is_half_full = |plan: &SeatingPlan| is_half_full(plan) || 2 * coded_bytes(members, plan) >= room_bytes;
        // Before the writes, or an import that fills every commit would keep removed words in the library while it lasts.
        let has_erased = choices.housekeeping && text_index::erase_unused(&mut plan, is_half_full);
        let mut deeds =
            Deeds::new(catalog.archive(), &parent.manifest.archive, members.roster.keeping, fetched, written);
        if !deeds.purges.are_all_known() {
            archivist.read_ahead(false, members, &keyring, catalog.archive());
        }
        if choices.is_cautious {
            deeds.purges.leave_the_log_unread();
        }
        Self {
            members,
            keyring,
            parent,
            stripe_cache,
            archivist,
            room_bytes,
            plan,
            deeds,
            sources: Sources::new(seating.scheme),
            applied: Vec::new(),
            turned_down: Vec::new(),
            names: BTreeSet::new(),
            moving: Moving::default(),
            used,
            tidied: has_erased,
        }
    }

    /// Asks the servers for [`Choices::scarce`].
    pub async fn scarce(&self, subjects: &[&Subject]) -> Result<Vec<Digest>, Refusal> {
        let (seating, mut reused) = (&self.parent.seating, Vec::new());
        for subject in subjects {
            let Subject::Document { name, edit, .. } = subject else { continue };
            if let Edit::Move(_) = edit {
                reused.push(Reuse::of_moving(seating, name));
            }
            reused.push(Reuse::of_storing(seating, self.deeds.put_of(edit)));
            if let Edit::Put(put) = edit {
                let left = self.plan.rival_of(put).filter(|rival| put.leaves(rival));
                reused.extend(left.map(|rival| Reuse::of_leaving(seating, &rival)));
            }
        }
        Reuse::scarce(self.members, &reused).await
    }

    /// Whether this write must wait for a later commit.
    pub fn must_wait(&self, id: WriteId, subject: &Subject) -> bool {
        let takes_no_stripe = self.plan.rows.len() >= STRIPES_IN_A_COMMIT
            || !self.applied.is_empty() && coded_bytes(self.members, &self.plan) >= self.room_bytes;
        self.plan.names.len() >= Choices::MOST_WRITES
            || takes_no_stripe && !adds_no_stripe(&self.plan, subject)
            || self.deeds.displaced_slots() >= Choices::MOST_WRITES
            || self.applied.len() + self.turned_down.len() >= Choices::MOST_WRITES
            // To compare a put with what is there reads a stripe, and may write none.
            || self.sources.count() >= 2 * STRIPES_IN_A_COMMIT
            || self.has(id)
            || self.deeds.purged.len() >= MOST_PURGED
            || subject.names().into_iter().any(|name| self.has_a_write_of(name))
            || self.has_moved_enough_for(subject)
            || matches!(subject, Subject::Document { name, edit, .. } if self.plan.is_too_wide_for(name, edit))
            || subject.version_to_restore().is_some_and(|entry| !self.deeds.has_fetched(entry))
    }

    /// A receipt's snapshot stands for its writer's version, so a commit has one write of a name. A PDF's writes its text too.
    fn has_a_write_of(&self, name: &Name) -> bool {
        self.names.contains(name) || [name.of_pdf(), name.of_text()].iter().flatten().any(|it| self.names.contains(it))
    }

    /// Whether it applies this write, or turns it down.
    pub fn has(&self, id: WriteId) -> bool {
        self.applied.iter().any(|&(other, _)| other == id) || self.turned_down.contains(&id)
    }

    /// Applies a write, or changes nothing and returns why it cannot be carried out. An error ends the whole commit.
    pub async fn apply(
        &mut self,
        choices: &Choices,
        id: WriteId,
        subject: &Subject,
    ) -> Result<Option<Refusal>, Refusal> {
        let Self { members, plan, deeds, sources, .. } = self;
        let seating = &self.parent.seating;
        let outcome = match subject {
            Subject::Document { by, name, edit: Edit::Move(to), seen } => {
                self.move_to(choices, id, by, name, to, *seen).await?
            }
            Subject::Document { by, name, edit: Edit::RestoreMoved(entry), seen } => {
                self.restore_moved(id, by, name, *entry, *seen).await
            }
            Subject::Document { by, name, edit, seen } => {
                let mut repeat = None;
                if let Edit::Put(put) = edit
                    && let Some(rival) = plan.rival_of(put)
                {
                    sources.read(members, seating, self.stripe_cache, rival.occupants().collect()).await?;
                    repeat = put.as_repeat_of(
                        rival.to_version(|old| sources.document_of(old)),
                        &seating.scheme,
                        &self.keyring,
                    );
                    if repeat.is_some() && put.leaves(&rival) {
                        if put.describes_a_text(&rival) {
                            return Ok(Some(Refusal::Invalid("the text of a PDF takes no details".into())));
                        }
                        let reuse = Reuse::of_leaving(seating, &rival);
                        match reuse.renewal(members, plan, &choices.scarce, Some(put)).await {
                            Ok(renewal) => {
                                renewal.add_to(plan);
                                self.note_applied(id, subject, true);
                                return Ok(None);
                            }
                            Err(refusal) if reuse.is_shared() => return Ok(Some(refusal)),
                            // It is stored as another document would be.
                            Err(_) => {}
                        }
                    }
                }
                if let Some(old) = matches!(edit, Edit::Reseal).then(|| plan.standing(name)).flatten() {
                    sources.read(members, seating, self.stripe_cache, old.occupants().collect()).await?;
                    plan.reseal(&self.keyring, old.to_version(|old| sources.document_of(old)));
                }
                let same = repeat.as_ref().and_then(|_| plan.standing(name));
                // Other bytes may be a redacted copy, which a purge of the text alone must not keep out.
                let mut bare = None;
                if let Edit::Put(put) = edit
                    && same.as_ref().is_none_or(|same| same.occupants().count() == 1)
                {
                    let logged = self.archivist.purges_in_the_log(members, &self.keyring, seating.catalog.archive());
                    if deeds.purges.check(&put.marks_of_text(&seating.scheme, &self.keyring), logged).await
                        == Err(Refusal::Purged)
                    {
                        if same.is_some() {
                            return Ok(Some(Refusal::Purged));
                        }
                        bare = Some(Edit::Put(put.without_text()));
                    }
                }
                let edit = bare.as_ref().unwrap_or(edit);
                let barred_by = if let Edit::Put(put) = edit { put.barred_by(same.as_ref()) } else { Vec::new() };
                let put = deeds.put_of(edit);
                let renewal = match Reuse::of_storing(seating, put).renewal(members, plan, &choices.scarce, put).await {
                    Ok(renewal) => renewal,
                    Err(refusal) => return Ok(Some(refusal)),
                };
                let written =
                    self.write(&barred_by, by, name, repeat.map(Edit::Put).as_ref().unwrap_or(edit), *seen).await;
                written.inspect(|_| renewal.add_to(&mut self.plan))
            }
            Subject::Index(write) => Ok(write.add_to(plan)),
            Subject::GiveUp { by, roots } => {
                let losses = Losses::establish(members, seating, &choices.remembered, self.archivist, roots);
                losses.await.map(|losses| losses.add_to(plan, deeds, members, &self.keyring, by))
            }
        };
        Ok(outcome.map(|existed| self.note_applied(id, subject, existed)).err())
    }

    fn note_applied(&mut self, id: WriteId, subject: &Subject, existed: bool) {
        self.applied.push((id, existed));
        match subject {
            Subject::Document { .. } => self.names.extend(subject.names().into_iter().cloned()),
            // Servers then spare their older copies.
            Subject::GiveUp { .. } => self.applied.push((id.given_up(), false)),
            Subject::Index(_) => {}
        }
    }

    /// As [`Deeds::write`], unless a purge has left one of the marks that the edit is `barred_by`. A purge leaves its own.
    async fn write(
        &mut self,
        barred_by: &[NameTag],
        by: &Person,
        name: &Name,
        edit: &Edit,
        seen: Option<Seen>,
    ) -> Result<bool, Refusal> {
        self.check_purges(barred_by, name).await?;
        let has_seen_nothing = seen.is_some_and(|seen| seen.snapshot == Seen::NOTHING);
        if has_seen_nothing {
            self.require_unused(name)?;
        }
        let seen = seen.filter(|_| !has_seen_nothing);
        let (contents, earlier) = match edit {
            Edit::Purge(earlier) => (self.contents_of(name).await, &earlier[..]),
            Edit::PurgePart(portion) => (Vec::new(), &portion.marks[..]),
            _ => (Vec::new(), &[][..]),
        };
        // To have stored the purged bytes again is no change that could stand in the way.
        let seen = seen.filter(|_| contents.last().copied().flatten().is_none_or(|mark| !earlier.contains(&mark)));
        if matches!(edit, Edit::Put(put) if put.is_reseal)
            && let Some(old) = self.plan.standing(name).filter(|old| self.deeds.is_short_of_room_for(old))
            && self.sharer_of_its_row(old.tag(), name).await.is_none()
        {
            self.deeds.unshared.insert(name.clone());
        }
        let existed = self.deeds.write(&mut self.plan, by, name, edit, seen)?;
        contents.iter().flatten().chain(earlier).for_each(|&mark| self.deeds.purges.note(mark));
        if !barred_by.is_empty() {
            self.deeds.purges.keep_what_was_read();
        }
        Ok(existed)
    }

    fn require_unused(&self, name: &Name) -> Result<(), Refusal> {
        let is_used = self.plan.has(name) || self.used.as_ref().map_err(Refusal::clone)?.contains(name);
        if is_used { Err(Refusal::Changed) } else { Ok(()) }
    }

    /// The entry of the newest version with this tag that may lie in the same row as the name's long document.
    async fn sharer_of_its_row(&mut self, tag: NameTag, name: &Name) -> Option<u64> {
        let catalog = &self.parent.seating.catalog;
        let (archive, own) = (catalog.archive(), catalog.wide().standing(self.keyring.tag(name)));
        let entries = Vec::from_iter(archive.versions().filter(|kept| kept.tag == tag).map(|kept| kept.entry));
        let of_one_volume =
            entries.chunk_by(|&one, &other| archive.holder_of(one).is_some_and(|it| it.has_version(other)));
        for (nth, entries) in of_one_volume.rev().enumerate() {
            if nth == MOST_VOLUMES_COMPARED {
                return entries.last().copied();
            }
            let wanted = entries.iter().copied().collect();
            let versions = self.archivist.fetch(self.members, &self.keyring, archive, wanted).await;
            let lies_apart =
                |entry: &u64| matches!(versions.get(entry), Some(Ok(put)) if put.long().map(|long| long.lodger) != own);
            if let Some(&entry) = entries.iter().rfind(|entry| !lies_apart(entry)) {
                return Some(entry);
            }
        }
        None
    }

    /// Fails if a purge has left any of these `marks`. To leave out purged bytes is no failure of the writer's, unless a document
    /// stays that they were to replace, and that nobody has purged.
    async fn check_purges(&mut self, marks: &[NameTag], name: &Name) -> Result<(), Refusal> {
        let names = Vec::from_iter(name.of_text().iter().chain([name]).map(|it| NameTag::of(&self.keyring, it, false)));
        let (of_names, of_bytes): (Vec<_>, Vec<_>) = marks.iter().partition(|mark| names.contains(mark));
        let logged =
            self.archivist.purges_in_the_log(self.members, &self.keyring, self.parent.seating.catalog.archive());
        self.deeds.purges.check(&of_names, logged).await?;
        let why = "these bytes were purged under another name, so this document is NOT replaced; to replace it, `put` that one \
                   file by itself";
        match of_bytes.into_iter().any(|mark| self.deeds.purges.has(mark)) {
            true if self.plan.has(name) => Err(Refusal::Invalid(why.into())),
            true => Err(Refusal::Purged),
            false => Ok(()),
        }
    }

    /// The marks of a name's newest versions, and last that of the document that it has. A folder may still have any of them,
    /// as when a slip has taken the document's place. A purge goes on if one cannot be read.
    async fn contents_of(&mut self, name: &Name) -> Vec<Option<NameTag>> {
        let archive = self.parent.seating.catalog.archive();
        let tag = NameTag::of(&self.keyring, name, false);
        let entries = BTreeSet::from_iter(archive.versions().filter(|kept| kept.tag == tag).map(|kept| kept.entry));
        let mut unread = BTreeSet::from_iter(entries.into_iter().rev().take(MOST_VERSIONS_COMPARED));
        let mut versions = BTreeMap::new();
        while !unread.is_empty() {
            versions.extend(self.archivist.fetch(self.members, &self.keyring, archive, unread.clone()).await);
            unread.retain(|entry| !versions.contains_key(entry));
        }
        let mut marks = Vec::new();
        for version in versions.into_values().map(Result::ok).chain(self.plan.standing(name).map(Some)) {
            marks.push(self.mark_of(version).await);
        }
        marks
    }

    async fn mark_of(&mut self, version: Option<Put>) -> Option<NameTag> {
        let (seating, version) = (&self.parent.seating, version?);
        let document = version.occupants().next()?;
        self.sources.read(self.members, seating, self.stripe_cache, vec![document]).await.ok()?;
        content_marks(&seating.scheme, &self.keyring, version.name(), &self.sources.document_of(document)?.bytes)
            .map(|[mark, _]| mark)
    }

    /// Plans what comes after the writes. Returns whether the commit has anything to do so far.
    pub fn tidy(&mut self, choices: &Choices) -> bool {
        self.tidied =
            self.tidied || choices.housekeeping && (self.plan.tidy() || self.plan.catalog().has_stripes_to_place());
        self.tidied || !(self.applied.is_empty() && self.turned_down.is_empty())
    }

    /// Codes the stripes and the volumes.
    pub async fn finish(self, choices: &Choices) -> Result<Drafted, Refusal> {
        let Self { members, parent, stripe_cache, archivist, plan, deeds, mut sources, mut applied, .. } = self;
        let (seating, stripe_count) = (&parent.seating, plan.stripe_count() as u32);
        if stripe_count > MAX_STRIPES {
            return Err(Refusal::Unavailable("the library is full".into()));
        }
        let staying = plan.rows.values().flat_map(|row| row.values().map(|(_, occupant)| occupant));
        let occupants = staying.chain(deeds.displaced.iter().flat_map(|(_, put)| put.occupants())).collect();
        sources.read(members, seating, stripe_cache, occupants).await?;
        let staff = self.keyring.sealer(CollectionId::STAFF)?;
        let (encoded, archived) = tokio::join!(
            biased;
            stripes::encode(&sources, stripe_cache, choices.attempt, &plan),
            archivist.write(members, &staff, &seating.catalog, choices, deeds, &sources),
        );
        let widened = wide::write(members, choices.attempt, &plan.wide, &archived.changes).await?;
        let erases = choices.housekeeping && seating.catalog.archive().holds_purged();
        let tidied = self.tidied || erases && !archived.changes.splices.iter().all(Splice::is_idle);
        if members.roster.checks_commits() {
            applied.extend(self.turned_down.iter().map(|id| (id.turned_down(), false)));
        }
        let (checkpoint, earlier_checkpoints) = checkpoints::after(&parent.manifest, choices.naming);
        let (named, dealt) = (plan.to_commit()?, plan.dealt_stripes());
        let commit = Commit {
            attempt: choices.attempt,
            roster: members.roster.version,
            checkpoint,
            earlier_checkpoints,
            stripe_count,
            stripes: encoded.iter().map(|stripe| (stripe.number, stripe.stripe.clone())).collect(),
            writes: applied,
            text_index: plan.switched_to,
            wide: widened.changes,
            archive: archived.changes,
            ..named
        };
        let commit = seating.catalog.complete(&parent.manifest, commit, &dealt);
        let pieces = encoded
            .into_iter()
            .map(|stripe| stripe.pieces)
            .chain(archived.pieces.into_iter().chain(widened.pieces).map(Parcel::from))
            .collect();
        Ok(Drafted { commit, pieces, tidied })
    }
}

/// Of all the pieces of its stripes.
fn coded_bytes(members: &Members, plan: &SeatingPlan) -> usize {
    let scheme = &members.roster.scheme;
    plan.rows.keys().map(|&stripe| plan.width(stripe)).sum::<usize>() * scheme.lanes * scheme.servers
}

/// To put such a write off would only have the next commit send the same stripes again.
fn adds_no_stripe(plan: &SeatingPlan, subject: &Subject) -> bool {
    matches!(subject, Subject::Document { name, edit, .. } if plan.has_stripes_for(name, edit))
}

fn is_half_full(plan: &SeatingPlan) -> bool {
    2 * plan.rows.len() >= STRIPES_IN_A_COMMIT || 2 * plan.names.len() >= Choices::MOST_WRITES
}
