//! All that the tenant's commands need beyond their folder, so that they run unchanged in the simulation.

use std::sync::Arc;

use lanternfold_net::transport::Dialer;
use lanternfold_protocol::Network;
use lanternfold_protocol::trust::{Credential, PublicKey, Signed, SigningKey, unix_seconds};

/// Where the tenant's commands get chance, time and connections from.
pub trait Surroundings: Send + Sync {
    /// A root key that nobody has had.
    fn new_key(&self) -> SigningKey;

    /// Bytes that no other run of a command draws.
    fn chance(&self) -> [u8; 32];

    /// The time, in seconds since 1970.
    fn unix_seconds(&self) -> u64;

    /// A way to the nodes, under a key that serves for this alone, with the credential that `vouch_for` gives it.
    fn dial(&self, vouch_for: &dyn Fn(PublicKey) -> Signed<Credential>) -> Arc<dyn Network>;
}

/// The system's randomness, and TLS over TCP.
pub struct ThisMachine;

impl Surroundings for ThisMachine {
    fn new_key(&self) -> SigningKey {
        SigningKey::generate()
    }

    fn chance(&self) -> [u8; 32] {
        rand::random()
    }

    fn unix_seconds(&self) -> u64 {
        unix_seconds()
    }

    fn dial(&self, vouch_for: &dyn Fn(PublicKey) -> Signed<Credential>) -> Arc<dyn Network> {
        let key = SigningKey::generate();
        let credential = vouch_for(key.public());
        Arc::new(Dialer::new(key, Some(credential)))
    }
}
