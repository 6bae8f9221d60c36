//! What has to wait until the log has caught up with several sources.
//!
//! A client never says which source it wrote to, so its write checkpoint needs a marker through each that it could have. With
//! `tenants`, the only shards among those are the homes of the user's tenants, if `of_user` gives all that the user can sync. None of those may be moving. It waits here for them, and
//! then for the first source's marker, in whose transaction it is recorded. The end of a cold start takes the same way.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_rules::Plan;
use tokio::time::Instant;

use super::Pipeline;
use crate::api::sources::SourceId;
use crate::index::tenancy::TenantId;
use crate::placement::MAX_PARENTS;
use crate::shared_status::PATIENCE;
use crate::stop::Result;
use crate::write_checkpoints::Pending;
use crate::writer::Stage;

/// A write checkpoint.
pub struct Write {
    asked: Instant,
    /// When every source had been read up to the request. No move that was opened later can have its write.
    read_at: Option<Instant>,
    pending: Pending,
}

impl Write {
    pub fn new(asked: Instant, pending: Pending) -> Self {
        Self { asked, read_at: None, pending }
    }
}

#[derive(Default)]
pub struct Meeting {
    /// Those that wait for each source, and how far it had come when they were last looked at.
    for_sources: BTreeMap<SourceId, (Option<Instant>, Vec<Write>)>,
    for_moves: Vec<Write>,
    awaits_catch_up: bool,
    /// The tenants whose moves a lost log may have ended, once all of them are known.
    earlier_moves: Option<Vec<TenantId>>,
}

impl Meeting {
    pub fn await_catch_up(&mut self) {
        (self.awaits_catch_up, self.earlier_moves) = (true, None);
    }

    pub fn is_catching_up(&self) -> bool {
        self.awaits_catch_up
    }

    pub fn waiting(&self) -> usize {
        self.for_sources.values().map(|(_, writes)| writes.len()).sum::<usize>() + self.for_moves.len()
    }
}

impl Pipeline {
    /// Hands the first source what the others are done with.
    pub(super) fn tend_meeting(&mut self, have_moves_changed: bool) -> Result {
        if self.meeting.awaits_catch_up && self.may_serve() {
            self.meeting.awaits_catch_up = false;
            self.sources.first_mut().markers.await_catch_up();
        }
        let mut due = Vec::new();
        if have_moves_changed || self.writer.moves.all.is_empty() {
            due.append(&mut self.meeting.for_moves);
        }
        for (&id, (seen, writes)) in &mut self.meeting.for_sources {
            let source = &mut self.sources[id];
            let complete = source.complete_as_of;
            if std::mem::replace(seen, complete) != complete {
                due.extend(writes.extract_if(.., |it| complete > Some(it.asked)));
            }
            // An earlier answer would undo the write on the tablet.
            if let Some(why) = source.markers.take_doubt().or_else(|| source.outage.clone()) {
                let why = format!("source `{}`: {why}", self.writer.state().sources[id].name);
                writes.drain(..).for_each(|it| it.pending.refuse(&why));
            } else if self.writer.is_kept_open(id)
                && writes.first().is_some_and(|it| it.asked + PATIENCE <= self.writer.now.instant)
            {
                let why = format!(
                    "source `{}` is held; see `bucketsync status`",
                    self.writer.state().sources[id].name
                );
                writes.drain(..).for_each(|it| it.pending.refuse(&why));
            }
        }
        self.meeting.for_sources.retain(|_, (_, writes)| !writes.is_empty());
        due.into_iter().try_for_each(|write| self.await_sources(write))
    }

    /// Whether a cold start lacks only the first source's last marker.
    fn may_serve(&mut self) -> bool {
        self.are_moves_safe() && self.sources.other_ids().all(|id| self.has_caught_up(id))
    }

    /// A lost log may have ended moves, and then the source of `homes` has a marker that shows it. It cannot have ended those that
    /// were opened after this term's first marker, and they may never pause.
    fn are_moves_safe(&mut self) -> bool {
        let Some(tenants) = self.writer.tenants().cloned() else { return true };
        if !self.sources[tenants.directory].markers.has_passed_one() {
            return false;
        }
        let (is_nothing_lost, earlier) = (self.is_nothing_lost(), &mut self.meeting.earlier_moves);
        // A repair opens its moves late.
        let are_all_known = !self.writer.of(tenants.directory).repairs(tenants.homes);
        let moves = &self.writer.moves.all;
        let mut awaited = earlier.take().unwrap_or_else(|| moves.keys().copied().collect());
        awaited.retain(|it| moves.contains_key(it));
        let is_safe = is_nothing_lost || awaited.iter().all(|it| !moves[it].stage.is_under_way());
        *earlier = are_all_known.then_some(awaited);
        is_safe
    }

