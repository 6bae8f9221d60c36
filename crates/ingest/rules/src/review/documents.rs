//! What a field's absence from a document may decide.
//!
//! With no schema, a field that has been renamed looks merely absent. So an absent field is NULL, except that it never
//! lets a row through, lifts a denial or shows a masked value. A config lists the fields whose absence is meant.

use std::collections::BTreeSet;

use bucketsync_model::Value;

use crate::diagnostic::{Diagnostic, Severity};
use crate::expr::{ABSENT, Expr, Folding, Function, Polarity, is_true};
use crate::leaves::Field;
use crate::plan::masks::{MaskKind, is_condition, kind_of};
use crate::plan::selection::{Member, Selection, Shape};
use crate::plan::{Fault, Plan, Route, Slot, Step};
use crate::source_types::{SourceTable, TypeModifier};

/// Whether it can make a value of a NULL.
fn absorbs_null(function: Function) -> bool {
    use Function as F;
    matches!(function, F::And | F::Or | F::Not | F::Is | F::Coalesce | F::Case | F::Nullif | F::TrueIfUnknown)
        || matches!(function, F::Typeof | F::Hex | F::Base64 | F::JsonValid)
}

pub(crate) fn may_absorb_null<Leaf>(expr: &Expr<Leaf>) -> bool {
    matches!(expr, Expr::Call(function, arguments) if absorbs_null(*function) || arguments.iter().any(may_absorb_null))
}

/// Whether it is a field, or a named member of one at any depth.
pub(crate) fn is_path(expr: &Expr<Field>) -> bool {
    match expr {
        Expr::Call(function, sides) => {
            function.extraction().is_some() && sides[1].as_literal().is_some() && is_path(&sides[0])
        }
        _ => true,
    }
}

/// The fields whose absence could show more of another's value: those that choose it, as in `iif(private, NULL, body)`, and
/// those whose default is worked into it, as in `pay * ifnull(shown, 1)`.
pub(crate) fn masks_of(value: &Expr<Field>) -> Vec<&str> {
    let mut masks = Vec::new();
    find_masks(value, true, &mut masks);
    masks
}

/// `is_sent_whole` is false within a function that may keep only a part of the value.
fn find_masks<'e>(value: &'e Expr<Field>, is_sent_whole: bool, masks: &mut Vec<&'e str>) {
    use Function as F;
    let Expr::Call(function, arguments) = value else { return };
    let chooses = matches!(function, F::Case | F::Coalesce | F::Nullif);
    let picks_part =
        function.extraction().is_some() || matches!(function, F::Substring | F::Replace | F::SplitPart);
    let is_sent_whole = is_sent_whole && (chooses || matches!(function, F::Concat | F::Upper | F::Lower));
    let shown = Vec::from_iter(arguments.iter().map(paths));
    for (nth, argument) in arguments.iter().enumerate() {
        find_masks(argument, is_sent_whole, masks);
        let is_harmless = if is_sent_whole { only_adds_text(argument) } else { !may_absorb_null(argument) };
        if !is_condition(*function, nth, arguments.len()) && (chooses || is_harmless) {
            continue;
        }
        let hides_another = |path| results_beside(*function, nth, &shown).flatten().any(|&it| it != path);
        for path in paths(argument).into_iter().filter(|path| picks_part && nth > 0 || hides_another(*path)) {
            path.visit_leaves(&mut |field| {
                if let Field::Column(name) = field {
                    masks.push(name);
                }
            });
        }
    }
}

/// The other arguments whose values may show, depending on this one. In `coalesce` those are all the later ones.
fn results_beside<T>(function: Function, nth: usize, arguments: &[T]) -> impl Iterator<Item = &T> {
    let shows = move |other| match function {
        Function::Coalesce => other > nth,
        _ => other != nth && !is_condition(function, other, arguments.len()),
    };
    arguments.iter().enumerate().filter(move |(other, _)| shows(*other)).map(|(_, it)| it)
}

/// The fields, and the members of fields, that it reads.
fn paths(expr: &Expr<Field>) -> Vec<&Expr<Field>> {
    match expr {
        Expr::Call(_, arguments) if !is_path(expr) => arguments.iter().flat_map(paths).collect(),
        _ => Vec::from_iter(expr.any_leaf(|it| matches!(it, Field::Column(_))).then_some(expr)),
    }
}

/// Whether text that is joined to it shows as much with any field as without, as it does beside `ifnull(title, '')`.
fn only_adds_text(expr: &Expr<Field>) -> bool {
    match expr {
        Expr::Call(Function::Concat | Function::Upper | Function::Lower, parts) => {
            parts.iter().all(only_adds_text)
        }
        Expr::Call(Function::Coalesce, choices) => {
            choices.last().and_then(Expr::as_literal).is_some_and(|it| !matches!(it, Value::Null))
        }
        _ => !may_absorb_null(expr),
    }
}

