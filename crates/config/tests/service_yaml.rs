use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bucketsync_config::{
    AdminTokens, Config, Diagnostic, Environment, LogFormat, Secret, SslMode, load, parse,
};

const SOURCE: &str = "replication:\n  connections:\n    - uri: postgres://app@db/main\n";

fn environment(pairs: &[(&str, &str)]) -> Environment {
    pairs.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect()
}

fn config(text: &str) -> Config {
    parse(text, "f", Path::new(""), &Environment::new()).unwrap().config
}

fn errors(text: &str) -> String {
    parse(text, "f", Path::new(""), &Environment::new()).unwrap_err().to_string()
}

fn notices(text: &str) -> Vec<String> {
    let loaded = parse(text, "f", Path::new(""), &Environment::new()).unwrap();
    loaded.notices.iter().filter(|notice| notice.position.is_some()).map(ToString::to_string).collect()
}

#[test]
fn a_powersync_file_loads_with_a_notice_for_each_unused_key() {
    let environment = environment(&[
        ("POWERSYNC_CONFIG_PATH", "tests/fixtures/service.yaml"),
        ("PS_SOURCE_URI", "postgresql://app:p%40ss@[::1]:6432/field%20line"),
        ("PS_PORT", "9000"),
        ("PS_JWKS_URL", "https://auth.example/keys"),
        ("PS_JWK_K", "c2VjcmV0"),
        ("PS_ADMIN_TOKEN", "hunter2"),
    ]);
    let loaded = load(None, &environment).unwrap();
    let (config, source) = (&loaded.config, &loaded.config.first_source().postgres().unwrap().connection);
    assert_eq!((&*source.host, source.port, &*source.database), ("::1", 6432, "field line"));
    assert_eq!((&source.password, source.ssl_mode), (&Some(Secret("p@ss".into())), SslMode::Disable));
    assert_eq!((config.port, config.logging.level, config.logging.format), (9000, "debug", LogFormat::Json));
    assert!(config.sync_config.as_ref().unwrap().text.contains("FROM todos"));
    assert_eq!(config.client_auth.audience, ["fieldline", "powersync"]);
    assert_eq!(config.client_auth.jwks_uris, ["https://auth.example/keys"]);
    let key: serde_json::Value = serde_json::from_str(&config.client_auth.keys[0].0).unwrap();
    assert_eq!(key, serde_json::json!({"k": "c2VjcmV0", "kid": "2024", "kty": "oct"}));
    assert_eq!(config.admin_tokens.full, [Secret("hunter2".into())]);

    let keys: Vec<_> =
        loaded.notices.iter().map(|notice| notice.message.split('`').nth(1).unwrap()).collect();
    assert_eq!(keys, ["disable_telemetry_sharing", "max_pool_size", "storage"]);
    let shown = format!("{loaded:?}");
    assert!(!["hunter2", "p@ss", "c2VjcmV0"].iter().any(|secret| shown.contains(secret)), "{shown}");
}

#[test]
fn the_defaults_verify_the_source_close_the_admin_routes_and_suit_a_large_fleet() {
    let config = config(SOURCE);
    assert_eq!(
        (
            config.first_source().postgres().unwrap().connection.ssl_mode,
            &*config.first_source().postgres().unwrap().publication
        ),
        (SslMode::VerifyFull, "powersync")
    );
    assert_eq!((config.limits.max_buckets, config.limits.max_connections), (10_000, None));
    assert_eq!(config.admin_tokens, AdminTokens::default());
}

