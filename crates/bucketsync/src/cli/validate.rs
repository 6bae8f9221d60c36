//! `bucketsync validate`: every problem that can be found before a node starts, each with its place and fix.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bucketsync_config::{self as config, Config, Invalid};
use bucketsync_ingest as ingest;
use bucketsync_rules::{Diagnostic, Plan, Severity};
use bucketsync_source_api::Severity as SourceSeverity;
use clap::Args;
use futures::future::join_all;
use serde::Serialize;

use super::row_security::RowSecurity;
use super::{ConfigFile, SyncFile, output};
use crate::node::settings;
use crate::sources;

const AUTH: &str = "client_auth";
const TLS: &str = "tls";
const ROW_SECURITY: &str = "row-level security";

#[derive(Args)]
pub struct Validate {
    /// A sync config to check in place of service.yaml's. Without --config, only this file is checked
    file: Option<PathBuf>,
    #[command(flatten)]
    config: ConfigFile,
    /// Do not connect to the source or the archive
    #[arg(long, conflicts_with = "against_rls")]
    offline: bool,
    /// Fail on warnings too
    #[arg(long)]
    deny_warnings: bool,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    row_security: RowSecurity,
}

#[derive(Serialize)]
struct Finding {
    /// `error`, `warning` or `notice`.
    severity: &'static str,
    /// A file, or `source`, which is followed by an id if there are several.
    origin: String,
    line: Option<u64>,
    message: String,
    fix: Option<String>,
    #[serde(skip)]
    rendered: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn plain(&mut self, severity: Severity, origin: &str, message: String, fix: Option<String>) {
        self.push(word(severity), origin, message, fix);
    }

    fn push(&mut self, severity: &'static str, origin: &str, message: String, fix: Option<String>) {
        let help = fix.as_ref().map_or(String::new(), |fix| format!("\n  = help: {fix}"));
        let rendered = format!("{severity}: {origin}: {message}{help}");
        self.0.push(Finding { severity, origin: origin.into(), line: None, message, fix, rendered });
    }

    fn in_service_config(&mut self, severity: &'static str, diagnostics: Vec<config::Diagnostic>) {
        self.0.extend(diagnostics.into_iter().map(|found| Finding {
            severity,
            rendered: format!("{severity}: {found}"),
            origin: found.origin,
            line: found.position.map(|(line, _)| line),
            message: found.message,
            fix: None,
        }));
    }

    fn of_source(&mut self, id: Option<&str>, file: Option<&SyncFile>, found: ingest::Finding) {
        let ingest::Finding { severity, place, problem, fix, is_missing_table } = found;
        // A running cluster waits for such a table, but here it is far more likely to be a misspelt one.
        let is_error = severity == SourceSeverity::Error || is_missing_table;
        let severity = if is_error { Severity::Error } else { Severity::Warning };
        match file.zip(place) {
            Some((file, place)) => {
                let message = id.map_or(String::new(), |id| format!("in source {id}, ")) + &problem;
                self.in_sync_config(file, Diagnostic { severity, message, fix, place })
            }
            None => self.plain(severity, &source_origin(id), problem, Some(fix)),
        }
    }

    fn in_sync_config(&mut self, file: &SyncFile, found: Diagnostic) {
        self.0.push(Finding {
            severity: word(found.severity),
            rendered: found.render(&file.text, &file.origin, false),
            origin: file.origin.clone(),
            line: Some(found.place.line as u64),
            message: found.message,
            fix: Some(found.fix),
        });
    }
}

impl Validate {
    pub async fn run(self) -> Result<()> {
        let mut findings = Findings::default();
        let checked = self.check(&mut findings).await?;
        let count = |severity| findings.0.iter().filter(|finding| finding.severity == severity).count();
        let (errors, warnings) = (count("error"), count("warning"));
        if self.json {
            output::print_json(&findings.0)?;
        } else {
            let mut parts: Vec<_> = findings.0.into_iter().map(|finding| finding.rendered).collect();
            parts.extend((errors == 0).then(|| format!("No errors in {}.", checked.join(", "))));
            output::print(parts.join("\n"))?;
        }
        ensure!(errors == 0, "found {errors} {}", if errors == 1 { "error" } else { "errors" });
        ensure!(
            warnings == 0 || !self.deny_warnings,
            "found {warnings} {}; one in the sync config can be accepted by a comment, `# accept-warning: SOME OF ITS WORDS`",
            if warnings == 1 { "warning" } else { "warnings" }
        );
        Ok(())
    }