impl Selection {
    /// Whether this is a field, or a member of one at any depth, that the config lists as optional.
    pub(crate) fn is_optional(&self, expr: &Expr<Field>) -> bool {
        let is_listed = |name: &str| self.table.optional_fields.contains(name);
        match expr {
            Expr::Leaf(Field::Column(name)) => is_listed(name),
            Expr::Call(function, sides) if function.extraction().is_some() => {
                member_name(&sides[1]).is_some_and(is_listed) || self.is_optional(&sides[0])
            }
            _ => false,
        }
    }

    /// The names under which it sends something else than `*` would. Once such a field is renamed, `*` sends it as it is.
    pub(crate) fn masks_beside_star(&self) -> impl Iterator<Item = &str> {
        let members = if let Shape::Object { members, .. } = &self.shape { &members[..] } else { &[] };
        let has_star = members.iter().any(|member| !matches!(member, Member::Named(..)));
        members.iter().filter(move |_| has_star).filter_map(|member| {
            let Member::Named(name, value) = member else { return None };
            let shown = match value {
                Expr::Call(Function::Hex | Function::Base64, encoded) => &encoded[0],
                value => value,
            };
            let is_itself = matches!(shown, Expr::Leaf(Field::Column(column)) if column == name);
            let hides = name != "id" && !is_itself && kind_of(name, value) != MaskKind::Cast;
            (hides && !self.table.optional_fields.contains(name)).then_some(name.as_str())
        })
    }

    /// The fields and members in `expr` that are not optional, by name.
    fn required<'e>(&self, expr: &'e Expr<Field>, into: &mut Vec<(&'e str, &'e Expr<Field>)>) {
        match expr {
            Expr::Call(_, arguments) if !is_path(expr) => {
                arguments.iter().for_each(|it| self.required(it, into));
                into.extend(self.required_member(expr));
            }
            Expr::Leaf(Field::Column(name)) if !self.is_optional(expr) => into.push((name, expr)),
            Expr::Call(_, sides) if member_name(&sides[1]).is_none() => self.required(&sides[0], into),
            _ => into.extend(self.required_member(expr)),
        }
    }

    fn required_member<'e>(&self, expr: &'e Expr<Field>) -> Option<(&'e str, &'e Expr<Field>)> {
        match expr {
            Expr::Call(function, sides) if function.extraction().is_some() && !self.is_optional(expr) => {
                Some((member_name(&sides[1])?, expr))
            }
            _ => None,
        }
    }

    /// The fields that `config` spells like `ownerId` with no quotes, by the name that is read and by that spelling.
    fn folded_fields<'a>(&'a self, config: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.mentions.iter().filter_map(|(name, place)| {
            let written = config.get(place.bytes.clone())?.rsplit('.').next()?;
            let is_mixed = written.contains(char::is_lowercase) && written != name;
            (is_mixed && written.eq_ignore_ascii_case(name)).then_some((name.as_str(), written))
        })
    }

    /// Whether it sends rows with neither an `id` nor a `*`.
    fn lacks_id(&self) -> bool {
        matches!(&self.shape, Shape::Object { members, .. }
            if members.iter().all(|it| matches!(it, Member::Named(name, _) if name != "id")))
    }

    /// The fields without which it may give less than it would if they were NULL. Nodes may make something of a NULL in the `tested` results.
    fn missed_fields(&self, tested: &BTreeSet<usize>) -> BTreeSet<&str> {
        let values = self.keys.iter().chain(&self.expansions).chain(self.results()).map(|it| (it, false));
        let mut missed = BTreeSet::new();
        for (expr, is_filter) in values.chain(self.filters.iter().map(|it| (it, true))) {
            let mut fields = Vec::new();
            self.required(expr, &mut fields);
            fields.retain(|(_, field)| match with_null(expr, field).eval(&|_| Err(ABSENT)) {
                _ if self.denies => true,
                Ok(value) if is_filter => is_true(&value),
                Ok(value) => value != Value::Null,
                Err(_) => is_absorbed(expr, field),
            });
            missed.extend(fields.into_iter().map(|(name, _)| name));
        }
        let mut fields = Vec::new();
        tested.iter().for_each(|&column| self.required(&self.results()[column], &mut fields));
        missed.extend(fields.into_iter().map(|(name, _)| name));
        if let Shape::Object { members, .. } = &self.shape {
            let mut masks = Vec::new();
            for member in members {
                match member {
                    Member::Named(name, value) if name != "id" => masks.extend(masks_of(value)),
                    _ => {}
                }
            }
            missed.extend(masks.into_iter().filter(|name| !self.table.optional_fields.contains(*name)));
        }
        missed.remove("_id");
        missed
    }
}

