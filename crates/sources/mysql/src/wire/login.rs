//! From an address to a connection that is logged in.

use std::time::Duration;

use aws_lc_rs::rsa::{OAEP_SHA1_MGF1SHA1, OaepPublicEncryptingKey, PublicEncryptingKey};
use bucketsync_source_tls::SslMode;
use mysql_common::constants::CapabilityFlags as Can;
use mysql_common::io::ParseBuf;
use mysql_common::packets::{AuthPlugin, HandshakePacket, HandshakeResponse, SslRequest};
use mysql_common::proto::MySerialize;
use rustls::pki_types::SubjectPublicKeyInfoDer;
use rustls::pki_types::pem::PemObject;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use super::Refusal;
use super::packet::{Packets, Socket, lost};
use crate::{ConnectOptions, Error, Result};

const MAX_PACKET: u32 = 1 << 30;
const UTF8MB4_GENERAL_CI: u8 = 45;
const KEEPALIVE: Duration = Duration::from_secs(5);
/// Of `caching_sha2_password`: the server's two verdicts on a scramble, and the request for its public key.
const SCRAMBLE_ACCEPTED: u8 = 3;
const PASSWORD_NEEDED: u8 = 4;
const SEND_KEY: u8 = 2;

pub async fn connect(options: &ConnectOptions) -> Result<Packets> {
    let mode = options.tls.mode;
    let mut plain = Packets::new(open(options).await?, 0);
    let greeting = plain.read().await?;
    if let Some(refusal) = Refusal::of(&greeting) {
        return Err(refusal.into());
    }
    let greeting: HandshakePacket = ParseBuf(&greeting)
        .parse(())
        .map_err(|_| Error::Lasting(format!("what answers at {} is not MySQL", options.label())))?;
    check_product(&greeting.server_version_str())?;
    let is_encrypted = mode != SslMode::Disable && greeting.capabilities().contains(Can::CLIENT_SSL);
    if !is_encrypted && !matches!(mode, SslMode::Disable | SslMode::Prefer) {
        return Err(Error::Lasting(
            "MySQL does not offer TLS; turn it on there, or set sslmode: disable".into(),
        ));
    }
    let mut can = Can::CLIENT_PROTOCOL_41
        | Can::CLIENT_LONG_PASSWORD
        | Can::CLIENT_TRANSACTIONS
        | Can::CLIENT_SECURE_CONNECTION
        | Can::CLIENT_PLUGIN_AUTH
        | Can::CLIENT_PLUGIN_AUTH_LENENC_CLIENT_DATA;
    can.set(Can::CLIENT_SSL, is_encrypted);
    if is_encrypted {
        plain.write(&serialized(SslRequest::new(can, MAX_PACKET, UTF8MB4_GENERAL_CI))).await?;
    }
    let (tcp, sequence) = plain.into_parts();
    let socket = match is_encrypted {
        true => {
            options.tls.handshake(tcp, &options.host, "MySQL").await.map(|it| Box::new(it) as Box<dyn Socket>)
        }
        false => Ok(Box::new(tcp) as Box<dyn Socket>),
    };
    let mut packets = Packets::new(socket.map_err(tls_failure)?, sequence);
    let is_verified = matches!(mode, SslMode::VerifyCa | SslMode::VerifyFull);
    Login { options, is_encrypted, is_verified }.run(&mut packets, &greeting, can).await?;
    Ok(packets)
}

async fn open(options: &ConnectOptions) -> Result<TcpStream> {
    let (host, port) = (options.host.as_str(), options.port);
    let tcp = TcpStream::connect((host, port))
        .await
        .map_err(|why| Error::Transient(format!("cannot reach MySQL at {host}:{port}: {why}")))?;
    tcp.set_nodelay(true).map_err(lost)?;
    let probes = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
    SockRef::from(&tcp).set_tcp_keepalive(&probes).map_err(lost)?;
    Ok(tcp)
}

fn tls_failure(error: bucketsync_source_tls::Error) -> Error {
    match error {
        bucketsync_source_tls::Error::Settings(why) => Error::Lasting(why),
        bucketsync_source_tls::Error::Io(why) => lost(why),
    }
}

