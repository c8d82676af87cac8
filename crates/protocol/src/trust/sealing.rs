//! What keeps a relay blind: queries sealed to their share (HPKE, RFC 9180), and answers masked for the reader.

use std::fmt;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use curve25519_dalek::MontgomeryPoint;
use lanternfold_scheme::Query;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::trust::Digest;
use crate::trust::encoding::{Malformed, hexadecimal, shown_as_hexadecimal};

const PURPOSE: &[u8] = b"lanternfold query 3";

/// A share's public X25519 key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealingKey(#[serde(with = "hexadecimal")] [u8; 32]);

shown_as_hexadecimal!(SealingKey);

/// A share's secret X25519 key.
#[derive(Clone)]
pub struct OpeningKey(Zeroizing<[u8; 32]>);

/// A secret that travels inside one sealed query. With the query's aim, it gives the [`Mask`].
pub struct MaskSeed(Zeroizing<[u8; 16]>);

/// Yields the keystream that hides the answers to one query.
pub struct Mask(hmac::Key);

/// Drawn by the server for each answer, so that a query sent twice never meets the same keystream.
pub type MaskNonce = [u8; 12];

impl SealingKey {
    /// Whether some secret key has this public half. Nothing can be sealed to a point of low order, and any other that
    /// fails here may be a sound key in disguise.
    pub fn is_sound(&self) -> bool {
        let point = MontgomeryPoint(self.0).to_edwards(0);
        point.is_some_and(|point| point.to_montgomery().0 == self.0 && point.is_torsion_free())
    }

    /// Seals `query` so that it opens only with the same `context`. For a key of low order the result is empty: that
    /// share cannot answer, and so counts as silent without stopping the queries to the others.
    pub fn seal(&self, context: &[u8], query: &Query) -> (Bytes, MaskSeed) {
        let seed = MaskSeed(Zeroizing::new(rand::random()));
        let plain = Zeroizing::new([&seed.0[..], query.as_bytes()].concat());
        let sealed = HPKE.seal(&[PURPOSE, context].concat(), b"", &plain, &HpkePublicKey(self.0.into()));
        (sealed.map_or(Bytes::new(), |(sender, sealed)| [sender.0, sealed].concat().into()), seed)
    }
}

impl OpeningKey {
    /// A new random key.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that follows from these secret bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Zeroizing::new(seed))
    }

    /// The key that queries are sealed to.
    pub fn public(&self) -> SealingKey {
        SealingKey(MontgomeryPoint::mul_base_clamped(*self.0).0)
    }

    /// Opens a query that was sealed for this `context`.
    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Result<(Query, MaskSeed), Malformed> {
        let (sender, sealed) = sealed.split_at_checked(32).ok_or(Malformed)?;
        let (sender, info) = (EncapsulatedSecret(sender.into()), [PURPOSE, context].concat());
        let plain = HPKE.open(&sender, &info, b"", sealed, &self.0.to_vec().into());
        let plain = Zeroizing::new(plain.map_err(|_| Malformed)?);
        let (seed, query) = plain.split_first_chunk().ok_or(Malformed)?;
        Ok((query.to_vec().into(), MaskSeed(Zeroizing::new(*seed))))
    }
}

impl MaskSeed {
    /// The mask for the query once it is aimed. `aimed` is the hash of the snapshot and the aim, which a relay sees in the
    /// clear. If it alters either, the masks differ and every retrieval fails. Otherwise only some targets would.
    pub fn mask(&self, aimed: &Digest) -> Mask {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0[..]), &aimed.0);
        Mask(hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()))
    }
}

impl Mask {
    /// Adds the keystream to `answer`, a sum of this `width`. Doing so again removes it.
    ///
    /// The keystream depends on the width so that a relay cannot pass one sum off as another. A narrow sum in place of
    /// a wide one would verify for just those documents whose last lanes are zeros.
    pub fn apply(&self, slice: usize, width: usize, nonce: &MaskNonce, answer: &mut [u8]) {
        let label = [&(slice as u32).to_le_bytes()[..], &(width as u32).to_le_bytes(), nonce].concat();
        let derived = hmac::sign(&self.0, &label);
        let add_keystream = if has_wide_aes() { add_keystream_of_gcm } else { add_keystream };
        add_keystream(&derived.as_ref()[..16], answer);
    }
}

/// AES-128-CTR, for a key that serves this once. The counter starts at 2, as GCM's does.
fn add_keystream(key: &[u8], bytes: &mut [u8]) {
    let key = UnboundCipherKey::new(&AES_128, key).and_then(EncryptingKey::ctr).expect("a key of 16 bytes");
    key.less_safe_encrypt(bytes, EncryptionContext::Iv128(2u128.to_be_bytes().into())).expect("any length will do");
}

/// AWS-LC uses 512-bit AES instructions only for GCM, which with them is nearly twice as fast as CTR, tag and all.
fn has_wide_aes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512vl") }
        _ => { false }
    }
}

/// The same keystream as [`add_keystream`].
fn add_keystream_of_gcm(key: &[u8], bytes: &mut [u8]) {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("a key of 16 bytes"));
    let tag = key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), bytes);
    _ = tag.expect("AES-GCM takes 64 GiB");
}

impl Serialize for OpeningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hexadecimal::serialize(&self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for OpeningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hexadecimal::deserialize(deserializer).map(Self::from_seed)
    }
}

impl fmt::Debug for OpeningKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("OpeningKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_queries_have_one_ephemeral_key() {
        let key = OpeningKey::generate().public();
        let [one, other] = [b"0", b"0"].map(|share| key.seal(share, &vec![0; 16].into()).0);
        assert!(one[..32] != other[..32] && one[48..64] != other[48..64]);
    }

    #[test]
    fn a_key_of_low_order_agrees_on_nothing() {
        let low: SealingKey = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800".parse().unwrap();
        assert!([low, SealingKey([0; 32])].iter().all(|key| key.seal(b"", &vec![0].into()).0.is_empty()));
    }

    #[test]
    fn both_ways_to_the_keystream_give_the_same() {
        let (mut one, mut other) = (vec![5; 43_713], vec![5; 43_713]);
        add_keystream(&[9; 16], &mut one);
        add_keystream_of_gcm(&[9; 16], &mut other);
        assert!(one == other);
    }
}
