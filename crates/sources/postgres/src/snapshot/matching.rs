//! SQL for [`RowScope::Matching`], whose values come from tokens and so may be anything at all.

use itertools::Itertools;
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::{Column, Oid, RowScope, Table, Type};

const UUID: Oid = 2950;

/// A condition that can use the table's indexes and cannot fail, and an order. `None` if it would rule out no row.
pub(super) fn condition(table: &Table, extent: &RowScope) -> Option<String> {
    let RowScope::Matching(alternatives) = extent else { return None };
    let all = |pairs: &Vec<(usize, String)>| {
        let terms =
            pairs.iter().filter_map(|(column, text)| equality(&table.columns[*column], text)).join(" AND ");
        (!terms.is_empty()).then_some(terms)
    };
    let any = alternatives.iter().map(all).collect::<Option<Vec<_>>>().filter(|any| !any.is_empty())?;
    let order = table.identity.key()?.iter().map(|&column| escape_identifier(&table.columns[column].name));
    Some(format!("({}) ORDER BY {}", any.join(" OR "), order.format(",")))
}

fn equality(column: &Column, text: &str) -> Option<String> {
    let name = escape_identifier(&column.name);
    let is_uuid = || {
        let groups = text
            .split('-')
            .map(|group| group.bytes().all(|it| it.is_ascii_hexdigit()).then_some(group.len()));
        groups.eq([8, 4, 4, 4, 12].map(Some))
    };
    let is_plain_text = column.type_name == "text" || column.type_name.starts_with("character varying");
    let term = match column.ty {
        Type::Integer => text.parse::<i64>().ok().map(|number| format!("{name} = {number}")),
        Type::Text if column.type_oid == UUID => is_uuid().then(|| format!("{name} = '{text}'")),
        Type::Text if is_plain_text => {
            (!text.contains('\0')).then(|| format!("{name} = {}", escape_literal(text)))
        }
        Type::Enum(_) => (!text.contains('\0')).then(|| format!("{name}::text = {}", escape_literal(text))),
        _ => return None,
    };
    Some(term.unwrap_or("false".into()))
}
