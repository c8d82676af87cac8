//! Passes a page's calls on to the nodes' fronts, as `nginx` does for a tenant.
//!
//! Whoever holds a connection to a device can time what the device does with a document. So a request is read whole
//! before any of it is passed on, the reply is read whole before any of it is passed back, and the exchange with the
//! front runs to its end whatever becomes of the page. No header passes either way: the reply comes from the page's own
//! origin, where a header could send the browser to the relay after all.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use lanternfold_net::transport::http_client;
use lanternfold_protocol::timing::WRITER_CALL_LIMIT;
use lanternfold_protocol::trust::PublicKey;
use reqwest::{Certificate, Client, RequestBuilder, redirect};

/// More than any node takes from a person.
pub const REQUEST_BYTES: usize = 64 << 20;
/// More than the longest reply, with the signs of life before it.
pub const REPLY_BYTES: usize = 5 << 20;
/// Those of docs/web-api.md. Another could be a redirect.
const STATUSES: [u16; 10] = [200, 204, 400, 401, 403, 404, 408, 413, 426, 503];

struct Host {
    fronts: BTreeMap<PublicKey, String>,
    http: Client,
}

/// Serves each front below `/nodes/KEY`. The fronts' certificates may be signed by `authorities`.
pub fn router(fronts: BTreeMap<PublicKey, String>, authorities: Vec<Certificate>) -> Result<Router> {
    let http = http_client().http1_only().no_proxy().redirect(redirect::Policy::none()).timeout(WRITER_CALL_LIMIT);
    let host = Host { fronts, http: http.tls_certs_only(authorities).build()? };
    let routes = Router::new().route("/nodes/{node}/v1/{*path}", get(pass_on).post(pass_on));
    Ok(routes.layer(DefaultBodyLimit::max(REQUEST_BYTES)).with_state(Arc::new(host)))
}

async fn pass_on(
    State(host): State<Arc<Host>>,
    Path((node, path)): Path<(String, String)>,
    RawQuery(query): RawQuery,
    method: Method,
    body: Bytes,
) -> Response {
    let is_blob = path.strip_prefix("blob/").is_some_and(|digest| hex::decode(digest).is_ok());
    let front = node.parse().ok().and_then(|key| host.fronts.get(&key));
    let Some(front) = front.filter(|_| is_blob || path == "call" || path == "alive") else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let query = query.map(|query| format!("?{query}")).unwrap_or_default();
    let request = host.http.request(method, format!("{front}/v1/{path}{query}")).body(body);

    // A task of its own, which is not dropped when the page hangs up.
    let Ok(Ok((status, reply))) = tokio::spawn(exchange(request)).await else {
        return StatusCode::BAD_GATEWAY.into_response();
    };
    let caching = if is_blob && status == StatusCode::OK { "public, max-age=86400, immutable" } else { "no-store" };
    let headers = [
        (CACHE_CONTROL, caching),
        (CONTENT_SECURITY_POLICY, "sandbox"),
        (CONTENT_TYPE, "application/octet-stream"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (status, headers, reply).into_response()
}

async fn exchange(request: RequestBuilder) -> Result<(StatusCode, Vec<u8>)> {
    let mut response = request.send().await?;
    ensure!(STATUSES.contains(&response.status().as_u16()), "no front gives this status");
    let mut reply = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        ensure!(reply.len() + chunk.len() <= REPLY_BYTES, "the reply is too long");
        reply.extend_from_slice(&chunk);
    }
    Ok((response.status(), reply))
}
