//! Every section but `replication`: checks and defaults.

use std::time::Duration;

use serde_json::{Map, Value};
use serde_saphyr::Location;

use crate::file::{self, File};
use crate::reader::Reader;
use crate::shape::{OneOrMany, Placed, Scalar};
use crate::{
    AdminTokens, Archive, ClientAuth, Config, Limits, LogFormat, Logging, Secret, SyncConfig, TlsIdentity,
    Tuning,
};

const DEFAULT_MAX_BUCKETS: usize = 10_000;
/// The sync config of a file in PowerSync Cloud's form, which has no `sync_config` key. It lies beside that file.
const CLOUD_SYNC_CONFIG: &str = "sync-config.yaml";
const MAX_COUNT: u64 = 100_000_000;

impl Reader<'_> {
    /// Turns the file's sections into settings. `sync_text` is a sync config from the environment, which wins over the
    /// file's.
    pub fn config(&mut self, file: File, sync_text: Option<(String, String)>) -> Config {
        self.is_cloud = self.choice(&file._type, &[("self-hosted", false), ("cloud", true)]).unwrap_or(false);
        if let (Some(_), Some(old)) = (&file.sync_config, &file.sync_rules) {
            self.error::<()>(old.at, "`sync_rules` is the old name of `sync_config`; keep one");
        }
        let api = file.api.unwrap_or_default();
        let telemetry = file.telemetry.unwrap_or_default();
        Config {
            connections: self.connections(file.replication),
            port: self.number(&file.port, 0..=65_535).unwrap_or(8080),
            metrics_port: self.number(&telemetry.prometheus_port, 0..=65_535).filter(|&port| port != 0),
            sync_config: self.sync_config(file.sync_config.or(file.sync_rules), sync_text),
            client_auth: self.client_auth(file.client_auth.unwrap_or_default()),
            admin_tokens: self.admin_tokens([api.tokens, api.support_tokens, api.read_only_tokens]),
            limits: self.limits(api.parameters.unwrap_or_default()),
            logging: self.logging(file.system.and_then(|system| system.logging).unwrap_or_default()),
            tls: file.tls.and_then(|section| self.tls(&section.keys, section.at)),
            peer_tls: self.flag(&file.peer_tls).unwrap_or(true),
            serve_stale: Duration::from_secs(
                self.number(&file.serve_stale_seconds, 0..=7 * 86_400).unwrap_or(0),
            ),
            guards_soft_clears: self.flag(&file.guard_soft_clears).unwrap_or(true),
            archive: file.archive.and_then(|section| self.archive(&section.keys, section.at)),
            tuning: self.tuning(file.tuning.unwrap_or_default()),
        }
    }

    fn sync_config(
        &mut self,
        section: Option<Placed<file::SyncConfig>>,
        sync_text: Option<(String, String)>,
    ) -> Option<SyncConfig> {
        let exit_on_error =
            section.as_ref().and_then(|section| self.flag(&section.keys.exit_on_error)).unwrap_or(true);
        let (origin, text) = sync_text.or_else(|| {
            let Some(Placed { keys, at }) = section else {
                let is_beside = self.is_cloud && self.folder.join(CLOUD_SYNC_CONFIG).exists();
                let path = Scalar { text: CLOUD_SYNC_CONFIG.into(), tag: None, at: Location::UNKNOWN };
                return self.file(&is_beside.then_some(path));
            };
            match (&keys.path, &keys.content) {
                (Some(_), None) => self.file(&keys.path),
                (None, Some(_)) => Some(("sync_config.content".into(), self.text(&keys.content)?)),
                _ => self.error(at, "`sync_config` takes either `path` or `content`"),
            }
        })?;
        Some(SyncConfig { origin, text, exit_on_error })
    }

    fn client_auth(&mut self, keys: file::ClientAuth) -> ClientAuth {
        let mut jwks_reject_ip_ranges = self.one_or_many(&keys.jwks_reject_ip_ranges);
        if self.flag(&keys.block_local_jwks) == Some(true) {
            jwks_reject_ip_ranges.push("local".into());
        }
        let inline = keys.jwks.and_then(|jwks| jwks.keys).unwrap_or_default();
        let supabase = self.flag(&keys.supabase);
        let auth = ClientAuth {
            audience: [&keys.audience, &keys.additional_audiences]
                .map(|list| self.one_or_many(list))
                .concat(),
            issuers: self.one_or_many(&keys.issuer),
            keys: inline.iter().filter_map(|key| self.jwk(key)).collect(),
            jwks_uris: self.one_or_many(&keys.jwks_uri),
            jwks_reject_ip_ranges,
            supabase: supabase.unwrap_or(false),
            supabase_jwt_secret: self.text(&keys.supabase_jwt_secret).map(Secret),
        };
        if let Some(secret) = keys.supabase_jwt_secret.as_ref().filter(|_| supabase == Some(false)) {
            let message = "`supabase_jwt_secret` is used although `supabase` is false, unlike in PowerSync Service; \
                           remove it to refuse the tokens that it signs";
            self.notice(secret.at, message);
        }
        if self.is_cloud && keys.audience.is_none() && !(auth.keys.is_empty() && auth.jwks_uris.is_empty()) {
            let message = "PowerSync Cloud also accepts its instance's URL as a token's `aud`; if your tokens carry it, \
                           add it to `client_auth.audience`";
            self.notice(None, message);
        }
        if !auth.supabase && auth.supabase_jwt_secret.is_none() && self.errors.is_empty() {
            if auth.keys.is_empty() && auth.jwks_uris.is_empty() {
                self.notice(None, "`client_auth` has no key, so every client will be refused");
            } else if auth.audience.is_empty() {
                self.notice(None, "`client_auth.audience` is empty, so every client will be refused");
            }
        }
        auth
    }

    /// Returns the key as JSON, or `None` if a member has an error, which would otherwise be reported again as a
    /// missing member.
    fn jwk(&mut self, key: &file::Jwk) -> Option<Secret> {
        let file::Jwk { kty, kid, alg, r#use, k, n, e, crv, x, y, key_ops } = key;
        let (names, errors) =
            (["kty", "kid", "alg", "use", "k", "n", "e", "crv", "x", "y"], self.errors.len());
        let members = names.into_iter().zip([kty, kid, alg, r#use, k, n, e, crv, x, y]);
        let mut json: Map<_, _> = members
            .filter_map(|(name, field)| Some((name.to_owned(), self.name(field.as_ref()?)?.into())))
            .collect();
        if let Some(key_ops) = key_ops {
            json.insert("key_ops".into(), self.list(key_ops).into());
        }
        (self.errors.len() == errors).then(|| Secret(Value::Object(json).to_string()))
    }

    fn admin_tokens(&mut self, [full, support, read_only]: [Option<OneOrMany>; 3]) -> AdminTokens {
        let mut read = |list: Option<OneOrMany>, stronger: &[(&str, &[Secret])], kind: &str| -> Vec<Secret> {
            let token = |text: &str| match Secret(text.trim().to_owned()) {
                token if token.0.is_empty() => Err("an admin token cannot be empty".to_owned()),
                token => match stronger.iter().find(|(_, taken)| taken.contains(&token)) {
                    Some((list, _)) => Err(format!("this token is also in `{list}`, so it is not {kind}")),
                    None => Ok(token),
                },
            };
            let scalars = list.into_iter().flat_map(|OneOrMany(scalars)| scalars);
            scalars.filter_map(|scalar| self.with(&Some(scalar), token)).collect()
        };
        let full = read(full, &[], "");
        let support = read(support, &[("tokens", &full)], "just for support");
        let read_only = read(read_only, &[("tokens", &full), ("support_tokens", &support)], "read-only");
        AdminTokens { full, support, read_only }
    }

    fn limits(&mut self, keys: file::ApiParameters) -> Limits {
        let mut count = |field| self.number(field, 1..=MAX_COUNT);
        let max_buckets = count(&keys.max_buckets_per_connection).unwrap_or(DEFAULT_MAX_BUCKETS);
        Limits {
            max_connections: count(&keys.max_concurrent_connections),
            max_buckets,
            max_parameter_results: count(&keys.max_parameter_query_results)
                .unwrap_or(max_buckets.max(DEFAULT_MAX_BUCKETS)),
        }
    }

    fn logging(&mut self, keys: file::Logging) -> Logging {
        // With the three further names that PowerSync Service has.
        let levels = [
            ("error", "error"),
            ("warn", "warn"),
            ("info", "info"),
            ("http", "info"),
            ("verbose", "debug"),
            ("debug", "debug"),
            ("trace", "trace"),
            ("silly", "trace"),
        ];
        let formats = [("text", LogFormat::Text), ("json", LogFormat::Json)];
        Logging {
            level: self.choice(&keys.level, &levels).unwrap_or("info"),
            format: self.choice(&keys.format, &formats).unwrap_or(LogFormat::Text),
            streams: self.flag(&keys.streams).unwrap_or(false),
        }
    }

    fn tls(&mut self, keys: &file::Tls, at: Location) -> Option<TlsIdentity> {
        let certificate = self.required_file("certificate_file", &keys.certificate_file, at);
        let private_key = Secret(self.required_file("private_key_file", &keys.private_key_file, at)?);
        Some(TlsIdentity { certificate: certificate?, private_key })
    }

    fn archive(&mut self, keys: &file::Archive, at: Location) -> Option<Archive> {
        let errors = self.errors.len();
        let url = self.with(&keys.url, |url: &str| {
            let url = url.trim().trim_end_matches('/');
            let (scheme, rest) = url.split_once("://").unwrap_or_default();
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            match (scheme, bucket.is_empty()) {
                _ if bucket.contains(['@', ':']) || rest.contains(['?', '#']) => {
                    Err("the archive's credentials, endpoint and options go in environment variables, not in its URL")
                }
                ("s3" | "gs" | "az", false) => Ok(url.to_owned()),
                ("file", true) if !prefix.is_empty() => Ok(url.to_owned()),
                _ => Err("`url` must start with s3://BUCKET, gs://BUCKET, az://CONTAINER or file:///"),
            }
            .map_err(String::from)
        });
        if url.is_none() && self.errors.len() == errors {
            return self.error(at, "`archive` needs a `url`");
        }
        let max_wal_mb: u64 = self.number(&keys.max_wal_mb, 0..=1 << 20).unwrap_or(1024);
        let on_demand_from_mb: u64 = self.number(&keys.on_demand_from_mb, 0..=1 << 30).unwrap_or(1024);
        Some(Archive {
            url: url?,
            max_wal_bytes: max_wal_mb << 20,
            on_demand_from_bytes: on_demand_from_mb << 20,
        })
    }

    fn tuning(&mut self, keys: file::Tuning) -> Tuning {
        const MOST_MB: u64 = 1 << 20;
        const HOURS_A_YEAR: u64 = 365 * 24;
        let mut hours = |field| self.number(field, 1..=HOURS_A_YEAR).map(Duration::from_hours);
        Tuning {
            purge_interval: hours(&keys.purge_interval_hours),
            scrub_interval: hours(&keys.scrub_interval_hours).unwrap_or(Duration::from_hours(24)),
            keep_history: self
                .number(&keys.keep_history_days, 1..=3650)
                .map(|days: u64| Duration::from_hours(24 * days)),
            memory_bytes: self.number(&keys.memory_mb, 128..=16 * MOST_MB).map(|mb: u64| mb << 20),
            page_cache_bytes: self.number(&keys.page_cache_mb, 1..=MOST_MB).map(|mb: u64| mb << 20),
            compaction_enabled: self.flag(&keys.compaction).unwrap_or(true),
            drain: Duration::from_secs(self.number(&keys.drain_seconds, 0..=3600).unwrap_or(20)),
        }
    }
}
