//! In `crew = parameter AND crew IN (SELECT crew …)`, the planner has the request's text stand in for both documents' fields. Those must
//! still have [one type](super::lookalikes), so the grant is repeated for each type that the text can have.

use crate::expr::{Expr, Function};
use crate::plan::{Definition, Grant, Slot, Step};

/// A request's value that a grant ends in, and that other rows must equal too.
pub(super) struct StandIn {
    pub parameter: usize,
    pub keys: Vec<PartOfKey>,
    /// A tree's value that it must equal. That is at hand, with its type.
    pub of_tree: Option<Expr<Slot>>,
}

pub(super) struct PartOfKey {
    step: usize,
    pub definition: usize,
    pub part: usize,
}

pub(super) fn stand_ins(Grant { route, has_merged_keys, .. }: &Grant) -> Vec<StandIn> {
    let producer =
        |slot: &Slot| if let Slot::Produced { step, .. } = *slot { Some(&route.steps[step]) } else { None };
    let is_requested = |value: &Expr<Slot>| {
        !value.any_leaf(|it| producer(it).is_some_and(|it| !matches!(it, Step::Each(_))))
    };
    let requested = route.parameters.iter().enumerate().filter(|it| *has_merged_keys && is_requested(it.1));
    let each = requested.map(|(parameter, value)| {
        let mut found = StandIn { parameter, keys: Vec::new(), of_tree: None };
        for (step, it) in route.steps.iter().enumerate() {
            if let Step::Lookup { definition, key } = it {
                let parts = (0..key.len()).filter(|it| key[*it] == *value);
                found.keys.extend(parts.map(|part| PartOfKey { step, definition: *definition, part }));
            }
            let Step::Require(tests) = it else { continue };
            for test in tests {
                if let Expr::Call(Function::Equal, sides) = test
                    && sides[0] == *value
                    && matches!(&sides[1], Expr::Leaf(slot) if matches!(producer(slot), Some(Step::Tree(_))))
                {
                    found.of_tree = Some(sides[1].clone());
                }
            }
        }
        found
    });
    each.collect()
}

pub(super) fn with_one_type(grant: Grant, definitions: &[Definition]) -> Vec<Grant> {
    let is_marked = |definition: usize, nth: usize| {
        definitions[definition].selections[0].lookalikes.are_parameters_marked.get(nth) == Some(&true)
    };
    let mut marked = stand_ins(&grant);
    marked.retain(|it| is_marked(grant.definition, it.parameter));
    marked.into_iter().fold(vec![grant], |mut all, StandIn { parameter, mut keys, of_tree }| {
        keys.retain(|it| is_marked(it.definition, it.part));
        if let Some(value) = of_tree {
            all.iter_mut().for_each(|it| it.route.parameters[parameter] = value.clone());
        } else if !keys.is_empty() {
            let types = [Function::NoLookalike, Function::MarkedLookalike];
            all = all
                .iter()
                .flat_map(|grant| types.map(|it| typed(grant.clone(), parameter, &keys, it)))
                .collect();
        }
        all
    })
}

fn typed(mut grant: Grant, parameter: usize, keys: &[PartOfKey], function: Function) -> Grant {
    let value = Expr::Call(function, vec![grant.route.parameters[parameter].clone()]);
    for &PartOfKey { step, part, .. } in keys {
        if let Step::Lookup { key, .. } = &mut grant.route.steps[step] {
            key[part] = value.clone();
        }
    }
    grant.route.parameters[parameter] = value;
    grant.is_split_off |= function == Function::MarkedLookalike;
    grant
}
