//! Deploys. A config is first recorded as pending. The stream then feeds its new definitions along with the
//! active ones, while their tables are copied, and one checkpoint switches to it when no table is left.
//!
//! Whether a config may be deployed at all is decided in [`admission`].
//!
//! | File | Decides |
//! | --- | --- |
//! | `proposal` | Which text and meaning a request stands for |
//! | `takeover` | Which edited definitions keep the buckets of those that they replace |
//! | `misfed` | How buckets are repaired that release 0.5.0 kept through a change of sources |
//! | `rebuild` | When a definition that is built again switches to its new buckets |
//! | `refit` | Which fit and seals a config has |
//! | `source_rules` | Each source's part of the rules, and whom it waits for |
//! | `standby` | How long a replaced config is kept up for a rollback |
//! | `unchecked` | Whether a deploy that came while the source was away is undone |
//! | `upgrade` | What to do about a stored config whose meaning has changed |

mod misfed;
mod proposal;
mod rebuild;
mod refit;
mod source_rules;
mod standby;
mod takeover;
mod unchecked;
mod upgrade;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Catalog, Event};
use bucketsync_row_index::TableId;
use bucketsync_rules::Plan;
use itertools::Itertools;
use rand::rngs::StdRng;
use tokio::time::Instant;

use self::proposal::Kind;
pub use self::proposal::Proposal;
pub use self::source_rules::SourceRules;
use self::takeover::Takeovers;
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::config::deployed::Configs;
use crate::config::files::{Offer, is_same_text};
use crate::config::meaning::{ConfigId, Meaning};
use crate::recorder::Recorder;
use crate::rows::definition_diff::{Count, DefinitionDiff};
use crate::rows::rules::{ReaderIndex, Rules};
use crate::schema::{Schemas, SourceSchema};
use crate::shared_status::SharedStatus;
use crate::state::{SourceState, State};
use crate::stop::{self, Stop};
use crate::table::{CopyReason, SyncedTable};
use crate::validate::admission::{self, IfMissing, admit};
use crate::writer::{Intake, SourceWriter, Writer};
use crate::{DeployReply, DeployStatus, Options, Refusal, Reply, RowIndex, config_hash};

/// Gives every node time to move its tablets to the new config before the old buckets go.
const RETIREMENT: Duration = Duration::from_secs(2);

const UNCHECKED: &str = "the leader is not reading the source, so it checks this config later, and undoes the deploy \
                         if it would have refused it";

pub struct Deploys {
    /// The stored configs, compiled. They are replaced whenever the configs change.
    rules: Arc<Rules>,
    of_sources: SourceRules,
    /// The description that each source's tables were last reviewed against, while it has a session.
    reviews: Sources<Option<Arc<SourceSchema>>>,
    /// What configs are judged by: a description from every source, or none.
    schema: Option<Schemas>,
    incarnation: u64,
    standby_time: Duration,
    seals_names: bool,
    status: Arc<SharedStatus>,
    /// Draws the names of new buckets.
    rng: StdRng,
    /// Why the stored configs do not compile, which leaves the rules empty.
    broken_config: Option<String>,
    /// Why the pending config cannot become active even once its tables are copied.
    obstacle: Option<String>,
    /// What the pending config's plan is to become, given the keys of its tables.
    better_plan: Option<Plan>,
    takeovers: Takeovers,
    /// The version of the active config, once it has been looked over for names that show too much.
    checked_for_seals: Option<u64>,
    /// Whether it has some, which cannot be sealed before the next review.
    is_sealing_put_off: bool,
    /// Whether the last review found that the active config needs another fit.
    is_refit_due: bool,
    /// The version that has become active, while its readers wait for the repair of these tables.
    switch: Option<(u64, Vec<TableId>)>,
    /// Whether the last review found that a standby reads something that is gone.
    standby_lost_a_name: bool,
    /// The rules that the tables were last reviewed under, and since when.
    reviewed: (Arc<Rules>, Instant),
}

