//! Tables that queries name without a schema.
//!
//! The rules put those in one fixed schema, so that a config compiles alike on every node, with no source. A table of the
//! source's default schema has an alias there.

use bucketsync_source_api::{Catalog, Pattern, Table, TableName, Unusable, Wanted};

use crate::schema::{Excluded, SourceSchema, UNQUALIFIED};
use crate::table::Description;

#[derive(Clone)]
pub struct DefaultSchema(pub String);

impl DefaultSchema {
    pub fn alias_of(&self, table: &TableName) -> Option<TableName> {
        (table.schema == self.0 && self.0 != UNQUALIFIED)
            .then(|| TableName { schema: UNQUALIFIED.into(), name: table.name.clone() })
    }

    /// The same tables, by the source's names.
    pub fn resolve(&self, Wanted { names, wildcards }: &Wanted) -> Wanted {
        let schema = |schema: &String| if schema == UNQUALIFIED { self.0.clone() } else { schema.clone() };
        Wanted {
            names: names
                .iter()
                .map(|it| TableName { schema: schema(&it.schema), name: it.name.clone() })
                .collect(),
            wildcards: wildcards
                .iter()
                .map(|it| Pattern { schema: schema(&it.schema), table: it.table.clone() })
                .collect(),
        }
    }

    pub fn schema_of(&self, Catalog { tables, unusable, absent }: Catalog) -> SourceSchema {
        let aliases = |name: &TableName| Vec::from_iter(self.alias_of(name));
        let excluded = |Unusable { name, problem, fix, is_view }| Excluded {
            aliases: aliases(&name),
            name,
            problem,
            fix,
            part_of: None,
            is_view,
        };
        let is_public_an_alias = self.0 != UNQUALIFIED;
        SourceSchema {
            existing: tables.iter().map(|it| it.id).collect(),
            tables: tables
                .into_iter()
                .map(|it| Description::plain(Table { aliases: aliases(&it.name), is_public_an_alias, ..it }))
                .collect(),
            excluded: unusable.into_iter().map(excluded).collect(),
            absent,
            default_schema: Some(self.0.clone()),
            wildcards_match_excluded: true,
            missing_table_fix: "correct the name, or create the table and let the login read it",
            ..SourceSchema::default()
        }
    }
}
