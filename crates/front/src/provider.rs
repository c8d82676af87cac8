//! The sign-in provider's public keys. They are all that a node asks it for, so it learns nothing of who reads when.
//!
//! The last that were fetched stay in use while the provider is away, across restarts too.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_net::transport::http_client;
use lanternfold_protocol::timing::{CATCH_UP_WAIT, CHORE_PAUSE};
use lanternfold_protocol::trust::{Credential, PublicKey, SignedIn, Signers, Web, unix_seconds};
use lanternfold_protocol::warrant::SignIns;
use lanternfold_protocol::{Members, Membership, Refusal, offload};
use parking_lot::RwLock;
use reqwest::redirect::Policy;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::respond::Rejection;
use super::tokens::{Expected, Fault, Keys};

/// A key that the provider withdraws is of no use after this long, and a provider that goes away or comes back is noticed.
const REFRESH_PAUSE: Duration = Duration::from_secs(30);
pub const FETCH_LIMIT: Duration = Duration::from_secs(5);
const DOCUMENT_BYTES: usize = 256 << 10;

/// What a node knows of the roster's sign-in provider.
pub struct Provider {
    membership: Arc<Membership>,
    authorities: Option<Vec<reqwest::Certificate>>,
    file: PathBuf,
    keys: RwLock<(Published, Arc<Keys>)>,
    wanted: Notify,
    /// When the latest look began, and whether it succeeded.
    looked: watch::Sender<Option<(Instant, bool)>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Published {
    #[serde(default)]
    issuer: String,
    keys: Vec<Value>,
}

#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
}

#[async_trait::async_trait]
impl SignIns for Provider {
    async fn person(
        &self,
        key: PublicKey,
        id_token: &str,
        renewal: Option<&str>,
    ) -> Result<(Credential, SignedIn), Refusal> {
        let members = self.membership.members();
        self.vouched_for(&members, key, id_token, renewal).await.map_err(|Rejection(_, refusal)| refusal)
    }

    fn signers(&self) -> Option<Signers> {
        (!self.keys().is_empty()).then(|| Signers::now(|| self.keys().hashes()))
    }
}

