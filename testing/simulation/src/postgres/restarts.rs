//! Restarts, failovers and restores. Each that loses commits begins a new *branch* of the server's history, and the old one is kept for the judge.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_postgres_api::{Continuity, Position, Record, WalId};
use rand::Rng;

use super::database::Commit;
use super::dead_entries::DeadEntries;
use super::server::FakeServer;
use crate::world::date;

/// In milliseconds: a leader notices within this time that its record has gone back, even over a slow link.
const NOTICE: u64 = 3000;

/// Since 1970, at this millisecond of the run.
pub(super) fn micros(now: u64) -> u64 {
    date(now).as_micros() as u64
}

/// All that the server's disk holds at one moment.
#[derive(Clone)]
pub struct Image {
    commits: Vec<Arc<Commit>>,
    dead_entries: Option<DeadEntries>,
    slots: BTreeMap<u64, Position>,
    record: Record,
    timelines: Timelines,
    last_xid: u32,
    standbys_since: u64,
}

/// How a server starts from an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// As after a power cut or a shutdown. An old image then looks just like a reboot.
    Crash,
    /// It has no slot.
    BaseBackup,
    /// It has no slot, and a new timeline.
    PointInTime,
    /// A standby gets a new timeline.
    Promotion { has_slots: bool },
}

#[derive(Clone)]
pub(super) struct Timelines {
    pub current: u32,
    /// Where each that it descends from ended, and whether by a promotion.
    ends: BTreeMap<u32, (Position, bool)>,
}

impl Default for Timelines {
    fn default() -> Self {
        Self { current: 1, ends: BTreeMap::new() }
    }
}

/// A server that has lost its address to a standby, and keeps the connections that it had. The application has left it.
#[derive(Clone)]
pub(super) struct OldPrimary {
    server: FakeServer,
    until: u64,
}

/// What has happened to the server, which no restore undoes. Only the judge looks at it.
#[derive(Clone, Default)]
pub struct Past {
    /// The commits of each branch but the present one.
    branches: Vec<Vec<Arc<Commit>>>,
    commit_count: u64,
    promotions: u32,
    /// When the standbys were started. A restore has them made anew.
    standbys_since: u64,
    pub snapshots: u64,
    /// A snapshot has been taken on an old primary. Nothing shows that it had no commit which the successor lacks.
    pub has_copied_old_primary: bool,
    /// When it last lost a commit or a write of the record.
    pub forgot_at: Option<u64>,
    /// The op ids whose reservations it has lost, or that were reserved only on an old primary.
    stray_ids: Vec<Range<OpId>>,
    /// When it last lost something with no sign that tells it from a reboot or a failover.
    pub forgot_unseen_at: Option<u64>,
    /// The last branch that a restore began with no new timeline, so that the server writes the same positions again.
    rewritten: Option<usize>,
    /// A second start hides such a restore from a leader that was away meanwhile. This is the last branch that it did.
    pub hidden: Option<usize>,
    /// It has been restarted with no slot, as a restored one is.
    pub has_seemed_restored: bool,
    /// A dataset has come back to find that it was restarted without that dataset's slot.
    pub has_lacked_readers_slot: bool,
    /// The datasets whose slots a leader has dropped.
    pub(super) dropped_slots: BTreeSet<u64>,
    /// When it last lost something, or gave any of these signs that it may have.
    pub(super) signed_at: u64,
    /// When a leader last acknowledged a new position, and on which node.
    pub(super) followed_at: u64,
    pub(super) followed_by: usize,
    /// A promotion is no restart. Nodes that have been away cannot tell whether one came before such a drop.
    pub(super) has_restarted: bool,
}

impl Past {
    /// Whether the record may not show that this id has been reserved.
    pub fn may_lack_id(&self, id: OpId) -> bool {
        self.stray_ids.iter().any(|it| it.contains(&id))
    }

    pub fn may_lack_ids_above(&self, id: OpId) -> bool {
        self.stray_ids.iter().any(|it| id < it.end)
    }

    /// Whether a leader has read on since the last sign, and had the time to notice it. Only old disks can then meet it again.
    pub fn is_settled(&self) -> bool {
        self.followed_at > self.signed_at + NOTICE
    }

    /// Whether this node has read its stream since that time.
    pub fn is_followed_by(&self, node: usize, since: u64) -> bool {
        self.followed_by == node && self.followed_at > since
    }

