//! The binlog's events, as a server sends them to a replica.

mod dump;
mod event;
mod inflater;
mod rows;
mod statement;

pub use self::dump::{Dump, Item, Offset};
pub use self::event::{Event, Start};
pub use self::rows::{Cell, Change, RowsEvent, TableMap};
pub use self::statement::{ColumnNames, Name, Statement};
