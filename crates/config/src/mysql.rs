//! A source of the type `mysql`.

use std::time::Duration;

use bucketsync_mysql::ConnectOptions;
use serde_saphyr::Location;

use crate::file::Connection;
use crate::reader::Reader;
use crate::{Secret, SslMode};

impl Reader<'_> {
    pub fn mysql(&mut self, keys: &Connection, at: Location) -> ConnectOptions {
        let uri = self.with(&keys.uri, ConnectOptions::from_uri);
        let is_uri_invalid = keys.uri.is_some() && uri.is_none();
        let (mut options, ignored) = uri.unwrap_or_default();
        for name in ignored {
            let message = format!("`{}` in the MySQL URI has no effect", name.escape_debug());
            self.notice(
                keys.uri.as_ref().map(|uri| uri.at),
                message + "; for TLS, set `sslmode` or `cacert` as keys",
            );
        }
        for key in [&keys.publication, &keys.slot_name_prefix].into_iter().flatten() {
            self.notice(key.at, "this key has no effect: it is for Postgres");
        }
        options.host = keys.hostname.as_ref().and_then(|host| self.name(host)).unwrap_or(options.host);
        options.port = self.number(&keys.port, 1..=65_535).unwrap_or(options.port);
        options.database = self.text(&keys.database).unwrap_or(options.database);
        options.user = self.text(&keys.username).unwrap_or(options.user);
        options.password = self.text(&keys.password).map_or(options.password, Secret);
        let timeout = self.number(&keys.connect_timeout, 1..=3600).map(Duration::from_secs);
        options.connect_timeout = timeout.unwrap_or(options.connect_timeout);
        options.app_writes_here = self.flag(&keys.app_writes_here).unwrap_or_default();
        let needs = [("required", false), ("optional", true)];
        options.is_record_optional = self.choice(&keys.record, &needs).unwrap_or_default();
        if !is_uri_invalid && [&options.host, &options.database, &options.user].iter().any(|it| it.is_empty())
        {
            self.error::<()>(
                at,
                "the source needs `hostname`, `database` and `username`, as keys or in `uri`",
            );
        }

        let tls = &mut options.tls;
        tls.ca_pem = self.text(&keys.cacert);
        tls.client_cert_pem = self.text(&keys.client_certificate);
        tls.client_key_pem = self.text(&keys.client_private_key).map(Secret);
        tls.server_name = self.text(&keys.tls_servername);
        // The key comes first, and then the URI, unless that only has the default of MySQL's own clients.
        let of_uri = Some(tls.mode).filter(|&mode| mode != SslMode::Prefer);
        options.tls.mode = self.ssl_mode(keys).or(of_uri).unwrap_or(options.default_ssl_mode());
        let tls = &options.tls;
        if tls.client_cert_pem.is_some() != tls.client_key_pem.is_some() {
            self.error::<()>(at, "`client_certificate` and `client_private_key` go together");
        }
        self.check_authority(tls.mode, &tls.ca_pem, at);
        options
    }
}
