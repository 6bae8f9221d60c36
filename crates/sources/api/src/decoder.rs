//! From the fields of a tuple to the values that sync rules see.

use std::any::Any;
use std::fmt::Debug;

use bucketsync_model::Value;

use crate::{Field, TypeModifier, ValueOptions};

/// Decodes one table's rows, on worker threads. A connector may keep in it whatever else it knows of the table, and get
/// that back by [`Table::decoder_as`](crate::Table::decoder_as).
pub trait RowDecoder: Any + Debug + Send + Sync {
    /// The value of a field of the column with this index. It cannot fail: text that does not fit stays text.
    fn value<'a>(&self, column: usize, text: &'a str, options: ValueOptions) -> Value<'a>;

    /// What conditions and keys read in place of that value, if it has lost something that the source compares by.
    fn stand_in(&self, _column: usize, _text: &str, _options: ValueOptions) -> Option<Value<'static>> {
        None
    }

    /// What the column's [class](crate::Column::class) leaves unsaid.
    fn modifier(&self, _column: usize) -> TypeModifier {
        TypeModifier::None
    }

    /// What a column of the key sorts by, if the key is not listed in the order of its index.
    fn place_in_key(&self, _column: usize) -> usize {
        0
    }

    /// A whole row, as the rules take it. A column has no text if it is NULL, or if no query reads it. If any value has a
    /// stand-in, the row is followed by a second one, which conditions and keys read.
    fn row<'a>(&self, texts: &[Option<&'a str>], options: ValueOptions) -> Vec<Value<'a>> {
        let columns = texts.iter().copied().enumerate();
        let value =
            |(column, text): (_, Option<_>)| text.map_or(Value::Null, |it| self.value(column, it, options));
        let stand_in = |(column, text): (_, Option<_>)| self.stand_in(column, text?, options);
        let mut row: Vec<_> = columns.clone().map(value).collect();
        if columns.clone().any(|column| stand_in(column).is_some()) {
            row.extend(columns.map(|column| stand_in(column).unwrap_or_else(|| value(column))));
        }
        row
    }

    /// The value of the last column of a table [of documents](crate::Table::has_documents). After an error, which says why,
    /// the row is left out of its buckets and shown in `status`.
    fn document<'a>(&self, _bytes: &'a [u8], _options: ValueOptions) -> Result<Value<'a>, String> {
        Err("its table has no documents".into())
    }

    /// False if the stream may have another value in this column than a copy. If a query reads it, each row that the stream
    /// writes is [fetched](crate::Event::Refetch). It must not be in the key.
    fn is_streamed_exactly(&self, _column: usize) -> bool {
        true
    }

    /// Whether a `needed` field of a copied row may name something that the table's description does not cover. The table is
    /// then described again, in more detail.
    fn names_unwatched_object(&self, _fields: &[Field], _needed: &[bool]) -> bool {
        false
    }
}
