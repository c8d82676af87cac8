//! Nodes that misbehave. Each runs the production service, and its conduct stands between that and the door.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::{Refusal, Service};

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
}

/// A node's service, as its machine's conduct lets it appear.
pub struct Fronted {
    pub machine: Arc<Machine>,
    pub honest: Arc<dyn Service>,
}

#[async_trait::async_trait]
impl Service for Fronted {
    async fn handle(self: Arc<Self>, request: Request) -> Reply {
        let conduct = self.machine.state.lock().conduct.clone();
        match conduct {
            Some(conduct) => conduct(self.honest.clone(), request).await,
            None => self.honest.clone().handle(request).await,
        }
    }

    fn share(&self) -> Option<usize> {
        self.honest.share()
    }
}
