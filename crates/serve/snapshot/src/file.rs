//! Fills the stock client's b-trees with sorted rows, as if it had stored them and then completed a checkpoint.

use std::io;
use std::path::Path;

use bucketsync_model::OpId;

use crate::btree::Value::{Integer, Text};
use crate::btree::{PageNumber, Pages, Tree};
use crate::rows::{Row, Rows};
use crate::skeleton::{Indexed, Roots};
use crate::sorter::Sorter;

const INDEX_RUN_BYTES: usize = 8 << 20;

pub fn write(rows: Rows, roots: &Roots, scratch: &Path, pages: &mut Pages) -> io::Result<()> {
    let (mut oplog, mut tables) = (Oplog::new(roots, scratch), AppTables::new(roots));
    rows.drain(|table, frame| {
        let row = Row::of(frame);
        tables.add(pages, table, row)?;
        oplog.add(pages, roots.tables[table].name.as_bytes(), row)
    })?;
    tables.finish(pages)?;
    oplog.finish(pages, roots)
}

/// `ps_oplog`. Its two indexes by bucket have other orders than the rows.
struct Oplog {
    table: Tree,
    by_row: Tree,
    by_op: Sorter,
    by_key: Sorter,
    /// The bucket's number, and then the row's key.
    entry: Vec<u8>,
}

impl Oplog {
    fn new(roots: &Roots, scratch: &Path) -> Self {
        let (table, by_row) = (Tree::table(roots.oplog), Tree::index(roots.oplog_by_row));
        let [by_op, by_key] = [(); 2].map(|()| Sorter::new(scratch, INDEX_RUN_BYTES));
        Self { table, by_row, by_op, by_key, entry: Vec::new() }
    }

    fn add(&mut self, pages: &mut Pages, table: &[u8], row: Row) -> io::Result<()> {
        let (bucket, op) = (row.bucket + 1, row.op.wire().0.cast_signed());
        self.entry.clear();
        for slice in [&bucket.to_be_bytes(), table, b"/", row.id, b"/", row.subkey] {
            self.entry.extend_from_slice(slice);
        }
        let key = &self.entry[4..];
        let record = [
            Integer(bucket.into()),
            Integer(op),
            Text(table),
            Text(row.id),
            Text(key),
            Text(row.data),
            Integer(0),
        ];
        let rowid = self.table.append(pages, &record)?;
        self.by_row.append(pages, &[Text(table), Text(row.id), Integer(rowid)])?;

        self.by_op.push(&self.entry[..4], &op.to_be_bytes(), &[&rowid.to_be_bytes()])?;
        // A group ends at the first slash, even within a table's name, so that none is the start of another.
        let slash = key.iter().position(|&byte| byte == b'/').expect("a key has slashes");
        let (group, rest) = self.entry.split_at(4 + slash + 1);
        self.by_key.push(group, rest, &[&rowid.to_be_bytes()])
    }

    fn finish(self, pages: &mut Pages, roots: &Roots) -> io::Result<()> {
        self.table.finish(pages)?;
        self.by_row.finish(pages)?;
        index_by_bucket(self.by_op, roots.oplog_by_op, pages, false)?;
        index_by_bucket(self.by_key, roots.oplog_by_key, pages, true)
    }
}

fn index_by_bucket(entries: Sorter, root: PageNumber, pages: &mut Pages, is_text: bool) -> io::Result<()> {
    let number = |bytes: &[u8]| Integer(bytes.iter().fold(0, |number, &byte| number << 8 | i64::from(byte)));
    let groups: Vec<_> = entries.groups().map(|(group, _)| group.clone()).collect();
    let (mut index, mut key) = (Tree::index(root), Vec::new());
    entries.drain(|group, entry| {
        let (bucket, start) = groups[group].split_at(4);
        key.clear();
        key.extend_from_slice(start);
        key.extend_from_slice(entry.key);
        let key = if is_text { Text(&key) } else { number(&key) };
        index.append(pages, &[number(bucket), key, number(entry.value)]).map(drop)
    })?;
    index.finish(pages)
}

/// A row that several buckets or source rows give takes the data of its newest op, as in the client.
struct AppTables<'a> {
    roots: &'a Roots,
    own: Option<(Tree, Tree)>,
    untyped: (Tree, Tree),
    updated: Tree,
    /// The row that is not yet published, as its next copy may be newer.
    table: Option<usize>,
    id: Vec<u8>,
    op: OpId,
    data: Vec<u8>,
}

fn trees((table, index): Indexed) -> (Tree, Tree) {
    (Tree::table(table), Tree::index(index))
}

impl<'a> AppTables<'a> {
    fn new(roots: &'a Roots) -> Self {
        let (untyped, updated) = (trees(roots.untyped), Tree::index(roots.updated_rows));
        Self {
            roots,
            own: None,
            untyped,
            updated,
            table: None,
            id: Vec::new(),
            op: OpId::ZERO,
            data: Vec::new(),
        }
    }

    fn add(&mut self, pages: &mut Pages, table: usize, row: Row) -> io::Result<()> {
        if self.table != Some(table) || self.id != row.id {
            self.publish(pages)?;
            if self.table != Some(table) {
                self.finish_own(pages)?;
                (self.table, self.own) = (Some(table), self.roots.tables[table].own.map(trees));
            }
            row.id.clone_into(&mut self.id);
            self.op = OpId::ZERO;
        }
        if row.op >= self.op {
            row.data.clone_into(&mut self.data);
            self.op = row.op;
        }
        Ok(())
    }

    fn publish(&mut self, pages: &mut Pages) -> io::Result<()> {
        let Some(table) = self.table.map(|table| &self.roots.tables[table]) else { return Ok(()) };
        let (name, id, data) = (table.name.as_bytes(), &self.id, &self.data);
        if let Some((rows, index)) = &mut self.own {
            let rowid = rows.append(pages, &[Text(id), Text(data)])?;
            index.append(pages, &[Text(id), Integer(rowid)])?;
        }
        if table.is_untyped {
            let rowid = self.untyped.0.append(pages, &[Text(name), Text(id), Text(data)])?;
            self.untyped.1.append(pages, &[Text(name), Text(id), Integer(rowid)])?;
        }
        if table.is_updated {
            self.updated.append(pages, &[Text(name), Text(id)])?;
        }
        Ok(())
    }

    fn finish_own(&mut self, pages: &mut Pages) -> io::Result<()> {
        self.own.take().map_or(Ok(()), |(rows, index)| rows.finish(pages).and_then(|()| index.finish(pages)))
    }

    fn finish(mut self, pages: &mut Pages) -> io::Result<()> {
        self.publish(pages)?;
        self.finish_own(pages)?;
        [self.untyped.0, self.untyped.1, self.updated].into_iter().try_for_each(|tree| tree.finish(pages))
    }
}
