//! Where MySQL is, and how to log in.

use std::time::Duration;

use bucketsync_source_api::is_loopback;
use bucketsync_source_tls::{Secret, SslMode, TlsOptions};
use percent_encoding::percent_decode_str;
use url::Url;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectOptions {
    pub host: String,
    pub port: u16,
    /// Of the tables that a query names without one.
    pub database: String,
    pub user: String,
    pub password: Secret,
    pub tls: TlsOptions,
    /// The limit for TCP, TLS and logging in together.
    pub connect_timeout: Duration,
    /// The operator's word that the app writes to this server, although the server also gets writes from others.
    pub app_writes_here: bool,
    /// Whether a database with no table for the record may be followed.
    pub is_record_optional: bool,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            host: String::new(),
            port: 3306,
            database: String::new(),
            user: String::new(),
            password: "".into(),
            tls: TlsOptions { mode: SslMode::Prefer, ..TlsOptions::default() },
            connect_timeout: Duration::from_secs(10),
            app_writes_here: false,
            is_record_optional: false,
        }
    }
}

impl ConnectOptions {
    /// Reads `mysql://user:password@host:port/database?connectTimeout=MS&ssl-mode=MODE`, and names the parameters that have
    /// no effect. No error repeats the URI, since it holds a password.
    pub fn from_uri(uri: &str) -> Result<(Self, Vec<String>), String> {
        const ESCAPE: &str =
            "write each of : / ? # @ % in the password as its percent code, such as %40 for @";
        let url =
            Url::parse(uri.trim()).map_err(|why| format!("the MySQL URI is invalid ({why}); {ESCAPE}"))?;
        if url.scheme() != "mysql" {
            return Err("the MySQL URI must start with mysql://".into());
        }
        if url.fragment().is_some()
            || [url.path(), url.query().unwrap_or("")].iter().any(|it| it.contains('@'))
        {
            return Err(format!("the MySQL URI is invalid; {ESCAPE}"));
        }
        let decode = |part: &str| match percent_decode_str(part).decode_utf8() {
            Ok(text) => Ok(text.into_owned()),
            Err(_) => Err(format!("the MySQL URI has a percent code that is not UTF-8; {ESCAPE}")),
        };
        let defaults = Self::default();
        let mut options = Self {
            host: url.host_str().unwrap_or("").trim_matches(['[', ']']).into(),
            port: url.port().unwrap_or(defaults.port),
            database: decode(url.path().trim_start_matches('/'))?,
            user: decode(url.username())?,
            password: decode(url.password().unwrap_or(""))?.into(),
            ..defaults
        };
        let mut ignored = Vec::new();
        for (name, value) in url.query_pairs() {
            match value.parse() {
                _ if name.replace(['-', '_'], "").eq_ignore_ascii_case("sslmode") => {
                    options.tls.mode = ssl_mode(&value)?
                }
                Ok(ms @ 1..) if name == "connectTimeout" => {
                    options.connect_timeout = Duration::from_millis(ms)
                }
                _ => ignored.push(name.into_owned()),
            }
        }
        Ok((options, ignored))
    }

    /// The mode for when none is given. The certificate that MySQL makes for itself has no host's name.
    pub fn default_ssl_mode(&self) -> SslMode {
        match (&self.tls.ca_pem, &self.tls.client_cert_pem, &self.tls.server_name) {
            (None, None, None) if is_loopback(&self.host) => SslMode::Prefer,
            (Some(_), _, None) => SslMode::VerifyCa,
            _ => SslMode::VerifyFull,
        }
    }

    /// With no secret: `host:3306/app`.
    pub fn label(&self) -> String {
        format!("{}:{}/{}", self.host, self.port, self.database)
    }
}

/// By MySQL's name for it, or by that of the key.
fn ssl_mode(name: &str) -> Result<SslMode, String> {
    Ok(match name.to_ascii_lowercase().replace('_', "-").as_str() {
        "disabled" => SslMode::Disable,
        "preferred" => SslMode::Prefer,
        "required" => SslMode::Require,
        "verify-identity" => SslMode::VerifyFull,
        other => other.parse().map_err(|_| {
            "`ssl-mode` in the MySQL URI must be VERIFY_IDENTITY, VERIFY_CA, REQUIRED, PREFERRED or DISABLED"
        })?,
    })
}
