//! The `replication` section. Each type of source reads its own keys.

use std::collections::BTreeSet;

use bucketsync_model::DEFAULT_TAG;
use serde_saphyr::Location;

use crate::file::{Connection, Replication};
use crate::reader::Reader;
use crate::shape::{Placed, Scalar};
use crate::{Source, SslMode};

const TYPES: &str = "`postgresql`, `mysql` or `mongodb`";
const MAX_CONNECTIONS: usize = 256;
const MAX_LABEL_BYTES: usize = 64;

impl Reader<'_> {
    pub fn connections(&mut self, section: Option<Replication>) -> Vec<crate::Connection> {
        let entries = section.and_then(|section| section.connections).unwrap_or_default();
        let (mut all, are_several) = (Vec::<crate::Connection>::new(), entries.len() > 1);
        if let Some(extra) = entries.get(MAX_CONNECTIONS) {
            let message =
                format!("a cluster reads at most {MAX_CONNECTIONS} connections; run several clusters");
            self.error::<()>(extra.at, message);
        }
        for Placed { keys, at } in entries.into_iter().take(MAX_CONNECTIONS) {
            let id = keys.id.as_ref().and_then(|it| self.label("id", it, are_several));
            let tags =
                keys.tag.iter().flat_map(|it| &it.0).filter_map(|it| self.label("tag", it, are_several));
            let mut tags = BTreeSet::from_iter(tags);
            if keys.tag.as_ref().is_some_and(|it| it.0.is_empty()) {
                self.error::<()>(at, "`tag` lists no tag; leave it out for `default`");
            }
            tags.extend(tags.is_empty().then(|| DEFAULT_TAG.into()));
            let id = id.unwrap_or_else(|| DEFAULT_TAG.into());
            let errors = self.errors.len();
            let source = self.source(&keys, at);
            if all.iter().any(|it| it.id == id) {
                let message = format!("two connections have the id `{id}`; give each an `id` of its own");
                self.error::<()>(keys.id.as_ref().map_or(at, |it| it.at), message);
            } else if self.errors.len() == errors
                && let Some(duplicate) = all.iter().find(|it| is_same_database(&it.source, &source))
            {
                let message = format!(
                    "`{id}` and `{}` are the same database; keep one, and give it both tags, as in `tag: [directory, default]`",
                    duplicate.id
                );
                self.error::<()>(at, message);
            }
            all.push(crate::Connection { id, tags, source });
        }
        if all.is_empty() {
            self.error::<()>(None, "`replication.connections` must list the source database");
            let source = Source::Postgres(Box::default());
            all.push(crate::Connection { id: DEFAULT_TAG.into(), tags: [DEFAULT_TAG.into()].into(), source });
        }
        all
    }

    /// An id or a tag. Those of a lone connection have no effect, so any text passes.
    fn label(&mut self, key: &str, scalar: &Scalar, is_checked: bool) -> Option<String> {
        let label = self.name(scalar)?;
        let is_plain = label.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it));
        if is_checked && !(is_plain && (1..=MAX_LABEL_BYTES).contains(&label.len())) {
            let message = format!("`{key}` takes 1 to {MAX_LABEL_BYTES} letters, digits, `_` and `-`");
            self.error::<()>(scalar.at, message);
        }
        Some(label)
    }

    fn source(&mut self, keys: &Connection, at: Location) -> Source {
        let kind = self.text(&keys.r#type).unwrap_or_else(|| "postgresql".into());
        let source = match &*kind.trim().to_ascii_lowercase() {
            "postgresql" => Source::Postgres(self.postgres(keys, at).into()),
            "mongodb" => self.mongodb(keys, at).map_or(Source::Postgres(Box::default()), Source::MongoDb),
            "mysql" => Source::MySql(self.mysql(keys, at).into()),
            _ => {
                self.error::<()>(at, format!("`type` must be {TYPES}, and is `{kind}`"));
                Source::Postgres(Box::default())
            }
        };
        if let Some(key) = keys.post_images.as_ref().filter(|_| !kind.trim().eq_ignore_ascii_case("mongodb"))
        {
            self.notice(key.at, "`post_images` has no effect: it is for MongoDB");
        }
        for key in [&keys.app_writes_here, &keys.record].into_iter().flatten() {
            if !matches!(source, Source::MySql(_)) {
                self.notice(key.at, "this key has no effect: it is for MySQL");
            }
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

/// As far as their addresses tell.
fn is_same_database(a: &Source, b: &Source) -> bool {
    match (a, b) {
        (Source::Postgres(a), Source::Postgres(b)) => {
            let (a, b) = (&a.connection, &b.connection);
            (&a.host, &a.address, a.port, &a.database) == (&b.host, &b.address, b.port, &b.database)
        }
        (Source::MySql(a), Source::MySql(b)) => {
            (&a.host, a.port, &a.database) == (&b.host, b.port, &b.database)
        }
        (Source::MongoDb(a), Source::MongoDb(b)) => (a.address(), &a.database) == (b.address(), &b.database),
        _ => false,
    }
}
