use bucketsync_testkit::Certificates;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use rustls::{
    CipherSuiteCommon, ClientConfig, RootCertStore, SignatureAlgorithm, SupportedCipherSuite,
    SupportedProtocolVersion, Tls12CipherSuite, Tls13CipherSuite,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::{TlsConnector, client};

use super::*;
use crate::TlsOptions;

fn configs(version: &'static SupportedProtocolVersion) -> (Arc<ServerConfig>, TlsConnector) {
    configs_for(suites().find(|suite| suite.version() == version).unwrap())
}

/// All that the test's certificate can be used with.
fn suites() -> impl Iterator<Item = SupportedCipherSuite> {
    let all = provider().cipher_suites.clone().into_iter();
    all.filter(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA))
}

fn configs_for(suite: SupportedCipherSuite) -> (Arc<ServerConfig>, TlsConnector) {
    let Certificates { authority, certificate, key: private_key } = Certificates::generate().unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    let client = ClientConfig::builder_with_provider(
        CryptoProvider { cipher_suites: vec![suite], ..Arc::unwrap_or_clone(provider()) }.into(),
    )
    .with_protocol_versions(&[suite.version()]);
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = config(&TlsOptions { certificate_chain: certificate, private_key }, "").unwrap();
    (server, Arc::new(client).into())
}

type Pair = (Box<TlsStream<DuplexStream>>, client::TlsStream<DuplexStream>);

/// The pipe between them holds `room` bytes.
async fn connect(version: &'static SupportedProtocolVersion, room: usize) -> Pair {
    connect_with(configs(version), room).await
}

async fn connect_with((config, connector): (Arc<ServerConfig>, TlsConnector), room: usize) -> Pair {
    let (near, far) = duplex(room);
    let server = async {
        let mut server = TlsStream::accept(config, near).await?;
        server.write_all(b"!").await?;
        server.flush().await.map(|()| server)
    };
    let client = async {
        let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
        client.read_u8().await.map(|_| client)
    };
    tokio::try_join!(server, client).unwrap()
}

#[tokio::test]
async fn bytes_pass_both_ways_in_pieces_of_any_size_and_leave_no_buffer() {
    let data: Vec<u8> = (0..200_000).map(|_| rand::random()).collect();
    for (version, room) in [(&TLS13, 7), (&TLS13, 1 << 20), (&TLS12, 7), (&TLS12, 20_000)] {
        let (mut server, mut client) = connect(version, room).await;
        let echo = async {
            let mut all = Vec::new();
            server.read_to_end(&mut all).await?;
            let mut pieces: Vec<_> = all.chunks(30_000).map(IoSlice::new).collect();
            let mut pieces = &mut pieces[..];
            while !pieces.is_empty() {
                let written = server.write_vectored(pieces).await?;
                IoSlice::advance_slices(&mut pieces, written);
            }
            server.shutdown().await
        };
        let ask = async {
            let (mut answer, (first, second)) = (Vec::new(), data.split_at(50_000));
            client.write_all(first).await?;
            if version == &TLS13 {
                client.get_mut().1.refresh_traffic_keys().unwrap();
            }
            client.write_all(second).await?;
            client.shutdown().await?;
            client.read_to_end(&mut answer).await.map(|_| answer)
        };
        assert!(tokio::try_join!(echo, ask).unwrap().1 == data);
        let buffers = [&server.records.received, &server.decrypted.bytes, &server.unsent.bytes];
        assert_eq!(buffers.map(Vec::capacity), [0; 3]);
    }
}

