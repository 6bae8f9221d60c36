//! Row filters that come and go within one transaction, and the dead entries that they leave in the fake catalog.
//!
//! The fake vacuums each as early as Postgres could: once its transaction is visible, and the slot has passed a later record.

use bucketsync_postgres_api::Position;

#[derive(Clone, Default)]
pub struct DeadEntries(Vec<DeadEntry>);

#[derive(Clone)]
struct DeadEntry {
    table: usize,
    commit: usize,
    /// Set once its commit is visible.
    kept_until: Option<Position>,
}

impl DeadEntries {
    pub fn add(&mut self, table: usize, commit: usize) {
        self.0.push(DeadEntry { table, commit, kept_until: None });
    }

    /// The first `visible` commits are visible. Returns whether the log needs a further record, which will end at `next_end`.
    pub fn note_visible(&mut self, visible: usize, next_end: Position) -> bool {
        let ended = self.0.iter_mut().filter(|it| it.commit < visible && it.kept_until.is_none());
        ended.map(|it| it.kept_until = Some(next_end)).count() > 0
    }

    pub fn vacuum(&mut self, slot: Option<Position>) {
        self.0.retain(|it| it.kept_until.is_none_or(|until| slot.is_some_and(|slot| slot < until)));
    }

    /// Of the entries of one table, or of all. It changes with a new one, and when a transaction ends.
    pub fn version(&self, table: Option<usize>) -> Option<i64> {
        let newest = self.0.iter().rfind(|it| table.is_none_or(|table| it.table == table))?;
        Some(2 * newest.commit as i64 + i64::from(newest.kept_until.is_some()))
    }
}
