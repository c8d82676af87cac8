//! The table `[etcd]` of a librarian's settings.

use std::path::PathBuf;

use reqwest::Url;
use serde::{Deserialize, Serialize};

/// How to reach etcd.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// The members' client URLs.
    pub endpoints: Vec<String>,
    /// For https: the authority that signed the members' certificates, in PEM. No other is trusted.
    pub ca: Option<PathBuf>,
    /// If etcd asks for a client's certificate: ours and its private key, together in one PEM file.
    pub identity: Option<PathBuf>,
    /// If etcd has authentication enabled: the user to log in as.
    pub user: Option<String>,
    /// A file with that user's password.
    pub password_file: Option<PathBuf>,
}

/// What is wrong with some [`EtcdSettings`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum EtcdSettingsError {
    #[error("[etcd] must list at least one endpoint")]
    NoEndpoint,
    #[error("the etcd endpoint {0} is not a URL like http://127.0.0.1:2379")]
    NotUrl(String),
    #[error("the etcd endpoint {0} needs `ca`, the authority to trust")]
    NoAuthority(Url),
    #[error("the etcd endpoint {0} must be https when certificates are given")]
    NotHttps(Url),
    #[error("[etcd] needs `user` and `password_file` together")]
    HalfALogin,
    #[error("cannot use {} for etcd", .0.display())]
    File(PathBuf, #[source] std::io::Error),
    #[error("cannot use the certificates for etcd")]
    Tls(#[from] reqwest::Error),
}

impl EtcdSettings {
    /// The files that these settings name.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.ca, &mut self.identity, &mut self.password_file].into_iter().flatten()
    }

    /// The members' addresses, or what is wrong with them.
    pub fn members(&self) -> Result<Vec<Url>, EtcdSettingsError> {
        if self.endpoints.is_empty() {
            return Err(EtcdSettingsError::NoEndpoint);
        }
        if self.user.is_some() != self.password_file.is_some() {
            return Err(EtcdSettingsError::HalfALogin);
        }
        let secure = self.ca.is_some() || self.identity.is_some();
        let member = |endpoint: &String| match Url::parse(endpoint) {
            Ok(url) if url.scheme() == "https" && self.ca.is_none() => Err(EtcdSettingsError::NoAuthority(url)),
            Ok(url) if url.scheme() == "http" && secure => Err(EtcdSettingsError::NotHttps(url)),
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url),
            _ => Err(EtcdSettingsError::NotUrl(endpoint.clone())),
        };
        self.endpoints.iter().map(member).collect()
    }
}
