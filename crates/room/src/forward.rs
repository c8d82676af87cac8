//! Stands in for the nodes' fronts, and passes the page's calls on over the client's own connections. So the profile's
//! key stays out of the browser, and the page works with a library that has no fronts.
//!
//! A page can only speak to relays. For a reader who is to ask the servers themselves, a relay runs in this process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use aws_lc_rs::{aead, hmac};
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{get, post};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use lanternfold_client::{Client, Profile};
use lanternfold_front::respond::{self, Rejection};
use lanternfold_front::site::Site;
use lanternfold_front::site::host::REQUEST_BYTES;
use lanternfold_front::{Upload, check_version};
use lanternfold_net::gather::verify_pin;
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetRoster, PinRound, Proof, Request};
use lanternfold_protocol::timing::{BEAT, WATCH_PAUSE};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Pass, Role};
use lanternfold_protocol::{AccessControl, Caller, Membership, Peer, Refusal};
use lanternfold_relay::Relay;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

struct Forwarder {
    client: Arc<Client>,
    /// Whether every relay's calls go to our own.
    direct: bool,
    profile: Profile,
    secret: Secret,
    /// Started at first use, since it keeps in touch with every server.
    own_relay: tokio::sync::OnceCell<Arc<Caller>>,
    /// What the page has seen is stored in the order in which it came.
    turn_to_store: tokio::sync::Mutex<()>,
    /// When the store that is under way began.
    storing_since: Mutex<Option<Instant>>,
}

#[derive(Clone)]
enum Callee {
    Node(Arc<Peer>),
    OwnRelay(Arc<Caller>),
}

/// What tells this room from whoever listens at its address later. The token cannot, since every request gives that away.
/// The page reads this once, in `config.json`, and never sends it.
#[derive(Clone, Copy)]
pub struct Secret {
    proving: [u8; 32],
    sealing: [u8; 32],
}

impl Secret {
    /// A new one.
    pub fn random() -> Self {
        Self { proving: rand::random(), sealing: rand::random() }
    }

    /// The page seals its writes, since the room may have stopped by the time that one arrives.
    fn unseal(&self, nonce_in_hex: &[u8], sealed: Bytes) -> Option<Bytes> {
        let key = aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_256_GCM, &self.sealing).ok()?);
        let nonce = aead::Nonce::try_assume_unique_for_key(&hex::decode(nonce_in_hex).ok()?).ok()?;
        let mut bytes = Vec::from(sealed);
        let length = key.open_in_place(nonce, aead::Aad::empty(), &mut bytes).ok()?.len();
        Some(Bytes::from(bytes).split_to(length))
    }
}

/// The page's files, signed in as the client is.
pub fn site(client: &Client, secret: Secret) -> Result<Site> {
    let members = client.members();
    let mut site = Site::new(members.library, &members.signed)?;
    site.connect.clear();
    site.config["signIn"].take();
    site.config["via"] = "nodes/".into();
    site.config["viaSecret"] = hex::encode(secret.proving).into();
    site.config["viaKey"] = hex::encode(secret.sealing).into();
    site.config["role"] = if client.can_write() { "writer" } else { "reader" }.into();
    Ok(site)
}

/// Serves `site`. A page at a new address remembers nothing, so each starts from the newest head that the device has seen.
pub fn files(site: Site, client: Arc<Client>) -> Router {
    site.router_with(move |config| {
        if let Some(head) = client.steps().newest_head() {
            config["viaHead"] = BASE64_STANDARD.encode(encode(&head)).into();
            config["roster"] = BASE64_STANDARD.encode(encode(&client.members().signed)).into();
        }
    })
}

/// The routes that [`site`] tells the page of. `client` must be that of `profile`.
pub fn router(client: Arc<Client>, profile: Profile, direct: bool, secret: Secret) -> Router {
    let routes = Router::new().route("/nodes/{node}/v1/call", post(call)).route("/nodes/{node}/v1/alive", get(alive));
    let (own_relay, turn_to_store, storing_since) = Default::default();
    routes.with_state(Arc::new(Forwarder { client, direct, profile, secret, own_relay, turn_to_store, storing_since }))
}

/// Answers the challenge that comes with each of the page's calls.
pub(crate) async fn prove(State(secret): State<Secret>, request: axum::extract::Request, next: Next) -> Response {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.proving);
    let proof = request.headers().get("lanternfold-challenge").map(|challenge| hmac::sign(&key, challenge.as_bytes()));
    let mut response = next.run(request).await;
    if let Some(proof) = proof {
        response.headers_mut().insert("lanternfold-proof", hex::encode(proof).parse().expect("it is hexadecimal"));
    }
    response
}

