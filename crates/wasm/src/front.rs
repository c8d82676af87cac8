//! Calls to one relay or librarian over HTTP (`docs/web-api.md`), and what they show of its health.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use js_sys::{Reflect, Uint8Array};
use lanternfold_protocol::catalog::Blob;
use lanternfold_protocol::messages::{GetBlob, MOST_REPLY_BYTES, Request};
use lanternfold_protocol::runtime::{Instant, spawn, timeout};
use lanternfold_protocol::timing::{BEAT, LINK_PATIENCE, SLOWEST_LINE, time_for};
use lanternfold_protocol::trust::encoding::{decode, decode_sharing, encode};
use lanternfold_protocol::trust::{Digest, Node, PublicKey};
use lanternfold_protocol::warrant::{Autograph, Intent, Signer};
use lanternfold_protocol::{Health, LineClock, Link, Network, Progress, Refusal, Versions, offload};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;

use crate::line::Line;
use crate::surroundings::{Arriving, Cancel};
use crate::timers::{in_ms, now, of_ms, roughly, sleep};

const OUR_STATUSES: [u16; 8] = [200, 400, 401, 403, 408, 413, 426, 503];
/// A response is any number of beats, one of the other two, a length, and that many bytes.
const A_BEAT: u8 = 0;
const A_REPLY: u8 = 1;
const A_REFUSAL: u8 = 2;
const HEADER_BYTES: usize = 5;

/// The client's way to the nodes.
pub struct Fronts(pub SendWrapper<Rc<Line>>);

struct FrontLink(SendWrapper<Rc<Front>>);

struct Front {
    line: Rc<Line>,
    node: PublicKey,
    /// The last call could not be carried.
    is_down: Cell<bool>,
    heard: Cell<Option<Instant>>,
    /// When the oldest request was made that nothing at all has been heard since, or else when it was last heard.
    /// That is by the line's clock.
    silent_since: Cell<Duration>,
    /// Each request that is under way holds a clone.
    under_way: Rc<()>,
    is_probing: Cell<bool>,
}

impl Network for Fronts {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let (line, silent_since) = (Rc::clone(&self.0), self.0.clock.now().into());
        let (is_down, heard, under_way, is_probing) = Default::default();
        let front = Front { line, node: node.key, is_down, heard, silent_since, under_way, is_probing };
        Arc::new(FrontLink(SendWrapper::new(front.into())))
    }

    fn received_bytes(&self) -> Option<u64> {
        Some(self.0.received_bytes.get())
    }

    fn clock(&self) -> Arc<LineClock> {
        self.0.clock.clone()
    }

    fn reaches_servers(&self) -> bool {
        false
    }

    fn may_send_twice(&self) -> bool {
        Reflect::has(&js_sys::global(), &"WorkerGlobalScope".into()) == Ok(true)
    }

    fn stand_in(&self) -> Option<Node> {
        let addresses = &self.0.addresses;
        addresses.via.as_ref().map(|_| Node { address: "lanternfold open".into(), key: addresses.library })
    }
}

#[async_trait::async_trait]
impl Signer for Fronts {
    async fn sign(&self, intent: &Intent) -> Option<Autograph> {
        SendWrapper::new(async {
            let passes = self.0.passes.borrow().clone()?;
            passes.autograph(intent).await
        })
        .await
    }
}

#[async_trait::async_trait]
impl Link for FrontLink {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        self.call_watched(request, &Progress::default()).await
    }

    async fn call_watched(&self, request: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        SendWrapper::new(self.0.call(request, progress)).await
    }

    fn health(&self) -> Health {
        let front = &self.0;
        let down = front.is_down.get() || front.line.address_of(front.node).is_none();
        Health { down, silence: front.silence(), unheard: front.heard.get().map_or(Duration::MAX, |at| at.elapsed()) }
    }
}

impl Front {
    async fn call(self: &Rc<Self>, encoded: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        let address = self.line.address_of(self.node).ok_or(Refusal::Unreachable)?;
        let request: Request = decode_sharing(&encoded)?;
        if let Request::GetBlob(GetBlob { digest, .. }) = request
            && let Some(compressed) = self.blob(&address, digest).await
        {
            return Ok(encode(&compressed).into());
        }
        let (passes, url) =
            (self.line.passes.borrow().clone(), format!("{address}/v1/call?wire={}", Versions::wire().newest));
        let (members, mut refused) = (self.line.members().ok_or(Refusal::Unreachable)?, Vec::new());
        loop {
            let pass = match &passes {
                Some(passes) => passes.for_node(&members, self.node, &refused).await?,
                None => Vec::new(),
            };
            // A browser does not say whether a request that failed had been sent.
            let (status, body) =
                self.exchange(&url, request.name(), Some((&pass, &encoded)), progress).await.ok_or(Refusal::Broken)?;
            let has_old_ticket = status == 401 && passes.as_ref().is_some_and(|it| it.is_ticketed(&members, self.node));
            if !has_old_ticket || !refused.is_empty() {
                return self.outcome_in(status, body);
            }
            refused = pass;
        }
    }

    /// By an address that caches may keep. Any of them may have spoiled it, which is no fault of the relay's.
    async fn blob(self: &Rc<Self>, address: &str, digest: Digest) -> Option<Bytes> {
        if self.line.addresses.via.is_some() {
            return None;
        }
        let response =
            self.exchange(&format!("{address}/v1/blob/{digest}"), "GetBlob", None, &Progress::default()).await;
        let blob = Blob { digest, compressed: response.filter(|(status, _)| *status == 200)?.1 };
        offload(move || blob.open().is_ok().then_some(blob.compressed)).await
    }

