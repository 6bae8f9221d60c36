//! Finds the keys that must go along with a node's `lower` and `upper`.
//!
//! Unless its plan is [fitted](Plan::fitted) to ASCII, a node changes the case of all of a claim's letters. A key that kept to ASCII, as the source may, would
//! then miss its own user's claim. So a config that cannot be fitted, and has such a key, is [refused](Plan::case_faults).

use std::borrow::Borrow;
use std::collections::BTreeSet;

use bucketsync_model::Value;

use crate::diagnostic::{Diagnostic, Severity};
use crate::expr::{Expr, Function};
use crate::leaves::{Document, Field};
use crate::parse::query::Form;
use crate::plan::{Definition, Fault, Plan, Slot, Step, Stream, routed_mut};
use crate::source_types::{SourceTable, TypeModifier};
use crate::typing::Database;

pub const CASES: [Function; 2] = [Function::Lower, Function::Upper];
const NAMES: [Field; 3] = [Field::Schema, Field::TableName, Field::TableSuffix];

/// What a definition's keys and results are matched with, as to one of those functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Partner {
    /// Only what the source would compute.
    Exact,
    /// Perhaps a value in which all letters were changed.
    Unicode,
    /// The same, and a denial goes by that value.
    Denied,
}

impl Plan {
    /// By definition index.
    pub(crate) fn partners(&self, case: Function) -> Vec<Partner> {
        let mut partners = vec![Partner::Exact; self.definitions.len()];
        let grants = self.routed().flat_map(|stream| stream.grants.iter().map(move |it| (stream, it)));
        let mut exact = Vec::from_iter(grants.map(|(stream, grant)| {
            let read = self.with_links(grant.route.lookups().into_iter().chain([grant.definition]));
            let by_node = grant.route.values().iter().any(|it| self.node_calls(stream, it, case))
                || read.iter().flat_map(|it| self.definitions[*it].matched()).any(has_other_letters);
            (stream, &grant.route, read, by_node)
        }));
        let calls = Vec::from_iter(self.definitions.iter().map(|it| it.matches_by(case)));
        // Grants that share such a key must agree on it.
        while let Some(nth) = exact.iter().position(|(.., read, by_node)| {
            *by_node || read.iter().any(|&it| calls[it] && partners[it] != Partner::Exact)
        }) {
            let (stream, route, read, _) = exact.swap_remove(nth);
            for &definition in &read {
                if partners[definition] == Partner::Exact {
                    partners[definition] = Partner::Unicode;
                }
            }
            for (around, denial) in route.denials() {
                let own = self.with_links(denial.route.lookups());
                let is_changed = |slot: &Slot| match *slot {
                    Slot::Produced { step, column }
                        if let Step::Lookup { definition, .. } = around.steps[step] =>
                    {
                        let lookup = &self.definitions[definition];
                        lookup
                            .selections
                            .iter()
                            .any(|it| it.results().get(column).is_some_and(|it| it.calls(case)))
                    }
                    Slot::Produced { .. } | Slot::Argument(_) => true,
                    Slot::Connection(_) | Slot::Subscription(_) => false,
                };
                let outer = || denial.arguments.iter().chain(&denial.probe);
                if outer().chain(denial.route.values()).any(|it| self.node_calls(stream, it, case))
                    || outer().any(|it| it.any_leaf(is_changed))
                    || own.len() > 1 && own.iter().any(|it| calls[*it])
                {
                    own.into_iter().for_each(|it| partners[it] = Partner::Denied);
                }
            }
        }
        partners
    }

    /// Whether nodes change a case, and no key or result has letters that the source changes otherwise than under the collation C.
    pub(crate) fn nodes_should_keep_to_ascii(&self, tables: &[SourceTable]) -> bool {
        let inputs = self.routed().flat_map(|it| &it.subscription_inputs).chain(&self.inputs);
        let inputs = Vec::from_iter(inputs.map(|it| &it.value));
        let on_routes =
            Vec::from_iter(self.routed().flat_map(|it| &it.grants).flat_map(|it| it.route.values()));
        let knows_others = |definition: &Definition| {
            let read = tables.iter().filter(|table| definition.tables.iter().any(|it| it.reads(table)));
            let others = read
                .flat_map(|it| &it.columns)
                .filter(|it| it.class.is_collatable() && !it.modifier.has_ascii_case());
            let others = Vec::from_iter(others.map(|it| Field::Column(it.name.clone())));
            definition
                .matched()
                .any(|value| has_other_letters(value) || value.any_leaf(|it| others.contains(it)))
        };
        self.nodes_change_case()
            && !inputs.into_iter().any(has_other_letters)
            && !on_routes.into_iter().any(has_other_letters)
            && !self.definitions.iter().any(knows_others)
    }