async fn call(
    State(forwarder): State<Arc<Forwarder>>,
    Path(node): Path<String>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let mut upload = Upload::new(body);
    let read = async {
        check_version(query.as_deref())?;
        let pass = upload.length(Pass::MOST_BYTES).await?;
        upload.bytes(pass).await?;
        let length = upload.length(REQUEST_BYTES).await?;
        let mut request = upload.last_bytes(length).await?;
        if let Some(nonce) = headers.get("lanternfold-sealed") {
            request = forwarder.secret.unseal(nonce.as_bytes(), request).ok_or(Refusal::Malformed)?;
        }
        Ok::<_, Rejection>((request, forwarder.callee(&node).await?))
    };
    match read.await {
        Ok((request, callee)) => {
            // Other programs on the device may have seen more since the page was loaded. This way it need not ask.
            let seen = forwarder.client.steps().seen().map(|seen| hex::encode(encode(&seen)));
            let reply = forwarder.pass_on(callee.clone(), request);
            let mut response = respond::stream(reply, move || callee.is_alive(), (), Arc::default());
            if let Some(seen) = seen {
                response.headers_mut().insert("lanternfold-seen", seen.parse().expect("it is hexadecimal"));
            }
            response
        }
        Err(rejection) => upload.reject(rejection).await,
    }
}

async fn alive(State(forwarder): State<Arc<Forwarder>>, Path(node): Path<String>) -> StatusCode {
    let nothing_new = encode(&Request::from(GetRoster { newer_than: u64::MAX }));
    match async { forwarder.callee(&node).await?.call(nothing_new.into()).await }.await {
        Err(Refusal::Unreachable | Refusal::Broken) => StatusCode::BAD_GATEWAY,
        _ => StatusCode::NO_CONTENT,
    }
}

impl Forwarder {
    /// What the page sees must outlast its address, so the device stores the head before the page gets the reply.
    async fn pass_on(self: Arc<Self>, callee: Callee, request: Bytes) -> Result<Bytes, Refusal> {
        let reply = callee.call(request.clone()).await?;
        let client = self.client.clone();
        let Ok(request) = Request::decode_from(Role::Writer, &request) else { return Ok(reply) };
        if let Request::GetRoster(_) = request {
            // The page will call its nodes and believe their heads. It may wait no more than `WATCH_PAUSE` for this reply.
            if let Ok(Some(roster)) = decode(&reply) {
                self.store(WATCH_PAUSE / 2, async move { client.steps().note_roster(roster).await }).await;
            }
        } else if let Some(head) = self.head_seen(request, &reply) {
            client.steps().note_shown(head);
            self.store(WATCH_PAUSE, async move { client.steps().note_head(head).await }).await;
        }
        Ok(reply)
    }

    /// A suspended process can hold the state folder for longer than the page waits. So `work` goes on alone once it, or
    /// the store that it is behind, has taken `patience`.
    async fn store(self: Arc<Self>, patience: Duration, work: impl Future<Output = ()> + Send + 'static) {
        let since = self.storing_since.lock().unwrap_or_else(Instant::now);
        let stored = tokio::spawn(async move {
            let _turn = self.turn_to_store.lock().await;
            *self.storing_since.lock() = Some(Instant::now());
            work.await;
            *self.storing_since.lock() = None;
        });
        _ = timeout_at(since + patience, stored).await;
    }

    /// The head that a call lets the page read at, list or take as a receipt. It is the same for every name.
    fn head_seen(&self, request: Request, reply: &Bytes) -> Option<Head> {
        let (pinned, challenge) = match request {
            Request::Retrieve(retrieve) => return Some(retrieve.head),
            Request::Pin(_) => {
                let PinRound { pinned, nonces, .. } = decode(reply).ok()?;
                (pinned, PinRound::challenge(&nonces))
            }
            Request::GetProof(_) => (decode::<Proof>(reply).ok()?.pinned, Proof::CHALLENGE),
            _ => return None,
        };
        Some(verify_pin(&self.client.members(), &pinned, challenge).ok()?.head)
    }

    async fn callee(&self, node: &str) -> Result<Callee, Refusal> {
        let (members, key) = (self.client.members(), node.parse().ok());
        let among = |peers: &[Arc<Peer>]| peers.iter().find(|peer| Some(peer.node.key) == key).cloned();
        match (among(&members.librarians), among(&members.relays)) {
            (Some(librarian), _) => Ok(Callee::Node(librarian)),
            (_, Some(relay)) if !self.direct => Ok(Callee::Node(relay)),
            _ if self.direct || node == "direct" => {
                Ok(Callee::OwnRelay(self.own_relay.get_or_try_init(async || self.start_relay()).await?.clone()))
            }
            _ => Err(Refusal::Unreachable),
        }
    }

    fn start_relay(&self) -> Result<Arc<Caller>, Refusal> {
        let Profile { library, secret_key, credential, .. } = &self.profile;
        let dialer = Arc::new(Dialer::new(secret_key.clone(), Some(credential.clone())));
        let membership = Membership::new(*library, self.client.members().signed.clone(), dialer, |_| Ok(()))?;
        let relay = Relay::for_one_reader(secret_key.public(), membership.clone());
        let caller = AccessControl::new(membership, relay.clone()).admit_vouched(credential.open(library)?)?;
        tokio::spawn(relay.run());
        Ok(caller.into())
    }
}

impl Callee {
    async fn call(self, request: Bytes) -> Result<Bytes, Refusal> {
        match self {
            Self::Node(peer) => peer.call_encoded(request).await,
            Self::OwnRelay(caller) => caller.call(request).await,
        }
    }

    /// Only a node's own signs of life are passed on.
    fn is_alive(&self) -> bool {
        match self {
            Self::Node(peer) => peer.health().unheard < 2 * BEAT,
            Self::OwnRelay(_) => true,
        }
    }
}
