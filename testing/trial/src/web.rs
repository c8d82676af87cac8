//! A network that reaches relays and librarians through their fronts, as a page does, so that the same load, faults
//! and checks try those too. Servers have no fronts, and are dialled as usual.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use futures::future::{AbortHandle, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Node, Pass, Profile, Voucher, Web};
use lanternfold_protocol::{Calls, Health, Link, Network, Outgoing, Refusal};

pub struct Fronts {
    profile: Profile,
    web: Web,
    dialer: Dialer,
}

struct Front {
    origin: String,
    pass: Vec<u8>,
    calls: Calls,
}

struct FrontLink(Arc<Front>, tokio::task::AbortHandle);

impl Fronts {
    pub fn new(profile: &Profile) -> Result<Self> {
        let web = profile.roster.open(&profile.library)?.web;
        ensure!(!web.fronts.is_empty(), "this library has no fronts");
        let dialer = Dialer::new(profile.secret_key.clone(), Some(profile.credential.clone()));
        Ok(Self { profile: profile.clone(), web, dialer })
    }
}

impl Network for Fronts {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let Some(origin) = self.web.fronts.get(&node.key).cloned() else { return self.dialer.link(node) };
        let Profile { credential, secret_key, library, .. } = &self.profile;
        let pass =
            encode(&Pass::new(Voucher::Credential(credential.clone()), secret_key, *library, node.key, u64::MAX));
        let front = Arc::new(Front { origin, pass, calls: Calls::default() });
        Arc::new(FrontLink(front.clone(), tokio::spawn(front.run()).abort_handle()))
    }
}

#[async_trait::async_trait]
impl Link for FrontLink {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        self.0.calls.call(request).await
    }

    fn health(&self) -> Health {
        self.0.calls.health()
    }
}

impl Drop for FrontLink {
    fn drop(&mut self) {
        self.1.abort();
    }
}

impl Front {
    async fn run(self: Arc<Self>) -> Infallible {
        loop {
            self.calls.until_queued().await;
            tokio::select! {
                _ = self.carry() => {}
                () = self.calls.until_silent() => {}
            }
            self.calls.hang_up(None).await;
        }
    }

    /// Carries calls on one connection, until that fails.
    async fn carry(&self) -> reqwest::Result<Infallible> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge()
            .http2_initial_connection_window_size(15 << 20);
        let http = http.tls_certs_only([]).build()?;
        // First, so that a call which cannot have been sent is known as such.
        http.get(format!("{}/v1/alive", self.origin)).send().await?;
        self.calls.note_connected();
        let (mut under_way, mut handles) = (FuturesUnordered::new(), HashMap::<u64, AbortHandle>::new());
        loop {
            while let Some(next) = self.calls.next_to_send() {
                if let Outgoing::Cancel(call) = next {
                    handles.remove(&call).inspect(|handle| handle.abort());
                }
                let call = if let Outgoing::Call(call, _) = next { Some(call) } else { None };
                let (work, handle) = abortable(self.send(&http, next));
                handles.extend(call.map(|call| (call, handle)));
                under_way.push(async move { (call, work.await) });
            }
            tokio::select! {
                () = self.calls.until_queued() => {}
                Some((call, outcome)) = under_way.next() => {
                    call.and_then(|call| handles.remove(&call));
                    outcome.unwrap_or(Ok(()))?;
                }
            }
        }
    }

    async fn send(&self, http: &reqwest::Client, outgoing: Outgoing) -> reqwest::Result<()> {
        let Outgoing::Call(call, request) = outgoing else {
            // A cancellation is owed a sign of life, which an aborted request does not bring.
            return http.get(format!("{}/v1/alive", self.origin)).send().await.map(|_| self.calls.note_heard());
        };
        let length = |part: &[u8]| (part.len() as u32).to_le_bytes();
        let body = [&length(&self.pass), &self.pass[..], &length(&request), &request].concat();
        let (mut response, mut body) =
            (http.post(format!("{}/v1/call?wire=11", self.origin)).body(body).send().await?, Vec::new());
        self.calls.note_heard();
        while let Some(chunk) = response.chunk().await? {
            self.calls.note_heard();
            body.extend_from_slice(&chunk);
        }
        self.calls.note_reply(call, outcome(body.into()));
        Ok(())
    }
}

fn outcome(mut body: Bytes) -> Result<Bytes, Refusal> {
    body.advance(body.iter().take_while(|&&byte| byte == 0).count());
    match (body.try_get_u8(), body.try_get_u32_le()) {
        (Ok(1), Ok(length)) if length as usize == body.len() => Ok(body),
        (Ok(2), Ok(length)) if length as usize == body.len() => Err(decode(&body)?),
        _ => Err(Refusal::Broken),
    }
}
