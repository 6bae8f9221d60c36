//! Holds a tenant's rows to a commit of that tenant, and that commit to the directory's order.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use super::oracle::Oracle;
use super::published::Published;
use super::rows::Comparison;
use super::writes::Writes;
use super::{Breaches, Promise};
use crate::device::RowId;
use crate::record::Event;
use crate::shards::{CLOCK_TABLE, HOME_TABLE, Tenant};
use crate::source::Tick;

pub struct TenantJudge {
    tenant: Tenant,
    oracle: Oracle,
    published: Published,
    committed: Tick,
    /// The newest tick that any tablet has seen.
    newest: Tick,
    /// What the directory had committed when each tick was begun.
    follows: HashMap<Tick, Tick>,
}

/// What one tablet has of one tenant.
#[derive(Clone, Default)]
pub struct Share {
    /// Of its last completed checkpoint.
    tick: Option<Tick>,
    /// The newest tick that any tablet had seen when it connected.
    floor: Tick,
    pub writes: Writes,
}

/// A checkpoint that a tablet has completed.
pub struct Completion<'a> {
    /// As it was made for the directory's rows.
    pub directory: Comparison<'a>,
    pub history: &'a Arc<str>,
    pub has_same_teams: bool,
    pub touched: &'a HashSet<RowId>,
    pub may_be_old: bool,
}

impl TenantJudge {
    pub fn new(tenant: Tenant, oracle: Oracle) -> Self {
        Self {
            tenant,
            oracle,
            published: Published::default(),
            committed: 0,
            newest: 0,
            follows: HashMap::new(),
        }
    }

    pub fn hear(&mut self, event: &Event, directory_committed: Tick) {
        match *event {
            Event::Transaction { tick, .. } => _ = self.follows.insert(tick, directory_committed),
            Event::Committed { tick } => self.committed = tick,
            _ => {}
        }
    }

    pub fn connect(&self, share: &mut Share) {
        share.floor = self.newest;
        share.writes.connect();
    }

    /// A tablet never says where it wrote, so it may have made any source's last commit.
    pub fn ask_write(&self, share: &mut Share) {
        share.writes.ask(self.oracle.surviving(self.committed));
    }

    pub fn end(&self, share: &Share) -> Breaches {
        let what = format!("ended at tick {:?} of {}", share.tick, self.committed);
        self.name(Vec::from_iter((share.tick != Some(self.committed)).then_some((Promise::Delivered, what))))
    }

    /// Returns how many rows it compared, too.
    pub fn complete(&mut self, share: &mut Share, completion: &Completion) -> (u64, Breaches) {
        let Completion { directory, history, .. } = completion;
        let (device, previous) = (directory.device, share.tick);
        let (Some(checkpoint), Some(reading)) = (device.target(), device.tick_in(CLOCK_TABLE, self.tenant))
        else {
            return (
                0,
                self.name(vec![(
                    Promise::ExactRows,
                    "completed a checkpoint without the clock's row".into(),
                )]),
            );
        };
        let floor = share.floor.max(previous.unwrap_or(0)).max(self.published.floor(history, checkpoint.id));
        let (tick, mut breaches) = (self.oracle.tick_of(reading, floor), Vec::new());
        let mut demand =
            |is_kept: bool, promise, what: String| breaches.extend((!is_kept).then_some((promise, what)));
        demand(
            self.oracle.has(tick),
            Promise::Prefix,
            format!("shows tick {tick}, which was never committed"),
        );
        demand(
            previous <= Some(tick),
            Promise::Forward,
            format!("went from tick {previous:?} back to {tick}"),
        );
        demand(
            tick >= share.floor || completion.may_be_old,
            Promise::Saved,
            format!("got tick {tick}, though {} had been published before it connected", share.floor),
        );
        let follows = directory.oracle.surviving(self.follows.get(&tick).copied().unwrap_or(0));
        demand(
            directory.tick >= follows,
            Promise::RevocationsFirst,
            format!(
                "got tick {tick} with the directory's {}, though it was begun after {follows}",
                directory.tick
            ),
        );
        let moved_at = self.oracle.surviving(device.tick_in(HOME_TABLE, self.tenant).unwrap_or(0));
        demand(
            tick >= moved_at,
            Promise::WholeMoves,
            format!("shows the move at tick {moved_at}, and the rows of {tick}"),
        );
        breaches.extend(self.published.complete(history, checkpoint.id, tick));
        let early = share.writes.complete(checkpoint.write_checkpoint, tick, completion.may_be_old).err();
        breaches.extend(early.map(|what| (Promise::WriteCheckpoints, what)));
        let comparison = Comparison { oracle: &self.oracle, tick, tenant: Some(self.tenant), ..*directory };
        let compared = comparison.run_items(
            previous.filter(|_| completion.has_same_teams),
            completion.touched,
            &mut breaches,
        );
        (share.tick, self.newest) = (Some(tick), self.newest.max(tick));
        (compared, self.name(breaches))
    }

    fn name(&self, breaches: Breaches) -> Breaches {
        breaches
            .into_iter()
            .map(|(promise, what)| (promise, format!("of tenant {}, {what}", self.tenant)))
            .collect()
    }
}
