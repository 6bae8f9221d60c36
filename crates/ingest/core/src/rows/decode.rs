//! A tuple's fields as the rules take them.

use bucketsync_model::Value;
use bucketsync_source_api::{RowDecoder, ValueOptions};
use smallvec::SmallVec;

/// Each column has its text if it is read and is not NULL. A `document` is the last column's value.
pub fn decode_row<'a>(
    decoder: &dyn RowDecoder,
    texts: impl Iterator<Item = Option<&'a str>>,
    document: Option<&'a [u8]>,
    options: ValueOptions,
) -> Result<Vec<Value<'a>>, String> {
    let texts: SmallVec<[_; 32]> = texts.collect();
    let mut row = decoder.row(&texts, options);
    if let Some(bytes) = document {
        row[texts.len() - 1] = decoder.document(bytes, options)?;
    }
    Ok(row)
}
