use std::io;
use std::path::PathBuf;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Damaged, NameError, SnapshotId, TextIndex, Unfit};
use lanternfold_protocol::keyring::{NoKey, Unopened};
use lanternfold_protocol::queries::LookUp;
use lanternfold_protocol::trust::{Epoch, EpochCause, Role};

/// No variant holds a name that was asked for, so errors are safe to log.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The caller asked for something that cannot be right. Trying again will not help.
    #[error(transparent)]
    Input(#[from] Mistake),
    /// A write that was refused was not applied, and never will be.
    #[error("refused: {0}")]
    Refused(Cause),
    /// What came back did not match the library's signatures and hashes. None of it is returned.
    #[error("verification failed: {0}")]
    Verification(Mismatch),
    /// The credential has expired, was revoked, or does not allow this.
    #[error("not authorised: {0}")]
    NotAuthorised(Denial),
    /// The library did not say in time whether a write took effect. It may yet do so.
    #[error("the write may or may not have been applied ({0}); look, or simply repeat it")]
    UnknownOutcome(Doubt),
    /// The retrieval was verified. Servers must not see it followed by a long one that no person asked for.
    #[error("this is a long document, which lies in more slots than were fetched")]
    Long {
        /// The snapshot that was read.
        snapshot: u64,
    },
    /// The index of the documents' text has been replaced since the caller read it. That is public.
    #[error("the index of the documents' text has just been replaced; try again")]
    Superseded,
    /// The folder in [`Options::state`](crate::Options::state), or the store in its place, cannot be read or written.
    #[error("cannot use the reader's state in {}: {}", .0.display(), .1)]
    State(PathBuf, io::Error),
    /// The system would not start the client's threads.
    #[error("cannot start a thread: {0}")]
    Threads(io::Error),
    /// The process that reads a PDF for an upload could not run to its end, through no fault of the PDF.
    #[error("the process that reads PDFs failed ({0}), so nothing was written; try again")]
    Unread(io::Error),
}

/// What was wrong with the caller's request.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Mistake {
    #[error("the profile is damaged; ask the library's tenant for a new one")]
    DamagedProfile,
    #[error(transparent)]
    Unfit(Unfit),
    #[error("a search fetches at most {} blocks", TextIndex::BLOCKS_IN_A_SEARCH)]
    TooManyBlocks,
    #[error("at most {} names can be located at once", LookUp::Results.documents())]
    TooManyNames,
    #[error("an index has at most {} generations", TextIndex::MOST_GENERATIONS)]
    TooManyGenerations,
    #[error(
        "this is not the `next` of a page of this search, or the library has become large since; begin the search again"
    )]
    OtherCursor,
    #[error("no version is kept under that entry; it may have expired or been purged")]
    NoSuchVersion,
    /// See [`Refusal::NoDestination`].
    #[error("{}; nothing was written", Refusal::NoDestination)]
    NoDestination,
    #[error("{}", Refusal::Taken)]
    Taken,
    #[error(transparent)]
    Name(NameError),
    #[error("nothing was moved: {0}")]
    Unmovable(&'static str),
    /// A node has found it, and says what in its own words.
    #[error(transparent)]
    Reported(Refusal),
}

/// Why an operation was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// The library has more to do than it can carry.
    #[error("{}", Refusal::Busy)]
    Overload,
    /// This credential has asked for more than its rate.
    #[error("{}", Refusal::Throttled)]
    Throttled,
    /// Time ran out, with no other reason given.
    #[error("{}", Refusal::TimedOut)]
    Deadline,
    /// Time ran out while a node was learning what the operation needs.
    #[error("a node is still catching up")]
    Behind,
    /// Time ran out while each librarian left the write to another.
    #[error("the librarians did not agree in time which of them commits")]
    Contention,
    /// The write was decided on a snapshot, and its name may have been written since.
    #[error("{}", Refusal::Changed)]
    Changed,
    /// The library has no room to keep the version that the write would displace. Only its tenant can mend that.
    #[error("{}", Refusal::ArchiveFull)]
    ArchiveFull,
    /// Something that it needs is down, broken or not there yet.
    #[error(transparent)]
    Unavailable(Outage),
}

/// What is down, broken or not there yet.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Outage {
    /// As the nodes, or the links to them, have it.
    #[error(transparent)]
    Reported(Refusal),
    #[error("no librarian that could take the write can be reached")]
    NoLibrarian,
    #[error("the servers have lost a snapshot that was committed; tell the library's tenant")]
    SnapshotLost,
    #[error(
        "no server proves that the library still holds what this device last saw; tell the tenant, whose operators can put \
         back lost `tile-` files from any backup. Only if the tenant says that none is left, remove this device's state folder"
    )]
    NoAncestry,
    #[error("the servers no longer hold a stripe, which a write may have replaced")]
    StripeGone,
    #[error("part of the log cannot be read: {0}")]
    LogUnreadable(Refusal),
    #[error("part of the log or of the earlier versions cannot be read: {0}")]
    ArchiveUnreadable(Refusal),
    #[error("the catalog is being replaced")]
    NoCatalog,
    #[error(transparent)]
    TextIndex(lanternfold_text::Unreadable),
    #[error("this client has been disconnected")]
    Disconnected,
}

