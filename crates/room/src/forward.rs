//! Stands in for the nodes' fronts, and passes the page's calls on over the client's own connections. So the profile's
//! key stays out of the browser, and the page works with a library that has no fronts.
//!
//! A page can only speak to relays. For a reader who is to ask the servers themselves, a relay runs in this process.

use std::sync::Arc;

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
use lanternfold_net::transport::Dialer;
use lanternfold_protocol::messages::{Call, GetKeys, GetRoster, Request};
use lanternfold_protocol::timing::BEAT;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Pass, Role};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{AccessControl, Caller, Membership, Peer, Refusal};
use lanternfold_relay::Relay;

struct Forwarder {
    client: Arc<Client>,
    /// Whether every relay's calls go to our own.
    direct: bool,
    profile: Profile,
    secret: Secret,
    /// Started at first use, since it keeps in touch with every server.
    own_relay: tokio::sync::OnceCell<Arc<Caller>>,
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

/// Serves `site`, with the newest roster that the client has.
pub fn files(site: Site, client: Arc<Client>) -> Router {
    site.router_with(move |config| {
        config["roster"] = BASE64_STANDARD.encode(encode(&client.members().signed)).into();
    })
}

/// The routes that [`site`] tells the page of. `client` must be that of `profile`.
pub fn router(client: Arc<Client>, profile: Profile, direct: bool, secret: Secret) -> Router {
    let routes = Router::new().route("/nodes/{node}/v1/call", post(call)).route("/nodes/{node}/v1/alive", get(alive));
    let routes = routes.route("/nodes/store", post(store));
    routes.with_state(Arc::new(Forwarder { client, direct, profile, secret, own_relay: Default::default() }))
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
            let reply = forwarder.pass_on(callee.clone(), request);
            respond::stream(reply, move || callee.is_alive(), (), Arc::default())
        }
        Err(rejection) => upload.reject(rejection).await,
    }
}

/// A page at a new address remembers nothing, so it keeps its marks with the device's.
async fn store(State(forwarder): State<Arc<Forwarder>>, request: Bytes) -> Bytes {
    forwarder.client.steps().share_store(request).await
}

async fn alive(State(forwarder): State<Arc<Forwarder>>, Path(node): Path<String>) -> StatusCode {
    let nothing_new = encode(&Request::from(GetRoster::newer_than(u64::MAX)));
    match async { forwarder.callee(&node).await?.call(nothing_new.into()).await }.await {
        Err(Refusal::Unreachable | Refusal::Broken) => StatusCode::BAD_GATEWAY,
        _ => StatusCode::NO_CONTENT,
    }
}

impl Forwarder {
    /// The page will call the nodes of any roster that it is sent, so the client takes that up first.
    async fn pass_on(self: Arc<Self>, callee: Callee, request: Bytes) -> Result<Bytes, Refusal> {
        if let Ok(Request::GetKeys(GetKeys { part, .. })) = Request::decode_from(Role::Writer, &request) {
            let keys = encode(&self.client.steps().current_keys().await);
            return GetKeys::reply(Ok(GetKeys::part_of(keys.into(), part)));
        }
        let reply = callee.call(self.signed(request.clone()).await).await?;
        if let Ok(Request::GetRoster(_)) = Request::decode_from(Role::Writer, &request)
            && let Ok(Some(roster)) = decode(&reply)
        {
            self.client.steps().note_roster(roster).await;
        }
        Ok(reply)
    }

    /// The page has no key to sign its writes with.
    async fn signed(&self, request: Bytes) -> Bytes {
        let Some(mut write) = Request::decode_from(Role::Writer, &request).ok().and_then(AnyWrite::of) else {
            return request;
        };
        write.sign(self.profile.library, &self.profile).await;
        encode(&Request::from(write)).into()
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
