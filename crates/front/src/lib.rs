//! The front: a relay's or librarian's HTTPS port, through which pages make the calls that others make over mutual TLS.
//!
//! `listen` takes connections, with the `certificate`. A `call` is read, its pass is checked by `passes` against the
//! keys of the `provider`, and it goes through the node's [`AccessControl`] like any other. `respond` streams the
//! outcome. `docs/web-api.md` is the specification. [`site`] is the other end: the page's files, and its host.

#![warn(missing_docs)]

mod blobs;
mod call;
mod certificate;
mod listen;
mod passes;
mod provider;
pub mod respond;
mod signers;
pub mod site;
mod tokens;
pub mod visit;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
pub use call::{Upload, check_version};
use lanternfold_protocol::trust::{Digest, PublicKey};
use lanternfold_protocol::{AccessControl, Membership, Refusal, Service};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use self::blobs::Blobs;
use self::certificate::Certificate;
use self::listen::{Connection, Unchecked};
use self::passes::Passes;
pub use self::provider::Provider;
use self::respond::Rejection;

/// The `[web]` table of a node's settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FrontSettings {
    /// Where it takes connections.
    pub listen: SocketAddr,
    /// The certificate and its chain, in PEM. Without it the front speaks plain HTTP, which it does only on loopback.
    pub certificate: Option<PathBuf>,
    /// Its private key, in PEM. Both files are read again when they change.
    pub certificate_key: Option<PathBuf>,
    /// The only authority to trust for the sign-in provider, in PEM. By default those that the system trusts.
    pub provider_ca: Option<PathBuf>,
}

/// One node's front.
pub struct Front {
    access: Arc<AccessControl>,
    passes: Passes,
    blobs: Blobs,
    certificate: Option<Arc<Certificate>>,
}

impl FrontSettings {
    /// For plain HTTP, with no certificate.
    pub fn plain(listen: SocketAddr) -> Self {
        Self { listen, certificate: None, certificate_key: None, provider_ca: None }
    }

    /// The paths that it names, so that relative ones can be resolved.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.certificate, &mut self.certificate_key, &mut self.provider_ca].into_iter().flatten()
    }
}

impl Front {
    /// For the node that has `key`. Its caller keeps the `provider` current.
    pub fn new(
        settings: &FrontSettings,
        key: PublicKey,
        membership: Arc<Membership>,
        service: Arc<dyn Service>,
        access: Arc<AccessControl>,
        provider: Arc<Provider>,
    ) -> Result<Arc<Self>> {
        let (listen, certificate) = match (&settings.certificate, &settings.certificate_key) {
            (Some(chain), Some(key)) => (settings.listen, Some(Certificate::load(chain, key)?)),
            (None, None) => (settings.listen, None),
            _ => bail!("[web] needs both certificate and certificate_key"),
        };
        ensure!(certificate.is_some() || listen.ip().is_loopback(), "[web] needs a certificate to listen on {listen}");
        let passes = Passes::new(key, membership, provider);
        Ok(Arc::new(Self { access, passes, blobs: Blobs::new(service), certificate }))
    }

    /// When its certificate ends, in Unix seconds.
    pub fn certificate_end(&self) -> Option<u64> {
        self.certificate.as_ref()?.end()
    }

    /// Whether its last try to fetch the provider's keys failed.
    pub fn lacks_provider(&self) -> bool {
        self.passes.provider.is_away()
    }

    /// Serves until `stop`. Then takes no more calls, and returns when those under way are answered.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, stop: impl Future<Output = ()>) {
        let renew = async {
            match &self.certificate {
                Some(certificate) => certificate.keep_current().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = listen::serve(listener, self.certificate.clone().map(Certificate::acceptor), self.clone(), stop) => {}
            never = renew => match never {},
            never = self.passes.keep_current() => match never {},
        }
    }
}

/// All that is kept of a request's head.
enum Asked {
    /// With the verdict on its version.
    Call(Result<(), Refusal>),
    Alive,
    Blob(Digest),
    Nothing,
}

/// In handshakes, what a request costs that no account pays for.
const UNPAID_REQUEST: f64 = 0.2;

impl Front {
    /// Not an `async fn`, so that the headers are gone and the request is counted before the next one is read.
    fn answer(self: Arc<Self>, request: Request<Body>, connection: Arc<Connection>) -> impl Future<Output = Response> {
        let asked = match (request.method(), request.uri().path()) {
            (&Method::POST, "/v1/call") => Asked::Call(check_version(request.uri().query())),
            (&Method::GET, "/v1/alive") => Asked::Alive,
            (&Method::GET, path) if let Some(Ok(digest)) = path.strip_prefix("/v1/blob/").map(str::parse) => {
                Asked::Blob(digest)
            }
            _ => Asked::Nothing,
        };
        // A body that is not being read would pile up.
        let body = if matches!(asked, Asked::Call(_)) { request.into_body() } else { Body::empty() };
        let unchecked = connection.begin_request();
        async move {
            match unchecked {
                Ok(mut unchecked) => self.respond(asked, body, &connection, &mut unchecked).await,
                Err(refusal) => Rejection::from(refusal).into_response(),
            }
        }
    }

    async fn respond(&self, asked: Asked, body: Body, connection: &Connection, unchecked: &mut Unchecked) -> Response {
        let mut response = match asked {
            Asked::Call(version) => self.call(version, body, connection, unchecked).await,
            Asked::Alive => StatusCode::NO_CONTENT.into_response(),
            Asked::Blob(digest) => self.blobs.get(&digest, connection.visitor.hang_up.clone()),
            Asked::Nothing => StatusCode::NOT_FOUND.into_response(),
        };
        if response.status() != StatusCode::OK {
            connection.visitor.pay(UNPAID_REQUEST).await;
        }
        let headers = response.headers_mut();
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store, no-transform"));
        response
    }
}
