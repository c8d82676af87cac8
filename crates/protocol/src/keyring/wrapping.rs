//! Encrypting to an identity with HPKE (RFC 9180). Its Ed25519 key is taken as the X25519 key of the same scalar, as
//! libsodium and `age` do, so no card, profile or recovery key needs a second half.

use std::marker::PhantomData;

use bytes::Bytes;
use chacha20::ChaCha20Rng;
use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable, single_shot_open, single_shot_seal_with_rng};
use rand::SeedableRng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use super::key::Key;
use crate::trust::encoding::{decode, encode};
use crate::trust::{PublicKey, SigningKey};

const INFO: &[u8] = b"lanternfold wrapped keys 1";

/// A value that only the holder of one key can read. Anybody could have made it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Wrapped<T>(Bytes, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Wrapped<T> {
    /// The sender's key is derived from the value, which must therefore hold a secret. So a command that is repeated writes
    /// the same files, and whoever knows the value can check the result. That is empty if `key` is not
    /// [sound](PublicKey::is_sound).
    pub fn new(value: &T, key: &PublicKey) -> Self {
        let plain = Zeroizing::new(encode(value));
        let seed = Key::from(blake3::derive_key("lanternfold wrapping 1", &plain)).derive("sender", &key.0);
        let seal = || {
            let point = CompressedEdwardsY(key.0).decompress().filter(|_| key.is_sound())?.to_montgomery();
            let (key, rng) =
                (Deserializable::from_bytes(&point.0).ok()?, &mut ChaCha20Rng::from_seed(*seed.as_bytes()));
            let (sender, sealed) =
                single_shot_seal_with_rng::<Aead, Kdf, Kem>(&OpModeS::Base, &key, INFO, &plain, b"", rng).ok()?;
            Some([&sender.to_bytes()[..], &sealed].concat())
        };
        Self(seal().unwrap_or_default().into(), PhantomData)
    }

    /// The value, if it was wrapped for this key.
    pub fn open(&self, key: &SigningKey) -> Option<T> {
        let ((sender, sealed), expanded) = (self.0.split_at_checked(32)?, Zeroizing::new(Sha512::digest(key.seed()).0));
        let secret = Deserializable::from_bytes(&expanded[..32]).ok()?;
        let sender = Deserializable::from_bytes(sender).ok()?;
        let plain = single_shot_open::<Aead, Kdf, Kem>(&OpModeR::Base, &secret, &sender, INFO, sealed, b"").ok()?;
        decode(&Zeroizing::new(plain)).ok()
    }
}
