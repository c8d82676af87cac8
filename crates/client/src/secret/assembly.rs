//! From a verified seat, and the ranges that came after it, to the document.

use lanternfold_protocol::catalog::Ranges;

use super::opener::Opener;
use crate::{Error, Mismatch};

/// What a retrieval has found.
pub enum Outcome {
    Document(Vec<u8>),
    Missing,
    /// It has so many slots, which is more than were fetched.
    Long(usize),
}

/// `decoded` is what the `ranges` have written. A plain retrieval has none.
pub fn assemble(opener: &Opener, seat: Option<&[u8]>, ranges: &Ranges, decoded: Vec<u8>) -> Result<Outcome, Error> {
    let opened = opener.unseal(seat);
    let stub = opened.as_ref().ok().and_then(|opened| Some(opened.as_ref()?.lodger()?.stub));
    let is_too_long = stub.is_some_and(|stub| stub.slots() * opener.scheme.slot_bytes > decoded.len());
    // Whatever the seat held, or damage to a range would find out what that was.
    let verified = ranges.verify(stub.filter(|_| !is_too_long));
    // Without the stub nothing can be said of the ranges, so then they make no difference.
    let opened = opened?;
    verified.map_err(|_| Error::Verification(Mismatch::Answers))?;
    match (opened, stub) {
        (None, _) => Ok(Outcome::Missing),
        (_, Some(stub)) if is_too_long => Ok(Outcome::Long(stub.slots())),
        (Some(opened), _) => {
            opened.unpack(decoded).map(Outcome::Document).or(Err(Error::Verification(Mismatch::Packing)))
        }
    }
}
