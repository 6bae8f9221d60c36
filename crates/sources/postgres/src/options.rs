//! Where Postgres is, and how to log in.

use std::net::IpAddr;
use std::time::Duration;

pub use bucketsync_source_tls::{Secret, SslMode};

pub use crate::net::LastReached;
use crate::{ConnectionString, Error, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectOptions {
    /// The first host, as [`HostAddress::name`], [`HostAddress::port`] and [`HostAddress::address`].
    pub host: String,
    pub port: u16,
    pub address: Option<IpAddr>,
    /// Tried in order if the first is down or is a standby.
    pub other_hosts: Vec<HostAddress>,
    pub last_reached: LastReached,
    pub database: String,
    pub user: String,
    pub password: Option<Secret>,
    /// The ways of logging in that the server may ask for.
    pub auth_methods: Vec<AuthMethod>,
    /// Log in only by SCRAM that is bound to the server's certificate.
    pub require_channel_binding: bool,
    /// libpq's `options`. Our own session settings come after them, and so win.
    pub server_options: String,
    pub ssl_mode: SslMode,
    pub require_tls_1_3: bool,
    /// PEM text of the authorities to trust, in place of the operating system's.
    pub ca_pem: Option<String>,
    /// PEM text of a client certificate chain. It needs `client_key_pem`.
    pub client_cert_pem: Option<String>,
    pub client_key_pem: Option<Secret>,
    /// The name to send in SNI and to verify, if it is not `host`.
    pub tls_server_name: Option<String>,
    /// The limit for TCP, TLS and authentication together, at each address.
    pub connect_timeout: Duration,
    /// The limit for each call on a [`Source`](crate::Source).
    pub query_timeout: Duration,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            host: "localhost".into(),
            port: 5432,
            address: None,
            other_hosts: Vec::new(),
            last_reached: LastReached::default(),
            database: "postgres".into(),
            user: "postgres".into(),
            password: None,
            auth_methods: AuthMethod::ALL.into(),
            require_channel_binding: false,
            server_options: String::new(),
            ssl_mode: SslMode::default(),
            require_tls_1_3: false,
            ca_pem: None,
            client_cert_pem: None,
            client_key_pem: None,
            tls_server_name: None,
            connect_timeout: Duration::from_secs(10),
            query_timeout: Duration::from_secs(30),
        }
    }
}

impl ConnectOptions {
    /// The options of a [`ConnectionString`] that has a host.
    pub fn from_uri(uri: &str) -> Result<Self> {
        let parsed = ConnectionString::parse(uri)?;
        match parsed.names_host {
            true => Ok(parsed.options),
            false => Err(Error::Config("the Postgres URI names no host".into())),
        }
    }

    /// The hosts and the database, with no secret: `a:5432,b:5432/app`.
    pub fn label(&self) -> String {
        let hosts: Vec<_> = self.hosts().iter().map(|host| format!("{}:{}", host.name, host.port)).collect();
        format!("{}/{}", hosts.join(","), self.database)
    }

    pub(crate) fn hosts(&self) -> Vec<HostAddress> {
        let first = HostAddress { name: self.host.clone(), port: self.port, address: self.address };
        [first].into_iter().chain(self.other_hosts.iter().cloned()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostAddress {
    /// A host name, an IP address without brackets, or the folder of a Unix socket, which starts with `/`.
    pub name: String,
    pub port: u16,
    /// Where to connect without looking `name` up, as libpq's `hostaddr`.
    pub address: Option<IpAddr>,
}

/// What a server can ask for at login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthMethod {
    /// Nothing: it trusts the connection, its peer or its certificate.
    None,
    Password,
    Md5,
    Scram,
}

impl AuthMethod {
    pub(crate) const ALL: [Self; 4] = [Self::None, Self::Password, Self::Md5, Self::Scram];

    /// As in libpq's `require_auth`.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Password => "password",
            Self::Md5 => "md5",
            Self::Scram => "scram-sha-256",
        }
    }
}
