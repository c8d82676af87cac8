use serde::{Deserialize, Deserializer, Serialize};

use crate::Incompatible;
use crate::catalog::{Fork, Head};
use crate::trust::encoding::Malformed;

/// Why a call brought no reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request was certainly not sent.
    #[error("cannot connect")]
    Unreachable,
    /// The request may have been carried out.
    #[error("the connection broke or fell silent")]
    Broken,
    /// A message could not be decoded, or its signature or hash is wrong.
    #[error("a message was damaged or did not verify")]
    Malformed,
    /// The caller's key or role is not allowed this.
    #[error("not authorised: {0}")]
    Denied(#[serde(deserialize_with = "printable")] String),
    /// The request cannot be right, so sending it again will not help.
    #[error("{0}")]
    Invalid(#[serde(deserialize_with = "printable")] String),
    /// The node has more to do than it can carry, and did not carry out the request.
    #[error("the library is overloaded; try again shortly")]
    Busy,
    /// The caller has asked for more than its rate.
    #[error("this credential is over its rate limit; slow down")]
    Throttled,
    /// The node itself has yet to learn something that the request needs, such as a snapshot, a piece or a key.
    #[error("still catching up")]
    Behind,
    /// The request rests on a snapshot that is too old. Start afresh from this head.
    #[error("the snapshot has expired")]
    Expired(Box<Head>),
    /// The node does not hold the piece, blob or manifest that was asked for.
    #[error("not held here")]
    Missing,
    /// Too few servers, or a broken disk or register. A write was certainly not applied.
    #[error("{0}")]
    Unavailable(#[serde(deserialize_with = "printable")] String),
    /// A write may or may not take effect.
    #[error("the outcome is not known: {0}")]
    Undecided(#[serde(deserialize_with = "printable")] String),
    /// There are two snapshots with this number.
    #[error("{}", Fork(*.0))]
    Fork(u64),
    /// The server holds a roster that has dropped it.
    #[error("the servers that this device knows of have been retired; ask for the newest roster")]
    Retired,
    /// The servers can be reached, so another librarian would fare no better. A write was certainly not applied.
    #[error("too few servers finished in time, though they show signs of life")]
    Stalling,
    /// The request was certainly not carried out. This refusal keeps its number in every version.
    #[error("{0}")]
    Incompatible(Incompatible),
    /// Whoever says so was waiting for other nodes, and its time for that ran out.
    #[error("no answer came in time")]
    TimedOut,
    /// A librarian sends the writer on to the one that is committing. The write was certainly not applied.
    #[error("another librarian is committing")]
    OtherLibrarian,
    /// A query is sealed to a key that its server has erased, or lost in a restart. Pin again, and seal afresh.
    #[error("the servers' keys have changed; try again")]
    UnknownKey,
    /// The name may have been written since the snapshot that a write was decided on. No try of that write is applied.
    /// Or there is a newer roster, which is longer than was asked for.
    #[error("it has been changed since you looked")]
    Changed,
    /// The write would displace a version, and there is no room to keep that. Trying again does not help.
    #[error(
        "earlier versions fill the room that the library has for them, so nothing can be deleted or replaced until the \
         tenant raises restore_gigabytes"
    )]
    ArchiveFull,
    /// The commit with this number lists the write as turned down, which its writer can have proved. The reason is a refusal
    /// too. It is encoded, so that no message can nest them without end.
    #[error("the write was turned down in snapshot {0}")]
    TurnedDown(u64, Box<[u8]>),
    /// A server has the snapshot that a query names, and has yet to rebuild some of its pieces.
    #[error("still rebuilding what it missed")]
    Rebuilding,
    /// Enough servers are up, but so many lack pieces that only queries of [one axis](crate::queries::Axes) would decode.
    #[error("too many servers are rebuilding what they missed while others are down; try again shortly")]
    FewWhole,
    /// The put is [one of many](crate::catalog::EarlierDetails::for_many), and its name or its bytes have been purged. No try of it is applied.
    #[error("a document with this name or these bytes was purged")]
    Purged,
    /// Too few servers still have the chunks with these numbers. The write was not applied, and can be once they are sent again.
    #[error("the servers have lost a part of the upload; repeat it")]
    Unshelved(Vec<u16>),
    /// Or a forgotten choice would publish a collection's document.
    #[error("you are a member of a collection, so a write must name a collection or everybody")]
    NoDestination,
    /// A relay has not heard from enough servers for a while. That is its own view, which a [roll call](crate::messages::CallRoll) tests.
    #[error("too few servers are available from there")]
    FewHeard,
    /// The move would replace a document, which its writer has not asked for. No try of it is applied.
    #[error("a document has the new name already, so nothing was moved")]
    Taken,
}

impl Refusal {
    /// Whether the same node may well answer a moment later.
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Unreachable | Self::Broken | Self::Behind | Self::Rebuilding | Self::TimedOut)
    }
}

/// Another node's words end up in logs and on terminals, which obey control characters.
pub(crate) fn printable<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    <&str>::deserialize(from).map(short_and_plain)
}

pub(crate) fn printable_if_any<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<&str>::deserialize(from)?.map(short_and_plain))
}

fn short_and_plain(words: &str) -> String {
    words.chars().take(500).map(|c| if c.is_control() { ' ' } else { c }).collect()
}

impl From<Malformed> for Refusal {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

impl From<crate::trust::Forged> for Refusal {
    fn from(_: crate::trust::Forged) -> Self {
        Self::Malformed
    }
}

impl From<Fork> for Refusal {
    fn from(Fork(number): Fork) -> Self {
        Self::Fork(number)
    }
}
