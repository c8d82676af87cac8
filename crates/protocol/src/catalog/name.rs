use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::catalog::GenerationId;
use crate::keyring::CollectionId;
use crate::trust::Digest;

/// A document's name: 1 to 1,024 bytes of Unicode with no control characters. It is not a path.
///
/// It is [composed](Self::composed), so `ñ` is one name whether Windows or macOS spelled it.
///
/// It lies in a collection, which is everybody's until it is put [within](Self::within) another.
///
/// The name that a reader asks for is its secret, so `Debug` leaves it out and there is no `Display`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Name {
    collection: CollectionId,
    text: Arc<str>,
}

/// In its [stored](Name::to_stored) form, this and the collection's number come before a name that is not everybody's.
const COLLECTION_MARK: char = '\x03';

/// A name's [tag](crate::keyring::Keyring::tag), which stands for it before servers, and in work that must take the same
/// time for every name. The one that a reader asks for is as secret as the name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NameKey(pub(crate) Digest);

/// Why some text cannot be a [`Name`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// There is no text.
    #[error("a name cannot be empty")]
    Empty,
    /// It has this many bytes, which is more than [`Name::MAX_BYTES`].
    #[error("the name has {0} bytes, and the limit is {limit}", limit = Name::MAX_BYTES)]
    TooLong(usize),
    /// It holds a control character.
    #[error("a name cannot hold control characters, such as a tab or a line break")]
    Control,
}

impl Name {
    /// The longest name.
    pub const MAX_BYTES: usize = 1024;

    /// Checks that `text` can be a name.
    pub fn new(text: &str) -> Result<Self, NameError> {
        Self::verbatim(&Self::composed(text))
    }

    /// `text` in Unicode's normal form C, which every name has.
    pub fn composed(text: &str) -> Cow<'_, str> {
        if is_nfc(text) { text.into() } else { text.nfc().collect() }
    }

    fn verbatim(text: &str) -> Result<Self, NameError> {
        match text.len() {
            0 => Err(NameError::Empty),
            length if length > Self::MAX_BYTES => Err(NameError::TooLong(length)),
            _ if text.chars().any(char::is_control) => Err(NameError::Control),
            _ => Ok(Self { collection: CollectionId::EVERYBODY, text: text.into() }),
        }
    }

    /// The collection that it lies in.
    pub fn collection(&self) -> CollectionId {
        self.collection
    }

    /// The same text in that collection.
    pub fn within(&self, collection: CollectionId) -> Self {
        Self { collection, text: self.text.clone() }
    }

    /// The name together with its collection, as [`Self::stored`] reads it.
    pub fn to_stored(&self) -> Cow<'_, str> {
        match self.collection {
            CollectionId::EVERYBODY => self.as_str().into(),
            CollectionId(number) => format!("{COLLECTION_MARK}{number:04}{}", self.text).into(),
        }
    }

    /// The collection and the text of a [stored](Self::to_stored) name.
    pub fn split_stored(stored: &str) -> (CollectionId, &str) {
        split_collection(stored)
    }

    /// The text alone, without the collection.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// A name as the catalog holds it, which may be that of a block.
    pub fn stored(text: &str) -> Result<Self, NameError> {
        if let Some((generation, number)) = GenerationId::of_block(text) {
            return Ok(generation.block(number));
        }
        let (collection, text) = split_collection(text);
        Ok(Self::verbatim(text)?.within(collection))
    }

    /// A name that begins with a control character, and so is no document's.
    pub(crate) fn reserved(text: String) -> Self {
        Self { collection: CollectionId::EVERYBODY, text: text.into() }
    }

    /// Where the text of a long PDF of this name is stored, unless that name would be too long.
    pub fn of_text(&self) -> Option<Self> {
        Some(Self::new(&format!("{}.txt", self.text)).ok()?.within(self.collection))
    }

    /// For a document whose own name is taken: `brief (2).pdf` for `brief.pdf`, cut short until `parse` takes it.
    pub fn numbered(text: &str, number: usize, parse: impl Fn(&str) -> Option<Self>) -> Option<Self> {
        const EXTENSION_BYTES: usize = 8;
        let dot = text.rfind('.').filter(|&dot| text.len() - dot < EXTENSION_BYTES && !text[dot..].contains('/'));
        let (stem, extension) = text.split_at(dot.unwrap_or(text.len()));
        let ends = stem.char_indices().map(|(at, _)| at).chain([stem.len()]).rev();
        let mut names = ends.filter_map(|end| parse(&format!("{} ({number}){extension}", &stem[..end])));
        names.find(|name| name.of_text().is_some())
    }

    /// The long PDF whose text would have this name.
    pub fn of_pdf(&self) -> Option<Self> {
        Some(Self::new(self.text.strip_suffix(".txt")?).ok()?.within(self.collection))
    }
}

impl NameKey {
    /// The hash of this text. The blocks of a generation get consecutive short keys, which an index holds as runs.
    pub fn of(name: &str) -> Self {
        let mut key = Self(Digest::of(name.as_bytes()));
        if let Some((generation, number)) = GenerationId::of_block(name) {
            let first = Self(Digest::of(generation.block(0).as_str().as_bytes())).short();
            key.0.0[..8].copy_from_slice(&first.wrapping_add(2 * u64::from(number)).to_le_bytes());
        }
        key
    }

    /// What the index holds of it: the first 8 bytes, little-endian, with the lowest bit set so that it is never 0.
    /// No two documents of a snapshot share one.
    pub fn short(&self) -> u64 {
        u64::from_le_bytes(*self.0.0.first_chunk().expect("a digest has 32 bytes")) | 1
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        let (collection, text) = split_collection(&text);
        Ok(Self::new(text)?.within(collection))
    }
}

impl std::str::FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        Self::new(text)
    }
}

impl Serialize for Name {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_stored().serialize(serializer)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Name(..)")
    }
}

/// Takes a [stored](Name::to_stored) name apart. Any other use of the mark is left in the text, which is then no name.
fn split_collection(stored: &str) -> (CollectionId, &str) {
    let split = || {
        let (number, text) = stored.strip_prefix(COLLECTION_MARK)?.split_at_checked(4)?;
        let collection = CollectionId(number.parse().ok().filter(|_| !number.starts_with('+'))?);
        (collection.is_titled() || collection == CollectionId::NONE).then_some((collection, text))
    };
    split().unwrap_or((CollectionId::EVERYBODY, stored))
}
