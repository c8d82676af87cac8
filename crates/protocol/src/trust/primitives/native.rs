//! The primitives from AWS-LC, for every program but a page's.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::digest::{Context, SHA256};
use aws_lc_rs::hmac;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey};

pub fn sha256<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    let mut context = Context::new(&SHA256);
    parts.into_iter().for_each(|part| context.update(part));
    context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub struct Hmac(hmac::Key);

impl Hmac {
    pub fn new(key: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key))
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 32] {
        hmac::sign(&self.0, message).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }
}

pub struct Ed25519(Ed25519KeyPair);

impl Ed25519 {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes")
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }

    pub fn to_pkcs8(&self) -> Vec<u8> {
        self.0.to_pkcs8v1().expect("an Ed25519 key encodes").as_ref().to_vec()
    }

    pub fn verify(key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
    }
}

/// It lies in one place on the heap, so moving it leaves no copy, and dropping it erases it.
pub struct HpkeSecret(HpkePrivateKey);

impl HpkeSecret {
    /// With its public key.
    pub fn generate() -> (Vec<u8>, Self) {
        let (public, secret) = HPKE.generate_key_pair().expect("the system has randomness");
        (public.0, Self(secret))
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(seed.to_vec().into())
    }

    pub fn open(&self, sender: &[u8; 32], info: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        HPKE.open(&EncapsulatedSecret(sender.into()), info, b"", sealed, &self.0).ok()
    }
}

/// AES-128-CTR, for a key that serves this once. The counter starts at 2, as GCM's does.
// Tests make a lying server by patching this function in a copy of the program.
#[inline(never)]
pub fn add_keystream(key: &[u8], bytes: &mut [u8]) {
    if has_wide_aes() { add_keystream_of_gcm(key, bytes) } else { add_keystream_of_ctr(key, bytes) }
}

fn add_keystream_of_ctr(key: &[u8], bytes: &mut [u8]) {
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

fn add_keystream_of_gcm(key: &[u8], bytes: &mut [u8]) {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("a key of 16 bytes"));
    let tag = key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), bytes);
    _ = tag.expect("AES-GCM takes 64 GiB");
}

#[test]
fn both_ways_to_the_keystream_give_the_same() {
    let (mut one, mut other) = (vec![5; 43_713], vec![5; 43_713]);
    add_keystream_of_ctr(&[9; 16], &mut one);
    add_keystream_of_gcm(&[9; 16], &mut other);
    assert!(one == other);
}
