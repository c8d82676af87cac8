//! `tenant.toml`, which holds the root key under a passphrase, and the files of the recovery keys.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use lanternfold_node::bad_input;
use lanternfold_node::settings::{create_folder, read_toml, require_empty, write};
use lanternfold_protocol::trust::encoding::armored;
use lanternfold_protocol::trust::{Charters, PublicKey, Recovery, SigningKey};
use pkcs8::der::Decode;
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{EncryptedPrivateKeyInfoRef, LineEnding, PrivateKeyInfoRef, SecretDocument};
use serde::{Deserialize, Serialize};

/// OWASP's setting for 16 MiB. OpenSSL would refuse to open a file that takes more than 32.
const SCRYPT_LOG_N_R_P: (u8, u32, u32) = (14, 8, 5);

/// Ends the name of a new recovery key until a roster names it, so that nobody puts it in the place of a valid one.
pub(super) const PENDING: &str = ".pending";

/// What `tenant.toml` holds.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "it is not a tenant's key")]
pub enum KeyFile {
    Encrypted {
        library: PublicKey,
        #[serde(with = "armored")]
        charters: Charters,
        /// Encrypted PKCS #8, in PEM.
        root: String,
    },
    /// What `up` and `cluster plan` write, beside the keys of all their nodes. It is the library's own key.
    Test { signing: SigningKey },
}

/// Where new recovery keys go, and how many.
pub struct RecoveryPlan {
    /// A new folder, from which the tenant hands them out.
    pub folder: PathBuf,
    /// How many to make.
    pub keys: usize,
    /// How many it takes to replace the root key.
    pub threshold: usize,
}

/// One recovery key. It has no passphrase, which would be forgotten in the years until it is needed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryKey {
    pub library: PublicKey,
    pub recovery_key: SigningKey,
}

impl KeyFile {
    pub fn encrypt(library: PublicKey, charters: Charters, root: &SigningKey, passphrase: &str) -> Result<Self> {
        let (log_n, r, p) = SCRYPT_LOG_N_R_P;
        let cost = scrypt::Params::new(log_n, r, p).expect("the cost is valid");
        let encrypt = || -> pkcs8::Result<String> {
            let cipher =
                pbes2::Parameters::generate_scrypt_aes256cbc(cost, &rand::random::<[u8; 16]>(), rand::random())?;
            let encrypted = PrivateKeyInfoRef::from_der(&root.to_pkcs8())?.encrypt_with_params(cipher, passphrase)?;
            Ok(encrypted.to_pem("ENCRYPTED PRIVATE KEY", LineEnding::LF)?.to_string())
        };
        Ok(Self::Encrypted { library, charters, root: encrypt().map_err(|error| anyhow!("cannot encrypt: {error}"))? })
    }

    /// The library's key, and the charters that lead from it to this root key.
    pub fn public(&self) -> (PublicKey, Charters) {
        match self {
            Self::Encrypted { library, charters, .. } => (*library, charters.clone()),
            Self::Test { signing } => (signing.public(), Charters::default()),
        }
    }

    pub fn decrypt(&self, passphrase: impl FnOnce() -> Result<String>) -> Result<SigningKey> {
        let (library, charters, pem) = match self {
            Self::Encrypted { library, charters, root } => (library, charters, root),
            Self::Test { signing } => return Ok(signing.clone()),
        };
        let passphrase = passphrase()?;
        let decrypt = || {
            let (_, encrypted) = SecretDocument::from_pem(pem).ok()?;
            let plain = EncryptedPrivateKeyInfoRef::from_der(encrypted.as_bytes()).ok()?.decrypt(&passphrase).ok()?;
            let key = SigningKey::from_seed(*plain.as_bytes().last_chunk()?);
            // The cipher does not notice changes, but this does.
            (charters.verify(library) == Ok(key.public())).then_some(key)
        };
        let wrong = "the passphrase is wrong, or the root key is damaged. If it cannot be opened, \
                     see \"If the root key is lost\" in docs/disasters.md";
        Ok(decrypt().ok_or_else(|| bad_input!("{wrong}"))?)
    }
}

impl RecoveryPlan {
    /// Makes the keys, and writes nothing yet.
    pub(super) fn generate(&self) -> Result<(Recovery, Vec<SigningKey>)> {
        require_empty(&self.folder)?;
        let keys: Vec<_> = (0..self.keys).map(|_| SigningKey::generate()).collect();
        Ok((Recovery { keys: keys.iter().map(SigningKey::public).collect(), threshold: self.threshold }, keys))
    }

    /// The files' names get this `ending`.
    pub(super) fn write(&self, library: PublicKey, keys: Vec<SigningKey>, ending: &str) -> Result<()> {
        create_folder(&self.folder)?;
        for (number, recovery_key) in (1..).zip(keys) {
            let Self { keys, threshold, .. } = self;
            let body = toml::to_string(&RecoveryKey { library, recovery_key })?;
            let text = format!(
                "# Recovery key {number} of {keys} of a Lanternfold library. Any {threshold} can take the library over.\n\
                 # Keep it offline, and apart from the others.\n{body}"
            );
            write(&self.folder.join(format!("{number}.toml{ending}")), text.as_bytes())?;
        }
        Ok(())
    }

    /// Gives the pending keys that are among the `valid` ones their names. Returns whether there are others.
    pub(super) fn confirm(folder: &Path, valid: &Recovery) -> Result<bool> {
        let mut has_others = false;
        for file in if folder.is_dir() { super::files_in(folder)? } else { Vec::new() } {
            if !file.as_os_str().as_encoded_bytes().ends_with(PENDING.as_bytes()) {
                continue;
            }
            if valid.keys.contains(&RecoveryKey::load(&file)?.recovery_key.public()) {
                // A crash may undo this, which does no harm.
                fs::rename(&file, file.with_extension(""))
                    .with_context(|| format!("cannot rename {}", file.display()))?;
            } else {
                has_others = true;
            }
        }
        Ok(has_others)
    }
}

impl RecoveryKey {
    /// A test library's own key is also its recovery key.
    pub fn load(path: &Path) -> Result<Self> {
        if let Ok(KeyFile::Test { signing }) = read_toml(path) {
            return Ok(Self { library: signing.public(), recovery_key: signing });
        }
        Ok(read_toml(path).map_err(|error| bad_input!("{error:#}"))?)
    }
}
