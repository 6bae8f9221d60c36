//! What a row is to become.

use xxhash_rust::xxh3::xxh3_64;

use crate::index::record::{DefinitionId, RowRecord};
use crate::index::tenancy::Tenancy;
use crate::rows::left_out::Omission;
use crate::rows::outputs::Output;

pub struct NewRow<'a, I> {
    pub outputs: I,
    /// Whether any output is [conditional](Output::is_conditional).
    pub is_conditional: bool,
    pub kept: &'a [u8],
    pub inputs: &'a [u8],
    pub copies: u32,
    pub marks_key: bool,
    pub omission: Option<&'a Omission>,
    /// Definitions that cannot be evaluated, and so are served to nobody. The row stays in them as it was, so that
    /// tablets get only what differs once they can.
    pub lapsed: &'a [DefinitionId],
    /// Whether it is only compared with its record. Then it is copied for every open share, whatever that costs.
    pub is_only_compared: bool,
    pub tenancy: Option<Tenancy>,
    /// The name of its tenant, if it has a `tenancy`.
    pub tenant: &'a str,
}

impl<'a> NewRow<'a, std::iter::Empty<Output<'a>>> {
    /// A row that does not exist.
    pub fn none() -> Self {
        Self {
            outputs: std::iter::empty(),
            is_conditional: false,
            kept: &[],
            inputs: &[],
            copies: 0,
            marks_key: false,
            omission: None,
            lapsed: &[],
            is_only_compared: false,
            tenancy: None,
            tenant: "",
        }
    }
}

impl<'a, I> NewRow<'a, I> {
    pub fn with_outputs<J>(self, outputs: J) -> NewRow<'a, J> {
        let Self {
            is_conditional,
            kept,
            inputs,
            copies,
            marks_key,
            omission,
            lapsed,
            is_only_compared,
            tenancy,
            tenant,
            ..
        } = self;
        NewRow {
            outputs,
            is_conditional,
            kept,
            inputs,
            copies,
            marks_key,
            omission,
            lapsed,
            is_only_compared,
            tenancy,
            tenant,
        }
    }

    /// Its record, but for the outputs.
    pub fn record(&self) -> RowRecord<'a> {
        RowRecord {
            copies: self.copies,
            marks_key: self.marks_key,
            kept: (!self.kept.is_empty()).then(|| xxh3_64(self.kept)),
            inputs: self.inputs,
            is_left_out: self.omission.is_some(),
            tenancy: self.tenancy,
            ..RowRecord::default()
        }
    }
}
