//! From the catalog's rows to a [`Publication`]. It works out which tables are streamed as pgoutput does, since
//! Postgres's own function for that waits for a lock on every published table.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use serde::Deserialize;

use super::passing_entries::Targets;
use super::types::Types;
use super::unsettled::{Edit, Edited};
use super::writers::Writers;
use crate::{
    Column, Exclusion, Heap, Lsn, Oid, Publication, ReplicaIdentity, RowVersion, StaleRoutes, Table,
    TableName, Unpublished, Unstreamed, Wanted,
};

/// A table's description has every label of each enum column, and must fit an entry of 64 MiB.
const MAX_COLUMNS_BYTES: usize = 60 << 20;

#[derive(Deserialize)]
pub(super) struct PublicationRow {
    pub oid: Oid,
    has_all_tables: bool,
    via_partition_root: bool,
    has_generated_columns: bool,
    money_locale: String,
    has_ascii_case: bool,
    recent_transactions: (u32, u32),
    options: RowVersion,
    omitted_actions: Vec<String>,
    relations: Vec<RelationRow>,
    schemas: BTreeMap<String, Oid>,
    links: Vec<LinkRow>,
    pub unsettled: Vec<Edit>,
    pub attributes: Vec<AttributeRows>,
    keys: Vec<KeyRow>,
}

#[derive(Deserialize)]
struct RelationRow {
    oid: Oid,
    #[serde(flatten)]
    name: TableName,
    schema_oid: Oid,
    kind: Kind,
    is_permanent: bool,
    is_partition: bool,
    filenode: Oid,
    replica_identity: IdentitySetting,
    last_column: i16,
    estimated_rows: u64,
    /// The transaction that wrote its row in `pg_class`.
    writer: u32,
    has_had_children: bool,
    has_row_security: bool,
    /// The columns that decide which of its partitions has a row.
    partitioned_by: Option<Vec<i16>>,
    /// The transactions that created it, that last named it, and that last wrote its first column.
    marks: [Option<u32>; 3],
    /// Its row in `pg_publication_rel`, which is replaced when its column list or row filter changes.
    entry: Option<Oid>,
    column_list: Option<Vec<i16>>,
    has_row_filter: bool,
    /// Opaque, and present if its schema is published.
    schema_entry: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Kind {
    #[serde(rename = "r")]
    Plain,
    #[serde(rename = "p")]
    Partitioned,
    #[serde(rename = "f")]
    Foreign,
    #[serde(rename = "v", alias = "m")]
    View,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum IdentitySetting {
    #[serde(rename = "d", alias = "i")]
    Key,
    #[serde(rename = "f")]
    Full,
    #[serde(rename = "n")]
    Nothing,
}

#[derive(Deserialize)]
struct LinkRow {
    child: Oid,
    parent: Oid,
    version: String,
    /// A partition whose concurrent detach has begun is no longer read through its parent.
    is_detaching: bool,
}

#[derive(Deserialize)]
pub(super) struct AttributeRows {
    pub relation: Oid,
    /// A hash, which changes with any of the rows.
    pub version: i64,
    /// In column order, after the system column `ctid`.
    rows: Vec<AttributeRow>,
}

#[derive(Deserialize)]
struct AttributeRow {
    number: i16,
    name: String,
    type_oid: Oid,
    type_modifier: i32,
    type_name: String,
    collation: Option<bucketsync_postgres_api::Collation>,
    has_ascii_case: bool,
    has_full_case: bool,
    /// Empty, `s` for stored or `v` for virtual.
    generated: String,
    is_dropped: bool,
    not_null: bool,
    has_missing: bool,
    is_inherited: bool,
    /// The transaction that wrote this version of the row.
    writer: u32,
}

/// The identity index if there is to be one, and otherwise the primary key, unless it is deferrable.
#[derive(Deserialize)]
struct KeyRow {
    relation: Oid,
    columns: Vec<i16>,
    primary_key: Option<Oid>,
}

pub(super) struct PgCatalog<'c> {
    publication: &'c PublicationRow,
    relations: BTreeMap<Oid, &'c RelationRow>,
    parents: HashMap<Oid, Vec<&'c LinkRow>>,
    children: HashMap<Oid, Vec<&'c LinkRow>>,
    detaching: Vec<&'c LinkRow>,
    attributes: &'c HashMap<Oid, AttributeRows>,
    keys: HashMap<Oid, &'c KeyRow>,
}

/// What is wanted of a catalog.
#[derive(Default)]
pub(super) struct Selection {
    /// The relations under whose OIDs changes arrive.
    tables: Vec<Oid>,
    /// Those, and all others whose columns their descriptions need.
    pub relations: BTreeSet<Oid>,
    unpublished: Vec<Unpublished>,
    partitioned: Vec<(Oid, TableName)>,
    parents: Vec<TableName>,
    /// The OIDs of the last two.
    pub hierarchies: Vec<Oid>,
}

/// What is read after the catalog's rows, and in this order.
pub(super) struct Findings {
    pub types: Types,
    pub empty_heaps: BTreeSet<Oid>,
    /// The [targets](PgCatalog::entry_targets) that have a dead entry, and the version of all dead entries.
    pub passed: Targets,
    pub passing_version: String,
    /// Whether a transaction that has changed a publication was unfinished.
    pub has_editors: bool,
    /// The [roots](PgCatalog::routing_roots) that have a dead link to a parent.
    pub detached: BTreeSet<Oid>,
    pub needs_dead_rows: bool,
    pub writers: Writers,
    pub as_of: Lsn,
    pub server_version: u32,
}

/// A relation at or below a table, and the links that lead down to it.
type Descendant<'a> = (&'a RelationRow, Vec<&'a LinkRow>);

impl RelationRow {
    fn is_logged_heap(&self) -> bool {
        self.kind == Kind::Plain && self.is_permanent
    }

