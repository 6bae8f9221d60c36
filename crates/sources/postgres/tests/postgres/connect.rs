use std::time::Duration;

use bucketsync_postgres::*;
use bucketsync_testkit::{Certificates, Postgres, Proxy};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

/// Connects in both ways, which must agree, and returns the error.
async fn attempt(options: &ConnectOptions) -> Result<(), String> {
    let sql = Source::connect(options).await.map(drop).map_err(|error| error.to_string());
    let replication = Replication::connect(options, 1).await.map(drop).map_err(|error| error.to_string());
    assert_eq!(sql, replication);
    sql
}

async fn assert_refused(options: &ConnectOptions, wanted: &str) {
    let error = attempt(options).await.unwrap_err();
    assert!(error.contains(wanted), "{error}");
}

/// Overwrites a file in the server's data directory.
fn install(postgres: &Postgres, file: &str, contents: &str) {
    let store = format!("SELECT lo_from_bytea(0, '{contents}') AS object");
    postgres.sql(&format!("{store} \\gset\nSELECT lo_export(:object, '{file}')")).unwrap();
}

#[tokio::test]
async fn copies_and_streams_over_scram_and_tls() {
    let rows = "INSERT INTO t SELECT i, repeat('x', 300) FROM generate_series(1, 20000) i";
    let schema = format!("CREATE TABLE t (id int, v text); CREATE PUBLICATION powersync FOR TABLE t; {rows}");
    let db = Db::build(Postgres::builder().scram("p@ss/wörd:%").tls(), &schema).await;
    let snapshot = db.snapshot(2).await;
    db.sql(rows);
    assert_eq!(copy(&snapshot, &db.table("t").await).await.len(), 20_000);
    let mut stream = db.try_stream(snapshot.position()).await.unwrap();
    assert_eq!(changes(&db.drain(&mut stream).await).len(), 20_000);

    assert_refused(&ConnectOptions { password: Some("wrong".into()), ..db.options.clone() }, "password")
        .await;
    assert_refused(&ConnectOptions { password: None, ..db.options.clone() }, "none is set").await;
    assert_refused(&ConnectOptions { database: "nope".into(), ..db.options.clone() }, "does not exist").await;
}

#[tokio::test]
async fn each_ssl_mode_checks_what_libpq_checks() {
    let postgres = Postgres::builder().tls().start().unwrap();
    let ours = options_for(&postgres).ca_pem;
    let other = Some(Certificates::generate().unwrap().authority);
    for (ssl_mode, ca_pem, name, refusal) in [
        (SslMode::VerifyFull, &ours, "localhost", None),
        (SslMode::VerifyFull, &ours, "elsewhere.invalid", Some("tls_servername")),
        (SslMode::VerifyFull, &other, "localhost", Some("set cacert")),
        (SslMode::VerifyFull, &None, "localhost", Some("set cacert")),
        (SslMode::VerifyFull, &Some("junk".into()), "localhost", Some("invalid cacert")),
        (SslMode::VerifyCa, &ours, "elsewhere.invalid", None),
        (SslMode::VerifyCa, &other, "localhost", Some("set cacert")),
        (SslMode::VerifyCa, &None, "localhost", Some("needs cacert")),
        (SslMode::Require, &None, "elsewhere.invalid", None),
        (SslMode::Require, &other, "localhost", Some("set cacert")),
        (SslMode::Prefer, &None, "localhost", None),
        (SslMode::Disable, &None, "localhost", Some("no encryption")),
    ] {
        let (ca_pem, tls_server_name) = (ca_pem.clone(), Some(name.into()));
        let options = ConnectOptions { ssl_mode, ca_pem, tls_server_name, ..options_for(&postgres) };
        match refusal {
            None => attempt(&options).await.unwrap(),
            Some(wanted) => assert_refused(&options, wanted).await,
        }
    }
}

#[tokio::test]
async fn only_prefer_falls_back_to_plain_text() {
    let postgres = Postgres::start().unwrap();
    attempt(&ConnectOptions { ssl_mode: SslMode::Prefer, ..options_for(&postgres) }).await.unwrap();
    for ssl_mode in [SslMode::Require, SslMode::VerifyCa, SslMode::VerifyFull] {
        assert_refused(&ConnectOptions { ssl_mode, ..options_for(&postgres) }, "does not offer TLS").await;
    }
}

