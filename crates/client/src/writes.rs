//! A writer's calls: a document is checked against the library's limits, packed, and handed to the network half.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Change, Details, EarlierDetails, Heading, Name, Packed, Receipt, Upload, WriteId};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::messages::{GetUnheld, ShortKeys, Write};
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::{HistoryId, Role, Seen};

use crate::network::{Chunks, NetworkHalf};
use crate::vetting::{self, Caution};
use crate::{Client, Doubt, Error, Mistake};

/// What became of a [put](Client::put_with) or a [move](Client::move_to).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    /// What the librarian says of it.
    pub receipt: Receipt,
    /// If it is a long PDF and was stored without its text, why.
    pub lacks_text: Option<Caution>,
    /// [`Caution::Withheld`], if it is long and the library lets no reader fetch such a document.
    pub withheld: Option<Caution>,
    /// The name has these bytes for as long as it is listed with no higher [serial](crate::Listed::serial) than this. It is
    /// 0 if that is not known, as when the commit changed no name.
    pub last_serial: u64,
}

impl std::ops::Deref for Stored {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.receipt
    }
}

impl std::borrow::Borrow<Receipt> for Stored {
    fn borrow(&self) -> &Receipt {
        &self.receipt
    }
}

impl Client {
    /// Stores or replaces a document. Every retrieval that starts after this returns sees it. Other bytes than the name
    /// had do not keep its details.
    pub async fn put(&self, name: Name, document: impl Into<Bytes>) -> Result<Receipt, Error> {
        let upload = self.pack(document.into()).await?;
        self.store(WriteId::random(), name, upload).await
    }

    /// As [`Self::put`], with details for searching. The librarian guesses those that are absent from the `heading`.
    ///
    /// If the document turns out to be long, `text` is awaited and stored in the same commit under [`Name::of_text`], unless
    /// it does not fit a slot or somebody has uploaded a document of that name.
    pub async fn put_with(
        &self,
        name: Name,
        document: Bytes,
        details: Details,
        heading: Option<Heading>,
        earlier: EarlierDetails,
        text: impl Future<Output = std::io::Result<Option<String>>>,
    ) -> Result<Stored, Error> {
        let is_pdf = vetting::is_pdf(&document);
        let mut upload = Upload { details, earlier, heading, ..self.pack(document).await? };
        let (limits, mut lacks_text) = (self.limits(), None);
        if upload.document.is_long() {
            if let Some(text) = text.await.map_err(Error::Unread)? {
                upload = offload(move || upload.with_text(limits, text.into())).await;
                lacks_text = upload.text.is_none().then_some(Caution::TextTooLong);
                lacks_text = lacks_text.or(name.of_text().is_none().then_some(Caution::TextHasNoName));
            } else {
                lacks_text = is_pdf.then_some(Caution::TextUnread);
            }
        }
        let is_long = upload.document.is_long();
        let has_text = upload.text.is_some() && lacks_text.is_none();
        let receipt = self.store(WriteId::random(), name.clone(), upload).await?;
        let collection = self.scope.apply(&self.keyring(), &name).collection();
        let last_serial = self.last_serial(&receipt, collection, has_text || earlier != earlier.for_one()).await;
        if has_text {
            lacks_text = self.displaced_text(&name, &receipt).await;
        }
        let withheld = (is_long && !self.members().roster.long_documents).then_some(Caution::Withheld);
        Ok(Stored { receipt, lacks_text, withheld, last_serial })
    }

    /// A write needs no keys, so a new device has none to open its commit with. It gets them if they are `needed`.
    pub(crate) async fn last_serial(&self, receipt: &Receipt, collection: CollectionId, needed: bool) -> u64 {
        if needed && self.network.has_outdated_keys() {
            _ = self.ask(|network| async move { network.keep_keys_current().await }).await;
        }
        self.network.proofs.last_serial(receipt.snapshot, &self.keyring(), collection)
    }

