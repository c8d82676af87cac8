//! TLS settings for ends that are known by their keys alone.

use std::sync::{Arc, LazyLock};

use lanternfold_protocol::trust::{PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};

use crate::transport::version;

/// The DER of an Ed25519 SubjectPublicKeyInfo, up to the key (RFC 8410).
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider { cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256], ..default_provider() })
});

/// Connects as `key`, and only to the holder of `node`.
pub fn client_config(key: &SigningKey, node: PublicKey) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyCheck(Some(node))))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity(key))));
    config.alpn_protocols = version::offered();
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config)
}

/// Accepts as `key` anyone who proves some key of their own.
pub fn server_config(key: &SigningKey) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(Arc::new(KeyCheck(None)))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity(key))));
    config.alpn_protocols = version::offered();
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// The Ed25519 key that a peer presented in its handshake, if that is what it presented.
pub fn key_of(presented: &CertificateDer) -> Option<PublicKey> {
    presented.strip_prefix(&KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

fn identity(key: &SigningKey) -> Arc<CertifiedKey> {
    let signer = PROVIDER.key_provider.load_private_key(PrivateKeyDer::Pkcs8(key.to_pkcs8().into()));
    let public = [&KEY_PREFIX[..], &key.public().0].concat();
    Arc::new(CertifiedKey::new(vec![public.into()], signer.expect("the provider has Ed25519")))
}

/// Requires the other end to sign the handshake with an Ed25519 key: this one, if one is given.
#[derive(Debug)]
struct KeyCheck(Option<PublicKey>);

impl KeyCheck {
    fn check(&self, presented: &CertificateDer) -> Result<(), Error> {
        let key = key_of(presented).filter(|key| self.0.is_none_or(|expected| *key == expected));
        key.map(drop).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// What the two verifier traits have in common.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyCheck {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for KeyCheck {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }

    handshake_signatures!();
}
