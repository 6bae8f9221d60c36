//! The built-in functions and catalog relations that our SQL uses. Everyone may use them unless a hardened server
//! has revoked that.

use serde::Deserialize;

use super::Report;
use crate::{Result, Source};

/// Comma-separated words, from `build.rs`.
const NAMES: &str = include_str!(concat!(env!("OUT_DIR"), "/sql_names"));

#[derive(Deserialize)]
struct Revoked {
    role: String,
    /// As `GRANT` takes them.
    privilege: String,
    object: String,
}

pub(super) async fn check(source: &Source, report: &mut Report) -> Result<()> {
    // A view calls its functions as the caller. What is private from the start is never something that we require.
    let sql = format!(
        "WITH names AS (SELECT '{{{NAMES}}}'::name[] AS used),
         relations AS (SELECT oid, relkind FROM pg_class, names
                       WHERE relname = ANY (used) AND relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'v')),
         revoked (class, oid, privilege, object) AS (
             SELECT 'pg_class'::regclass, oid, 'SELECT', oid::regclass::text FROM relations
             WHERE NOT has_table_privilege(oid, 'SELECT')
             UNION ALL
             SELECT 'pg_proc'::regclass, oid, 'EXECUTE', 'FUNCTION ' || oid::regprocedure FROM pg_proc, names
             WHERE pronamespace = 'pg_catalog'::regnamespace AND proacl IS NOT NULL
               AND NOT has_function_privilege(oid, 'EXECUTE')
               AND (proname = ANY (used) OR proname IN (
                        SELECT (regexp_matches(pg_get_viewdef(oid), '([a-z0-9_]+)[(]', 'g'))[1]
                        FROM relations WHERE relkind = 'v')))
         SELECT quote_ident(current_user) AS role, privilege, object FROM revoked
         WHERE NOT EXISTS (SELECT FROM pg_init_privs WHERE (classoid, objoid, objsubid) = (class, oid, 0)
                              AND 0 NOT IN (SELECT grantee FROM aclexplode(initprivs)))
         ORDER BY object"
    );
    for Revoked { role, privilege, object } in source.query_as(&sql).await? {
        let problem = format!("role {role} may not use {}", object.trim_start_matches("FUNCTION "));
        report.error(None, problem, format!("GRANT {privilege} ON {object} TO {role};"));
    }
    Ok(())
}
