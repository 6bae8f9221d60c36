//! Fits a selection to documents, by the rules of [`crate::review::documents`].

use indexmap::IndexMap;

use super::bind::Binder;
use super::{Bound, Cell, Entry, Object, OtherFields};
use crate::expr::encode::push_string;
use crate::expr::{Expr, Function, Sending};
use crate::leaves::Field;
use crate::plan::selection::Member;
use crate::review::documents::{is_path, masks_of, may_absorb_null};

impl Binder<'_> {
    /// `function` is one of those that read a field. `None` if the rows are not documents.
    pub(super) fn document_field(&mut self, function: Function, name: &str) -> Option<Expr<Cell>> {
        let document = self.read(self.document?);
        Some(Expr::Call(function, vec![document, Expr::text(name)]))
    }

    /// Whether an absent field could make this condition or key give more than it would with the field.
    pub(super) fn needs_its_fields(&self, expr: &Expr<Field>) -> bool {
        self.document.is_some() && (self.selection.denies || may_absorb_null(expr))
    }

    /// Binds it so that it fails if its value rests on an absent field for which `is_needed` holds.
    pub(super) fn strict(&mut self, expr: &Expr<Field>, is_needed: &impl Fn(&str) -> bool) -> Expr<Cell> {
        use Function as F;
        let reads_needed = expr.any_leaf(|it| !matches!(it, Field::Column(name) if !is_needed(name)));
        match expr {
            _ if !reads_needed || self.selection.is_optional(expr) && is_path(expr) => self.expr(expr).expr,
            Expr::Leaf(Field::Column(name)) => {
                let sides = [F::Field, F::HasField].map(|function| self.document_field(function, name));
                Expr::Call(F::Present, sides.into_iter().flatten().collect())
            }
            Expr::Call(function, sides) if let Some(counterpart) = function.counterpart_extraction() => {
                let json = if is_path(&sides[0]) {
                    self.expr(&sides[0]).expr
                } else {
                    self.strict(&sides[0], is_needed)
                };
                let member = Expr::Call(*function, vec![json, self.strict(&sides[1], is_needed)]);
                if self.selection.is_optional(expr) {
                    return member;
                }
                // One of the two gives text for a JSON null.
                let other = self.expr(&Expr::Call(counterpart, sides.clone())).expr;
                Expr::Call(F::Present, vec![member, other])
            }
            Expr::Call(function, arguments) => {
                Expr::Call(*function, arguments.iter().map(|it| self.strict(it, is_needed)).collect())
            }
            _ => self.expr(expr).expr,
        }
    }

    /// A value is NULL if a field that masks it is absent.
    fn document_member(&mut self, name: &str, value: &Expr<Field>) -> Bound {
        let masks = masks_of(value);
        let mut bound = self.expr(value);
        if name != "id" && !masks.is_empty() {
            let strict = self.strict(value, &|field| masks.contains(&field));
            bound.expr = Expr::Call(Function::NullIfAbsent, vec![strict]);
        }
        let mut synced = self.tester.synced(&bound.expr);
        // 2.5 and the decimals 2.5 and 2.50 are one group, so they must give one row of totals.
        if self.selection.grouping.as_ref().is_some_and(|it| it.has_totals()) {
            synced = Expr::Call(Function::AsGrouped, vec![synced, self.tester.key(&bound.expr)]);
            // An id is text on tablets, so its type does not show.
            if let number @ Expr::Call(Function::NumberIfPrinted, _) = self.as_in_an_id(value, synced.clone())
            {
                synced = Expr::Call(Function::Sent, vec![number, Expr::integer(Sending::Plain as i64)]);
            }
        }
        Bound { expr: synced, ..bound }
    }

    pub(super) fn document_object(&mut self, object_type: &str, members: &[Member], column: usize) -> Object {
        use Function as F;
        let (mut values, mut skips_private) = (IndexMap::<&str, Bound>::new(), None);
        // The review refuses such a query, and has a stored one held.
        let has_mask = self.selection.masks_beside_star().next().is_some();
        let only = self.starred_fields;
        for member in members {
            let is_classic = match member {
                Member::Named(name, value) => {
                    values.insert(name, self.document_member(name, value));
                    continue;
                }
                _ if has_mask => continue,
                Member::AllColumns => false,
                Member::OtherColumns => true,
            };
            skips_private = Some(is_classic);
            for (name, value) in values
                .iter_mut()
                .filter(|(name, _)| if is_classic { !name.starts_with('_') } else { **name != "id" })
                .filter(|(name, _)| only.is_none_or(|it| it.contains(**name)))
            {
                let [has, field] = [F::HasField, F::Field].map(|it| self.document_field(it, name));
                let named = Some(std::mem::replace(&mut value.expr, Expr::NULL));
                let (function, arguments) = match is_classic {
                    true => (F::Coalesce, [named, field, None]),
                    false => (F::Case, [has, field, named]),
                };
                value.expr = Expr::Call(function, arguments.into_iter().flatten().collect());
            }
        }
        for value in values.values_mut().filter(|_| self.respells) {
            value.expr = value.expr.clone().respelt();
        }
        let either_id = ["id", "_id"].map(|name| Expr::Leaf(Field::Column(name.into())));
        let starred_id = || skips_private.map(|_| self.expr(&Expr::Call(F::Coalesce, either_id.into())));
        let id = values.get("id").cloned().or_else(starred_id).map(|id| self.tester.id(&id));
        let others = skips_private.map(|skips_private| OtherFields {
            document: Bound { expr: self.read(column), text: "*".into(), in_loop: None },
            named: values.keys().map(|name| name.to_string()).collect(),
            skips_private,
            only: only.cloned(),
        });
        let key = Field::Column("_id".into()).to_string();
        let is_starred = skips_private == Some(false) && !values.contains_key("_id");
        let hides_key = !is_starred && values.values().all(|it| it.text != key);
        let members = values.into_iter().map(|(name, value)| {
            let mut key = String::new();
            push_string(&mut key, name);
            Entry { key: key + ":", value, is_sparse: false }
        });
        Object { object_type: object_type.to_owned(), id, members: members.collect(), others, hides_key }
    }
}
