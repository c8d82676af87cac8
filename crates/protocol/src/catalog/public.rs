//! The catalog as it is without any key.

use std::sync::Arc;

use bytes::Bytes;

use crate::catalog::{
    Checkpoint, Directory, Fork, Index, Manifest, Part, ReadersPart, Runs, SealedListing, Section, SnapshotId, Summary,
};
use crate::trust::encoding::{Malformed, encode};

/// All that follows from manifests whose names one cannot read. So each server makes these sections of a checkpoint itself.
#[derive(Clone, Default)]
pub struct PublicCatalog {
    pub(super) summary: Summary,
    pub(super) index: Index,
    pub(super) directory: Directory,
}

/// All sections of a checkpoint, for [`Catalog::open`](crate::catalog::Catalog::open).
#[derive(Clone)]
pub struct SealedCatalog {
    pub(super) public: PublicCatalog,
    pub(super) listing: SealedListing,
}

impl PublicCatalog {
    /// A server keeps each in a form of its own.
    pub fn into_parts(self) -> (Summary, (Directory, Index)) {
        (self.summary, (self.directory, self.index))
    }

    /// The checkpoint whose listing lies in these runs.
    pub fn to_checkpoint(&self, runs: Runs) -> Checkpoint {
        let sections = [
            (Section::Index, self.index.to_bytes()),
            (Section::Summary, encode(&self.summary)),
            (Section::Directory, self.directory.to_bytes()),
        ];
        Checkpoint::new(self.id().number, runs, sections)
    }
}

impl Part for PublicCatalog {
    const SECTIONS: &[Section] = &[Section::Summary, Section::Index, Section::Directory];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        Ok(Self {
            summary: Summary::parse(sections)?,
            index: Index::parse(&sections[1..])?,
            directory: Directory::parse(&sections[2..])?,
        })
    }

    fn id(&self) -> SnapshotId {
        self.summary.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        self.summary.apply(manifest)?;
        self.directory.apply(manifest)?;
        self.index.apply(manifest)
    }
}

impl Part for SealedCatalog {
    const SECTIONS: &[Section] =
        &[Section::Listing, Section::Slots, Section::Summary, Section::Index, Section::Directory];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let listing = SealedListing::new(Arc::new(sections[0].clone()), Some(Arc::new(sections[1].clone())))?;
        Ok(Self { listing, public: PublicCatalog::parse(&sections[2..])? })
    }

    fn id(&self) -> SnapshotId {
        self.public.id()
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        self.public.apply(manifest)?;
        self.listing.apply(manifest)
    }
}