#[test]
fn json_windows_line_ends_and_empty_sections_read_the_same() {
    let expected = config(SOURCE);
    assert_eq!(config(r#"{"replication": {"connections": [{"uri": "postgres://app@db/main"}]}}"#), expected);
    assert_eq!(config(&format!("\u{feff}{}", SOURCE.replace('\n', "\r\n"))), expected);
    assert_eq!(config(&format!("{SOURCE}client_auth:\napi:\n  tokens:\nstorage:\n")), expected);
}

#[test]
fn a_password_that_looks_like_a_number_stays_as_written() {
    for password in ["0123", "1e3", "no", "0x10", "1_0", "1e999", ".inf", "+1.50", "99999999999999999999999"]
    {
        let config = config(&format!("{SOURCE}      password: {password}\n"));
        assert_eq!(
            config.first_source().postgres().unwrap().connection.password,
            Some(Secret(password.into()))
        );
        let aliased =
            format!("\u{feff}# é\r\nmetadata: [&p {password} ]\r\n{SOURCE}      password: *p # é\n");
        assert_eq!(self::config(&aliased), config);
    }
}

#[test]
fn both_configs_can_come_from_the_environment() {
    let (service, sync) = (BASE64_STANDARD.encode(SOURCE), BASE64_STANDARD.encode("streams: {}"));
    let wrapped = format!("{}\n{}\n", &service[..20], &service[20..]);
    let environment =
        environment(&[("POWERSYNC_CONFIG_B64", &wrapped), ("POWERSYNC_SYNC_CONFIG_B64", &sync)]);
    let config = load(None, &environment).unwrap().config;
    assert_eq!(
        (
            &*config.first_source().postgres().unwrap().connection.host,
            &*config.sync_config.as_ref().unwrap().text
        ),
        ("db", "streams: {}")
    );
}

#[test]
fn an_unknown_key_gets_a_notice_and_changes_nothing() {
    let extras = "_type: self-hosted\nlog_level: info\napi:\n  token: x\n  colour: [1]\n\
                  client_auth:\n  allow_local_jwks: true\n  supabase_url: x\n";
    assert_eq!(config(&format!("{SOURCE}{extras}")), config(SOURCE));
    let found = notices(&format!("{SOURCE}{extras}"));
    let expected = [
        "f:5:1: `log_level` has no effect: set `system.logging.level`",
        "f:7:3: unknown key `token` has no effect; did you mean `tokens`?",
        "f:8:3: unknown key `colour` has no effect; the keys here are tokens, support_tokens, read_only_tokens, parameters",
        "f:10:3: `allow_local_jwks` has no effect",
        "f:11:3: unknown key `supabase_url` has no effect",
    ];
    assert_eq!(found.len(), expected.len(), "{found:#?}");
    assert!(found.iter().zip(expected).all(|(found, expected)| found.starts_with(expected)), "{found:#?}");
}

#[test]
fn a_slip_in_a_key_that_guards_access_is_an_error() {
    for (extra, expected) in [
        ("client_auth: {issuers: [x]}", "did you mean `issuer`?"),
        ("issuer: x", "`issuer` belongs in `client_auth`"),
        ("      ssl_mode: disable", "f:4:7: unknown key `ssl_mode`; did you mean `sslmode`?"),
        ("      publicaton: p", "did you mean `publication`?"),
        ("TLS: {}", "did you mean `tls`?"),
        ("clientAuth: {}", "did you mean `client_auth`?"),
        ("client_auth: {block_local_jwk: true}", "did you mean `block_local_jwks`?"),
        ("client_auth: {jwks-reject-ranges: [local]}", "did you mean `jwks_reject_ip_ranges`?"),
        ("client_auth: {audiance: [a]}", "did you mean `audience`?"),
        ("client_auth: {jwks: {keys: [{algo: HS256}]}}", "did you mean `alg`?"),
        ("client_auth:\nblock_local_jwks: true", "belongs in `client_auth`"),
        ("  publication: p", "belongs in the entry of `replication.connections`"),
        ("client_auth: {block_local_jwks:true}", "write `block_local_jwks: VALUE`"),
    ] {
        let message = errors(&format!("{SOURCE}{extra}\n"));
        assert!(message.contains(expected), "{extra}: {message}");
    }
}

#[test]
fn characters_from_pasted_text_are_named() {
    for (extra, expected) in [
        ("port:\u{a0}80\napi:", "f:4:6: this line has a no-break space (U+00A0)"),
        ("api:\n\u{a0}\u{a0}tokens: [a]", "U+00A0"),
        ("\u{200b}port: 80", "U+200B"),
        ("client_auth: {audience: [“app”]}", "curly quotes"),
    ] {
        let message = errors(&format!("{SOURCE}{extra}\n"));
        assert!(message.contains(expected), "{extra}: {message}");
    }
}

#[test]
fn the_cloud_form_loads_with_the_sync_config_beside_it() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("sync-config.yaml"), "streams: {}").unwrap();
    let text = format!(
        "_type: cloud\nname: Fieldline\nregion: eu\n{SOURCE}      password: {{secret: !env DATABASE_PASSWORD}}\n\
         client_auth:\n  additional_audiences: [app]\n  allow_temporary_tokens: true\n  \
         jwks: {{keys: [{{kty: oct, k: {{secret: c2VjcmV0}}}}]}}\n"
    );
    let loaded = parse(&text, "f", folder.path(), &environment(&[("DATABASE_PASSWORD", "p")])).unwrap();
    let Config { connections, client_auth, sync_config, .. } = loaded.config;
    let source = &connections[0].source;
    assert_eq!(
        (source.postgres().unwrap().connection.clone().password, &*sync_config.unwrap().text),
        (Some("p".into()), "streams: {}")
    );
    assert_eq!(client_auth.audience, ["app"]);
    assert!(client_auth.keys[0].0.contains(r#""k":"c2VjcmV0""#));
    assert!(loaded.notices.iter().any(|notice| notice.message.contains("instance's URL")));
}

#[test]
fn a_uri_brings_its_hosts_and_files_but_cannot_turn_verification_off() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("ca.pem"), "PEM").unwrap();
    let text = SOURCE.replace("db/main", "a,b:6/main?sslrootcert=ca.pem&sslmode=require&connect_timeout=3");
    let loaded = parse(&text, "f", folder.path(), &Environment::new()).unwrap();
    let source = &loaded.config.first_source().postgres().unwrap().connection;
    assert_eq!((&*source.host, &*source.other_hosts[0].name, source.other_hosts[0].port), ("a", "b", 6));
    assert_eq!((source.ca_pem.as_deref(), source.connect_timeout.as_secs()), (Some("PEM"), 3));
    assert_eq!(source.ssl_mode, SslMode::VerifyFull);
    assert!(loaded.notices.iter().any(|notice| notice.message.starts_with("`sslmode` in the Postgres URI")));
}