    /// A filter does not apply to a table whose whole schema is published.
    fn filtered_by(&self) -> Option<Oid> {
        self.entry.filter(|_| self.has_row_filter && self.schema_entry.is_none())
    }

    fn renamed_by(&self) -> Option<u32> {
        let [born, named, _] = self.marks;
        named.filter(|_| self.kind != Kind::View && named != born)
    }

    /// As in [`Publication::moves`].
    fn last_move(&self) -> Option<u64> {
        let [born, named, attached] = self.marks.map(|xid| u64::from(xid.unwrap_or_default()));
        (self.kind != Kind::View && (named, attached) != (born, born)).then_some(named << 32 | attached)
    }
}

impl<'c> PgCatalog<'c> {
    pub fn new(publication: &'c PublicationRow, attributes: &'c HashMap<Oid, AttributeRows>) -> Self {
        let relations: BTreeMap<_, _> = publication.relations.iter().map(|it| (it.oid, it)).collect();
        // Indexes have links too.
        let is_of_tables =
            |link: &&LinkRow| [link.child, link.parent].iter().all(|it| relations.contains_key(it));
        let links = publication.links.iter().filter(is_of_tables);
        let detaching = links.clone().filter(|link| link.is_detaching).collect();
        let links = links.filter(|link| !link.is_detaching);
        Self {
            detaching,
            parents: links.clone().into_group_map_by(|link| link.child),
            children: links.into_group_map_by(|link| link.parent),
            keys: publication.keys.iter().map(|key| (key.relation, key)).collect(),
            attributes,
            relations,
            publication,
        }
    }

    pub fn select(&self, wanted: Wanted, misfiltered: &BTreeSet<Oid>) -> Selection {
        let mut selection = Selection::default();
        for &relation in self.relations.values() {
            let ancestors = self.ancestors(relation);
            if !wanted(&relation.name, relation.oid)
                && !ancestors.iter().any(|ancestor| wanted(&ancestor.name, ancestor.oid))
            {
                continue;
            }
            if relation.kind == Kind::Partitioned {
                selection.partitioned.push((relation.oid, relation.name.clone()));
            } else if relation.has_had_children {
                selection.parents.push(relation.name.clone());
            }
            if relation.kind == Kind::Partitioned || relation.has_had_children {
                selection.hierarchies.push(relation.oid);
            }
            let exclusion = match (self.streamed_as(relation), relation.kind) {
                (_, Kind::Foreign) => Exclusion::Foreign,
                (_, Kind::View) => Exclusion::View,
                (_, Kind::Plain) if !relation.is_permanent => Exclusion::Unlogged,
                (Some(table), _)
                    if table.oid == relation.oid
                        && table.filtered_by().is_some()
                        && misfiltered.contains(&table.oid) =>
                {
                    Exclusion::Misfiltered
                }
                (Some(table), _) if table.oid == relation.oid => {
                    selection.tables.push(relation.oid);
                    selection.relations.extend(self.tree(relation).iter().map(|(below, _)| below.oid));
                    selection.relations.extend(ancestors.iter().map(|ancestor| ancestor.oid));
                    continue;
                }
                (_, Kind::Partitioned) => continue,
                (Some(table), _) => Exclusion::PartOf(table.name.clone()),
                (None, _) => Exclusion::NotInPublication,
            };
            let ancestors = ancestors.iter().map(|ancestor| ancestor.name.clone()).collect();
            selection.unpublished.push(Unpublished { name: relation.name.clone(), ancestors, exclusion });
        }
        selection
    }

