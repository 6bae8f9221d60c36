//! The commands for the sync config: `deploy`, `rollback` and `config`.

use std::io::{IsTerminal, stderr, stdin};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bucketsync_ingest::{ConfigHistory, ConfigVersion, DeployReply, Preview};
use bucketsync_rules::{Plan, Revision};
use clap::Args;
use tokio::time::sleep;

use super::client::{Client, Remote};
use super::output::{POLL, Progress, count, known, print_verbatim, table, time};
use super::preview;
use crate::admin::DeployRequest;

/// How long a deploy may report one error before the command stops waiting for it.
const STUCK_LIMIT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Deploy {
    /// The sync config
    file: PathBuf,
    /// Accept tables and columns that do not exist yet, and return; the config becomes active once they do
    #[arg(long)]
    before_migration: bool,
    #[command(flatten)]
    rollout: Rollout,
}

impl Deploy {
    pub async fn run(self) -> Result<()> {
        let path = self.file.display().to_string();
        let config =
            bucketsync_config::read_text(&self.file).with_context(|| format!("cannot read {path}"))?;
        self.rollout
            .run(&path, DeployRequest { config, before_migration: self.before_migration, rollback: None })
            .await
    }
}

#[derive(Args)]
pub struct Rollback {
    /// A version that `config --history` lists [default: the one before the last deploy]
    #[arg(id = "to", value_name = "VERSION")]
    version: Option<u64>,
    #[command(flatten)]
    rollout: Rollout,
}

impl Rollback {
    pub async fn run(self) -> Result<()> {
        let history: ConfigHistory = self.rollout.remote.connect()?.get("config", &()).await?;
        let ConfigVersion { version, config, language_revision, is_unfinished, .. } = match self.version {
            Some(version) => find(&history, version)?,
            None if current(&history)?.is_last_deploy_undone => bail!(
                "the leader refused the last deploy and has already undone it; to go further back, name a version \
                 that `config --history` lists"
            ),
            None => history.previous().context("there is no earlier sync config to go back to")?,
        };
        let origin = format!("sync config {version}");
        // A leader of release 0.5.0 would give the text the source's meaning of NULL.
        let had_earlier_nulls =
            language_revision.and_then(Revision::numbered).is_some_and(|it| !it.has_source_nulls());
        ensure!(
            history.takes_rollbacks || !had_earlier_nulls,
            "the upgrade has to be finished first; or deploy the text of {origin} with `nulls: powersync` under `config`"
        );
        eprintln!("Going back to the text of {origin}.");
        let rollback = history.takes_rollbacks.then_some(*version);
        // One that never became active may have been waiting for its migration.
        let request = DeployRequest { config: config.clone(), before_migration: *is_unfinished, rollback };
        self.rollout.run(&origin, request).await
    }
}

