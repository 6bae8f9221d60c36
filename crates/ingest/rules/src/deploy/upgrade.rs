//! Finds what a config that an earlier release stored would mean if it were deployed now.

use std::collections::BTreeSet;

use bucketsync_model::Catalog;

use crate::compile::{Reading, compile_in_part};
use crate::diagnostic::Severity;
use crate::dialect::{Dialect, Revision};
use crate::expr::{Expr, Function, Mark, Spelling};
use crate::leaves::Field;
use crate::parse::config::Joining;
use crate::plan::selection::{Member, Selection, Shape};
use crate::plan::{Definition, Grant, Plan, Slot, Step, Stream};
use crate::source_types::{ColumnType, SourceTable, TypeModifier};

/// A stored config, beside its current reading.
#[derive(Debug)]
pub struct Upgrade {
    stored: Plan,
    /// Whether the current reading has the other kind of `*`.
    has_other_star: bool,
    changes: Vec<ChangedDefinition>,
    has_same_buckets: bool,
}

/// A definition of the stored plan that would give some user other rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangedDefinition {
    pub definition: usize,
    /// Names the stream or query, and its line.
    pub reason: String,
}

impl Upgrade {
    /// Compiles a stored config both ways. Returns `None` if the config has the current reading already, or has none at
    /// all.
    pub fn of(catalog: &Catalog) -> Option<Self> {
        if catalog.language_revision != Revision::Original as u32 {
            return None;
        }
        let stored = Plan::compile_stored(catalog).ok()?;
        let read_anew = |planning| {
            let reading = Reading { stored_as: None, planning, nulls_as_in: Revision::Original };
            let unjoined = &|_: &str, _| Joining::Never;
            compile_in_part(
                &catalog.config,
                reading,
                unjoined,
                crate::compile::Known::only(&catalog.layout),
                Default::default(),
            )
        };
        // Lookups are ordered as they were, since their order changes what a route costs but not what it gives.
        let (reread, found) = read_anew(Revision::Original);
        let reread = reread?;
        let error = found.iter().find(|it| it.severity == Severity::Error);
        let mut changes = Vec::new();
        for (name, stream) in &stored.streams {
            let [before, after] =
                [(&stored, Some(stream)), (&reread, reread.streams.get(name))].map(|(plan, stream)| {
                    let grants =
                        stream.into_iter().flat_map(|it| it.grants.iter().map(move |grant| (it, grant)));
                    grants.map(|(stream, grant)| describe(plan, stream, grant)).collect::<Vec<_>>()
                });
            let [was, is] = [&before, &after].map(BTreeSet::from_iter);
            let changed = stream
                .grants
                .iter()
                .zip(&before)
                .filter(|(_, grant)| !is.contains(grant) || was.is_subset(&is));
            for (grant, _) in changed.filter(|_| was != is) {
                let reason = match error.filter(|_| after.len() < before.len()) {
                    Some(error) => format!("`{name}` (line {}) is no longer valid: {error}", stream.line),
                    None => {
                        format!("`{name}` (line {}) now means what it does on PowerSync Service", stream.line)
                    }
                };
                changes.push(ChangedDefinition { definition: grant.definition, reason });
            }
        }
        let fingerprints =
            |plan: &Plan| BTreeSet::from_iter(plan.definitions.iter().map(|it| it.fingerprint));
        let has_same_buckets = read_anew(Revision::Current).0.is_some_and(|current| {
            error.is_none()
                && fingerprints(&current) == fingerprints(&stored)
                && !current.definitions.iter().any(|it| current.may_write_otherwise(&stored, it, &[]))
        });
        Some(Self { has_other_star: reread.hides_private_columns(), stored, changes, has_same_buckets })
    }

    /// Each affected definition once, by its index in [`Plan::compile_stored`].
    pub fn changes(&self, tables: &[SourceTable]) -> Vec<ChangedDefinition> {
        let definitions = self.stored.definitions.iter().enumerate().filter(|_| self.has_other_star);
        let by_star = definitions.filter_map(|(index, definition)| {
            let (table, column) = definition.column_that_star_decides(tables)?;
            let reason = format!(
                "in `{}`, `*` would no longer send the column `{column}` of {}.{} as it is",
                definition.name, table.schema, table.name
            );
            Some(ChangedDefinition { definition: index, reason })
        });
        let mut changes: Vec<_> = self.changes.iter().cloned().chain(by_star).collect();
        changes.sort_by_key(|change| change.definition);
        changes.dedup_by_key(|change| change.definition);
        changes
    }