    pub fn type_oids(&self, selection: &Selection) -> BTreeSet<Oid> {
        selection.tables.iter().flat_map(|&oid| self.columns(oid)).map(|column| column.type_oid).collect()
    }

    /// The leaves of partitioned tables that may well be empty.
    pub fn partitions_without_statistics(&self, selection: &Selection) -> Vec<Heap> {
        let tables = selection.tables.iter().map(|oid| self.relations[oid]);
        let leaves =
            tables.filter(|table| table.kind == Kind::Partitioned).flat_map(|table| self.leaves(table));
        leaves
            .filter(|(leaf, _)| leaf.is_logged_heap() && leaf.estimated_rows == 0)
            .map(|leaf| self.heap(&leaf))
            .collect()
    }

    /// Where an entry would change how one of the selected tables is streamed.
    pub fn entry_targets(&self, selection: &Selection) -> Targets {
        let mut targets = Targets::default();
        for table in selection.tables.iter().map(|oid| self.relations[oid]) {
            targets.tables.extend(self.tables_that_could_filter(table));
            targets.schemas.extend(table.filtered_by().map(|_| table.schema_oid));
        }
        targets
    }

    /// Those with no entry, whose row filter and column list would apply to this table's changes if they had one.
    fn tables_that_could_filter(&self, table: &RelationRow) -> Vec<Oid> {
        let publication = self.publication;
        let reach = if publication.via_partition_root { usize::MAX } else { 1 };
        let chain = self.ancestry(table).map(|(it, _)| it).take(reach);
        let is_open = |it: &&RelationRow| {
            !publication.has_all_tables && it.entry.is_none() && it.schema_entry.is_none()
        };
        chain.filter(is_open).map(|it| it.oid).collect()
    }

    /// The tables which, if they were attached to another, would have a selected table streamed as that one.
    pub fn routing_roots(&self, selection: &Selection) -> BTreeSet<Oid> {
        selection.tables.iter().filter_map(|oid| self.routing_root(self.relations[oid])).collect()
    }

    fn routing_root(&self, table: &RelationRow) -> Option<Oid> {
        self.ancestry(table).last().filter(|_| self.publication.via_partition_root).map(|(root, _)| root.oid)
    }

    /// As in [`Table::passing_entries`].
    fn passing_entries(&self, table: &RelationRow, passed: &Targets, version: &str) -> Option<String> {
        let is_filtered = table.filtered_by().is_some();
        let has_dead_entry =
            self.tables_that_could_filter(table).iter().any(|oid| passed.tables.contains(oid))
                || is_filtered && passed.schemas.contains(&table.schema_oid);
        has_dead_entry.then(|| version.to_owned())
    }

    /// As in [`Publication::unsettled`], for the rows that an edit replaces.
    fn is_edited(&self, table: &Table) -> bool {
        let ancestry = || self.ancestry(self.relations[&table.oid]).map(|(it, _)| it);
        self.publication.unsettled.iter().any(|&Edit { kind, object, .. }| match kind {
            Edited::Options => true,
            Edited::Entry | Edited::Schema => ancestry().any(|it| it.oid == object),
            Edited::SchemaEntry => ancestry().any(|it| it.schema_oid == object),
            Edited::Type => table.columns.iter().any(|it| it.type_versions.contains_key(&object)),
        })
    }

    /// As in [`Table::detaching`].
    fn detaching(&self, table: &RelationRow) -> BTreeSet<Oid> {
        let is_within = |relation, top| self.ancestry(relation).any(|(it, _)| it.oid == top);
        let links = self.detaching.iter().filter(|_| self.publication.via_partition_root);
        let leaving = links.filter_map(|link| match is_within(table, link.child) {
            true => Some(table),
            false => is_within(self.relations[&link.parent], table.oid).then(|| self.relations[&link.child]),
        });
        leaving.flat_map(|it| self.leaves(it)).map(|(leaf, _)| leaf.oid).collect()
    }

