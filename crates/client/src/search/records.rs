//! What a device that holds no listing is told of a document.

use lanternfold_protocol::catalog::Details;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_text::Fingerprints;
use serde::{Deserialize, Serialize};

use super::{Hit, labels};
use crate::{Listed, Listing, Name};

/// What the index of a large library has of a document, in place of its row of the listing.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// That of the shelf that it is from.
    #[serde(skip)]
    collection: CollectionId,
    /// The document has other details or bytes by now.
    #[serde(skip)]
    pub(super) is_outdated: bool,
    name: String,
    bytes: u32,
    parts: usize,
    is_text: bool,
    /// It is a long PDF whose text is a document too.
    has_text: bool,
    details: Details,
    /// Which version of the document all this is true of.
    fingerprints: Fingerprints,
}

impl Record {
    /// `listed` is one of `listing`'s.
    pub fn bytes_of(listed: Listed, listing: &Listing, fingerprints: Fingerprints) -> Vec<u8> {
        let Listed { collection, name, bytes, parts, is_text, details, .. } = listed;
        let has_text = Hit::text_of(listed, listing).is_some();
        let (name, details) = (name.into(), details.owned());
        encode(&Self { collection, is_outdated: false, name, bytes, parts, is_text, has_text, details, fingerprints })
    }

    /// Reads what [`Self::bytes_of`] wrote.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().filter(|record: &Self| Name::new(&record.name).is_ok())
    }

    /// See [`lanternfold_text::Source::labels`].
    pub fn labels(&self) -> (Vec<String>, u8) {
        labels::of_document(self.listed())
    }

    pub(crate) fn within(self, collection: CollectionId) -> Self {
        Self { collection, ..self }
    }

    pub(crate) fn name(&self) -> Name {
        Name::new(&self.name).expect("it was checked").within(self.collection)
    }

    pub(super) fn listed(&self) -> Listed<'_> {
        let &Self { ref name, bytes, parts, is_text, ref details, .. } = self;
        Listed { name, bytes, parts, is_text, details: details.view(), serial: 0, collection: self.collection }
    }

    pub(super) fn hit(&self) -> Hit {
        let text = self.name().within(CollectionId::EVERYBODY).of_text().filter(|_| self.has_text);
        if self.is_outdated {
            return Hit { outdated: true, ..Hit::of(Listed { details: Details::default(), ..self.listed() }, text) };
        }
        let [fingerprint, text_fingerprint] = self.fingerprints.map(|known| known.map(hex::encode));
        Hit { fingerprint, text_fingerprint, ..Hit::of(self.listed(), text) }
    }
}
