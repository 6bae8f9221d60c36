//! Deploys. A config is first recorded as pending. The stream then feeds its new definitions along with the
//! active ones, while their tables are copied, and one checkpoint switches to it when no table is left.
//!
//! | File | Decides |
//! | --- | --- |
//! | `admission` | Whether a config may be deployed, given the source's tables |
//! | `takeover`, `census` | Which edited definitions keep the buckets of those that they replace |
//! | `rebuild` | When a definition that lacks a new column gets new buckets |
//! | `standby` | How long a replaced config is kept up for a rollback |
//! | `upgrade` | What to do about a stored config whose meaning has changed |

mod admission;
mod census;
pub mod rebuild;
mod standby;
mod takeover;
mod upgrade;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::Event;
use bucketsync_row_index::TableId;
use bucketsync_rules::Plan;
use tokio::time::Instant;

pub use self::admission::{IfMissing, admit, compile};
pub use self::census::{Census, Count, MAX_EDITED_ROWS, Watch, keeps_enough};
use self::takeover::Takeovers;
use super::Context;
use crate::handle::Responder;
use crate::identity::Recorder;
use crate::reconcile::Copies;
use crate::rules::{ReaderIndex, Rules};
use crate::state::Urgency;
use crate::stop::{self, Stop};
use crate::{DeployReply, DeployStatus, Refusal, Reply, Request, config_hash};

/// Gives every node time to move its tablets to the new config before the old buckets go.
const RETIREMENT: Duration = Duration::from_secs(2);

/// A request that brings a sync config.
pub struct Proposal {
    pub request: Request,
    pub responder: Responder,
}

impl Proposal {
    pub fn config(&self) -> &str {
        match &self.request {
            Request::Deploy { config }
            | Request::DeployBeforeMigration { config }
            | Request::OfferConfig { config, .. } => config,
            other => unreachable!("{other:?} brings no config"),
        }
    }
}

pub struct Deploys {
    /// Why the stored configs do not compile, which leaves the rules empty.
    broken_config: Option<String>,
    /// Why the pending config cannot become active even once its tables are copied.
    obstacle: Option<String>,
    takeovers: Takeovers,
    /// The version that has become active, while its readers wait for the repair of these tables.
    switch: Option<(u64, Vec<TableId>)>,
    /// Whether the tables have been reviewed since rebuilds were last started.
    may_need_rebuilds: bool,
    /// Whether the last review found that a standby reads something that is gone.
    standby_lost_a_name: bool,
    /// The rules that the tables were last reviewed under, and since when.
    reviewed: (Arc<Rules>, Instant),
}

impl Deploys {
    /// Compiles the stored configs.
    pub(super) fn open(cx: &mut Context) -> Self {
        let configs = &cx.state().configs;
        cx.status.update(|status| {
            status.config_version = configs.active.as_ref().map_or(0, |active| active.version)
        });
        let (rules, reviewed) = (Rules::compile(configs), (cx.rules.clone(), cx.now()));
        let broken_config = rules.as_ref().err().cloned();
        cx.rules = Arc::new(rules.unwrap_or_default());
        if broken_config.is_none() {
            if cx.state().configs.has_unused_definitions() {
                let state = cx.writer.state_mut();
                state.configs.retire_unused();
                state.untidy.extend(state.tables.keys());
                recompile(cx);
            }
            show(cx, None);
            upgrade::hold_changed_definitions(cx);
        }
        Self {
            broken_config,
            obstacle: None,
            takeovers: Takeovers::default(),
            switch: None,
            may_need_rebuilds: false,
            standby_lost_a_name: false,
            reviewed,
        }
    }

    pub(super) fn check_stored_configs(&self) -> stop::Result {
        self.broken_config.clone().map_or(Ok(()), |why| Err(Stop::Blocked(why)))
    }

    pub(super) fn obstacle(&self) -> Option<&str> {
        self.obstacle.as_deref()
    }

    /// Those that need a copy only if a takeover falls through.
    pub(super) fn postponed_tables(&self) -> &BTreeSet<TableId> {
        self.takeovers.postponed_tables()
    }

    pub(super) fn accept_count(&mut self, count: Count) {
        self.takeovers.accept_count(count);
    }

    pub(super) fn end_session(&mut self) {
        self.takeovers.end_session();
    }

