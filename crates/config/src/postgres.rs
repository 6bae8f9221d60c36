//! The `replication` section.

use std::time::Duration;

use percent_encoding::percent_decode_str;
use url::Url;

use crate::file::{Connection, Replication};
use crate::reader::Reader;
use crate::{Identity, Secret, Source, SslMode};

/// Postgres allows 63 bytes in a slot's name, and the rest is ours.
const MAX_SLOT_PREFIX: usize = 24;

#[derive(Default)]
struct Uri {
    host: Option<String>,
    port: Option<u16>,
    database: Option<String>,
    user: Option<String>,
    password: Option<String>,
    has_parameters: bool,
}

/// No error repeats the text, which may hold a password.
fn parse_uri(text: &str) -> Result<Uri, String> {
    let url = Url::parse(text.trim()).map_err(|error| {
        format!("`uri` is not a URL ({error}); in a password, write # / ? as %23 %2F %3F, or use `password`")
    })?;
    if !matches!(url.scheme(), "postgres" | "postgresql") {
        return Err("`uri` must start with postgresql://".into());
    }
    let part = |encoded: &str| match percent_decode_str(encoded).decode_utf8() {
        Ok(text) => Ok(Some(text.into_owned()).filter(|text| !text.is_empty())),
        Err(_) => Err("`uri` has a % escape that is not UTF-8".to_owned()),
    };
    Ok(Uri {
        host: part(url.host_str().unwrap_or_default().trim_matches(['[', ']']))?,
        port: url.port(),
        database: part(url.path().trim_start_matches('/'))?,
        user: part(url.username())?,
        password: part(url.password().unwrap_or_default())?,
        has_parameters: url.query().is_some(),
    })
}

fn slot_prefix(text: &str) -> Result<String, String> {
    let allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    if text.len() <= MAX_SLOT_PREFIX && text.bytes().all(allowed) {
        Ok(text.to_owned())
    } else {
        Err(format!(
            "`slot_name_prefix` takes up to {MAX_SLOT_PREFIX} lower-case letters, digits and underscores"
        ))
    }
}

impl Reader<'_> {
    pub fn source(&mut self, section: Option<Replication>) -> Option<Source> {
        let connections = section.and_then(|section| section.connections).unwrap_or_default();
        let (keys, at) = match connections.as_slice() {
            [] => return self.error(None, "`replication.connections` must list the source database"),
            [only] => (&only.value, only.referenced),
            [_, second, ..] => return self.error(second.referenced, "only one source database is supported"),
        };
        self.unused_connection_keys(keys);
        self.choice(&keys.r#type, &[("postgresql", ())]);

        let errors_before = self.errors.len();
        let uri = self.with(&keys.uri, parse_uri).unwrap_or_default();
        if uri.has_parameters {
            self.notice(at, "parameters after `?` in `uri` are not read; set `sslmode` as a key beside it");
        }
        let host = self.text(&keys.hostname).or(uri.host);
        let database = self.text(&keys.database).or(uri.database);
        let user = self.text(&keys.username).or(uri.user);
        if self.errors.len() == errors_before {
            for (key, value) in [("hostname", &host), ("database", &database), ("username", &user)] {
                if value.is_none() {
                    self.error::<()>(at, format!("the source has no {key}; give it in `uri` or as `{key}`"));
                }
            }
        }

        if keys.client_certificate.is_some() != keys.client_private_key.is_some() {
            self.error::<()>(at, "`client_certificate` and `client_private_key` go together");
        }
        let client_identity = self.text(&keys.client_certificate).zip(self.text(&keys.client_private_key));
        let modes = [
            ("verify-full", SslMode::VerifyFull),
            ("verify-ca", SslMode::VerifyCa),
            ("disable", SslMode::Disable),
        ];
        let ssl_mode = self.choice(&keys.sslmode, &modes).unwrap_or(SslMode::VerifyFull);
        if ssl_mode == SslMode::VerifyCa && keys.cacert.is_none() {
            self.error::<()>(at, "`sslmode: verify-ca` needs `cacert`, or any public certificate would pass");
        }

        Some(Source {
            port: self.number(&keys.port, 1..=65_535).or(uri.port).unwrap_or(5432),
            password: self.text(&keys.password).or(uri.password).map(Secret),
            ssl_mode,
            ca_certificate: self.text(&keys.cacert),
            client_identity: client_identity
                .map(|(certificate, key)| Identity { certificate, private_key: Secret(key) }),
            tls_server_name: self.text(&keys.tls_servername),
            publication: self.text(&keys.publication).unwrap_or_else(|| "powersync".into()),
            slot_name_prefix: self
                .with(&keys.slot_name_prefix, slot_prefix)
                .unwrap_or_else(|| "powersync_".into()),
            connect_timeout: self.number(&keys.connect_timeout, 1..=3600).map(Duration::from_secs),
            host: host?,
            database: database?,
            user: user?,
        })
    }

    fn unused_connection_keys(&mut self, keys: &Connection) {
        for (key, value, why) in [
            ("id", &keys.id, "there is one source"),
            ("name", &keys.name, "there is one source"),
            ("tag", &keys.tag, "there is one source"),
            ("max_pool_size", &keys.max_pool_size, "there is no connection pool"),
            ("snapshot_socket_timeout", &keys.snapshot_socket_timeout, "TCP keepalives detect a dead source"),
            ("heartbeat_interval_seconds", &keys.heartbeat_interval_seconds, "the interval is fixed"),
            ("reject_ip_ranges", &keys.reject_ip_ranges, "only the source named in this file is contacted"),
            ("debug_api", &keys.debug_api, "no route runs SQL"),
        ] {
            self.unused(key, value, why);
        }
    }
}
