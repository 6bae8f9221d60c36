//! The columns that tablets are sent, with the types that a client's schema should give them.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::types::{BLOB, INTEGER, NULL, REAL, SourceTable, TEXT, Type, Typed, Typing};
use crate::StarLimit;
use crate::expr::Expr;
use crate::leaves::Field;
use crate::parse::query::Term;
use crate::plan::Plan;
use crate::plan::selection::{Member, Shape};

/// A column's type in a client's schema. Each can hold all that the ones before it can, so the greater of two suits
/// both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ClientType {
    Integer,
    Real,
    Text,
}

impl Plan {
    /// For each of a definition's queries on a table: the table that tablets get its rows in, and their columns but `id`.
    /// The table is given under each of its names, nearest first, with the `limits` of its masks.
    pub fn synced_columns(
        &self,
        definition: usize,
        names: &[SourceTable],
        limits: &[StarLimit],
    ) -> Vec<(String, Vec<(String, ClientType)>)> {
        let no_parameters = BTreeMap::new();
        let synced = self.definitions[definition].selections.iter().filter_map(|selection| {
            let table = names.iter().find(|it| selection.table.reads(it))?;
            let Shape::Object { rename, members } = &selection.shape else { return None };
            let typing = Typing::of_table(table, &no_parameters);
            let type_of = |expr: &Expr<Field>| {
                let expr = expr.map_leaves(&mut |it| Expr::Leaf(Term::Field(0, it.clone())));
                let typed = typing.of(&expr);
                let is_long_decimal = |it: &&Typed| {
                    it.function().is_none() && it.of.column.is_some_and(|it| it.is_long_decimal())
                };
                if typed.choices().iter().any(is_long_decimal) { Type::plain_text() } else { typed.of }
            };
            let all = || {
                table
                    .named_columns()
                    .filter(|it| !limits.iter().any(|limit| limit.hides(&selection.table, members, &it.name)))
                    .map(|it| (&it.name, type_of(&Expr::Leaf(Field::Column(it.name.clone())))))
            };
            let mut columns = IndexMap::<_, Type>::new();
            for member in members {
                match member {
                    Member::Named(name, value) => columns.extend([(name, type_of(value))]),
                    Member::AllColumns => columns.extend(all()),
                    Member::OtherColumns => {
                        for (name, of) in all().filter(|(name, _)| !name.starts_with('_')) {
                            columns.entry(name).and_modify(|earlier| *earlier = earlier.or(of)).or_insert(of);
                        }
                    }
                }
            }
            let columns = columns.into_iter().filter(|(name, _)| *name != "id");
            let columns = columns.filter_map(|(name, of)| Some((name.clone(), client_type(of)?)));
            Some((rename.as_ref().unwrap_or(&table.name).clone(), columns.collect()))
        });
        synced.collect()
    }
}

/// The client's type for such values, or `None` for a blob, which is never sent.
fn client_type(of: Type) -> Option<ClientType> {
    match [TEXT, REAL, INTEGER, BLOB].into_iter().find(|&kind| of.may_be(kind)).unwrap_or(NULL) {
        _ if !of.is_known() => Some(ClientType::Text),
        REAL => Some(ClientType::Real),
        INTEGER => Some(ClientType::Integer),
        BLOB => None,
        _ => Some(ClientType::Text),
    }
}
