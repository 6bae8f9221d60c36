//! What the queries that keep the first rows or the totals of each group would send, for a dry run. Their tables are read once more for that.

use std::collections::BTreeSet;

use bucketsync_rules::{GroupMember, Groups, Output};
use itertools::Itertools;

use super::readers::Side;
use super::scan::{Compared, Comparison, TableOf};
use super::tally::Tally;
use crate::Refusal;

/// By side.
pub struct GroupedRows([Option<Groups>; 2]);

impl GroupedRows {
    pub async fn read(
        comparison: &Comparison<'_>,
        tables: &[TableOf<'_>],
        memory_bytes: usize,
    ) -> Result<Self, Refusal> {
        let (mut all, mut wanted) = (Self([None, None]), BTreeSet::new());
        for &Compared { side, plan, .. } in &comparison.plans {
            all.0[side as usize] = Some(Groups::new(plan));
            wanted.extend(plan.definitions().iter().filter(|it| it.is_grouped()).map(|it| it.fingerprint));
        }
        let fits = |all: &Self| all.0.iter().flatten().map(Groups::bytes).sum::<usize>() <= memory_bytes;
        let add = |all: &mut Self, side: Side, _, output: Output| {
            if fits(all) {
                all.0[side as usize].iter_mut().for_each(|groups| _ = groups.add(&output));
            }
        };
        for &table in tables {
            comparison.scan(table, |it| wanted.contains(&it), &mut all, add, |_, _| {}).await?;
        }
        fits(&all).then_some(all).ok_or_else(|| {
            Refusal::Invalid(format!(
                "the first rows and the totals of all groups take more than the {} MB that a dry run may; give the voters a larger \
                 tuning.memory_mb, or deploy without a dry run",
                memory_bytes >> 20
            ))
        })
    }

    /// The output as it is sent, unless it is only counted or is not among the first of its group.
    pub fn sent<'o>(&self, side: Side, output: Output<'o>) -> Option<Output<'o>> {
        let Some(member) = GroupMember::of(output.parameters) else { return Some(output) };
        let is_kept = self.0[side as usize].as_ref()?.keeps(output.definition, member);
        is_kept.then_some(Output { parameters: member.parameters, ..output })
    }

    /// Counts the totals that have one table and id as one row, whichever side has them.
    pub fn add_totals(&self, comparison: &Comparison, tally: &mut Tally) {
        let sides = comparison
            .plans
            .iter()
            .filter_map(|&Compared { side, plan, .. }| Some((side, plan, self.0[side as usize].as_ref()?)));
        let rows = sides.flat_map(|(side, plan, groups)| {
            groups.totals().map(move |(output, data)| (side, plan, output, data))
        });
        let rows =
            rows.sorted_by_key(|(_, _, output, _)| (output.object_type, output.object_id)).collect_vec();
        for same in rows.chunk_by(|a, b| (a.2.object_type, a.2.object_id) == (b.2.object_type, b.2.object_id))
        {
            for (side, plan, output, data) in same {
                tally.add_output(
                    *side,
                    plan.definitions()[output.definition].fingerprint,
                    Output { data, ..*output },
                );
            }
            tally.end_row();
        }
        tally.end_table();
    }
}