    pub fn publication(&self, name: &str, mut selection: Selection, findings: Findings) -> Publication {
        let Findings {
            types,
            empty_heaps,
            passed,
            passing_version,
            has_editors,
            detached,
            needs_dead_rows,
            writers,
            as_of,
            server_version,
        } = findings;
        let describe = |table| Table {
            passing_entries: self.passing_entries(table, &passed, &passing_version),
            has_left_a_parent: self.routing_root(table).is_some_and(|root| detached.contains(&root)),
            loses_old_defaults: super::lost_defaults::affects(server_version),
            ..self.table(table, &types)
        };
        let tables = selection.tables.iter().map(|oid| self.relations[oid]);
        let mut described = tables.clone().map(describe).collect_vec();
        let is_oversized =
            |it: &mut Table| serde_json::to_vec(&it.columns).is_ok_and(|it| it.len() > MAX_COLUMNS_BYTES);
        selection.unpublished.extend(described.extract_if(.., is_oversized).map(|it| Unpublished {
            name: it.name,
            ancestors: it.partition_of,
            exclusion: Exclusion::Oversized,
        }));
        let is_unsettled = |it: &&Table| self.is_edited(it) || has_editors && it.passing_entries.is_some();
        // Any table may become a parent's child, which shows only in the rows of its columns.
        let heirs = self.relations.values().filter(|it| !selection.parents.is_empty() && !it.is_partition);
        let mut watched = selection.relations;
        watched.extend(heirs.filter(|it| self.streamed_as(it).is_some()).map(|it| it.oid));
        let rows = |table| self.leaves(table).iter().map(|(leaf, _)| leaf.estimated_rows).sum();
        Publication {
            oid: self.publication.oid,
            name: name.to_owned(),
            omitted_actions: self.publication.omitted_actions.clone(),
            via_partition_root: self.publication.via_partition_root,
            has_ascii_case: self.publication.has_ascii_case,
            stale_routes: StaleRoutes {
                after_attach: server_version < 15_00_00,
                after_move: self.relations.values().any(|it| it.schema_entry.is_some()),
                fails_while_detaching: self.publication.has_all_tables,
                // Mended in the releases of May 2025.
                after_open_write: matches!(
                    server_version,
                    ..14_00_18 | 15_00_00..15_00_13 | 16_00_00..16_00_09 | 17_00_00..17_00_05
                ),
            },
            decoding_version: writers.decoding_version,
            writers: writers.by_transaction,
            unsettled: described.iter().filter(is_unsettled).map(|it| it.oid).collect(),
            tables: described,
            needs_dead_rows,
            estimated_rows: tables.map(|table| (table.oid, rows(table))).collect(),
            empty_heaps,
            row_secured: self
                .relations
                .values()
                .filter(|it| it.has_row_security)
                .map(|it| it.name.clone())
                .collect(),
            unpublished: selection.unpublished,
            partitioned: selection.partitioned,
            parents: selection.parents,
            existing: self.relations.keys().copied().collect(),
            schemas: self.publication.schemas.clone(),
            moves: self.relations.values().filter_map(|it| Some((it.oid, it.last_move()?))).collect(),
            renamed_by: self.relations.values().filter_map(|it| Some((it.oid, it.renamed_by()?))).collect(),
            renamed_into: self
                .relations
                .values()
                .filter_map(|it| it.renamed_by().map(|_| (it.oid, it.name.schema.clone())))
                .collect(),
            created_by: self.relations.values().filter_map(|it| Some((it.oid, it.marks[0]?))).collect(),
            recent_transactions: self.publication.recent_transactions,
            relations: watched.into_iter().chain(types.composites()).collect(),
            as_of,
        }
    }

    /// The tables that it is a partition of or inherits from, nearest first.
    fn ancestors(&self, relation: &RelationRow) -> Vec<&RelationRow> {
        let (mut oids, mut visited) = (vec![relation.oid], 0);
        while let Some(oid) = oids.get(visited) {
            for link in self.parents.get(oid).into_iter().flatten() {
                if !oids.contains(&link.parent) {
                    oids.push(link.parent);
                }
            }
            visited += 1;
        }
        oids[1..].iter().map(|oid| self.relations[oid]).collect()
    }

