//! HPKE's key schedule (RFC 9180, base mode: X25519, HKDF-SHA256, AES-128-GCM), for one message.
//!
//! HPKE libraries make a new key pair for every recipient, and work out the recipient's public key again for every
//! message. Together that is a quarter of what sealing and opening cost. The tests check both directions against
//! the implementation in rustls.

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::hmac;

use crate::trust::encoding::Malformed;

const KEM: &[u8] = b"KEM\x00\x20";
const SUITE: &[u8] = b"HPKE\x00\x20\x00\x01\x00\x01";

/// An X25519 key with its public half.
pub struct KeyPair {
    secret: PrivateKey,
    pub public: [u8; 32],
}

impl KeyPair {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = PrivateKey::from_private_key(&X25519, seed).expect("any 32 bytes will do");
        let public = secret.compute_public_key().expect("an X25519 key has a public half");
        Self { public: public.as_ref().try_into().expect("an X25519 key has 32 bytes"), secret }
    }

    /// The key and nonce of a message to `recipient`. Fails for a key of low order.
    pub fn sealing(&self, recipient: &[u8; 32], info: &[u8]) -> Result<(LessSafeKey, Nonce), Malformed> {
        self.agree(recipient, [self.public, *recipient], info)
    }

    /// The key and nonce of a message from `sender`. Fails for a key of low order.
    pub fn opening(&self, sender: &[u8; 32], info: &[u8]) -> Result<(LessSafeKey, Nonce), Malformed> {
        self.agree(sender, [*sender, self.public], info)
    }

    fn agree(&self, other: &[u8; 32], ends: [[u8; 32]; 2], info: &[u8]) -> Result<(LessSafeKey, Nonce), Malformed> {
        let other = UnparsedPublicKey::new(&X25519, other);
        let agreed = agreement::agree(&self.secret, other, Malformed, |dh| Ok(extract(KEM, b"", "eae_prk", dh)))?;
        let shared = expand(KEM, &agreed, "shared_secret", ends.as_flattened(), 32);
        let (no_psk, info) = (extract(SUITE, b"", "psk_id_hash", b""), extract(SUITE, b"", "info_hash", info));
        let context = [&[0], no_psk.as_ref(), info.as_ref()].concat();
        let secret = extract(SUITE, shared.as_ref(), "secret", b"");
        let key = UnboundKey::new(&AES_128_GCM, &expand(SUITE, &secret, "key", &context, 16).as_ref()[..16]);
        let nonce =
            Nonce::try_assume_unique_for_key(&expand(SUITE, &secret, "base_nonce", &context, 12).as_ref()[..12]);
        Ok((LessSafeKey::new(key.expect("a key of 16 bytes")), nonce.expect("a nonce of 12 bytes")))
    }
}

/// The RFC's `LabeledExtract`.
fn extract(suite: &[u8], salt: &[u8], label: &str, material: &[u8]) -> hmac::Tag {
    mac(salt, &[b"HPKE-v1", suite, label.as_bytes(), material])
}

/// The RFC's `LabeledExpand`, which is the first `length` bytes of this.
fn expand(suite: &[u8], key: &hmac::Tag, label: &str, info: &[u8], length: u8) -> hmac::Tag {
    mac(key.as_ref(), &[&[0, length], b"HPKE-v1", suite, label.as_bytes(), info, &[1]])
}

fn mac(key: &[u8], parts: &[&[u8]]) -> hmac::Tag {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    context.sign()
}