/// What did not verify.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Mismatch {
    /// A message is damaged or forged, or the library shows two histories.
    #[error(transparent)]
    Message(Refusal),
    #[error("the answers do not add up to the document; a server or relay is at fault")]
    Answers,
    #[error("{}", Damaged)]
    Packing,
    #[error("a document is not where the catalog has it")]
    Misplaced,
    #[error("the log has been rewritten: its pages are not those that were committed")]
    LogPages,
    #[error("the log has been rewritten: its first {0} entries are not what they were")]
    LogEntries(u64),
    /// Every read ends so until a person has been told, and [`Client::accept_loss`](crate::Client::accept_loss) is called.
    #[error(transparent)]
    Loss(#[from] DeclaredLoss),
}

/// The tenant has signed that the library goes on without a snapshot that this device has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the library's tenant has declared that {}, and snapshot {}, which this device has seen, is no longer in the library. \
     What you read or wrote last may be gone, or back at an older version",
    match .epoch.cause {
        EpochCause::Migration => "it was moved to a new format as of an earlier snapshot",
        EpochCause::Loss => "its newest changes were lost",
        EpochCause::StolenRoot => "its root key was replaced, and a roster which this device followed is undone",
    },
    .seen.number
)]
pub struct DeclaredLoss {
    /// The device's mark.
    pub seen: SnapshotId,
    /// The tenant's word.
    pub epoch: Epoch,
}

/// Who said that the profile does not allow an operation.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Denial {
    #[error("this is {}'s profile; {deed} takes {}'s", with_article(*.has), with_article(*.needs))]
    Role { has: Role, needs: Role, deed: &'static str },
    /// The nodes did, in these words.
    #[error("{0}")]
    Reported(String),
}

/// Why the outcome of a write is not known.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Doubt {
    /// Some try may have taken effect, and this ended the last.
    #[error(transparent)]
    LastTry(Refusal),
    #[error("a librarian gave a receipt, but did not show that the servers hold it")]
    Unproven,
    #[error("it is stored, but may not be visible yet: {0}")]
    Unsettled(Refusal),
    /// The servers were not shown to hold this snapshot as it was when a provisional write was stored.
    #[error(
        "the library may have lost snapshot {0}, as by going back to a backup; keep your copies, and tell the tenant"
    )]
    OtherHistory(u64),
    /// Were the library to lose the write, this device would not notice.
    #[error("it is stored, but this device cannot remember that: {0}")]
    Unremembered(String),
    #[error("this client has been disconnected")]
    Disconnected,
}

fn with_article(role: Role) -> String {
    if matches!(role, Role::Admin | Role::Indexer) { format!("an {role}") } else { format!("a {role}") }
}

impl From<Outage> for Error {
    fn from(outage: Outage) -> Self {
        Self::Refused(Cause::Unavailable(outage))
    }
}

/// It is found while decoding, and depends on the document. So it must not pass for a refusal, which invites a retry.
impl From<NoKey> for Error {
    fn from(lack: NoKey) -> Self {
        Self::NotAuthorised(Denial::Reported(lack.to_string()))
    }
}

impl From<Unopened> for Error {
    fn from(why: Unopened) -> Self {
        match why {
            Unopened::NoKey(lack) => lack.into(),
            Unopened::Damaged => Self::Verification(Mismatch::Packing),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Denied(why) => Self::NotAuthorised(Denial::Reported(why)),
            Refusal::Invalid(_) | Refusal::Purged => Self::Input(Mistake::Reported(refusal)),
            Refusal::NoDestination => Mistake::NoDestination.into(),
            Refusal::Taken => Mistake::Taken.into(),
            Refusal::Undecided(_) => Self::UnknownOutcome(Doubt::LastTry(refusal)),
            Refusal::Malformed | Refusal::Fork(_) => Self::Verification(Mismatch::Message(refusal)),
            Refusal::Busy => Self::Refused(Cause::Overload),
            Refusal::Throttled => Self::Refused(Cause::Throttled),
            Refusal::TimedOut => Self::Refused(Cause::Deadline),
            Refusal::Behind => Self::Refused(Cause::Behind),
            Refusal::OtherLibrarian => Self::Refused(Cause::Contention),
            Refusal::Changed => Self::Refused(Cause::Changed),
            Refusal::ArchiveFull => Self::Refused(Cause::ArchiveFull),
            Refusal::Missing => Outage::SnapshotLost.into(),
            _ => Outage::Reported(refusal).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_words_cannot_pass_an_outage_off_as_overload() {
        assert!(matches!(Refusal::Busy.into(), Error::Refused(Cause::Overload)));
        let outage = Refusal::Unavailable(Refusal::Busy.to_string());
        assert!(matches!(outage.into(), Error::Refused(Cause::Unavailable(_))));
    }
}