/// The last key of a selector, as `private` is of `'$.flags.private'`.
fn member_name(selector: &Expr<Field>) -> Option<&str> {
    let Some(Value::Text(path)) = selector.as_literal() else { return None };
    path.rsplit('.').next().map(|key| key.trim_matches('"'))
}

fn with_null<Leaf: Clone + PartialEq>(expr: &Expr<Leaf>, field: &Expr<Leaf>) -> Expr<Leaf> {
    match expr {
        _ if expr == field => Expr::NULL,
        Expr::Call(function, arguments) => {
            Expr::Call(*function, arguments.iter().map(|it| with_null(it, field)).collect())
        }
        other => other.clone(),
    }
}

/// Whether something other than a plain `AND` or `OR` can make a value of its NULL.
fn is_absorbed<Leaf: Clone + PartialEq>(expr: &Expr<Leaf>, field: &Expr<Leaf>) -> bool {
    let Expr::Call(function, arguments) = expr else { return false };
    match absorbs_null(*function) && !matches!(function, Function::And | Function::Or) {
        true => with_null(expr, field) != *expr,
        false => arguments.iter().any(|it| is_absorbed(it, field)),
    }
}

/// `fix` leads up to the comment that lists the field.
fn diagnostic(
    severity: Severity,
    selection: &Selection,
    name: &str,
    message: String,
    fix: &str,
) -> Diagnostic {
    let fix = format!("{fix}, put the comment `# optional-fields: {name}` above the stream");
    Diagnostic { severity, message, fix, place: selection.place_of(name) }
}

/// What is wrong with the selection's names. A field that no document has must not be optional: it would open its filter.
fn check_names(selection: &Selection, config: &str) -> Vec<Diagnostic> {
    let severity = |is_error| if is_error { Severity::Error } else { Severity::Warning };
    let folded = selection.folded_fields(config).map(|(name, written)| Diagnostic {
        severity: severity(selection.table.optional_fields.contains(name)),
        message: format!("`{written}` has no quotes, so it reads the field `{name}`"),
        fix: format!("write `\"{written}\"`; if the field's name is in lower case, write it so"),
        place: selection.place_of(name),
    });
    let no_id = selection.lacks_id().then(|| Diagnostic {
        severity: Severity::Error,
        message: "a tablet would keep only one of the rows, since the query selects no `id`".into(),
        fix: "select `_id AS id`".into(),
        place: selection.table.place.clone(),
    });
    folded.chain(no_id).collect()
}

/// Whether a route would give more for want of the collation of this lookup's results. Only a denial's keys and its list heed one.
fn tests_a_result(route: &Route, lookup: usize, polarity: Polarity) -> bool {
    let is_result = |slot: &Slot| matches!(*slot, Slot::Produced { step, .. } if matches!(route.steps[step], Step::Lookup { definition, .. } if definition == lookup));
    route.steps.iter().any(|step| match step {
        Step::Require(tests) => tests.iter().any(|it| may_miss_a_spelling(it, polarity, &is_result)),
        Step::Unless(denials) => denials.iter().any(|it| {
            // A denial by a claim has no table whose collation it could follow.
            it.route.lookups().is_empty()
                && it.probe.iter().any(|it| may_be_text(it) && it.any_leaf(is_result))
                || tests_a_result(&it.route, lookup, Polarity::Either)
        }),
        Step::Tree(tree) => {
            tree.seeds.iter().chain(&tree.rounds).any(|it| tests_a_result(it, lookup, polarity))
        }
        Step::Each(_) | Step::Lookup { .. } => false,
    })
}

fn may_miss_a_spelling(test: &Expr<Slot>, polarity: Polarity, is_result: &impl Fn(&Slot) -> bool) -> bool {
    use Function as F;
    let Expr::Call(function, sides) = test else { return false };
    let is_at_polarity = match function {
        F::Equal | F::Is | F::InList | F::InJson | F::Overlaps | F::Like => polarity != Polarity::True,
        F::NotEqual => polarity != Polarity::False,
        _ => *function == F::Nullif,
    };
    is_at_polarity
        && !test.reads_clock()
        && test.any_leaf(is_result)
        && may_be_text(&sides[0])
        && sides[1..].iter().any(may_be_text)
        || sides
            .iter()
            .enumerate()
            .any(|(nth, it)| may_miss_a_spelling(it, polarity.of_argument(*function, sides, nth), is_result))
}

fn may_be_text<Leaf>(value: &Expr<Leaf>) -> bool {
    use Function as F;
    !matches!(value, Expr::Call(F::Hex | F::CastInteger | F::CastNumeric | F::Is, _))
        && value.as_literal().is_none_or(|it| matches!(it, Value::Text(_)))
}

