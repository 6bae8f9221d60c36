//! A lookup's distinct results, each counted by the rows that give it, and changed op by op.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use bucketsync_model::{OpId, Row};
use bucketsync_rules::Limits;
use foldhash::HashMap;
use slab::Slab;

/// A reader that is more changes behind than this reads all results again, which then costs about as much.
const MAX_CHANGES: usize = 4096;
/// The same for the text of results that have gone.
const MAX_GONE_BYTES: usize = 1 << 20;

/// 96 bits of a row's identity, under random seeds. Among 100 million rows, two collide once in 10^13 lookups.
type RowKey = [u32; 3];

#[derive(Default)]
pub(super) struct Results {
    seed: std::hash::RandomState,
    /// A REMOVE does not say what its row held. The values are keys of `counts`.
    rows: HashMap<RowKey, u32>,
    counts: Slab<(Arc<str>, u32)>,
    keys: HashMap<Arc<str>, u32>,
    text_bytes: usize,
    /// Each result that came or went after `known_from`, oldest first.
    changes: VecDeque<Change>,
    /// The text that only `changes` holds.
    gone_bytes: usize,
    known_from: OpId,
}

struct Change {
    op: OpId,
    result: Arc<str>,
    is_added: bool,
}

impl Change {
    fn gone_bytes(&self) -> usize {
        if self.is_added { 0 } else { self.result.len() }
    }
}

/// How the results at one op differ from those at an earlier one.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Difference {
    pub added: BTreeSet<String>,
    pub removed: BTreeSet<String>,
}

impl Results {
    /// To be filled with the rows that are live at `op`.
    pub fn as_of(op: OpId) -> Self {
        Self { known_from: op, ..Self::default() }
    }

    pub fn is_within(&self, limits: Limits) -> bool {
        !limits.refuses_lookup(self.keys.len(), self.text_bytes)
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    pub fn bytes(&self) -> usize {
        20 * self.rows.capacity()
            + 96 * self.keys.capacity()
            + 64 * self.changes.capacity()
            + self.text_bytes
            + self.gone_bytes
    }

    /// The results are the same at every op from this one on.
    pub fn changed_at(&self) -> OpId {
        self.changes.back().map_or(self.known_from, |change| change.op)
    }

    pub fn put(&mut self, op: OpId, row: Row) {
        let key = self.keys.get(row.data).copied().unwrap_or_else(|| {
            let result = Arc::<str>::from(row.data);
            let key = self.counts.insert((result.clone(), 0)) as u32;
            self.keys.insert(result.clone(), key);
            self.text_bytes += result.len();
            self.record(Change { op, result, is_added: true });
            key
        });
        self.counts[key as usize].1 += 1;
        if let Some(replaced) = self.rows.insert(self.key_of(row), key) {
            self.count_out(op, replaced);
        }
    }

    pub fn remove(&mut self, op: OpId, row: Row) {
        if let Some(removed) = self.rows.remove(&self.key_of(row)) {
            self.count_out(op, removed);
        }
    }

    /// `None` if `after` is too long ago, or later than `through`.
    pub fn difference(&self, after: OpId, through: OpId) -> Option<Difference> {
        if after < self.known_from || through < after {
            return None;
        }
        let mut difference = Difference::default();
        let later = self.changes.range(self.changes.partition_point(|change| change.op <= after)..);
        for Change { result, is_added, .. } in later.take_while(|change| change.op <= through) {
            let Difference { added, removed } = &mut difference;
            let (same, opposite) = if *is_added { (added, removed) } else { (removed, added) };
            if !opposite.remove(&**result) {
                same.insert(result.to_string());
            }
        }
        Some(difference)
    }

    /// Visits the results as they were at `op`. Returns false, having visited none, if that is too long ago.
    pub fn visit_at(&self, op: OpId, visit: &mut dyn FnMut(&str)) -> bool {
        let Some(since) = self.difference(op, OpId::MAX) else { return false };
        let kept = self.keys.keys().map(|result| &**result).filter(|result| !since.added.contains(*result));
        kept.chain(since.removed.iter().map(String::as_str)).for_each(visit);
        true
    }

    fn key_of(&self, row: Row) -> RowKey {
        let [low, high] =
            [0u8, 1].map(|half| self.seed.hash_one((half, row.object_type, row.object_id, row.subkey)));
        [low as u32, (low >> 32) as u32, high as u32]
    }

    fn count_out(&mut self, op: OpId, key: u32) {
        let (_, count) = &mut self.counts[key as usize];
        *count -= 1;
        if *count == 0 {
            let (result, _) = self.counts.remove(key as usize);
            self.keys.remove(&result);
            self.text_bytes -= result.len();
            self.record(Change { op, result, is_added: false });
        }
    }

    fn record(&mut self, change: Change) {
        if change.op > self.known_from {
            self.gone_bytes += change.gone_bytes();
            self.changes.push_back(change);
        }
        while self.changes.len() >= MAX_CHANGES || self.gone_bytes > MAX_GONE_BYTES {
            let oldest = self.changes.pop_front().expect("it is full");
            (self.known_from, self.gone_bytes) = (oldest.op, self.gone_bytes - oldest.gone_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn results_and_differences_match_a_naive_table_at_every_op_that_is_remembered() {
        let (mut results, mut table) = (Results::as_of(OpId::ZERO), BTreeMap::new());
        let mut past = vec![BTreeSet::new()];
        let random = |op: u64, salt: u8| foldhash::quality::FixedState::default().hash_one((op, salt));
        for op in 1..=3 * MAX_CHANGES as u64 {
            let (subkey, data) = ((random(op, 0) % 12).to_string(), format!("[{}]", random(op, 1) % 9));
            let row = Row { subkey: &subkey, data: &data, ..Row::default() };
            if random(op, 2).is_multiple_of(3) {
                results.remove(OpId(op), Row { data: "", ..row });
                table.remove(&subkey);
            } else {
                results.put(OpId(op), row);
                table.insert(subkey, data);
            }
            past.push(table.values().cloned().collect());
            assert_eq!(results.rows(), table.len());
            assert_eq!(past[results.changed_at().0 as usize], past[op as usize]);
        }
        assert!(results.known_from > OpId::ZERO);
        for (op, expected) in past.iter().enumerate().step_by(7) {
            let mut found = BTreeSet::new();
            let is_known =
                results.visit_at(OpId(op as u64), &mut |result| assert!(found.insert(result.to_owned())));
            assert_eq!(is_known, op as u64 >= results.known_from.0);
            if is_known {
                assert_eq!(&found, expected);
                let later = (op + 5).min(past.len() - 1);
                let (added, removed) = (&past[later] - expected, expected - &past[later]);
                assert_eq!(
                    results.difference(OpId(op as u64), OpId(later as u64)),
                    Some(Difference { added, removed })
                );
            }
        }
    }

    #[test]
    fn the_old_values_of_a_large_row_are_counted_and_let_go() {
        let mut results = Results::as_of(OpId::ZERO);
        for op in 1..=100 {
            results.put(OpId(op), Row { data: &format!("{op:03}").repeat(100_000), ..Row::default() });
        }
        let held: BTreeSet<_> = results.changes.iter().map(|change| &change.result).collect();
        let held: usize = held.iter().map(|result| result.len()).sum();
        assert!(held <= results.bytes() && held < 2 << 20, "{held} bytes are held");
    }
}
