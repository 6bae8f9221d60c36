//! Resolves type OIDs into [`Type`]s, through domains, arrays, composites and ranges.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bucketsync_postgres_api::NamedObjects;
use serde::Deserialize;
use tokio_postgres::types::Type as BuiltIn;

use super::named_objects::{self, ObjectLists};
use crate::{Oid, Result, Source, Type};

/// Types below this OID are part of Postgres itself.
const FIRST_CUSTOM_OID: Oid = 10_000;

impl Source {
    /// The types with these OIDs, in order. One that no longer exists is [`Type::Text`].
    pub async fn types(&self, oids: &[Oid]) -> Result<Vec<Type>> {
        let types = Types::load(self, oids.iter().copied().collect()).await?;
        Ok(oids.iter().map(|&oid| types.resolve(oid)).collect())
    }
}

/// Some types, and all that they are made of.
pub(super) struct Types {
    rows: HashMap<Oid, TypeRow>,
    objects: ObjectLists,
}

#[derive(Deserialize)]
struct TypeRow {
    oid: Oid,
    /// `typtype`, or `a` for an array.
    kind: char,
    /// A domain's base, an array's element, or the bounds of a range or multirange.
    inner: Option<Oid>,
    /// A domain's base, as SQL writes it.
    base_name: Option<String>,
    delimiter: char,
    /// Where a composite's fields are.
    relation: Option<Oid>,
    /// A composite's fields with their types, or an enum's labels with their own OIDs.
    members: Vec<(Oid, String)>,
    /// The version of each of an enum's labels, or of all of a composite's fields together.
    versions: Vec<(Oid, i64)>,
}

impl TypeRow {
    fn parts(&self) -> impl Iterator<Item = Oid> {
        let fields = self.members.iter().filter(|_| self.kind == 'c').map(|(oid, _)| *oid);
        fields.chain(self.inner)
    }
}

impl Types {
    /// Takes one query for each level of nesting.
    pub async fn load(source: &Source, mut wanted: BTreeSet<Oid>) -> Result<Self> {
        let mut types = HashMap::new();
        while !wanted.is_empty() {
            let oids: Vec<_> = wanted.iter().map(Oid::to_string).collect();
            let rows: Vec<TypeRow> =
                source.query_as(&format!("{TYPES} WHERE t.oid IN ({})", oids.join(","))).await?;
            wanted = rows.iter().flat_map(TypeRow::parts).collect();
            types.extend(rows.into_iter().map(|row| (row.oid, row)));
            wanted.retain(|oid| !types.contains_key(oid));
        }
        let naming = types.keys().copied().filter(|&oid| named_objects::names_objects(oid)).collect();
        Ok(Self { rows: types, objects: named_objects::list(source, &naming).await? })
    }

    pub fn objects(&self) -> &ObjectLists {
        &self.objects
    }

    /// See [`Column::named_objects`](crate::Column).
    pub fn named_objects(&self, oid: Oid) -> BTreeMap<Oid, NamedObjects> {
        let within = self.objects.iter().filter(|(kind, _)| self.contains(oid, **kind));
        within
            .map(|(&kind, list)| {
                let shape =
                    self.resolve_with(oid, &|it| if it == kind { Type::ObjectName } else { Type::Text });
                (kind, NamedObjects::new(shape, list.clone()))
            })
            .collect()
    }

    pub fn has_money(&self, oid: Oid) -> bool {
        self.contains(oid, BuiltIn::MONEY.oid())
    }

    fn contains(&self, oid: Oid, part: Oid) -> bool {
        oid == part || self.rows.get(&oid).is_some_and(|row| row.parts().any(|it| self.contains(it, part)))
    }

