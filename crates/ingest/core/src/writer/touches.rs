//! Lets the other sources' commits be published while one source is inside a long one.
//!
//! With several sources, each entry says which of its ops belong to a commit that is still open. Nodes then serve a checkpoint that has a
//! part of that commit only to the tablets that read none of the buckets which it has written. A tenant's [move](super::moves) and
//! a new [grant](super::grants) are announced in the same way.

use std::time::Duration;

use bucketsync_model::{Event, OpenSource};
use foldhash::HashSet;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::grants::RowChange;
use super::{Intake, SourceWriter, Writer};
use crate::api::sources::SourceId;
use crate::index::tenancy::TenantId;
use crate::state::PublishGate;
use crate::table::CopyReason;

/// A commit that is younger keeps everyone waiting, as with one source. Nearly all end sooner, and so cost the nodes nothing.
const PATIENCE: Duration = Duration::from_millis(100);
/// How many names a move remembers, so as to announce each once.
const MOST_NAMED: usize = 1 << 16;

/// One source's commit, from its first message until the writer notices its end.
pub(super) struct Opening {
    since: Instant,
    /// Whether an earlier entry has left it open.
    pub continues: bool,
    /// Whether buckets that it has not written may differ from the source's last commit.
    touches_all: bool,
    pub has_ops: bool,
    /// Its ops in the open entry.
    pub ops: Vec<(u32, u32)>,
    /// The set of the moves that it has opened, which gets its ops too.
    moves: Option<u32>,
}

/// What the moves that one commit has opened have touched. It stays open until the last of them ends.
pub(super) struct MoveSet {
    pub opening: Opening,
    pub tenants: usize,
    /// Those that have joined it in the open entry.
    pub newcomers: Vec<TenantId>,
    /// The source whose open commit it starts with.
    inherits: Option<u32>,
    /// The buckets that the open entry touches with no op, and the hashes of all that were lately.
    names: Vec<String>,
    named: HashSet<u64>,
}

impl MoveSet {
    fn new(opening: Opening) -> Self {
        let (tenants, newcomers, inherits, names, named) = Default::default();
        Self { opening, tenants, newcomers, inherits, names, named }
    }

    pub(super) fn may_be_pooled(&self) -> bool {
        self.inherits.is_none() && !self.opening.touches_all
    }

    /// Takes over a set that no entry has announced, of whose tenants this many were not in this one.
    pub(super) fn absorb(&mut self, other: Self, joined: usize) {
        other.opening.ops.into_iter().for_each(|(from, to)| self.opening.add(from, to));
        self.names.extend(other.names);
        self.tenants += joined;
    }

    pub(super) fn inherited(now: Instant) -> Self {
        Self::new(Opening::continued(now))
    }
}

impl Opening {
    pub(super) fn new(since: Instant, touches_all: bool) -> Self {
        Self { since, continues: false, touches_all, has_ops: false, ops: Vec::new(), moves: None }
    }

    /// For a set that an earlier leader has announced.
    pub(super) fn continued(now: Instant) -> Self {
        Self { continues: true, ..Self::new(now, false) }
    }

    /// For a commit that an earlier leader began. The nodes know what that has touched.
    /// It may be the one that has opened the newest `moves`.
    pub(super) fn inherited(intake: &Intake, moves: Option<u32>, now: Instant) -> Option<Self> {
        intake.is_within_commit().then(|| Self { has_ops: true, moves, ..Self::continued(now) })
    }

    /// The nodes are not told what a stalled source's commit writes.
    pub(super) fn is_in_doubt(&self, is_stalled: bool) -> bool {
        self.touches_all || is_stalled && self.continues
    }

    pub(super) fn add(&mut self, from: u32, to: u32) {
        self.has_ops = true;
        match self.ops.last_mut().filter(|(_, end)| *end == from) {
            Some((_, end)) => *end = to,
            None => self.ops.push((from, to)),
        }
    }

    pub(super) fn announce(&mut self, source: u32) -> OpenSource {
        OpenSource {
            source,
            continues: std::mem::replace(&mut self.continues, true),
            touches_all: self.touches_all,
            ops: std::mem::take(&mut self.ops),
            ..OpenSource::default()
        }
    }
}

pub(super) struct Touches {
    /// Whether the nodes may take some source for open.
    is_announced: bool,
    /// Whether the log has something unpublished that is no part of an open commit.
    pub has_news: bool,
    /// How many of the open entry's ops have been given to a source.
    attributed: u32,
    /// Of the names that the open entry lists.
    pub name_bytes: usize,
}

impl Default for Touches {
    /// A new leader does not know what the last one left.
    fn default() -> Self {
        Self { is_announced: true, has_news: true, attributed: 0, name_bytes: 0 }
    }
}