    fn note_lost_ids(&mut self, now: &Record, before: &Record) {
        self.stray_ids.extend(Some(id_ceiling(now)..id_ceiling(before)).filter(|it| !it.is_empty()));
    }

    pub(super) fn count_commit(&mut self) -> u64 {
        self.commit_count += 1;
        self.commit_count
    }
}

impl FakeServer {
    pub fn image(&self) -> Image {
        Image {
            commits: self.commits.clone(),
            dead_entries: self.dead_entries.clone(),
            slots: self.slots.clone(),
            record: self.record.clone(),
            timelines: self.timelines.clone(),
            last_xid: self.last_xid,
            standbys_since: self.past.standbys_since,
        }
    }

    /// Ends every connection and open transaction. A slot may go back to where it was last saved.
    pub fn restart(&mut self) {
        self.started_us = (self.started_us + 1).max(micros(self.now));
        self.recovered_to = self.rng.random_bool(0.5).then(|| self.end());
        self.connections.clear();
        self.open.clear();
        (self.visible, self.hidden_until) = (self.commits.len(), 0);
        // Postgres saves a slot before it lets a vacuum go by that.
        if self.dead_entries.is_none() && self.rng.random() {
            for (dataset, position) in &mut self.slots {
                *position = self.saved_slots.get(dataset).copied().unwrap_or(*position);
            }
        }
        if self.slots.is_empty() {
            (self.past.has_seemed_restored, self.past.signed_at) = (true, self.now);
        }
        self.past.has_restarted = true;
        self.past.hidden = self.past.hidden.max(self.past.rewritten);
        let record = std::mem::take(&mut self.record);
        self.set_record(record);
    }

    /// A server that is started from the image takes this one's address.
    pub fn restore(&mut self, image: Image, recovery: Recovery) {
        let Image { commits, dead_entries, slots, record, timelines, last_xid, standbys_since } = image;
        let is_promotion = matches!(recovery, Recovery::Promotion { .. });
        let loses_commits = shared(&commits, &self.commits) < self.commits.len();
        // A promotion also explains away the missing slot of an earlier restore.
        let hides_restore = is_promotion && self.slots.is_empty() && self.past.forgot_at.is_some();
        // To empty disks, a backup from before the first slot looks like a first start.
        let shows_nothing =
            is_promotion || recovery == Recovery::Crash || !record.fields.contains_key("slot");
        if loses_commits && shows_nothing || hides_restore {
            self.past.forgot_unseen_at = Some(self.now);
        }
        let earlier = std::mem::replace(&mut self.commits, commits);
        // The image may also bring back commits that had been lost.
        if loses_commits || earlier.len() < self.commits.len() {
            self.past.branches.push(earlier);
            self.past.standbys_since = if is_promotion { standbys_since } else { self.now };
        }
        if loses_commits {
            (self.past.forgot_at, self.past.signed_at) = (Some(self.now), self.now);
        }
        self.past.note_lost_ids(&record, &self.record);
        (self.dead_entries, self.record, self.timelines, self.last_xid) =
            (dead_entries, record, timelines, last_xid);
        if is_promotion || recovery == Recovery::PointInTime {
            self.timelines.ends.insert(self.timelines.current, (self.end(), is_promotion));
            self.past.promotions += 1;
            self.timelines.current = self.past.promotions + 1;
        }
        let has_slots = matches!(recovery, Recovery::Crash | Recovery::Promotion { has_slots: true });
        self.slots = if has_slots { slots } else { BTreeMap::new() };
        if loses_commits {
            self.saved_slots.clear();
        }
        let earlier_signs = (self.past.has_seemed_restored, self.past.has_restarted);
        self.restart();
        if loses_commits {
            // The image may be of a branch that had been given up, and have other commits at the positions that were read.
            self.past.hidden = self.past.rewritten.map(|_| self.branch());
            if matches!(recovery, Recovery::Crash | Recovery::BaseBackup) {
                self.past.rewritten = Some(self.branch());
            }
        }
        if recovery != Recovery::Crash {
            self.recovered_to = Some(self.end());
        }
        if is_promotion {
            self.started_us = micros(standbys_since) + 500 + u64::from(self.past.promotions);
            (self.past.has_seemed_restored, self.past.has_restarted) = earlier_signs;
        }
    }

    /// The standby that has just been promoted had been restarted just before.
    pub fn make_standby_new(&mut self) {
        self.started_us = (self.started_us + 1).max(micros(self.now));
        self.past.signed_at = self.now;
        let record = std::mem::take(&mut self.record);
        self.set_record(record);
    }

