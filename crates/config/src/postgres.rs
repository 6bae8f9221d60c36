//! A source of the type `postgresql`.

use std::time::Duration;

use bucketsync_postgres::{ConnectionString, SlotName};
use serde_saphyr::Location;

use crate::file::Connection;
use crate::reader::Reader;
use crate::shape::Scalar;
use crate::{ConnectOptions, Postgres, Secret};

fn message(error: bucketsync_postgres::Error) -> String {
    error.to_string()
}

impl Reader<'_> {
    pub fn postgres(&mut self, keys: &Connection, at: Location) -> Postgres {
        let connection = self.connection(keys, at);
        let prefix = |prefix: &str| SlotName::new(prefix, 0).map(|_| prefix.to_owned()).map_err(message);
        Postgres {
            connection,
            publication: self.text(&keys.publication).unwrap_or_else(|| "powersync".into()),
            slot_name_prefix: self
                .with(&keys.slot_name_prefix, prefix)
                .unwrap_or_else(|| "powersync_".into()),
        }
    }

    fn connection(&mut self, keys: &Connection, at: Location) -> ConnectOptions {
        if keys.uri.is_none()
            && [&keys.hostname, &keys.database, &keys.username].iter().any(|key| key.is_none())
        {
            self.error::<()>(at, "the source needs `uri`, or `hostname`, `database` and `username`");
        }
        let uri = self.with(&keys.uri, |uri| match ConnectionString::parse(uri).map_err(message)? {
            uri if uri.names_host || keys.hostname.is_some() => Ok(uri),
            _ => {
                Err("`uri` names no host; for a Unix socket, give its folder, as in `?host=/run/postgresql`"
                    .into())
            }
        });
        let (uri, uri_at) = (uri.unwrap_or_default(), keys.uri.as_ref().map_or(at, |uri| uri.at));
        uri.notices.into_iter().for_each(|notice| self.notice(uri_at, notice));

        // A key wins over the file that the URI names.
        let mut pem = |key: &Option<Scalar>, path: Option<String>| match key {
            Some(_) => self.text(key),
            None => self.file(&path.map(|text| Scalar { text, tag: None, at: uri_at })).map(|(_, text)| text),
        };
        let mut options = ConnectOptions {
            ca_pem: pem(&keys.cacert, uri.ca_file),
            client_cert_pem: pem(&keys.client_certificate, uri.client_cert_file),
            client_key_pem: pem(&keys.client_private_key, uri.client_key_file).map(Secret),
            ssl_mode: self.ssl_mode(keys).unwrap_or_default(),
            tls_server_name: self.text(&keys.tls_servername),
            ..uri.options
        };
        if let Some(host) = keys.hostname.as_ref().and_then(|host| self.name(host)) {
            (options.host, options.address, options.other_hosts) = (host, None, Vec::new());
        }
        if let Some(port) = self.number(&keys.port, 1..=65_535) {
            options.port = port;
            options.other_hosts.iter_mut().for_each(|host| host.port = port);
        }
        options.database = self.text(&keys.database).unwrap_or(options.database);
        options.user = self.text(&keys.username).unwrap_or(options.user);
        options.password = self.text(&keys.password).map(Secret).or(options.password);
        let timeout = self.number(&keys.connect_timeout, 1..=3600).map(Duration::from_secs);
        options.connect_timeout = timeout.unwrap_or(options.connect_timeout);

        if options.client_cert_pem.is_some() != options.client_key_pem.is_some() {
            self.error::<()>(
                at,
                "`client_certificate` and `client_private_key` go together, as do `sslcert` and `sslkey`",
            );
        }
        self.check_authority(options.ssl_mode, &options.ca_pem, at);
        if uri.ssl_mode.is_some_and(|mode| mode.parse().ok() != Some(options.ssl_mode)) {
            let message = "`sslmode` in the Postgres URI has no effect, so that a pasted URI cannot turn verification \
                           off; set `sslmode` as a key beside it, which is verify-full by default";
            self.notice(uri_at, message);
        }
        options
    }
}
