//! Storing a folder's new and changed files, but over no correction.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use lanternfold_client::{Cause, Client, Error, Listing, Name};

use super::corrections::LastSync;
use super::{Changes, WRITES_A_LISTING};
use crate::put::ledger::Ledger;
use crate::put::remarks::Remarks;
use crate::put::sending::{listing, send_all};
use crate::put::{Upload, complain};
use crate::session::Session;

/// No library has got so far. A put that has seen this is refused as changed, unless the name has its very bytes.
const ONLY_IF_SAME: u64 = u64::MAX;
/// A librarian also refuses a write if too many others have come since its listing.
const MOST_TRIES: usize = 3;

pub struct Storing<'a> {
    pub client: &'a Client,
    pub ledger: &'a mut Ledger,
    pub last: &'a mut LastSync,
    pub changes: &'a mut Changes,
    pub may_overwrite: bool,
}

impl Storing<'_> {
    /// Says what the upload has seen, and returns whether it may be sent. If not, it is a conflict.
    fn admit(&mut self, upload: &mut Upload, listing: &Listing) -> bool {
        let listed = listing.get(upload.name.as_str()).filter(|listed| !listed.is_text);
        let is_ours =
            |listed: &_| self.last.is_corrected(listed) == Some(false) || upload.is_same && self.ledger.knows(listed);
        upload.seen = match listed.filter(|listed| !is_ours(listed)) {
            _ if self.may_overwrite => None,
            None => Some(listing.snapshot()),
            // Another device may have stored this very file. One that goes in chunks has been compared already.
            Some(listed)
                if u64::from(listed.bytes) == upload.bytes
                    && !self.ledger.knows(&listed)
                    && upload.bytes <= self.client.limits().enclosed_bytes() as u64
                    && upload.seen != Some(ONLY_IF_SAME) =>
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

    /// What only a librarian could tell from a correction counts as one.
    pub fn pretend(mut self, uploads: Vec<Upload>, listing: &Listing) {
        for mut upload in uploads {
            if self.admit(&mut upload, listing) {
                match listing.get(upload.name.as_str()) {
                    None => self.changes.added.push(upload.name),
                    Some(_) if upload.seen == Some(ONLY_IF_SAME) => self.changes.conflicts.push(upload.name),
                    Some(_) => self.changes.replaced.push(upload.name),
                }
            }
        }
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
            let after = if is_as_before { before.clone() } else { listing(self.client)? };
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
