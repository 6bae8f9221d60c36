//! The form in which a deferred change waits in the row index.
//!
//! It has only the values that queries read, each under its column's number, so it outlasts a migration that leaves those alone.
//! After a byte for its kind, a row has the highest number of its columns, and then each value's number, whether it is NULL, and its text.

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_source_api::Field;

use super::layout::{Fields, Layout};

pub const DELETED: &[u8] = &[0];
/// The row has no change here, but has to follow a link or the clock once its table has none in a spool.
pub const UNPLACED: &[u8] = &[1];
const SMALL_ROW: u8 = 2;
const LARGE_ROW: u8 = 3;
/// A wider row is looked up at once, which is little beside its other costs.
const MOST_ROW_BYTES: usize = 8 << 10;

/// Whether [`encode`] can take this row. One that lacks a value needs its earlier version.
pub fn fits(layout: &Layout, fields: &Fields) -> bool {
    let mut needed = layout.needed_columns().iter().zip(&fields.all).filter(|(is_needed, _)| **is_needed);
    let bytes = needed.try_fold(0, |bytes, (_, field)| match field {
        Field::Null => Some(bytes),
        Field::Text(text) => Some(bytes + text.len()),
        Field::Unchanged | Field::Unprintable => None,
    });
    bytes.is_some_and(|bytes| bytes <= MOST_ROW_BYTES)
}

pub fn encode(layout: &Layout, fields: &Fields, out: &mut Vec<u8>) {
    out.push(if fields.is_large() { LARGE_ROW } else { SMALL_ROW });
    put_varint(out, layout.columns.iter().map(|it| it.number as u64).max().unwrap_or(0));
    for (column, field) in layout.columns.iter().zip(&fields.all).filter(|(column, _)| column.is_read) {
        put_varint(out, (column.number as u64) << 1 | u64::from(*field == Field::Null));
        if let Field::Text(text) = field {
            put_bytes(out, text.as_bytes());
        }
    }
}

/// `None` for a delete. A column that has been added since is NULL, and one that was not read at the time is [missing](Fields::missing).
pub fn decode<'a>(layout: &Layout, change: &'a [u8]) -> Result<Option<Fields<'a>>, Malformed> {
    let Some((&kind, rest)) = change.split_first().filter(|_| change != DELETED) else { return Ok(None) };
    let mut reader = Reader(rest);
    let (last_number, mut all) = (reader.varint()?, vec![Field::Unchanged; layout.columns.len()]);
    let mut next = 0;
    while !reader.is_empty() {
        let head = reader.varint()?;
        let text = |bytes| str::from_utf8(bytes).map_err(|_| Malformed("a deferred value is not text"));
        let field = if head & 1 == 1 { Field::Null } else { Field::Text(text(reader.bytes()?)?) };
        // The columns are nearly always in the order that they had.
        let mut places = (next..all.len()).chain(0..next);
        if let Some(place) = places.find(|&place| layout.columns[place].number as u64 == head >> 1) {
            (all[place], next) = (field, place + 1);
        }
    }
    let mut fields = Fields { all, was_large: kind == LARGE_ROW, ..Fields::default() };
    for (place, column) in layout.columns.iter().enumerate() {
        if fields.all[place] == Field::Unchanged {
            fields.all[place] = Field::Null;
            fields.missing.extend((column.is_read && column.number as u64 <= last_number).then_some(place));
        }
    }
    Ok(Some(fields))
}