    /// The keys that would change the case of all letters, though the source keeps to ASCII in them, so that `É` would get the rows of `é`.
    /// `has_ascii_case` is as for [`Plan::best_fit`]. A denial's own keys hold in either reading.
    pub fn case_faults(&self, tables: &[SourceTable], has_ascii_case: bool) -> Vec<Fault> {
        let mut faults = if has_ascii_case { self.name_faults(tables) } else { Vec::new() };
        if self.best_fit(tables, has_ascii_case).has_ascii_case {
            return faults;
        }
        let misses_its_fit = has_ascii_case && !self.fit.has_ascii_case && self.nodes_change_case();
        for (case, partners) in CASES.map(|case| (case, self.partners(case))) {
            let inexact = self
                .definitions
                .iter()
                .enumerate()
                .filter(|(nth, it)| partners[*nth] != Partner::Exact && !it.denies());
            for (definition, selection) in
                inexact.flat_map(|(nth, it)| it.selections.iter().map(move |it| (nth, it)))
            {
                let read = tables.iter().filter(|it| selection.table.reads(it));
                let mut of_ascii = read.flat_map(|it| &it.columns).filter(|it| it.modifier.has_ascii_case());
                let matched =
                    || selection.keys.iter().chain(selection.results()).chain(&selection.expansions);
                let Some(column) = of_ascii.find(|column| {
                    let reads = |value: &Expr<Field>| {
                        value.any_leaf(|it| matches!(it, Field::Column(name) if *name == column.name))
                    };
                    matched().any(|it| {
                        reads(it) && (it.calls(case) || misses_its_fit && column.class.is_collatable())
                    })
                }) else {
                    continue;
                };
                let error = Diagnostic {
                    severity: Severity::Error,
                    message: format!(
                        "`{}` has the collation C, under which only ASCII has a case, and here `É` would match `é`",
                        column.name
                    ),
                    fix: "match the values as they are; or give every text column that the config matches by one collation, \
                          and keep its constants to ASCII"
                        .into(),
                    place: selection.place_of(&column.name),
                };
                faults.push(Fault { definition, tables: vec![selection.table.clone()], error });
            }
        }
        faults
    }

