//! Every state that the source has had, and the judge of checkpoints against them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Migration, Published, Row, Write};

/// Each is served by a definition of the same name.
pub const SYNCED: [&str; 2] = ["items", "tags"];

pub type Tables = BTreeMap<&'static str, BTreeMap<u32, Row>>;
/// A sum over the rows of each of [`SYNCED`].
type Sums = [u64; 2];

#[derive(Default)]
pub struct History {
    pub tables: Tables,
    sums: BTreeMap<&'static str, u64>,
    states: Arc<Mutex<Vec<Sums>>>,
}

fn hash(id: u64, list: &str, body: &str) -> u64 {
    xxh3_64(format!("{id} {list} {body}").as_bytes())
}

fn hash_of(id: u32, row: &Row) -> u64 {
    hash(id.into(), &row.list, &row.body)
}

/// Of the rows that a checkpoint serves by this definition.
fn sum_of(published: &Published, definition: &str) -> u64 {
    published.served(definition).fold(0, |sum, (parameters, data)| {
        let [list]: [String; 1] = serde_json::from_str(parameters).unwrap();
        sum.wrapping_add(hash(data["id"].as_u64().unwrap(), &list, data["body"].as_str().unwrap()))
    })
}

impl History {
    /// This call and the next two must come before the source has the change.
    pub fn commit(&mut self, writes: &[Write]) {
        for Write { table, id, row } in writes {
            let (rows, sum) = (self.tables.get_mut(table).unwrap(), self.sums.entry(table).or_default());
            *sum = sum.wrapping_sub(rows.remove(id).map_or(0, |old| hash_of(*id, &old)));
            *sum = sum.wrapping_add(row.as_ref().map_or(0, |new| hash_of(*id, new)));
            rows.extend(row.clone().map(|row| (*id, row)));
        }
        self.states.lock().push(self.latest());
    }

    pub fn migrate(&mut self, migration: Migration) {
        let mut tables = std::mem::take(&mut self.tables);
        match migration {
            Migration::Create(table) | Migration::Truncate(table) => {
                _ = tables.insert(table, BTreeMap::new())
            }
            Migration::Drop(table) => _ = tables.remove(table),
            Migration::AddColumn(_) => {}
            Migration::Replace { old, new } => {
                let rows = tables.remove(new).unwrap();
                tables.insert(old, rows);
            }
        }
        self.reset(tables);
    }

    pub fn reset(&mut self, tables: Tables) {
        let sum = |rows: &BTreeMap<u32, Row>| {
            rows.iter().fold(0u64, |sum, (&id, row)| sum.wrapping_add(hash_of(id, row)))
        };
        self.sums = tables.iter().map(|(&table, rows)| (table, sum(rows))).collect();
        self.tables = tables;
        self.states.lock().push(self.latest());
    }

    fn latest(&self) -> Sums {
        SYNCED.map(|table| self.sums.get(table).copied().unwrap_or(0))
    }

    /// Whether nothing is held, and each definition has the source's rows.
    pub fn is_current(&self, published: &Published) -> bool {
        let has_latest = |(table, sum)| published.prefix(table).is_none() || sum_of(published, table) == sum;
        published.holds.is_empty() && SYNCED.into_iter().zip(self.latest()).all(has_latest)
    }

    /// The definitions that are not held must have the rows of one state together, and must never go back.
    pub fn judge(&self) -> impl FnMut(&Published) + Send + use<> {
        let (states, mut reached) = (self.states.clone(), 0);
        move |published| {
            let is_served = |table: &&str| published.prefix(table).is_some() && !published.is_held(table);
            let served = SYNCED.map(|table| Some(table).filter(is_served).map(|it| sum_of(published, it)));
            let is_same = |state: &Sums| {
                served.iter().zip(state).all(|(served, sum)| served.is_none_or(|it| it == *sum))
            };
            let later = states.lock()[reached..].iter().position(is_same);
            reached += later.unwrap_or_else(|| {
                panic!("checkpoint {} has no state since number {reached}", published.checkpoint)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::Catalog;

    use super::*;

    fn checkpoint(ids: &[u32]) -> Published {
        let prefixes = [(bucketsync_model::Fingerprint(0), "items#1".to_owned())].into();
        let row = |id: &u32| {
            (
                ["items#1[\"a\"]", "items", &id.to_string(), ""].map(String::from),
                format!(r#"{{"id": {id}, "body": "b"}}"#),
            )
        };
        Published {
            catalog: Some(Catalog { prefixes, ..Catalog::default() }),
            rows: ids.iter().map(row).collect(),
            ..Published::default()
        }
    }

    fn passes(checkpoints: &[&[u32]]) -> bool {
        let mut history = History::default();
        history.migrate(Migration::Create("items"));
        let put = |id| Write { table: "items", id, row: Some(Row { list: "a".into(), body: "b".into() }) };
        history.commit(&[put(1), put(2)]);
        history.commit(&[put(3)]);
        let mut judge = history.judge();
        let judge_all = || checkpoints.iter().for_each(|ids| judge(&checkpoint(ids)));
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(judge_all)).is_ok()
    }

    #[test]
    fn half_a_transaction_and_a_step_back_are_condemned() {
        assert!(passes(&[&[], &[1, 2], &[1, 2, 3]]));
        assert!(!passes(&[&[1]]));
        assert!(!passes(&[&[1, 2, 3], &[1, 2]]));
    }
}
