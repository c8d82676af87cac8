//! Nodes that misbehave. Each runs the production service, and its conduct stands between that and the access control.
//!
//! A story gives a node any conduct that it likes. The seeds draw those of a [server] and a [relay], and [run] says what
//! must hold in spite of them.

mod lies;
mod relay;
pub mod run;
mod server;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::{Account, Refusal, Service};

pub use self::lies::Lies;
use crate::dice;
use crate::machine::Machine;

pub type Reply = Result<Bytes, Refusal>;

/// What a node does with a request, given the service that would answer it honestly.
pub type Conduct = Arc<dyn Fn(Arc<dyn Service>, Request) -> BoxFuture<'static, Reply> + Send + Sync>;

impl Machine {
    /// Lasts across restarts.
    pub fn misbehave<F>(&self, conduct: impl Fn(Arc<dyn Service>, Request) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        self.state.lock().conduct = Some(Arc::new(move |honest, request| conduct(honest, request).boxed()));
    }

    pub fn behave(&self) {
        let state = &mut *self.state.lock();
        // A server that only pretended to store commits has some catching up to do.
        state.recovering |= std::mem::take(&mut state.is_hostile);
        (state.conduct, state.pretends) = (None, false);
    }
}

/// A node's service, as its machine's conduct lets it appear.
pub struct Fronted {
    pub machine: Arc<Machine>,
    pub honest: Arc<dyn Service>,
}

#[async_trait::async_trait]
impl Service for Fronted {
    async fn handle_for(self: Arc<Self>, account: &Arc<Account>, request: Request) -> Reply {
        let conduct = self.machine.state.lock().conduct.clone();
        match conduct {
            Some(conduct) => {
                conduct(Arc::new(OnAccount { honest: self.honest.clone(), account: account.clone() }), request).await
            }
            None => self.honest.clone().handle_for(account, request).await,
        }
    }

    fn is_relay(&self) -> bool {
        self.honest.is_relay()
    }
}

/// Any that a node can send. `head` is a genuine one, but old.
fn any_refusal(head: Option<Head>) -> Refusal {
    use Refusal::*;
    let (why, expired) = (|| "a false reason".to_owned(), head.map_or(Missing, |head| Expired(Box::new(head))));
    let plain = [Unreachable, Broken, Malformed, Busy, Throttled, Behind, Missing, Retired, Stalling, Fork(1), expired];
    dice::pick(&[&plain[..], &[Denied(why()), Invalid(why()), Unavailable(why()), Undecided(why())]].concat())
}

/// Cuts a request for manifests down to one, and returns how long to sit on it: just under one of the callers' limits.
fn drip(request: &mut Request) -> Duration {
    if let Request::GetManifests(wanted) = request {
        wanted.above = wanted.newest.number.saturating_sub(1).max(wanted.above);
    }
    Duration::from_millis(dice::pick(&[20, 200, 450, 900, 2900]))
}

/// Flips the last bit, which leaves a reply well formed.
pub fn garble(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
    bytes.into()
}

/// The honest service as a conduct sees it, with every request on the account of the call that it is answering.
struct OnAccount {
    honest: Arc<dyn Service>,
    account: Arc<Account>,
}

#[async_trait::async_trait]
impl Service for OnAccount {
    async fn handle_for(self: Arc<Self>, _: &Arc<Account>, request: Request) -> Reply {
        self.honest.clone().handle_for(&self.account, request).await
    }
}
