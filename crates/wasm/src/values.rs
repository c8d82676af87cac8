//! Values and errors as `web/reader/src/types.ts` and `error.ts` have them.

use std::fmt::Display;

use js_sys::{JSON, Reflect};
use lanternfold_client::{Cause, Details, Error, Mismatch, Name};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

pub type Outcome<T> = Result<T, Problem>;

/// It is thrown as a plain object, which can be posted to another thread.
#[derive(Serialize)]
pub struct Problem {
    pub kind: &'static str,
    pub message: String,
}

impl Problem {
    /// The caller's mistake.
    pub fn input(why: impl Display) -> Self {
        Self { kind: "input", message: why.to_string() }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Input(lanternfold_client::Mistake::Taken) => "exists",
            Error::Input(_) => "input",
            Error::Refused(Cause::Overload) => "overload",
            Error::Refused(Cause::Throttled) => "throttled",
            Error::Refused(Cause::Deadline) => "deadline",
            Error::Refused(Cause::Changed) => "changed",
            Error::Refused(Cause::ArchiveFull) => "archive-full",
            Error::Verification(Mismatch::Loss(_)) => "loss",
            Error::Verification(_) => "verification",
            Error::NotAuthorised(_) => "not-authorised",
            Error::UnknownOutcome(_) => "unknown-outcome",
            Error::Superseded => "superseded",
            Error::State(..) => "storage",
            _ => "unavailable",
        };
        let message = error.to_string();
        // The kind says as much as these words do.
        let rest = ["refused: ", "verification failed: "].iter().find_map(|start| message.strip_prefix(start));
        Self { kind, message: rest.unwrap_or(&message).into() }
    }
}

impl From<Problem> for JsValue {
    fn from(problem: Problem) -> Self {
        to_js(&problem)
    }
}

pub fn to_js(value: &impl Serialize) -> JsValue {
    JSON::parse(&serde_json::to_string(value).expect("the value is JSON's")).expect("that is JSON")
}

/// The same with one more field, which JSON could not hold.
pub fn with_field(value: &impl Serialize, name: &str, field: impl Into<JsValue>) -> JsValue {
    let object = to_js(value);
    Reflect::set(&object, &name.into(), &field.into()).expect("the value is an object");
    object
}

pub fn from_js<T: DeserializeOwned>(value: &JsValue) -> Outcome<T> {
    let text = JSON::stringify(value).ok().and_then(|text| text.as_string());
    serde_json::from_str(text.as_deref().unwrap_or("null")).map_err(|error| {
        // The place is one in a text that the caller has never seen.
        let message = error.to_string();
        Problem::input(message.rsplit_once(" at line ").map_or(&*message, |(why, _)| why))
    })
}

/// The name as the library keeps it.
#[wasm_bindgen(js_name = checkName)]
pub fn check_name(name: &str) -> Outcome<String> {
    Ok(name_of(name)?.as_str().into())
}

pub fn name_of(text: &str) -> Outcome<Name> {
    Name::new(text).map_err(Problem::input)
}

/// Its fields, and which of them are guesses if any are.
pub fn plain_details(details: Details<&str>) -> Value {
    let (mut plain, guessed) = (json!(details.fields()), details.owned().guessed());
    if !guessed.is_empty() {
        plain["guessed"] = json!(guessed);
    }
    plain
}
