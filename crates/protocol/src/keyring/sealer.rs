//! ChaCha20-Poly1305 (RFC 8439) with a synthetic nonce: a keyed hash of the plain text, as in SIV (RFC 5297).
//!
//! So two librarians get the same bytes, and no caller has to keep a context unique. All that sealing twice shows is
//! whether everything was the same.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};

use super::Generation;
use super::key::Key;

const GENERATION_BYTES: usize = 4;
const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
pub(super) const OVERHEAD: usize = GENERATION_BYTES + NONCE_BYTES + TAG_BYTES;

/// One collection's key of one generation.
#[derive(Clone)]
pub struct Sealer {
    generation: Generation,
    key: Key,
}

impl Sealer {
    pub(super) fn new(generation: Generation, key: Key) -> Self {
        Self { generation, key }
    }

    /// The generation that it seals under.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Seals `plain`, so that it [opens](super::Keyring::open) only for the same collection, purpose and context. The
    /// result shows the generation and the length, and nothing else.
    pub fn seal(&self, purpose: &str, context: &[u8], plain: &[u8]) -> Vec<u8> {
        self.seal_salted(purpose, context, b"", plain)
    }

    /// The same, but equal plain texts cannot be told from others if their salts differ. Opening takes no salt.
    pub fn seal_salted(&self, purpose: &str, context: &[u8], salt: &[u8], plain: &[u8]) -> Vec<u8> {
        let key = self.key.derive(purpose, context);
        let hash = key.derive("salt", salt).derive("nonce", plain);
        let nonce: &[u8; NONCE_BYTES] = hash.as_bytes().first_chunk().expect("a nonce is shorter than a hash");
        let mut sealed = [&self.generation.0.to_le_bytes()[..], nonce, plain, &[0; TAG_BYTES]].concat();
        let (body, tag) = sealed[GENERATION_BYTES + NONCE_BYTES..].split_at_mut(plain.len());
        let made = cipher(&key).encrypt_inout_detached(nonce.into(), b"", body.into());
        tag.copy_from_slice(&made.expect("the cipher takes 256 GiB"));
        sealed
    }

    /// A further key, or a keyed hash of `context`.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        *self.key.derive(purpose, context).derive("derived", b"").as_bytes()
    }

    pub(super) fn open(&self, purpose: &str, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) =
            sealed.strip_prefix(&self.generation.0.to_le_bytes())?.split_first_chunk::<NONCE_BYTES>()?;
        let (body, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let (key, mut plain) = (self.key.derive(purpose, context), body.to_vec());
        if cipher(&key).decrypt_inout_detached(nonce.into(), b"", plain.as_mut_slice().into(), tag.into()).is_ok() {
            return Some(plain);
        }
        // The cipher has left this out, and a failure must not be quicker.
        add_stream(&[0; 32], std::hint::black_box(&mut plain));
        None
    }
}

fn cipher(key: &Key) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(key.derive("cipher", b"").as_bytes().into())
}

/// Adds ChaCha20's stream, and doing so again removes it. The key must serve for these bytes alone, and something else
/// must authenticate the result.
pub fn add_stream(key: &[u8; 32], bytes: &mut [u8]) {
    ChaCha20::new(key.into(), &[0; NONCE_BYTES].into()).apply_keystream(bytes);
}
