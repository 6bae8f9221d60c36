//! TLS to Postgres, and what binds a login to it.

use aws_lc_rs::digest;
use bucketsync_source_tls::{Encrypted, TlsOptions};
use socket2::SockRef;
use tokio::net::TcpStream;
use x509_parser::oid_registry as oid;
use x509_parser::signature_algorithm::SignatureAlgorithm;

use super::socket::Socket;
use crate::{ConnectOptions, Error, Result};

impl Socket for Encrypted {
    fn raw(&self) -> SockRef<'_> {
        self.get_ref().0.get_ref().raw()
    }

    fn adopt(&mut self) -> std::io::Result<()> {
        self.get_mut().0.get_mut().adopt()
    }

    fn channel_binding(&self) -> Option<Vec<u8>> {
        server_end_point(self.get_ref().1.peer_certificates()?.first()?)
    }
}

/// RFC 5929's `tls-server-end-point`: the certificate's hash, by the function in its signature or at least SHA-256.
fn server_end_point(der: &[u8]) -> Option<Vec<u8>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
    let named = match SignatureAlgorithm::try_from(&certificate.signature_algorithm).ok()? {
        SignatureAlgorithm::RSASSA_PSS(parameters) => parameters.hash_algorithm_oid().to_owned(),
        SignatureAlgorithm::ED25519 => return None,
        _ => certificate.signature_algorithm.algorithm.to_owned(),
    };
    let hash = if [oid::OID_PKCS1_SHA384WITHRSA, oid::OID_SIG_ECDSA_WITH_SHA384, oid::OID_NIST_HASH_SHA384]
        .contains(&named)
    {
        &digest::SHA384
    } else if [oid::OID_PKCS1_SHA512WITHRSA, oid::OID_SIG_ECDSA_WITH_SHA512, oid::OID_NIST_HASH_SHA512]
        .contains(&named)
    {
        &digest::SHA512
    } else {
        &digest::SHA256
    };
    Some(digest::digest(hash, der).as_ref().to_vec())
}

pub(super) async fn handshake(tcp: TcpStream, host: &str, options: &ConnectOptions) -> Result<Encrypted> {
    let tls = TlsOptions {
        mode: options.ssl_mode,
        require_tls_1_3: options.require_tls_1_3,
        ca_pem: options.ca_pem.clone(),
        client_cert_pem: options.client_cert_pem.clone(),
        client_key_pem: options.client_key_pem.clone(),
        server_name: options.tls_server_name.clone(),
    };
    tls.handshake(tcp, host, "Postgres").await.map_err(|error| match error {
        bucketsync_source_tls::Error::Settings(why) => Error::Config(why),
        bucketsync_source_tls::Error::Io(why) => why.into(),
    })
}
