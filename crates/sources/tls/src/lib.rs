//! TLS to a source, with the meaning that libpq gives to each `sslmode`.

mod options;

use std::fmt::Display;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

pub use self::options::{Secret, SslMode, TlsOptions};

/// rustls asks its socket for 4 kB at a time.
const READ_BUFFER_BYTES: usize = 64 << 10;

pub type Encrypted = tokio_rustls::client::TlsStream<BufReader<TcpStream>>;

type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Someone has to change a setting or a certificate.
    #[error("{0}")]
    Settings(String),
    #[error("{0}")]
    Io(std::io::Error),
}

impl TlsOptions {
    /// `product` names the server in errors.
    pub async fn handshake(&self, tcp: TcpStream, host: &str, product: &str) -> Result<Encrypted> {
        let name = self.server_name.as_deref().unwrap_or(host);
        let name = ServerName::try_from(name.to_owned()).map_err(invalid("TLS server name"))?;
        let connector = TlsConnector::from(Arc::new(client_config(self)?));
        connector.connect(name, BufReader::with_capacity(READ_BUFFER_BYTES, tcp)).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(why)) => Error::Settings(format!(
                    "the certificate of {product} was rejected: {}; {}",
                    fault(why),
                    advice(why)
                )),
                _ => Error::Io(error),
            }
        })
    }
}

/// Leaves out the present time, which would make each retry look like a new failure.
fn fault(why: &CertificateError) -> String {
    match why {
        CertificateError::ExpiredContext { .. } => "it has expired".into(),
        CertificateError::NotValidYetContext { .. } => "it is not valid yet".into(),
        _ => why.to_string(),
    }
}

fn advice(why: &CertificateError) -> &'static str {
    match why {
        CertificateError::UnknownIssuer | CertificateError::BadSignature => {
            "set cacert to the authority that signed it"
        }
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => {
            "set tls_servername to one of its subject alternative names, or use sslmode: verify-ca"
        }
        _ => "the server needs a current X.509 version 3 certificate; if it is self-signed, set cacert to it",
    }
}

fn client_config(options: &TlsOptions) -> Result<ClientConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = Verifier::new(options, provider.signature_verification_algorithms)?;
    let versions =
        if options.require_tls_1_3 { &[&rustls::version::TLS13] } else { rustls::DEFAULT_VERSIONS };
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(versions)
        .map_err(invalid("TLS versions"))?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    match (&options.client_cert_pem, &options.client_key_pem) {
        (None, None) => Ok(builder.with_no_client_auth()),
        (Some(chain), Some(key)) => {
            let key =
                PrivateKeyDer::from_pem_slice(key.0.as_bytes()).map_err(invalid("client_private_key"))?;
            let chain = certificates(chain, "client_certificate")?;
            builder.with_client_auth_cert(chain, key).map_err(invalid("client_certificate"))
        }
        _ => Err(Error::Settings("set both client_certificate and client_private_key, or neither".into())),
    }
}

fn certificates(pem: &str, setting: &'static str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(invalid(setting))?;
    if found.is_empty() {
        return Err(invalid(setting)("it holds no PEM certificate"));
    }
    Ok(found)
}

fn invalid<E: Display>(setting: &'static str) -> impl Fn(E) -> Error {
    move |why| Error::Settings(format!("invalid {setting}: {why}"))
}

#[derive(Debug)]
struct Verifier {
    /// `None` accepts any certificate.
    roots: Option<RootCertStore>,
    /// The certificates in `cacert`. A server may present one of them as its own, as after the self-signed setup in
    /// the Postgres manual, which chain validation rejects for being an authority.
    pinned: Vec<CertificateDer<'static>>,
    check_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn new(options: &TlsOptions, algorithms: WebPkiSupportedAlgorithms) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        let mut pinned = Vec::new();
        let roots = if let Some(pem) = &options.ca_pem {
            pinned = certificates(pem, "cacert")?;
            pinned.iter().try_for_each(|root| roots.add(root.clone())).map_err(invalid("cacert"))?;
            Some(roots)
        } else if options.mode == SslMode::VerifyCa {
            // Anyone can get a certificate from a public authority, so with no name to check it proves nothing.
            return Err(Error::Settings("sslmode verify-ca needs cacert; set it, or use verify-full".into()));
        } else if options.mode == SslMode::VerifyFull {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            Some(roots)
        } else {
            None
        };
        Ok(Self { roots, pinned, check_name: options.mode == SslMode::VerifyFull, algorithms })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.roots {
            let parsed = ParsedCertificate::try_from(leaf)?;
            match verify_server_cert_signed_by_trust_anchor(
                &parsed,
                roots,
                intermediates,
                now,
                self.algorithms.all,
            ) {
                // Being an authority is reported as `Other`, and only after the dates have been checked.
                Err(rustls::Error::InvalidCertificate(CertificateError::Other(_)))
                    if self.pinned.contains(leaf) => {}
                verdict => verdict?,
            }
            if self.check_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