#[tokio::test]
async fn the_ticket_waits_for_the_response_only_if_the_request_has_come() {
    for request in ["", "GET"] {
        let ((config, connector), (near, far)) = (configs(&TLS13), duplex(1 << 20));
        let client = async {
            let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
            client.write_all(request.as_bytes()).await.map(|()| client)
        };
        let (mut server, mut client) = tokio::try_join!(TlsStream::accept(config, near), client).unwrap();
        server.flush().await.unwrap();
        assert_eq!(server.unsent.rest().is_empty(), request.is_empty());
        server.write_all(b"!").await.unwrap();
        client.read_u8().await.unwrap();
        assert_eq!(client.get_ref().1.tls13_tickets_received(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_ticket_also_waits_for_a_request_that_comes_just_after_the_handshake() {
    let ((config, connector), (near, far)) = (configs(&TLS13), duplex(1 << 20));
    let client = async {
        let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
        tokio::time::sleep(REQUEST_WAIT / 2).await;
        client.write_all(b"GET").await.map(|()| client)
    };
    let (server, _client) = tokio::try_join!(TlsStream::accept(config, near), client).unwrap();
    assert!(!server.unsent.rest().is_empty());
}

#[tokio::test]
async fn a_damaged_record_ends_the_connection_with_an_alert() {
    let (mut server, mut client) = connect(&TLS13, 1 << 20).await;
    let record = [&[23, 3, 3, 0, 40][..], &[0; 40]].concat();
    client.get_mut().0.write_all(&record).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
    assert!(server.write_all(b"more").await.is_err());
    assert!(client.read_u8().await.unwrap_err().to_string().contains("BadRecordMac"));
}

#[tokio::test]
async fn a_handshake_that_is_not_tls_or_cut_off_or_endless_fails() {
    // A ClientHello of 65,000 bytes, in records of one byte.
    let hello = [1, 0, 0xfd, 0xe8].into_iter().chain([0; 20_000]);
    let endless: Vec<u8> = hello.flat_map(|byte| [22, 3, 1, 0, 1, byte]).collect();
    for (input, kind) in [
        (&b"GET / HTTP/1.1\r\n\r\n"[..], ErrorKind::InvalidData),
        (&endless[..100], ErrorKind::UnexpectedEof),
        (&endless, ErrorKind::InvalidData),
    ] {
        let (near, mut far) = duplex(1 << 20);
        far.write_all(input).await.unwrap();
        far.shutdown().await.unwrap();
        let error = TlsStream::accept(configs(&TLS13).0, near).await.err().unwrap();
        assert_eq!(error.kind(), kind);
    }
}

#[tokio::test]
async fn every_cipher_suite_carries_data_and_keys_change_when_asked_for() {
    assert_eq!(suites().count(), 6);
    let data: Vec<u8> = (0..40_000).map(|_| rand::random()).collect();
    for suite in suites() {
        let (mut server, mut client) = connect_with(configs_for(suite), 1 << 20).await;
        let mut echo = vec![0; data.len()];
        for turn in 0..4 {
            if suite.version() == &TLS13 && turn == 2 {
                client.get_mut().1.refresh_traffic_keys().unwrap();
            }
            client.write_all(&data).await.unwrap();
            server.read_exact(&mut echo).await.unwrap();
            server.write_all(&echo).await.unwrap();
            client.read_exact(&mut echo).await.unwrap();
            assert!(echo == data, "{suite:?}");
        }
    }
}

/// The same suite, with keys that last for only 16 records.
fn short_lived(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let shorten = |common: &CipherSuiteCommon| CipherSuiteCommon { confidentiality_limit: 16, ..*common };
    match suite {
        SupportedCipherSuite::Tls12(it) => {
            (&*Box::leak(Box::new(Tls12CipherSuite { common: shorten(&it.common), ..*it }))).into()
        }
        SupportedCipherSuite::Tls13(it) => {
            (&*Box::leak(Box::new(Tls13CipherSuite { common: shorten(&it.common), ..*it }))).into()
        }
    }
}

#[tokio::test]
async fn a_worn_key_is_changed_or_ends_the_connection() {
    for suite in suites() {
        let (usual, connector) = configs_for(suite);
        let cipher_suites = vec![short_lived(suite)];
        let provider = CryptoProvider { cipher_suites, ..Arc::unwrap_or_clone(provider()) };
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[suite.version()])
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(usual.cert_resolver.clone());
        let (mut server, mut client) = connect_with((config.into(), connector), 1 << 20).await;
        let mut sent = 0;
        while sent < 100 && server.write_u8(sent).await.is_ok() {
            sent += 1;
        }
        drop(server);
        let mut wire = Vec::new();
        client.get_mut().0.read_to_end(&mut wire).await.unwrap();
        if suite.version() == &TLS13 {
            // A byte's record takes 23 bytes, and a change of keys 27.
            assert!(sent == 100 && wire.len() >= 100 * 23 + 5 * 27, "{suite:?}: {sent}, {}", wire.len());
        } else {
            assert!((1..16).contains(&sent), "{suite:?}: {sent}");
        }
        let (connection, mut wire, mut text) = (client.get_mut().1, &wire[..], vec![0; sent.into()]);
        while !wire.is_empty() {
            connection.read_tls(&mut wire).unwrap();
            connection.process_new_packets().unwrap();
        }
        io::Read::read_exact(&mut connection.reader(), &mut text).unwrap();
        assert_eq!(text, Vec::from_iter(0..sent));
    }
}

/// What the client would send next for this text, as it is on the wire.
fn sealed(client: &mut client::TlsStream<DuplexStream>, text: &[u8]) -> Vec<u8> {
    let (connection, mut wire) = (client.get_mut().1, Vec::new());
    io::Write::write_all(&mut connection.writer(), text).unwrap();
    connection.write_tls(&mut wire).unwrap();
    wire
}

#[tokio::test]
async fn a_record_that_is_changed_cut_repeated_or_out_of_order_yields_nothing() {
    for configs in suites().map(configs_for) {
        let len = sealed(&mut connect_with(configs.clone(), 1 << 20).await.1, b"pay").len();
        for case in 0..2 * len + 2 {
            let (mut server, mut client) = connect_with(configs.clone(), 1 << 20).await;
            let mut wire = sealed(&mut client, b"pay");
            match case.checked_sub(2) {
                Some(at) if at < len => wire[at] ^= 1,
                Some(at) => wire.truncate(at - len),
                None if case == 0 => wire = sealed(&mut client, b"pay"),
                None => {
                    client.get_mut().0.write_all(&wire).await.unwrap();
                    server.read_exact(&mut [0; 3]).await.unwrap();
                }
            }
            client.get_mut().0.write_all(&wire).await.unwrap();
            client.get_mut().0.shutdown().await.unwrap();
            // In TLS 1.3, a record's outer kind and version mean nothing, and rustls may pass over a change to them.
            if server.records.is_tls_13() && (2..5).contains(&case) {
                let mut text = Vec::new();
                assert!(server.read_to_end(&mut text).await.is_err() && (text.is_empty() || text == b"pay"));
            }
            for _ in 0..2 {
                assert!(server.read(&mut [0; 8]).await.is_err(), "case {case}");
            }
        }
    }
}

#[tokio::test]
async fn a_record_that_is_too_long_or_too_short_is_refused() {
    for version in [&TLS12, &TLS13] {
        for record in
            [&[23, 3, 3, 255, 255][..], &[23, 3, 3, 0, 0], &[23, 3, 3, 0, 1, 0], &[20, 3, 3, 0, 1, 1]]
        {
            let (mut server, mut client) = connect(version, 1 << 20).await;
            client.get_mut().0.write_all(record).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
