//! From a verified seat, and the ranges that came after it, to the document.

use lanternfold_protocol::catalog::{Header, Ranges};
use lanternfold_scheme::Scheme;

use crate::{Error, Mismatch};

/// What a retrieval has found.
pub enum Outcome {
    Document(Vec<u8>),
    Missing,
    /// It has so many slots, which is more than were fetched.
    Long(usize),
}

/// `decoded` is what the `ranges` have written. A plain retrieval has none.
pub fn assemble(scheme: &Scheme, seat: Option<&[u8]>, ranges: &Ranges, decoded: Vec<u8>) -> Result<Outcome, Error> {
    let header = seat.map(|seat| Header::parse(scheme.slot_bytes, seat)).transpose();
    let stub = header.as_ref().ok().and_then(|header| header.as_ref()?.stub());
    let is_too_long = stub.is_some_and(|stub| stub.slots() * scheme.slot_bytes > decoded.len());
    // Whatever the seat held, or damage to a range would find out what that was.
    ranges.verify(stub.filter(|_| !is_too_long)).map_err(|_| Error::Verification(Mismatch::Answers))?;
    let outcome = header.and_then(|header| match (header, stub) {
        (None, _) => Ok(Outcome::Missing),
        (_, Some(stub)) if is_too_long => Ok(Outcome::Long(stub.slots())),
        (Some(header), _) => header.unpack(decoded).map(Outcome::Document),
    });
    outcome.map_err(|_| Error::Verification(Mismatch::Packing))
}