    /// Returns the names of what it checked.
    async fn check(&self, findings: &mut Findings) -> Result<Vec<&'static str>> {
        let only_sync_config =
            self.file.is_some() && self.config.config.is_none() && !self.row_security.against_rls;
        let config = if only_sync_config { None } else { self.service_config(findings)? };
        let is_usable = !findings
            .0
            .iter()
            .any(|finding| finding.severity == "error" && ![AUTH, TLS].contains(&&*finding.origin));
        let file = match &self.file {
            Some(path) => Some(SyncFile::read(path)?),
            None => config.as_ref().and_then(SyncFile::named_by),
        };
        let compiled = file.as_ref().and_then(|file| {
            let plan = Plan::check_for(&file.text, &config.as_ref().map(Config::layout).unwrap_or_default());
            let found = plan.as_ref().map_or_else(|errors| errors.0.clone(), |plan| plan.warnings().to_vec());
            found.into_iter().for_each(|found| findings.in_sync_config(file, found));
            Some((file, plan.ok()?))
        });
        let source = config.as_ref().filter(|_| is_usable && !self.offline);
        if let Some(config) = source {
            check_sources(config, compiled.as_ref(), findings).await;
        }
        if let Some((config, (file, plan))) = source.zip(compiled.as_ref())
            && self.row_security.against_rls
        {
            match self.row_security.check(config, plan).await {
                Ok((found, summary)) => {
                    found.into_iter().for_each(|found| findings.in_sync_config(file, found));
                    findings.push("notice", ROW_SECURITY, summary, None);
                }
                Err(error) => findings.plain(Severity::Error, ROW_SECURITY, format!("{error:#}"), None),
            }
        }
        let archived = config.as_ref().filter(|config| config.archive.is_some());
        if let Some(config) = archived
            && let Err(error) = check_archive(config, source.is_some()).await
        {
            findings.plain(Severity::Error, "archive", format!("{error:#}"), None);
        }
        let parts = [
            ("the service config", config.is_some()),
            ("the sync config", file.is_some()),
            ("the source", source.is_some()),
            ("the archive", archived.and(source).is_some()),
        ];
        Ok(parts.into_iter().filter_map(|(name, checked)| checked.then_some(name)).collect())
    }

    /// As much of it as could be read, so that one run also reports what is wrong with the keys and the sync config.
    fn service_config(&self, findings: &mut Findings) -> Result<Option<Config>> {
        let (config, notices) = match self.config.load() {
            Ok(loaded) => (Some(loaded.config), loaded.notices),
            Err(error) => {
                let Invalid { errors, notices, partial } = error.downcast()?;
                findings.in_service_config("error", errors);
                (partial.map(|config| *config), notices)
            }
        };
        findings.in_service_config("notice", notices);
        if let Some(config) = &config {
            let auth = settings::auth(config);
            if let Err(error) = auth.check() {
                error.0.lines().for_each(|line| findings.plain(Severity::Error, AUTH, line.into(), None));
            }
            for weakness in settings::weak_secrets(config) {
                let fix = settings::HOW_TO_MAKE_A_SECRET;
                findings.plain(Severity::Error, "secrets", weakness, Some(fix.into()));
            }
            for warning in auth.secret_warnings() {
                findings.plain(Severity::Warning, "secrets", warning, None);
            }
            if let Some(Err(error)) = settings::tls(config).map(|tls| tls.check()) {
                findings.plain(Severity::Error, TLS, error.0, None);
            }
            if settings::tls(config).is_some_and(|tls| tls.has_rsa_key()) {
                let message = "the certificate has an RSA key, which adds 0.3 ms of CPU to each connection, or 1.8 ms at 4,096 bits; \
                               a tablet that reconnects otherwise costs about 0.6 ms";
                let fix = "get a certificate with an ECDSA P-256 key";
                findings.push("notice", TLS, message.to_owned(), Some(fix.into()));
            }
            if config.client_auth.supabase && auth.supabase_jwks_uri.is_none() && auth.jwks_uris.is_empty() {
                let message = "`supabase: true` finds no published keys, as the source is not a hosted Supabase project";
                let fix = "set `jwks_uri`, unless all tokens are signed with `supabase_jwt_secret`";
                findings.plain(Severity::Warning, AUTH, message.into(), Some(fix.into()));
            }
        }
        Ok(config)
    }
}

