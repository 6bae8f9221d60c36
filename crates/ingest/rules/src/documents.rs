//! What a field's absence from a document may decide.
//!
//! With no schema, a field that has been renamed looks merely absent. So an absent field is NULL, except that it never
//! lets a row through, lifts a denial or shows a masked value. A config lists the fields whose absence is meant.

use std::collections::BTreeSet;

use bucketsync_model::Value;

use crate::expr::{ABSENT, Expr, Function, is_true};
use crate::masks::{find_masks, kind_of};
use crate::selection::{Field, Member, Selection, Shape};
use crate::{Diagnostic, Fault, MaskKind, Plan, Severity};

/// Whether it can make a value of a NULL.
fn absorbs_null(function: Function) -> bool {
    use Function as F;
    matches!(function, F::And | F::Or | F::Not | F::Is | F::Coalesce | F::Case | F::Nullif | F::TrueIfUnknown)
        || matches!(function, F::Typeof | F::Hex | F::Base64 | F::JsonValid)
}

pub(crate) fn may_absorb_null<Leaf>(expr: &Expr<Leaf>) -> bool {
    matches!(expr, Expr::Call(function, arguments) if absorbs_null(*function) || arguments.iter().any(may_absorb_null))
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
            let hides = name != "id" && !is_itself && kind_of(name, value) <= MaskKind::Possible;
            (hides && !self.table.optional_fields.contains(name)).then_some(name.as_str())
        })
    }

    /// The fields and members in `expr` that are not optional, by name.
    fn required<'e>(&self, expr: &'e Expr<Field>, into: &mut Vec<(&'e str, &'e Expr<Field>)>) {
        match expr {
            _ if self.is_optional(expr) => {}
            Expr::Leaf(Field::Column(name)) => into.push((name, expr)),
            Expr::Call(function, sides)
                if function.extraction().is_some()
                    && let Some(name) = member_name(&sides[1]) =>
            {
                into.push((name, expr));
            }
            Expr::Call(_, arguments) => arguments.iter().for_each(|it| self.required(it, into)),
            _ => {}
        }
    }

    /// The fields without which it may give less than it would if they were NULL.
    fn missed_fields(&self) -> BTreeSet<&str> {
        let results = if let Shape::Tuple(values) = &self.shape { &values[..] } else { &[] };
        let values = self.keys.iter().chain(&self.expansions).chain(results).map(|it| (it, false));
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
        if let Shape::Object { members, .. } = &self.shape {
            let mut masks = Vec::new();
            for member in members {
                match member {
                    Member::Named(name, value) if name != "id" => find_masks(value, &mut masks),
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

fn with_null(expr: &Expr<Field>, field: &Expr<Field>) -> Expr<Field> {
    match expr {
        _ if expr == field => Expr::NULL,
        Expr::Call(function, arguments) => {
            Expr::Call(*function, arguments.iter().map(|it| with_null(it, field)).collect())
        }
        other => other.clone(),
    }
}

/// Whether something other than a plain `AND` or `OR` can make a value of its NULL.
fn is_absorbed(expr: &Expr<Field>, field: &Expr<Field>) -> bool {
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

impl Plan {
    /// The errors in the queries, given that they read documents.
    pub(crate) fn document_faults(&self) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (definition, selections) in self.definitions.iter().map(|it| &it.selections).enumerate() {
            for selection in selections {
                faults.extend(selection.masks_beside_star().map(|name| {
                    let message = format!(
                        "`*` would send the field `{name}` unmasked if it were renamed in the documents"
                    );
                    let fix = "name the fields in place of `*`; if it hides nothing";
                    let error = diagnostic(Severity::Error, selection, name, message, fix);
                    Fault { definition, tables: vec![selection.table.clone()], error }
                }));
            }
        }
        faults
    }

    /// Those errors, and then the warnings.
    pub(crate) fn review_for_documents(&self) -> Vec<Diagnostic> {
        let mut found = Vec::from_iter(self.document_faults().into_iter().map(|it| it.error));
        let accepted = self.accepted_warnings();
        for selection in self.definitions.iter().flat_map(|definition| &definition.selections) {
            let warnings = selection.missed_fields().into_iter().map(|name| {
                let message = format!(
                    "a document that lacks the field `{name}` is not read as if it were null here, and so gives less: \
                     the field may have been renamed"
                );
                let fix = "give every document the field; if its absence is meant";
                diagnostic(Severity::Warning, selection, name, message, fix)
            });
            found.extend(warnings.filter(|it| !accepted.covers(it.place.line, &it.message)));
        }
        found.sort_by_cached_key(|it| {
            (it.severity == Severity::Warning, it.place.bytes.start, it.message.clone())
        });
        found.dedup();
        found
    }
}
