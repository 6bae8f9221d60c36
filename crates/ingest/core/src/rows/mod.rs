//! From a source row's tuple to its outputs: decoding, evaluating the rules, and comparing with its record.

pub mod bulk;
pub mod decode;
pub mod deferred;
pub mod definition_diff;
pub mod joins;
pub mod keys;
pub mod layout;
pub mod left_out;
pub mod new_row;
pub mod outputs;
pub mod overlaps;
pub mod prepare;
pub mod room;
pub mod rules;
