//! A publication, as reviews and checks know any source's tables.

use bucketsync_ingest::extension::{Description, Excluded, OwnForm, SourceSchema, SyncedTable};
use bucketsync_postgres_api::{Exclusion, ObjectId, Publication, Table, TableName, Unpublished, Unstreamed};
use bucketsync_source_api as source;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};

/// Postgres's whole description of a table is stored, since the next one is judged against it.
#[derive(Debug)]
pub struct WholeTable;

impl OwnForm for WholeTable {
    fn write(&self, table: &source::Table) -> serde_json::Result<Box<RawValue>> {
        to_raw_value(whole(table))
    }

    fn read(&self, json: &serde_json::Value) -> serde_json::Result<source::Table> {
        Table::deserialize(json).map(Into::into)
    }

    fn is_same(&self, a: &source::Table, b: &source::Table) -> bool {
        std::ptr::eq(whole(a), whole(b)) || whole(a) == whole(b)
    }

    fn streamed_parts<'t>(&self, table: &'t source::Table) -> Vec<(&'t TableName, ObjectId)> {
        whole(table).heaps.iter().filter(|heap| heap.logged).map(|heap| (&heap.name, heap.oid)).collect()
    }

    fn relations<'t>(&self, table: &'t source::Table) -> Vec<(ObjectId, &'t TableName)> {
        whole(table).relations().collect()
    }

    fn renamed<'t>(&self, table: &'t source::Table) -> &'t [(TableName, TableName)] {
        &whole(table).renamed
    }

    fn key_of_ancestor<'t>(&self, table: &'t source::Table, name: &TableName) -> &'t [String] {
        let table = whole(table);
        let nth = table.partition_of.iter().position(|it| it == name || table.present(it) == name);
        nth.and_then(|nth| table.ancestor_keys.get(nth)).map_or(&[], Vec::as_slice)
    }

    fn is_filtered(&self, table: &source::Table) -> bool {
        whole(table).filtered_by.is_some()
    }
}

fn whole(table: &source::Table) -> &Table {
    table.decoder_as().expect("only Postgres's tables are in its form")
}

pub fn description(table: Table) -> Description {
    Description::own(table.into(), &WholeTable)
}

/// `None` too if it was last described by another kind of source.
pub fn described(table: &SyncedTable) -> Option<&Table> {
    table.description.as_ref()?.decoder_as()
}

pub fn schema_of(publication: &Publication) -> SourceSchema {
    let tables = || publication.tables.iter();
    let unstreamed = tables().flat_map(|table| {
        table.unstreamed.iter().map(|(name, why)| ((table.oid, name.clone()), explain(*why)))
    });
    SourceSchema {
        absent: Default::default(),
        tables: tables().map(|it| description(it.clone())).collect(),
        excluded: publication.unpublished.iter().map(|it| excluded(it, &publication.name)).collect(),
        containers: publication.partitioned.clone(),
        existing: publication.existing.clone(),
        estimated_rows: publication.estimated_rows.clone(),

        row_secured: publication.row_secured.clone(),
        unstreamed: unstreamed.collect(),
        default_schema: None,
        has_ascii_case: publication.has_ascii_case,
        wildcards_match_excluded: false,
        missing_table_fix: "correct the name, or create the table and publish it",
    }
}

fn explain(why: Unstreamed) -> (&'static str, &'static str) {
    match why {
        Unstreamed::Generated => {
            ("is generated, so it is not streamed", "publish it, or compute it in the query")
        }
        Unstreamed::NotInColumnList => ("is not in the publication's column list", "add it to that list"),
    }
}

fn excluded(relation: &Unpublished, publication: &str) -> Excluded {
    let name = relation.name.quoted();
    let (problem, fix) = match &relation.exclusion {
        Exclusion::NotInPublication => (
            format!("is not in publication {publication}"),
            format!("ALTER PUBLICATION {publication} ADD TABLE {name}"),
        ),
        Exclusion::Unlogged => {
            ("is unlogged".into(), format!("ALTER TABLE {name} SET LOGGED, and publish it"))
        }
        Exclusion::Foreign => ("is a foreign table".into(), "keep the rows in an ordinary table".into()),
        Exclusion::View => ("is a view".into(), "query the tables that it reads".into()),
        Exclusion::Misfiltered => (
            Exclusion::MISFILTERED.into(),
            format!("upgrade Postgres to its latest minor release, or run VACUUM FULL {name}"),
        ),
        Exclusion::Oversized => (Exclusion::OVERSIZED.0.into(), Exclusion::OVERSIZED.1.into()),
        Exclusion::PartOf(whole) => {
            (format!("is published only as a part of {whole}"), format!("query {whole}"))
        }
    };
    Excluded {
        name: relation.name.clone(),
        aliases: relation.ancestors.clone(),
        problem,
        fix,
        part_of: if let Exclusion::PartOf(whole) = &relation.exclusion { Some(whole.clone()) } else { None },
        is_view: relation.exclusion == Exclusion::View,
    }
}