    /// Whether the current reading needs no other bucket or lookup, and but for its changes writes rows alike.
    pub fn has_same_buckets(&self) -> bool {
        self.has_same_buckets
    }
}

/// A grant in a form that is equal across plans if it gives out the same buckets.
fn describe(plan: &Plan, stream: &Stream, grant: &Grant) -> String {
    let text = |values: &[Expr<Slot>]| {
        let spelt = values.iter().map(|value| {
            let spelt = value.map_leaves(&mut |slot| match *slot {
                Slot::Connection(index) => {
                    plan.inputs[index].value.map_leaves(&mut |it| Expr::Leaf(it.to_string()))
                }
                Slot::Subscription(index) => {
                    stream.subscription_inputs[index].value.map_leaves(&mut |it| Expr::Leaf(it.to_string()))
                }
                Slot::Produced { step, column } => Expr::Leaf(format!("{step}.{column}")),
                Slot::Argument(index) => Expr::Leaf(index.to_string()),
            });
            spelt.to_string()
        });
        spelt.collect::<Vec<_>>()
    };
    let steps = grant.route.steps.iter().map(|step| match step {
        Step::Require(conditions) => format!("require {:?}", text(conditions)),
        Step::Each(array) => format!("each {:?}", text(std::slice::from_ref(array))),
        // The stored reading has none of these.
        Step::Tree(_) | Step::Unless(_) => format!("{step:?}"),
        Step::Lookup { definition, key } => {
            format!("{:?} {:?}", plan.definitions[*definition].fingerprint, text(key))
        }
    });
    let (fingerprint, steps) = (plan.definitions[grant.definition].fingerprint, steps.collect::<Vec<_>>());
    format!("{fingerprint:?} {steps:?} {:?}", text(&grant.route.parameters))
}

impl Plan {
    /// Whether `*` is that of editions 1 and 2.
    pub fn hides_private_columns(&self) -> bool {
        self.dialect == Dialect::Classic
    }

    /// Whether this plan may write a row of `definition` otherwise than `earlier`, which has its fingerprint too.
    pub fn may_write_otherwise(
        &self,
        earlier: &Self,
        definition: &Definition,
        tables: &[SourceTable],
    ) -> bool {
        let mut members = definition.selections.iter().flat_map(|selection| members(&selection.shape));
        let extracts_json =
            members.any(|member| matches!(member, Member::Named(_, value) if value.extracts_json()));
        let values = || definition.selections.iter().flat_map(|it| it.values());
        let read = || tables.iter().filter(|table| definition.tables.iter().any(|it| it.reads(table)));
        extracts_json && self.dialect.respells_numbers() != earlier.dialect.respells_numbers()
            || self.hides_private_columns() != earlier.hides_private_columns()
                && definition.column_that_star_decides(tables).is_some()
            || (read().any(SourceTable::has_documents)
                || values().any(|it| it.extracts_json() || it.any_part(&Expr::has_a_fractional_type)))
                && self.marks(definition) != earlier.marks(definition)
            || self.keeps_json_nulls != earlier.keeps_json_nulls
                && values().any(|it| it.calls(Function::LegacyJsonNulls))
            || definition.selections.iter().any(|it| self.reads_documents(it) != earlier.reads_documents(it))
                && definition.may_match_booleans()
            || (definition.selections.iter())
                .any(|it| it.matches_a_member() && self.has_text_members(it) != earlier.has_text_members(it))
            || self.has_source_matches() != earlier.has_source_matches()
                && read().any(|it| definition.chooses_a_date_of(it))
            || self.numbered_flags(definition) != earlier.numbered_flags(definition)
            || self.lookalikes(definition) != earlier.lookalikes(definition)
            || self.fit.has_simple_case != earlier.fit.has_simple_case
                && (definition.changes_case() || definition.denies())
            || self.fit.denies_by_text
                && !earlier.fit.denies_by_text
                && definition.selections.iter().any(Selection::denies_by_a_member)
            || self.spellings(definition) != earlier.spellings(definition)
            || definition.denies() && self.requested_keys(definition) != earlier.requested_keys(definition)
            || self.changes_case_otherwise(definition, earlier, definition)
                && read().flat_map(|it| &it.columns).any(|it| it.modifier.has_ascii_case())
    }

