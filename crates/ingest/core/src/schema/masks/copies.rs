//! A mask that comes to another table, once some values are masked.
//!
//! No catalog shows where a table's rows came from. Any table that no pin knows may be a copy of a masked one, with the masked values
//! under any name. So beside its mask, `*` gives only the columns that tablets have already.

use bucketsync_rules::{Mask, MaskKind, Plan, Star, StarLimit};
use bucketsync_source_api::Table;
use itertools::Itertools;

use super::{Masks, Pin, names, reads, sent_by};
use crate::Refusal;
use crate::identity::DatabaseId;
use crate::rows::rules::{Rules, views};
use crate::schema::SourceSchema;
use crate::schema::tables::Tables;

/// Whether a new `mask` may be meant for values that one of the `pins` hides, in a table that none of them knows.
pub(super) fn may_be_a_copy(pins: &[Pin], mask: Mask, table: &Table, database: DatabaseId) -> bool {
    let has_column = table.number_of(mask.name).is_some();
    pins.iter().any(|it| it.hides_values() && (has_column || it.mask.name == mask.name))
        && !pins.iter().any(|it| it.concerns(table, database, mask.name))
}

impl Masks {
    /// Refuses a plan whose `*` would give new columns of such a table. `served` is what tablets get today.
    pub fn admit(
        &self,
        plan: &Plan,
        served: (&Tables, &Rules),
        schema: &SourceSchema,
        database: DatabaseId,
    ) -> Result<(), Refusal> {
        let is_active = |fingerprint| {
            served.1.definitions().any(|(it, target)| target.is_active && it.fingerprint == fingerprint)
        };
        for (nth, definition) in
            plan.definitions().iter().enumerate().filter(|(_, it)| !is_active(it.fingerprint))
        {
            for mask in definition
                .masks()
                .filter(|mask| mask.kind != MaskKind::Cast && self.pins.iter().all(|it| it.mask != mask.id()))
            {
                for table in schema
                    .tables()
                    .filter(|it| reads(mask, it) && may_be_a_copy(&self.pins, mask, it, database))
                {
                    let limit = StarLimit { mask: mask.id(), columns: sent_by(definition, table, served) };
                    let bound = plan.bind_views(&views(table, |_| Star::Always), &[], &[limit], [nth]);
                    let Some(first) = bound.hidden_columns().first() else { continue };
                    let columns = names(table).filter(|it| it != mask.name).map(quoted).join(", ");
                    return Err(Refusal::Invalid(format!(
                        "line {}: {} may be a copy of a table that has masked values, and `*` could send them under another \
                         name. Fix: in place of `*`, list the columns that tablets may have, out of: {columns}",
                        first.place.line, table.name
                    )));
                }
            }
        }
        Ok(())
    }
}

fn quoted(name: String) -> String {
    let is_plain = name.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_');
    if is_plain { name } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
