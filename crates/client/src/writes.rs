//! A writer's calls: a document is checked against the library's limits, packed, and handed to the network half.

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    Change, Details, EarlierDetails, Heading, Limits, MAX_PARTS, Name, Packed, Receipt, Upload, WriteId,
};
use lanternfold_protocol::messages::Write;
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Role;

use crate::vetting::{self, Caution};
use crate::{Client, Doubt, Error, Mistake};

/// What became of a [put](Client::put_with).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    /// What the librarian says of it.
    pub receipt: Receipt,
    /// If it is a long PDF and was sent without its text, why.
    pub lacks_text: Option<Caution>,
}

impl std::ops::Deref for Stored {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.receipt
    }
}

impl Client {
    /// Stores or replaces a document. Every retrieval that starts after this returns sees it. Other bytes than the name
    /// had do not keep its details.
    pub async fn put(&self, name: Name, document: impl Into<Bytes>) -> Result<Receipt, Error> {
        let upload = self.pack(document.into()).await?;
        self.change(name, Change::Put(upload)).await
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
        Ok(Stored { receipt: self.change(name, Change::Put(upload)).await?, lacks_text })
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

    /// For writes that were decided on what this snapshot held: a client whose writes are refused as
    /// [`Changed`](crate::Cause::Changed) if their names have been written since.
    pub fn having_seen(&self, snapshot: u64) -> Self {
        Self { seen: Some(snapshot), ..self.clone() }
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
        self.change_as(WriteId::random(), name, change).await
    }

    /// Step 2 of a write: the network half sends it to a librarian.
    pub(crate) async fn change_as(&self, id: WriteId, name: Name, change: Change) -> Result<Receipt, Error> {
        self.require(change.role(), if change.role() == Role::Writer { "writing" } else { "restoring or purging" })?;
        let (is_provisional, seen, warrant) = (self.is_provisional, self.seen, Default::default());
        let write = Write { id, after: 0, name, change, is_provisional, seen, warrant, by: None }.into();
        let marks = self.marks.clone();
        let written = self.ask(|network| async move { network.write(write, &marks).await }).await;
        written.unwrap_or(Err(Error::UnknownOutcome(Doubt::Disconnected)))
    }

    /// Whether the library takes a document of this length.
    pub(crate) async fn admit(&self, bytes: u64) -> Result<(), Error> {
        let is_taken = |limits: Limits| limits.admit(bytes).is_ok();
        if !is_taken(self.limits()) && is_taken(Limits { parts: MAX_PARTS, ..self.limits() }) {
            // The tenant may have allowed long documents since our profile was issued.
            self.ask(|network| async move { network.learn_roster_from_a_librarian().await }).await?;
        }
        Ok(self.limits().admit(bytes).map_err(Mistake::Unfit)?)
    }

    /// Step 1 of a write.
    pub(crate) async fn pack(&self, document: Bytes) -> Result<Upload, Error> {
        self.admit(document.len() as u64).await?;
        let limits = self.limits();
        Ok(offload(move || Packed::new(limits, document)).await.map_err(Mistake::Unfit)?.into())
    }
}
