//! TLS between peers, with no certificates to manage. Each process signs its own, and any is accepted,
//! because the handshake then binds the session to the cluster's secret.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme};
use tokio::io::BufReader;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Socket;

const NAME: &str = "bucketsync";
/// By itself, rustls reads 4 kB with each system call, and writes 64 kB. Each call can cost a packet.
const READ_BYTES: usize = 128 << 10;
const WRITE_BYTES: usize = 1 << 20;

/// A value that only the two ends of one session know.
pub type Binding = [u8; 32];

pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    session
        .export_keying_material(Binding::default(), b"EXPORTER-Channel-Binding", None)
        .map_err(io::Error::other)
}

impl Tls {
    pub fn new() -> io::Result<Self> {
        Self::configure().map_err(io::Error::other)
    }

    fn configure() -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let own = rcgen::generate_simple_self_signed([NAME.to_owned()])?;
        let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![own.cert.der().clone()], key.into())?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyCertificate(provider)))
            .with_no_client_auth();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, socket: Box<dyn Socket>) -> io::Result<(Box<dyn Socket>, Binding)> {
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        let mut stream = self.connector.connect(NAME.try_into().map_err(io::Error::other)?, socket).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let binding = binding(stream.get_ref().1)?;
        Ok((Box::new(stream), binding))
    }

    pub async fn accept(&self, socket: Box<dyn Socket>) -> io::Result<(Box<dyn Socket>, Binding)> {
        let mut stream = self.acceptor.accept(BufReader::with_capacity(READ_BYTES, socket)).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let binding = binding(stream.get_ref().1)?;
        Ok((Box::new(stream), binding))
    }
}

#[derive(Debug)]
struct AnyCertificate(Arc<CryptoProvider>);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0.signature_verification_algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}
