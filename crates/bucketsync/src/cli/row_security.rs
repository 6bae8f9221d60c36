//! `bucketsync validate --against-rls`.

use anyhow::{Context, Result, ensure};
use bucketsync_config::{Config, Postgres};
use bucketsync_ingest::{Exposure, SAMPLED_TABLETS, compare_with_row_security};
use bucketsync_postgres::Source;
use bucketsync_rules::{Asker, Diagnostic, JsonObject, Plan, Severity};
use clap::Args;
use itertools::Itertools;
use serde_json::Value;

use super::explain::subscription;
use super::{json_object, output};
use crate::sources;

const SUPABASE_USERS: &str = "SELECT id AS sub, email, raw_app_meta_data AS app_metadata, raw_user_meta_data AS user_metadata FROM auth.users";

#[derive(Args)]
#[command(next_help_heading = "Row-level security")]
pub struct RowSecurity {
    /// Fail if the sync config gives a user a row that Postgres's policies would keep from them
    #[arg(long)]
    pub against_rls: bool,
    /// The role that the app's users have in Postgres
    #[arg(long, default_value = "authenticated", requires = "against_rls")]
    role: String,
    /// The `sub` of a user to compare; may be repeated
    #[arg(long, requires = "against_rls")]
    user: Vec<String>,
    /// A query for users to sample, whose columns are their claims, `sub` among them [default: Supabase's auth.users]
    #[arg(long, value_name = "SQL", requires = "against_rls")]
    users_from: Option<String>,
    /// How many users to sample
    #[arg(long, value_name = "N", default_value_t = 20, requires = "against_rls")]
    sample: usize,
    /// Further claims that all of their tokens have
    #[arg(long, value_name = "JSON", value_parser = json_object, requires = "against_rls")]
    claims: Option<JsonObject>,
    /// The app's connection parameters
    #[arg(long, value_name = "JSON", value_parser = json_object, requires = "against_rls")]
    parameters: Option<JsonObject>,
    /// A stream that they all subscribe to with parameters; may be repeated
    #[arg(long, value_name = "STREAM=JSON", value_parser = subscription, requires = "against_rls")]
    subscribe: Vec<(String, JsonObject)>,
}

impl RowSecurity {
    /// Gives what it found in the sync config, and a summary.
    pub async fn check(&self, config: &Config, plan: &Plan) -> Result<(Vec<Diagnostic>, String)> {
        let postgres = config.first_source().postgres().context("only Postgres has row-level security")?;
        let (role, users) = (&self.role, self.users(postgres, plan).await?);
        let now = jiff::Timestamp::now().as_microsecond();
        let report = compare_with_row_security(
            (&sources::open_all(config, None), &config.layout()),
            plan,
            role,
            &users,
            now,
        )
        .await?;
        ensure!(report.compared > 0, "the sync config gives these users no row, so nothing was compared");

        let by_line = plan.by_line()?;
        let places =
            by_line.definitions().iter().flat_map(|it| it.synced_queries()).map(|it| &it.table.place);
        let places = places.into_group_map_by(|place| place.line);
        let place = |line| places.get(&line).map(|places| places[0].clone()).unwrap_or_default();
        let exposures = report.exposures.iter().map(|((line, table), Exposure { rows, users: exposed, example })| Diagnostic {
            severity: Severity::Error,
            message: format!(
                "this query gives {} of {} users rows of {table} that Postgres keeps from them as {role} ({} in all): \
                 for example, {} gets the row with id {:?}",
                exposed.count_ones(),
                users.len(),
                output::count(*rows),
                users[example.0].claims["sub"],
                example.1,
            ),
            fix: format!("repeat the table's policies as conditions of the query, and check that {role} may SELECT from it"),
            place: place(*line),
        });
        let unchecked = report.unchecked.iter().map(|line| Diagnostic {
            severity: Severity::Warning,
            message:
                "this query gave none of the users a row, so it was not compared with row-level security"
                    .into(),
            fix: "use --user, --claims or --subscribe to make it give some".into(),
            place: place(*line),
        });
        let accepted = plan.accepted_warnings();
        let found = exposures.chain(unchecked.filter(|it| !accepted.covers(it.place.line, &it.message)));
        Ok((
            found.collect(),
            format!("compared {} rows of {} users", output::count(report.compared), users.len()),
        ))
    }

    async fn users(&self, postgres: &Postgres, plan: &Plan) -> Result<Vec<Asker>> {
        let mut users = self
            .user
            .iter()
            .map(|sub| JsonObject::from_iter([("sub".into(), sub.as_str().into())]))
            .collect_vec();
        if let Some(query) = self.users_from.as_deref().or(users.is_empty().then_some(SUPABASE_USERS)) {
            let sampled = Source::connect(&postgres.connection)
                .await?
                .sample(query, self.sample.min(SAMPLED_TABLETS + 1))
                .await;
            for row in sampled.context("cannot sample users; name them with --user, or give --users-from")? {
                users.push(serde_json::from_str(&row)?);
            }
        }
        ensure!(
            (1..=SAMPLED_TABLETS).contains(&users.len()),
            "there must be 1 to {SAMPLED_TABLETS} users to compare"
        );
        for (stream, _) in &self.subscribe {
            ensure!(plan.stream_names().any(|it| it == stream), "the sync config has no stream `{stream}`");
        }
        // Any user may subscribe to any stream.
        let subscriptions = plan
            .stream_names()
            .map(|name| (name.to_owned(), JsonObject::new()))
            .chain(self.subscribe.clone());
        let subscriptions =
            subscriptions.map(|(stream, parameters)| (stream, parameters, None)).collect_vec();
        let asker = |own: JsonObject| {
            let sub = match own
                .get("sub")
                .filter(|it| !it.is_null())
                .context("--users-from must give each user a column `sub`")?
            {
                Value::String(text) => text.clone(),
                other => other.to_string(),
            };
            let mut claims = JsonObject::from_iter([("role".into(), self.role.as_str().into())]);
            claims.extend(
                self.claims.clone().into_iter().flatten().chain(own).chain([("sub".into(), sub.into())]),
            );
            let parameters = self.parameters.clone().unwrap_or_default();
            Ok(Asker { claims, parameters, defaults: true, subscriptions: subscriptions.clone() })
        };
        users.into_iter().map(asker).collect()
    }
}
