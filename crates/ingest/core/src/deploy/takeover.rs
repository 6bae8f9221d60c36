//! Lets an edited definition keep the buckets of the one that it replaces, so that tablets get only the rows that differ.
//!
//! 1. The *heir* starts with buckets of its own, like any new definition. Only the tables whose queries were *edited*
//!    are copied into them, and its other tables are *postponed*.
//! 2. A [`DefinitionDiff`] counts the rows that it shares with its *predecessor*. If too few, its other tables are copied after
//!    all, and it is deployed under its own name.
//! 3. Otherwise the switch gives it the predecessor's name and, in the same entry, has the tables repaired in which the
//!    two differ. Their readers are held meanwhile, so they go from the old config to the new at one checkpoint.
//!
//! A query that other sources are to feed, such as a new shard, counts as edited. So does one that is only fitted anew, and that always
//! keeps its buckets.
//!
//! Nothing is stored before the switch, so any leader can start again. The switch leaves an ordinary repair.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_row_index::TableId;
use bucketsync_rules::TablePattern;
use itertools::Itertools;

use crate::config::deployed::Takeover;
use crate::rows::definition_diff::{Count, DefinitionDiff, MAX_EDITED_ROWS, Question, Watch};
use crate::rows::rules::Rules;
use crate::schema::Schemas;
use crate::state::State;
use crate::table::{CopyReason, SyncedTable};
use crate::writer::Writer;

#[derive(Default)]
pub struct Takeovers {
    /// The rules that the candidates were found under.
    rules: Arc<Rules>,
    candidates: Vec<Candidate>,
    stage: Stage,
    /// The diff that the driver has yet to be asked for.
    unsent: Option<DefinitionDiff>,
    postponed: BTreeSet<TableId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Copying,
    Counting,
    /// The candidates that are left have passed the diff.
    Decided,
}

struct Candidate {
    takeover: Takeover,
    edited: Vec<TablePattern>,
    /// The tables in which the two are known to differ.
    differing: BTreeSet<TableId>,
    /// Whether the predecessor's buckets once had just the heir's rows, as tablets that were offline since still do.
    is_rollback: bool,
    is_refit: bool,
}

impl Candidate {
    fn edits(&self, table: &SyncedTable) -> bool {
        table.names().any(|name| self.edited.iter().any(|it| it.matches(&name.schema, &name.name)))
    }

    /// Tables that have grown a little since a deploy must not spoil its rollback.
    fn max_edited_rows(&self) -> u64 {
        if self.is_refit { u64::MAX } else { MAX_EDITED_ROWS << u32::from(self.is_rollback) }
    }

    fn is_possible(&self, state: &State, schema: &Schemas) -> bool {
        let predecessor = self.takeover.predecessor;
        let rows = state.sources.iter().zip(schema.each.iter()).flat_map(|(source, schema)| {
            let differing =
                self.differing.iter().flat_map(|id| source.tables.get(id)).filter(|it| self.edits(it));
            differing.flat_map(|it| &it.description).flat_map(|table| schema.estimated_rows.get(&table.id))
        });
        rows.sum::<u64>() <= self.max_edited_rows() && !state.suspended.contains_key(&predecessor)
    }

    fn question(&self, state: &State) -> Question {
        let Takeover { heir, predecessor } = self.takeover;
        let is_read = |it: &SyncedTable| it.readers.contains(heir) || it.readers.contains(predecessor);
        let tables =
            state.sources.iter().flat_map(|it| it.tables.with_parked()).filter(|(_, table)| is_read(table));
        let (edited, unedited) =
            tables.map(|(id, table)| (id, self.edits(table))).partition::<Vec<_>, _>(|it| it.1);
        let ids = |tables: Vec<(TableId, bool)>| tables.into_iter().map(|(id, _)| id).collect();
        Question {
            takeover: self.takeover,
            edited: ids(edited),
            unedited: ids(unedited),
            max_edited_rows: self.max_edited_rows(),
            needs_no_gain: self.is_rollback || self.is_refit,
        }
    }
}

impl Takeovers {
    pub fn note_review(&mut self, writer: &mut Writer, rules: &Arc<Rules>) {
        if !Arc::ptr_eq(&self.rules, rules) {
            *self = Self {
                rules: rules.clone(),
                candidates: find_candidates(writer.state(), rules),
                ..Self::default()
            };
            writer.takeover_watch = Watch::default();
        }
    }

    /// Returns whether there is a pending config, and it is ready to become active.
    pub fn tend(&mut self, writer: &mut Writer, schema: &Schemas, has_obstacle: bool) -> bool {
        // A migration may take any time to come, and `verify` waits for every table that is due to be copied.
        if has_obstacle || writer.state().configs.pending.is_none() {
            self.postponed.clear();
            return false;
        }
        self.candidates.retain_mut(|candidate| {
            candidate.differing.extend(writer.takeover_watch.differing(candidate.takeover));
            candidate.is_possible(writer.state(), schema)
        });
        let needy = writer.all_tables_in_need();
        let postponed = needy.clone().filter(|(_, table)| self.may_postpone(table)).map(|(id, _)| id);
        self.postponed = postponed.collect();
        if needy.filter(|(id, _)| !self.postponed.contains(id)).any(|(_, it)| self.rules.delays_deploy(it)) {
            return false;
        }
        if !self.candidates.is_empty() && self.stage == Stage::Copying && writer.drain() {
            let questions =
                self.candidates.iter().map(|candidate| candidate.question(writer.state())).collect();
            self.unsent = Some(DefinitionDiff { rules: self.rules.clone(), questions });
            writer.takeover_watch = Watch::new(self.candidates.iter().map(|it| it.takeover));
            self.stage = Stage::Counting;
        }
        (self.candidates.is_empty() || self.stage == Stage::Decided) && !writer.has_unserved_groups()
    }