#[test]
fn wrong_shapes_slips_and_notices_come_in_one_run() {
    let text = format!(
        "{SOURCE}      password: [a]\nsystem: loud\nclient_auth: {{audiance: a}}\nport: x\ncolour: 1\n"
    );
    let invalid = parse(&text, "f", Path::new(""), &Environment::new()).unwrap_err();
    let lines = |found: &[Diagnostic]| found.iter().map(|it| it.position.unwrap().0).collect::<Vec<_>>();
    assert_eq!((lines(&invalid.errors), lines(&invalid.notices)), (vec![4, 5, 6, 7], vec![8]));
}

#[test]
fn every_bad_value_is_reported_in_one_run() {
    let text =
        format!("{SOURCE}      sslmode: maybe\nport: 70000\napi:\n  tokens: [!env PS_NO, !env HOME, '']\n");
    let expected = [
        r#"f:4:16: unknown sslmode "maybe"; use verify-full, verify-ca, require, prefer or disable"#,
        "f:5:7: expected a whole number from 0 to 65535, not `70000`",
        "f:7:17: the environment variable PS_NO is not set",
        "f:7:29: `!env` reads only variables that start with PS_, not `HOME`",
        "f:7:35: an admin token cannot be empty",
    ];
    assert_eq!(errors(&text), expected.join("\n"));
}

#[test]
fn a_source_that_cannot_be_used_is_refused_without_showing_its_password() {
    for (text, expected) in [
        (SOURCE.replace("uri: ", "uri:"), "f:3:7: expected `key: value` pairs here"),
        (SOURCE.replace("- ", ""), "f:3:5: expected a list here"),
        (format!("```yaml\n{SOURCE}```\n"), "code fence"),
        (String::new(), "must list the source database"),
        (SOURCE.replace("app@", "app:sec/ret@"), "invalid Postgres URI"),
        (SOURCE.replace("@db", "@"), "for a Unix socket"),
        (format!("{SOURCE}      password: {{secret_ref: x}}\n"), "!env PS_NAME"),
        (SOURCE.replace("uri:", "hostname:"), "the source needs `uri`"),
        (format!("{SOURCE}      type: mssql\n"), "must be `postgresql`"),
        (format!("{SOURCE}      sslmode: verify-ca\n"), "needs `cacert`"),
        (format!("{SOURCE}    - uri: postgres://a:secret@b/c\n"), "two connections have the id `default`"),
        (format!("{SOURCE}      password: [secret\n"), "f:"),
    ] {
        let message = errors(&text);
        assert!(
            message.contains(expected)
                && !message.replace("`secret", "").replace("a secret", "").contains("ret"),
            "{message}"
        );
    }
}

