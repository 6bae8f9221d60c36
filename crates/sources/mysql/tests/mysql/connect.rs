//! Logging in, TLS, `validate`, and the control record.

use anyhow::Result;
use bucketsync_mysql::ConnectOptions;
use bucketsync_source_api::{Connector, ControlRecord, Error, ReaderLock, Severity};
use bucketsync_source_tls::{SslMode, TlsOptions};
use bucketsync_testkit::{Certificates, MySql, wait_for};
use itertools::Itertools;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::support::{Follower, options, wanted};

async fn connect(options: ConnectOptions) -> Result<(), Error> {
    bucketsync_mysql::MySql::new(options).connect().await.map(drop)
}

fn is_lasting(outcome: Result<(), Error>, part: &str) -> bool {
    matches!(outcome, Err(Error::Lasting(why)) if why.contains(part))
}

#[test]
fn a_uri_is_read_as_powersync_reads_it_and_no_error_shows_its_password() {
    let (options, ignored) =
        ConnectOptions::from_uri("mysql://a%40b:p%23w@[::1]/app?connectTimeout=1500&queueLimit=3").unwrap();
    assert_eq!(
        (&*options.user, &*options.password.0, options.label()),
        ("a@b", "p#w", "::1:3306/app".into())
    );
    assert_eq!((options.connect_timeout.as_millis(), ignored), (1500, vec!["queueLimit".into()]));
    for uri in
        ["mysql://u:hunter#2@h/app", "mysql://u:1/hunter2@h/app", "postgres://u:hunter2@h/app", "u:hunter2@h"]
    {
        assert!(!ConnectOptions::from_uri(uri).unwrap_err().contains("hunter"), "{uri}");
    }
}