    /// The values that change the case of a table's name, where that has a letter which the collation C leaves as it is.
    /// A name is bound as a constant, which has no collation, so the tenant `é` would get the rows of `É`.
    fn name_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (definition, it) in self.definitions.iter().enumerate() {
            for selection in &it.selections {
                for (case, field) in CASES.into_iter().flat_map(|case| NAMES.map(|field| (case, field))) {
                    let changes_it = |it: &Expr<Field>| {
                        matches!(it, Expr::Call(called, _) if *called == case)
                            && it.any_leaf(|it| *it == field)
                    };
                    if !selection.values().any(|it| it.any_part(&changes_it)) {
                        continue;
                    }
                    let mut names =
                        tables.iter().filter(|it| selection.table.reads(it)).map(|it| match field {
                            Field::Schema => it.schema.as_str(),
                            Field::TableName => it.name.as_str(),
                            _ => selection.table.suffix(&it.name),
                        });
                    let Some(name) = names.find(|it| changes_beyond_ascii(case, it)) else { continue };
                    let error = Diagnostic {
                        severity: Severity::Error,
                        message: format!(
                            "the database has the collation C, under which only ASCII has a case, and here other letters of the name `{name}` would change too"
                        ),
                        fix: "use the name as it is, with no `lower` or `upper`".into(),
                        place: selection.table.place.clone(),
                    };
                    faults.push(Fault { definition, tables: vec![selection.table.clone()], error });
                }
            }
        }
        faults
    }

    fn nodes_change_case(&self) -> bool {
        let mut inputs = self.routed().flat_map(|it| &it.subscription_inputs).chain(&self.inputs);
        let mut on_routes = self.routed().flat_map(|it| &it.grants).flat_map(|it| it.route.values());
        inputs.any(|it| changes_case(&it.value)) || on_routes.any(changes_case)
    }

    /// Whether it changes a case, and the database's own collation has none of Unicode's special cases. One column without them shows that.
    pub(crate) fn should_have_simple_case(&self, tables: &[impl Borrow<SourceTable>]) -> bool {
        let tables = || tables.iter().map(Borrow::borrow);
        let texts = || tables().flat_map(|it| &it.columns).filter(|it| it.class.is_collatable());
        let has_simple_case = tables().any(|it| Database::of_table(it) == Database::MySql)
            || texts().any(|it| !it.modifier.has_ascii_case() && it.modifier != TypeModifier::FullCase);
        let mut notes = self.queries.all().flatten().flat_map(|it| &it.query.notes);
        has_simple_case
            && self.revision.has_source_matches()
            && (self.nodes_change_case()
                || self.definitions.iter().any(Definition::changes_case)
                || notes.any(|it| it.0 == Form::SpecialCase))
    }

    pub(crate) fn keep_nodes_to_ascii(&mut self) {
        self.change_nodes(keep_to_ascii, keep_to_ascii);
    }

    pub(crate) fn change_nodes(&mut self, of_input: fn(&mut Expr<Document>), on_route: fn(&mut Expr<Slot>)) {
        self.inputs.iter_mut().for_each(|it| of_input(&mut it.value));
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            stream.subscription_inputs.iter_mut().for_each(|it| of_input(&mut it.value));
        }
        self.change_routes(|it| it.own_values().for_each(on_route));
    }

    /// Whether a query that the two definitions share may give other keys under the collation C than it does in `earlier`.
    pub(crate) fn changes_case_otherwise(
        &self,
        definition: &Definition,
        earlier: &Self,
        former: &Definition,
    ) -> bool {
        CASES.into_iter().filter(|case| definition.denies() || definition.matches_by(*case)).any(|case| {
            let both = [(self, definition), (earlier, former)].map(|(plan, own)| {
                let index = plan.definitions.iter().position(|it| it.fingerprint == own.fingerprint)?;
                Some(plan.partners(case)[index])
            });
            both[0] != both[1] && (definition.matches_by(case) || both.contains(&Some(Partner::Denied)))
        })
    }

    fn node_calls(&self, stream: &Stream, value: &Expr<Slot>, function: Function) -> bool {
        knows_all_letters(value, function)
            || value.any_leaf(|slot| match *slot {
                Slot::Connection(index) => knows_all_letters(&self.inputs[index].value, function),
                Slot::Subscription(index) => {
                    knows_all_letters(&stream.subscription_inputs[index].value, function)
                }
                _ => false,
            })
    }

    fn with_links(&self, definitions: impl IntoIterator<Item = usize>) -> BTreeSet<usize> {
        let (mut all, mut pending) = (BTreeSet::new(), Vec::from_iter(definitions));
        while let Some(definition) = pending.pop() {
            if all.insert(definition) {
                pending.extend(self.definitions[definition].links());
            }
        }
        all
    }
}

pub fn of_ascii(case: Function) -> Function {
    if case == Function::Lower { Function::AsciiLower } else { Function::AsciiUpper }
}

fn changes_beyond_ascii(case: Function, text: &str) -> bool {
    if case == Function::Lower {
        text.to_lowercase() != text.to_ascii_lowercase()
    } else {
        text.to_uppercase() != text.to_ascii_uppercase()
    }
}

fn changes_case<Leaf>(value: &Expr<Leaf>) -> bool {
    CASES.into_iter().any(|case| value.calls(case) || value.calls(of_ascii(case)))
}

fn keep_to_ascii<Leaf>(value: &mut Expr<Leaf>) {
    let Expr::Call(function, arguments) = value else { return };
    if CASES.contains(function) {
        *function = of_ascii(*function);
    }
    arguments.iter_mut().for_each(keep_to_ascii);
}

/// The compiler may have changed the case of such a constant, and it has no collation.
fn has_other_letters<Leaf>(value: &Expr<Leaf>) -> bool {
    value.any_part(&|it| matches!(it.as_literal(), Some(Value::Text(text)) if !text.is_ascii()))
}

fn knows_all_letters<Leaf>(value: &Expr<Leaf>, case: Function) -> bool {
    value.calls(case) || has_other_letters(value)
}

impl Definition {
    pub(crate) fn changes_case(&self) -> bool {
        self.selections.iter().flat_map(|it| it.values()).any(changes_case)
    }

    fn matched(&self) -> impl Iterator<Item = &Expr<Field>> {
        self.selections.iter().flat_map(|it| it.keys.iter().chain(it.results()).chain(&it.expansions))
    }

    fn matches_by(&self, function: Function) -> bool {
        self.matched().any(|it| it.calls(function))
    }
}
