//! From an error to the message and exit code that scripts rely on.

use std::process::ExitCode;
use std::{fmt, io};

use lanternfold_client::{Error, NameError, ProfileError};
use lanternfold_deploy::local::BadPlan;
use lanternfold_scheme::SettingsError;

pub const HELP: &str = "Exit codes: 0 done, 2 bad usage or input, 3 no such document, 4 refused (too few servers, \
overload, deadline), 5 failed verification, 6 not authorised, 7 a write whose outcome is unknown, 1 anything else.";

/// A failure of the command's own, with its exit code.
#[derive(Debug)]
pub struct Failure(pub u8, pub String);

impl Failure {
    pub fn bad_input(why: impl fmt::Display) -> anyhow::Error {
        Self(2, why.to_string()).into()
    }

    pub fn not_found() -> anyhow::Error {
        Self(3, "no such document; `lanternfold search` finds names".into()).into()
    }
}

pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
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
                4 => eprintln!("Try again shortly. `lanternfold status` shows which nodes are down or behind."),
                5 => eprintln!("No unverified byte was kept. Tell the library's tenant; `get --direct` may succeed."),
                6 => eprintln!("Ask the library's tenant for a profile that allows this."),
                _ => {}
            }
            code.into()
        }
    }
}

pub fn code(error: &anyhow::Error) -> u8 {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(Failure(code, _)), _) => *code,
        (_, Some(Error::Input(_))) => 2,
        (_, Some(Error::Refused(_))) => 4,
        (_, Some(Error::Verification(_))) => 5,
        (_, Some(Error::NotAuthorised(_))) => 6,
        (_, Some(Error::UnknownOutcome(_))) => 7,
        _ if error.is::<NameError>()
            || error.is::<ProfileError>()
            || error.is::<BadPlan>()
            || error.is::<SettingsError>() =>
        {
            2
        }
        _ => 1,
    }
}

/// The outcome of work on several documents, each of whose failures has been reported with its code.
pub fn summary(codes: &[u8], total: usize) -> anyhow::Result<()> {
    // The higher codes are the ones that a script can least afford to miss.
    codes.iter().max().map_or(Ok(()), |&code| Err(Failure(code, format!("{} of {total} failed", codes.len())).into()))
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.1)
    }
}

impl std::error::Error for Failure {}