impl Provider {
    /// It trusts this `authority`, or else the system's, and keeps the keys in `file`.
    pub fn new(membership: Arc<Membership>, authority: Option<&Path>, file: PathBuf) -> Result<Self> {
        let kept: Published =
            std::fs::read(&file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default();
        let keys = Arc::new(Keys::new(0, &kept.issuer, &kept.keys));
        let (keys, wanted, looked) = (RwLock::new((kept, keys)), Notify::new(), watch::Sender::new(None));
        Ok(Self { membership, authorities: read_authorities(authority)?, file, keys, wanted, looked })
    }

    /// The person whose `key` these tokens vouch for. The credential may have expired.
    pub(crate) async fn vouched_for(
        &self,
        members: &Members,
        key: PublicKey,
        id_token: &str,
        renewal: Option<&str>,
    ) -> Result<(Credential, SignedIn), Rejection> {
        let sign_in = members.roster.web.sign_in.as_ref();
        let sign_in = sign_in.ok_or(Rejection::forbidden("this library has no sign-in provider"))?;
        let (library, revoked) = (members.library, &members.roster.revoked);
        let expected = Expected { sign_in, library, key, now: unix_seconds(), revoked };
        let verify = || expected.verify(&self.keys(), id_token, renewal);
        Ok(match verify() {
            // The provider may have begun to use a new key since we last looked.
            Err(Fault::UnknownKey | Fault::KeyWithdrawn) => self.look_again().await.map(|()| verify())?,
            verdict => verdict,
        }?)
    }

    pub(crate) fn keys(&self) -> Arc<Keys> {
        self.keys.read().1.clone()
    }

    /// Whether the latest look failed.
    pub fn is_away(&self) -> bool {
        matches!(*self.looked.borrow(), Some((_, false)))
    }

    /// Returns once the keys are at least as new as this call.
    pub async fn look_again(&self) -> Result<(), Refusal> {
        let (asked, mut looked) = (Instant::now(), self.looked.subscribe());
        self.wanted.notify_one();
        let look = timeout(CATCH_UP_WAIT, looked.wait_for(|look| look.is_some_and(|(began, _)| began >= asked))).await;
        if matches!(look, Ok(Ok(look)) if matches!(*look, Some((_, true)))) { Ok(()) } else { Err(Refusal::Behind) }
    }

    /// Fetches the keys again and again, while the roster names a provider.
    pub async fn keep_current(&self) -> Infallible {
        let mut was_reached = true;
        loop {
            let (began, members) = (Instant::now(), self.membership.members());
            if let Some(sign_in) = &members.roster.web.sign_in {
                let outcome = self.refresh(&sign_in.issuer, members.roster.test).await;
                match &outcome {
                    Err(error) if was_reached => tracing::warn!("cannot get the sign-in provider's keys: {error:#}"),
                    Ok(()) if !was_reached => tracing::info!("the sign-in provider is back"),
                    _ => {}
                }
                was_reached = outcome.is_ok();
                self.looked.send_replace(Some((began, was_reached)));
            } else {
                self.looked.send_replace(None);
            }
            // Strangers can make us look again, with tokens that name unknown keys, but no more often than this.
            sleep(CHORE_PAUSE).await;
            _ = timeout(REFRESH_PAUSE, self.wanted.notified()).await;
        }
    }

    async fn refresh(&self, issuer: &str, test: bool) -> Result<()> {
        let published = fetch_keys(issuer, self.authorities.clone(), test).await?;
        if published == self.keys.read().0 {
            return Ok(());
        }
        let keys = Keys::new(self.keys().version + 1, issuer, &published.keys);
        ensure!(!keys.is_empty(), "it publishes no key for signatures");
        let (file, bytes) = (self.file.clone(), serde_json::to_vec(&published)?);
        *self.keys.write() = (published, Arc::new(keys));
        if let Err(error) = offload(move || lanternfold_disk::replace(&file, &bytes)).await {
            tracing::warn!("cannot keep the sign-in provider's keys in {}: {error}", self.file.display());
        }
        Ok(())
    }
}

/// Those in a PEM file, if one is named.
pub fn read_authorities(file: Option<&Path>) -> Result<Option<Vec<reqwest::Certificate>>> {
    let read = |path: &Path| Ok::<_, anyhow::Error>(reqwest::Certificate::from_pem_bundle(&std::fs::read(path)?)?);
    file.map(|path| read(path).with_context(|| format!("cannot use {}", path.display()))).transpose()
}

/// Trusts these `authorities`, or else the system's.
pub async fn fetch_keys(issuer: &str, authorities: Option<Vec<reqwest::Certificate>>, test: bool) -> Result<Published> {
    let mut http = http_client().timeout(FETCH_LIMIT).redirect(Policy::none());
    if let Some(authorities) = authorities {
        http = http.tls_certs_only(authorities);
    }
    // Building it reads the system's authorities from disk.
    let http = offload(move || http.build()).await?;
    let address = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let discovery: Discovery = fetch(&http, &address).await?;
    ensure!(discovery.issuer == issuer, "it calls itself {:?}, and the roster has {issuer:?}", discovery.issuer);
    ensure!(Web::origin(&discovery.jwks_uri, test).is_some(), "its keys are not at an https address");
    Ok(Published { issuer: issuer.into(), ..fetch(&http, &discovery.jwks_uri).await? })
}

async fn fetch<T: DeserializeOwned>(http: &reqwest::Client, address: &str) -> Result<T> {
    let (mut response, mut bytes) = (http.get(address).send().await?.error_for_status()?, Vec::new());
    while let Some(chunk) = response.chunk().await? {
        bytes.extend(chunk);
        ensure!(bytes.len() <= DOCUMENT_BYTES, "{address:?} is too long");
    }
    serde_json::from_slice(&bytes).with_context(|| format!("{address:?} is not what OpenID Connect specifies"))
}
