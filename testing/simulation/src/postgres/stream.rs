//! The fake source's replication connections. A stream is cut anywhere in a transaction, and may break there.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_postgres_api::{
    Acknowledger, CommitId, Continuity, Error, Message, ObjectId, Position, Relation, Result, Resumed,
    Server, SpooledTable, Stream, Subscription, WalId,
};
use rand::Rng;
use tokio::time::sleep;

use super::connection::Wire;
use super::database::{Commit, end_of, start_of};
use super::server::FakeServer;

pub struct FakeSubscription {
    pub wire: Wire,
    /// The connection that must hold the claim.
    pub parent: u64,
}

#[async_trait]
impl Subscription for FakeSubscription {
    async fn server(&mut self) -> Result<Server> {
        self.wire.call(|server| server.identity()).await
    }

    async fn continuity(&mut self, earlier: WalId, position: Position) -> Result<Continuity> {
        self.wire.call(|server| server.continuity(earlier, position)).await
    }

    async fn is_promoted_from(&mut self, earlier: WalId) -> Result<bool> {
        self.wire.call(|server| server.is_promoted_from(earlier)).await
    }

    async fn timeline_start(&mut self) -> Result<Position> {
        self.wire.call(|server| server.timeline_start()).await
    }

    async fn create_slot(&mut self) -> Result<Position> {
        let (wire, dataset) = (&self.wire, self.wire.dataset);
        let oldest = |server: &mut FakeServer| server.open.iter().map(|it| it.xid).min();
        let last = wire.call(|server| server.last_xid).await?;
        while wire.call(oldest).await?.is_some_and(|oldest| oldest <= last) {
            sleep(Duration::from_millis(5)).await;
        }
        let create = |server: &mut FakeServer| {
            if server.slots.contains_key(&dataset) {
                return Err(Error::Transient("the slot exists".into()));
            }
            server.past.dropped_slots.remove(&dataset);
            server.slots.insert(dataset, server.end());
            server.saved_slots.insert(dataset, server.end());
            Ok((server.end(), server.commits.len()))
        };
        let (position, commits) = wire.call(create).await??;
        wire.until_visible(commits).await.map(|()| position)
    }

    async fn resume(self: Box<Self>, position: Position, last: Option<CommitId>) -> Result<Resumed> {
        let Self { wire, parent } = *self;
        let start = |server: &mut FakeServer| match server.slots.get(&wire.dataset) {
            _ if !server.connections.contains(&parent) => {
                Err(Error::Transient("the claim has been lost".into()))
            }
            Some(&confirmed) if confirmed <= position => {
                let earlier = server.readers.insert(wire.dataset, (wire.id, parent));
                let is_restart = earlier.is_some_and(|(_, earlier)| earlier == parent);
                server.events.extend(is_restart.then_some("streams started again in their session"));
                let next = (0..server.commits.len()).take_while(|nth| start_of(*nth) < position).count();
                Ok((next, last.is_some_and(|last| diverges(server, confirmed, position, last))))
            }
            _ => Err(Error::Gap("the slot is missing, or has moved on".into())),
        };
        let (next, has_diverged) = wire.call(start).await??;
        if has_diverged {
            return Ok(Resumed::Diverged("it has other transactions than were read".into()));
        }
        let (acknowledger, decoded, declared, stale) = Default::default();
        let stream =
            FakeStream { wire: wire.into(), acknowledger, next, decoded, within: 0, declared, stale };
        Ok(Resumed::Stream(Box::new(stream)))
    }
}

/// The real client reads again what the slot still has of the stretch from `last` to `position`. That must be `last`, and no other.
fn diverges(server: &FakeServer, confirmed: Position, position: Position, last: CommitId) -> bool {
    let streamed = server.commits.iter().enumerate().filter(|(_, commit)| !commit.changes.is_empty());
    let ids =
        streamed.map(|(nth, commit)| CommitId { position: start_of(nth), id: commit.xid, time: commit.time });
    let mut replayed = ids.skip_while(|it| it.position < last.position.max(confirmed).min(position));
    last.position >= confirmed && replayed.next() != Some(last)
        || replayed.next().is_some_and(|it| it.position < position)
}

struct FakeStream {
    wire: Arc<Wire>,
    acknowledger: Acknowledger,
    /// The next commit to decode.
    next: usize,
    decoded: VecDeque<Message>,
    /// How many messages it has delivered of a transaction that has not ended.
    within: usize,
    declared: BTreeMap<ObjectId, Arc<Relation>>,
    /// The tables that it wrongly takes for unpublished.
    stale: BTreeSet<ObjectId>,
}

