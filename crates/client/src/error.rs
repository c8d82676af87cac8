use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Unfit, UnpackError};

/// No variant holds a name that was asked for, so errors are safe to log.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The caller asked for something that cannot be right. Trying again will not help.
    #[error("{0}")]
    Input(String),
    /// A write that was refused was not applied, and never will be.
    #[error("refused: {0}")]
    Refused(Cause),
    /// What came back did not match the library's signatures and hashes. None of it is returned.
    #[error("verification failed: {0}")]
    Verification(String),
    /// The credential has expired, was revoked, or does not allow this.
    #[error("not authorised: {0}")]
    NotAuthorised(String),
    /// The library did not say in time whether a write took effect. It may yet do so.
    #[error("the write may or may not have been applied ({0}); look, or simply repeat it")]
    UnknownOutcome(String),
    /// The retrieval was verified. Servers must not see it followed by a long one that no person asked for.
    #[error("this is a long document, which lies in more slots than were fetched")]
    Long {
        /// The snapshot that was read.
        snapshot: u64,
    },
    /// The index of the documents' text has been replaced since the caller read it. That is public.
    #[error("the index of the documents' text has just been replaced; try again")]
    Superseded,
    /// The folder in [`Options::state`](crate::Options::state) cannot be read or written.
    #[error("cannot use the reader's state in {}: {}", .0.display(), .1)]
    State(std::path::PathBuf, std::io::Error),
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
    /// Something that it needs is down, broken or not there yet.
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    pub(crate) fn of_unpacking(error: UnpackError, snapshot: u64) -> Self {
        match error {
            UnpackError::Long => Self::Long { snapshot },
            UnpackError::Damaged => Self::Verification(error.to_string()),
        }
    }

    /// A refusal for [`Cause::Unavailable`].
    pub fn unavailable(why: impl Into<String>) -> Self {
        Self::Refused(Cause::Unavailable(why.into()))
    }
}

impl From<Unfit> for Error {
    fn from(unfit: Unfit) -> Self {
        Self::Input(unfit.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Denied(why) => Self::NotAuthorised(why),
            Refusal::Invalid(why) => Self::Input(why),
            Refusal::Undecided(why) => Self::UnknownOutcome(why),
            Refusal::Malformed | Refusal::Fork(_) => Self::Verification(refusal.to_string()),
            Refusal::Busy => Self::Refused(Cause::Overload),
            Refusal::Throttled => Self::Refused(Cause::Throttled),
            Refusal::Behind | Refusal::TimedOut | Refusal::OtherLibrarian => Self::Refused(Cause::Deadline),
            Refusal::Missing => {
                Self::unavailable("the servers have lost a snapshot that was committed; tell the library's tenant")
            }
            _ => Self::unavailable(refusal.to_string()),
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