    fn outcome_in(&self, status: u16, body: Bytes) -> Result<Bytes, Refusal> {
        let Some((&[kind, a, b, c, d], rest)) = body.split_first_chunk() else { return Err(Refusal::Broken) };
        if u32::from_le_bytes([a, b, c, d]) as usize != rest.len() || !OUR_STATUSES.contains(&status) {
            return Err(Refusal::Broken);
        }
        let refusal = match (status, kind) {
            (200, A_REPLY) => return Ok(body.slice_ref(rest)),
            (_, A_REFUSAL) => decode(rest)?,
            _ => Refusal::Malformed,
        };
        if let (401, Refusal::Denied(why)) = (status, &refusal) {
            self.line.expiries.borrow_mut().insert(self.node, why.clone());
        }
        Err(refusal)
    }

    /// The status and the whole body, without the beats before it. `call` is a pass and a request.
    async fn exchange(
        self: &Rc<Self>,
        url: &str,
        kind: &str,
        call: Option<(&[u8], &[u8])>,
        progress: &Progress,
    ) -> Option<(u16, Bytes)> {
        self.line.activity.notify_one();
        self.line.pace.turn_of(kind).await;
        if Rc::strong_count(&self.under_way) == 1 {
            self.silent_since.set(self.line.clock.now());
        }
        let (_under_way, cancel) = (self.under_way.clone(), Cancel::new());
        // We cannot see how far an upload has come, so it has the time that a slow line needs, until the response begins.
        // Other requests add nothing: they travel beside it, and probes show that the front is alive.
        let bytes = call.map_or(0, |(pass, request)| pass.len() + request.len());
        let patience = Cell::new(LINK_PATIENCE + time_for(bytes as u64, 2 * SLOWEST_LINE));
        let transfer = async {
            let (pass, request) = call.map(|(pass, request)| (pass.into(), request.into())).unzip();
            // All other calls are made for a relay to see.
            let sent = self.line.surroundings.send(
                url,
                cancel.signal(),
                pass,
                request,
                matches!(kind, "Write" | "StoreChunk"),
            );
            let arriving: Arriving = sent.await.ok()?.unchecked_into();
            self.hear();
            patience.set(LINK_PATIENCE);
            Some((arriving.status(), self.read(&arriving, progress).await?))
        };
        let response = tokio::select! {
            biased;
            response = transfer => response,
            () = self.until_silent_for(&patience) => None,
        };
        self.is_down.set(self.is_down.get() || response.is_none());
        self.line.activity.notify_one();
        response
    }

    async fn read(&self, arriving: &Arriving, progress: &Progress) -> Option<Bytes> {
        let (mut body, mut arrival) = (Vec::new(), None);
        while let Ok(chunk) = arriving.read().await.ok()?.dyn_into::<Uint8Array>() {
            self.hear();
            let chunk = chunk.to_vec();
            let beats = if body.is_empty() { chunk.iter().take_while(|&&byte| byte == A_BEAT).count() } else { 0 };
            body.extend_from_slice(&chunk[beats..]);
            self.line.received_bytes.set(self.line.received_bytes.get() + (chunk.len() - beats) as u64);
            progress.note_received(chunk.len() - beats);
            if !body.is_empty() {
                arrival.get_or_insert_with(|| self.line.clock.begin_arrival()).note(chunk.len() - beats);
            }
            if body.len() > HEADER_BYTES + MOST_REPLY_BYTES {
                return None;
            }
        }
        Some(body.into())
    }

    async fn until_silent_for(self: &Rc<Self>, patience: &Cell<Duration>) {
        let began = self.line.clock.now();
        loop {
            let looked = now();
            sleep(roughly(in_ms(BEAT))).await;
            // If this thread has stood still, a reply may be waiting to be read.
            let has_stood_still = now() - looked > in_ms(Health::DOUBTFUL_AFTER);
            if !has_stood_still && self.silence().min(self.line.clock.now() - began) > patience.get() {
                return;
            }
            // By holding back a call that nobody waits for, a relay could have the page send several times a second.
            if self.silence() > Health::DOUBTFUL_AFTER && self.line.pace.is_awaited() && !self.is_probing.replace(true)
            {
                spawn(self.clone().probe());
            }
        }
    }

    /// Asks for a sign of life. A page's host passes no beats on, so a page must ask.
    async fn probe(self: Rc<Self>) {
        self.line.pace.until_no_quiet().await;
        if let Some(address) = self.line.address_of(self.node) {
            let (url, cancel) = (format!("{address}/v1/alive"), Cancel::new());
            let asked = timeout(LINK_PATIENCE, self.line.surroundings.send(&url, cancel.signal(), None, None, false));
            if matches!(asked.await, Ok(Ok(response)) if response.unchecked_ref::<Arriving>().status() == 204) {
                self.hear();
            }
        }
        self.is_probing.set(false);
    }

    /// For how long it has owed a reply and sent nothing. During a quiet we cannot ask, so that does not count.
    fn silence(&self) -> Duration {
        let is_owing = Rc::strong_count(&self.under_way) > 1;
        let silence =
            (self.line.clock.now() - self.silent_since.get()).min(of_ms(now() - self.line.pace.quiet_until()));
        if is_owing { silence } else { Duration::ZERO }
    }

    fn hear(&self) {
        self.is_down.set(false);
        self.heard.set(Some(Instant::now()));
        self.silent_since.set(self.line.clock.now());
    }
}
