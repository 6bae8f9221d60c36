//! The application: it writes, keeps some transactions open, and migrates.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::database::{ITEMS, OpenWrite, TAGS, Transaction};
use super::server::FakeServer;

/// Each chance is for one tick.
pub struct App {
    rng: SmallRng,
    pub writes: f64,
    /// Of DDL.
    pub migrations: f64,
    /// Of a transaction that stays open.
    pub overlaps: f64,
    /// Of undoing the DDL that keeps a name from resolving, which would leave little to judge.
    pub mends: f64,
    /// Whether some values take kilobytes, and a few fill an entry.
    pub has_large_values: bool,
}

impl App {
    /// It only writes small rows, in about 30 transactions a second.
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { rng, writes: 0.12, migrations: 0.0, overlaps: 0.0, mends: 0.0, has_large_values: false }
    }

    pub fn step(&mut self, server: &mut FakeServer) {
        if server.now < server.down_until {
            return;
        }
        self.overlap(server);
        if server.dead_entries.is_some() && self.rng.random_bool(self.migrations / 2.0) {
            self.pass_filter(server);
        }
        if self.rng.random_bool(self.writes) {
            self.transact(server);
        }
    }

    /// From now on every name resolves, and no transaction stays open.
    pub fn stop_migrating(&mut self, server: &mut FakeServer) {
        (self.migrations, self.overlaps, self.mends) = (0.0, 0.0, 0.0);
        server.open.clear();
        let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
        transaction.mend();
        let commit = transaction.commit(server.next_xid());
        server.commit(commit);
    }

    fn transact(&mut self, server: &mut FakeServer) {
        let [has_ddl, mends] = [3.0 * self.migrations, self.mends].map(|chance| self.rng.random_bool(chance));
        let steps = if self.rng.random_bool(0.03) { 40 } else { self.rng.random_range(1..5) };
        let is_ddl: Vec<_> =
            (0..steps).map(|_| has_ddl && self.rng.random_bool(1.5 / f64::from(steps + 1))).collect();
        let (xid, latest) = (server.next_xid(), server.latest().clone());
        let mut transaction = Transaction::begin(&latest, &server.open, &mut self.rng);
        for is_ddl in is_ddl {
            match is_ddl {
                true => server.events.push(transaction.migrate()),
                false => transaction.write(self.has_large_values),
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
        (0..writes).for_each(|_| transaction.write(self.has_large_values));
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
