use lanternfold_protocol::Refusal;

/// No variant holds a name that was asked for, so errors are safe to log.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Input(String),
    /// Too few servers, overload, or the deadline. A write that was refused was not applied, and never will be.
    #[error("refused: {0}")]
    Refused(String),
    #[error("verification failed: {0}")]
    Verification(String),
    #[error("not authorised: {0}")]
    NotAuthorised(String),
    #[error("the write may or may not have been applied ({0}); look, or simply repeat it")]
    UnknownOutcome(String),
    #[error("cannot use the reader's state in {}: {}", .0.display(), .1)]
    State(std::path::PathBuf, std::io::Error),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Denied(why) => Self::NotAuthorised(why),
            Refusal::Invalid(why) => Self::Input(why),
            Refusal::Undecided(why) => Self::UnknownOutcome(why),
            Refusal::Malformed | Refusal::Fork(_) => Self::Verification(refusal.to_string()),
            Refusal::Missing => {
                Self::Refused("the servers do not have a snapshot that this device has already seen".into())
            }
            Refusal::Behind => Self::Refused("too few servers answered in time".into()),
            _ => Self::Refused(refusal.to_string()),
        }
    }
}