impl Deploys {
    /// Compiles the stored configs.
    pub fn open(
        writer: &mut Writer,
        index: &RowIndex,
        incarnation: u64,
        options: &Options,
        status: Arc<SharedStatus>,
        rng: StdRng,
    ) -> stop::Result<Self> {
        let configs = &writer.state().configs;
        status.update(|status| status.config_version = configs.active.as_ref().map_or(0, |it| it.version));
        let (rules, broken_config) = match Rules::compile(configs) {
            Ok(rules) => (Arc::new(rules), None),
            Err(why) => (Arc::default(), Some(why)),
        };
        let mut deploys = Self {
            broken_config,
            of_sources: SourceRules::compile(writer.state(), &rules),
            rules,
            reviews: writer.intakes.map(|_| None),
            schema: None,
            incarnation,
            standby_time: options.standby_time,
            seals_names: options.seals_names,
            status,
            rng,
            obstacle: None,
            better_plan: None,
            takeovers: Takeovers::default(),
            checked_for_seals: None,
            is_sealing_put_off: false,
            is_refit_due: false,
            switch: None,
            standby_lost_a_name: false,
            reviewed: (Arc::default(), writer.now.instant),
        };
        writer.use_rules(&deploys.of_sources.rules);
        if deploys.broken_config.is_none() {
            deploys.show(writer.state(), None);
            deploys.hold_changed_definitions(writer);
            if misfed::repair(writer, index, &deploys.rules, &mut deploys.rng)? {
                source_rules::take_in_awaited_sources(writer.state_mut());
                deploys.recompile(writer);
            }
        }
        Ok(deploys)
    }

    /// The rules with only this source's tables.
    pub fn rules_of(&self, id: SourceId) -> &Arc<Rules> {
        &self.of_sources.rules[id]
    }

    /// The other sources whose lookups grant or deny this one's rows.
    pub fn dependencies(&self, id: SourceId) -> &BTreeSet<SourceId> {
        &self.of_sources.dependencies[id]
    }

    /// Rows that were written before the pending config came may have overtaken its revocations. So it becomes active only once the
    /// log has all that each of these sources had committed by this moment.
    pub fn awaited_sources(&self) -> impl Iterator<Item = (SourceId, Instant)> {
        let dependencies =
            self.of_sources.dependencies.iter().filter(|_| self.rules.pending_plan().is_some());
        dependencies.flatten().map(|&id| (id, self.reviewed.1))
    }

    pub fn schema_of(&self, id: SourceId) -> Option<Arc<SourceSchema>> {
        self.reviews[id].clone()
    }

    /// The diff that [`Self::tend`] has asked for.
    pub fn take_diff(&mut self) -> Option<DefinitionDiff> {
        self.takeovers.take_diff()
    }

