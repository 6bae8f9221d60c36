//! What the client port offers in a handshake.

use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ServerConfig};

use super::tickets::Tickets;
use crate::{InvalidOptions, TlsOptions};

/// Not `ring`: it lacks the hybrid post-quantum key exchange that devices offer first, so rustls would settle on P-384,
/// which costs it two milliseconds.
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::aws_lc_rs::default_provider().into()
}

pub fn config(options: &TlsOptions, cluster_secret: &str) -> Result<Arc<ServerConfig>, InvalidOptions> {
    let invalid = |what: &str, error: &dyn std::fmt::Display| InvalidOptions(format!("TLS {what}: {error}"));
    let chain = CertificateDer::pem_slice_iter(options.certificate_chain.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| invalid("certificate", &error))?;
    let key = PrivateKeyDer::from_pem_slice(options.private_key.as_bytes())
        .map_err(|_| invalid("private key", &"it is not a key in PEM form"))?;
    let tickets = Tickets::new(cluster_secret, key.secret_der());
    // Processors have instructions for SHA-256, so this suite makes the cheapest handshakes.
    let mut provider = Arc::unwrap_or_clone(provider());
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| invalid("certificate and key", &error))?;
    config.ignore_client_order = true;
    config.ticketer = Arc::new(tickets);
    // A client keeps one connection, so the default second ticket would go unused.
    config.send_tls13_tickets = 1;
    config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
    Ok(Arc::new(config))
}
