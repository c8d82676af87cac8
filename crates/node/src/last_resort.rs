//! A librarian relays for pages that no relay will serve, since they cannot ask the servers themselves.
//!
//! It runs the whole of a [`Relay`], probes included, behind a short queue of its own, so that commits do not starve.
//! That relay starts with the first request for it, and stops when none has come for a while.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternfold_librarian::Librarian;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::PIN_LIFETIME;
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Account, Membership, Refusal, Service};
use lanternfold_relay::Relay;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

/// Gives each request to the role whose it is.
pub struct RelayingLibrarian {
    librarian: Arc<Librarian>,
    key: PublicKey,
    membership: Arc<Membership>,
    relay: Mutex<Weak<Relay>>,
    used: Arc<Notify>,
}

impl RelayingLibrarian {
    pub fn new(librarian: Arc<Librarian>, key: PublicKey, membership: Arc<Membership>) -> Arc<Self> {
        Arc::new(Self { librarian, key, membership, relay: Mutex::default(), used: Arc::default() })
    }

    fn relay(&self) -> Arc<Relay> {
        self.used.notify_one();
        let mut running = self.relay.lock();
        running.upgrade().unwrap_or_else(|| {
            let relay = Relay::as_a_last_resort(self.key, self.membership.clone(), rand::random());
            *running = Arc::downgrade(&relay);
            let (work, used) = (relay.clone().run(), self.used.clone());
            tokio::spawn(async move {
                tracing::info!("relaying for a reader whom no relay would serve");
                let until_idle = async { while timeout(PIN_LIFETIME, used.notified()).await.is_ok() {} };
                tokio::select! { () = work => {} () = until_idle => {} }
            });
            relay
        })
    }
}

#[async_trait::async_trait]
impl Service for RelayingLibrarian {
    async fn handle_for(self: Arc<Self>, account: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        use Request::*;
        let librarian = self.librarian.clone();
        match request {
            // A writer asks for the last few, to check its receipt. A reader may need any.
            GetManifests(_) => match librarian.handle_for(account, request.clone()).await {
                Err(Refusal::Missing) => self.relay().handle_for(account, request).await,
                page => page,
            },
            Pin(_) | Park(_) | Retrieve(_) | GetNews(_) | GetCatchUp(_) | GetOutline(_) | GetBlob(_) | GetFronts(_)
            | GetAncestry(_) | Certify(_) | GetSurvey(_) | CallRoll(_) => {
                self.relay().handle_for(account, request).await
            }
            request => librarian.handle_for(account, request).await,
        }
    }

    fn is_relay(&self) -> bool {
        true
    }
}
