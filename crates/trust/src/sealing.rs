//! What keeps a relay blind: queries sealed to their share (HPKE, RFC 9180), and answers masked for the reader.

use std::fmt;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::{agreement, hmac};
use bytes::Bytes;
use lanternfold_scheme::Query;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::encoding::{Malformed, hexadecimal, shown_as_hexadecimal};

const PURPOSE: &[u8] = b"lanternfold query 1";

/// A share's public X25519 key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealingKey(#[serde(with = "hexadecimal")] [u8; 32]);

shown_as_hexadecimal!(SealingKey);

/// A share's secret X25519 key.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpeningKey(#[serde(with = "hexadecimal")] [u8; 32]);

/// A secret that travels inside one sealed query, and yields the keystream that hides its answers.
pub struct Mask(Zeroizing<[u8; 16]>);

/// Drawn by the server for each answer, so that a query sent twice never meets the same keystream.
pub type MaskNonce = [u8; 12];

impl SealingKey {
    /// Seals `query` so that it opens only with the same `context`. Fails only for a key that is no valid point.
    pub fn seal(&self, context: &[u8], query: Query) -> Result<(Bytes, Mask), Malformed> {
        let mask = Mask(Zeroizing::new(rand::random()));
        let plain = Zeroizing::new([&mask.0[..], query.as_bytes()].concat());
        let (key, sealed) =
            HPKE.seal(PURPOSE, context, &plain, &HpkePublicKey(self.0.into())).map_err(|_| Malformed)?;
        Ok(([key.0, sealed].concat().into(), mask))
    }
}

impl OpeningKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed)
    }

    pub fn public(&self) -> SealingKey {
        let secret =
            agreement::PrivateKey::from_private_key(&agreement::X25519, &self.0).expect("any 32 bytes will do");
        let public = secret.compute_public_key().expect("an X25519 key has a public half");
        SealingKey(public.as_ref().try_into().expect("an X25519 key has 32 bytes"))
    }

    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Result<(Query, Mask), Malformed> {
        let (key, sealed) = sealed.split_at_checked(32).ok_or(Malformed)?;
        let plain = HPKE.open(&EncapsulatedSecret(key.into()), PURPOSE, context, sealed, &self.0.to_vec().into());
        let plain = Zeroizing::new(plain.map_err(|_| Malformed)?);
        let (mask, query) = plain.split_first_chunk().ok_or(Malformed)?;
        Ok((query.to_vec().into(), Mask(Zeroizing::new(*mask))))
    }
}

impl Mask {
    /// Adds the keystream to `answer`. Doing so again removes it.
    pub fn apply(&self, slice: usize, nonce: &MaskNonce, answer: &mut [u8]) {
        let label = [&(slice as u32).to_le_bytes()[..], nonce].concat();
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0[..]), &label);
        let key = UnboundCipherKey::new(&AES_128, &derived.as_ref()[..16]).and_then(EncryptingKey::ctr);
        // The key serves this one answer, so the counter may start at zero.
        key.and_then(|key| key.less_safe_encrypt(answer, EncryptionContext::Iv128([0; 16].into())))
            .expect("AES-CTR takes any length");
    }
}

impl fmt::Debug for OpeningKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("OpeningKey(..)")
    }
}