#[tokio::test]
async fn a_self_signed_authority_is_accepted_only_as_cacert_and_while_current() {
    let mut postgres = Postgres::builder().tls().start().unwrap();
    let unrelated = options_for(&postgres);
    for (last_year, is_current) in [(2999, true), (2001, false)] {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = params.self_signed(&key).unwrap().pem();
        install(&postgres, "server.crt", &certificate);
        install(&postgres, "server.key", &key.serialize_pem());
        postgres.restart().unwrap();

        assert_refused(&unrelated, "was rejected").await;
        let pinned = ConnectOptions { ca_pem: Some(certificate), ..unrelated.clone() };
        assert_eq!(attempt(&pinned).await.is_ok(), is_current);
    }
}

#[tokio::test]
async fn logs_in_by_certificate_md5_and_plain_password() {
    let mut postgres = Postgres::builder().tls().start().unwrap();
    let client = Certificates::generate().unwrap();
    install(&postgres, "clients.crt", &client.authority);
    let rules = "hostssl all localhost all cert\nhostssl all hashed all md5\nhostssl all plain all password";
    install(&postgres, "pg_hba.conf", &format!("{rules}\nhostssl all postgres all trust\n"));
    let roles = "ALTER SYSTEM SET ssl_ca_file = 'clients.crt'; SET password_encryption = md5;
                 CREATE USER localhost REPLICATION; CREATE USER hashed REPLICATION PASSWORD 'secret';
                 CREATE USER plain REPLICATION PASSWORD 'secret'";
    postgres.sql(roles).unwrap();
    postgres.restart().unwrap();

    let as_user = |user: &str| ConnectOptions { user: user.into(), ..options_for(&postgres) };
    for user in ["hashed", "plain"] {
        attempt(&ConnectOptions { password: Some("secret".into()), ..as_user(user) }).await.unwrap();
    }
    assert_refused(&as_user("localhost"), "client certificate").await;
    let (client_cert_pem, client_key_pem) = (Some(client.certificate), Some(client.key.into()));
    attempt(&ConnectOptions { client_cert_pem, client_key_pem, ..as_user("localhost") }).await.unwrap();
}

#[tokio::test]
async fn a_server_that_says_nothing_is_a_transient_error() {
    let postgres = Postgres::start().unwrap();
    let proxy = Proxy::start(postgres.address()).await.unwrap();
    let options = ConnectOptions { port: proxy.address().port(), ..options_for(&postgres) };
    let query_timeout = Duration::from_millis(200);
    let source = Source::connect(&ConnectOptions { query_timeout, ..options.clone() }).await.unwrap();
    proxy.stall(true);
    assert!(source.describe(PUBLICATION).await.unwrap_err().is_transient());
    assert_refused(&ConnectOptions { connect_timeout: query_timeout, ..options }, "no answer").await;
}

#[test]
fn uris_are_decoded_and_never_echoed() {
    let options =
        ConnectOptions::from_uri("postgres://a%40b:p%2Fw@[::1]:6543/d%20b?sslmode=disable").unwrap();
    assert_eq!(
        (&*options.user, &*options.host, options.port, &*options.database),
        ("a@b", "::1", 6543, "d b")
    );
    assert_eq!((&options.password, options.ssl_mode), (&Some("p/w".into()), SslMode::VerifyFull));
    assert!(!format!("{options:?}").contains("p/w"));
    assert_eq!(ConnectOptions::from_uri("postgresql://app@db").unwrap().database, "app");
    for bad in ["mysql://u:hunter2@db", "postgres://u:hunter2@db:port", "hunter2", "postgres:///hunter2"] {
        assert!(!ConnectOptions::from_uri(bad).unwrap_err().to_string().contains("hunter2"));
    }
}

#[tokio::test]
async fn a_pooler_that_rejects_the_session_is_named_as_one() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        let fields = b"SFATAL\0C08P01\0Munsupported startup parameter: options\0\0";
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut startup = vec![0; socket.read_u32().await.unwrap() as usize - 4];
            socket.read_exact(&mut startup).await.unwrap();
            let length = (4 + fields.len() as u32).to_be_bytes();
            socket.write_all(&[b"E", &length[..], fields].concat()).await.unwrap();
        }
    });
    let options =
        ConnectOptions { host: "127.0.0.1".into(), port, ssl_mode: SslMode::Disable, ..Default::default() };
    assert_refused(&options, "direct host and port").await;
}

