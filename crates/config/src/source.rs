//! The `replication` section. Each type of source reads its own keys.

use serde_saphyr::Location;

use crate::file::{Connection, Replication};
use crate::reader::Reader;
use crate::shape::Placed;
use crate::{Source, SslMode};

const TYPES: &str = "`postgresql`, `mysql` or `mongodb`";

impl Reader<'_> {
    pub fn source(&mut self, section: Option<Replication>) -> Source {
        let mut entries = section.and_then(|section| section.connections).into_iter().flatten();
        let Some(Placed { keys, at }) = entries.next() else {
            self.error::<()>(None, "`replication.connections` must list the source database");
            return Source::Postgres(Box::default());
        };
        let kind = self.text(&keys.r#type).unwrap_or_else(|| "postgresql".into());
        let source = match &*kind.trim().to_ascii_lowercase() {
            "postgresql" => Source::Postgres(self.postgres(&keys, at).into()),
            "mongodb" => self.mongodb(&keys, at).map_or(Source::Postgres(Box::default()), Source::MongoDb),
            "mysql" => Source::MySql(self.mysql(&keys, at).into()),
            _ => {
                self.error::<()>(at, format!("`type` must be {TYPES}, and is `{kind}`"));
                Source::Postgres(Box::default())
            }
        };
        if let Some(key) = keys.post_images.filter(|_| !kind.trim().eq_ignore_ascii_case("mongodb")) {
            self.notice(key.at, "`post_images` has no effect: it is for MongoDB");
        }
        for key in [&keys.app_writes_here, &keys.record].into_iter().flatten() {
            if !matches!(source, Source::MySql(_)) {
                self.notice(key.at, "this key has no effect: it is for MySQL");
            }
        }
        if let Some(second) = entries.next() {
            self.error::<()>(second.at, "only one source database is supported");
        }
        source
    }

    pub fn ssl_mode(&mut self, keys: &Connection) -> Option<SslMode> {
        self.with(&keys.sslmode, |text| text.trim().parse::<SslMode>().map_err(|why| why.to_string()))
    }

    pub fn check_authority(&mut self, mode: SslMode, ca_pem: &Option<String>, at: Location) {
        if mode == SslMode::VerifyCa && ca_pem.is_none() {
            self.error::<()>(at, "`sslmode: verify-ca` needs `cacert`, or any public certificate would pass");
        }
    }
}
