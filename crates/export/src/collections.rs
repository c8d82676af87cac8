//! Each collection but everybody's has a folder and an index of its own, so that putting an export's `documents/` into a
//! library publishes nothing that was privileged.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::keyring::{CollectionId, Keyring};

use crate::marks::Part;
use crate::{Cover, Document, Saved, Writer};

pub(crate) const COLLECTIONS: &str = "collections";
/// The folder for the documents of which only an earlier version could be read.
pub const OLDER: &str = "older";

impl Cover {
    /// Each collection's folder within the export.
    pub(crate) fn folders(&self) -> impl Iterator<Item = (CollectionId, PathBuf)> {
        (1..).map(CollectionId).zip(&self.collections).map(|(id, title)| (id, folder(id, title)))
    }
}

impl Writer {
    /// As [`Self::save_document`], into the folder of the name's collection.
    pub fn save_within(
        &self,
        keyring: &Keyring,
        name: &Name,
        is_text: bool,
        bytes: &[u8],
        same: Option<&Path>,
    ) -> Result<Saved> {
        let folder = match name.collection() {
            CollectionId::EVERYBODY => PathBuf::new(),
            id => self
                .begin_collection(id, keyring.title(id).context("a document lies in no collection of this library")?)?,
        };
        let saved = Self { dir: self.dir.join(&folder) }.save_document(name.as_str(), is_text, bytes, same)?;
        Ok(Saved { file: folder.join(saved.file), ..saved })
    }

    /// The writer for [`OLDER`], which is marked first.
    pub fn older(&self) -> Result<Self> {
        let dir = self.dir.join(OLDER);
        Part::Older.begin(&dir).map(|()| Self { dir })
    }

    /// Returns its folder within the export.
    pub(crate) fn begin_collection(&self, id: CollectionId, title: &str) -> Result<PathBuf> {
        let folder = folder(id, title);
        Part::Collection(Name::composed(title).into()).begin(&self.dir.join(&folder)).map(|()| folder)
    }
}

impl Document {
    pub(crate) fn collection(&self) -> CollectionId {
        Name::split_stored(&self.name).0
    }

    /// As the index in its collection's `folder` has it.
    pub(crate) fn seen_from(mut self, folder: &Path) -> Result<Self> {
        self.name = Name::split_stored(&self.name).1.into();
        self.saved.file = self.saved.file.strip_prefix(folder)?.into();
        Ok(self)
    }

    /// The inverse of that.
    pub(crate) fn listed_in(mut self, collection: CollectionId, folder: &Path) -> Result<Self> {
        self.name = Name::new(&self.name)?.within(collection).to_stored().into();
        self.saved.file = folder.join(self.saved.file);
        Ok(self)
    }
}

/// The number keeps apart titles that a file system would not.
fn folder(CollectionId(number): CollectionId, title: &str) -> PathBuf {
    Path::new(COLLECTIONS).join(format!("{number}-{}", in_a_name(title)))
}

pub(crate) fn in_a_name(title: &str) -> String {
    title.replace(|it: char| !it.is_alphanumeric(), "-")
}