impl FakeStream {
    fn decode(&mut self, commit: &Commit, is_old: bool, may_outline: bool) {
        let (commit_lsn, end_lsn, xid) = (start_of(self.next), end_of(self.next), commit.xid);
        self.next += 1;
        self.stale.extend(commit.unpublishes.filter(|_| is_old));
        if commit.changes.is_empty() {
            return self.decoded.push_back(Message::Idle { position: end_lsn });
        }
        self.decoded.push_back(Message::Begin { commit_lsn, committed_at: commit.time, xid });
        let first = self.decoded.len();
        for (relation, message) in &commit.changes {
            if relation.as_ref().is_some_and(|it| self.stale.contains(&it.oid)) {
                continue;
            }
            if let Some(relation) = relation
                && self.declared.insert(relation.oid, relation.clone()).as_ref() != Some(relation)
            {
                self.decoded.push_back(Message::Relation(relation.clone()));
            }
            self.decoded.push_back(message.clone());
        }
        if may_outline {
            let messages = self.decoded.drain(first..).collect();
            self.decoded.extend(outline(messages));
        }
        self.decoded.push_back(Message::Commit { commit_lsn, end_lsn });
    }

    /// It may be empty.
    fn next_batch(&mut self, server: &mut FakeServer) -> Result<Vec<Message>> {
        let dataset = self.wire.dataset;
        let is_reader = server.readers.get(&dataset).is_some_and(|(reader, _)| *reader == self.wire.id);
        if !is_reader || !server.slots.contains_key(&dataset) {
            return Err(Error::Transient("the slot was taken away".into()));
        }
        if self.acknowledger.acknowledged() > end_of(self.next.max(1) - 1) {
            server.breach.get_or_insert("a position was acknowledged that this stream had not delivered");
        }
        if self.acknowledger.acknowledged() > server.slots[&dataset] {
            server.slots.insert(dataset, self.acknowledger.acknowledged());
            (server.past.followed_at, server.past.followed_by) = (server.now, self.wire.source.client.node);
        }
        let is_stalling = server.now < server.stalls_until;
        if is_stalling && self.within > 3 {
            server.stalled_at = Some(server.now);
            return Ok(Vec::new());
        } else if server.has_brittle_streams && !self.decoded.is_empty() && server.rng.random_bool(0.03) {
            return Err(Error::Transient("the stream broke".into()));
        }
        for commit in server.commits[self.next..].iter().take(50) {
            let may_outline = server.outlining > 0.0 && server.rng.random_bool(server.outlining);
            self.decode(commit, server.has_old_sender, may_outline);
        }
        let len = if server.rng.random_bool(0.3) { server.rng.random_range(0..8) } else { usize::MAX };
        let len = if is_stalling { 1 } else { len };
        let batch: Vec<_> = self.decoded.drain(..len.min(self.decoded.len())).collect();
        for message in &batch {
            let is_between = matches!(message, Message::Commit { .. } | Message::Idle { .. });
            self.within = if is_between { 0 } else { self.within + 1 };
        }
        Ok(batch)
    }
}

/// As the real client's spool does with a huge transaction. A table is large here from its third change, and the changes are read one by one.
fn outline(messages: Vec<Message>) -> Vec<Message> {
    let (mut tables, mut declared) = (BTreeMap::<_, SpooledTable>::new(), BTreeSet::new());
    for message in &messages {
        let changed = match message {
            Message::Relation(it) if declared.insert(it.oid) && !tables.contains_key(&it.oid) => continue,
            Message::Truncate { tables } => tables.clone(),
            _ if let Some(table) = table_of(message) => vec![table],
            _ => return messages,
        };
        for id in changed {
            let table = tables.entry(id).or_insert(SpooledTable { id, ..SpooledTable::default() });
            table.changes += 1;
            table.is_truncated |= table_of(message).is_none();
            table.is_large = table.changes >= 3 || table.is_truncated;
        }
    }
    if tables.values().all(|it| !it.is_large) {
        return messages;
    }
    let (mut outline, changes): (Vec<_>, Vec<_>) =
        messages.into_iter().partition(|it| matches!(it, Message::Relation(_)));
    let few =
        changes.iter().filter(|it| table_of(it).is_some_and(|id| !tables[&id].is_large)).cloned().collect();
    outline.push(Message::spooled(
        tables.into_values().collect(),
        few,
        changes.into_iter().map(|it| Ok(vec![it])),
    ));
    outline
}

fn table_of(change: &Message) -> Option<ObjectId> {
    match *change {
        Message::Insert { table, .. } | Message::Update { table, .. } | Message::Delete { table, .. } => {
            Some(table)
        }
        _ => None,
    }
}

#[async_trait]
impl Stream for FakeStream {
    async fn next(&mut self) -> Result<Vec<Message>> {
        loop {
            sleep(Duration::from_millis(2)).await;
            self.wire.travel().await?;
            let batch = self.wire.clone().on_server(|server| self.next_batch(server))?;
            if !batch.is_empty() {
                return Ok(batch);
            }
        }
    }

    fn acknowledger(&self) -> Acknowledger {
        self.acknowledger.clone()
    }
}
