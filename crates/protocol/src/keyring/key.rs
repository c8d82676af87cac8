use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::{Generation, Sealer};
use crate::trust::encoding::{decode, encode};

/// Secret bytes, from which others are derived with keyed BLAKE3. Dropping it erases it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Key([u8; 32]);

impl Key {
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Tells nothing of this key, nor of those for any other label or context.
    pub fn derive(&self, label: &str, context: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&(label.len() as u32).to_le_bytes()).update(label.as_bytes()).update(context);
        Self(hasher.finalize().into())
    }

    /// Seals a value under this key itself.
    pub fn lock(&self, value: &impl Serialize) -> Bytes {
        Sealer::new(Generation(0), self.clone()).seal("locked", b"", &Zeroizing::new(encode(value))).into()
    }

    pub fn unlock<T: DeserializeOwned>(&self, locked: &[u8]) -> Option<T> {
        decode(&Zeroizing::new(Sealer::new(Generation(0), self.clone()).open("locked", b"", locked)?)).ok()
    }
}

impl From<[u8; 32]> for Key {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
