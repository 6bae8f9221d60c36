//! Finds the sharded tables whose rows cannot be kept at their tenant's home.

use crate::diagnostic::{Diagnostic, Severity};
use crate::plan::{Fault, Plan};
use crate::source_types::{ColumnType, SourceTable};

impl Plan {
    /// The sharded tables whose rows cannot be told to be one tenant's, or be followed from one shard to another.
    pub(crate) fn tenant_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (nth, definition) in self.definitions.iter().enumerate() {
            for pattern in &definition.tables {
                let Some(column) = &pattern.tag.tenant_column else { continue };
                let mut read = tables.iter().filter(|it| pattern.reads(it));
                faults.extend(read.find_map(|it| unfit(it, column)).map(|(message, fix)| Fault {
                    definition: nth,
                    tables: vec![pattern.clone()],
                    error: Diagnostic {
                        severity: Severity::Error,
                        message,
                        fix,
                        place: pattern.place.clone(),
                    },
                }));
            }
        }
        faults
    }
}

/// What is wrong with a sharded table, and the fix. A column that is missing is reported like any other.
fn unfit(table: &SourceTable, column: &str) -> Option<(String, String)> {
    use ColumnType::{BigInteger, CaselessText, CollatedText, FoldedText, Integer, LooseText, Text, Uuid};
    let name = &table.name;
    if table.has_documents() {
        return Some(("`tenants` cannot have shards in MongoDB".into(), "remove `tenants`".into()));
    }
    if table.key.is_empty() {
        let message = format!("with `tenants`, each sharded table needs a key, and `{name}` has none");
        return Some((message, "give it a primary key".into()));
    }
    let found = table.columns.iter().find(|it| it.name == column)?;
    let is_plain = matches!(
        found.class,
        Integer | BigInteger | Uuid | Text | CollatedText | CaselessText | LooseText | FoldedText
    );
    if !is_plain {
        let message = format!("the tenant column `{name}.{column}` has the type {}", found.type_name);
        return Some((message, "identify tenants by an integer, text or a UUID".into()));
    }
    found.is_nullable.then(|| {
        let message =
            format!("the tenant column `{name}.{column}` can be NULL, and such a row would have no home");
        (message, "make the column NOT NULL".into())
    })
}