    /// The relation and each table that it is a partition of, with the version of the link that leads up to that.
    /// Through any of them it may be a member of the publication.
    fn ancestry<'a>(&'a self, relation: &'a RelationRow) -> impl Iterator<Item = (&'a RelationRow, &'a str)> {
        std::iter::successors(Some((relation, "")), |(below, _)| {
            let link = self.parents.get(&below.oid).filter(|_| below.is_partition)?.first()?;
            Some((self.relations[&link.parent], &link.version))
        })
    }

    /// The relation under whose OID this one's changes would arrive.
    fn streamed_as<'a>(&'a self, relation: &'a RelationRow) -> Option<&'a RelationRow> {
        let is_member = |it: &&RelationRow| {
            self.publication.has_all_tables || it.entry.is_some() || it.schema_entry.is_some()
        };
        let topmost = self.ancestry(relation).map(|(it, _)| it).filter(is_member).last()?;
        match self.publication.via_partition_root {
            true => Some(topmost),
            false => Some(relation).filter(|it| it.kind != Kind::Partitioned),
        }
    }

    /// The table and, if it is partitioned, all that lies below it, in OID order.
    fn tree<'a>(&'a self, table: &'a RelationRow) -> Vec<Descendant<'a>> {
        let (mut tree, mut visited) = (vec![(table, Vec::new())], 0);
        while let Some((above, path)) = tree.get(visited).cloned() {
            for link in self
                .children
                .get(&above.oid)
                .filter(|_| above.kind == Kind::Partitioned)
                .into_iter()
                .flatten()
            {
                tree.push((self.relations[&link.child], path.iter().copied().chain([*link]).collect()));
            }
            visited += 1;
        }
        tree.sort_by_key(|(relation, _)| relation.oid);
        tree
    }

    fn leaves<'a>(&'a self, table: &'a RelationRow) -> Vec<Descendant<'a>> {
        self.tree(table).into_iter().filter(|(relation, _)| relation.kind != Kind::Partitioned).collect()
    }

    /// With the dropped ones.
    fn attributes(&self, relation: Oid) -> impl Iterator<Item = &AttributeRow> + Clone {
        self.attributes
            .get(&relation)
            .into_iter()
            .flat_map(|it| &it.rows)
            .filter(|attribute| attribute.number > 0)
    }

    fn columns(&self, relation: Oid) -> impl Iterator<Item = &AttributeRow> + Clone {
        self.attributes(relation).filter(|attribute| !attribute.is_dropped)
    }

    fn key(&self, relation: Oid) -> Option<Vec<&str>> {
        let key = self.keys.get(&relation)?;
        let columns = self.columns(relation).filter(|column| key.columns.contains(&column.number));
        Some(columns.map(|column| column.name.as_str()).collect())
    }

    /// As [`Table::ancestor_keys`]. Two rows that agree in every column which chooses their partition are in the same one.
    fn ancestor_keys(&self, table: &RelationRow, ancestors: &[&RelationRow]) -> Vec<Vec<String>> {
        let mut own = self.key(table.oid);
        let keys = ancestors.iter().filter(|_| table.is_partition).map(|ancestor| {
            let (columns, by) =
                (self.columns(ancestor.oid), ancestor.partitioned_by.as_deref().unwrap_or_default());
            let mut choosing = columns.clone().filter(|it| by.contains(&it.number));
            own.take_if(|own| by.is_empty() || choosing.any(|it| !own.contains(&&*it.name)));
            let key = match &own {
                Some(own) => columns.map(|it| &*it.name).filter(|it| own.contains(it)).collect(),
                None => self.key(ancestor.oid).unwrap_or_default(),
            };
            Vec::from_iter(key.into_iter().map(String::from))
        });
        Some(keys.collect_vec()).filter(|all| all.iter().any(|it| !it.is_empty())).unwrap_or_default()
    }

    /// The transaction that created the relation, if no later one has given it its parent. The row of a system column
    /// is never written again, and `ATTACH` and `DETACH` write the rows of all other columns. Command ids would tell
    /// more, but crash recovery resets them.
    fn born_attached(&self, relation: Oid) -> Option<u32> {
        let birth = self.attributes.get(&relation)?.rows.first().filter(|attribute| attribute.number < 0)?;
        self.columns(relation)
            .any(|column| column.is_inherited && column.writer == birth.writer)
            .then_some(birth.writer)
    }

