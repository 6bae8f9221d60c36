//! Lists the objects that values of `regclass` and its like may name. Only the kinds that a column has are read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_postgres_api::{NamedObject, ObjectList};
use itertools::Itertools;
use tokio_postgres::types::Type as BuiltIn;

use crate::{Oid, Result, Source};

/// By the OID of the type whose values name them.
pub(super) type ObjectLists = BTreeMap<Oid, Arc<ObjectList>>;

/// Where the objects are. The SQL calls an object's row `o`.
struct Kind {
    catalog: &'static str,
    /// The column that has an object's schema.
    schema: Option<&'static str>,
    /// Text that changes at each rename, even one that is undone.
    version: &'static str,
    /// The OIDs of the types whose names are part of the object's.
    arguments: Option<&'static str>,
    /// Whether it is [transient](bucketsync_postgres_api::NamedObjects), though not temporary.
    is_transient: &'static str,
    /// Text whose change counts as a rename of every object.
    epoch: &'static str,
}

/// Only a superuser may read the rows behind `pg_roles`, and so their versions. Anyone may read how often they have been
/// updated, which is reported some seconds late, and starts again after a crash.
const ROLE_UPDATES: &str = "(SELECT concat_ws(' ', pg_stat_get_tuples_updated('pg_authid'::regclass),
                                              pg_stat_get_bgwriter_stat_reset_time()))";

fn kind_of(ty: Oid) -> Option<Kind> {
    let kind = |catalog, schema| Kind {
        catalog,
        schema,
        version: "o.xmin::text",
        arguments: None,
        is_transient: "false",
        epoch: "''",
    };
    let (functions, operators) =
        (kind("pg_proc", Some("pronamespace")), kind("pg_operator", Some("oprnamespace")));
    Some(match BuiltIn::from_oid(ty)? {
        // Most DDL writes a table's own row, but only a new name writes that of its row type.
        BuiltIn::REGCLASS => Kind {
            version: "coalesce((SELECT xmin FROM pg_type WHERE oid = o.reltype), o.xmin)::text",
            is_transient: "o.relkind IN ('i', 'I', 't')",
            ..kind("pg_class", Some("relnamespace"))
        },
        BuiltIn::REGTYPE => kind("pg_type", Some("typnamespace")),
        BuiltIn::REGPROC => functions,
        BuiltIn::REGPROCEDURE => Kind { arguments: Some("o.proargtypes::oid[]"), ..functions },
        BuiltIn::REGOPER => operators,
        BuiltIn::REGOPERATOR => Kind { arguments: Some("ARRAY[o.oprleft, o.oprright]"), ..operators },
        BuiltIn::REGNAMESPACE => kind("pg_namespace", Some("oid")),
        BuiltIn::REGCONFIG => kind("pg_ts_config", Some("cfgnamespace")),
        BuiltIn::REGDICTIONARY => kind("pg_ts_dict", Some("dictnamespace")),
        BuiltIn::REGCOLLATION => kind("pg_collation", Some("collnamespace")),
        BuiltIn::REGROLE | BuiltIn::ACLITEM => {
            Kind { version: "o.rolname::text", epoch: ROLE_UPDATES, ..kind("pg_roles", None) }
        }
        _ => return None,
    })
}

impl Kind {
    fn rows(&self) -> String {
        let catalog = self.catalog;
        match self.schema {
            Some(schema) => format!("{catalog} o JOIN pg_namespace n ON n.oid = o.{schema}"),
            None => format!("{catalog} o"),
        }
    }

    fn is_transient(&self) -> String {
        let is_temporary = self.schema.map(|_| "n.nspname ^@ 'pg_temp_' OR n.nspname ^@ 'pg_toast_temp_'");
        std::iter::once(self.is_transient).chain(is_temporary).join(" OR ")
    }

    async fn version(&self, source: &Source) -> Result<String> {
        if self.catalog == "pg_roles" {
            let version = source.role_version.read(source).await?;
            return Ok(format!("hashtextextended({}, o.oid::int8 # {})", self.version, version >> 1));
        }
        let schema = self.schema.map(|_| "n.xmin::text".to_owned());
        // A built-in type keeps its name, and most objects have no other.
        let arguments = self.arguments.map(|types| {
            format!(
                "CASE WHEN 16384 <= ANY ({types}) THEN ARRAY(
                     SELECT t.xmin::text || '.' || s.xmin::text FROM pg_type t JOIN pg_namespace s ON s.oid = t.typnamespace
                     WHERE t.oid = ANY ({types}) ORDER BY t.oid) END"
            )
        });
        let parts = std::iter::once(self.version.to_owned()).chain(schema).chain(arguments).join(", ");
        Ok(format!("hashtextextended(concat_ws(' ', {parts}), o.oid::int8)"))
    }
}

pub(super) fn names_objects(ty: Oid) -> bool {
    kind_of(ty).is_some()
}

pub(super) async fn list(source: &Source, types: &BTreeSet<Oid>) -> Result<ObjectLists> {
    let mut lists = ObjectLists::new();
    for (ty, kind) in types.iter().filter_map(|&ty| BuiltIn::from_oid(ty).zip(kind_of(ty))) {
        let is_for_grants = ty == BuiltIn::ACLITEM;
        let name =
            if is_for_grants { "o.rolname::text".into() } else { format!("o.oid::{}::text", ty.name()) };
        let sql = format!(
            "SELECT *, hashtextextended(name || {}, oid) AS name_hash
             FROM (SELECT o.oid::int8, {name} AS name, {} AS version, {} AS is_transient FROM {} OFFSET 0) objects",
            kind.epoch,
            kind.version(source).await?,
            kind.is_transient(),
            kind.rows()
        );
        let objects: Vec<NamedObject> = source.query_as(&sql).await?;
        lists.insert(ty.oid(), ObjectList::new(objects, is_for_grants).into());
    }
    Ok(lists)
}

/// Opaque, and changes with any of the lists. It takes no query if there are none.
pub(super) async fn version(
    source: &Source,
    types: impl Iterator<Item = Oid>,
    with_transient: bool,
) -> Result<Vec<String>> {
    let mut sql = String::new();
    for kind in types.filter_map(kind_of).collect_vec() {
        let (version, rows, is_transient) = (kind.version(source).await?, kind.rows(), kind.is_transient());
        sql += &format!(
            "SELECT bit_xor({version}) || {}::text FROM {rows} WHERE {with_transient} OR NOT ({is_transient});",
            kind.epoch
        );
    }
    if sql.is_empty() {
        return Ok(Vec::new());
    }
    source.query(&sql).await?.iter().map(|row| row.get(0)).collect()
}