    pub(super) fn note_review(&mut self, cx: &mut Context) {
        let (configs, publication) = (&cx.state().configs, cx.publication.as_ref());
        self.obstacle =
            cx.rules.pending_plan().and_then(|plan| admission::find_obstacle(configs, publication, plan));
        self.takeovers.note_review(cx);
        self.may_need_rebuilds = true;
        self.standby_lost_a_name = standby::has_lost_a_name(cx);
        if !Arc::ptr_eq(&self.reviewed.0, &cx.rules) {
            self.reviewed = (cx.rules.clone(), cx.now());
        }
    }

    /// Takes the next step, if it can. The tables must have been reviewed under the present rules.
    pub(super) fn tend(
        &mut self,
        cx: &mut Context,
        recorder: &mut Recorder,
        copies: &Copies,
    ) -> stop::Result {
        self.finish_switch(cx);
        let has_new_rules = standby::tend(cx, copies, self.standby_lost_a_name)
            || std::mem::take(&mut self.may_need_rebuilds) && rebuild::start(cx)
            || rebuild::finish(cx);
        if has_new_rules {
            return Ok(());
        }
        let is_activating = self.takeovers.tend(cx, self.obstacle.is_some());
        if recorder.record_configs(cx, is_activating)? && is_activating {
            self.activate(cx);
            return Ok(());
        }
        let configs = &cx.state().configs;
        if !configs.is_abandoned() && !configs.retired.is_empty() && cx.now() >= self.reviewed.1 + RETIREMENT
        {
            for prefix in std::mem::take(&mut cx.writer.state_mut().configs.retired) {
                cx.writer.event(Event::DropBuckets { prefix });
            }
        }
        Ok(())
    }

    /// Switches to the pending config. Every table that it reads must be complete, or postponed.
    fn activate(&mut self, cx: &mut Context) {
        upgrade::check_kept_buckets(cx);
        let (now_ms, deadline) = (cx.writer.now.unix_ms(), standby::deadline(cx));
        let (takeovers, repaired) = std::mem::take(&mut self.takeovers).carry_out(cx);
        let catalog = cx.writer.state_mut().configs.activate(&takeovers, now_ms, deadline);
        let catalog = catalog.expect("a config is pending");
        self.switch = Some((catalog.version, repaired));
        cx.writer.event(Event::Activate(catalog));
        self.finish_switch(cx);
        recompile(cx);
        upgrade::hold_changed_definitions(cx);
    }

    /// A deploy shows as finished once its rows can reach tablets.
    fn finish_switch(&mut self, cx: &mut Context) {
        let is_due = |id| cx.state().tables.get(id).is_some_and(|it| it.urgency() == Some(Urgency::Repair));
        let Some((version, tables)) = &self.switch else { return };
        if !tables.iter().any(is_due) {
            announce(cx, *version);
            self.switch = None;
        }
    }

    pub(super) fn propose(&mut self, cx: &mut Context, Proposal { request, responder }: Proposal) {
        match request {
            Request::Deploy { config } => self.deploy(cx, &config, IfMissing::Refuse, responder),
            Request::DeployBeforeMigration { config } => self.deploy(cx, &config, IfMissing::Wait, responder),
            Request::OfferConfig { config, previous } => self.offer(cx, &config, previous, responder),
            other => unreachable!("{other:?} brings no config"),
        }
    }

    fn deploy(&mut self, cx: &mut Context, config: &str, if_missing: IfMissing, responder: Responder) {
        let outcome = self.start_deploy(cx, config, if_missing);
        if outcome.is_ok() {
            let (incarnation, state) = (cx.incarnation, cx.writer.state_mut());
            state.torn_down = None;
            state.identity.accept_config(config, incarnation);
        }
        answer(cx, outcome, responder);
    }

    fn offer(&mut self, cx: &mut Context, config: &str, previous: Option<u64>, responder: Responder) {
        let (configs, file) = (&cx.state().configs, config_hash(config));
        let is_news = configs.is_news(file, previous);
        if !is_news || !cx.state().identity.admits_file(file) {
            let version = configs.newest().map_or(0, |newest| newest.version);
            if is_news {
                cx.writer.state_mut().configs.note_file(file);
            }
            return answer(cx, Ok(DeployReply { version, started: false, warnings: Vec::new() }), responder);
        }
        let outcome = self.start_deploy(cx, config, IfMissing::Wait);
        if outcome.is_ok() {
            cx.writer.state_mut().configs.note_file(file);
        }
        answer(cx, outcome, responder);
    }

