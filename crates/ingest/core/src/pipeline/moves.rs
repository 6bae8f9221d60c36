//! Takes each tenant's move through its [stages](Stage).

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::Pipeline;
use crate::ProblemKind;
use crate::api::sources::SourceId;
use crate::index::tenancy::TenantId;
use crate::shared_status::PATIENCE;
use crate::stop::Result;
use crate::table::{CopyReason, SyncedTable};
use crate::writer::{Home, Move, Stage, Tenants};

/// Moves are looked at this often, and less often by [`PAUSE_PER_MOVE`] for each.
const PAUSE: Duration = Duration::from_millis(2);
const PAUSE_PER_MOVE: Duration = Duration::from_micros(2);
/// A look goes through this many chunks of members, in about a millisecond if they stay. Each tenant's last chunk comes on top.
const CHUNKS_AT_ONCE: usize = 16;
/// It also hides this many rows, and this many more for each move.
const HIDDEN_AT_ONCE: usize = 4096;
const HIDDEN_PER_MOVE: usize = 2;
const MOVES_NAMED: usize = 5;

impl Pipeline {
    pub(super) fn alarm_for_moves(&self) -> Option<Instant> {
        Some(self.next_look_at_moves).filter(|_| self.has_session() && self.are_moves_busy)
    }

    /// Returns whether it has looked at them.
    pub(super) fn tend_moves(&mut self) -> Result<bool> {
        let (tenants, now) = (self.writer.tenants().cloned(), self.writer.now.instant);
        let has_stale_moves = tenants.is_none() && !self.writer.moves.all.is_empty();
        if has_stale_moves || self.writer.state().homes != tenants.as_ref().map(|it| it.homes) {
            self.follow_homes(tenants.as_deref());
        }
        self.await_repaired_homes(tenants.as_deref());
        let is_filled = self.writer.knows_homes() && self.are_tables_filled();
        self.writer.moves.filled_since = self.writer.moves.filled_since.or(Some(now)).filter(|_| is_filled);
        let Some(tenants) = tenants.filter(|_| !self.writer.moves.all.is_empty()) else {
            (self.are_moves_busy, self.writer.moves.are_exposed) = (false, false);
            self.writer.report(ProblemKind::MovingTenant, None);
            return Ok(false);
        };
        if now < self.next_look_at_moves {
            return Ok(false);
        }
        self.next_look_at_moves = now + PAUSE + PAUSE_PER_MOVE * self.writer.moves.all.len() as u32;
        self.hide_moves(&tenants)?;
        if !self.writer.knows_homes() {
            return Ok(false);
        }
        for &id in &tenants.shards {
            for (tenant, (_, round)) in std::mem::take(&mut self.sources[id].copies.tenants.copied) {
                if let Some(copied) = self.writer.moves.all.get_mut(&tenant).filter(|it| it.round == round) {
                    (copied.stage, copied.copied_at) = (Stage::Clearing(Some(id), tenant.members()), now);
                }
            }
        }
        let mut chunks = CHUNKS_AT_ONCE;
        for tenant in self.writer.moves.all.keys().copied().collect_vec() {
            while self.advance_move(&tenants, tenant, &mut chunks)? {}
        }
        tenants.shards.iter().for_each(|&id| self.copy_tenants(id));
        let is_unread = |it: &Move| match it.stage {
            Stage::Opened | Stage::Approaching(_) | Stage::Copying(_) => true,
            Stage::Stuck(_) | Stage::AwaitingDeploy(_) => !tenants.name_their_buckets,
            Stage::Clearing(..) | Stage::Closing(..) => false,
        };
        let unread = self.writer.moves.all.iter().filter(|(_, it)| is_unread(it));
        self.writer.moves.oldest_unread =
            unread.min_by_key(|(_, it)| it.opened_at).map(|(tenant, _)| *tenant);
        self.are_moves_busy = self.writer.moves.are_under_way() || self.writer.moves.are_exposed;
        let moves = self.writer.moves.all.values();
        let mut problems =
            moves.clone().filter_map(|it| self.describe_wait(it)).take(MOVES_NAMED).collect_vec();
        if problems.is_empty() {
            problems.extend(moves.min_by_key(|it| it.since).and_then(|it| self.describe_slow_move(it)));
        }
        self.writer.report(ProblemKind::MovingTenant, problems);
        Ok(true)
    }

    fn are_tables_filled(&self) -> bool {
        let (mut needy, postponed) =
            (self.writer.all_tables_in_need(), self.cluster.deploys.postponed_tables());
        self.writer.are_all_reviewed() && needy.all(|(id, it)| it.need.is_none() || postponed.contains(&id))
    }

