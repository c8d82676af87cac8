use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::fresh;
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::timing::READ_PATIENCE;
use lanternfold_protocol::trust::{Profile, PublicKey, Role, Roster, Signed, SigningKey};
use lanternfold_protocol::warrant::Signer;

use crate::Mistake;

use crate::Store;

/// How a [`Client`](crate::Client) works. The default suits one person.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the newest head, the catalog and the roster. The default is the folder that the command uses, in the
    /// user's data folder. With `None` they last only as long as the client: see [`Self::forgetful`].
    pub state: Option<PathBuf>,
    /// Keeps all that in place of a folder, as a page must.
    pub store: Option<Arc<dyn Store>>,
    /// Ask the servers themselves, even if the library has relays.
    ///
    /// The reader then depends on no relay; no gain in speed was measured. It is off because the reader then
    /// downloads every server's answer, shows its address to the servers and leaves no liar out, and since it turns
    /// to the servers by itself when relays fail. Turn it on to rule relays out as the cause of a fault. See
    /// journal/decisions/no-final-word.md and journal/decisions/naming-liars.md.
    pub direct: bool,
    /// From its first retrieval or refresh on, keep the catalog current, with two small calls a second to a relay. Retrievals
    /// then take one round trip. A program that makes one retrieval and ends has no use for it.
    pub follow: bool,
    /// While following, also leave a set of queries with that relay, so that a retrieval sends 4 KB and not 69.
    pub prepare: bool,
    /// Which relay or server to try first. Random, so that readers spread over them.
    pub home: usize,
    /// When to refuse a retrieval, not counting the time for which its replies or the catalog keep coming in.
    pub deadline: Duration,
    /// How many threads carry messages, and how many others make queries. One of each is enough for a person.
    pub threads: usize,
    /// For load generators alone. A retrieval ends with a pause that hides its decoding, and that keeps a core busy.
    /// Sleeping through it takes as long and spares the core, but lets a peer time the decoding.
    ///
    /// It is off because of that leak. It spares a generator 3 to 30 cores at hundreds of retrievals a second (an
    /// estimate, not measured). Turn it on only where the names read are no secret. See journal/decisions/a-busy-pause.md.
    pub sleep_through_pauses: bool,
}

impl Options {
    /// The default, but keeping nothing on the device.
    ///
    /// It needs no folder, and starts as a new device each time, as a test or a load generator wants. It is not the
    /// default because such a client cannot tell that the library has gone back behind what an earlier one read.
    /// See journal/decisions/provable-history.md.
    pub fn forgetful() -> Self {
        Self { state: None, ..Self::default() }
    }

    /// A user who has no data folder gets one in the working folder, rather than none. A page brings its own store.
    fn usual_state() -> Option<PathBuf> {
        #[cfg(not(target_family = "wasm"))]
        return Some(dirs::data_dir().unwrap_or_default().join("lanternfold").join("state"));
        #[cfg(target_family = "wasm")]
        None
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            state: Self::usual_state(),
            store: None,
            direct: false,
            follow: true,
            prepare: true,
            home: fresh::random::<u16>().into(),
            deadline: READ_PATIENCE,
            threads: 2,
            sleep_through_pauses: false,
        }
    }
}

/// What a client starts from. Its links have whatever proves who it is, so a person who has signed in needs no profile.
pub struct Given {
    /// The key that names the library.
    pub library: PublicKey,
    /// Nodes supply newer ones.
    pub roster: Signed<Roster>,
    /// What it tries. The nodes decide for themselves what they allow.
    pub role: Role,
    /// The retrievals that it may make in a second.
    pub rate: u32,
    /// Signs its writes.
    pub signer: Arc<dyn Signer>,
    /// Librarians supply newer ones.
    pub keys: Keyring,
    /// With this it stores its keys, and takes new ones from the roster.
    pub secret_key: Option<SigningKey>,
}

impl TryFrom<&Profile> for Given {
    type Error = Mistake;

    fn try_from(profile: &Profile) -> Result<Self, Mistake> {
        let Profile { library, credential, roster, .. } = profile;
        let credential = credential.open(library).map_err(|_| Mistake::DamagedProfile)?;
        Ok(Self {
            library: *library,
            roster: roster.clone(),
            role: credential.role,
            rate: credential.retrievals_per_second,
            signer: Arc::new(profile.clone()),
            keys: profile.keys.clone(),
            secret_key: Some(profile.secret_key.clone()),
        })
    }
}