#[tokio::test]
async fn other_products_are_refused_by_name() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let options = ConnectOptions::from_uri(&format!("mysql://u:p@{}/app", listener.local_addr()?)).unwrap().0;
    for (version, name) in [
        ("5.5.5-10.11.19-MariaDB", "MariaDB ("),
        ("8.0.11-TiDB-v7.5.0", "TiDB ("),
        ("5.7.44-log", "MySQL 5.7"),
    ] {
        let greeting =
            [b"\x0a", version.as_bytes(), b"\0\x01\0\0\0salt5678\0\0\x02\x2d\x02\0", &[0; 13]].concat();
        let serve = async {
            let (mut socket, _) = listener.accept().await?;
            socket.write_all(&[&[greeting.len() as u8, 0, 0, 0], &greeting[..]].concat()).await
        };
        let (served, outcome) = tokio::join!(serve, connect(options.clone()));
        served?;
        assert!(is_lasting(outcome, name), "{version}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn both_kinds_of_password_work_with_and_without_tls_on_mysql() -> Result<()> {
    let mysql = MySql::builder().version("8.0").start()?;
    mysql.sql("CREATE USER old IDENTIFIED WITH mysql_native_password BY 'é pw'; CREATE USER new IDENTIFIED BY 'é pw'")?;
    for (user, mode) in ["old", "new"].into_iter().cartesian_product([SslMode::Disable, SslMode::Require]) {
        // The server forgets that it has checked a password, so the first login is the long kind.
        mysql.sql("FLUSH PRIVILEGES")?;
        let tls = TlsOptions { mode, ..TlsOptions::default() };
        let right = ConnectOptions { user: user.into(), password: "é pw".into(), tls, ..options(&mysql) };
        assert!(is_lasting(
            connect(ConnectOptions { password: "wrong".into(), ..right.clone() }).await,
            "Access denied"
        ));
        connect(right.clone()).await?;
        connect(right).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn certificates_are_verified_as_the_mode_says_on_mysql() -> Result<()> {
    let mysql = MySql::builder().tls().start()?;
    let (own, other) = (mysql.certificates().unwrap(), Certificates::generate()?);
    let attempt = |mode, authority: &Certificates, name: &str, has_client_certificate: bool| {
        let tls = TlsOptions {
            mode,
            ca_pem: Some(authority.authority.clone()),
            server_name: Some(name.into()),
            client_cert_pem: has_client_certificate.then(|| own.certificate.clone()),
            client_key_pem: has_client_certificate.then(|| own.key.as_str().into()),
            ..TlsOptions::default()
        };
        connect(ConnectOptions { tls, ..options(&mysql) })
    };
    attempt(SslMode::VerifyFull, own, "localhost", false).await?;
    attempt(SslMode::VerifyCa, own, "elsewhere", false).await?;
    assert!(is_lasting(attempt(SslMode::VerifyFull, own, "elsewhere", false).await, "tls_servername"));
    assert!(is_lasting(attempt(SslMode::VerifyCa, &other, "localhost", false).await, "set cacert"));
    assert!(is_lasting(attempt(SslMode::Disable, own, "localhost", false).await, "insecure transport"));
    // A second attempt in the clear would get the answer above.
    assert!(is_lasting(attempt(SslMode::Prefer, own, "not a name", false).await, "TLS server name"));
    mysql.sql("ALTER USER sync REQUIRE X509")?;
    assert!(is_lasting(attempt(SslMode::VerifyCa, own, "localhost", false).await, "Access denied"));
    Ok(attempt(SslMode::VerifyCa, own, "localhost", true).await?)
}

async fn each_fix_that_is_printed_works(version: &'static str) -> Result<()> {
    let faults = [
        "--performance-schema=ON", // No fault, but `SET PERSIST` needs it.
        "--gtid-mode=OFF",
        "--enforce-gtid-consistency=OFF",
        "--binlog-format=MIXED",
        "--binlog-order-commits=OFF",
        "--binlog-row-image=MINIMAL",
        "--binlog-row-value-options=PARTIAL_JSON",
        "--binlog-expire-logs-seconds=60",
        "--innodb-flush-log-at-trx-commit=0",
    ];
    let mysql =
        faults.iter().fold(MySql::builder().version(version), |builder, it| builder.option(it)).start()?;
    mysql.add_record_table()?;
    mysql.sql(
        "REVOKE ALL PRIVILEGES, GRANT OPTION FROM sync; CREATE DATABASE other; CREATE TABLE other.parent (id int PRIMARY KEY);
         CREATE TABLE child (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES other.parent (id) ON DELETE CASCADE);
         CREATE TABLE keyless (n int, UNIQUE (n)); CREATE TABLE loose (id int PRIMARY KEY) ENGINE = MyISAM;
         CREATE TABLE swedish (id int PRIMARY KEY, v text) CHARACTER SET swe7; CREATE TABLE uniq (n int NOT NULL UNIQUE)",
    )?;
    let connector = bucketsync_mysql::MySql::new(options(&mysql));
    let wanted = wanted(&["child", "keyless", "loose", "swedish", "uniq", "absent"]);
    assert!(is_lasting(connector.connect().await.map(drop), "gtid_mode is OFF"));
    let mut fixed = 0;
    loop {
        let findings = connector.check(&wanted, None).await?;
        let mut fixes = findings.iter().map(|it| it.fix.clone()).collect_vec();
        if findings.iter().all(|it| it.severity == Severity::Warning) {
            fixes.extend(
                connector.connect().await?.describe(&wanted).await?.unusable.into_iter().map(|it| it.fix),
            );
        }
        if fixes.is_empty() {
            break;
        }
        fixed += fixes.len();
        assert!(fixed <= 16, "{fixes:?}");
        mysql.sql(&fixes.join(";"))?;
    }
    assert_eq!((fixed, connector.connect().await?.describe(&wanted).await?.tables.len()), (16, 5));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn each_fix_that_is_printed_works_on_mysql_8_0() -> Result<()> {
    each_fix_that_is_printed_works("8.0").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn each_fix_that_is_printed_works_on_mysql_9() -> Result<()> {
    each_fix_that_is_printed_works("9").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_table_whose_grant_is_revoked_is_not_taken_for_dropped_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql("CREATE TABLE t (id int PRIMARY KEY)")?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    follower.table("t").await?;
    mysql.sql("REVOKE SELECT ON app.* FROM sync")?;
    follower.events().await?;
    assert_eq!(follower.catalog().await?.unusable[0].fix, "GRANT SELECT ON `app`.`t` TO `sync`@`%`");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn the_record_changes_only_from_the_revision_that_was_read_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let connector = bucketsync_mysql::MySql::new(options(&mysql));
    assert!(!connector.connect().await?.keeps_record());
    mysql.add_record_table()?;
    let (connection, none) = (connector.connect().await?, ControlRecord::default());
    assert!(connection.keeps_record() && connection.update_record(&none, "a", json!("it's é")).await?);
    let first = connection.record().await?;
    assert!(
        !connection.update_record(&none, "a", json!(2)).await?
            && connection.update_record(&first, "b", json!(2)).await?
    );
    assert!(!connection.update_record(&first, "b", json!(3)).await?);
    assert_eq!(json!(connection.record().await?.fields), json!({ "a": "it's é", "b": 2 }));
    connection.drop_record().await?;
    assert_eq!(connection.record().await?.revision, 0);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn the_lock_keeps_out_other_clusters_and_passes_to_the_next_leader_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.add_record_table()?;
    let connector = bucketsync_mysql::MySql::new(options(&mysql));
    let (first, next, other) =
        (connector.connect().await?, connector.connect().await?, connector.connect().await?);
    assert_eq!(
        (first.lock(1, 1, false).await?, next.lock(1, 2, false).await?),
        (ReaderLock::Held, ReaderLock::Held)
    );
    assert!(matches!(other.lock(2, 1, false).await?, ReaderLock::Taken(_)));
    let holder = other.lock_holder().await?;
    drop(first);
    wait_for("a new holder", async || {
        other.lock_holder().await.ok()?.filter(|it| Some(it) != holder.as_ref())
    })
    .await?;
    drop(next);
    wait_for("the lock", async || other.lock(2, 1, false).await.ok().filter(|it| *it == ReaderLock::Held))
        .await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_check_does_not_read_the_binlog_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let (connector, mut costs) = (bucketsync_mysql::MySql::new(options(&mysql)), Vec::new());
    let sent = || -> Result<u64> {
        Ok(mysql
            .sql("SHOW GLOBAL STATUS LIKE 'Bytes_sent'")?
            .trim()
            .trim_start_matches("Bytes_sent|")
            .parse()?)
    };
    for sql in ["CREATE TABLE t (id int)", &"INSERT INTO t VALUES (1);".repeat(1000)] {
        mysql.sql(sql)?;
        let before = sent()?;
        connector.check(&wanted(&[]), None).await?;
        costs.push(sent()? - before);
    }
    assert!(costs[1] < costs[0] + 10_000, "{costs:?}");
    Ok(())
}