#[derive(Args)]
struct Rollout {
    /// Change nothing, and show who would gain and lose rows, and what tablets would download
    #[arg(long)]
    dry_run: bool,
    /// On a terminal, do not look for rows that users would gain or lose, and do not ask
    #[arg(short, long)]
    yes: bool,
    /// Return once the deploy has started
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Rollout {
    /// `origin` names the config in messages.
    async fn run(self, origin: &str, request: DeployRequest) -> Result<()> {
        if let Err(errors) = Plan::check(&request.config) {
            bail!("nothing was deployed\n{}", errors.render(&request.config, origin, stderr().is_terminal()));
        }
        let client = self.remote.connect()?;
        let warn = |warnings: &[String]| warnings.iter().for_each(|warning| eprintln!("{origin}: {warning}"));
        if self.dry_run {
            let preview = dry_run(&client, &request).await?;
            warn(&preview.warnings);
            return self
                .remote
                .print(&preview, |it| format!("{}\nNothing was deployed.", preview::describe(it)));
        }
        let mut warned = Vec::new();
        if !self.yes && stdin().is_terminal() && stderr().is_terminal() {
            let preview = dry_run(&client, &request).await;
            let preview =
                preview.context("nothing was deployed, because the dry run failed (--yes skips it)")?;
            if preview.takes_rows_away || preview.gives_access {
                warn(&preview.warnings);
                warned = preview.warnings.clone();
                eprint!("{}\nDeploy it? [y/N] ", preview::describe(&preview));
                let answer = stdin().lines().next().transpose()?.unwrap_or_default();
                ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing was deployed");
            }
        }
        let reply: DeployReply = client.post("deploy", &request).await?;
        warn(&Vec::from_iter(reply.warnings.iter().filter(|it| !warned.contains(it)).cloned()));
        let no_wait = self.no_wait || request.before_migration;
        if !no_wait {
            await_version(&client, reply.version).await?;
        }
        // If Postgres and the disks are both restored, only the archive remembers the deploy.
        if client.status().await.is_ok_and(|status| status.has_archive()) {
            super::archive::sync(&client, "deploy").await;
        }
        self.remote.print(&reply, |DeployReply { version, started, .. }| match (started, no_wait) {
            (_, true) => format!("Sync config {version} is recorded; `status` shows its progress."),
            (true, false) => format!("Sync config {version} is active."),
            (false, false) => format!("Sync config {version} is active, and is the same as this file."),
        })
    }
}

async fn await_version(client: &Client, version: u64) -> Result<()> {
    let progress = Progress::start(format!("Deploying sync config {version}"));
    let mut well_at = Instant::now();
    loop {
        let status = client.status().await.context("the deploy carries on without this command")?;
        let source = status.source.unwrap_or_default();
        let active = status.own.figures.config_version;
        let newest = source.deploy.as_ref().map_or(active, |deploy| deploy.version);
        // The config is active before the buckets that it has taken over are repaired.
        let is_repairing = source.deploy.as_ref().is_some_and(|deploy| deploy.version == version);
        if active == version && !is_repairing {
            return Ok(());
        }
        ensure!(
            newest <= version,
            "sync config {newest} was deployed meanwhile, and replaced this one; the leader's log says if it was refused"
        );
        match source.deploy.and_then(|deploy| deploy.error).or(source.reading.stopped_because) {
            Some(why) if well_at.elapsed() > STUCK_LIMIT => {
                ensure!(
                    active != version,
                    "sync config {version} is active, but some tablets wait for its rows: {why}"
                );
                bail!("sync config {active} stays active until this is fixed, or another is deployed: {why}")
            }
            Some(_) => {}
            None => well_at = Instant::now(),
        }
        progress.show_copy(source.reading.copy.as_ref());
        sleep(POLL).await;
    }
}

async fn dry_run(client: &Client, request: &DeployRequest) -> Result<Preview> {
    let _progress = Progress::start("Comparing with the active config");
    client.post("deploy/dry-run", request).await
}

#[derive(Args)]
pub struct Config {
    /// A version that --history lists [default: the active one]
    #[arg(id = "which", value_name = "VERSION")]
    version: Option<u64>,
    /// List the last 20 versions
    #[arg(long, conflicts_with = "which")]
    history: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Config {
    pub async fn run(self) -> Result<()> {
        let history: ConfigHistory = self.remote.connect()?.get("config", &()).await?;
        if self.history {
            return self.remote.print(&history, describe_history);
        }
        let version = match self.version {
            Some(version) => version,
            None => current(&history)?.active.context("no sync config is active yet")?,
        };
        let found = find(&history, version)?;
        match self.remote.json {
            true => self.remote.print(found, |_| String::new()),
            false => print_verbatim(&found.config),
        }
    }
}

/// Fails if the history stops short of the last deploy.
fn current(history: &ConfigHistory) -> Result<&ConfigHistory> {
    match history.lost {
        None => Ok(history),
        Some(lost) => bail!(
            "these nodes have lost sync config {lost}, as after a restore; deploy it again, or name a version that \
             `config --history` lists"
        ),
    }
}

fn find(history: &ConfigHistory, version: u64) -> Result<&ConfigVersion> {
    history.get(version).with_context(|| format!("sync config {version} is not in `config --history`"))
}

fn describe_history(history: &ConfigHistory) -> String {
    let rows = history.versions.iter().map(|each| {
        let state = match each.standby_until_unix_ms {
            _ if history.active == Some(each.version) => "active".into(),
            _ if history.pending == Some(each.version) => "being deployed".into(),
            Some(until) => format!("on standby until {}", time(until)),
            None if each.is_unfinished => "never active".into(),
            None => "replaced".into(),
        };
        let first = history.versions.iter().rfind(|it| it.config == each.config && it.version < each.version);
        [
            each.version.to_string(),
            known(each.activated_unix_ms, time),
            count(each.config.lines().count() as u64),
            known(first, |first| first.version.to_string()),
            state,
        ]
    });
    table(["VERSION", "ACTIVE FROM", "LINES", "SAME AS", "STATE"], rows)
}
