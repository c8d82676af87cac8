//! What a library holds at each snapshot, and the chain of hashes that proves it.
//!
//! A [`Head`] is a signature on a [`Manifest`], which holds one commit's changes and names its parent and a
//! [`Checkpoint`]. Those give the [`Catalog`], whose stripes verify [`Piece`]s and [`Seated`] documents.
//! A reader keeps only [`Part`]s of it: the [`Index`] to retrieve, and the [`SealedListing`], from which it opens a [`Listing`] to search.
//! In a large library the index has no names, and a reader looks them up in the [`Directory`].
//! A query covers the stripes of one [`Region`].
//! Long documents lie in [`WideRows`].
//! The [`Archive`] has the log and the earlier versions of documents, and the [`History`] the hashes of all earlier manifests.

mod archive;
mod bands;
mod brief;
mod certificate;
mod checkpoint;
mod date;
mod details;
mod directory;
mod filling;
mod hands;
mod head;
mod history;
mod index;
mod keys;
mod listing;
mod manifest;
mod name;
mod packing;
mod patch;
mod piece;
mod public;
mod record;
mod region;
mod run;
mod runs;
mod sealed_listing;
mod seat;
mod seats;
mod seeker;
mod select;
mod summary;
mod table;
mod text_index;
mod volume;
mod whole;
mod wide;

pub use archive::{Archive, ArchiveChanges, Coded, Keeping, KeptVersion, LogEnd, NameTag, Shelf, Splice, Volume};
pub use bands::Bands;
pub use brief::Brief;
pub use certificate::{Certificate, Vote};
pub use checkpoint::{Blob, Checkpoint, CheckpointId, Contents, Part, ReadersPart, Section};
pub use date::{Date, DateError, DateHabits};
pub use details::{Details, DetailsError, EarlierDetails, Fields, Heading};
pub use directory::{
    BucketQueries, CodedDirectory, Directory, DirectoryChanges, Guide, Sizing, Tally, Updates, Whereabouts,
};
pub use filling::{Bulk, Filling};
pub use hands::Hands;
pub use head::{Head, SnapshotId};
pub use history::{Ancestry, History, Tile};
pub use index::{Found, Index};
pub use listing::{Listed, Listing, Sieve};
pub use manifest::{Approval, Commit, CommitAttempt, Entry, MAX_STRIPES, Manifest, Move, Receipt, WriteId};
pub use name::{Name, NameError, NameKey};
pub use packing::{Change, Damaged, Destination, Limits, MAX_EXPANSION, Packed, Portion, Unfit, Upload};
pub use patch::{Difference, Patch};
pub use piece::{Label, Piece, Stripe};
pub use public::{PublicCatalog, SealedCatalog};
pub use record::{Opened, RecordSealer, Sealed};
pub use region::{Numbering, Placing, Region};
pub use run::Spool;
pub use runs::{ApprovalOfRuns, NewRun, Runs};
pub use sealed_listing::SealedListing;
pub use seat::{Location, Seated};
pub use seats::Seats;
pub use seeker::{Seeker, Unsought};
pub use summary::{Fork, Summary};
pub use table::Table;
pub use text_index::{BlockNumber, Generation, GenerationId, TextIndex};
pub use volume::{Action, Item, LogEntry, LogPage, Loss, Person, Version};
pub use whole::{Catalog, Outcome};
pub use wide::{
    Arrival, Berth, ChunkId, Class, Lodger, Ranges, RowId, Shelved, Stub, WideChanges, WideIndex, WideRow, WideRows,
};
