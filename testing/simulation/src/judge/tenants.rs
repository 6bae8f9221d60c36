//! What must hold of a tenant beyond its shard's share, which has the rows of all tenants that tablets are shown to be at home there.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Judge;
use super::reach::Reach;
use super::share::Share;
use crate::postgres::Postgres;
use crate::topology::FIRST;

#[derive(Clone, Default)]
pub struct Homes {
    /// Each shard's place, when tablets were last shown a tenant's home.
    last_shown: BTreeMap<&'static str, Arc<[Reach]>>,
}

impl Homes {
    /// `home` is `None` while it is withheld. `alone` has the tenant's rows as a share of each shard.
    pub fn judge(
        &mut self,
        tenant: &'static str,
        home: Option<Option<String>>,
        shares: &[Share],
        alone: &[Share],
        sources: &[Postgres],
        judge: &mut Judge,
    ) -> Result<(), String> {
        let has_rows = alone[0].sums.iter().any(|(_, sum)| *sum != 0);
        let Some(home) = home else {
            judge.count("tenants judged in the middle of a move");
            let is_whole = |(nth, share): (usize, &Share)| {
                let since = self.last_shown.get(tenant).map(|it| it[nth].clone()).unwrap_or_default();
                let server = &sources[nth + 1].lock();
                share
                    .match_from(&since, server)
                    .or_else(|| share.match_from(&since.taken_back(server), server))
                    .is_some()
            };
            let is_whole = !has_rows || alone.iter().enumerate().any(is_whole);
            return is_whole.then_some(()).ok_or_else(|| "has the rows of no commit of any shard".into());
        };
        self.last_shown.insert(tenant, shares[1..].iter().map(|it| it.reach.clone()).collect());
        let Some(shard) = sources.iter().position(|it| Some(it.id) == home.as_deref()) else {
            return if has_rows { Err("has rows, and shows no home".into()) } else { Ok(()) };
        };
        let moved_at = shares[FIRST]
            .reach
            .time_since(&sources[FIRST].lock(), |it| it.state.home_of(tenant) == home.as_deref());
        match shares[shard].is_complete_as_of(moved_at, &sources[shard].lock()) {
            true => Ok(()),
            false => Err(format!("shows the move to {}, and rows from before it", sources[shard].id)),
        }
    }
}
