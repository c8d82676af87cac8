//! What can go wrong, as the API reports it.

use axum::Json;
use axum::extract::rejection::{BytesRejection, JsonRejection, QueryRejection};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use lanternfold_client::{Error, Mismatch, Mistake};
use serde::Serialize;

/// A code for programs and a sentence for people.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    #[serde(rename = "error")]
    pub kind: Kind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    BadInput,
    Forbidden,
    NotAuthorised,
    NotFound,
    Exists,
    Changed,
    Long,
    TooLarge,
    Internal,
    Verification,
    Loss,
    Refused,
    NoCatalog,
    UnknownOutcome,
}

impl Problem {
    pub fn new(kind: Kind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.kind {
            Kind::BadInput => StatusCode::BAD_REQUEST,
            Kind::Forbidden | Kind::NotAuthorised => StatusCode::FORBIDDEN,
            Kind::NotFound => StatusCode::NOT_FOUND,
            Kind::Exists | Kind::Long => StatusCode::CONFLICT,
            Kind::Changed => StatusCode::PRECONDITION_FAILED,
            Kind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Kind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Kind::Verification | Kind::Loss => StatusCode::BAD_GATEWAY,
            Kind::Refused | Kind::NoCatalog => StatusCode::SERVICE_UNAVAILABLE,
            Kind::UnknownOutcome => StatusCode::GATEWAY_TIMEOUT,
        };
        (status, Json(self)).into_response()
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Input(why @ Mistake::NoDestination) => {
                Self::new(Kind::BadInput, format!("{why}. Add collection=TITLE or everybody=true."))
            }
            Error::Input(why @ Mistake::Taken) => Self::new(Kind::Exists, why),
            Error::Input(why) => Self::new(Kind::BadInput, why),
            Error::Refused(why) => Self::new(Kind::Refused, why),
            Error::Verification(Mismatch::Loss(loss)) => Self::new(Kind::Loss, loss),
            Error::Verification(why) => Self::new(Kind::Verification, why),
            Error::NotAuthorised(why) => Self::new(Kind::NotAuthorised, why),
            Error::UnknownOutcome(_) => Self::new(Kind::UnknownOutcome, error),
            Error::Long { .. } => Self::new(Kind::Long, error),
            Error::Superseded => Self::new(Kind::Refused, error),
            Error::State(..) | Error::Threads(_) | Error::Unread(_) => Self::new(Kind::Internal, error),
        }
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(Kind::BadInput, rejection.body_text())
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        Self::new(Kind::BadInput, rejection.body_text())
    }
}

impl From<BytesRejection> for Problem {
    fn from(rejection: BytesRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Self::new(Kind::TooLarge, "It is larger than this library takes."),
            _ => Self::new(Kind::BadInput, rejection.body_text()),
        }
    }
}

impl From<tokio::task::JoinError> for Problem {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(Kind::Internal, error)
    }
}
