//! A small bucket with one op of every kind, and pages made to order, for unit tests.

use std::sync::Arc;

use bucketsync_disk::Dir;
use bucketsync_model::{Checksum, Era, OpId, Row};
use bytes::Bytes;
use tempfile::TempDir;

use crate::disk::files::{DataFile, Files, Urgency};
use crate::disk::page::{Entry, Marker, Page, PageRef, Part, Point, Section};
use crate::disk::page_builder::{Built, PageBuilder};

#[derive(Clone, Debug)]
pub enum Item {
    Entry(Entry, Vec<u8>),
    Marker(Marker),
    Forgotten(Point),
}

impl Item {
    pub fn point(&self) -> Point {
        match self {
            Self::Entry(entry, _) => entry.point(),
            Self::Marker(marker) => marker.point,
            Self::Forgotten(point) => *point,
        }
    }

    pub fn strip(&mut self, died: Era) {
        *self = Self::Marker(Marker { point: self.point(), died });
    }

    pub fn forget(&mut self) {
        *self = Self::Forgotten(self.point());
    }
}

/// | Index | Era | Op |
/// | --- | --- | --- |
/// | 0, 1, 2 | 1 | PUTs of `a`, `b` and `c` |
/// | 3 | 1 | REMOVE of `b` |
/// | 4 | 2 | PUT of `a` |
/// | 5 | 2 | REMOVE of `c` |
/// | 6 | 3 | PUT of `a` |
pub fn history() -> Vec<Item> {
    let ops = [
        (1, "a", None, true),
        (1, "b", None, true),
        (1, "c", None, true),
        (1, "b", Some(1), false),
        (2, "a", Some(0), true),
        (2, "c", Some(2), false),
        (3, "a", Some(4), true),
    ];
    let id = |index: usize| Era(ops[index].0).start().plus(index as u64 + 1);
    let mut sum = Checksum(0);
    let items = ops.iter().enumerate().map(|(index, &(_, object_id, replaces, is_put))| {
        let data = if is_put { format!("[{}0]", format!("{index},").repeat(30)) } else { String::new() };
        let (row, mut bytes) = (Row { object_type: "t", object_id, subkey: "", data: &data }, Vec::new());
        row.encode(&mut bytes);
        let (checksum, replaces) = (row.digest().checksum(), replaces.map_or(OpId::ZERO, id));
        sum += checksum;
        let born = if is_put { OpId::ZERO } else { replaces };
        Item::Entry(Entry { id: id(index), checksum, sum, replaces, born, row_len: row.size() }, bytes)
    });
    items.collect()
}

/// A builder that holds the items as one page. Rows stand in for their packed form, which nothing here looks into.
pub fn build(start: Point, items: &[Item]) -> PageBuilder {
    let mut builder = PageBuilder::default();
    builder.begin(start);
    for item in items {
        match item {
            Item::Entry(entry, row) => builder.entry(entry, |out| out.extend_from_slice(row)),
            Item::Marker(marker) => builder.marker(*marker),
            Item::Forgotten(point) => builder.skip_to(*point),
        }
    }
    builder
}

/// Any file, for records and pages that are in memory to name in their errors.
pub fn file() -> Arc<DataFile> {
    let home = TempDir::new().unwrap();
    Arc::new(
        Files::new(Dir::existing(&home), &crate::Options { cache_bytes: 0, ..Default::default() })
            .write_whole("sample", |_| {})
            .unwrap(),
    )
}

pub fn page(start: Point, items: &[Item]) -> Page {
    let mut builder = build(start, items);
    let Built { end, may_kill, sections, .. } = builder.finish();
    let sections = sections.map(|section| Section::Loaded(Bytes::copy_from_slice(section)));
    PageRef { file: file(), start, end, may_kill, sections }.load(Part::Markers, Urgency::Flush).unwrap()
}
