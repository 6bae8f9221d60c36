//! Reads a [`Publication`] from the catalog.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bucketsync_postgres_api::ObjectsDigest;
use futures::future::{OptionFuture, join, try_join};
use itertools::Itertools;
use postgres_protocol::escape::escape_literal;

use super::passing_entries::{Counts, PassingEntries, Targets};
use super::rows::{AttributeRows, Findings, PgCatalog, PublicationRow};
use super::types::Types;
use super::writers::Writers;
use super::{dead_rows, unsettled};
use crate::{Error, Heap, Lsn, Oid, Publication, Result, Source, Visibility, Wanted};

impl Source {
    /// The publication and all its tables, or `None` if it does not exist.
    pub async fn describe(&self, publication: &str) -> Result<Option<Publication>> {
        CatalogReader::new(self.clone(), publication).describe(&|_, _| true).await
    }
}

/// Describes one publication again and again. It fetches a table's columns only when they have changed.
pub struct CatalogReader {
    source: Source,
    publication: String,
    attributes: HashMap<Oid, AttributeRows>,
    /// The rows of the last description, if it wanted no table. They tell the next whose columns it is likely to need.
    unselected: Option<PublicationRow>,
    hierarchies: Vec<Oid>,
    passing_entries: PassingEntries,
    /// Whether a passing entry could change how a table of the last description is streamed.
    has_targets: bool,
    /// The objects that the last description listed, by the type whose values name them: without the transient ones,
    /// and with them.
    objects: BTreeMap<Oid, [ObjectsDigest; 2]>,
    /// The transactions whose [edits](unsettled) it saw.
    editors: BTreeSet<u32>,
}

impl CatalogReader {
    pub fn new(source: Source, publication: &str) -> Self {
        Self {
            source,
            publication: publication.to_owned(),
            attributes: HashMap::new(),
            unselected: None,
            hierarchies: Vec::new(),
            passing_entries: PassingEntries::default(),
            has_targets: false,
            objects: BTreeMap::new(),
            editors: BTreeSet::new(),
        }
    }

    /// The wanted tables that were partitioned, or had had children, at the last description.
    pub(super) fn hierarchies(&self) -> &[Oid] {
        &self.hierarchies
    }

    pub(super) fn objects(&self, with_transient: bool) -> BTreeMap<Oid, ObjectsDigest> {
        self.objects.iter().map(|(&kind, digests)| (kind, digests[usize::from(with_transient)])).collect()
    }

    /// Whether a probe counts dead rows for the last description.
    pub(crate) fn needs_dead_rows(&self) -> bool {
        self.has_targets
    }

    pub(super) fn editors(&self) -> &BTreeSet<u32> {
        &self.editors
    }

    /// `None` if no passing entry would matter.
    pub(super) async fn count_dead_entries(&self) -> Result<Option<Counts>> {
        if self.has_targets { self.passing_entries.count(&self.source).await.map(Some) } else { Ok(None) }
    }

    /// The version of the passing entries, given counts that were taken after the snapshot of `visibility`.
    pub(super) async fn passing_entries(
        &mut self,
        counts: Option<Counts>,
        visibility: &Visibility,
    ) -> Result<Option<String>> {
        let Some(counts) = counts else { return Ok(None) };
        self.passing_entries.update(&self.source, counts, |xid| visibility.sees(xid)).await?;
        Ok(Some(self.passing_entries.version()))
    }

    /// The tables that are wanted by their own name or by an ancestor's. `None` if the publication does not exist.
    pub async fn describe(&mut self, wanted: Wanted<'_>) -> Result<Option<Publication>> {
        // Row filters, column lists and whole schemas came with Postgres 15.
        let has_filters = self.source.version >= 15_00_00;
        // Columns are read in the same snapshot as the relations, so which to read is only known from the last try.
        let mut detailed: BTreeSet<_> = self.attributes.keys().copied().collect();
        if let Some(earlier) = self.unselected.take() {
            detailed.extend(
                PgCatalog::new(&earlier, &self.attributes).select(wanted, &BTreeSet::new()).relations,
            );
        }
        let mut must_count = has_filters;
        let (rows, selection) = loop {
            let sql = self.describe_sql(&detailed);
            let counts = std::mem::take(&mut must_count).then(|| self.passing_entries.count(&self.source));
            // They share a round trip, and are sent in this order. If the counts call for more, the rows have come too early.
            let (counts, rows) =
                join(OptionFuture::from(counts), self.source.query_as::<PublicationRow>(&sql)).await;
            if let Some(counts) = counts
                && self.passing_entries.update(&self.source, counts?, |_| true).await?
            {
                continue;
            }
            let Some(mut row) = rows?.pop() else { return Ok(None) };
            self.attributes.extend(row.attributes.drain(..).map(|rows| (rows.relation, rows)));
            let misfiltered = super::lost_defaults::misfiltered(&self.source, row.oid).await?;
            let selection = PgCatalog::new(&row, &self.attributes).select(wanted, &misfiltered);
            if selection.relations.is_subset(&detailed) {
                break (row, selection);
            }
            detailed.extend(selection.relations);
        };
        self.editors = rows.unsettled.iter().map(|edit| edit.writer).collect();
        self.hierarchies.clone_from(&selection.hierarchies);
        self.attributes.retain(|oid, _| selection.relations.contains(oid));
        let catalog = PgCatalog::new(&rows, &self.attributes);
        let (types, empty_heaps) = tokio::try_join!(
            Types::load(&self.source, catalog.type_oids(&selection)),
            self.empty_among(catalog.partitions_without_statistics(&selection))
        )?;
        let targets = if has_filters { catalog.entry_targets(&selection) } else { Targets::default() };
        self.has_targets = !targets.is_empty();
        let passed = self.passing_entries.among(&self.source, rows.oid, &targets).await?;
        let roots = catalog.routing_roots(&selection);
        let detached = dead_rows::keys_among(&self.source, "pg_inherits", "inhrelid", &roots).await?;
        let passing_version = self.passing_entries.version();
        self.objects = types
            .objects()
            .iter()
            .map(|(&kind, list)| (kind, [false, true].map(|it| list.digest(it))))
            .collect();
        let objects = self.objects.values().map(|[_, it]| format!("/{}.{}", it.names, it.versions));
        let salt = (!passed.is_empty()).then(|| passing_version.clone()).into_iter().chain(objects).join("");
        let composites = types.composites();
        let position = "SELECT CASE WHEN pg_is_in_recovery() THEN '0/0' ELSE pg_current_wal_insert_lsn() END";
        // These too are sent in this order.
        let (writers, as_of) =
            try_join(Writers::load(&self.source, &composites, &salt), self.source.query(position)).await?;
        let as_of = as_of.first().map_or(Ok(Lsn(0)), |row| row.get(0))?;
        let findings = Findings {
            types,
            empty_heaps,
            passed,
            passing_version,
            has_editors: self.passing_entries.has_editors(),
            detached,
            needs_dead_rows: self.has_targets || !roots.is_empty(),
            writers,
            as_of,
            server_version: self.source.version,
        };
        let publication = catalog.publication(&self.publication, selection, findings);
        self.unselected = self.attributes.is_empty().then_some(rows);
        Ok(Some(publication))
    }

