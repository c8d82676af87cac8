//! The client's [`Network`], over the fronts of `web/reader/src/network/front.ts`. `docs/web-api.md` has the protocol.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use js_sys::Uint8Array;
use lanternfold_client::apart::Apart;
use lanternfold_protocol::catalog::Blob;
use lanternfold_protocol::messages::{GetBlob, Request};
use lanternfold_protocol::trust::encoding::{decode, decode_sharing, encode};
use lanternfold_protocol::trust::{Node, PublicKey, Role, Web};
use lanternfold_protocol::{Health, Link, Network, Refusal, Versions, offload};
use parking_lot::Mutex;
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;

use crate::store::bytes_of;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "object")]
    pub type JsFronts;
    #[wasm_bindgen(method, js_name = frontOf)]
    fn front_of(this: &JsFronts, node: &str, origin: Option<String>) -> Option<JsFront>;
    #[wasm_bindgen(method, getter, js_name = receivedBytes)]
    fn received_bytes(this: &JsFronts) -> f64;
    #[wasm_bindgen(method, getter, js_name = isForwarded)]
    fn is_forwarded(this: &JsFronts) -> bool;

    type JsFront;
    #[wasm_bindgen(method, catch)]
    async fn call(
        this: &JsFront,
        wire: u8,
        kind: &str,
        request: Uint8Array,
        signal: JsValue,
    ) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn blob(this: &JsFront, digest: &str, signal: JsValue) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, getter, js_name = isDown)]
    fn is_down(this: &JsFront) -> bool;
    #[wasm_bindgen(method, getter, js_name = silenceMs)]
    fn silence_ms(this: &JsFront) -> f64;
    #[wasm_bindgen(method, getter, js_name = unheardMs)]
    fn unheard_ms(this: &JsFront) -> f64;

    type JsResponse;
    #[wasm_bindgen(method, getter)]
    fn status(this: &JsResponse) -> u16;
    #[wasm_bindgen(method, getter)]
    fn bytes(this: &JsResponse) -> JsValue;

    type AbortController;
    #[wasm_bindgen(constructor)]
    fn new() -> AbortController;
    #[wasm_bindgen(method, getter)]
    fn signal(this: &AbortController) -> JsValue;
    #[wasm_bindgen(method)]
    fn abort(this: &AbortController);
}

const OUR_STATUSES: [u16; 8] = [200, 400, 401, 403, 408, 413, 426, 503];
const REPLY: u8 = 1;
const REFUSAL: u8 = 2;

#[derive(Clone)]
pub struct Fronts(Arc<Shared>);

struct Shared {
    fronts: SendWrapper<JsFronts>,
    library: PublicKey,
    /// As the configuration's roster has them.
    given: Web,
    /// Whose roster says where the fronts are now.
    client: OnceLock<Weak<Apart>>,
    /// What each node said last when it found the sign-in expired.
    expiry: Mutex<BTreeMap<PublicKey, String>>,
}

struct Front {
    shared: Arc<Shared>,
    node: PublicKey,
}

/// Dropping it cancels a request.
struct Cancel(AbortController);

impl Fronts {
    pub fn new(fronts: JsFronts, library: PublicKey, given: Web) -> Self {
        let (client, expiry) = Default::default();
        Self(Arc::new(Shared { fronts: SendWrapper::new(fronts), library, given, client, expiry }))
    }

    pub fn serve(&self, client: &Arc<Apart>) {
        _ = self.0.client.set(Arc::downgrade(client));
    }

    /// Whether signing in again would end a denial that came with these words.
    pub fn is_expiry(&self, message: &str) -> bool {
        self.0.expiry.lock().values().any(|why| message.ends_with(why))
    }
}

impl Network for Fronts {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(Front { shared: self.0.clone(), node: node.key })
    }

    fn received_bytes(&self) -> Option<u64> {
        Some(self.0.fronts.received_bytes() as u64)
    }

    fn reaches_servers(&self) -> bool {
        false
    }

    fn may_send_twice(&self) -> bool {
        js_sys::Reflect::has(&js_sys::global(), &"WorkerGlobalScope".into()) == Ok(true)
    }

    fn stand_in(&self) -> Option<Node> {
        self.0.fronts.is_forwarded().then(|| Node { address: "lanternfold open".into(), key: self.0.library })
    }
}

impl Front {
    fn front(&self) -> Option<JsFront> {
        let Shared { fronts, given, client, .. } = &*self.shared;
        let members = client.get()?.upgrade()?.client().members();
        let web = match members.role_of(&self.node) {
            Some(Role::Server) => return None,
            Some(_) => &members.roster.web,
            None => given,
        };
        fronts.front_of(&self.node.to_string(), web.fronts.get(&self.node).cloned())
    }

    async fn call(&self, encoded: Bytes) -> Result<Bytes, Refusal> {
        let (front, cancel) = (self.front().ok_or(Refusal::Unreachable)?, Cancel(AbortController::new()));
        let request: Request = decode_sharing(&encoded)?;
        if let Request::GetBlob(GetBlob { digest, .. }) = request
            && let Ok(compressed) = front.blob(&digest.to_string(), cancel.0.signal()).await
        {
            // Any cache on the way may have spoiled it, and that is no fault of the relay's.
            let blob = Blob { digest, compressed: bytes_of(compressed) };
            if let Some(compressed) = offload(move || blob.open().is_ok().then_some(blob.compressed)).await {
                return Ok(encode(&compressed).into());
            }
        }
        let called = front.call(Versions::wire().newest, request.name(), encoded[..].into(), cancel.0.signal());
        // A browser does not say whether a request that failed had been sent.
        let response: JsResponse = called.await.map_err(|_| Refusal::Broken)?.unchecked_into();
        self.outcome_in(response.status(), bytes_of(response.bytes()))
    }

    fn outcome_in(&self, status: u16, body: Bytes) -> Result<Bytes, Refusal> {
        let Some((&[kind, a, b, c, d], rest)) = body.split_first_chunk() else { return Err(Refusal::Broken) };
        if u32::from_le_bytes([a, b, c, d]) as usize != rest.len() || !OUR_STATUSES.contains(&status) {
            return Err(Refusal::Broken);
        }
        let refusal = match (status, kind) {
            (200, REPLY) => return Ok(body.slice_ref(rest)),
            (_, REFUSAL) => decode(rest)?,
            _ => Refusal::Malformed,
        };
        if let (401, Refusal::Denied(why)) = (status, &refusal) {
            self.shared.expiry.lock().insert(self.node, why.clone());
        }
        Err(refusal)
    }
}

#[async_trait::async_trait]
impl Link for Front {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        SendWrapper::new(Front::call(self, request)).await
    }

    fn health(&self) -> Health {
        let length = |ms: f64| Duration::try_from_secs_f64(ms / 1000.0).unwrap_or(Duration::MAX);
        let Some(front) = self.front() else {
            return Health { down: true, unheard: Duration::MAX, ..Health::default() };
        };
        Health { down: front.is_down(), silence: length(front.silence_ms()), unheard: length(front.unheard_ms()) }
    }
}

impl Drop for Cancel {
    fn drop(&mut self) {
        self.0.abort();
    }
}
