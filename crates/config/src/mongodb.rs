//! A source of the type `mongodb`.

use bucketsync_mongodb::{ConnectOptions, PostImages};
use serde_saphyr::Location;

use crate::file::Connection;
use crate::reader::Reader;

impl Reader<'_> {
    pub fn mongodb(&mut self, keys: &Connection, at: Location) -> Option<ConnectOptions> {
        let tls = [
            &keys.sslmode,
            &keys.cacert,
            &keys.client_certificate,
            &keys.client_private_key,
            &keys.tls_servername,
        ];
        for key in tls.into_iter().flatten() {
            let message =
                "this key has no effect on MongoDB, whose TLS is set in `uri`: `tls=true&tlsCAFile=...`";
            self.notice(key.at, message);
        }
        let others =
            [&keys.hostname, &keys.port, &keys.connect_timeout, &keys.publication, &keys.slot_name_prefix];
        for key in others.into_iter().flatten() {
            self.notice(key.at, "this key has no effect on MongoDB, whose hosts and options are in `uri`");
        }
        let modes = [
            ("off", PostImages::Off),
            ("auto_configure", PostImages::AutoConfigure),
            ("read_only", PostImages::ReadOnly),
        ];
        let post_images = self.choice(&keys.post_images, &modes).unwrap_or_default();
        let [database, username, password] =
            [&keys.database, &keys.username, &keys.password].map(|it| self.text(it));
        if keys.uri.is_none() {
            return self.error(at, "a MongoDB source needs `uri`");
        }
        let read = |uri: &str| ConnectOptions::new(uri, database, username.as_deref(), password.as_deref());
        let mut options = self.with(&keys.uri, read)?;
        options.post_images = post_images;
        Some(options)
    }
}
