//! Limits how many touched sets moves keep open, since each entry lists them all and each tablet's stream tries them all.
//!
//! Past a limit, the moves of several commits share a set, a *pool*. Those of one pool have the same destination, and none has begun
//! to be copied when the last joins. So they end at about the same time, and no move waits for another's shard.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{Home, Writer};
use crate::index::tenancy::TenantId;

const MOST_SETS: usize = 64;
/// Past this many, all homes that name no shard count as one destination.
const MOST_POOLS: usize = 256;

/// The homes of one commit's moves.
pub(super) type Destination = BTreeSet<Home>;

impl Writer {
    /// Call it before an entry announces its sets.
    pub(super) fn pool_moves(&mut self) {
        let count = self.moves.sets.len();
        let is_open =
            |id: u32| self.intakes.iter().any(|it| it.is_within_commit() && it.is_opening_moves(id));
        let fresh = self.moves.sets.iter().rev().take_while(|(_, it)| !it.opening.continues);
        let fresh = fresh
            .take(count.saturating_sub(MOST_SETS))
            .filter(|(id, it)| it.may_be_pooled() && !is_open(**id));
        for id in fresh.map(|(id, _)| *id).collect_vec().into_iter().rev() {
            let Some(destination) = self.destination_of(id) else { continue };
            let pool = *self.moves.pools.entry(destination).or_insert(id);
            if pool != id {
                self.join_pool(id, pool);
            }
        }
    }

    fn tenants_in(&self, set: u32) -> impl Iterator<Item = TenantId> {
        let tenants = self.moves.sets[&set].newcomers.iter().copied();
        tenants.filter(move |it| self.moves.all.get(it).is_some_and(|it| it.sets.contains(&set)))
    }

    /// `None` if the row index cannot be read, which the moves will find too.
    fn destination_of(&self, set: u32) -> Option<Destination> {
        let home = |tenant| match self.find_home(&self.moves.all[&tenant].name).ok()? {
            Home::Unclear(_) if self.moves.pools.len() >= MOST_POOLS => Some(Home::Unclear(String::new())),
            home => Some(home),
        };
        self.tenants_in(set).map(home).collect()
    }

    fn join_pool(&mut self, set: u32, pool: u32) {
        let mut joined = 0;
        for tenant in self.tenants_in(set).unique().collect_vec() {
            let sets = &mut self.moves.all.get_mut(&tenant).expect("it is moving").sets;
            joined += usize::from(!sets.contains(&pool));
            // A later commit may have moved it again, and that one's set stays the last.
            sets.retain(|&it| it != pool);
            sets.iter_mut().filter(|it| **it == set).for_each(|it| *it = pool);
            self.store_move(tenant);
        }
        let set = self.moves.sets.remove(&set).expect("it is open");
        self.moves.sets.get_mut(&pool).expect("a pool goes with its set").absorb(set, joined);
    }

    /// This tenant's move is past its wait for the new home, so later moves would only delay it.
    pub fn close_pools_of(&mut self, tenant: TenantId) {
        let sets = &self.moves.all[&tenant].sets;
        self.moves.pools.retain(|_, pool| !sets.contains(pool));
    }
}