    /// Says which rebuild one of the `failures` stops, and gives that failure.
    pub fn stalled_rebuild<'f>(
        &self,
        state: &State,
        failures: &[(TableId, &'f str)],
    ) -> Option<(String, &'f str)> {
        rebuild::find_failure(state, &self.rules, failures)
    }

    pub fn check_stored_configs(&self) -> stop::Result {
        self.broken_config.clone().map_or(Ok(()), |why| Err(Stop::Blocked(why)))
    }

    /// The tables that need a copy only if a takeover falls through.
    pub fn postponed_tables(&self) -> &BTreeSet<TableId> {
        self.takeovers.postponed_tables()
    }

    pub fn accept_count(&mut self, count: Count) {
        self.takeovers.accept_count(count);
    }

    pub fn end_session(&mut self, id: SourceId) {
        (self.reviews[id], self.schema) = (None, None);
        if id == SourceId::FIRST {
            self.takeovers.end_session();
        }
    }

    /// A source's tables have been reviewed against this description, under the present rules.
    pub fn note_review(&mut self, writer: &mut SourceWriter, schema: Arc<SourceSchema>) {
        self.reviews[writer.id] = Some(schema);
        let all = self.reviews.try_map_ids(|id| self.reviews[id].clone().ok_or(()));
        match all.ok().filter(|_| writer.are_all_reviewed()) {
            Some(each) => {
                let layout = writer.state().layout_in_use();
                self.note_reviews(writer, Schemas { each, layout })
            }
            None => self.takeovers.note_review(writer, &self.rules),
        }
    }

    /// Every source's tables have been reviewed under the present rules.
    fn note_reviews(&mut self, writer: &mut Writer, schema: Schemas) {
        let find_obstacle = |plan| match writer.state().configs.is_sealing() {
            true => self.obstacle_to_sealing(writer.state(), plan),
            false => admission::find_obstacle(writer.state(), Some(&schema), plan),
        };
        self.obstacle = self.rules.pending_plan().and_then(find_obstacle);
        let configs = &writer.state().configs;
        self.better_plan = admission::resume(configs)
            .or_else(|| self.rules.pending_plan().and_then(|it| admission::replan(configs, &schema, it)));
        if self.obstacle.is_some() && configs.active.is_some() && configs.is_from_file() {
            writer.state_mut().configs.files.forget_file_deploy();
        }
        self.takeovers.note_review(writer, &self.rules);
        self.standby_lost_a_name = schema.each.ids().any(|id| {
            standby::has_lost_a_name(&writer.state().sources[id], self.rules_of(id), &schema.each[id])
        });
        self.schema = Some(schema);
        self.is_refit_due = self.has_outgrown_fit(writer);
        if std::mem::take(&mut self.is_sealing_put_off) || self.is_refit_due {
            self.checked_for_seals = None;
        }
        self.better_plan = self.better_plan.take().or_else(|| self.plan_to_refit(writer));
        if !Arc::ptr_eq(&self.reviewed.0, &self.rules) {
            self.reviewed = (self.rules.clone(), writer.now.instant);
        }
    }

    /// Takes the next step, if it can. The tables must have been reviewed under the present rules. `failures` are
    /// the tables whose copies fail. `is_in_order` once the [awaited sources](Self::awaited_sources) have come through.
    pub fn tend(
        &mut self,
        writer: &mut Writer,
        recorder: &mut Recorder,
        failures: &[(TableId, &str)],
        is_in_order: bool,
    ) -> stop::Result {
        assert!(Arc::ptr_eq(&self.reviewed.0, &self.rules), "the tables were reviewed under other rules");
        self.finish_switch(writer);
        if !writer.state().configs.unchecked_deploys.is_empty() && self.undo_if_refused(writer) {
            return Ok(());
        }
        if let Some(plan) = self.better_plan.take() {
            let plan = self.seal(writer, self.fit(writer, plan));
            self.replace_plan(writer, &plan);
            return Ok(());
        }
        if std::mem::take(&mut self.is_refit_due) && self.refit_beside_pending(writer)
            || self.seal_active_config(writer)
        {
            return Ok(());
        }
        let (rules, rng) = (&self.rules, &mut self.rng);
        if standby::tend(writer, rules, rng, failures, self.standby_lost_a_name) {
            self.recompile(writer);
            return Ok(());
        }
        if !writer.intakes.iter().all(Intake::are_unserved_rows_placed) {
            return Ok(());
        }
        // A moving tenant's new buckets may lack rows, and not count as touched.
        let awaits_tenants = |plan: Option<&Plan>| {
            plan.is_some_and(|it| it.tenants().is_some()) && !writer.are_tenants_at_home()
        };
        let (may_rebuild, is_in_order) =
            (!awaits_tenants(rules.active_plan()), is_in_order && !awaits_tenants(rules.pending_plan()));
        if let Some(catalog) = may_rebuild.then(|| rebuild::finish(writer, rules, rng)).flatten() {
            self.announce(writer, catalog.version);
            writer.activate(catalog);
            self.recompile(writer);
            return Ok(());
        }
        let schema = self.schema.as_ref().expect("the tables have been reviewed");
        let is_activating = self.takeovers.tend(writer, schema, self.obstacle.is_some()) && is_in_order;
        if recorder.record_configs(writer, is_activating)? && is_activating {
            self.activate(writer);
            return Ok(());
        }
        let configs = &writer.state().configs;
        if !configs.is_abandoned()
            && !configs.retired.is_empty()
            && writer.now.instant >= self.reviewed.1 + RETIREMENT
        {
            for prefix in std::mem::take(&mut writer.state_mut().configs.retired) {
                writer.event(Event::DropBuckets { prefix });
            }
        }
        Ok(())
    }

    /// Switches to the pending config. Every table that it reads must be complete, or postponed.
    fn activate(&mut self, writer: &mut Writer) {
        let (now_ms, deadline) = (writer.now.unix_ms(), standby::deadline(writer, self.standby_time));
        let (takeovers, mut repaired) = std::mem::take(&mut self.takeovers).carry_out(writer);
        repaired.extend(upgrade::repair_kept_buckets(writer, &self.rules));
        repaired.extend(writer.state_mut().sources.iter_mut().flat_map(repair_crowded_tables));
        let catalog = writer.state_mut().configs.activate(&takeovers, now_ms, deadline);
        let catalog = catalog.expect("a config is pending");
        source_rules::take_in_awaited_sources(writer.state_mut());
        self.switch = Some((catalog.version, repaired));
        writer.activate(catalog);
        self.finish_switch(writer);
        self.recompile(writer);
        self.hold_changed_definitions(writer);
    }

    fn hold_changed_definitions(&mut self, writer: &mut Writer) {
        if upgrade::hold_changed_definitions(writer, &self.rules) {
            self.recompile(writer);
        }
    }

    /// A deploy shows as finished once its rows can reach tablets.
    fn finish_switch(&mut self, writer: &mut Writer) {
        let is_due = |&id: &TableId| {
            writer.state().table(id).is_some_and(|it| it.urgency() == Some(CopyReason::Repair))
        };
        let Some((version, tables)) = &self.switch else { return };
        if !tables.iter().any(is_due) {
            self.announce(writer, *version);
            self.switch = None;
        }
    }

    pub fn propose(&mut self, writer: &mut Writer, proposal: Proposal) {
        let meaning = proposal.meaning(writer.state());
        let Proposal { config, kind, responder, schemas } = proposal;
        // A later review may have left out the tables that only this config reads.
        let described = self.reviews.try_map_ids(|id| schemas.get(id.nth()).cloned().ok_or(())).ok();
        let layout = meaning.layout.within(&writer.state().layout_in_use());
        let reviewed = std::mem::replace(&mut self.schema, described.map(|each| Schemas { each, layout }));
        match kind {
            Kind::Deploy(if_missing) | Kind::Rollback(if_missing, _) => {
                self.deploy(writer, (&config, &meaning), if_missing, responder)
            }
            Kind::Offer(offer) => self.offer(writer, (&config, &meaning), offer, responder),
        }
        self.schema = reviewed;
    }

    fn deploy(
        &mut self,
        writer: &mut Writer,
        (config, meaning): (&str, &Meaning),
        if_missing: IfMissing,
        responder: Responder,
    ) {
        let outcome = self.start_deploy(writer, config, meaning, if_missing);
        if outcome.is_ok() {
            let (incarnation, state) = (self.incarnation, writer.state_mut());
            state.identity.torn_down = None;
            state.configs.files.note_deploy(config_hash(config), None);
            state.identity.recorded.accept_config(config, incarnation);
        }
        answer(writer, outcome, responder);
    }

    fn offer(
        &mut self,
        writer: &mut Writer,
        (config, meaning): (&str, &Meaning),
        offer: Offer,
        responder: Responder,
    ) {
        if writer.state().configs.newest().is_some_and(|it| is_same_text(&it.config, config)) {
            writer.state_mut().configs.files.note_respelling(offer.file);
        }
        let (configs, file) = (&writer.state().configs, offer.file);
        let is_news =
            configs.newest().is_none() || configs.files.is_edit(configs.files.recognize(config, offer));
        // After a restore, any other file may be older than the config that was lost.
        let lost = writer.state().identity.recorded.required_config;
        if !lost.map_or(is_news, |lost| lost.id.has_text(config)) {
            let version = configs.newest().map_or(0, |newest| newest.version);
            if is_news {
                writer.state_mut().configs.files.note(file);
            }
            return answer(
                writer,
                Ok(DeployReply { version, started: false, warnings: Vec::new() }),
                responder,
            );
        }
        let outcome = self.start_deploy(writer, config, meaning, IfMissing::Wait);
        if let (Ok(_), Some(required)) = (&outcome, &mut writer.state_mut().identity.recorded.required_config)
        {
            // Shards may have come or gone since it was deployed.
            required.id = ConfigId::of_text(file);
        }
        let Configs { files, unchecked_deploys, .. } = &mut writer.state_mut().configs;
        if let (Ok(_), Some(unchecked)) = (&outcome, unchecked_deploys.last_mut()) {
            unchecked.file = Some(file);
        }
        match &outcome {
            Ok(reply) if reply.started => files.note_deploy(file, Some(reply.version)),
            Ok(_) => files.note(file),
            Err(_) => files.note_refusal(file),
        }
        answer(writer, outcome, responder);
    }

    fn start_deploy(
        &mut self,
        writer: &mut Writer,
        config: &str,
        meaning: &Meaning,
        if_missing: IfMissing,
    ) -> Result<DeployReply, Refusal> {
        let plan = admission::compile(&writer.state().configs, config, meaning)?;
        leave_out_unfit_sources(writer, &plan);
        let plan = self.seal(writer, self.fit(writer, plan));
        SourceRules::admit(writer.state(), &self.rules, &plan)?;
        let mut warnings =
            admit((writer.state(), &self.of_sources.rules), self.schema.as_ref(), &plan, if_missing)?;
        if let Some(newest) = writer.state().configs.newest()
            && is_same_text(&newest.config, config)
            && newest.language_revision == plan.revision() as u32
            && newest.layout == *plan.layout()
            && (newest.fit == plan.fit() || self.schema.is_none())
            && self.broken_config.is_none()
        {
            let version = newest.version;
            if let Some(unchecked) = writer.state_mut().configs.unchecked_deploys.last_mut() {
                unchecked.may_wait |= if_missing == IfMissing::Wait;
            }
            return Ok(DeployReply { version, started: false, warnings });
        }

        let mut renamed = upgrade::definitions_with_other_columns(writer, &self.rules, &plan);
        renamed.extend(upgrade::definitions_begun_otherwise(writer, &self.rules, &plan));
        renamed.extend(standby::make_way_for(writer, &self.rules, &plan));
        let state = writer.state_mut();
        let earlier = || self.rules.plans().chain(self.rules.standby_plans()).filter_map(Plan::tenancy);
        // The rows that are kept up were filed by other homes.
        if plan.tenancy().is_some_and(|own| earlier().any(|it| it != own)) {
            state.configs.keep_standbys(0);
            renamed
                .extend(plan.definitions().iter().positions(|it| it.is_by_tenant() || it.locates_tenants()));
        }
        if self.broken_config.take().is_some() {
            state.abandon_configs();
        }
        state.configs.files.note_mixed_line_ends(config);
        let displaced = state.configs.pending.as_ref().map(|it| (it.config.clone(), Meaning::of(it)));
        let current = state.layout_in_use();
        let (version, new) = state.configs.propose(config, (&plan, &current), &renamed, &mut self.rng);
        if self.schema.is_none() && state.configs.active.is_some() {
            state.configs.note_unchecked(version, if_missing, displaced);
            warnings.push(UNCHECKED.into());
        } else {
            state.configs.unchecked_deploys.clear();
        }
        self.start_copies(writer, &plan, version, &new);
        Ok(DeployReply { version, started: true, warnings })
    }

    /// Gives the pending config another plan, under the same version.
    fn replace_plan(&mut self, writer: &mut Writer, plan: &Plan) {
        leave_out_unfit_sources(writer, plan);
        let mut renamed = upgrade::definitions_with_other_columns(writer, &self.rules, plan);
        renamed.extend(upgrade::definitions_begun_otherwise(writer, &self.rules, plan));
        renamed.extend(standby::make_way_for(writer, &self.rules, plan));
        let (current, configs) = (writer.state().layout_in_use(), &mut writer.state_mut().configs);
        let Catalog { version, config, .. } = configs.pending.clone().expect("a config is pending");
        let new = configs.propose_as(version, &config, (plan, &current), &renamed, &mut self.rng);
        self.start_copies(writer, plan, version, &new);
    }

    /// `new` has the indexes of the pending plan's definitions that got new buckets.
    fn start_copies(&mut self, writer: &mut Writer, plan: &Plan, version: u64, new: &[usize]) {
        let (readers, state) = (ReaderIndex::new(plan), writer.state_mut());
        let is_read =
            |table: &SyncedTable| readers.of(table.names()).iter().any(|it| new.binary_search(it).is_ok());
        state.require_copies(
            CopyReason::Extend,
            &format!("sync config {version} is being deployed"),
            is_read,
        );
        tracing::info!(version, new_definitions = new.len(), "deploying a sync config");
        self.recompile(writer);
        self.show(writer.state(), None);
    }

    /// Has `status` show this version as active, from the next checkpoint.
    fn announce(&self, writer: &mut Writer, version: u64) {
        let shared = self.status.clone();
        writer.when_published(move |_| {
            tracing::info!(version, "a sync config is active");
            shared.update(|status| {
                status.config_version = status.config_version.max(version);
                status.deploy.take_if(|deploy| deploy.version <= version);
            });
        });
    }

    /// A source is being removed. A standby may read tables that only that source has.
    pub fn give_up_standbys(&mut self, writer: &mut Writer) {
        if self.broken_config.is_none() && writer.state().configs.standbys().next().is_some() {
            writer.state_mut().configs.keep_standbys(0);
            self.recompile(writer);
        }
    }

    /// Gives new buckets to the definitions that have these prefixes.
    pub fn rebuild(&mut self, writer: &mut Writer, prefixes: &BTreeSet<String>, responder: Responder) {
        rebuild::replace(writer, &self.rules, &mut self.rng, prefixes, rebuild::DAMAGED);
        self.recompile(writer);
        writer.when_committed(|_| _ = responder.send(Ok(Reply::Noted)));
    }

    /// Puts the pending config in `status`, with what keeps it from becoming active, or else the `failure` of a copy.
    pub fn show_progress(&self, state: &State, failure: Option<&str>) {
        self.show(state, self.obstacle.as_deref().or(failure));
    }

    fn show(&self, state: &State, error: Option<&str>) {
        let Some(pending) = &state.configs.pending else { return };
        let new_definitions = state.configs.count_new_definitions();
        let kept_definitions = pending.prefixes.len() - new_definitions;
        let deploy = DeployStatus {
            version: pending.version,
            new_definitions,
            kept_definitions,
            error: error.map(str::to_owned),
        };
        self.status.update(|status| status.deploy = Some(deploy));
    }

    /// Follows a change of configs. No row is read until the tables have been reviewed under the new rules.
    fn recompile(&mut self, writer: &mut Writer) {
        let state = writer.state_mut();
        let rules = Rules::compile(&state.configs).expect("the configs have compiled in this process");
        self.rules = Arc::new(rules);
        let earlier = std::mem::replace(&mut self.of_sources, SourceRules::compile(state, &self.rules));
        state.suspended.retain(|&id, _| self.rules.target(id).is_some());
        for id in state.sources.ids() {
            state.sources[id].tables.follow_rules(&earlier.rules[id], self.rules_of(id));
        }
        writer.use_rules(&self.of_sources.rules);
    }
}

/// Empty disks have lost which sources were waiting for a deploy, along with the config that they did not fit.
fn leave_out_unfit_sources(writer: &mut Writer, plan: &Plan) {
    if writer.state().configs.active.is_none() && *plan.layout() != writer.state().layout() {
        writer.state_mut().leave_out_unfit_sources(plan);
    }
}

fn answer(writer: &mut Writer, outcome: Result<DeployReply, Refusal>, responder: Responder) {
    writer.when_committed(|_| _ = responder.send(outcome.map(Reply::Deploy)));
}

/// Call it as definitions become active. Returns the tables of which they may lack a large row.
fn repair_crowded_tables(state: &mut SourceState) -> Vec<TableId> {
    let mut crowded = state.left_out.take_crowded();
    crowded.retain(|id| state.tables.contains_key(id));
    for &id in &crowded {
        state
            .tables
            .edit(id)
            .require(CopyReason::Repair, "a large row had no room in its old and new buckets at once");
    }
    crowded
}
