//! The keys of `service.yaml`, as written, in both its self-hosted and its cloud form.

use crate::node::{Node, Value};
use crate::reader::Reader;
use crate::shape::{OneOrMany, Placed, Scalar, Shape, sections};

sections! {
    File {
        _type: Scalar,
        replication: Replication,
        port: Scalar,
        sync_config: Placed<SyncConfig>,
        sync_rules: Placed<SyncConfig>,
        client_auth: ClientAuth,
        api: Api,
        system: System,
        telemetry: Telemetry,
        tls: Placed<Tls>,
        peer_tls: Scalar,
        serve_stale_seconds: Scalar,
        guard_soft_clears: Scalar,
        archive: Placed<Archive>,
        tuning: Tuning,
    } + unused {
        "storage" => "each node keeps the buckets in its own data directory",
        "healthcheck" => "the probes are always served over HTTP",
        "migrations" => "there is no storage database to migrate",
        "metadata" | "parameters" => "nothing reads it",
        "dev" => "use `bucketsync token` for a development token",
        "name" | "region" => "it describes an instance of PowerSync Cloud",
        "log_level" | "logging" => "set `system.logging.level`",
    }

    Replication { connections: Vec<Placed<Connection>> }

    Connection {
        r#type: Scalar,
        id: Scalar,
        tag: OneOrMany,
        uri: Scalar,
        hostname: Scalar,
        port: Scalar,
        database: Scalar,
        username: Scalar,
        password: Scalar,
        sslmode: Scalar,
        cacert: Scalar,
        client_certificate: Scalar,
        client_private_key: Scalar,
        tls_servername: Scalar,
        publication: Scalar,
        slot_name_prefix: Scalar,
        connect_timeout: Scalar,
        post_images: Scalar,
        app_writes_here: Scalar,
        record: Scalar,
    } + unused {
        "name" => "a connection is known by its `id`",
        "max_pool_size" => "there is no connection pool",
        "snapshot_socket_timeout" => "TCP keepalives detect a dead source",
        "heartbeat_interval_seconds" => "the interval is fixed",
        "reject_ip_ranges" => "only the source named in this file is contacted",
        "slot_failover" => "from Postgres 17 on, the slot is always a failover slot",
        "server_id" => "each connection to the binlog picks an id of its own",
        "binlog_queue_memory_limit" => "the binlog is read at the pace of ingest",
        "debug_api" => "no route runs SQL",
        "vpc_endpoint_hostname" => "to connect through it, make it the `hostname`, and set `tls_servername`",
    }

    SyncConfig { path: Scalar, content: Scalar, exit_on_error: Scalar } + unused {
        "version_label" => "each deploy gets a number",
    }

    ClientAuth {
        audience: OneOrMany,
        additional_audiences: OneOrMany,
        issuer: OneOrMany,
        jwks: Jwks,
        jwks_uri: OneOrMany,
        jwks_reject_ip_ranges: OneOrMany,
        block_local_jwks: Scalar,
        supabase: Scalar,
        supabase_jwt_secret: Scalar,
    } + unused {
        "allow_local_jwks" => "a `jwks_uri` may be a local address, unless `block_local_jwks` is true",
        "allow_temporary_tokens" => "use `bucketsync token` for a development token",
    }

    Jwks { keys: Vec<Jwk> }

    Jwk {
        kty: Scalar,
        kid: Scalar,
        alg: Scalar,
        r#use: Scalar,
        key_ops: Vec<Scalar>,
        k: Scalar,
        n: Scalar,
        e: Scalar,
        crv: Scalar,
        x: Scalar,
        y: Scalar,
    } + unused {
        "ext" | "x5c" | "x5t" | "x5t#S256" | "x5u" => "only the key itself is used",
        "d" | "p" | "q" | "dp" | "dq" | "qi" => "it is part of the private key, which should not be in this file",
    }

    Api { tokens: OneOrMany, support_tokens: OneOrMany, read_only_tokens: OneOrMany, parameters: ApiParameters }

    ApiParameters {
        max_concurrent_connections: Scalar,
        max_buckets_per_connection: Scalar,
        max_parameter_query_results: Scalar,
    } + unused {
        "max_data_fetch_concurrency" => "reads are local",
        "checkpoint_request_retention_minutes" => "they are kept",
        "bucket_count_cache_ttl_minutes" => "counts are stored",
    }

    System { logging: Logging }

    Logging { level: Scalar, format: Scalar, streams: Scalar }

    Telemetry { prometheus_port: Scalar } + unused {
        "disable_telemetry_sharing" | "internal_service_endpoint" => "nothing is reported to anyone",
    }

    Tls { certificate_file: Scalar, private_key_file: Scalar }

    Archive { url: Scalar, max_wal_mb: Scalar, on_demand_from_mb: Scalar }

    Tuning {
        memory_mb: Scalar,
        page_cache_mb: Scalar,
        compaction: Scalar,
        keep_history_days: Scalar,
        purge_interval_hours: Scalar,
        scrub_interval_hours: Scalar,
        drain_seconds: Scalar,
    }
}