impl Plan {
    /// Refuses a denial or a `!=` that would miss what a lookup's collection takes for the same text.
    fn check_collation(
        &self,
        definition: usize,
        selection: &Selection,
        tables: &[SourceTable],
    ) -> Option<Diagnostic> {
        let own = tables.iter().filter(|it| selection.table.reads(it));
        let folding = own.flat_map(|it| &it.columns).find_map(|it| match it.modifier {
            TypeModifier::Collated(it) if it.folding != Folding::None => Some(it.folding),
            _ => None,
        })?;
        let mut grants = self.routed().flat_map(|it| &it.grants);
        let misses = selection.denies && !folding.can_be_looked_up()
            || grants.any(|it| tests_a_result(&it.route, definition, Polarity::True));
        (misses && selection.keys.iter().chain(selection.results()).any(may_be_text)).then(|| Diagnostic {
            severity: Severity::Error,
            message: "this would miss text that the collection's collation takes for equal".into(),
            fix: "write a denial that is tied only by `=`, and keep it in a collection with no collation or with the locale `en`; to compare bytes, put both sides in `hex(…)`".into(),
            place: selection.table.place.clone(),
        })
    }

    /// The errors in the queries, given that they read documents.
    pub(crate) fn document_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (definition, selections) in self.definitions.iter().map(|it| &it.selections).enumerate() {
            for selection in selections {
                let masks = selection.masks_beside_star().map(|name| {
                    let message = format!(
                        "`*` would send the field `{name}` unmasked if it were renamed in the documents"
                    );
                    let fix = "name the fields in place of `*`; if it hides nothing";
                    diagnostic(Severity::Error, selection, name, message, fix)
                });
                let errors = masks
                    .chain(self.check_collation(definition, selection, tables))
                    .chain(check_names(selection, self.queries.config()))
                    .filter(|it| it.severity == Severity::Error);
                faults.extend(errors.map(|error| Fault {
                    definition,
                    tables: vec![selection.table.clone()],
                    error,
                }));
            }
        }
        faults
    }

    /// For each definition, the results with whose NULL a route may go on. It does not if that stands for an absent field.
    fn results_whose_null_may_pass(&self) -> Vec<BTreeSet<usize>> {
        let mut found = vec![BTreeSet::new(); self.definitions.len()];
        let routes = self.routed().flat_map(|it| &it.grants).flat_map(|it| it.route.routes());
        for (route, step) in routes.flat_map(|route| route.steps.iter().map(move |it| (route, it))) {
            let (values, is_denial) = match step {
                Step::Require(tests) => (Vec::from_iter(tests), false),
                Step::Unless(all) => {
                    (all.iter().flat_map(|it| it.arguments.iter().chain(&it.probe)).collect(), true)
                }
                _ => continue,
            };
            for value in values {
                value.visit_leaves(&mut |slot| {
                    let Slot::Produced { step, column } = *slot else { return };
                    let (&Step::Lookup { definition, .. }, result) = (&route.steps[step], Expr::Leaf(*slot))
                    else {
                        return;
                    };
                    let passes = with_null(value, &result).eval(&|_| Err(ABSENT)).map(|it| is_true(&it));
                    if is_denial || passes.unwrap_or_else(|_| is_absorbed(value, &result)) {
                        found[definition].insert(column);
                    }
                });
            }
        }
        found
    }

    /// Those errors, and then the warnings.
    pub(crate) fn review_for_documents(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let mut found = Vec::from_iter(self.document_faults(tables).into_iter().map(|it| it.error));
        let accepted = self.accepted_warnings();
        let tested = self.results_whose_null_may_pass();
        let all = self.definitions.iter().zip(&tested);
        for (selection, tested) in
            all.flat_map(|(it, tested)| it.selections.iter().map(move |it| (it, tested)))
        {
            let warnings = selection.missed_fields(tested).into_iter().map(|name| {
                let message = format!(
                    "a document that lacks the field `{name}` is not read as if it were null here, and so gives less: \
                     the field may have been renamed"
                );
                let fix = "give every document the field; if its absence is meant";
                diagnostic(Severity::Warning, selection, name, message, fix)
            });
            let names = check_names(selection, self.queries.config());
            let warnings = warnings.chain(names.into_iter().filter(|it| it.severity == Severity::Warning));
            found.extend(warnings.filter(|it| !accepted.covers(it.place.line, &it.message)));
        }
        found.sort_by_cached_key(|it| {
            (it.severity == Severity::Warning, it.place.bytes.start, it.message.clone())
        });
        found.dedup();
        found
    }
}
