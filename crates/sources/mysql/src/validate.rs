//! Checks the server and the login, and gives the statement that mends each fault.

use bucketsync_source_api::{Finding, Severity, Wanted};

use crate::catalog::{Reading, account, quoted};
use crate::gtid::GtidSet;
use crate::record::RecordTable;
use crate::server::{DURABLE, Server};
use crate::wire::{code, identifier};
use crate::{ConnectOptions, Error, Result, topology};

const DAY: u64 = 86_400;
const GTID_FIX: &str = "SET PERSIST enforce_gtid_consistency = ON; SET GLOBAL gtid_mode = OFF_PERMISSIVE; \
                        SET GLOBAL gtid_mode = ON_PERMISSIVE; SET PERSIST gtid_mode = ON";

fn finding(severity: Severity, problem: impl Into<String>, fix: impl Into<String>) -> Finding {
    Finding { severity, table: None, problem: problem.into(), fix: fix.into() }
}

/// It asks the server nothing, so every connection is checked.
pub fn settings(server: &Server) -> Vec<Finding> {
    use Severity::{Error, Warning};
    let persist = |name: &str, value: &str| format!("SET PERSIST {name} = {value}");
    let mut findings = Vec::new();
    let mut expect = |severity, name: &str, value: &str, effect: &str, fix: Option<&str>| {
        let found = server.setting(name);
        if found != value {
            let fix =
                fix.map_or_else(|| persist(name, if value.is_empty() { "''" } else { value }), str::to_owned);
            findings.push(finding(severity, format!("{name} is {found}, so {effect}"), fix));
        }
    };
    let restart = |option: &str| format!("start the server with {option}");
    expect(Error, "log_bin", "ON", "there are no changes to read", Some(&restart("--log-bin")));
    expect(Error, "gtid_mode", "ON", "transactions have no ids to resume from", Some(GTID_FIX));
    expect(Error, "binlog_format", "ROW", "the binlog has statements in place of rows", None);
    expect(Error, "binlog_order_commits", "ON", "a copy may not fit the binlog's order", None);
    if server.setting("log_bin") == "ON" {
        let name = if server.setting("log_replica_updates").is_empty() {
            "log_slave_updates"
        } else {
            "log_replica_updates"
        };
        let severity = if server.setting("read_only") == "ON" { Error } else { Warning };
        let fix = restart(&format!("--{}", name.replace('_', "-")));
        expect(severity, name, "ON", "what this server gets as a replica is not in its binlog", Some(&fix));
    }
    let fetched = "tablets wait while changed rows are fetched";
    expect(Warning, "binlog_row_image", "FULL", fetched, None);
    expect(Warning, "binlog_row_value_options", "", fetched, None);
    let lost =
        "the binlog can come to differ from the tables, and tablets wait for a comparison after each restart";
    for (name, value) in DURABLE {
        expect(Warning, name, value, lost, None);
    }
    if server.setting("binlog_expire_logs_seconds").parse().is_ok_and(|seconds| (1..DAY).contains(&seconds)) {
        let problem =
            "binlogs expire within a day, so every table is compared with the source after a longer outage";
        findings.push(finding(
            Warning,
            problem,
            persist("binlog_expire_logs_seconds", &(7 * DAY).to_string()),
        ));
    }
    findings
}

/// Fails with the first error among these.
pub fn refuse(findings: Vec<Finding>) -> Result<()> {
    let error = findings.into_iter().find(|it| it.severity == Severity::Error);
    error.map_or(Ok(()), |it| Err(Error::Lasting(it.to_string())))
}

/// The errors that keep a leader from following this server, beyond its [`settings`]. Other commands may still use it.
pub async fn unfit_to_follow(server: &mut Server, options: &ConnectOptions) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    if server.log_status().await?.is_filtered {
        let problem = "the binlog is filtered by database, so it lacks each TRUNCATE or RENAME that a session in another \
                       database runs";
        let fix = "remove binlog-do-db and binlog-ignore-db from the server's options, and restart it";
        findings.push(finding(Severity::Error, problem, fix));
    }
    if !options.is_record_optional
        && RecordTable::find(&mut server.client, &options.database).await?.is_none()
    {
        let problem = "the login has no table for bucketsync's record, so nodes with old or empty disks would forget \
                       deploys and revoked devices. To accept that risk, set `record: optional` on the connection";
        let account = account(server.client.query_one("SELECT CURRENT_USER()").await?.text(0));
        findings.push(finding(Severity::Error, problem, RecordTable::setup(&options.database, &account)));
    }
    Ok(findings)
}

pub async fn check(options: &ConnectOptions, wanted: &Wanted) -> Result<Vec<Finding>> {
    let mut server = Server::connect(options).await?;
    let mut findings = settings(&server);
    let account = account(server.client.query_one("SELECT CURRENT_USER()").await?.text(0));
    // A limit of 0 would list every event of the oldest binlog.
    for (privilege, probe) in
        [("REPLICATION CLIENT", "SHOW BINARY LOGS"), ("REPLICATION SLAVE", "SHOW BINLOG EVENTS LIMIT 1")]
    {
        if server.client.try_query(probe).await?.is_err_and(|refusal| refusal.code == code::PRIVILEGE_DENIED)
        {
            let fix = format!("GRANT {privilege} ON *.* TO {account}");
            findings.push(finding(
                Severity::Error,
                format!("the login lacks the privilege {privilege}"),
                fix,
            ));
        }
    }
    let database = identifier(&options.database);
    if let Err(refusal) = server.client.try_query(&format!("SHOW TABLES FROM {database} LIKE ''")).await? {
        let fix = match refusal.code {
            code::DATABASE_DENIED => format!("GRANT SELECT ON {database}.* TO {account}"),
            _ => "set `database` to one that exists".into(),
        };
        findings.push(finding(Severity::Error, format!("the database cannot be read: {refusal}"), fix));
    }
    if findings.iter().any(|it| it.severity == Severity::Error) {
        return Ok(findings);
    }
    findings.extend(unfit_to_follow(&mut server, options).await?);
    findings.extend(topology::why_not_primary(&mut server, options).await?);
    if server.setting("read_only") == "OFF"
        && let Some(table) = RecordTable::find(&mut server.client, &options.database).await?
        && !table.is_writable(&mut server.client).await?
    {
        let setup = RecordTable::setup(&options.database, &account);
        let grant = setup.rsplit("; ").next().unwrap_or(&setup);
        findings.push(finding(Severity::Error, "the login cannot write bucketsync's record", grant));
    }
    // The catalog hides the columns that a login may not read, and so cannot show that the last ones are missing.
    let reading = Reading::take(&mut server, wanted, &GtidSet::default()).await?;
    for name in reading.tables.values().filter(|table| table.problem.is_none()).map(|table| &table.name) {
        if server.client.try_query(&format!("SELECT * FROM {} LIMIT 0", quoted(name))).await?.is_err() {
            let fix = format!("GRANT SELECT ON {} TO {account}", quoted(name));
            let found = finding(Severity::Error, format!("the login cannot read all of {name}"), fix);
            findings.push(Finding { table: Some(name.clone()), ..found });
        }
    }
    Ok(findings)
}