    fn heap(&self, (leaf, path): &Descendant) -> Heap {
        let partitions = match &path[..] {
            // It is published by itself, so every link above it counts.
            [] => self
                .ancestry(leaf)
                .map(|(it, _)| it)
                .filter(|it| it.is_partition)
                .map(|it| it.oid)
                .collect_vec(),
            _ => path.iter().rev().map(|link| link.child).collect(),
        };
        let births: Option<Vec<_>> = partitions.into_iter().map(|oid| self.born_attached(oid)).collect();
        Heap {
            oid: leaf.oid,
            name: leaf.name.clone(),
            filenode: leaf.filenode,
            attachment: path.iter().map(|link| format!("/{}", link.version)).collect(),
            logged: leaf.is_logged_heap(),
            born_attached: births
                .and_then(|births| births.first().copied())
                .filter(|_| leaf.filenode == leaf.oid),
        }
    }

    fn table(&self, table: &RelationRow, types: &Types) -> Table {
        let leaves = self.leaves(table);
        let (columns, unstreamed) = self.streamed_columns(table, &leaves, types);
        let ancestors = self.ancestors(table);
        let inherited_columns = ancestors
            .iter()
            .filter(|_| !table.is_partition)
            .map(|ancestor| self.columns(ancestor.oid).map(|column| column.name.clone()).collect());
        let membership = self.ancestry(table).map(|(relation, link)| {
            let entries =
                relation.entry.map(|oid| oid.to_string()).into_iter().chain(relation.schema_entry.clone());
            std::iter::once(link.to_owned()).chain(entries).join(":")
        });
        // A child that stops inheriting for a while takes its rows away meanwhile.
        let heirs = std::iter::once(table).chain(ancestors.iter().copied()).filter(|it| !it.is_partition);
        let inheritance =
            heirs.filter_map(|it| self.parents.get(&it.oid)).flatten().map(|link| link.version.clone());
        let identity = self.identity(table, &leaves, &columns);
        let needs_key = identity == ReplicaIdentity::None && table.kind == Kind::Partitioned;
        let presumed_key = needs_key.then(|| self.key_of_leaves(&leaves, &columns)).flatten();
        let is_listed_heap = table.entry.is_some() && table.kind == Kind::Plain;
        Table {
            oid: table.oid,
            name: table.name.clone(),
            version: Some(table.writer),
            ancestors: ancestors.iter().map(|ancestor| ancestor.oid).collect(),
            renamed: Vec::new(),
            partition_of: ancestors.iter().map(|ancestor| ancestor.name.clone()).collect(),
            inherited_columns: inherited_columns.collect(),
            ancestor_keys: self.ancestor_keys(table, &ancestors),
            is_key_presumed: presumed_key.is_some(),
            key_order: self
                .keys
                .get(&table.oid)
                .filter(|it| !it.columns.is_sorted())
                .map_or(Vec::new(), |it| it.columns.clone()),
            identity: presumed_key.map_or(identity, ReplicaIdentity::Key),
            logs_whole_rows: table.replica_identity == IdentitySetting::Full,
            money_locale: columns
                .iter()
                .any(|it| types.has_money(it.type_oid))
                .then(|| self.publication.money_locale.clone()),
            loses_old_defaults: false,
            primary_key: self.keys.get(&table.oid).and_then(|key| key.primary_key),
            unstreamed_numbers: self
                .columns(table.oid)
                .filter(|column| unstreamed.iter().any(|(name, _)| *name == column.name))
                .map(|column| column.number)
                .collect(),
            columns,
            unstreamed,
            last_column: table.last_column,
            filtered_by: table.filtered_by(),
            passing_entries: None,
            has_left_a_parent: false,
            attachment_marks: self
                .routing_root(table)
                .into_iter()
                .flat_map(|root| self.columns(root))
                .map(|it| it.writer)
                .collect(),
            named_by: table.marks[1]
                .filter(|_| table.kind == Kind::Partitioned && table.filtered_by().is_some()),
            heaps: leaves.iter().map(|leaf| self.heap(leaf)).collect(),
            detaching: self.detaching(table),
            membership: membership.chain(inheritance).join("/"),
            options: Some(self.publication.options.clone()),
            column_versions: is_listed_heap.then(|| self.attributes(table.oid).map(|it| it.writer).join(",")),
        }
    }

