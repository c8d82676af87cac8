//! Which messages pass which on a connection.

use bytes::Bytes;

use crate::messages::{Ask, Request, RequestKind, Retrieve};
use crate::queries::Span;
use crate::trust::encoding::{decode_sharing, decode_start};

/// The place of a request, and of its reply. It follows from the kind of request alone, so it tells nobody anything.
/// Messages of one priority keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Small calls, such as pins and statuses.
    First,
    /// Queries with their sums and folds, and the steps of a commit.
    Usual,
    /// What is large, and takes its time anyway.
    Last,
}

impl Priority {
    /// The most urgent first.
    pub const ALL: [Self; 3] = [Self::First, Self::Usual, Self::Last];

    /// That of an encoded [`Request`].
    pub fn of(request: &Bytes) -> Self {
        use RequestKind as Kind;
        match decode_start(request) {
            Ok(Kind::Ask | Kind::Retrieve) => match decode_sharing(request) {
                Ok(Request::Ask(Ask { span, .. }) | Request::Retrieve(Retrieve { span, .. })) => {
                    if matches!(span, Span::Range(_)) { Self::Last } else { Self::Usual }
                }
                _ => Self::First,
            },
            // A query must not pass the parts of it that are sent ahead.
            Ok(Kind::GetSums | Kind::Prepare | Kind::Park) => Self::Usual,
            // A server that heard of a commit before its pieces had come would rebuild them from its peers.
            Ok(Kind::Stage | Kind::Restage | Kind::Publish | Kind::Compact) => Self::Usual,
            Ok(Kind::Witness | Kind::Countersign) => Self::Usual,
            Ok(Kind::GetManifests | Kind::GetFronts | Kind::GetBlob | Kind::GetCatchUp | Kind::GetRun) => Self::Last,
            Ok(Kind::GetPiece | Kind::GetBands | Kind::Rebuild | Kind::GetTile | Kind::Remake) => Self::Last,
            Ok(Kind::Write | Kind::WriteIndex | Kind::StoreChunk | Kind::Shelve | Kind::GetUnshelved) => Self::Last,
            _ => Self::First,
        }
    }
}
