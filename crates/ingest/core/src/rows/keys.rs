//! Works out the keys of rows that no layout has been made for yet.

use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::{Field, ObjectId, Preview, Table};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::table::RecordOrder;

/// The columns that identify each table's rows, by name. It is a guess, since an open transaction may have changed them.
#[derive(Default)]
pub struct KeyColumns {
    seed: u64,
    tables: HashMap<ObjectId, (TableId, RecordOrder, Vec<String>)>,
    /// Those that could be deferred.
    deferrable: HashSet<TableId>,
}

impl KeyColumns {
    pub fn new<'a>(
        seed: u64,
        tables: impl Iterator<Item = (TableId, RecordOrder, &'a Table)>,
        deferrable: HashSet<TableId>,
    ) -> Self {
        let keyed = tables.filter_map(|(id, order, table)| {
            let names = table.identity.key()?.iter().map(|&index| table.columns[index].name.clone());
            Some((table.id, (id, order, names.collect())))
        });
        Self { seed, tables: keyed.collect(), deferrable }
    }

    pub fn is_deferrable(&self, key: Key) -> bool {
        self.deferrable.contains(&key.table())
    }

    /// Leaves out the rows of tables that are not synced, or have no key.
    pub fn keys(&self, preview: &Preview) -> Vec<Key> {
        let find = |(table, columns): &(ObjectId, Vec<String>)| {
            let (id, order, names) = self.tables.get(table)?;
            let indexes = names.iter().map(|name| columns.iter().position(|column| column == name));
            Some((*id, *order, indexes.collect::<Option<Vec<_>>>()?))
        };
        let tables = preview.tables.iter().map(find).collect_vec();
        let keys = preview.rows.iter().filter_map(|(place, row)| {
            let ((id, order, indexes), fields) = (tables.get(*place)?.as_ref()?, row.fields());
            let text = |&index| match fields.clone().nth(index) {
                Some(Ok(Field::Text(text))) => Some(text),
                _ => None,
            };
            Some(order.places(order.key(
                *id,
                self.seed,
                &indexes.iter().map(text).collect::<SmallVec<[_; 4]>>(),
            )))
        });
        keys.flatten().dedup().collect()
    }
}
