//! Refuses the requests that would otherwise be carried out as something else than their sender meant.

use axum::extract::{FromRequestParts, Query};
use axum::http::header::{self, HeaderName};
use axum::http::request::Parts;
use lanternfold_client::{Name, Seen};
use percent_encoding::percent_decode_str;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};

use crate::problem::{Kind, Problem};

/// A query, all of which is UTF-8. `Query` alone makes one character of all other bytes, and so one name of two.
pub struct Parameters<T>(pub T);

/// There is no query.
pub type NoParameters = Parameters<Nothing>;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

/// The snapshot in a write's `If-Match`, if it has one. It sets no condition that we would ignore.
pub struct IfMatch(pub Option<Seen>);

/// The request's body is a whole document, as it is to be stored.
pub struct WholeBody;

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Problem> {
        let is_utf8 = percent_decode_str(request.uri.query().unwrap_or_default()).decode_utf8().is_ok();
        require(is_utf8, "Names and other parameters must be in UTF-8.")?;
        Ok(Self(Query::try_from_uri(&request.uri)?.0))
    }
}

impl<S: Sync> FromRequestParts<S> for IfMatch {
    type Rejection = Problem;

    async fn from_request_parts(Parts { headers, .. }: &mut Parts, _: &S) -> Result<Self, Problem> {
        let has_other =
            headers.contains_key(header::IF_NONE_MATCH) || headers.contains_key(header::IF_UNMODIFIED_SINCE);
        require(
            !has_other,
            "A write takes no If- header but If-Match. To keep a name that is taken, add replace=false.",
        )?;
        let tags = Vec::from_iter(headers.get_all(header::IF_MATCH).iter().map(crate::tag::parse));
        require(matches!(tags[..], [] | [Some(_)]), "If-Match takes one ETag of this document, with its quotes.")?;
        Ok(Self(tags.first().copied().flatten()))
    }
}

impl<S: Sync> FromRequestParts<S> for WholeBody {
    type Rejection = Problem;

    async fn from_request_parts(Parts { headers, .. }: &mut Parts, _: &S) -> Result<Self, Problem> {
        let has = |name: HeaderName| headers.contains_key(name);
        let values = |name| headers.get_all(name).into_iter().map(|value| value.as_bytes().to_ascii_lowercase());
        let has_length = has(header::CONTENT_LENGTH) || has(header::TRANSFER_ENCODING);
        require(has_length, "Send Content-Length, or the body in chunks.")?;
        require(!has(header::CONTENT_RANGE) && !has(header::RANGE), "Send the whole document, not a range of it.")?;
        let is_plain = values(header::CONTENT_ENCODING).all(|value| value == b"identity")
            && values(header::TRANSFER_ENCODING).all(|value| value == b"chunked")
            && !values(header::CONTENT_TYPE).any(|value| value.starts_with(b"multipart/form-data"));
        require(is_plain, "Send the document's own bytes, neither encoded nor in a form.")?;
        Ok(Self)
    }
}

/// Not a name's stored form, with which whoever chooses the name could choose the collection too.
pub fn one_name<'de, D: Deserializer<'de>>(from: D) -> Result<Name, D::Error> {
    Name::new(&String::deserialize(from)?).map_err(Error::custom)
}

pub fn several_names<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Name>, D::Error> {
    Vec::<String>::deserialize(from)?.iter().map(|text| Name::new(text).map_err(Error::custom)).collect()
}

fn require(holds: bool, otherwise: &str) -> Result<(), Problem> {
    holds.then_some(()).ok_or_else(|| Problem::new(Kind::BadInput, otherwise))
}