    fn streamed_columns(
        &self,
        table: &RelationRow,
        leaves: &[Descendant],
        types: &Types,
    ) -> (Vec<Column>, Vec<(String, Unstreamed)>) {
        let leaf_columns = leaves.iter().flat_map(|(leaf, _)| self.columns(leaf.oid));
        let backfilled: BTreeSet<_> = leaf_columns.filter(|it| it.has_missing).map(|it| &it.name).collect();
        self.columns(table.oid).partition_map(|column| {
            let is_streamed = match (&table.column_list, column.generated.as_str()) {
                (Some(list), _) => list.contains(&column.number),
                (None, "s") => self.publication.has_generated_columns,
                (None, generated) => generated.is_empty(),
            };
            if !is_streamed {
                let why = if column.generated.is_empty() {
                    Unstreamed::NotInColumnList
                } else {
                    Unstreamed::Generated
                };
                return itertools::Either::Right((column.name.clone(), why));
            }
            itertools::Either::Left(Column {
                name: column.name.clone(),
                number: column.number,
                type_oid: column.type_oid,
                type_modifier: column.type_modifier,
                type_name: column.type_name.clone(),
                base_type_name: types.base_name(column.type_oid),
                collation: column.collation,
                has_ascii_case: column.has_ascii_case,
                has_full_case: column.has_full_case,
                ty: types.resolve(column.type_oid),
                not_null: column.not_null,
                is_backfilled: backfilled.contains(&column.name),
                version: Some(column.writer),
                type_versions: types.versions(column.type_oid),
                named_objects: types.named_objects(column.type_oid),
            })
        })
    }

    /// The columns that are in the key of every leaf whose identity is a key, if there are any.
    fn key_of_leaves(&self, leaves: &[Descendant], columns: &[Column]) -> Option<Vec<usize>> {
        let leaves = leaves.iter().map(|(leaf, _)| leaf);
        let keyed =
            leaves.filter(|leaf| leaf.is_logged_heap() && leaf.replica_identity == IdentitySetting::Key);
        let keys = keyed.filter_map(|leaf| self.key(leaf.oid)).collect_vec();
        let is_shared = |column: &Column| keys.iter().all(|key| key.contains(&column.name.as_str()));
        let shared = columns.iter().positions(is_shared).collect_vec();
        (!keys.is_empty() && !shared.is_empty()).then_some(shared)
    }

    /// A change is labelled with the root's identity, but its old tuple holds what the leaf's identity put in the WAL.
    /// So only what every leaf provides can be relied on. A leaf with no identity does not count, since Postgres rejects
    /// its updates and deletes. A plain table is its own only leaf.
    fn identity(&self, root: &RelationRow, leaves: &[Descendant], columns: &[Column]) -> ReplicaIdentity {
        let names = self.key(root.oid).unwrap_or_default();
        let key = columns.iter().positions(|column| names.contains(&column.name.as_str())).collect_vec();
        let key = (!names.is_empty() && key.len() == names.len()).then_some(key);
        let is_full = |relation: &RelationRow| relation.replica_identity == IdentitySetting::Full;
        let logs_key = |relation: &RelationRow| match (relation.replica_identity, self.key(relation.oid)) {
            (IdentitySetting::Full, _) => true,
            (IdentitySetting::Key, Some(logged)) => names.iter().all(|name| logged.contains(name)),
            _ => false,
        };
        let has_identity = |relation: &&RelationRow| match relation.replica_identity {
            IdentitySetting::Full => true,
            IdentitySetting::Key => self.keys.contains_key(&relation.oid),
            IdentitySetting::Nothing => false,
        };
        let leaves =
            leaves.iter().map(|(leaf, _)| *leaf).filter(|it| it.is_logged_heap()).filter(has_identity);
        let mut relations = leaves.clone().chain([root]);
        match key {
            key if relations.clone().all(is_full) => ReplicaIdentity::Full { key },
            Some(key) if relations.all(logs_key) => ReplicaIdentity::Key(key),
            _ if leaves.map(is_full).all_equal_value() == Ok(true) => ReplicaIdentity::Full { key: None },
            _ => ReplicaIdentity::None,
        }
    }
}
