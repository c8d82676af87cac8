//! From an error to the message and exit code that scripts rely on.

use std::io;
use std::process::ExitCode;
use std::sync::OnceLock;

use lanternfold_client::{Cause, Client, Error, FixedDelay, Mismatch, Mistake, NameError, ProfileError};
use lanternfold_front::site::SiteError;
use lanternfold_node::BadInput;
use lanternfold_scheme::SettingsError;

pub const HELP: &str = "Exit codes: 0 done, 2 bad usage or input, 3 no such document, 4 refused (too few servers, \
overload, deadline), 5 failed verification, 6 not authorised, 7 a write whose outcome is unknown, \
8 a long document, asked for without --long, 1 anything else.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Code {
    Other,
    BadInput,
    NotFound,
    Refused,
    /// A refusal that only somebody's act will end. Its own words say whose.
    Blocked,
    Verification,
    NotAuthorised,
    UnknownOutcome,
    Long,
}

impl From<Code> for ExitCode {
    fn from(code: Code) -> Self {
        Self::from(match code {
            Code::Other => 1,
            Code::BadInput => 2,
            Code::NotFound => 3,
            Code::Refused | Code::Blocked => 4,
            Code::Verification => 5,
            Code::NotAuthorised => 6,
            Code::UnknownOutcome => 7,
            Code::Long => 8,
        })
    }
}

/// A failure of the command's own.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct Failure(pub Code, pub String);

impl Failure {
    pub fn not_found() -> anyhow::Error {
        Self(Code::NotFound, "no such document; `lanternfold search` finds names".into()).into()
    }
}

/// For `status` and `doctor`, which have found that the library fails some of its users. Trying again is no advice for that.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Outage(pub String);

/// The client is kept, since freeing a large catalog would use the pause up.
static LAST_PAUSE: OnceLock<(FixedDelay, Client)> = OnceLock::new();

/// A script's next command shows when this one ended. So all that follows, its last words too, hides in this pause.
pub fn after(delay: FixedDelay, client: &Client) {
    _ = LAST_PAUSE.set((delay, client.clone()));
}

pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let code = tell(outcome);
    if let Some((delay, _)) = LAST_PAUSE.get() {
        std::thread::sleep(delay.rest());
    }
    code
}

fn tell(outcome: anyhow::Result<()>) -> ExitCode {
    let lost = lanternfold_node::printing::lost_output();
    match outcome.and(lost.map_or(Ok(()), |why| Err(anyhow::anyhow!("it is done, but its output was lost: {why}")))) {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever was reading our output has seen enough.
        Err(error)
            if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("lanternfold: {error:#}");
            let code = code(&error);
            match code {
                Code::Refused => {
                    eprintln!("Try again shortly. `lanternfold status` shows which nodes are down or behind.")
                }
                _ if matches!(error.downcast_ref(), Some(Error::Verification(Mismatch::Loss(_)))) => {
                    eprintln!("Keep any copies that you have. Then `lanternfold accept-loss` lets this device go on.")
                }
                _ if lacks_a_destination(&error) => {
                    eprintln!("Add --collection NAME, or --everybody if every reader of the library may have it.")
                }
                _ if is_of_a_backup(&error) => {}
                Code::Verification => {
                    eprintln!("No unverified byte was kept. Tell the library's tenant; `get --direct` may succeed.")
                }
                Code::NotAuthorised => eprintln!("Ask the library's tenant for a profile that allows this."),
                Code::Long => eprintln!(
                    "`get --long` retrieves it, and shows the servers that a long retrieval was made. The text of a long \
                     PDF is an ordinary document, under the same name with .txt added."
                ),
                _ => {}
            }
            code.into()
        }
    }
}

fn is_of_a_backup(error: &anyhow::Error) -> bool {
    error.is::<lanternfold_backup::Damaged>() || error.is::<lanternfold_backup::Flaw>()
}

fn lacks_a_destination(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Input(Mistake::NoDestination)))
}

/// Whether every other write of the command would fail in the same way.
pub fn bars_all_writes(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::NotAuthorised(_))) || lacks_a_destination(error)
}

pub fn code(error: &anyhow::Error) -> Code {
    match (error.downcast_ref(), error.downcast_ref()) {
        _ if is_of_a_backup(error) => Code::Verification,
        (Some(Failure(code, _)), _) => *code,
        (_, Some(Error::Input(_))) => Code::BadInput,
        (_, Some(Error::Refused(Cause::ArchiveFull))) => Code::Blocked,
        (_, Some(Error::Refused(_) | Error::Superseded)) => Code::Refused,
        (_, Some(Error::Verification(_))) => Code::Verification,
        (_, Some(Error::NotAuthorised(_))) => Code::NotAuthorised,
        (_, Some(Error::UnknownOutcome(_))) => Code::UnknownOutcome,
        (_, Some(Error::Long { .. })) => Code::Long,
        _ if error.is::<Outage>() => Code::Blocked,
        _ if error.is::<NameError>()
            || error.is::<ProfileError>()
            || error.is::<BadInput>()
            || error.is::<SiteError>()
            || error.is::<SettingsError>() =>
        {
            Code::BadInput
        }
        _ => Code::Other,
    }
}

/// The outcome of work on several documents, each of whose failures has been reported with its code.
pub fn summary(codes: &[Code], total: usize) -> anyhow::Result<()> {
    // The higher codes are the ones that a script can least afford to miss. A long document is no graver than a missing one.
    let gravity = |&&code: &&Code| if code == Code::Long { (Code::NotFound, true) } else { (code, false) };
    codes
        .iter()
        .max_by_key(gravity)
        .map_or(Ok(()), |&code| Err(Failure(code, format!("{} of {total} failed", codes.len())).into()))
}