#[test]
fn an_oversized_file_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{SOURCE}#{}", " ".repeat(5 << 20))).unwrap();
    let error = load(Some(file.path()), &Environment::new()).unwrap_err();
    assert!(error.to_string().ends_with("larger than 4 MiB"), "{error}");
}

#[test]
fn a_secret_can_come_from_a_file_as_editors_save_it() {
    let folder = tempfile::tempdir().unwrap();
    let text = format!("{SOURCE}      password: !file password\n");
    let read = || parse(&text, "f", folder.path(), &Environment::new());
    assert!(read().unwrap_err().to_string().contains("f:4:23: cannot read"));
    for saved in [" p w", " p w\n", "\u{feff} p w\r\n"] {
        std::fs::write(folder.path().join("password"), saved).unwrap();
        assert_eq!(
            read().unwrap().config.first_source().postgres().unwrap().connection.password,
            Some(Secret(" p w".into()))
        );
    }
}

#[test]
fn a_token_cannot_be_both_full_and_read_only() {
    let api = |reader| format!("{SOURCE}api: {{tokens: [a], read_only_tokens: [{reader}]}}");
    assert_eq!(config(&api("b")).admin_tokens.read_only, [Secret("b".into())]);
    assert!(errors(&api("a")).contains("not read-only"));
}

#[test]
fn the_name_of_a_secret_is_never_taken_for_the_secret() {
    for (slip, error) in [
        ("api: {tokens: !file [secrets/admin-token]}", "`!file` applies to a single value"),
        ("api:\n  tokens: !env\n    - PS_ADMIN_TOKEN", "`!env` applies to a single value"),
        ("api: !env {tokens: [PS_ADMIN_TOKEN]}", "`!env` applies to a single value"),
        ("client_auth: {supabase_jwt_secret: !env {secret: PS_SECRET}}", "`!env` applies to a single value"),
        ("client_auth: {supabase_jwt_secret: '!env PS_SECRET'}", "with no quotes"),
        ("client_auth: {supabase_jwt_secret: '${PS_SECRET}'}", "with no quotes"),
    ] {
        assert!(errors(&format!("{SOURCE}{slip}")).contains(error), "{slip}");
    }
}

#[test]
fn a_key_that_is_given_in_place_of_its_path_is_not_shown() {
    let (folder, key) = (tempfile::tempdir().unwrap(), "-----BEGIN PRIVATE KEY-----\nhunter2\n");
    std::fs::write(folder.path().join("key"), key).unwrap();
    for given in ["!file key", "!env PS_KEY", &format!("{key:?}")] {
        let text = format!("{SOURCE}tls: {{certificate_file: key, private_key_file: {given}}}");
        let error =
            parse(&text, "f", folder.path(), &environment(&[("PS_KEY", key)])).unwrap_err().to_string();
        assert!(error.contains("takes") && !error.contains("hunter2"), "{error}");
    }
}

#[test]
fn an_archive_needs_a_url_that_names_a_place_and_holds_no_secret() {
    for url in ["s3://bucket/a/b", "gs://bucket", "az://container/a", "file:///mnt/archive"] {
        let archive = config(&format!("{SOURCE}archive: {{url: '{url}/'}}")).archive.unwrap();
        assert_eq!((&*archive.url, archive.max_wal_bytes), (url, 1 << 30));
    }
    for url in
        ["bucket", "https://host/a", "s3:///a", "file://a/b", "s3://key:hunter2@bucket", "az://a?sig=hunter2"]
    {
        assert!(!errors(&format!("{SOURCE}archive: {{url: '{url}'}}")).contains("hunter2"));
    }
    assert!(errors(&format!("{SOURCE}archive: {{max_wal_mb: 1}}")).contains("needs a `url`"));
    assert!(errors(&format!("{SOURCE}archive: {{url: ''}}")).contains("url"));
}

