//! Knowing a purged document's bytes again, also in a library that is founded from an export and so has other keys.
//!
//! The archive's mark of those bytes is their [`Trace`] under AES-256, with a key of the staff's. Servers and readers can
//! test no guess against it. An admin can turn it back, for an export to carry.

use aes::Aes256;
use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use serde::{Deserialize, Serialize};

use super::{CollectionId, Key, Keyring};
use crate::catalog::NameTag;
use crate::trust::Digest;

const TRACE_BYTES: usize = 12;

/// A short hash of a [content](crate::catalog::Opened::content) and its collection. It has no key, so it is for admins alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace(#[serde(with = "hex")] [u8; TRACE_BYTES]);

impl Trace {
    /// The same bytes have another in each collection, or a writer could ask what was purged from one that is not hers.
    pub fn of(CollectionId(collection): CollectionId, content: Digest) -> Self {
        let hash = Digest::of_parts([&b"lanternfold trace 1"[..], &collection.to_le_bytes(), &content.0]);
        Self(*hash.0.first_chunk().expect("a trace is shorter than a digest"))
    }
}

impl Keyring {
    /// The mark that a purge leaves of the bytes with this trace.
    pub fn mark_of(&self, Trace(trace): Trace) -> NameTag {
        let mut block = aes::Block::default();
        block[..TRACE_BYTES].copy_from_slice(&trace);
        self.marks_cipher().encrypt_block(&mut block);
        NameTag(block.into())
    }

    /// Undoes [`Self::mark_of`]. Any other mark, such as a name's, gives nothing.
    pub fn trace_in(&self, NameTag(mark): NameTag) -> Option<Trace> {
        let mut block = mark.into();
        self.marks_cipher().decrypt_block(&mut block);
        let (&trace, padding) = block.split_first_chunk()?;
        padding.iter().all(|&byte| byte == 0).then_some(Trace(trace))
    }

    fn marks_cipher(&self) -> Aes256 {
        let none = Key::default();
        let naming = self.holdings.get(&CollectionId::STAFF).map_or(&none, |holding| &holding.naming);
        Aes256::new(naming.derive("purged", b"").as_bytes().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_goes_from_one_librarys_staff_to_anothers_and_tells_nobody_else_anything() {
        let [old, new] = [1, 2].map(|seed| Keyring::from_seed([seed; 32], &["Housing"]));
        let content = Digest::of(b"The memo.");
        let [trace, elsewhere] = [CollectionId(1), CollectionId::EVERYBODY].map(|it| Trace::of(it, content));
        let mark = old.mark_of(trace);
        assert_eq!(old.trace_in(mark), Some(trace));
        assert_ne!(old.mark_of(elsewhere), mark);

        let mut member = old.clone();
        member.holdings.remove(&CollectionId::STAFF);
        for other in [new, member] {
            assert_ne!(other.mark_of(trace), mark);
            assert_eq!(other.trace_in(mark), None);
        }
        assert_eq!(old.trace_in(NameTag::of(&old, &"memo".parse().unwrap(), false)), None);
    }
}