async fn check_archive(config: &Config, may_connect: bool) -> Result<()> {
    let archive = settings::archiving(config)?.context("there is none")?.archive;
    archive.check_environment()?;
    if may_connect {
        archive.head().await?.header?;
    }
    Ok(())
}

async fn check_sources(config: &Config, compiled: Option<&(&SyncFile, Plan)>, findings: &mut Findings) {
    let (layout, file) = (config.layout(), compiled.map(|(file, _)| *file));
    let checks = config.connections.iter().enumerate().map(async |(nth, connection)| {
        let plan = file
            .and_then(|it| Plan::compile_for(&it.text, &layout).ok())
            .map(|it| it.of_source(&layout, nth));
        let (id, mut findings) = ((!layout.is_single()).then_some(&*connection.id), Findings::default());
        let schema = check_source(&connection.source, id, file.zip(plan.as_ref()), &mut findings).await;
        if nth > 0 && schema.is_some() && sources::names_an_owner(&connection.source).await {
            let message =
                "it has the record that a cluster keeps in its first source, so it seems to be a copy";
            let fix = format!(
                "if it is new to the cluster, run `bucketsync adopt --yes --source {}` after the restart",
                connection.id
            );
            findings.push("notice", &source_origin(id), message.into(), Some(fix));
        }
        (findings, schema)
    });
    let (found, schemas): (Vec<_>, Vec<_>) = join_all(checks).await.into_iter().unzip();
    findings.0.extend(found.into_iter().flat_map(|it| it.0));
    if let Some((_, plan)) = compiled {
        let schemas = Vec::from_iter(schemas.iter().map(Option::as_ref));
        ingest::check_across(plan, &layout, &schemas)
            .into_iter()
            .for_each(|it| findings.of_source(None, file, it));
    }
}

/// `id` names the source if there are several.
async fn check_source(
    settings: &config::Source,
    id: Option<&str>,
    compiled: Option<(&SyncFile, &Plan)>,
    findings: &mut Findings,
) -> Option<ingest::SourceSchema> {
    let (origin, (file, plan)) = (source_origin(id), compiled.unzip());
    let (found, schema) = match ingest::validate_source(&*sources::open_one(settings, None), plan).await {
        Ok(checked) => checked,
        Err(error) => {
            let fix = "check `replication` in the service config";
            findings.plain(Severity::Error, &origin, error.to_string(), Some(fix.into()));
            return None;
        }
    };
    let is_explained = found.iter().any(|it| it.place.is_none() && it.severity == SourceSeverity::Error);
    if !is_explained && let Some((problem, fix)) = sources::stream_fault(settings).await {
        findings.plain(Severity::Error, &origin, problem, Some(fix.into()));
    }
    found.into_iter().for_each(|it| findings.of_source(id, file, it));
    if let Some((message, fix)) = sources::advice(settings).await {
        findings.push("notice", &origin, message.into(), Some(fix.into()));
    }
    schema
}

fn source_origin(id: Option<&str>) -> String {
    id.map_or("source".into(), |id| format!("source {id}"))
}

fn word(severity: Severity) -> &'static str {
    match severity {
        Severity::Error => "error",
        Severity::Warning => "warning",
    }
}