    /// Sends a write checkpoint to wait for the next thing that it needs. That is worked out afresh each time, since the write may have
    /// given its user a tenant.
    pub(super) fn await_sources(&mut self, Write { asked, read_at, pending }: Write) -> Result {
        let (mut needed, mut is_moving) = (BTreeSet::from_iter(self.sources.other_ids()), false);
        // Its last marker passes even while it is kept open.
        needed.extend(Some(SourceId::FIRST).filter(|&it| self.writer.state().is_shard(it)));
        if let Some(tenants) = self.writer.tenants().filter(|it| it.are_served).cloned() {
            let plan = |id| self.cluster.deploys.rules_of(id).active_plan();
            let is_only_a_shard =
                |id: &SourceId| tenants.shards.contains(id) && plan(*id).is_some_and(is_all_by_tenant);
            let own = self.tenants_of(pending.user_id())?;
            // A user may write to any row that the tablet has.
            let knows_all = own.is_some() && tenants.line_beyond_of_user.is_none();
            needed = self.sources.ids().filter(|it| !knows_all || !is_only_a_shard(it)).collect();
            // Any other tenant that is moving has its readers wait, once it has been hidden and its new home's rows have been read.
            let moves = &self.writer.moves;
            let unread = moves.oldest_unread.and_then(|it| moves.all.get(&it));
            let unread =
                unread.filter(|it| !knows_all && read_at.is_none_or(|read_at| it.opened_at <= read_at));
            if let Some(why) = unread.and_then(|it| self.describe_wait(it)) {
                pending.refuse(&why);
                return Ok(());
            }
            is_moving = !knows_all && moves.are_exposed || unread.is_some();
            for name in own.into_iter().flatten() {
                let tenant = self.writer.tenant_id(&name);
                let Some(moving) = self.writer.moves.all.get(&tenant) else {
                    needed.extend(self.writer.home_of(tenant, &name)?);
                    continue;
                };
                if let Some(why) = self.describe_wait(moving) {
                    pending.refuse(&why);
                    return Ok(());
                }
                is_moving = true;
                needed.extend(if let Stage::Approaching(home) = moving.stage {
                    Some(home)
                } else {
                    moving.stage.heard()
                });
            }
        }
        needed.retain(|&id| self.sources[id].complete_as_of <= Some(asked));
        needed.iter().for_each(|&id| self.sources[id].markers.complete_after(asked));
        let down = needed.iter().find(|&&id| self.sources[id].outage.is_some());
        let read_at = read_at.or(needed.is_empty().then_some(self.writer.now.instant));
        let write = Write { asked, read_at, pending };
        match down.or(needed.first()) {
            Some(&id) => self.meeting.for_sources.entry(id).or_default().1.push(write),
            None if is_moving => self.meeting.for_moves.push(write),
            None => self.sources.first_mut().markers.await_write(write.pending),
        }
        Ok(())
    }

    /// What `of_user` gives under the active config. `None` if that may not be all.
    fn tenants_of(&self, user_id: &str) -> Result<Option<Vec<String>>> {
        let (writer, rules) = (&self.writer, |id| self.cluster.deploys.rules_of(id));
        let Some(plan) = rules(SourceId::FIRST).active_plan() else { return Ok(None) };
        let locate = |nth: usize| {
            let feeds = |id: &SourceId| {
                rules(*id).active_plan().is_some_and(|it| !it.definitions()[nth].tables.is_empty())
            };
            let (source, id) =
                (self.sources.ids().find(feeds)?, rules(SourceId::FIRST).active_target(nth)?.id);
            writer.held().values().all(|it| !it.contains(id)).then_some((source, id))
        };
        let (mut is_whole, mut outcome) =
            (plan.tenants().is_some_and(|it| locate(it.homes).is_some()), Ok(()));
        let found = plan.tenants_of(user_id, writer.now.unix.as_micros() as i64, |nth, key, visit| {
            match locate(nth).map(|(source, id)| writer.link(source, id, key)) {
                Some(Ok(link)) if link.results.len() < MAX_PARENTS => {
                    link.results.iter().for_each(|it| visit(&it.0))
                }
                Some(Err(stop)) => outcome = Err(stop),
                _ => is_whole = false,
            }
        });
        outcome.map(|()| found.filter(|_| is_whole))
    }
}

fn is_all_by_tenant(part: &Plan) -> bool {
    part.definitions().iter().all(|it| it.tables.is_empty() || it.is_by_tenant())
}
