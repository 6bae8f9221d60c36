//! Groups for those who read each row once and keep nothing: rule tests and dry runs.

use std::collections::{BTreeMap, BinaryHeap};

use super::Output;
use crate::groups::{GroupMember, GroupPlan, Totals};
use crate::plan::Plan;

/// Takes memory for each row that it will give, and for no other.
pub struct Groups {
    /// By definition index.
    plans: Vec<Option<GroupPlan>>,
    groups: BTreeMap<Name, Group>,
    bytes: usize,
}

/// The definition, the group's name, and for totals their id and the rest of their row.
type Name = (usize, String, Option<[String; 2]>);

#[derive(Default)]
struct Group {
    parameters: String,
    /// Each row's values, type, id and data. The last is on top.
    first: BinaryHeap<(Vec<u8>, [String; 3])>,
    totals: Totals,
    least: Vec<Option<Vec<u8>>>,
}

impl Groups {
    pub fn new(plan: &Plan) -> Self {
        let plans = plan.definitions().iter().map(|it| it.group_plan()).collect();
        Self { plans, groups: BTreeMap::new(), bytes: 0 }
    }

    /// Returns false, and does nothing, if the output is no member of a group.
    pub fn add(&mut self, output: &Output) -> bool {
        let (Some(member), Some(plan)) = (GroupMember::of(output.parameters), &self.plans[output.definition])
        else {
            return false;
        };
        let row =
            matches!(plan, GroupPlan::Totals(_)).then(|| [output.object_id, output.data].map(String::from));
        let (values, row_bytes) = (member.values(), 256 + output.parameters.len() + output.data.len());
        let group = self.groups.entry((output.definition, member.group.into(), row)).or_insert_with(|| {
            self.bytes += row_bytes;
            Group { parameters: member.parameters.into(), ..Group::default() }
        });
        if let GroupPlan::First(limit) = *plan {
            group.first.push((values, [output.object_type, output.object_id, output.data].map(String::from)));
            match group.first.len() > limit as usize {
                true => _ = group.first.pop(),
                false => self.bytes += row_bytes,
            }
            return true;
        }
        group.totals.add(&values).expect("rules have written them");
        for (nth, candidate) in Totals::candidates(&values) {
            group.least.resize(group.least.len().max(nth + 1), None);
            if group.least[nth].as_deref().is_none_or(|least| candidate < least) {
                group.least[nth] = Some(candidate.into());
            }
        }
        true
    }

    /// Roughly, the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a member that has been added is among the first of its group.
    pub fn keeps(&self, definition: usize, member: GroupMember) -> bool {
        let last = self.groups.get(&(definition, member.group.into(), None)).and_then(|it| it.first.peek());
        last.is_some_and(|(values, _)| member.values() <= *values)
    }

    /// Each group's row of totals, before any join. Its data is given apart.
    pub fn totals(&self) -> impl Iterator<Item = (Output<'_>, String)> {
        self.groups.iter().filter_map(|((definition, _, row), group)| {
            let (Some(GroupPlan::Totals(form)), Some([id, data])) = (&self.plans[*definition], row) else {
                return None;
            };
            let data = group.totals.row(form, data, &group.least).expect("rules have written it");
            Some((group.output(*definition, [&form.object_type, id, ""]), data))
        })
    }

    /// Gives each row that the groups come to, before any join.
    pub fn finish(&self, mut sink: impl FnMut(Output<'_>)) {
        for ((definition, ..), group) in &self.groups {
            group
                .first
                .iter()
                .for_each(|(_, row)| sink(group.output(*definition, row.each_ref().map(String::as_str))));
        }
        self.totals().for_each(|(output, data)| sink(Output { data: &data, ..output }));
    }
}

impl Group {
    fn output<'a>(&'a self, definition: usize, [object_type, object_id, data]: [&'a str; 3]) -> Output<'a> {
        let (parameters, query, discriminator) = (&*self.parameters, 0, 0);
        Output {
            definition,
            query,
            parameters,
            object_type,
            object_id,
            discriminator,
            data,
            hides_key: false,
            is_joined: false,
        }
    }
}
