//! What keeps a relay blind: queries sealed to their share (HPKE, RFC 9180), and answers masked for the reader.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use curve25519_dalek::MontgomeryPoint;
use lanternfold_scheme::Query;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::trust::encoding::{Malformed, hexadecimal, shown_as_hexadecimal};
use crate::trust::hpke::KeyPair;

const PURPOSE: &[u8] = b"lanternfold query 2";

/// A share's public X25519 key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealingKey(#[serde(with = "hexadecimal")] [u8; 32]);

shown_as_hexadecimal!(SealingKey);

/// A share's secret X25519 key.
#[derive(Clone)]
pub struct OpeningKey {
    seed: Zeroizing<[u8; 32]>,
    pair: Arc<KeyPair>,
}

/// Seals the queries of one attempt at a retrieval, under one ephemeral key.
///
/// Servers see that key, so a sealer must never serve a second attempt: they could tell that both had one reader.
pub struct Sealer {
    ephemeral: KeyPair,
    contexts: Vec<Vec<u8>>,
}

/// A secret that travels inside one sealed query, and yields the keystream that hides its answers.
pub struct Mask(Zeroizing<[u8; 16]>);

/// Drawn by the server for each answer, so that a query sent twice never meets the same keystream.
pub type MaskNonce = [u8; 12];

impl Sealer {
    /// A sealer with a fresh key, for the queries of one slot.
    pub fn generate() -> Self {
        Self { ephemeral: KeyPair::from_seed(&Zeroizing::new(rand::random())), contexts: Vec::new() }
    }

    /// Seals `query` so that it opens only with the same `context`. For a key of low order the result is empty: that
    /// share cannot answer, and so counts as silent without stopping the queries to the others.
    ///
    /// # Panics
    /// If it has been given this context before. The context goes into the cipher's key, and is all that keeps two
    /// queries from one keystream if an operator has copied another's sealing key.
    pub fn seal(&mut self, to: &SealingKey, context: &[u8], query: Query) -> (Bytes, Mask) {
        assert!(self.contexts.iter().all(|used| used != context), "each query has a context of its own");
        self.contexts.push(context.to_vec());
        let mask = Mask(Zeroizing::new(rand::random()));
        let Ok((key, nonce)) = self.ephemeral.sealing(&to.0, &[PURPOSE, context].concat()) else {
            return (Bytes::new(), mask);
        };
        let sender = &self.ephemeral.public[..];
        let mut sealed =
            Vec::with_capacity(sender.len() + mask.0.len() + query.as_bytes().len() + AES_128_GCM.tag_len());
        [sender, &mask.0[..], query.as_bytes()].iter().for_each(|part| sealed.extend_from_slice(part));
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut sealed[sender.len()..]);
        sealed.extend_from_slice(tag.expect("AES-GCM takes 64 GiB").as_ref());
        (sealed.into(), mask)
    }
}

impl SealingKey {
    /// Whether some secret key has this public half. Nothing can be sealed to a point of low order, and any other that
    /// fails here may be a sound key in disguise.
    pub fn is_sound(&self) -> bool {
        let point = MontgomeryPoint(self.0).to_edwards(0);
        point.is_some_and(|point| point.to_montgomery().0 == self.0 && point.is_torsion_free())
    }

    /// As [`Sealer::seal`], for one query alone.
    pub fn seal(&self, context: &[u8], query: Query) -> (Bytes, Mask) {
        Sealer::generate().seal(self, context, query)
    }
}

impl OpeningKey {
    /// A new random key.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that follows from these secret bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { pair: Arc::new(KeyPair::from_seed(&seed)), seed: Zeroizing::new(seed) }
    }

    /// The key that queries are sealed to.
    pub fn public(&self) -> SealingKey {
        SealingKey(self.pair.public)
    }

    /// Opens a query that was sealed for this `context`, and returns it with the mask for its answer.
    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Result<(Query, Mask), Malformed> {
        let (sender, sealed) = sealed.split_first_chunk().ok_or(Malformed)?;
        let (key, nonce) = self.pair.opening(sender, &[PURPOSE, context].concat())?;
        let mut buffer = Zeroizing::new(sealed.to_vec());
        let plain = key.open_in_place(nonce, Aad::empty(), &mut buffer).map_err(|_| Malformed)?;
        let (mask, query) = plain.split_first_chunk().ok_or(Malformed)?;
        Ok((query.to_vec().into(), Mask(Zeroizing::new(*mask))))
    }
}

impl Mask {
    /// Adds the keystream to `answer`, a sum of this `width`. Doing so again removes it.
    ///
    /// The keystream depends on the width so that a relay cannot pass one sum off as another. A narrow sum in place of
    /// a wide one would verify for just those documents whose last lanes are zeros.
    pub fn apply(&self, slice: usize, width: usize, nonce: &MaskNonce, answer: &mut [u8]) {
        let label = [&(slice as u32).to_le_bytes()[..], &(width as u32).to_le_bytes(), nonce].concat();
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0[..]), &label);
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
        hexadecimal::serialize(&self.seed, serializer)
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
    use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as HPKE;
    use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};

    use super::*;

    #[test]
    fn another_implementation_of_hpke_opens_our_queries_and_we_open_its() {
        let mut sealer = Sealer::generate();
        for share in 0..4 {
            let (key, info) = (OpeningKey::generate(), [PURPOSE, &[share]].concat());
            let (sealed, mask) = sealer.seal(&key.public(), &[share], vec![7; 50].into());
            let plain = [&mask.0[..], &[7; 50]].concat();
            let (sender, secret) = (EncapsulatedSecret(sealed[..32].into()), key.seed.to_vec().into());
            assert_eq!(HPKE.open(&sender, &info, b"", &sealed[32..], &secret).unwrap(), plain);

            let (sender, sealed) = HPKE.seal(&info, b"", &plain, &HpkePublicKey(key.public().0.into())).unwrap();
            let (query, same_mask) = key.open(&[share], &[sender.0, sealed].concat()).unwrap();
            assert_eq!((query.as_bytes(), same_mask.0), (&[7; 50][..], mask.0));
        }
    }

    #[test]
    fn two_shares_with_one_sealing_key_get_different_keystreams() {
        let (mut sealer, key) = (Sealer::generate(), OpeningKey::generate().public());
        let [one, other] = [b"0", b"1"].map(|share| sealer.seal(&key, share, vec![0; 16].into()).0);
        assert_eq!(one[..32], other[..32]);
        assert_ne!(one[48..64], other[48..64]);
    }

    #[test]
    #[should_panic = "a context of its own"]
    fn a_sealer_takes_no_context_twice() {
        let (mut sealer, key) = (Sealer::generate(), OpeningKey::generate().public());
        _ = [b"0", b"0"].map(|share| sealer.seal(&key, share, vec![0; 16].into()));
    }

    #[test]
    fn a_key_of_low_order_agrees_on_nothing() {
        let low: SealingKey = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800".parse().unwrap();
        assert!([low, SealingKey([0; 32])].iter().all(|key| key.seal(b"", vec![0].into()).0.is_empty()));
    }

    #[test]
    fn both_ways_to_the_keystream_give_the_same() {
        let (mut one, mut other) = (vec![5; 43_713], vec![5; 43_713]);
        add_keystream(&[9; 16], &mut one);
        add_keystream_of_gcm(&[9; 16], &mut other);
        assert!(one == other);
    }
}
