//! From the images of a changed row to ingest's events.

use std::sync::Arc;

use bucketsync_source_api::{Event, OldTuple, Tuple};
use bytes::{BufMut, BytesMut};

use super::output::Output;
use crate::binlog::Cell;
use crate::catalog::Definition;
use crate::column::Extent;
use crate::value::print;
use crate::{Error, Result};

/// A table map that fits its table's definition.
pub struct Layout {
    pub table: Arc<Definition>,
    pub id: u32,
    pub extents: Vec<Extent>,
    pub is_wanted: bool,
}

/// Makes tuples, which share its allocations.
#[derive(Default)]
pub struct Tuples {
    bytes: BytesMut,
    printed: Vec<u8>,
}

impl Tuples {
    const BLOCK: usize = 64 << 10;

    pub fn start(&mut self, columns: usize) {
        self.bytes.clear();
        if self.bytes.capacity() < Self::BLOCK / 16 {
            self.bytes = BytesMut::with_capacity(Self::BLOCK);
        }
        self.bytes.put_u16(columns as u16);
    }

    pub fn put(&mut self, text: Option<&str>) {
        self.bytes.put_u32(text.map_or(u32::MAX, |text| text.len() as u32));
        self.bytes.put_slice(text.unwrap_or("").as_bytes());
    }

    pub fn finish(&mut self) -> Tuple {
        Tuple::queried(self.bytes.split().freeze())
    }

    /// With NULL in the columns that are not included. `None` if the image lacks one of the others.
    pub fn of_image(
        &mut self,
        table: &Definition,
        image: &[Cell],
        includes: impl Fn(usize) -> bool,
    ) -> Result<Option<Tuple>> {
        self.start(image.len());
        let mut scratch = std::mem::take(&mut self.printed);
        for (index, (cell, column)) in image.iter().zip(&table.columns).enumerate() {
            match cell {
                _ if !includes(index) => self.put(None),
                Cell::Null => self.put(None),
                Cell::Stored(stored) => {
                    let printed = print(&column.ty, stored, &mut scratch)?;
                    if column.ty.is_in_doubt(printed) {
                        return Ok(None);
                    }
                    self.put(Some(&column.ty.text(printed)));
                }
                Cell::Absent | Cell::Edited => return Ok(None),
            }
        }
        self.printed = scratch;
        Ok(Some(self.finish()))
    }

    fn key(&mut self, table: &Definition, image: &[Cell]) -> Result<Tuple> {
        let key = self.of_image(table, image, |column| table.key.contains(&column))?;
        key.ok_or_else(|| Error::protocol("a row was logged without its key"))
    }

    /// A row that is not all there is fetched.
    pub fn deliver(
        &mut self,
        layout: &Layout,
        before: &[Cell],
        after: &[Cell],
        output: &mut Output,
    ) -> Result<()> {
        let definition = &layout.table;
        let table = output.declare(definition, layout.id);
        output.note_read_by(definition);
        let keeps_key = || definition.key.iter().all(|&column| before[column] == after[column]);
        let old = match before.is_empty() || !after.is_empty() && keeps_key() {
            true => None,
            false => Some(OldTuple::Key(self.key(definition, before)?)),
        };
        let new = if after.is_empty() { None } else { self.of_image(definition, after, |_| true)? };
        output.bytes += new.as_ref().map_or(0, Tuple::byte_len);
        match new {
            Some(new) if before.is_empty() => output.push(Event::Insert { table, new }),
            Some(new) => output.push(Event::Update { table, old, new }),
            None => {
                old.into_iter().for_each(|old| output.push(Event::Delete { table, old }));
                if !after.is_empty() {
                    output.push(Event::Refetch { table, key: self.key(definition, after)? });
                }
            }
        }
        Ok(())
    }
}