impl Intake {
    /// Whether its last commit has opened this set's moves.
    pub(super) fn is_opening_moves(&self, set: u32) -> bool {
        self.opening.as_ref().is_some_and(|it| it.moves == Some(set))
    }

    fn has_ended_opening(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| it.has_ops) && !self.is_within_commit()
    }
}

impl SourceWriter<'_> {
    /// Call it before a transaction's first message is applied.
    pub fn note_begin(&mut self) {
        if !self.intakes.are_several() || self.intake().is_within_commit() {
            return;
        }
        // Tablets may have waited for the last commit, and this one could touch the same buckets.
        let now = self.now.instant;
        if self.intake().opening.as_ref().is_some_and(|it| it.since + PATIENCE <= now) && self.may_publish() {
            self.close_entry();
        }
        // The commit could end a table's need, by deleting a row that lacks a value, with no op to show that.
        let is_right = self.incomplete_tables().is_empty()
            && self.tables_as_urgent_as(CopyReason::Check).next().is_none()
            && self.source().schema.unseen().is_empty();
        self.touches.has_news |= self.intake_mut().end_opening();
        self.intake_mut().opening = Some(Opening::new(now, !is_right));
    }

    /// The op that was last pushed is this source's.
    pub(super) fn note_op(&mut self, change: RowChange) {
        if !self.intakes.are_several() {
            return;
        }
        self.note_grant(change);
        let (id, end) = (self.id, self.batch.op_count());
        self.attribute_strays(end - 1);
        let Writer { intakes, touches, moves, .. } = &mut **self;
        touches.attributed = end;
        match &mut intakes[id].opening {
            Some(opening) => opening.add(end - 1, end),
            None => {
                intakes[id].written.add(end - 1, end);
                touches.has_news |= moves.current.is_none();
            }
        }
        for set in [moves.current, intakes[id].opening.as_ref().and_then(|it| it.moves)].into_iter().flatten()
        {
            moves.sets.entry(set).and_modify(|it| it.opening.add(end - 1, end));
        }
    }

    /// The set for a move that the row at hand opens.
    pub(super) fn set_for_move(&mut self, touches_all: bool) -> u32 {
        let (id, now, number) = (self.id, self.now.instant, self.source().tables.source_number());
        let Writer { intakes, moves, .. } = &mut **self;
        let is_within_commit = intakes[id].is_within_commit();
        let commit = intakes[id].opening.as_mut().filter(|_| is_within_commit);
        let shared = match &commit {
            Some(commit) => commit.moves.filter(|it| moves.sets.contains_key(it)),
            // A copy's rows share one for each entry.
            None => moves.newest_set().filter(|it| !moves.sets[it].opening.continues),
        };
        let set = shared.unwrap_or_else(|| {
            let mut set = MoveSet::new(Opening::new(now, false));
            if let Some(commit) = &commit {
                (set.opening.ops, set.inherits) = (commit.ops.clone(), commit.continues.then_some(number));
            }
            moves.add_set(set)
        });
        commit.into_iter().for_each(|it| it.moves = Some(set));
        moves.sets.entry(set).and_modify(|it| it.opening.touches_all |= touches_all);
        set
    }
}

impl Writer {
    /// Those that tablets have to wait for.
    pub(super) fn open_sets(&self) -> impl Iterator<Item = &MoveSet> {
        self.moves.sets.values().filter(|_| self.tenants().is_some_and(|it| it.are_served))
    }

    /// Whether the commit that last changed this tenant's home has yet to end.
    pub fn is_commit_of_move_open(&self, directory: SourceId, tenant: TenantId) -> bool {
        let intake = &self.intakes[directory];
        intake.is_within_commit()
            && intake.opening.as_ref().is_some_and(|it| it.moves == self.moves.set_of(tenant))
    }

    /// Has the readers of a bucket wait for this tenant's move.
    pub(super) fn touch_for_move(&mut self, tenant: TenantId, bucket: String) {
        let Some(set) = self.moves.set_of(tenant).and_then(|it| self.moves.sets.get_mut(&it)) else { return };
        if set.named.len() >= MOST_NAMED {
            set.named.clear();
        }
        if set.named.insert(xxh3_64(bucket.as_bytes())) {
            self.touches.name_bytes += bucket.len();
            set.names.push(bucket);
        }
    }

    /// One of a set's moves has ended.
    pub(super) fn leave_set(&mut self, id: u32) {
        let Some(set) = self.moves.sets.get_mut(&id) else { return };
        set.tenants -= 1;
        if set.tenants == 0 {
            self.moves.sets.remove(&id);
            self.moves.pools.retain(|_, pool| *pool != id);
            (self.touches.has_news, self.progress.unpublished) = (true, true);
        }
    }

    /// Whether the open entry would publish, if it had anything to.
    pub fn may_publish(&self) -> bool {
        self.publish_gate() == PublishGate::Publish
            || self.partial_checkpoint_due().is_some_and(|due| due <= self.now.instant)
    }

