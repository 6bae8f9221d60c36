//! Finds, on a worker, the rows of a copy that call for no write. In a repair that is nearly all of them, and the ordered
//! stage would set its pace.
//!
//! The record was read after the stream had passed the snapshot. So it is as if the ordered stage had compared the row then.

use crate::index::record::RowRecord;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::{Comparison, Outputs, compare};
use crate::rows::prepare::{PreparedRow, Rows};

pub fn remove_from(Rows { rows, outputs, .. }: &mut Rows) {
    rows.retain(|(_, row)| !row.as_ref().is_ok_and(|row| is_unchanged(row, outputs)));
}

/// About how much data these rows are going to put. It is written twice, at under half of its size.
pub fn new_data_bytes(Rows { rows, outputs, .. }: &Rows) -> usize {
    let of_row = |PreparedRow { record_read, evaluated }: &PreparedRow| {
        let stored = record_read.value().and_then(|it| RowRecord::decode(it).ok()).unwrap_or_default();
        let new = compare(&stored, outputs.get(evaluated.outputs.clone())).map(|it| match it {
            Comparison::Added(output) | Comparison::Changed(_, output) => output.row.data.len(),
            Comparison::Same(..) | Comparison::Gone(_) => 0,
        });
        new.sum::<usize>() + if stored.kept.is_none() { evaluated.kept.len() } else { 0 }
    };
    rows.iter().map(|(_, row)| row.as_ref().map_or_else(|tuple| tuple.byte_len(), of_row)).sum()
}

/// Only for a row that has outputs and nothing else.
fn is_unchanged(PreparedRow { record_read, evaluated }: &PreparedRow, outputs: &Outputs) -> bool {
    let (
        Some(Ok(stored)),
        NewRow {
            outputs,
            is_conditional: false,
            kept: [],
            inputs: [],
            marks_key: false,
            omission: None,
            lapsed: [],
            copies: _,
            is_only_compared: _,
            tenant: _,
            tenancy,
        },
    ) = (record_read.value().map(RowRecord::decode), evaluated.row(outputs, 1))
    else {
        return false;
    };
    matches!(
        stored,
        RowRecord {
            copies: 1,
            marks_key: false,
            kept: None,
            inputs: [],
            marks: [],
            is_left_out: false,
            tenancy: _,
            outputs: _
        }
    ) && stored.tenancy == tenancy
        && compare(&stored, outputs)
            .all(|it| matches!(it, Comparison::Same(_, output) if !output.is_contested))
}
