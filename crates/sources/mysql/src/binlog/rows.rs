//! Table maps, and the rows that follow them. Neither names a column, so they are read by a table's definition.

use bytes::Bytes;

use super::statement::Name;
use crate::column::{Column, Extent, Type};
use crate::wire::Take;
use crate::{Error, Result};

const WRITE: u8 = 30;
const UPDATE: u8 = 31;
const DELETE: u8 = 32;
/// An update in which a JSON value may be only a list of edits.
const PARTIAL_UPDATE: u8 = 39;

const NO_FOREIGN_KEY_CHECKS: u64 = 1 << 1;
/// From MySQL 9.6, unless `innodb_native_foreign_keys` is on.
const CASCADES_ARE_LOGGED: u64 = 1 << 4;

pub struct TableMap {
    /// By which the rows of the same statement name it.
    pub id: u64,
    pub database: Bytes,
    pub table: Bytes,
    /// Each column's type and its metadata.
    pub layout: Bytes,
}

impl TableMap {
    pub(super) fn parse(body: Bytes) -> Result<Self> {
        let mut rest = &body[..];
        let (id, _flags) = (rest.little(6)?, rest.bytes(2)?);
        let (database, _, table, _) = (rest.prefixed(1)?, rest.bytes(1)?, rest.prefixed(1)?, rest.bytes(1)?);
        Ok(Self {
            id,
            database: body.slice_ref(database),
            table: body.slice_ref(table),
            layout: body.slice_ref(rest),
        })
    }

    pub fn name(&self) -> Name {
        (String::from_utf8_lossy(&self.database).into(), String::from_utf8_lossy(&self.table).into())
    }

    /// A copy that keeps no receive buffer alive.
    pub fn detached(&self) -> Self {
        let [database, table, layout] =
            [&self.database, &self.table, &self.layout].map(|it| Bytes::copy_from_slice(it));
        Self { id: self.id, database, table, layout }
    }

    /// `None` if the table had other columns than these.
    pub fn extents(&self, columns: &[Column]) -> Option<Vec<Extent>> {
        let mut rest = &self.layout[..];
        let (codes, mut metadata) = (rest.counted().ok()?, rest.counted().ok()?);
        let extents = columns.iter().zip(codes).map(|(column, &code)| column.ty.extent(code, &mut metadata));
        extents.collect::<Option<_>>().filter(|_| codes.len() == columns.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Insert,
    Update,
    Delete,
}

/// One column of a row's image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cell<'a> {
    /// The session logs minimal rows.
    Absent,
    /// The session logs only the edits to a JSON value.
    Edited,
    Null,
    Stored(&'a [u8]),
}

pub struct RowsEvent {
    pub table: u64,
    pub change: Change,
    /// Whether foreign keys may have changed further rows, which are not logged.
    pub may_cascade: bool,
    has_edits: bool,
    /// From the count of columns on.
    body: Bytes,
}

fn bit(bitmap: &[u8], index: usize) -> bool {
    bitmap.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
}

impl RowsEvent {
    /// From the start of a body. `None` for another kind of event.
    pub(super) fn table_of(kind: u8, mut body: &[u8]) -> Option<u64> {
        body.little(6).ok().filter(|_| matches!(kind, WRITE | UPDATE | DELETE | PARTIAL_UPDATE))
    }

    pub(super) fn parse(kind: u8, body: Bytes) -> Result<Self> {
        let change = match kind {
            WRITE => Change::Insert,
            UPDATE | PARTIAL_UPDATE => Change::Update,
            DELETE => Change::Delete,
            _ => return Err(Error::protocol(format!("type {kind}"))),
        };
        let mut rest = &body[..];
        let (table, flags, extra) = (rest.little(6)?, rest.little(2)?, rest.little(2)? as usize);
        rest.bytes(extra.saturating_sub(2))?;
        let may_cascade =
            change != Change::Insert && flags & (NO_FOREIGN_KEY_CHECKS | CASCADES_ARE_LOGGED) == 0;
        Ok(Self { table, change, may_cascade, has_edits: kind == PARTIAL_UPDATE, body: body.slice_ref(rest) })
    }

    /// As [`TableMap::detached`].
    pub fn detached(&self) -> Self {
        Self { body: Bytes::copy_from_slice(&self.body), ..*self }
    }

    pub fn byte_len(&self) -> usize {
        self.body.len()
    }

    /// Gives each row's images from before and after. One that the change does not have is empty, and what an update leaves
    /// out of the second is taken from the first.
    pub fn for_each<'a>(
        &'a self,
        columns: &[Column],
        extents: &[Extent],
        mut visit: impl FnMut(&[Cell<'a>], &[Cell<'a>]) -> Result<()>,
    ) -> Result<()> {
        let mut rest = &self.body[..];
        if rest.length()? != extents.len() {
            return Err(Error::protocol("rows differ from their table map"));
        }
        let first = rest.bytes(extents.len().div_ceil(8))?;
        let second = if self.change == Change::Update { rest.bytes(first.len())? } else { first };
        let (mut before, mut after) = (Vec::new(), Vec::new());
        while !rest.is_empty() {
            let length = rest.len();
            if self.change != Change::Insert {
                read_image(&mut rest, first, extents, &mut before)?;
            }
            if self.change != Change::Delete {
                let json = || (0..columns.len()).filter(|&it| columns[it].ty == Type::Json);
                let has_edits = self.has_edits && rest.length()? & 1 == 1;
                let edited = if has_edits { rest.bytes(json().count().div_ceil(8))? } else { &[] };
                read_image(&mut rest, second, extents, &mut after)?;
                if has_edits {
                    json()
                        .enumerate()
                        .filter(|it| bit(edited, it.0))
                        .for_each(|it| after[it.1] = Cell::Edited);
                }
                after
                    .iter_mut()
                    .zip(&before)
                    .filter(|it| *it.0 == Cell::Absent)
                    .for_each(|(new, old)| *new = *old);
            }
            if rest.len() == length {
                return Err(Error::protocol("a row has no columns"));
            }
            visit(&before, &after)?;
        }
        Ok(())
    }
}

fn read_image<'a>(
    rest: &mut &'a [u8],
    present: &[u8],
    extents: &[Extent],
    image: &mut Vec<Cell<'a>>,
) -> Result<()> {
    let present = || (0..extents.len()).filter(|&column| bit(present, column));
    let nulls = rest.bytes(present().count().div_ceil(8))?;
    image.clear();
    image.resize(extents.len(), Cell::Absent);
    for (nth, column) in present().enumerate() {
        image[column] = match extents[column] {
            _ if bit(nulls, nth) => Cell::Null,
            Extent::Fixed(length) => Cell::Stored(rest.bytes(length)?),
            Extent::Prefixed(width) => Cell::Stored(rest.prefixed(width)?),
        };
    }
    Ok(())
}
