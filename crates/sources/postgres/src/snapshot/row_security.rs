//! Reading as an app's user does through PostgREST or Supabase: under one role, with the token's claims in settings.

use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::Snapshot;
use crate::record::USE_USUAL_SEARCH_PATH;
use crate::{Error, Result, Source, Table, TableName, Tuple};

impl Snapshot {
    /// See [`bucketsync_postgres_api::Snapshot::read_as`]. A role that has no grant on the table reads nothing.
    pub async fn read_as(
        &self,
        role: &str,
        claims: &[String],
        table: &Table,
        name: &TableName,
        columns: &[usize],
        mut visit: impl FnMut(usize, &Tuple),
    ) -> Result<()> {
        let (session, role) = (self.copier.pool.import().await?, escape_identifier(role));
        match session
            .query(&format!("{USE_USUAL_SEARCH_PATH} SET LOCAL row_security = on; SET LOCAL ROLE {role}"))
            .await
        {
            Err(Error::Config(why)) => {
                return Err(Error::Config(format!("{why}; run GRANT {role} TO the source's user")));
            }
            outcome => outcome?,
        };
        let is_granted = format!(
            "SELECT (relrowsecurity AND NOT row_security_active(c.oid))::int
             FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = ({}, {})
               AND has_schema_privilege(n.oid, 'USAGE') AND has_any_column_privilege(c.oid, 'SELECT')",
            escape_literal(&name.schema),
            escape_literal(&name.name)
        );
        let Some(is_exempt) = session.query(&is_granted).await?.pop() else { return Ok(()) };
        if is_exempt.get::<i32>(0)? == 1 {
            return Err(Error::Config(format!(
                "the policies of {name} do not apply to {role}, which owns it or bypasses them; give the app's role with --role"
            )));
        }
        let columns = Vec::from_iter(columns.iter().map(|&it| escape_identifier(&table.columns[it].name)));
        let select = format!(
            "SELECT {} FROM {}.{} {}",
            columns.join(", "),
            escape_identifier(&name.schema),
            escape_identifier(&name.name),
            if table.partition_of.is_empty() {
                String::new()
            } else {
                format!(
                    "WHERE tableoid = ANY ({})",
                    super::plan::oid_array(table.heaps.iter().map(|heap| heap.oid))
                )
            }
        );
        for (user, claims) in claims.iter().enumerate() {
            // PostgREST set each claim by itself before version 9, and older policies still read those.
            let claims = escape_literal(claims);
            let open = format!(
                "SAVEPOINT one_user;
                 SELECT set_config('request.jwt.claims', {claims}, true);
                 SELECT set_config('request.jwt.claim.' || key, value, true) FROM jsonb_each_text({claims})
                 WHERE key ~ '^[A-Za-z_][A-Za-z0-9_]*$';
                 DECLARE permitted NO SCROLL CURSOR FOR {select}"
            );
            session.query(&open).await?;
            loop {
                let rows = session.query("FETCH 10000 FROM permitted").await?;
                if rows.is_empty() {
                    break;
                }
                rows.iter().for_each(|row| visit(user, &row.0));
            }
            session.query("ROLLBACK TO one_user; RELEASE one_user").await?;
        }
        Ok(())
    }
}

impl Source {
    /// Runs an operator's query, without letting it write, and gives up to `count` of its rows at random, as JSON objects.
    pub async fn sample(&self, query: &str, count: usize) -> Result<Vec<String>> {
        let query = query.trim_end().trim_end_matches(';');
        self.query(&format!("BEGIN READ ONLY; {USE_USUAL_SEARCH_PATH}")).await?;
        let rows = self
            .query(&format!("SELECT to_jsonb(it) FROM ({query}\n) it ORDER BY random() LIMIT {count}"))
            .await;
        self.query("ROLLBACK").await?;
        rows?.iter().map(|row| row.get(0)).collect()
    }
}
