//! `bucketsync explain`.

use std::collections::BTreeSet;

use anyhow::Result;
use bucketsync_rules::JsonObject;
use clap::{ArgGroup, Args};

use super::client::Remote;
use super::json_object;
use super::output::{bytes, count, known, seconds, table, time};
use crate::admin::explain::{ExplainRequest, Explanation};

/// In each table. A user can have thousands of buckets, which would push the verdict off the screen.
const ROWS_SHOWN: usize = 8;

#[derive(Args)]
#[command(group = ArgGroup::new("subject").args(["user", "table"]).required(true).multiple(true))]
pub struct Explain {
    /// The `sub` of the user's token
    #[arg(long)]
    user: Option<String>,
    /// Other claims in the user's token [default: as on the user's real connections]
    #[arg(long, value_name = "JSON", value_parser = json_object, requires = "user")]
    claims: Option<JsonObject>,
    /// The app's connection parameters
    #[arg(long, value_name = "JSON", value_parser = json_object, requires = "user")]
    parameters: Option<JsonObject>,
    /// A stream that the app subscribes to; may be repeated
    #[arg(long, value_name = "STREAM[=JSON]", value_parser = subscription, requires = "user")]
    subscribe: Vec<(String, JsonObject)>,
    /// The row's table
    #[arg(long, requires = "key")]
    table: Option<String>,
    /// The row's primary key; repeat it for each column, in the order of the table's columns
    #[arg(long, requires = "table", allow_hyphen_values = true)]
    key: Vec<String>,
    /// List every bucket and connection, and not only the first few
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    remote: Remote,
}

pub fn subscription(text: &str) -> Result<(String, JsonObject), String> {
    let (stream, parameters) = text.split_once('=').unwrap_or((text, "{}"));
    Ok((stream.to_owned(), json_object(parameters)?))
}

impl Explain {
    pub async fn run(self) -> Result<()> {
        let request = ExplainRequest {
            user: self.user,
            claims: self.claims.unwrap_or_default(),
            parameters: self.parameters.unwrap_or_default(),
            subscriptions: self.subscribe,
            table: self.table,
            key: self.key,
        };
        let most = if self.all { usize::MAX } else { ROWS_SHOWN };
        self.remote.print(&self.remote.connect()?.post("explain", &request).await?, |it| describe(it, most))
    }
}

fn section<T, const N: usize>(
    title: &str,
    headings: [&str; N],
    (items, most): (&[T], usize),
    row: impl Fn(&T) -> [String; N],
) -> String {
    // A client's id or a row's may hold a line break.
    let rows = items.iter().take(most).map(|item| row(item).map(|cell| cell.replace('\n', "\\n")));
    match items.len() {
        0 => format!("{title}: none\n"),
        all if all <= most => format!("{title}\n{}", table(headings, rows)),
        all => format!(
            "{title}: {most} of {} (--all lists the rest)\n{}",
            count(all as u64),
            table(headings, rows)
        ),
    }
}

fn describe(Explanation { verdict, notes, buckets, connections, row }: &Explanation, most: usize) -> String {
    let verdict = verdict.iter().map(|verdict| format!("{}\n", verdict.text));
    let verdict: String = verdict.chain(notes.iter().map(|note| format!("- {note}\n"))).collect();
    let verdict = Some(verdict).filter(|text| !text.is_empty());
    let row = row.as_ref().map(|row| {
        section("The row's buckets", ["BUCKET", "TYPE", "ID", "LAST CHANGE"], (&row.buckets, most), |held| {
            [held.bucket.clone(), held.object_type.clone(), held.object_id.clone(), held.op.to_string()]
        })
    });
    let buckets = buckets.as_ref().map(|grants| {
        let headings = ["BUCKET", "ROWS", "SIZE", "PRIORITY", "GRANTED BY", "THROUGH LOOKUPS"];
        let buckets = section("The user's buckets", headings, (grants, most), |grant| {
            [
                grant.bucket.clone(),
                count(grant.live_rows.into()),
                bytes(grant.live_bytes),
                grant.priority.to_string(),
                format!("{}, line {}", grant.stream, grant.line),
                grant.through.join(", "),
            ]
        });
        let queries: BTreeSet<_> =
            grants.iter().take(most).map(|grant| (grant.line, on_one_line(&grant.query))).collect();
        queries.iter().fold(buckets, |text, (line, query)| format!("{text}  line {line}: {query}\n"))
    });
    let connections = connections.as_ref().map(|connections| {
        let headings =
            ["STARTED", "NODE", "CLIENT", "LASTED", "SENT", "CHECKPOINT", "SUBSCRIBED TO", "ENDED"];
        section("The user's recent connections", headings, (connections, most), |connection| {
            let ended = connection.ended.as_deref().unwrap_or("still open").replace('_', " ");
            [
                time(connection.started_unix_ms),
                connection.node.clone(),
                connection.client_id.clone(),
                seconds(connection.duration_ms as f64 / 1e3),
                bytes(connection.bytes_sent),
                known(connection.last_checkpoint, |checkpoint| checkpoint.to_string()),
                known(connection.request.as_ref(), |request| {
                    let streams: BTreeSet<_> =
                        request.subscriptions.iter().map(|(stream, ..)| &**stream).collect();
                    Vec::from_iter(request.defaults.then_some("defaults").into_iter().chain(streams))
                        .join(", ")
                }),
                connection.detail.as_ref().map_or(ended.clone(), |detail| format!("{ended}: {detail}")),
            ]
        })
    });
    [verdict, row, buckets, connections].into_iter().flatten().collect::<Vec<_>>().join("\n")
}

fn on_one_line(query: &str) -> String {
    query.lines().map(str::trim).collect::<Vec<_>>().join(" ")
}
