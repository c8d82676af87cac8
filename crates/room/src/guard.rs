//! Keeps other web pages and other users of the machine out, and tells the browser to trust and keep nothing.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::problem::{Kind, Problem};

/// For the API's replies, none of which a browser should make anything of.
const CONTENT_POLICY: &str = "default-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const ON_EVERY_RESPONSE: [(&str, &str); 6] = [
    // A cached document would spare a retrieval, which servers would notice, and would stay on disk.
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

/// The secret that every path starts with. It is not a cookie, since browsers send those to every port of a host.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    const SHORTEST: usize = 22;

    /// A new token of 128 random bits.
    pub fn random() -> Self {
        Self(hex::encode(rand::random::<[u8; 16]>()))
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

/// A token was given that is too easy to guess, or that cannot be part of an address.
#[derive(Debug, thiserror::Error)]
#[error(
    "a token needs at least {} characters, all letters, digits, - or _; try `openssl rand -hex 16`",
    Token::SHORTEST
)]
pub struct WeakToken;

impl std::str::FromStr for Token {
    type Err = WeakToken;

    fn from_str(text: &str) -> Result<Self, WeakToken> {
        let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        (plain && text.len() >= Self::SHORTEST).then(|| Self(text.to_owned())).ok_or(WeakToken)
    }
}

pub(crate) struct Guard {
    pub local: SocketAddr,
    pub token: Token,
}

impl Guard {
    fn admits(&self, request: &Request) -> bool {
        let header = |name| request.headers().get(name).map(HeaderValue::as_bytes);
        // Another site can point its own name at our address, but cannot make the browser send ours as the host.
        let hosts = [self.local.to_string(), format!("localhost:{}", self.local.port())];
        let Some(host) = hosts.iter().find(|host| header(header::HOST) == Some(host.as_bytes())) else { return false };
        let own_origin = header(header::ORIGIN).is_none_or(|origin| origin == format!("http://{host}").as_bytes());
        let offered = request.uri().path().split('/').nth(1).unwrap_or_default();
        own_origin
            && aws_lc_rs::constant_time::verify_slices_are_equal(offered.as_bytes(), self.token.0.as_bytes()).is_ok()
    }
}

pub(crate) async fn check(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let mut response = if guard.admits(&request) {
        next.run(request).await
    } else {
        Problem::new(Kind::Forbidden, "Use the whole address that `lanternfold open` printed.").into_response()
    };
    // The page brings its own.
    response.headers_mut().entry(header::CONTENT_SECURITY_POLICY).or_insert(HeaderValue::from_static(CONTENT_POLICY));
    for (name, value) in ON_EVERY_RESPONSE {
        response.headers_mut().insert(HeaderName::from_static(name), HeaderValue::from_static(value));
    }
    response
}
