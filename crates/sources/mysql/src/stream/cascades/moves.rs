//! Follows an update's cascade with its new values, so that it may change keys, and go on to further children.
//!
//! Each row that may be a child is noted again as the cascade would leave it. Both versions are then fetched.

use std::collections::{BTreeMap, HashSet};

use bucketsync_source_api::{Field, TableName, Tuple};
use itertools::Itertools;

use super::{MAX_FOUND, Past, Values, values};
use crate::Result;
use crate::catalog::Action;
use crate::stream::rows::Tuples;
use crate::stream::tables::{Child, Tables};
use crate::stream::written::key_of;

/// For one event. Every tablet waits for them.
const MAX_LOOKUPS: usize = 500;

/// A column's text, or NULL.
type Text = Option<String>;

/// Parents whose referenced columns were all set alike.
#[derive(Clone)]
pub struct Move {
    child: Child,
    from: Vec<Values>,
    /// For each column of the foreign key, its new value if it was set. A child keeps its own spelling of the others.
    set: Vec<Option<Text>>,
}

impl Move {
    pub fn new(child: &Child, old: &Values, parent: &Tuple, columns: &[usize]) -> Self {
        let now = texts(parent);
        let set = columns
            .iter()
            .zip(old)
            .map(|(&it, old)| (now[it].as_ref() != Some(old)).then(|| now[it].clone()));
        Self { child: child.clone(), from: vec![old.clone()], set: set.collect() }
    }

    /// What it sets in a child, by column. `None` if the child may store a value otherwise than its parent does.
    fn assignments(&self, tables: &Tables) -> Option<BTreeMap<usize, Text>> {
        let Child { table, key } = &self.child;
        let columns = table.positions(&key.columns)?;
        if key.on_update == Action::SetNull {
            return Some(columns.into_iter().map(|column| (column, None)).collect());
        }
        let parent = tables.settled(&key.parent)?;
        let mut pairs = columns.iter().zip(parent.positions(&key.referenced)?);
        let is_copied = pairs.all(|(&own, theirs)| table.columns[own].ty == parent.columns[theirs].ty);
        let set = columns.iter().zip(&self.set).filter_map(|(&column, text)| Some((column, text.clone()?)));
        (is_copied && key.on_update == Action::Cascade).then(|| set.collect())
    }
}

fn texts(row: &Tuple) -> Vec<Text> {
    row.fields().map(|it| if let Ok(Field::Text(text)) = it { Some(text.to_owned()) } else { None }).collect()
}

impl Past {
    /// At least the rows that have changed, under their old keys and their new. `None` if they cannot be told.
    pub(super) async fn follow_moves(
        &mut self,
        moves: &[Move],
        tables: &Tables,
        next: &mut Option<Self>,
        tuples: &mut Tuples,
    ) -> Result<Option<BTreeMap<TableName, Vec<Tuple>>>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let (mut listed, mut noted, mut asked) = (HashSet::new(), HashSet::new(), HashSet::new());
        let (mut steps, mut noted_before, mut lookups) = (moves.to_vec(), 0, 0);
        let (mut visited, mut has_revisited) = (HashSet::new(), false);
        while let Some(mut step) = steps.pop() {
            let Some(set) = step.assignments(tables) else { return Ok(None) };
            let Child { table, key } = &step.child;
            let name = &table.name;
            step.from.retain(|it| asked.insert((name.clone(), key.clone(), it.clone(), step.set.clone())));
            lookups += 1;
            has_revisited |= !visited.insert(name.clone());
            let room = MAX_FOUND.checked_sub(listed.len()).filter(|_| lookups <= MAX_LOOKUPS);
            let Some(room) = room else { return Ok(None) };
            let Some(rows) = self.children(&step.child, &step.from, tables, room).await? else {
                return Ok(None);
            };

            for child in tables.children(name).iter().filter(|it| it.key.on_update != Action::Nothing) {
                let Some(columns) = table.positions(&child.key.referenced) else { return Ok(None) };
                let from = rows.iter().filter_map(|row| values(row, &columns)).collect_vec();
                let set = columns.iter().map(|it| set.get(it).cloned()).collect_vec();
                if !from.is_empty() && set.iter().any(Option::is_some) {
                    steps.push(Move { child: child.clone(), from, set });
                }
            }

            let mut moved = Vec::new();
            for mut row in rows.iter().map(texts) {
                set.iter().for_each(|(&column, text)| row[column].clone_from(text));
                if noted.insert((name.clone(), row.clone())) {
                    tuples.start(row.len());
                    row.iter().for_each(|text| tuples.put(text.as_deref()));
                    moved.push(tuples.finish());
                }
            }
            let is_outdated = self.outdated.contains(name);
            let note = |past: &mut Self| match is_outdated {
                true => past.note_moved(&[(name.clone(), moved.clone())].into(), tables),
                false => moved.iter().try_for_each(|row| past.note(table, Some(row))),
            };
            next.take_if(|next| note(next).is_none());
            note(self).ok_or_else(|| crate::Error::Transient("too many rows have been noted".into()))?;
            for row in
                rows.into_iter().chain(moved).filter(|row| listed.insert((name.clone(), key_of(table, row))))
            {
                found.entry(name.clone()).or_default().push(row);
            }

            // We do not know the server's order, and a row that one step has moved may be a child for an earlier one.
            if steps.is_empty()
                && has_revisited
                && std::mem::replace(&mut noted_before, noted.len()) < noted.len()
            {
                (steps, asked) = (moves.to_vec(), HashSet::new());
            }
        }
        Ok(self.has_same_tables().await?.then_some(found))
    }
}
