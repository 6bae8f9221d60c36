//! SQL that finds a row by its key, whatever the key's types.
//!
//! Under our search path a bare `=` finds only built-in operators: it fails for `ltree`, and for `citext` it
//! compares as `text` and reads the whole table. So the operator is taken from the key's index, as Postgres does for
//! a foreign key. Only a superuser can put an operator there. Both operands are cast to exactly its type, so that no
//! overload in its schema is a better match.
//!
//! Naming a type or an operator takes `USAGE` on its schema, which reading a column does not. So the column's own type
//! is never named, and an operator that cannot be named gives way to a comparison of printed text, with no index.

use std::collections::HashMap;
use std::sync::Mutex;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use serde::Deserialize;

use crate::{Error, Oid, Result, Source, Table};

/// The equalities that a connection has looked up, by table, column number and type.
#[derive(Default)]
pub(crate) struct Equalities(Mutex<HashMap<(Oid, i16, Oid), Equality>>);

#[derive(Clone, Deserialize)]
struct Equality {
    operator: String,
    /// To the operator's type. Empty if it takes any array, enum, range or row.
    cast: String,
    may_be_named: bool,
}

impl Source {
    /// A condition that holds where the key `columns` of `table` have these `values`, and that can use the key's index.
    pub(crate) async fn key_condition(
        &self,
        table: &Table,
        columns: &[usize],
        values: &[&str],
    ) -> Result<String> {
        let mut terms = Vec::new();
        for (&column, value) in columns.iter().zip(values) {
            let Equality { operator, cast, may_be_named } = self.equality(table, column).await?;
            let column = &table.columns[column];
            let (name, value) = (escape_identifier(&column.name), escape_literal(value));
            // An object's name may not be read back either: it can be ambiguous, or in such a schema.
            terms.push(if may_be_named && column.named_objects.is_empty() {
                // Each `CASE` has the column's type, or a domain's base type. The planner takes both away.
                format!(
                    "(CASE WHEN true THEN {name} END){cast} {operator} (CASE WHEN false THEN {name} ELSE {value} END){cast}"
                )
            } else {
                format!("format('%s', {name}) = {value}")
            });
        }
        Ok(terms.join(" AND "))
    }

    async fn equality(&self, table: &Table, column: usize) -> Result<Equality> {
        let column = &table.columns[column];
        let key @ (oid, number, _) = (table.oid, column.number, column.type_oid);
        let known = || self.equalities.0.lock().expect("nothing panics under this lock");
        if let Some(equality) = known().get(&key) {
            return Ok(equality.clone());
        }
        // Equality is strategy 3 of a B-tree, and 18 of the GiST index of a key WITHOUT OVERLAPS.
        let sql = format!(
            "SELECT coalesce('OPERATOR(' || o.oprnamespace::regnamespace || '.' || o.oprname || ')', '=') AS operator,
                    CASE WHEN t.typtype = 'p' THEN '' ELSE '::' || format_type(t.oid, -1) END AS cast,
                    has_schema_privilege(t.typnamespace, 'USAGE')
                        AND has_schema_privilege(o.oprnamespace, 'USAGE') IS NOT FALSE AS may_be_named
             FROM pg_index i CROSS JOIN unnest(i.indkey::int2[], i.indclass::oid[]) k (number, class)
             JOIN pg_opclass c ON c.oid = k.class JOIN pg_am m ON m.oid = c.opcmethod
             JOIN pg_type t ON t.oid = c.opcintype
             LEFT JOIN pg_amop a ON (a.amopfamily, a.amoplefttype, a.amoprighttype) = (c.opcfamily, t.oid, t.oid)
                                AND a.amopstrategy = CASE m.amname WHEN 'btree' THEN 3 ELSE 18 END
             LEFT JOIN pg_operator o ON o.oid = a.amopopr
             WHERE i.indrelid = {oid} AND (i.indisprimary OR i.indisreplident) AND k.number = {number}
             ORDER BY i.indisreplident"
        );
        let found = self.query_as::<Equality>(&sql).await?.pop();
        let equality = found.ok_or_else(|| Error::TableChanged(table.name.clone()))?;
        known().insert(key, equality.clone());
        Ok(equality)
    }
}
