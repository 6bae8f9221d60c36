//! Counts the [dead rows](super::dead_rows) of a table or column twice: in the index of identities, and in that of names.

use bucketsync_postgres_api::{FormerRows, NameHolder};
use futures::future::{try_join, try_join_all};
use postgres_protocol::escape::escape_literal;

use super::dead_rows::{self, IndexRange};
use crate::{Result, Source};

impl Source {
    pub(crate) async fn former_rows(
        &self,
        NameHolder { table, column, names }: &NameHolder,
    ) -> Result<FormerRows> {
        let of_table = |field| format!("(SELECT {field} FROM pg_class WHERE oid = '{table}')");
        let (catalog, own, named) = match column {
            Some(number) => (
                "pg_attribute",
                format!("attrelid = '{table}' AND attnum = '{number}'"),
                format!("attrelid = '{table}' AND attname"),
            ),
            // A table's row type has its name, and little other DDL writes that.
            None => (
                "pg_type",
                format!("oid = {}", of_table("reltype")),
                format!("typnamespace = {} AND typname", of_table("relnamespace")),
            ),
        };
        // Other sessions' scans forget expired rows in one index and not in the other.
        let count = |condition: String| async move {
            let range = || IndexRange { catalog, condition: &condition };
            let both = try_join(dead_rows::forget_expired(self, range()), dead_rows::count(self, [range()]));
            both.await.map(|((), [count])| count)
        };
        let by_name =
            try_join_all(names.iter().map(|name| count(format!("{named} = {}", escape_literal(name)))));
        let (own, by_name) = try_join(count(own), by_name).await?;
        Ok(FormerRows { own, by_name })
    }
}
