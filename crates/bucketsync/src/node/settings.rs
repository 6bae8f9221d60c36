//! Turns `service.yaml` into the options of each part.

use std::path::PathBuf;

use bucketsync_cluster::{Archive, Archiving};
use bucketsync_config::{Config, Secret};
use bucketsync_server::{AuthOptions, SnapshotOptions, TlsOptions, supabase_jwks_uri};

use super::memory::{self, Shares};
use crate::sources;

/// Random text of this length has about 96 bits, which nobody can guess over a network.
const LEAST_ADMIN_TOKEN_CHARS: usize = 16;
pub const HOW_TO_MAKE_A_SECRET: &str = "`openssl rand -base64 48` makes one that will do";

fn reveal(secret: &Secret) -> String {
    secret.0.clone()
}

pub fn memory_budget(config: &Config) -> u64 {
    config.tuning.memory_bytes.unwrap_or_else(memory::default_budget)
}

fn shares(config: &Config) -> Shares {
    Shares::of(memory_budget(config), config.tuning.page_cache_bytes)
}

pub fn auth(config: &Config) -> AuthOptions {
    let (auth, database) = (&config.client_auth, config.first_source().postgres().map(|it| &it.connection));
    AuthOptions {
        audience: auth.audience.clone(),
        issuers: auth.issuers.clone(),
        keys: auth.keys.iter().map(reveal).collect(),
        jwks_uris: auth.jwks_uris.clone(),
        jwks_reject_ip_ranges: auth.jwks_reject_ip_ranges.clone(),
        supabase_jwt_secret: auth.supabase_jwt_secret.as_ref().map(reveal),
        supabase_jwks_uri: database
            .filter(|_| auth.supabase)
            .and_then(|it| supabase_jwks_uri(&it.host, &it.user)),
    }
}

pub fn refuse_weak_secrets(config: &Config) -> anyhow::Result<()> {
    let weak = weak_secrets(config);
    anyhow::ensure!(weak.is_empty(), "{}\n{HOW_TO_MAKE_A_SECRET}", weak.join("\n"));
    Ok(())
}

/// Names each secret that is short enough to be guessed.
pub fn weak_secrets(config: &Config) -> Vec<String> {
    let tokens = &config.admin_tokens;
    let lists = [
        ("tokens", &tokens.full),
        ("support_tokens", &tokens.support),
        ("read_only_tokens", &tokens.read_only),
    ];
    let short = lists.into_iter().flat_map(|(list, tokens)| {
        let short = tokens.iter().enumerate().filter(|(_, it)| it.0.chars().count() < LEAST_ADMIN_TOKEN_CHARS);
        short.map(move |(index, _)| {
            format!(
                "api.{list}[{index}] is a short admin token, which could be guessed; use {LEAST_ADMIN_TOKEN_CHARS} or more \
                 random characters"
            )
        })
    });
    auth(config).short_secrets().into_iter().chain(short).collect()
}

pub fn tls(config: &Config) -> Option<TlsOptions> {
    let identity = config.tls.as_ref()?;
    Some(TlsOptions {
        certificate_chain: identity.certificate.clone(),
        private_key: reveal(&identity.private_key),
    })
}

pub fn server(config: &Config, snapshots: PathBuf) -> bucketsync_server::Options {
    let mut options =
        bucketsync_server::Options { auth: auth(config), tls: tls(config), ..Default::default() };
    options.snapshots = Some(SnapshotOptions::new(snapshots));
    options.allows_soft_clears = !config.guards_soft_clears;
    options.limits.max_streams = config.limits.max_connections;
    options.limits.max_request_bytes = hub(config).request_bytes();
    let Shares { sessions, unsent, resident, ended_streams, .. } = shares(config);
    options.limits.max_remembered_bytes = ended_streams as usize;
    options.limits.max_resident_bytes = resident as usize;
    (options.limits.max_session_bytes, options.limits.max_unsent_bytes) =
        (sessions as usize, unsent as usize);
    options
}

pub fn store(config: &Config) -> bucketsync_store::Options {
    let (tuning, mut options) = (&config.tuning, bucketsync_store::Options::default());
    let Shares { block_cache, memtable, sessions, .. } = shares(config);
    (options.cache_bytes, options.flush_bytes) = (block_cache, memtable as usize);
    // They count towards the sessions' part, as followed buckets' heads do.
    options.head_bytes = sessions / 4;
    // Only a large store takes this much, and new streams are refused before the process passes its budget.
    options.index_bytes = sessions / 4;
    options.flush_threads =
        std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 4));
    options.keep_history = tuning.keep_history.unwrap_or(options.keep_history);
    options.sweep_interval = tuning.purge_interval.unwrap_or(options.sweep_interval);
    options
}

pub fn row_index(config: &Config) -> bucketsync_row_index::Options {
    let Shares { index_buffer, index_cache, .. } = shares(config);
    bucketsync_row_index::Options {
        buffer_bytes: index_buffer as usize,
        cache_bytes: index_cache as usize,
        trailer_bytes: (memory_budget(config) / 8) as usize,
        ..Default::default()
    }
}

/// The most memory that the whole process may take while the row index's cache grows.
pub fn resident_limit(config: &Config) -> usize {
    shares(config).resident_with_cache as usize
}

pub fn ingest(config: &Config) -> bucketsync_ingest::Options {
    let usual = bucketsync_ingest::Options::within(shares(config).ingest as usize);
    // An entry costs a leader over 1 ms whatever its size, which two cores feel.
    // See journal/decisions/store/packing-on-the-leader.md.
    let is_small = std::thread::available_parallelism().is_ok_and(|cores| cores.get() <= 2);
    bucketsync_ingest::Options {
        busy_checkpoint_interval: usual.busy_checkpoint_interval * if is_small { 2 } else { 1 },
        archive_wal_bytes: config.archive.as_ref().map(|archive| archive.max_wal_bytes),
        copy_memory: bucketsync_ingest::CopyMemory {
            records_bytes: memory_budget(config) / 2,
            ..usual.copy_memory
        },
        ..usual
    }
}

pub fn archiving(config: &Config) -> anyhow::Result<Option<Archiving>> {
    let Some(archive) = &config.archive else { return Ok(None) };

    Ok(Some(Archiving {
        archive: Archive::open(&archive.url)?,
        source_address: sources::archive_address(config),
        on_demand_from_bytes: archive.on_demand_from_bytes,
    }))
}

pub fn cluster(config: &Config) -> bucketsync_cluster::Tuning {
    bucketsync_cluster::Tuning { cache_bytes: shares(config).log_cache, ..Default::default() }
}

pub fn hub(config: &Config) -> bucketsync_stream::Limits {
    bucketsync_stream::Limits {
        buckets: config.limits.max_buckets,
        lookup_results: config.limits.max_parameter_results,
        cache_bytes: shares(config).line_cache,
    }
}
