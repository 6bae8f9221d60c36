//! The form in which the row index holds all that is not a row.

use bucketsync_model::codec::Malformed;
use bucketsync_row_index::Key;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{IndexError, RowIndex};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("state is plain data")
}

/// `None` if the key has no value.
pub fn load<T: DeserializeOwned>(index: &RowIndex, key: Key) -> Result<Option<T>, IndexError> {
    let bytes = index.get(key)?;
    (!bytes.is_empty()).then(|| decode(&bytes)).transpose()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, IndexError> {
    Ok(serde_json::from_slice(bytes).map_err(|_| Malformed("ingest's state cannot be read"))?)
}
