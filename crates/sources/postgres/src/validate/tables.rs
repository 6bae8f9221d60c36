//! The publication's tables: whether each synced one is published whole, and whether the role can copy it.

use std::collections::{BTreeSet, HashSet};

use postgres_protocol::escape::escape_identifier;
use serde::Deserialize;

use super::Report;
use crate::{Exclusion, Oid, Publication, Result, Source, Table, TableName, Type, Unstreamed};

#[derive(Deserialize)]
pub(super) struct RelationFacts {
    oid: Oid,
    #[serde(flatten)]
    pub name: TableName,
    kind: char,
    pub logged: bool,
    role: String,
    schema_usable: bool,
    readable_columns: HashSet<String>,
    /// Quoted. The schemas of its key's operators that the role may not use.
    closed_operator_schemas: Vec<String>,
    row_security: bool,
    pub is_identity_full: bool,
    pub identity_columns: Vec<String>,
    /// What the publication says of this very relation.
    pub has_column_list: bool,
    pub filter_columns: Vec<String>,
    /// Postgres 18 and later.
    pub identity_must_be_streamed: bool,
}

/// Column lists and row filters are read through JSON, since Postgres 14 lacks them. The catalog has the columns of
/// a filter only inside its parse tree.
fn relations_sql(publication: Oid) -> String {
    format!(
        "SELECT c.oid::int8, nspname AS schema, relname AS name, relkind AS kind, relpersistence = 'p' AS logged,
                quote_ident(current_user) AS role, has_schema_privilege(n.oid, 'USAGE') AS schema_usable,
                ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
                         AND has_column_privilege(c.oid, attnum, 'SELECT')) AS readable_columns,
                ARRAY(SELECT DISTINCT opcnamespace::regnamespace::text
                      FROM pg_index JOIN pg_opclass class ON class.oid = ANY (indclass::oid[])
                      WHERE indrelid = c.oid AND (indisprimary OR indisreplident)
                        AND NOT has_schema_privilege(opcnamespace, 'USAGE')) AS closed_operator_schemas,
                row_security_active(c.oid) AS row_security,
                relreplident = 'f' AS is_identity_full,
                ARRAY(SELECT attname FROM pg_index i JOIN pg_attribute ON attrelid = indrelid
                         AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                      WHERE indrelid = c.oid AND indimmediate
                        AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END)
                    AS identity_columns,
                to_jsonb(r) ->> 'prattrs' IS NOT NULL AS has_column_list,
                ARRAY(SELECT DISTINCT attname
                      FROM regexp_matches(to_jsonb(r) ->> 'prqual', ':varattno ([0-9]+)', 'g') found
                      JOIN pg_attribute ON attrelid = c.oid AND attnum = found[1]::int2) AS filter_columns,
                current_setting('server_version_num')::int >= 180000 AS identity_must_be_streamed
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         LEFT JOIN pg_publication_rel r ON r.prrelid = c.oid AND r.prpubid = '{publication}'
         WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND nspname !~ '^pg_' AND nspname <> 'information_schema'
         ORDER BY c.oid"
    )
}

pub(super) async fn check(
    source: &Source,
    publication: &Publication,
    synced: &(dyn Fn(&TableName) -> bool + Sync),
    report: &mut Report,
) -> Result<()> {
    report.check_publication(publication, &source.query_as(&relations_sql(publication.oid)).await?, synced);
    Ok(())
}

impl Report {
    fn check_publication(
        &mut self,
        publication: &Publication,
        relations: &[RelationFacts],
        synced: &dyn Fn(&TableName) -> bool,
    ) {
        let quoted = escape_identifier(&publication.name);
        let facts =
            |oid| relations.binary_search_by_key(&oid, |relation| relation.oid).ok().map(|i| &relations[i]);
        if !publication.omitted_actions.is_empty() {
            self.error(
                None,
                format!("publication {} leaves out {}", quoted, publication.omitted_actions.join(", ")),
                format!("ALTER PUBLICATION {} SET (publish = 'insert, update, delete, truncate');", quoted),
            );
        }
        let mut covered = HashSet::new();
        for table in &publication.tables {
            covered.extend(table.partition_of.iter().chain([&table.name]));
            let is_synced = synced(&table.name) || table.partition_of.iter().any(synced);
            // It may have been dropped between the two queries.
            let Some(published) = facts(table.oid) else { continue };
            let heaps: Vec<_> = table.heaps.iter().filter_map(|heap| facts(heap.oid)).collect();
            self.check_identity(table, &heaps, is_synced);
            heaps.iter().for_each(|heap| self.check_writable(table, published, heap, &quoted));
            if !is_synced {
                continue;
            }
            covered.extend(table.heaps.iter().map(|heap| &heap.name));
            self.check_coverage(table, &quoted);
            heaps.iter().for_each(|heap| self.check_access(table, published, heap));
        }
        for relation in relations.iter().filter(|it| synced(&it.name) && !covered.contains(&it.name)) {
            self.explain_unpublished(relation, publication);
        }
    }