    fn start_deploy(
        &mut self,
        cx: &mut Context,
        config: &str,
        if_missing: IfMissing,
    ) -> Result<DeployReply, Refusal> {
        let plan = compile(config)?;
        let warnings = admit(&cx.state().configs, cx.publication.as_ref(), &plan, if_missing)?;
        if let Some(newest) = cx.state().configs.newest()
            && newest.config == config
            && newest.language_revision == plan.revision() as u32
            && self.broken_config.is_none()
        {
            return Ok(DeployReply { version: newest.version, started: false, warnings });
        }

        let mut renamed = upgrade::definitions_with_other_columns(cx, &plan);
        renamed.extend(standby::make_way_for(cx, &plan));
        let state = cx.writer.state_mut();
        if self.broken_config.take().is_some() {
            state.abandon_configs();
        }
        let (version, new) = state.configs.propose(config, &plan, &renamed, &mut cx.rng);
        let readers = ReaderIndex::new(&plan);
        for table in state.tables.values_mut() {
            if readers.of(table.names()).iter().any(|reader| new.binary_search(reader).is_ok()) {
                table.require(Urgency::Extend, &format!("sync config {version} is being deployed"));
            }
        }
        tracing::info!(version, new_definitions = new.len(), "deploying a sync config");
        recompile(cx);
        show(cx, None);
        Ok(DeployReply { version, started: true, warnings })
    }
}

/// Has `status` show this version as active, from the next checkpoint.
fn announce(cx: &mut Context, version: u64) {
    let shared = cx.status.clone();
    cx.writer.when_published(move |_| {
        tracing::info!(version, "a sync config is active");
        shared.update(|status| {
            status.config_version = status.config_version.max(version);
            status.deploy.take_if(|deploy| deploy.version <= version);
        });
    });
}

fn answer(cx: &mut Context, outcome: Result<DeployReply, Refusal>, responder: Responder) {
    cx.writer.when_committed(|_| _ = responder.send(outcome.map(Reply::Deploy)));
}

/// Builds the newest config again under new bucket names. Nothing is published until that is done.
pub fn rename_buckets(cx: &mut Context) {
    let state = cx.writer.state_mut();
    let Some(newest) = state.configs.newest().cloned() else { return };
    tracing::warn!("nothing proves which op ids tablets have seen, so every bucket gets a new name");
    state.abandon_configs();
    let plan = Plan::compile_stored(&newest).expect("it has compiled in this process");
    state.configs.propose(&newest.config, &plan, &[], &mut cx.rng);
    recompile(cx);
    show(cx, None);
}

pub fn show(cx: &Context, error: Option<&str>) {
    let Some(pending) = &cx.state().configs.pending else { return };
    let new_definitions = cx.state().configs.count_new_definitions();
    let kept_definitions = pending.prefixes.len() - new_definitions;
    let deploy = DeployStatus {
        version: pending.version,
        new_definitions,
        kept_definitions,
        error: error.map(str::to_owned),
    };
    cx.status.update(|status| status.deploy = Some(deploy));
}

/// Follows a change of configs. Tables that have lost a reader are left to be tidied, and those that have
/// none left are forgotten, since the stream no longer keeps them up.
pub fn recompile(cx: &mut Context) {
    (cx.writer.is_reviewed, cx.layout_version) = (false, cx.layout_version + 1);
    let state = cx.writer.state_mut();
    let rules = Rules::compile(&state.configs).expect("the configs have compiled in this process");
    let earlier = std::mem::replace(&mut cx.rules, Arc::new(rules));
    state.suspended.retain(|&id, _| cx.rules.target(id).is_some());
    state.untidy.extend(state.parked.keys());
    state.parked.retain(|_, table| table.readers.iter().flatten().any(|&id| cx.rules.target(id).is_some()));
    state.tables.retain(|&id, table| {
        // One that may be wrong can have rows in buckets that its present names do not explain.
        let is_read =
            cx.rules.readers(table.names()).next().is_some() || table.urgency() >= Some(Urgency::Check);
        if !is_read || earlier.readers(table.names()).any(|reader| cx.rules.target(reader.id).is_none()) {
            state.untidy.insert(id);
        }
        is_read
    });
}
