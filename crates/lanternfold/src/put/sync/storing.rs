//! Storing a folder's new and changed files, but over no correction.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use lanternfold_client::{Cause, Client, Destination, Error, Listed, Listing, Name, Seen};

use super::corrections::LastSync;
use super::lister::Lister;
use super::{Changes, WRITES_A_LISTING};
use crate::exit;
use crate::put::ledger::Ledger;
use crate::put::remarks::Remarks;
use crate::put::sending::{send_all, write_each};
use crate::put::{Upload, complain};
use crate::session::Session;

/// No library has got so far. A put that has seen this is refused as changed, unless the name has its very bytes.
const ONLY_IF_SAME: u64 = u64::MAX;
/// A librarian also refuses a write if too many others have come since its listing.
const MOST_TRIES: usize = 3;

pub struct Storing<'a> {
    pub client: &'a Client,
    pub lister: Lister<'a>,
    pub ledger: &'a mut Ledger,
    pub last: &'a mut LastSync,
    pub changes: &'a mut Changes,
    pub may_overwrite: bool,
}

impl Storing<'_> {
    /// Says what the upload has seen, and returns whether it may be sent. If not, it is a conflict.
    fn admit(&mut self, upload: &mut Upload, listing: &Listing) -> bool {
        let listed = listing.get(upload.name.as_str()).filter(|listed| !listed.is_text);
        let is_ours = |listed: &_| self.last.is_ours(listed) || upload.is_same && self.ledger.knows(listed);
        let (is_absent, was_tried) = (listing.get(upload.name.as_str()).is_none(), upload.seen);
        upload.seen = match listed.filter(|listed| !is_ours(listed)) {
            _ if self.may_overwrite => None,
            None if is_absent && matches!(was_tried, Some(ONLY_IF_SAME | Seen::NOTHING)) => {
                self.changes.withdrawn.push(upload.name.clone());
                return false;
            }
            // Only a librarian can tell whether it was purged, which is no conflict.
            None if is_absent && self.last.was_deleted(upload.name.as_str()) => Some(ONLY_IF_SAME),
            None if is_absent && self.last.is_first => Some(Seen::NOTHING),
            None => Some(listing.snapshot()),
            // Another device may have stored this very file. One that goes in chunks has been compared already.
            Some(listed)
                if u64::from(listed.bytes) == upload.bytes
                    && !self.ledger.knows(&listed)
                    && upload.bytes <= self.client.limits().enclosed_bytes() as u64
                    && was_tried != Some(ONLY_IF_SAME) =>
            {
                Some(ONLY_IF_SAME)
            }
            Some(_) => {
                self.changes.conflicts.push(upload.name.clone());
                return false;
            }
        };
        true
    }

    /// What only a librarian could tell from a correction counts as one, unless a first sync has yet to compare it.
    pub fn pretend(mut self, uploads: Vec<Upload>, listing: &Listing) {
        for mut upload in uploads {
            if self.admit(&mut upload, listing) {
                match listing.get(upload.name.as_str()) {
                    None if upload.seen == Some(ONLY_IF_SAME) => self.changes.withdrawn.push(upload.name),
                    None => self.changes.added.push(upload.name),
                    Some(_) if self.last.was_found(upload.name.as_str()) => self.changes.replaced.push(upload.name),
                    Some(_) if upload.seen == Some(ONLY_IF_SAME) => self.changes.conflicts.push(upload.name),
                    Some(_) => self.changes.replaced.push(upload.name),
                }
            }
        }
    }

    /// Moves the document of each source to the upload that it is paired with, and takes that out of the `uploads`. Those that
    /// are refused stay, to be stored as any other. Returns the names that it is done with, and a listing that has the moves.
    pub fn rename<'l>(
        &mut self,
        session: &Session,
        renames: &[(Listed<'l>, Name)],
        uploads: &mut Vec<Upload>,
        mut now: Arc<Listing>,
    ) -> Result<(HashSet<&'l str>, Arc<Listing>)> {
        let files = uploads.iter().filter_map(|it| Some((it.name.clone(), (it.moved.as_ref()?.0, it.stamp))));
        let (files, mut left, mut arrived) = (HashMap::<_, _>::from_iter(files), HashSet::new(), HashSet::new());
        let is_unseen = self.last.is_first && !self.may_overwrite;
        // Each takes two entries of the log.
        for some in renames.chunks(WRITES_A_LISTING / 2) {
            let writer = self.client.having_seen(now.snapshot());
            let write = async |(old, new): &(Listed, Name)| {
                let to = Destination { name: new.clone(), overwrites: false, is_one_of_many: true, is_unseen };
                writer.move_to(old.to_name(), &writer, to).await
            };
            let untouched = some.iter().filter(|(old, _)| now.get(old.name).as_ref() == Some(old));
            write_each(session, &writer, untouched, write, |(old, new), outcome| {
                match outcome {
                    Ok(moved) if moved.existed => {
                        let last_serial = moved.last_serial.max(now.last_serial());
                        self.ledger.note_receipt(new, files[new], moved.snapshot, last_serial);
                        self.last.note_bytes(new.as_str(), last_serial)?;
                        self.last.note_removed(old)?;
                        self.changes.note_move(old, new);
                    }
                    Ok(_) => return Ok(()),
                    Err(error) if exit::bars_all_writes(&error) => return Err(error),
                    Err(error) => match error.downcast_ref() {
                        Some(Error::Input(_) | Error::Refused(Cause::Changed)) => return Ok(()),
                        _ => self.changes.failures.push(complain(old.name.as_ref(), &error)),
                    },
                }
                left.insert(old.name);
                arrived.insert(new);
                Ok(())
            })?;
            now = self.lister.after(&now)?;
        }
        uploads.retain(|upload| !arrived.contains(&upload.name));
        Ok((left, now))
    }

    /// Returns a listing that has all that was stored.
    pub fn run(
        mut self,
        session: &Session,
        mut uploads: Vec<Upload>,
        mut before: Arc<Listing>,
        mut remarks: Remarks,
    ) -> Result<Arc<Listing>> {
        uploads.sort_by_key(|upload| upload.bytes);
        let (mut waiting, mut refusals) = (VecDeque::from(uploads), HashMap::<Name, usize>::new());
        loop {
            let mut batch = Vec::from_iter(waiting.drain(..waiting.len().min(WRITES_A_LISTING)));
            batch.retain_mut(|upload| self.admit(upload, &before));
            let note = |upload: &Upload, sent: &_| {
                self.ledger.note(upload, sent, &before);
                self.last.note_bytes(upload.name.as_str(), sent.last_serial.max(before.last_serial()))
            };
            let remarks = std::mem::take(&mut remarks);
            let sent = send_all(session, self.client, &mut batch, Some(before.snapshot()), remarks, note)?;
            self.changes.failures.extend(sent.codes);
            self.changes.barred.extend(sent.barred);
            let is_as_before = sent.stored.is_empty() && sent.overtaken.is_empty();
            let after = if is_as_before { before.clone() } else { self.lister.after(&before)? };
            for name in sent.stored.iter().map(|(upload, _)| upload.name.clone()) {
                match [&before, &after].map(|listing| listing.get(name.as_str())) {
                    [None, _] => self.changes.added.push(name),
                    [old, new] if old == new => self.changes.unchanged += 1,
                    _ => self.changes.replaced.push(name),
                }
            }
            // The new listing shows whether it was for a correction.
            let overtaken = sent.overtaken;
            for upload in batch.into_iter().filter(|upload| overtaken.contains(&upload.name)) {
                match refusals.entry(upload.name.clone()).or_default() {
                    count if *count + 1 < MOST_TRIES => {
                        *count += 1;
                        waiting.push_back(upload);
                    }
                    _ => self.changes.failures.push(complain(&upload.path, &Error::Refused(Cause::Changed).into())),
                }
            }
            before = after;
            if waiting.is_empty() {
                return Ok(before);
            }
        }
    }
}