    /// Has each moving tenant's readers wait, so that neither a grant nor another source's commit has to.
    fn hide_moves(&mut self, tenants: &Tenants) -> Result {
        let writer = &mut self.writer;
        let mut rows = HIDDEN_AT_ONCE + HIDDEN_PER_MOVE * writer.moves.all.len();
        let unhidden = writer.moves.all.iter().filter(|(_, it)| it.unhidden.is_some() && tenants.are_served);
        for tenant in unhidden.map(|(tenant, _)| *tenant).collect_vec() {
            while rows > 0
                && self.is_owner
                && writer.has_room()
                && writer.moves.all[&tenant].unhidden.is_some()
            {
                rows = rows.saturating_sub(writer.hide_members(tenant)?);
            }
        }
        // A denial that only the new home has is in no bucket until it has been copied.
        let is_exposed =
            |it: &Move| it.unhidden.is_some() || tenants.deny_other_rows && it.stage.is_under_way();
        writer.moves.are_exposed = tenants.are_served && writer.moves.all.values().any(is_exposed);
        self.sources.ids().for_each(|id| self.note_completeness(id));
        Ok(())
    }

    /// The configs have come to have other `homes` than the shards' rows were filed by.
    fn follow_homes(&mut self, tenants: Option<&Tenants>) {
        let Self { writer, sources, .. } = self;
        // The same query has been given new buckets.
        if let Some(tenants) = tenants.filter(|it| it.are_served && writer.state().homes.is_some()) {
            return writer.set_homes(Some(tenants.homes));
        }
        if writer.state().homes.is_some() || tenants.is_none() {
            writer.moves.all.keys().copied().collect_vec().into_iter().for_each(|it| writer.end_move(it));
            writer.set_homes(None);
        }
        let Some(tenants) = tenants else { return };
        let directory = writer.of(tenants.directory);
        if !directory.is_reviewed()
            || directory.intake().is_within_commit()
            || directory.tables_in_need().any(|(_, it)| it.readers.contains(tenants.homes))
        {
            return;
        }
        writer.set_homes(Some(tenants.homes));
        for &id in &tenants.shards {
            let (writer, rules) = (&mut writer.of(id), self.cluster.deploys.rules_of(id));
            let is_by_tenant = |it: &SyncedTable| rules.readers(it.names()).any(|it| it.is_by_tenant);
            let tables = writer.source().tables.iter().filter(|(_, it)| is_by_tenant(it));
            for table in tables.map(|(id, _)| *id).collect_vec() {
                writer
                    .source_mut()
                    .tables
                    .edit(table)
                    .require(CopyReason::Extend, "a sync config has `tenants`");
                sources[id].copies.abandon_reconciliation_with(writer, table);
            }
        }
    }

    /// Holds each shard from the start of a repair of `homes` until it has passed a marker that was sent after the end. A marker
    /// does not count while the shard is kept open, since tablets would get its rows from before that.
    fn await_repaired_homes(&mut self, tenants: Option<&Tenants>) {
        let Self { writer, sources, homes_right_since, .. } = self;
        let is_repair = tenants.is_some_and(|it| writer.of(it.directory).repairs(it.homes));
        *homes_right_since = homes_right_since.or(Some(writer.now.instant)).filter(|_| !is_repair);
        for id in sources.ids() {
            let (trailed, source) = (writer.state().sources[id].trails_homes, &mut sources[id]);
            let trails = tenants.is_some_and(|it| it.shards.contains(&id))
                && homes_right_since.is_none_or(|since| trailed && source.complete_as_of <= Some(since));
            homes_right_since.filter(|_| trails).inspect(|&since| source.markers.complete_after(since));
            if trails != trailed {
                writer.state_mut().sources[id].trails_homes = trails;
            }
        }
    }

    /// Returns whether the move has come a step further.
    fn advance_move(&mut self, tenants: &Tenants, tenant: TenantId, chunks: &mut usize) -> Result<bool> {
        let Self { writer, sources, .. } = self;
        let Some(&Move { ref name, ref stage, ref since, copied_at, .. }) = writer.moves.all.get(&tenant)
        else {
            return Ok(false);
        };
        let next = match stage.clone() {
            Stage::Opened if writer.is_commit_of_move_open(tenants.directory, tenant) => return Ok(false),
            Stage::Approaching(home) | Stage::Copying(home) | Stage::AwaitingDeploy(home)
                if writer.intakes[home].is_leaving =>
            {
                Stage::Opened
            }
            Stage::Opened => match writer.find_home(name)? {
                Home::Nowhere => Stage::Clearing(None, tenant.members()),
                Home::At(home) => Stage::Approaching(home),
                Home::Unclear(homes) => Stage::Stuck(homes),
            },
            Stage::Approaching(home)
                if sources[home].complete_as_of > Some(*since) && !writer.is_held_open(home) =>
            {
                Stage::Copying(home)
            }
            Stage::Approaching(home) => {
                sources[home].markers.complete_after(*since);
                return Ok(false);
            }
            Stage::Clearing(home, members) if *chunks > 0 && writer.has_room() && self.is_owner => {
                match writer.clear_members(tenant, home, members)? {
                    Some(rest) => {
                        *chunks -= 1;
                        Stage::Clearing(home, rest)
                    }
                    None => Stage::Closing(home, None),
                }
            }
            // Its copy may have left out what a query cannot read there.
            Stage::Closing(Some(home), _) | Stage::AwaitingDeploy(home) if writer.is_held_open(home) => {
                Stage::Approaching(home)
            }
            Stage::Closing(Some(home), _) if tenants.unserved_shards.contains(&home) => {
                Stage::AwaitingDeploy(home)
            }
            Stage::Closing(home, written) => {
                // Under steady writes the home is always about to fetch some row. Those that it lacked during the copy must have come.
                let is_whole = home.filter(|&it| writer.is_kept_open(it)).is_none_or(|it| {
                    sources[it].markers.complete_after(copied_at);
                    sources[it].complete_as_of > Some(copied_at)
                });
                let (mut through, directory) = (written, &mut sources[tenants.directory].copies);
                if directory.is_traced(&mut writer.of(tenants.directory), &mut through) && is_whole {
                    writer.end_move(tenant);
                    return Ok(false);
                } else if through == written {
                    return Ok(false);
                }
                Stage::Closing(home, through)
            }
            Stage::Stuck(_) | Stage::Copying(_) | Stage::Clearing(..) | Stage::AwaitingDeploy(_) => {
                return Ok(false);
            }
        };
        if matches!(next, Stage::Copying(_) | Stage::Clearing(None, _)) {
            writer.close_pools_of(tenant);
        }
        writer.moves.all.entry(tenant).and_modify(|it| it.stage = next);
        Ok(true)
    }

