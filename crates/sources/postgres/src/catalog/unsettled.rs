//! Notices DDL that the stream may follow already, though no snapshot shows it yet.
//!
//! A commit is decoded once it is in the WAL, and visible later: much later, if it waits for a synchronous standby. Most
//! DDL locks out a table's writers until then, but a change to the publication or to a type does not. And from Postgres
//! 15, its transaction is not streamed. Nothing tells a commit that waits from an open transaction, but either shows as
//! the `xmax` of the catalog rows that it replaces.

use serde::Deserialize;

use crate::Oid;

/// A catalog row that an unfinished transaction has replaced or deleted.
#[derive(Deserialize)]
pub(super) struct Edit {
    pub kind: Edited,
    pub object: Oid,
    pub writer: u32,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Edited {
    /// The publication's options.
    Options,
    /// A table's entry in the publication.
    Entry,
    /// A schema's entry in the publication.
    SchemaEntry,
    /// Which schema a partitioned table is in.
    Schema,
    /// An enum's label or a composite type, by its key in [`Column::type_versions`](crate::Column).
    Type,
}

/// A savepoint's id is in no snapshot's list, so the transaction's status is asked for. One that has committed since the
/// snapshot counts as unfinished.
const EDITS: &str = "
    SELECT kind, object, publication, writer FROM (
        SELECT 'options', oid, oid, xmax FROM pg_publication
        UNION ALL SELECT 'entry', prrelid, prpubid, xmax FROM pg_publication_rel $schemas
        UNION ALL SELECT 'type', oid, NULL, xmax FROM pg_enum
        UNION ALL SELECT 'type', c.reltype, NULL, unnest(c.xmax || ARRAY(SELECT xmax FROM pg_attribute WHERE attrelid = c.oid))
                  FROM pg_class c WHERE c.relkind = 'c' AND $scope
    ) edits (kind, object, publication, writer),
    (SELECT pg_snapshot_xmin(pg_current_snapshot()) OFFSET 0) snapshot (oldest)
    WHERE writer <> '0' AND CASE WHEN age(writer) BETWEEN 1 AND age(oldest::xid)
        THEN pg_xact_status((oldest::text::int8 + age(oldest::xid) - age(writer))::text::xid8) <> 'aborted' END";

const SCHEMAS: &str = "
    UNION ALL SELECT 'schema_entry', pnnspid, pnpubid, xmax FROM pg_publication_namespace
    UNION ALL SELECT 'schema', c.oid, NULL, (SELECT xmax FROM pg_depend WHERE classid = 'pg_class'::regclass
                                                AND objid = c.oid AND refclassid = 'pg_namespace'::regclass)
              FROM pg_class c WHERE c.relkind = 'p' AND $scope AND EXISTS (SELECT FROM pg_publication_namespace)";

/// A query for each [`Edit`], with the publication that it concerns, if only one. `scope` is a condition on `pg_class c`.
pub(super) fn edits(server_version: u32, scope: &str) -> String {
    EDITS.replace("$schemas", if server_version >= 15_00_00 { SCHEMAS } else { "" }).replace("$scope", scope)
}
