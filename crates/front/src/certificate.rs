//! An ordinary certificate in PEM files, which something else renews.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use lanternfold_protocol::timing::CHORE_PAUSE;
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

#[derive(Debug)]
pub struct Certificate {
    chain: PathBuf,
    key: PathBuf,
    /// With its end.
    current: RwLock<(Arc<CertifiedKey>, Option<u64>)>,
}

impl Certificate {
    pub fn load(chain: &Path, key: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { chain: chain.into(), key: key.into(), current: RwLock::new(read(chain, key)?) }))
    }

    pub fn acceptor(self: Arc<Self>) -> TlsAcceptor {
        // TLS 1.2 as well, for the office proxies that have nothing later.
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has both versions")
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Arc::new(config).into()
    }

    /// When the one in use ends, in Unix seconds.
    pub fn end(&self) -> Option<u64> {
        self.current.read().1
    }

    /// The two files are not replaced at the same instant, so a pair that does not match leaves the old one in use.
    pub async fn keep_current(&self) -> Infallible {
        let mut was_sound = true;
        loop {
            tokio::time::sleep(CHORE_PAUSE).await;
            let renewed = read(&self.chain, &self.key);
            match &renewed {
                Ok(renewed) if renewed.0.cert != self.current.read().0.cert => {
                    *self.current.write() = renewed.clone();
                    tracing::info!("took up a renewed certificate");
                }
                Err(error) if was_sound => tracing::warn!("keeping the old certificate: {error:#}"),
                _ => {}
            }
            was_sound = renewed.is_ok();
        }
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().0.clone())
    }
}

/// The last moment at which a certificate in DER is valid, in Unix seconds.
pub fn end_of(certificate: &[u8]) -> Option<u64> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(certificate.validity().not_after.timestamp().max(0) as u64)
}

fn read(chain: &Path, key: &Path) -> Result<(Arc<CertifiedKey>, Option<u64>)> {
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates = certificates.with_context(|| format!("cannot read certificates from {}", chain.display()))?;
    // Without the cause, which may quote a line of the key.
    let secret = PrivateKeyDer::from_pem_file(key).ok();
    let secret = secret.with_context(|| format!("cannot read a private key from {}", key.display()))?;
    let pair = CertifiedKey::from_der(certificates, secret, &default_provider());
    let pair = pair.with_context(|| format!("{} is not the key of {}", key.display(), chain.display()))?;
    let end = pair.cert.first().and_then(|own| end_of(own));
    Ok((pair.into(), end))
}
