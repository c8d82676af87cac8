//! The primitives in plain Rust, for WebAssembly. They have no table that a secret indexes.

use aes::Aes128;
use aes::cipher::{KeyIvInit, StreamCipher};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use hmac::{KeyInit, Mac};
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, Serializable};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

pub fn sha256<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    parts.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

pub struct Hmac(hmac::Hmac<Sha256>);

impl Hmac {
    pub fn new(key: &[u8]) -> Self {
        Self(KeyInit::new_from_slice(key).expect("any length will do"))
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 32] {
        self.0.clone().chain_update(message).finalize().into_bytes().into()
    }
}

pub struct Ed25519(SigningKey);

impl Ed25519 {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }

    pub fn verify(key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        let (Ok(key), Ok(signature)) = (VerifyingKey::from_bytes(key), Signature::from_slice(signature)) else {
            return false;
        };
        key.verify(message, &signature).is_ok()
    }
}

pub struct HpkeSecret(Zeroizing<Vec<u8>>);

impl HpkeSecret {
    /// With its public key.
    pub fn generate() -> (Vec<u8>, Self) {
        let (secret, public) = X25519::gen_keypair();
        (public.to_bytes().to_vec(), Self(secret.to_bytes().to_vec().into()))
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(seed.to_vec().into())
    }

    pub fn open(&self, sender: &[u8; 32], info: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (secret, sender) = (Deserializable::from_bytes(&self.0).ok()?, Deserializable::from_bytes(sender).ok()?);
        hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>(&OpModeR::Base, &secret, &sender, info, sealed, b"")
            .ok()
    }
}

/// AES-128-CTR, for a key that serves this once. The counter starts at 2, as GCM's does.
pub fn add_keystream(key: &[u8], bytes: &mut [u8]) {
    let cipher = ctr::Ctr32BE::<Aes128>::new_from_slices(key, &2u128.to_be_bytes());
    cipher.expect("a key of 16 bytes").apply_keystream(bytes);
}