    /// Those of these partitions that have no pages. Measuring one needs its lock, so any that is locked is left out.
    ///
    /// A size follows no snapshot. So a later statement leaves out those that have been truncated or detached since they
    /// were described, either of which takes rows away with nothing streamed.
    async fn empty_among(&self, heaps: Vec<Heap>) -> Result<BTreeSet<Oid>> {
        if heaps.is_empty() {
            return Ok(BTreeSet::new());
        }
        let oids = format!("'{{{}}}'::oid[]", heaps.iter().map(|heap| heap.oid).join(","));
        let sql = format!(
            "SET LOCAL lock_timeout = 20;
             SELECT heap FROM unnest({oids}) heap
             WHERE CASE WHEN heap IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock') THEN false
                        ELSE pg_relation_size(heap) = 0 END"
        );
        let empty: BTreeSet<Oid> = match self.source.query(&sql).await {
            Ok(rows) => rows.iter().map(|row| row.get(0)).try_collect()?,
            Err(Error::Server { .. } | Error::Config(_)) => return Ok(BTreeSet::new()),
            Err(error) => return Err(error),
        };
        let sql = format!(
            "WITH RECURSIVE paths (heap, filenode, top, attachment) AS (
                 SELECT oid, relfilenode, oid, '' FROM pg_class WHERE oid = ANY ({oids})
                 UNION ALL SELECT heap, filenode, inhparent, '/' || link.xmin::text || attachment
                           FROM paths JOIN pg_inherits link ON inhrelid = top)
             SELECT heap, filenode, attachment FROM paths"
        );
        let rows = self.source.query(&sql).await?;
        let present = rows.iter().map(|row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)));
        let present = present.collect::<Result<BTreeSet<(Oid, Oid, String)>>>()?;
        let unchanged = heaps.into_iter().map(|it| (it.oid, it.filenode, it.attachment));
        Ok(unchanged.filter(|it| empty.contains(&it.0) && present.contains(it)).map(|it| it.0).collect())
    }

    fn describe_sql(&self, relations: &BTreeSet<Oid>) -> String {
        // A table that leaves a published schema and comes back has a new version of the row that records its schema.
        let (entry, schemas) = if self.source.version >= 15_00_00 {
            (
                "r.prattrs::int2[] AS column_list, r.prqual IS NOT NULL AS has_row_filter",
                "(SELECT s.oid || '@' || d.xmin::text FROM pg_publication_namespace s, pg_depend d
                  WHERE s.pnpubid = p.oid AND s.pnnspid = n.oid AND d.classid = 'pg_class'::regclass
                    AND d.objid = c.oid AND d.refclassid = 'pg_namespace'::regclass)",
            )
        } else {
            ("NULL AS column_list, false AS has_row_filter", "NULL")
        };
        let generated = if self.source.version >= 18_00_00 { "p.pubgencols = 's'" } else { "false" };
        let known = |oid| self.attributes.get(oid).map_or(0, |rows| rows.version);
        // The name goes in last, so that nothing in it is taken for a placeholder.
        include_str!("describe.sql")
            .replace("$entry", entry)
            .replace("$schemas", schemas)
            .replace("$generated", generated)
            .replace("$unsettled", &unsettled::edits(self.source.version, "true"))
            .replace("$relations", &format!("'{{{}}}'::oid[]", relations.iter().join(",")))
            .replace("$versions", &format!("'{{{}}}'::int8[]", relations.iter().map(known).join(",")))
            .replace("$name", &escape_literal(&self.publication))
    }
}