    /// A text never takes the place of a document that somebody uploaded, and no receipt says so. The commit then has the PDF alone.
    async fn displaced_text(&self, name: &Name, receipt: &Receipt) -> Option<Caution> {
        let keyring = self.keyring();
        let name = self.scope.apply(&keyring, name);
        let stores = |name: &Name| self.network.proofs.stores(receipt.snapshot, keyring.tag(name).short());
        if !stores(&name)? || stores(&name.of_text()?)? {
            return None;
        } else if !receipt.existed {
            return Some(Caution::TextHasNoName);
        }
        // Its text may have stayed as it was.
        self.refresh_listing_unless_large().await.ok()??;
        Caution::of_displaced_text(&name, &*self.listing_of(name.collection()).ok()??)
    }

    /// Deletes a document, and with a long PDF its text.
    pub async fn delete(&self, name: Name) -> Result<Receipt, Error> {
        self.change(name, Change::Delete).await
    }

    /// Replaces all of a document's details, without sending or retrieving the document. If the receipt says that the
    /// name did not exist, nothing was changed.
    pub async fn describe(&self, name: Name, details: Details) -> Result<Receipt, Error> {
        self.change(name, Change::Describe(details)).await
    }

    /// For many writes in a row: a client whose writes return once they are safely stored, without waiting a second each
    /// to settle. Until [`Self::settle`] has returned, a retrieval may not see them.
    ///
    /// It is off because a retrieval may miss such a write until then. A folder would otherwise go at 48 to 384 files
    /// a second; the gain was not measured by itself. Turn it on for many writes in a row. See
    /// journal/decisions/one-round-trip.md.
    pub fn provisional(&self) -> Self {
        Self { is_provisional: true, ..self.clone() }
    }

    /// For putting many long documents at once, in the order of their sizes: a client whose long documents wait up to a
    /// second each for others to share a row with. That spares the servers up to nine tenths of what they would be sent.
    pub fn importing(&self) -> Self {
        Self { is_importing: true, ..self.clone() }
    }

    /// For writes that were decided on what this snapshot held: a client whose writes are refused as
    /// [`Changed`](crate::Cause::Changed) if their names have been written since.
    ///
    /// Numbers are used again after a declared loss. One that this device may have met before a loss counts as changed.
    pub fn having_seen(&self, snapshot: u64) -> Self {
        Self { seen: Some((snapshot, None)), ..self.clone() }
    }

    /// The same for a snapshot that names its history, and so means the same on every device.
    pub fn having_seen_exactly(&self, Seen { snapshot, history }: Seen) -> Self {
        Self { seen: Some((snapshot, Some(history))), ..self.clone() }
    }

    /// The history that the snapshot of the last retrieval, listing or receipt lies in.
    pub fn history(&self) -> HistoryId {
        let (members, last) = (self.members(), self.marks.sightings.last());
        HistoryId::after(&members.library, last.as_deref().unwrap_or(&members.roster.epochs))
    }

    /// Those of these documents that are not on as many servers as a receipt would promise. Ask before calling a document
    /// stored because `snapshot` lists it, and put those again.
    pub async fn not_held(&self, names: Vec<Name>, snapshot: u64) -> Result<BTreeSet<Name>, Error> {
        let mut unheld = BTreeSet::new();
        for names in names.chunks(ShortKeys::MOST) {
            self.require(Role::Writer, "writing")?;
            let keyring = self.keyring();
            let by_key =
                BTreeMap::from_iter(names.iter().map(|it| (keyring.tag(&self.scope.apply(&keyring, it)).short(), it)));
            let asked = GetUnheld { snapshot, keys: ShortKeys(by_key.keys().copied().collect()) };
            let ShortKeys(keys) = self.ask(|network| async move { network.unheld(asked).await }).await??;
            unheld.extend(keys.iter().filter_map(|key| by_key.get(key).copied().cloned()));
        }
        Ok(unheld)
    }