    fn copy_tenants(&mut self, id: SourceId) {
        let arriving = self.writer.moves.all.iter().filter(|(_, it)| it.stage == Stage::Copying(id));
        let arriving = Vec::from_iter(arriving.map(|(tenant, it)| (*tenant, (it.name.clone(), it.round))));
        if !arriving.is_empty() && self.writer.intakes[id].is_reviewed {
            self.sources[id].copies.copy_tenants(&mut self.writer.of(id), arriving.into_iter());
        }
    }

    /// Whether a move may keep rows that the source has deleted. An erasure needs only those that were open when every source had been read
    /// up to its start, so moves that overlap do not starve it.
    pub(super) fn may_moves_keep_rows(&mut self) -> bool {
        let Self { writer, sources, erasure, .. } = self;
        let cutoff = erasure.as_mut().and_then(|(asked, read_at)| {
            let is_read = sources.iter().all(|it| it.complete_as_of > Some(*asked));
            *read_at = read_at.or(is_read.then_some(writer.now.instant));
            *read_at
        });
        // A table that has left a shard keeps its records for as long as any tenant is moving.
        let lingers = || writer.state().sources.iter().any(|it| it.tables.values().any(SyncedTable::lingers));
        writer.moves.all.values().any(|it| cutoff.is_none_or(|cutoff| it.opened_at <= cutoff))
            || cutoff.is_some() && writer.tenants().is_some() && lingers()
    }

    fn describe_slow_move(&self, Move { name, stage, since, .. }: &Move) -> Option<String> {
        let home = |id: SourceId| &self.writer.state().sources[id].name;
        let why = match *stage {
            _ if self.writer.now.instant < *since + PATIENCE => return None,
            Stage::Approaching(id) => format!("its new home `{}` is behind or held", home(id)),
            Stage::Copying(id) => format!("its rows are being read from its new home `{}`", home(id)),
            _ => "its move has yet to end".into(),
        };
        Some(format!("tablets that read tenant {name:.100} wait, because {why}"))
    }

    /// Why a move cannot go on, if it cannot.
    pub(super) fn describe_wait(&self, Move { name, stage, since, .. }: &Move) -> Option<String> {
        let why = match *stage {
            Stage::Stuck(ref homes) => {
                format!(
                    "`homes` gives it {homes}, and must give the id of one shard. Correct its row, or add that source"
                )
            }
            Stage::AwaitingDeploy(id) if *since + PATIENCE <= self.writer.now.instant => {
                let home = &self.writer.state().sources[id].name;
                format!("its new home `{home}` is read only by a sync config that has yet to become active")
            }
            Stage::Approaching(id) | Stage::Copying(id) if *since + PATIENCE <= self.writer.now.instant => {
                let (source, home) = (&self.sources[id], &self.writer.state().sources[id].name);
                let failure = source.copies.tenants.failure(self.writer.tenant_id(name));
                format!(
                    "it cannot be read from its new home `{home}`: {}",
                    source.outage.as_deref().or(failure)?
                )
            }
            _ => return None,
        };
        Some(format!("tablets that read tenant {name:.100} wait, because {why}"))
    }

    /// The copies that would find no tenant at home yet, with those that deploys have postponed.
    pub(super) fn postponed_tables(&mut self, id: SourceId) -> BTreeSet<bucketsync_row_index::TableId> {
        let (writer, deploys) = (self.writer.of(id), &self.cluster.deploys);
        let mut postponed = deploys.postponed_tables().clone();
        if writer.tenants().is_some() && !writer.knows_homes() {
            let is_early = |it: &SyncedTable| {
                it.urgency() == Some(CopyReason::Extend)
                    && deploys.rules_of(id).readers(it.names()).any(|it| it.is_by_tenant)
            };
            postponed.extend(writer.tables_in_need().filter(|(_, it)| is_early(it)).map(|(id, _)| id));
        }
        postponed
    }
}
