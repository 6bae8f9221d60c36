//! Whether a server and a login are fit to sync from, with the `mongosh` statement that mends each fault.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_source_api::{Finding, Result, Severity, TableName, Wanted};
use mongodb::bson::doc;
use serde_json::json;

use crate::client::{Client, Failure};
use crate::control::{ACTIONS, Control, OWN_COLLECTION, POWERSYNC_COLLECTION};
use crate::privileges::{Privileges, User};
use crate::{ConnectOptions, PostImages, catalog};

/// Below this, a copy that is held up for a moment loses its snapshot.
const MIN_HISTORY_SECONDS: i32 = 30;

fn finding(severity: Severity, problem: impl Into<String>, fix: impl Into<String>) -> Finding {
    Finding { severity, table: None, problem: problem.into(), fix: fix.into() }
}

pub async fn check(options: &ConnectOptions, wanted: &Wanted) -> Result<Vec<Finding>> {
    let (client, hello) = Client::connect(options).await?;
    if let Some((problem, fix)) = hello.refusal {
        return Ok(vec![finding(Severity::Error, problem, fix)]);
    }
    let privileges = Privileges::of(&client).await?;
    let listing = doc! {"listCollections": 1, "nameOnly": true, "filter": {"name": OWN_COLLECTION}};
    if privileges.users.is_empty()
        && let Err(Failure { code: Some(Failure::UNAUTHORIZED), .. }) =
            client.run(&options.database, listing).await
    {
        return Ok(vec![finding(Severity::Error, "MongoDB wants a login", "set `username` and `password`")]);
    }
    let control = Control::find(client.clone(), &privileges).await?;
    let mut findings = check_grants(&control, &privileges, wanted);
    if findings.is_empty() {
        findings.extend(check_collections(&client, &privileges, wanted).await?);
    }
    if control.collection == POWERSYNC_COLLECTION {
        let problem = format!(
            "the cluster's record is kept in `{POWERSYNC_COLLECTION}`, which PowerSync Service empties when it starts"
        );
        let grant = grant(&privileges, &options.database, OWN_COLLECTION, &ACTIONS);
        let fix =
            format!("if both are to read this database, run this before bucketsync first starts: {grant}");
        findings.push(finding(Severity::Warning, problem, fix));
    }
    findings.extend(check_settings(&client).await);
    Ok(findings)
}

fn check_grants(control: &Control, privileges: &Privileges, wanted: &Wanted) -> Vec<Finding> {
    let own = &*control.client.options.database;
    let databases = BTreeSet::from_iter(catalog::databases(wanted).into_iter().chain([own]));
    let mut needs = vec![(own, control.collection, &ACTIONS[..])];
    let covering = BTreeSet::from_iter(databases.iter().map(|it| if it.ends_with('%') { "" } else { it }));
    needs.extend(covering.iter().map(|it| (*it, "", &["find", "changeStream", "listCollections"][..])));
    // One stream has to cover them all, to keep their order.
    needs.extend((covering.len() > 1 && !covering.contains("")).then_some((
        "",
        "",
        &["find", "changeStream"][..],
    )));
    let unmet = needs.into_iter().filter_map(|(database, collection, actions)| {
        let missing = Some(privileges.missing(database, collection, actions)).filter(|it| !it.is_empty())?;
        let resource = match (database, collection) {
            ("", _) => "every database, which queries of several databases need".into(),
            (_, "") => format!("the database `{database}`"),
            _ => format!("`{database}.{collection}`, where the cluster keeps its record"),
        };
        let problem = format!("the user lacks `{}` on {resource}", missing.join("`, `"));
        Some(finding(Severity::Error, problem, grant(privileges, database, collection, &missing)))
    });
    unmet.collect()
}

/// Makes a role for these privileges alone, and gives it to the user.
pub fn grant(privileges: &Privileges, database: &str, collection: &str, actions: &[&str]) -> String {
    let role = format!("bucketsync_{database}_{collection}_{}", actions.join("_"));
    let resource = json!({"db": database, "collection": collection});
    let created =
        json!({"role": role, "privileges": [{"resource": resource, "actions": actions}], "roles": []});
    let (user, home) = privileges.users.first().map_or(("USER", "admin"), |User { user, db }| (user, db));
    let (user, home, roles) = (json!(user), json!(home), json!([{"role": role, "db": "admin"}]));
    format!(
        "db.getSiblingDB(\"admin\").createRole({created}); db.getSiblingDB({home}).grantRolesToUser({user}, {roles})"
    )
}

async fn check_collections(
    client: &Arc<Client>,
    privileges: &Privileges,
    wanted: &Wanted,
) -> Result<Vec<Finding>> {
    let (listed, mut findings) = (catalog::list(client, wanted).await?, Vec::new());
    let mut warn = |name: &TableName, problem, fix| {
        findings.push(Finding { table: Some(name.clone()), ..finding(Severity::Warning, problem, fix) });
    };
    for name in &wanted.names {
        if !listed.contains_key(name) && catalog::name_problem(&name.schema, &name.name).is_none() {
            warn(
                name,
                format!("{name} does not exist yet, and is synced as empty"),
                "check its spelling".into(),
            );
        }
    }
    for (name, _) in listed.iter().filter(|(_, it)| it.kind == "collection" && !it.has_post_images) {
        let may_configure = privileges.missing(&name.schema, &name.name, &["collMod"]).is_empty();
        let fix = match client.options.post_images {
            PostImages::Off => continue,
            PostImages::AutoConfigure if may_configure => continue,
            PostImages::AutoConfigure => grant(privileges, &name.schema, "", &["collMod"]),
            PostImages::ReadOnly => format!(
                "db.getSiblingDB({}).runCommand({{\"collMod\":{},\"changeStreamPreAndPostImages\":{{\"enabled\":true}}}})",
                json!(name.schema),
                json!(name.name),
            ),
        };
        warn(name, format!("{name} has no post-images, so each updated document is looked up"), fix);
    }
    Ok(findings)
}

/// Only a user who may monitor the server can read these.
async fn check_settings(client: &Client) -> Vec<Finding> {
    let mut findings = Vec::new();
    let history = client.run("admin", doc! {"getParameter": 1, "minSnapshotHistoryWindowInSeconds": 1}).await;
    if let Ok(Ok(seconds @ ..MIN_HISTORY_SECONDS)) =
        history.map(|it| it.get_i32("minSnapshotHistoryWindowInSeconds"))
    {
        let fix =
            "on each member, db.adminCommand({\"setParameter\":1,\"minSnapshotHistoryWindowInSeconds\":300})";
        findings.push(finding(Severity::Warning, format!("snapshots last for only {seconds} seconds"), fix));
    }
    findings
}