#[tokio::test]
async fn logs_in_with_many_scram_iterations_and_a_password_that_is_normalised() {
    let postgres = Postgres::builder().scram("secret").start().unwrap();
    // Postgres before 16 has no scram_iterations, but takes a verifier with any count. This one is of "secret".
    let verifier = "SCRAM-SHA-256$600000:MDEyMzQ1Njc4OWFiY2RlZg==$\
                    8Fh/yX61I7R2oVnuR62/GUCzmHC7qYu1e65/fBPEBXs=:XViQffM5qOGaDxqWG8M4JJA7lNrPFqW4HSp7vo9NRRI=";
    postgres.sql(&format!("CREATE USER slow REPLICATION PASSWORD '{verifier}'")).unwrap();
    postgres.sql("CREATE USER wide REPLICATION PASSWORD 'Ⅸ\u{a0}é'").unwrap();
    for (user, password) in [("slow", "secret"), ("wide", "Ⅸ\u{a0}é")] {
        let options =
            ConnectOptions { user: user.into(), password: Some(password.into()), ..options_for(&postgres) };
        attempt(&options).await.unwrap();
        assert_refused(&ConnectOptions { password: Some("wrong".into()), ..options }, "password").await;
    }
}

#[tokio::test]
async fn channel_binding_and_require_auth_are_enforced() {
    let bound = |postgres: &Postgres| ConnectOptions {
        require_channel_binding: true,
        require_tls_1_3: true,
        ..options_for(postgres)
    };
    let mut encrypted = Postgres::builder().scram("secret").tls().start().unwrap();
    let plain = Postgres::builder().scram("secret").start().unwrap();
    assert_refused(&bound(&plain), "channel_binding").await;
    assert_refused(
        &ConnectOptions { auth_methods: vec![AuthMethod::Md5], ..options_for(&plain) },
        "require_auth",
    )
    .await;

    let options = bound(&encrypted);
    attempt(&options).await.unwrap();
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let certificate =
        rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap().self_signed(&key).unwrap().pem();
    install(&encrypted, "server.crt", &certificate);
    install(&encrypted, "server.key", &key.serialize_pem());
    encrypted.restart().unwrap();
    attempt(&ConnectOptions { ca_pem: Some(certificate), ..options }).await.unwrap();
}

#[tokio::test]
async fn copies_and_streams_over_a_unix_socket() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&folder, std::fs::Permissions::from_mode(0o777)).unwrap();
    let path = folder.path().to_str().unwrap();
    let schema =
        "CREATE TABLE t (id int); CREATE PUBLICATION powersync FOR TABLE t; INSERT INTO t VALUES (1)";
    let mut db = Db::build(Postgres::builder().setting("unix_socket_directories", path), schema).await;
    install(&db.postgres, "pg_hba.conf", "local all all trust\nhost all all 127.0.0.1/32 trust\n");
    db.postgres.restart().unwrap();
    db.options =
        ConnectOptions::from_uri(&format!("host={path} port={} user=postgres", db.postgres.port())).unwrap();
    db.source = Source::connect(&db.options).await.unwrap();

    let snapshot = db.snapshot(1).await;
    db.sql("INSERT INTO t VALUES (2)");
    assert_eq!(copy(&snapshot, &db.table("t").await).await, ["1"]);
    assert_eq!(
        changes(&db.drain(&mut db.try_stream(snapshot.position()).await.unwrap()).await),
        ["insert 2"]
    );
}

#[tokio::test]
async fn of_several_hosts_the_primary_is_used_and_followed_through_a_failover() {
    let mut primary = Postgres::start().unwrap();
    let standby = primary.standby().unwrap();
    let uri = format!("postgres://postgres@{},{}/postgres", standby.address(), primary.address());
    let options = ConnectOptions { ssl_mode: SslMode::Disable, ..ConnectOptions::from_uri(&uri).unwrap() };
    let write = async || Source::connect(&options).await?.emit_marker("test", b"").await;
    write().await.unwrap();

    primary.stop().unwrap();
    let error = write().await.unwrap_err();
    assert!(error.is_transient() && error.to_string().contains("it is a standby"), "{error}");
    standby.promote().unwrap();
    write().await.unwrap();
    assert_eq!(Replication::connect(&options, 1).await.unwrap().wal_id().timeline, 2);
}
