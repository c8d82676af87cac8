//! What every kind of write needs to know of the librarians.

use lanternfold_protocol::{Members, Refusal};

/// The positions of the librarians that have not been revoked.
pub(super) fn in_office(members: &Members) -> impl Iterator<Item = usize> {
    (0..members.librarians.len()).filter(|&at| !members.roster.revoked.contains(&members.librarians[at].node.key))
}

pub(super) fn is_silence(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Broken | Refusal::Unreachable)
}
