//! The application: it writes, keeps some transactions open, and migrates.

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::database::{ITEMS, LISTS, OpenWrite, TAGS, Transaction};
use super::server::FakeServer;

const MISSPELT: &str = "s9";

/// Each chance is for one tick.
pub struct App {
    rng: SmallRng,
    pub writes: f64,
    /// Of a transaction's having many changes.
    pub large_writes: f64,
    /// Of DDL.
    pub migrations: f64,
    /// Of a transaction that stays open.
    pub overlaps: f64,
    /// Of undoing the DDL that keeps a name from resolving, which would leave little to judge.
    pub mends: f64,
    /// Whether some values take kilobytes, and a few fill an entry.
    pub has_large_values: bool,
    /// Those that it writes at random.
    tables: RangeInclusive<usize>,
    /// In a directory of tenants: the shards' ids, and the chance of a move in each transaction.
    shards: Vec<&'static str>,
    pub moves: f64,
}

impl App {
    /// It only writes small rows, in about 30 transactions a second.
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let (migrations, overlaps, mends, has_large_values, shards, moves) = Default::default();
        Self {
            rng,
            writes: 0.12,
            large_writes: 0.03,
            migrations,
            overlaps,
            mends,
            has_large_values,
            tables: ITEMS..=TAGS,
            shards,
            moves,
        }
    }

    /// Makes this the application of a directory. Every shard goes on writing to every tenant, and nobody copies a row. So a move
    /// changes all of a tenant's rows, and a change that is heard from another shard than the home shows at once.
    pub fn house_tenants(&mut self, shards: Vec<&'static str>, server: &mut FakeServer) {
        (self.tables, self.moves) =
            (TAGS..=TAGS, *[0.01, 0.05, 0.2].choose(&mut self.rng).expect("there are choices"));
        let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
        LISTS
            .iter()
            .zip(shards.iter().cycle())
            .for_each(|(tenant, shard)| transaction.set_home(tenant, Some(shard)));
        let commit = transaction.commit(server.next_xid());
        server.commit(commit);
        self.shards = shards;
    }

    #[cfg(test)]
    pub fn move_tenant(&mut self, tenant: &str, home: &str, server: &mut FakeServer) {
        let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
        transaction.set_home(tenant, Some(home));
        let commit = transaction.commit(server.next_xid());
        server.commit(commit);
    }

    /// Changes every row of `items` with nothing streamed, so that the table has to be repaired.
    #[cfg(test)]
    pub fn rewrite_items(&mut self, server: &mut FakeServer) {
        let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
        transaction.rewrite(ITEMS);
        let commit = transaction.commit(server.next_xid());
        server.commit(commit);
    }

    /// Mostly none. Some tenants lose their home for a while, and some get one that is misspelt.
    fn draw_moves(&mut self) -> Vec<(&'static str, Option<&'static str>)> {
        if self.shards.is_empty() || !self.rng.random_bool(self.moves) {
            return Vec::new();
        }
        let rng = &mut self.rng;
        let count = if rng.random_bool(0.8) { 1 } else { 2 };
        let tenants = LISTS.choose_multiple(rng, count);
        let mut home = || match rng.random_range(0..20) {
            0..2 => None,
            2 => Some(MISSPELT),
            _ => self.shards.choose(rng).copied(),
        };
        tenants.map(|tenant| (*tenant, home())).collect()
    }

    pub fn step(&mut self, server: &mut FakeServer) {
        if server.now < server.down_until {
            return;
        }
        if self.shards.is_empty() {
            self.overlap(server);
        }
        if server.dead_entries.is_some() && self.rng.random_bool(self.migrations / 2.0) {
            self.pass_filter(server);
        }
        if self.rng.random_bool(self.writes) {
            self.transact(server);
        }
    }

    /// From now on every name resolves, no transaction stays open, and no tenant moves or has a misspelt home.
    pub fn stop_migrating(&mut self, server: &mut FakeServer) {
        (self.migrations, self.overlaps, self.mends) = (0.0, 0.0, 0.0);
        self.moves = 0.0;
        server.open.clear();
        let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
        transaction.mend();
        for tenant in LISTS
            .into_iter()
            .filter(|it| !self.shards.is_empty() && server.latest().home_of(it) == Some(MISSPELT))
        {
            transaction.set_home(tenant, Some(self.shards[0]));
        }
        let commit = transaction.commit(server.next_xid());
        server.commit(commit);
    }

    fn transact(&mut self, server: &mut FakeServer) {
        let [has_ddl, mends] = [3.0 * self.migrations, self.mends].map(|chance| self.rng.random_bool(chance));
        let steps = if self.rng.random_bool(self.large_writes) { 40 } else { self.rng.random_range(1..5) };
        let is_ddl: Vec<_> =
            (0..steps).map(|_| has_ddl && self.rng.random_bool(1.5 / f64::from(steps + 1))).collect();
        let (xid, latest) = (server.next_xid(), server.latest().clone());
        let moves = self.draw_moves();
        let mut transaction = Transaction::begin(&latest, &server.open, &mut self.rng);
        for (tenant, shard) in moves {
            server.events.push(if shard == Some(MISSPELT) { "misspelt homes" } else { "moves of tenants" });
            transaction.set_home(tenant, shard);
        }
        for is_ddl in is_ddl {
            match is_ddl {
                true => server.events.push(transaction.migrate()),
                false => transaction.write(self.tables.clone(), self.has_large_values),
            }
        }
        if mends {
            transaction.mend();
        }
        let commit = transaction.commit(xid);
        server.commit(commit);
    }

    /// Commits writes under a filter that hides one table, and that the same transaction adds and drops.
    fn pass_filter(&mut self, server: &mut FakeServer) {
        let (table, xid) = (self.rng.random_range(ITEMS..=TAGS), server.next_xid());
        let writes = self.rng.random_range(1..4);
        let mut transaction = Transaction::begin(server.latest(), &server.open, &mut self.rng);
        (0..writes).for_each(|_| transaction.write(self.tables.clone(), self.has_large_values));
        let mut commit = transaction.commit(xid);
        let hidden = commit.state.tables[table].oid;
        commit.changes.retain(|(relation, _)| relation.as_ref().is_none_or(|it| it.oid != hidden));
        server.dead_entries.iter_mut().for_each(|dead| dead.add(table, server.commits.len()));
        server.commit(commit);
        server.events.push("filters that came and went");
    }

    /// May begin a write, and ends each open one after a fifth of a second on average.
    fn overlap(&mut self, server: &mut FakeServer) {
        let rng = &mut self.rng;
        // DDL keeps its locks until it is visible.
        if rng.random_bool(self.overlaps) && server.visible == server.commits.len() {
            let write = OpenWrite::begin(server.next_xid(), server.latest(), &server.open, rng);
            server.open.push(write);
        }
        let ended: Vec<_> = server.open.extract_if(.., |_| rng.random_bool(0.02)).collect();
        for write in ended.into_iter().filter(|_| rng.random_bool(0.9)) {
            let commit = write.commit(server.latest());
            server
                .events
                .extend(commit.unpublishes.map(|_| "writes that were open while their table was published"));
            server.commit(commit);
        }
    }
}