    /// A standby that lacks nothing is promoted, and this server runs on until then.
    pub fn fail_over_unfenced(&mut self, has_slots: bool, until: u64) {
        self.old_primary = None;
        let mut server = self.clone();
        // Its commits must not pass for its successor's.
        server.past.commit_count += 500_000;
        server.open.clear();
        self.restore(self.image(), Recovery::Promotion { has_slots });
        self.old_primary = Some(OldPrimary { server, until }.into());
    }

    pub fn old_primary(&self) -> Option<&Self> {
        self.old_primary.as_ref().map(|old| &old.server)
    }

    pub(super) fn advance_old_primary(&mut self) {
        self.old_primary.take_if(|old| self.now >= old.until);
        self.old_primary.iter_mut().for_each(|old| old.server.advance_to(self.now));
    }

    /// Runs a request on the server that has this connection. What it writes to an old primary's record is forgotten.
    pub(super) fn serve<T>(&mut self, connection: u64, request: impl FnOnce(&mut Self) -> T) -> T {
        let old = self.old_primary.as_mut().map(|old| &mut old.server);
        let Some(old) = old.filter(|old| old.connections.contains(&connection)) else { return request(self) };
        let (revision, snapshots, ceiling) =
            (old.record.revision, old.past.snapshots, id_ceiling(&old.record));
        let reply = request(old);
        if old.past.snapshots > snapshots {
            (self.past.has_copied_old_primary, self.past.signed_at) = (true, self.now);
        }
        if old.record.revision != revision {
            (self.past.forgot_at, self.past.forgot_unseen_at) = (Some(self.now), Some(self.now));
            self.past.signed_at = self.now;
            self.past.stray_ids.extend(Some(ceiling..id_ceiling(&old.record)).filter(|it| !it.is_empty()));
        }
        reply
    }

    /// As a commit to another database does, it only moves the position.
    #[cfg(test)]
    pub fn commit_elsewhere(&mut self) {
        let commit = Commit::new(self.next_xid(), Vec::new(), self.latest().clone());
        self.commit(commit);
    }

    pub fn lose_slots(&mut self) {
        self.slots.clear();
        // Nodes that have been away cannot tell that the restart came first.
        if self.started_us != micros(1) {
            (self.past.has_seemed_restored, self.past.signed_at) = (true, self.now);
        }
    }

    /// As `vacuumlo` or the load of a dump would.
    pub fn roll_back_record(&mut self, record: Record) {
        self.past.note_lost_ids(&record, &self.record);
        self.set_record(record);
        self.past.signed_at = self.now;
        (self.past.forgot_at, self.past.forgot_unseen_at) = (Some(self.now), Some(self.now));
    }

    /// The number of the present branch. The first is 0.
    pub fn branch(&self) -> usize {
        self.past.branches.len()
    }

    pub fn commits_of(&self, branch: usize) -> &[Arc<Commit>] {
        self.past.branches.get(branch).unwrap_or(&self.commits)
    }

    /// How many commits two branches have in common.
    pub fn shared_by(&self, a: usize, b: usize) -> usize {
        shared(self.commits_of(a), self.commits_of(b))
    }

    pub(super) fn continuity(&self, earlier: WalId, position: Position) -> Continuity {
        let end = match earlier.timeline == self.timelines.current {
            true => Some(self.end()),
            false => self.timelines.ends.get(&earlier.timeline).map(|(end, _)| *end),
        };
        match end >= Some(position) {
            true => Continuity::Proven,
            false => Continuity::Broken(format!("it has timeline {} only up to {end:?}", earlier.timeline)),
        }
    }

    pub(super) fn timeline_start(&self) -> Position {
        self.timelines.ends.values().map(|(end, _)| *end).max().unwrap_or_default()
    }

    pub(super) fn is_promoted_from(&self, earlier: WalId) -> bool {
        let ends = &self.timelines.ends;
        ends.contains_key(&earlier.timeline)
            && ends.range(earlier.timeline..).all(|(_, (_, is_promotion))| *is_promotion)
    }
}

/// Every published id is below it.
fn id_ceiling(record: &Record) -> OpId {
    record.fields.get("watermarks").map_or(OpId::ZERO, |it| {
        serde_json::from_value(it["id_ceiling"].clone()).expect("reservations have a ceiling")
    })
}

fn shared(a: &[Arc<Commit>], b: &[Arc<Commit>]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| Arc::ptr_eq(a, b)).count()
}