#[test]
fn a_mysql_source_takes_powersyncs_keys() {
    let source = |keys: &str| {
        let entry =
            "replication:\n  connections:\n    - type: mysql\n      uri: mysql://app:p%40ss@db/shop\n";
        match config(&format!("{entry}{keys}")).first_source().clone() {
            bucketsync_config::Source::MySql(options) => options,
            other => panic!("{other:?}"),
        }
    };
    let plain = source("      server_id: 7\n      binlog_queue_memory_limit: 50\n");
    assert_eq!(
        (plain.label(), &*plain.password.0, plain.tls.mode),
        ("db:3306/shop".into(), "p@ss", SslMode::VerifyFull)
    );
    for key in ["hostname: localhost", "hostname: 127.0.0.1", "sslmode: prefer"] {
        assert_eq!(source(&format!("      {key}\n")).tls.mode, SslMode::Prefer, "{key}");
    }
    assert!(!plain.is_record_optional && !plain.app_writes_here);
    assert!(source("      record: optional\n").is_record_optional);
    assert!(source("      app_writes_here: true\n").app_writes_here);
    let verified = source("      port: 3307\n      cacert: PEM\n");
    assert_eq!((verified.port, verified.tls.mode), (3307, SslMode::VerifyCa));
    assert_eq!(source("      cacert: PEM\n      tls_servername: x\n").tls.mode, SslMode::VerifyFull);
}

#[test]
fn a_mysql_uri_that_asks_for_tls_gets_it() {
    let source = |query: &str| {
        format!("replication:\n  connections:\n    - {{type: mysql, uri: 'mysql://app@db/shop?{query}'}}\n")
    };
    for (query, mode) in [
        ("ssl-mode=REQUIRED", SslMode::Require),
        ("sslMode=VERIFY_IDENTITY", SslMode::VerifyFull),
        ("sslmode=verify-full", SslMode::VerifyFull),
    ] {
        let bucketsync_config::Source::MySql(options) = config(&source(query)).first_source().clone() else {
            panic!()
        };
        assert_eq!(options.tls.mode, mode, "{query}");
    }
    assert!(errors(&source("ssl_mode=VERIFY_CA")).contains("needs `cacert`"));
    assert!(errors(&source("ssl-mode=yes")).contains("must be VERIFY_IDENTITY"));
}

#[test]
fn a_mongodb_source_takes_powersyncs_keys_and_notes_those_of_postgres() {
    let source = |keys: &str| format!("replication:\n  connections:\n    - {{type: mongodb, {keys}}}\n");
    let text =
        source("uri: 'mongodb://db', database: app, username: u, password: hunter2, post_images: read_only");
    let loaded = format!("{:?}", config(&text));
    assert!(
        loaded.contains("mongodb://db:27017/app with post-images ReadOnly") && !loaded.contains("hunter2")
    );
    assert!(notices(&text).is_empty());
    assert!(notices(&source("uri: 'mongodb://db/app', sslmode: verify-full"))[0].contains("tls=true"));
    assert!(errors(&source("database: app")).contains("needs `uri`"));
    assert!(errors(&source("uri: 'mongodb://db/app', post_images: on")).contains("auto_configure"));
}

#[test]
fn several_connections_have_ids_and_tags() {
    let with = |entry: &str| format!("{SOURCE}    - {{{entry}}}\n");
    let read = config(&with("id: b, tag: [directory, default], type: mysql, uri: 'mysql://app@db/main'"));
    let expected = [("default", vec!["default"]), ("b", vec!["default", "directory"])];
    assert_eq!(read.layout(), bucketsync_model::Layout::new(expected));
    assert!(matches!(read.connections[1].source, bucketsync_config::Source::MySql(_)));
    for (entry, said) in [
        ("id: b, uri: 'postgres://other@db/main'", "`b` and `default` are the same database"),
        ("id: b, tag: a.b, uri: 'postgres://app@db/b'", "`tag` takes 1 to 64 letters"),
        ("id: '', uri: 'postgres://app@db/b'", "`id` takes 1 to 64 letters"),
        ("id: b, tag: [], uri: 'postgres://app@db/b'", "`tag` lists no tag"),
        ("id: b", "the source needs `uri`"),
    ] {
        assert!(errors(&with(entry)).contains(said), "{entry}");
    }
    let many = (0..256).map(|nth| format!("    - {{id: s{nth}, uri: 'postgres://app@db/{nth}'}}\n"));
    assert!(errors(&(SOURCE.to_owned() + &many.collect::<String>())).contains("at most 256"));
    // A lone connection may keep whatever it had in PowerSync's file.
    assert_eq!(config(&format!("{SOURCE}      id: my db\n")).connections[0].id, "my db");
}
