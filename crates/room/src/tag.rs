//! The `ETag` of a document. It has many, since any snapshot from its last write on will do.

use axum::http::header::{ETAG, HeaderName, HeaderValue};
use lanternfold_client::{HistoryId, Seen};

pub fn header(Seen { snapshot, history: HistoryId(history) }: Seen) -> [(HeaderName, String); 1] {
    [(ETAG, format!("\"{snapshot}-{:016x}\"", u64::from_be_bytes(history)))]
}

/// A number by itself may be of any history, and so matches no version.
pub fn parse(value: &HeaderValue) -> Option<Seen> {
    let tag = value.to_str().ok()?.strip_prefix('"')?.strip_suffix('"')?;
    let (snapshot, history) = tag.split_once('-').unwrap_or((tag, "0"));
    let history = HistoryId(u64::from_str_radix(history, 16).ok()?.to_be_bytes());
    Some(Seen { snapshot: snapshot.parse().ok()?, history })
}