    /// From when a checkpoint may have a part of each commit that is open. `None` if none is, or every tablet has to wait.
    pub fn partial_checkpoints_from(&self) -> Option<Instant> {
        if !self.intakes.are_several() || self.publish_gate() != PublishGate::AwaitCommit {
            return None;
        }
        let mut due = None;
        for set in self.open_sets() {
            due = due.max(Some(Some(&set.opening).filter(|it| !it.touches_all)?.since));
        }
        for (id, intake) in self.intakes.ids().zip(self.intakes.iter()) {
            if self.is_kept_open(id) || self.state.sources[id].is_stalled {
                due = due.max(Some(self.closed_at));
            } else if intake.is_within_commit() {
                due = due.max(Some(intake.opening.as_ref().filter(|it| !it.touches_all)?.since + PATIENCE));
            }
        }
        due.filter(|_| self.state.identity.recorded.has_reserved(self.next_id()))
    }

    /// The same, if such a checkpoint would bring any tablet news.
    pub(super) fn partial_checkpoint_due(&self) -> Option<Instant> {
        let due = self.partial_checkpoints_from()?;
        let is_wanted = self.touches.has_news
            || self.intakes.iter().any(Intake::has_ended_opening)
            || self.intakes.ids().any(|id| self.intakes[id].written.was_kept_open && !self.is_kept_open(id))
            || !self.awaiting_checkpoint.is_empty()
            || self.new_holds().is_some();
        is_wanted.then_some(due)
    }

    /// Call it for each event that a checkpoint is to publish.
    pub(super) fn note_event(&mut self, event: &Event) {
        self.touches.has_news = true;
        // These vouch for all of a source's buckets as they are now.
        for id in self.intakes.ids() {
            let (intake, is_away) = (&self.intakes[id], self.state.sources[id].is_away);
            let is_in_doubt = match event {
                Event::Activate(_) => true,
                // A lost log may have placed the rows that the last commit of a source which is away has moved.
                Event::ConfirmIncarnation { .. } if is_away => {
                    intake.is_within_commit() && intake.progress.transaction.is_none()
                }
                Event::ConfirmIncarnation { .. } => !intake.is_newcomer,
                _ => false,
            };
            if is_in_doubt {
                self.intakes[id].opening.iter_mut().for_each(|it| it.touches_all = true);
                self.hold_whole(id);
            }
        }
    }

    /// Ops that no source has claimed, before this position, count for every open one.
    fn attribute_strays(&mut self, end: u32) {
        let from = self.touches.attributed;
        if from < end {
            self.intakes.iter_mut().flat_map(|it| &mut it.opening).for_each(|it| it.add(from, end));
            self.touches.has_news = true;
        }
    }

    /// Has the entry that is about to be closed say which sources it leaves open.
    pub(super) fn announce_openings(&mut self, is_cleared: bool) {
        if !self.intakes.are_several() {
            // The cluster has had other sources, and may have lost them while one was open.
            if is_cleared
                && !self.state.sources.first().name.is_empty()
                && std::mem::take(&mut self.touches.is_announced)
            {
                self.batch.event(Event::Open(Vec::new()));
            }
            return;
        }
        self.attribute_strays(self.batch.op_count());
        let (mut open, now) = (Vec::new(), self.now.instant);
        for id in self.intakes.ids() {
            let (is_kept_open, intake) = (self.is_kept_open(id), &mut self.intakes[id]);
            if is_kept_open || !intake.is_within_commit() {
                self.touches.has_news |= intake.end_opening();
            } else {
                // A repair, or the passing of time, can move rows outside any transaction.
                let opening = intake.opening.get_or_insert_with(|| Opening::new(now, true));
                let state = &self.state.sources[id];
                open.extend(
                    Some(opening.announce(state.tables.source_number())).filter(|_| !state.is_stalled),
                );
            }
            self.touches.has_news |= self.intakes[id].written.was_kept_open && !is_kept_open;
            open.extend(self.announce_written(id, is_cleared));
        }
        let are_served = self.open_sets().next().is_some();
        for (&id, MoveSet { opening, newcomers, inherits, names, .. }) in &mut self.moves.sets {
            *newcomers = Vec::new();
            let set = OpenSource {
                inherits: inherits.take(),
                names: std::mem::take(names),
                ..opening.announce(id)
            };
            open.extend(are_served.then_some(set));
        }
        open.extend(self.grants.announce());
        let Touches { is_announced, has_news, attributed, name_bytes } = &mut self.touches;
        (*has_news, *attributed, *name_bytes) = (*has_news && !is_cleared, 0, 0);
        if std::mem::replace(is_announced, !open.is_empty()) || !open.is_empty() {
            self.batch.event(Event::Open(open));
        }
    }
}