    pub fn composites(&self) -> Vec<Oid> {
        self.rows.values().filter_map(|row| row.relation).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// See [`Column::type_versions`](crate::Column).
    pub fn versions(&self, oid: Oid) -> BTreeMap<Oid, u64> {
        let Some(row) = self.rows.get(&oid) else { return BTreeMap::new() };
        let own = row.versions.iter().map(|&(oid, version)| (oid, version as u64));
        own.chain(row.parts().flat_map(|part| self.versions(part))).collect()
    }

    /// See [`Column::base_type_name`](crate::Column).
    pub fn base_name(&self, oid: Oid) -> Option<String> {
        let row = self.rows.get(&oid)?;
        match row.kind {
            'a' => Some(self.base_name(row.inner?)? + "[]"),
            'd' => self.base_name(row.inner?).or_else(|| row.base_name.clone()),
            _ => None,
        }
    }

    pub fn resolve(&self, oid: Oid) -> Type {
        self.resolve_with(oid, &|oid| BuiltIn::from_oid(oid).map_or(Type::Text, scalar))
    }

    /// The recursion ends because Postgres allows no type to contain itself.
    fn resolve_with(&self, oid: Oid, base: &dyn Fn(Oid) -> Type) -> Type {
        let Some(row) = self.rows.get(&oid) else { return Type::Text };
        let inner = || Box::new(row.inner.map_or(Type::Text, |inner| self.resolve_with(inner, base)));
        match row.kind {
            'a' => Type::Array {
                element: inner(),
                delimiter: row.delimiter as u8,
                built_in: oid < FIRST_CUSTOM_OID,
            },
            'c' => Type::Composite(
                row.members.iter().map(|(oid, name)| (name.clone(), self.resolve_with(*oid, base))).collect(),
            ),
            'd' => Type::Domain(inner()),
            'e' => Type::Enum(row.members.clone()),
            'm' => Type::Multirange(inner()),
            'r' => Type::Range(inner()),
            _ => base(oid),
        }
    }
}

fn scalar(built_in: BuiltIn) -> Type {
    match built_in {
        BuiltIn::BOOL => Type::Bool,
        BuiltIn::INT2 | BuiltIn::INT4 | BuiltIn::INT8 | BuiltIn::OID => Type::Integer,
        BuiltIn::FLOAT4 | BuiltIn::FLOAT8 => Type::Float,
        BuiltIn::BYTEA => Type::Bytea,
        BuiltIn::JSON | BuiltIn::JSONB => Type::Json,
        BuiltIn::DATE => Type::Date,
        BuiltIn::TIME => Type::Time,
        BuiltIn::TIMESTAMP => Type::Timestamp,
        BuiltIn::TIMESTAMPTZ => Type::TimestampTz,
        BuiltIn::REGROLE | BuiltIn::REGNAMESPACE => Type::Text,
        _ if built_in.name().starts_with("reg") => Type::ObjectName,
        _ => Type::Text,
    }
}

/// `point` and `int2vector` have an element type too, so an array is known by how it is printed.
const TYPES: &str = "
    SELECT t.oid::int8, t.typdelim AS delimiter, nullif(t.typrelid, 0)::int8 AS relation,
           format_type(nullif(t.typbasetype, 0), t.typtypmod) AS base_name,
           CASE WHEN t.typtype = 'b' AND t.typoutput = 'array_out'::regproc THEN 'a' ELSE t.typtype END AS kind,
           coalesce(nullif(t.typbasetype, 0), nullif(t.typelem, 0),
                    (SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)))::int8 AS inner,
           coalesce((SELECT json_agg(json_build_array(atttypid::int8, attname) ORDER BY attnum)
                     FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped),
                    (SELECT json_agg(json_build_array(oid::int8, enumlabel) ORDER BY oid)
                     FROM pg_enum WHERE enumtypid = t.oid),
                    '[]') AS members,
           coalesce((SELECT json_agg(json_build_array(oid::int8, xmin::text::int8)) FROM pg_enum WHERE enumtypid = t.oid),
                    (SELECT json_build_array(json_build_array(t.oid::int8, hash_array_extended(array_agg(xmin ORDER BY attnum), 0)))
                     FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 HAVING count(*) > 0),
                    '[]') AS versions
    FROM pg_type t";