    fn check_coverage(&mut self, table: &Table, publication: &str) {
        let name = &table.name;
        let republish = format!(
            "ALTER PUBLICATION {publication} DROP TABLE {0}; ALTER PUBLICATION {publication} ADD TABLE {0};",
            name.quoted()
        );
        if table.filtered_by.is_some() {
            self.warn(
                Some(name),
                format!("only the rows of {name} that pass its row filter are published"),
                &republish,
            );
        }
        for column in table.columns.iter().filter(|column| column.ty == Type::ObjectName) {
            if !["regconfig", "regdictionary"].contains(&&*column.type_name) {
                self.warn(
                    Some(name),
                    format!(
                        "column {} of {name} is a {}, whose values are synced with their schema, as in public.jobs",
                        column.name, column.type_name
                    ),
                    "store the name as text if the app needs it in another form",
                );
            }
        }
        for (column, why) in &table.unstreamed {
            match why {
                Unstreamed::NotInColumnList => {
                    self.warn(Some(name), format!("column {column} of {name} is not published"), &republish);
                }
                Unstreamed::Generated => self.warn(
                    Some(name),
                    format!("column {column} of {name} is generated, and Postgres does not stream it"),
                    "compute it in the sync config, or on Postgres 18 set publish_generated_columns = stored",
                ),
            }
        }
    }

    fn check_access(&mut self, table: &Table, published: &RelationFacts, heap: &RelationFacts) {
        let RelationFacts { name, role, .. } = heap;
        let about = Some(&table.name);
        if heap.kind != 'r' || !heap.logged {
            let problem = format!("partition {name} is unlogged or foreign, so its rows are not synced");
            return self.warn(about, problem, format!("ALTER TABLE {} SET LOGGED;", name.quoted()));
        }
        if !heap.schema_usable {
            let fix = format!("GRANT USAGE ON SCHEMA {} TO {role};", escape_identifier(&name.schema));
            self.error(about, format!("role {role} may not use the schema of {name}"), fix);
        }
        for schema in &heap.closed_operator_schemas {
            self.warn(
                about,
                format!("role {role} may not use the operators of the key of {name}, so fetching a row reads the table"),
                format!("GRANT USAGE ON SCHEMA {schema} TO {role};"),
            );
        }
        // A copy reads ranges of `ctid`, and applies the row filter itself.
        let needed = table.columns.iter().map(|column| &column.name).chain(&published.filter_columns);
        let needed: BTreeSet<_> = needed.map(String::as_str).chain(["ctid"]).collect();
        let lacking: Vec<_> =
            needed.into_iter().filter(|column| !heap.readable_columns.contains(*column)).collect();
        if heap.readable_columns.is_empty() {
            let fix = format!("GRANT SELECT ON {} TO {role};", name.quoted());
            self.error(about, format!("role {role} may not read {name}"), fix);
        } else if !lacking.is_empty() {
            let columns =
                lacking.iter().map(|column| escape_identifier(column)).collect::<Vec<_>>().join(", ");
            let fix = format!("GRANT SELECT ({columns}) ON {} TO {role};", name.quoted());
            self.error(about, format!("role {role} may not read {} of {name}", lacking.join(", ")), fix);
        }
        if heap.row_security {
            let fix = format!("ALTER ROLE {role} BYPASSRLS;");
            self.error(about, format!("row-level security on {name} would hide rows from the copy"), fix);
        }
    }

    fn explain_unpublished(&mut self, relation: &RelationFacts, publication: &Publication) {
        let (name, quoted) = (&relation.name, escape_identifier(&publication.name));
        let add = format!("ALTER PUBLICATION {quoted} ADD TABLE {};", name.quoted());
        let root =
            publication.tables.iter().find(|table| table.heaps.iter().any(|heap| heap.oid == relation.oid));
        let is = |exclusion| {
            publication.unpublished.iter().any(|it| it.name == *name && it.exclusion == exclusion)
        };
        let (problem, fix) = match root {
            _ if is(Exclusion::Oversized) => (Exclusion::OVERSIZED.0.into(), Exclusion::OVERSIZED.1.into()),
            _ if is(Exclusion::Misfiltered) => {
                (Exclusion::MISFILTERED.into(), format!("VACUUM FULL {}; or upgrade Postgres", name.quoted()))
            }
            Some(root) => {
                (format!("is published as part of {}", root.name), format!("sync {} instead", root.name))
            }
            None if !matches!(relation.kind, 'r' | 'p') => (
                "is a view or a foreign table, which has no changes to stream".into(),
                "sync its tables".into(),
            ),
            None if !relation.logged => {
                ("is unlogged".into(), format!("ALTER TABLE {} SET LOGGED; then publish it", name.quoted()))
            }
            None => (format!("is not in publication {quoted}"), add),
        };
        self.error(Some(name), format!("{name} {problem}"), fix);
    }
}