/// Others speak MySQL's protocol, and have another binlog or none.
fn check_product(version: &str) -> Result<()> {
    let lower = version.to_lowercase();
    let other =
        ["MariaDB", "TiDB", "Vitess", "OceanBase"].into_iter().find(|it| lower.contains(&it.to_lowercase()));
    let major = version.split('.').next().and_then(|major| major.parse::<u32>().ok());
    let product = match other {
        None if major >= Some(8) => return Ok(()),
        None => format!("MySQL {version}"),
        Some(name) => format!("{name} ({version})"),
    };
    Err(Error::Lasting(format!("{product} is not supported; the source must be MySQL 8.0 or later")))
}

fn serialized(packet: impl MySerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    packet.serialize(&mut bytes);
    bytes
}

struct Login<'a> {
    options: &'a ConnectOptions,
    is_encrypted: bool,
    is_verified: bool,
}

impl Login<'_> {
    async fn run(&self, packets: &mut Packets, greeting: &HandshakePacket<'_>, can: Can) -> Result<()> {
        let (mut nonce, plugin) = (greeting.nonce(), AuthPlugin::CachingSha2Password);
        let (proof, user) = (self.proof(&plugin, &nonce)?, self.options.user.as_bytes());
        let response = HandshakeResponse::new(
            Some(proof),
            (8, 0, 0),
            Some(user),
            None::<&[u8]>,
            Some(plugin),
            can,
            None,
            MAX_PACKET,
        );
        packets.write(&serialized(response)).await?;
        loop {
            let answer = packets.read().await?;
            let reply = match &answer[..] {
                [0, ..] => return Ok(()),
                [1, SCRAMBLE_ACCEPTED] => continue,
                [1, PASSWORD_NEEDED] if self.is_encrypted => self.password(),
                [1, PASSWORD_NEEDED] => vec![SEND_KEY],
                [1, key @ ..] => self.sealed_password(key, &nonce).ok_or_else(|| {
                    Error::Lasting("the password cannot be encrypted with MySQL's public key; use TLS".into())
                })?,
                [0xFE, switch @ ..] => {
                    let mut parts = switch.splitn(2, |&byte| byte == 0);
                    let plugin = AuthPlugin::from_bytes(parts.next().unwrap_or_default());
                    nonce = parts.next().unwrap_or_default().iter().copied().take(20).collect();
                    self.proof(&plugin, &nonce)?
                }
                other => {
                    return Err(Refusal::of(other).map_or(Error::protocol("a login's answer"), Error::from));
                }
            };
            packets.write(&reply).await?;
        }
    }

    fn proof(&self, plugin: &AuthPlugin, nonce: &[u8]) -> Result<Vec<u8>> {
        match plugin {
            AuthPlugin::CachingSha2Password | AuthPlugin::MysqlNativePassword => {
                Ok(plugin.gen_data(Some(&self.options.password.0), nonce).map(serialized).unwrap_or_default())
            }
            AuthPlugin::MysqlClearPassword if self.is_verified => Ok(self.password()),
            _ => Err(Error::Lasting(format!(
                "MySQL asks to log in by {}. Check the username; its account must use caching_sha2_password or \
                 mysql_native_password, or a clear password over verified TLS",
                String::from_utf8_lossy(plugin.as_bytes())
            ))),
        }
    }

    fn password(&self) -> Vec<u8> {
        [self.options.password.0.as_bytes(), b"\0"].concat()
    }

    fn sealed_password(&self, pem: &[u8], nonce: &[u8]) -> Option<Vec<u8>> {
        let key = PublicEncryptingKey::from_der(&SubjectPublicKeyInfoDer::from_pem_slice(pem).ok()?).ok()?;
        let key = OaepPublicEncryptingKey::new(key).ok()?;
        let mixed: Vec<_> = self.password().iter().zip(nonce.iter().cycle()).map(|(a, b)| a ^ b).collect();
        let mut sealed = vec![0; key.ciphertext_size()];
        Some(key.encrypt(&OAEP_SHA1_MGF1SHA1, &mixed, &mut sealed, None).ok()?.to_vec())
    }
}