    /// Whether a copy would only fill heirs with rows that their predecessors have.
    fn may_postpone(&self, table: &SyncedTable) -> bool {
        let inherits = |id| self.candidates.iter().any(|it| it.takeover.heir == id && !it.edits(table));
        let mut unserved = self.rules.readers(table.names()).filter(|reader| !reader.is_active).peekable();
        !self.candidates.is_empty()
            && table.need_urgency() == Some(CopyReason::Extend)
            && table.incomplete.is_none()
            && unserved.peek().is_some()
            && unserved.all(|reader| inherits(reader.id))
    }

    pub fn take_diff(&mut self) -> Option<DefinitionDiff> {
        self.unsent.take()
    }

    pub fn postponed_tables(&self) -> &BTreeSet<TableId> {
        &self.postponed
    }

    pub fn accept_count(&mut self, Count { rules, approved }: Count) {
        if Arc::ptr_eq(&rules, &self.rules) {
            self.candidates.retain_mut(|candidate| {
                let answer = approved.iter().find(|(takeover, _)| *takeover == candidate.takeover);
                answer.map(|(_, differing)| candidate.differing.extend(differing)).is_some()
            });
            self.stage = Stage::Decided;
        }
    }

    /// A diff that was under way has ended with it.
    pub fn end_session(&mut self) {
        self.unsent = None;
        if self.stage == Stage::Counting {
            self.stage = Stage::Copying;
        }
    }

    /// Marks for repair the tables that differ. Returns the takeovers and those tables. The caller must switch configs
    /// in the same entry.
    pub fn carry_out(self, writer: &mut Writer) -> (Vec<Takeover>, Vec<TableId>) {
        let (state, mut repaired) = (writer.state_mut(), Vec::new());
        for (id, table) in state.sources.iter_mut().flat_map(|it| it.tables.with_parked_mut()) {
            if self.postponed.contains(&id) {
                table.need = None;
            }
            for candidate in self
                .candidates
                .iter()
                .filter(|it| it.differing.contains(&id) && it.edits(table))
                .collect_vec()
            {
                table.require(CopyReason::Repair, "a deploy has changed a query on it");
                table.readers.insert(candidate.takeover.predecessor);
                repaired.push(id);
            }
        }
        let takeovers = self.candidates.iter().map(|candidate| candidate.takeover).collect_vec();
        state.sources.iter_mut().for_each(|it| it.schema.note_takeovers(&takeovers));
        (takeovers, repaired)
    }
}

/// Pairs each definition that only the pending config has with one that it replaces, if there is one.
fn find_candidates(state: &State, rules: &Rules) -> Vec<Candidate> {
    let (configs, current) = (&state.configs, state.layout_in_use());
    let Some(plan) = rules.pending_plan() else { return Vec::new() };
    let (pending, replaced): (Vec<_>, Vec<_>) =
        rules.definitions().partition(|(_, it)| configs.is_in_newest(it.id));
    let heirs = pending.into_iter().filter(|(_, it)| !it.is_active && !configs.is_on_standby(it.id));
    let mut candidates: Vec<Candidate> = Vec::new();
    // Rollbacks choose first.
    for (definition, heir) in heirs.sorted_by_key(|(it, _)| configs.former_home(it.fingerprint).is_none()) {
        let free = replaced
            .iter()
            .filter(|(_, it)| candidates.iter().all(|taken| taken.takeover.predecessor != it.id));
        let unfitted =
            free.clone().find(|(own, it)| it.is_active && own.fingerprint == definition.fingerprint);
        if let Some((_, served)) = unfitted.filter(|_| configs.is_sealing()) {
            candidates.push(Candidate {
                takeover: Takeover { heir: heir.id, predecessor: served.id },
                edited: definition.tables.clone(),
                differing: BTreeSet::new(),
                is_rollback: false,
                is_refit: true,
            });
            continue;
        }
        let home =
            configs.former_home(definition.fingerprint).filter(|&id| free.clone().any(|(_, it)| it.id == id));
        // Where the same sources feed both, an equal definition has been given new buckets on purpose.
        let is_refed =
            configs.active.iter().any(|it| !plan.is_fed_as_under(definition, &it.layout, &current));
        let active =
            free.filter(|(own, it)| it.is_active && (is_refed || own.fingerprint != definition.fingerprint));
        let active = active.map(|&(definition, it)| (it.id, definition));
        let Some(predecessor) = home.or_else(|| definition.find_predecessor(active)) else { continue };
        let (earlier, original) = rules.definition(predecessor).expect("it has compiled");
        candidates.push(Candidate {
            takeover: Takeover { heir: heir.id, predecessor },
            edited: plan.edited_tables(definition, earlier, original, &current),
            differing: BTreeSet::new(),
            is_rollback: home.is_some(),
            is_refit: false,
        });
    }
    candidates
}