    /// Which keys of this plan's definition with that fingerprint are flags that are spelt as numbers.
    fn numbered_flags(&self, definition: &Definition) -> &[usize] {
        let own = self.definitions.iter().find(|it| it.fingerprint == definition.fingerprint);
        own.and_then(|it| it.selections.first()).map_or(&[], |it| &it.numbered_flags)
    }

    /// Which keys and results of this plan's definition with that fingerprint mark a lookalike, and which have both spellings.
    fn lookalikes(&self, definition: &Definition) -> Vec<[&[usize]; 3]> {
        let own = self.definitions.iter().filter(|it| it.fingerprint == definition.fingerprint);
        let all = own.flat_map(|it| &it.selections).map(|it| &it.lookalikes);
        let mut all =
            Vec::from_iter(all.map(|it| [&it.marked[..], &it.in_both_spellings[..], &it.numbered[..]]));
        while all.pop_if(|it| it.iter().all(|it| it.is_empty())).is_some() {}
        all
    }

    /// Which of its values each query of this plan's definition with that fingerprint stores in the spelling of a collation.
    fn spellings(&self, definition: &Definition) -> BTreeSet<(String, usize, Spelling)> {
        let own = self.definitions.iter().filter(|it| it.fingerprint == definition.fingerprint);
        let all = own.flat_map(|it| &it.selections);
        all.flat_map(|of| of.spellings.stored().map(|(nth, it)| (of.canonical(), nth, it))).collect()
    }

    /// Only JSON is filed otherwise for these.
    fn requested_keys(&self, definition: &Definition) -> Option<Vec<bool>> {
        let reads_json =
            |it: &Selection| !it.expansions.is_empty() || it.looked_up().iter().any(Expr::extracts_json);
        let index = self.definitions.iter().position(|it| it.fingerprint == definition.fingerprint)?;
        definition.selections.iter().any(reads_json).then(|| self.keys_that_only_requests_meet(index))
    }

    /// How this plan's definition with that fingerprint has marked its constants. The fingerprint does not show that.
    fn marks(&self, definition: &Definition) -> BTreeSet<(String, Vec<Mark>)> {
        let own = self.definitions.iter().filter(|it| it.fingerprint == definition.fingerprint);
        let values = own.flat_map(|it| &it.selections).flat_map(|it| it.values());
        values.map(|it| (it.to_string(), it.marks())).collect()
    }
}

fn members(shape: &Shape) -> &[Member] {
    if let Shape::Object { members, .. } = shape { members } else { &[] }
}

impl Definition {
    /// Whether it selects a `coalesce` of one of this table's dates that may not exist.
    fn chooses_a_date_of(&self, table: &SourceTable) -> bool {
        let is_a_date = |field: &Field| {
            matches!(field, Field::Column(name) if table.column(name).is_some_and(|it| {
                it.class == ColumnType::IsoTimestamp || matches!(it.modifier, TypeModifier::DigitDate { .. })
            }))
        };
        let chooses =
            |it: &Expr<Field>| matches!(it, Expr::Call(Function::Coalesce, _)) && it.any_leaf(is_a_date);
        let mut selected = self.selections.iter().flat_map(|it| members(&it.shape));
        selected.any(|it| matches!(it, Member::Named(_, value) if value.any_part(&chooses)))
    }

    /// A column that the two kinds of `*` treat differently. Two definitions with one fingerprint and different kinds
    /// hold the same rows only if there is none.
    pub fn column_that_star_decides<'t>(
        &self,
        tables: &'t [SourceTable],
    ) -> Option<(&'t SourceTable, &'t str)> {
        self.selections.iter().find_map(|selection| {
            let members = members(&selection.shape);
            let star = members.iter().rposition(|member| !matches!(member, Member::Named(..)))?;
            let is_shadowed = |column: &str| {
                members[..star].iter().any(|member| match member {
                    Member::Named(name, value) => {
                        name == column && *value != Expr::Leaf(Field::Column(name.clone()))
                    }
                    _ => false,
                })
            };
            let mut matching = tables.iter().filter(|table| selection.table.reads(table));
            matching.find_map(|table| {
                let mut names = table.columns.iter().map(|column| column.name.as_str());
                Some((table, names.find(|name| name.starts_with('_') || is_shadowed(name))?))
            })
        })
    }
}
