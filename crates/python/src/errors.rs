//! From the client's errors to the exceptions of `lanternfold/errors.py`.

use lanternfold_client::Error;
use pyo3::prelude::*;

pub fn raised(error: Error) -> PyErr {
    let class = match error {
        Error::Input(lanternfold_client::Mistake::Taken) => "Exists",
        Error::Input(_) => "BadInput",
        Error::Refused(_) | Error::Superseded => "Refused",
        Error::Verification(_) => "VerificationFailed",
        Error::NotAuthorised(_) => "NotAuthorised",
        Error::UnknownOutcome(_) => "UnknownOutcome",
        Error::Long { .. } => "LongDocument",
        Error::State(..) | Error::Threads(_) | Error::Unread(_) => "Error",
    };
    raised_as(class, error)
}

pub fn bad_input(why: impl ToString) -> PyErr {
    raised_as("BadInput", why)
}

pub fn raised_as(class: &str, message: impl ToString) -> PyErr {
    Python::attach(|py| {
        let made =
            py.import("lanternfold.errors").and_then(|errors| errors.call_method1(class, (message.to_string(),)));
        made.map_or_else(|error| error, PyErr::from_value)
    })
}