    /// Returns once every retrieval that starts later sees the writes up to the snapshot that a receipt names.
    ///
    /// If the library has lost a provisional write of this client or its clones, this and every later call ends in
    /// [`Doubt::OtherHistory`].
    pub async fn settle(&self, snapshot: u64) -> Result<(), Error> {
        let marks = self.marks.clone();
        let settled = self.ask(|network| async move { network.settle(snapshot, &marks).await }).await;
        settled.unwrap_or(Err(Error::UnknownOutcome(Doubt::Disconnected)))
    }

    pub(crate) async fn change(&self, name: Name, change: Change) -> Result<Receipt, Error> {
        self.change_as(WriteId::random(), name, change, None).await
    }

    /// Step 2 of a write: the network half sends it to a librarian.
    pub(crate) async fn change_as(
        &self,
        id: WriteId,
        name: Name,
        change: Change,
        chunks: Option<Chunks>,
    ) -> Result<Receipt, Error> {
        self.require(change.role(), if change.role() == Role::Writer { "writing" } else { "restoring or purging" })?;
        let name = self.scoped(name).await?;
        let is_by_omission = change.role() == Role::Writer && self.is_everybodys_by_omission(&name);
        let waiting = match &change {
            Change::Put(upload) if upload.has_company => Some(upload.document.stored().len()),
            _ => None,
        };
        let seen = match self.seen {
            Some((snapshot, Some(history))) => Some(Seen { snapshot, history }),
            Some((snapshot, None)) => {
                let marks = self.marks.clone();
                Some(self.ask(|network| async move { marks.place(snapshot, &network.members()).await }).await??)
            }
            None => None,
        };
        let (is_provisional, warrant) = (self.is_provisional, Default::default());
        let write =
            Write { id, after: 0, name, change, is_provisional, is_by_omission, seen, warrant, by: None }.into();
        let marks = self.marks.clone();
        let send = |network: Arc<NetworkHalf>| async move {
            let write = Box::pin(network.write(write, chunks, &marks));
            let Some(waiting) = waiting else { return write.await };
            network.unsent.when_the_line_is_free(&network.traffic, waiting, write).await
        };
        let written = self.ask(send).await.unwrap_or(Err(Error::UnknownOutcome(Doubt::Disconnected)));
        written.inspect(|receipt| self.marks.sightings.note_number(receipt.snapshot))
    }

    pub(crate) fn is_everybodys_by_omission(&self, name: &Name) -> bool {
        !self.scope.is_chosen && name.collection() == CollectionId::EVERYBODY
    }

    /// Step 1 of a write.
    pub(crate) async fn pack(&self, document: Bytes) -> Result<Upload, Error> {
        let limits = self.limits();
        Ok(offload(move || Packed::for_the_way(limits, document)).await.map_err(Mistake::Unfit)?.into())
    }

    /// Sends ahead what is too long for one write, and then makes that write.
    pub(crate) async fn store(&self, id: WriteId, name: Name, upload: Upload) -> Result<Receipt, Error> {
        self.require(Role::Writer, "writing")?;
        let name = self.scoped(name).await?;
        if self.is_everybodys_by_omission(&name) {
            self.require_destination().await?;
        }
        let (mut upload, chunks) = self.send_ahead(&name, upload).await?;
        upload.has_company = self.is_importing && upload.document.is_long();
        self.change_as(id, name, Change::Put(upload), chunks).await
    }

    pub(crate) async fn send_ahead(&self, name: &Name, mut upload: Upload) -> Result<(Upload, Option<Chunks>), Error> {
        let limits = self.limits();
        if upload.document.length() as usize <= limits.enclosed_bytes() {
            return Ok((upload, None));
        }
        upload.document = offload(move || upload.document.encrypted(limits)).await;
        let chunks = Chunks::new(name.clone(), upload.document.stored().clone());
        let sent = chunks.clone();
        let shelved = self.ask(|network| async move { network.send_chunks(sent).await }).await??;
        upload.document = upload.document.sent_ahead(shelved);
        Ok((upload, Some(chunks)))
    }
}
