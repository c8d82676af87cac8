//! Looking at a front, or at the sign-in provider, from outside.

use std::path::Path;

use anyhow::{Result, ensure};
use reqwest::redirect::Policy;
use reqwest::tls::TlsInfo;
use reqwest::{Client, ClientBuilder, Response, StatusCode};

use super::certificate::end_of;
use super::provider::{FETCH_LIMIT, fetch_keys, read_authorities};

/// Succeeds if a front answers at `origin`, under a certificate that this machine trusts.
pub async fn front(origin: &str) -> Result<()> {
    let status = ask_if_alive(Client::builder(), origin).await?.status();
    ensure!(status == StatusCode::NO_CONTENT, "something else answers there, with {status}");
    Ok(())
}

/// When the certificate that is shown at `origin` ends, in Unix seconds. It may be a reverse proxy's.
pub async fn certificate_end(origin: &str) -> Option<u64> {
    // An expired one is what we are looking for. Nothing secret is sent, and the reply is not read.
    let credulous = Client::builder().tls_danger_accept_invalid_certs(true).tls_info(true);
    end_of(ask_if_alive(credulous, origin).await.ok()?.extensions().get::<TlsInfo>()?.peer_certificate()?)
}

/// Succeeds if the provider gives its keys, as it must to a front.
pub async fn provider(issuer: &str, authority: Option<&Path>, test: bool) -> Result<()> {
    fetch_keys(issuer, read_authorities(authority)?, test).await.map(drop)
}

async fn ask_if_alive(http: ClientBuilder, origin: &str) -> Result<Response> {
    let http = http.timeout(FETCH_LIMIT).redirect(Policy::none()).no_proxy().build()?;
    Ok(http.get(format!("{origin}/v1/alive")).send().await?)
}
