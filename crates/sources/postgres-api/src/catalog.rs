//! What a publication streams, described so that two descriptions can be compared.
//!
//! Much DDL changes a table's rows, or stops their changes, and puts nothing in the stream. The caller therefore
//! keeps the [`Table`] under which it copied, and describes it again whenever the [`CatalogVersion`] changes.
//! Descriptions include the versions of the catalog's rows, so a change that is undone between two of them is seen.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NamedObjects, ObjectId, Position, ReplicaIdentity, TableName, Type, Visibility};

/// Whether a table of this name and OID is of interest.
pub type Wanted<'a> = &'a (dyn Fn(&TableName, ObjectId) -> bool + Sync);

/// What a [`CatalogVersion`] has to cover, besides which tables exist and are published.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatalogScope {
    /// The relations whose columns and keys matter.
    pub relations: Vec<ObjectId>,
    /// Whether a new table could be wanted by its name: a query has a wildcard, or names a table that is missing.
    pub has_open_names: bool,
    /// Whether a column's [named objects](crate::NamedObjects) include the transient ones.
    pub has_transient_objects: bool,
}

/// The catalog, and the transactions that had ended, at one moment.
///
/// A commit is streamed before it is visible, so this covers the DDL before a transaction only if it sees that
/// transaction, however long ago the stream brought it.
#[derive(Clone, Debug)]
pub struct CatalogVersion {
    /// If two versions for the same relations agree on it, no DDL in between has changed their descriptions, or
    /// which tables are published. Much harmless DDL changes it too.
    pub fingerprint: i64,
    /// If two versions from one connection agree on it, no table has joined or left a wanted parent in between, and, if
    /// the scope has open names, none has been created and dropped. The fingerprint changes with it.
    pub passing_tables: u64,
    pub visibility: Visibility,
    /// The standbys have every commit that starts before this. It is [`Position::MAX`] if none is waited for.
    pub replicated: Position,
    /// How long the server worked on it.
    pub cost: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// A new OID means that it was dropped and created again: the slot has a gap, and must be replaced.
    pub oid: ObjectId,
    pub name: String,
    /// Which of `insert`, `update`, `delete` and `truncate` it leaves out. Syncing is only right if none.
    pub omitted_actions: Vec<String>,
    pub via_partition_root: bool,
    /// As [`Column::has_ascii_case`], for the database's default collation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ascii_case: bool,
    pub stale_routes: StaleRoutes,
    /// Opaque. It changes with the publication, with the types of `tables` and what they name, and when a partitioned table moves.
    pub decoding_version: i64,
    /// Each transaction that was open after all of this had been read, with the relations that it may have written.
    pub writers: BTreeMap<u32, BTreeSet<ObjectId>>,
    /// The relations under whose OIDs changes arrive, in OID order.
    pub tables: Vec<Table>,
    /// Whether the traces in [`Table::passing_entries`] or [`Table::has_left_a_parent`] could show a change.
    /// The source keeps the evidence only until the stream is
    /// acknowledged past that change, so no position may be acknowledged before a later version of the catalog is read.
    pub needs_dead_rows: bool,
    /// By the OID of each of `tables`. From statistics, so it may be far off.
    pub estimated_rows: BTreeMap<ObjectId, u64>,
    /// Some of the partitions among their heaps that had no rows.
    pub empty_heaps: BTreeSet<ObjectId>,
    /// Those of `tables` that an unfinished transaction is republishing, or changing a type of. That holds up no writer,
    /// and the stream follows it from its commit, which may be long before it is visible and is itself not streamed.
    #[serde(default)]
    pub unsettled: BTreeSet<ObjectId>,
    /// The tables that have row-level security, wanted or not.
    #[serde(default)]
    pub row_secured: BTreeSet<TableName>,
    /// The relations that hold rows, and whose changes do not arrive under their own OIDs.
    pub unpublished: Vec<Unpublished>,
    /// The partitioned tables that exist, published or not.
    pub partitioned: Vec<(ObjectId, TableName)>,
    /// The other tables that have had children, and may have still.
    pub parents: Vec<TableName>,
    /// Every table and view of the database, wanted or not.
    pub existing: BTreeSet<ObjectId>,
    /// The OID of every schema.
    #[serde(default)]
    pub schemas: BTreeMap<String, ObjectId>,
    /// Those of them that may have been renamed, attached or detached since the transaction that created them. Each has an
    /// opaque version, which changes whenever that happens again.
    pub moves: BTreeMap<ObjectId, u64>,
    /// The transaction that last gave each of them another name or schema, if it is not the one that created it.
    pub renamed_by: BTreeMap<ObjectId, u32>,
    /// The schema that each of those is in.
    #[serde(default)]
    pub renamed_into: BTreeMap<ObjectId, String>,
    /// The transaction that created each of `existing`.
    #[serde(default)]
    pub created_by: BTreeMap<ObjectId, u32>,
    /// The ids from that of the oldest open transaction to just after the newest that had ended. They wrap around.
    pub recent_transactions: (u32, u32),
    /// What a [`CatalogVersion`] must cover to show any change to this description.
    pub relations: Vec<ObjectId>,
    /// A transaction that commits at or above this position is later than all the DDL that is described.
    pub as_of: Position,
}

/// The source's sender works out once how to stream each relation. After this DDL it may go on as before, or go on
/// sending nothing, until the stream is started again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRoutes {
    /// A table is attached or detached.
    pub after_attach: bool,
    /// A partitioned table is moved to another schema, which concerns only a publication of whole schemas.
    pub after_move: bool,
    /// The publication or a type changes while a transaction that has written the relation is open.
    pub after_open_write: bool,
    /// Starting again is no remedy while a partition is [detaching](Table::detaching): the server would crash on working
    /// out how to stream it. It does that for a publication of all tables.
    #[serde(default)]
    pub fails_while_detaching: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpublished {
    pub name: TableName,
    /// As [`Table::partition_of`].
    pub ancestors: Vec<TableName>,
    pub exclusion: Exclusion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exclusion {
    NotInPublication,
    Unlogged,
    Foreign,
    View,
    /// Its changes arrive as those of this table, which it is a partition of.
    PartOf(TableName),
    /// This release of Postgres would drop some of its deletes, in applying its row filter.
    Misfiltered,
    /// Its description would not fit an entry of the log.
    Oversized,
}

impl Exclusion {
    /// The problem, which follows the table's name, and its fix.
    pub const OVERSIZED: (&str, &str) =
        ("has enum columns whose labels come to over 60 MiB in all", "change some of them to text");
    /// Follows the table's name.
    pub const MISFILTERED: &str = "has a row filter on a column that was added with a default, under which this version of Postgres drops deletes";
}

/// A table or one of its columns, with some names that it has had. A table's are in its present schema.
#[derive(Clone, Debug)]
pub struct NameHolder {
    pub table: ObjectId,
    pub column: Option<i16>,
    pub names: Vec<String>,
}

/// How many former rows the catalog keeps of a [`NameHolder`]. Each rename leaves one, under the name that was given up, and
/// other DDL may. They last until the slot has passed them.
#[derive(Clone, Debug, Default)]
pub struct FormerRows {
    /// Its own, under any name.
    pub own: u64,
    /// Those under each of its names, whoever had it.
    pub by_name: Vec<u64>,
}

/// One version of a row of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowVersion {
    /// The transaction that wrote it.
    pub writer: u32,
    /// Its page and slot, such as `(0,7)`.
    pub place: String,
    /// The slots of that page which still hold earlier versions of the row, in rising order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_slots: Vec<u16>,
}

impl RowVersion {
    /// Whether no other version has come between. One that had would still be on the page, since the replication slot
    /// keeps it. It could pass for an older one only by taking that one's slot, and a page's first slot is not reused.
    pub fn follows(&self, earlier: &Self) -> bool {
        let (Some((page, slot)), Some((earlier_page, earlier_slot))) =
            (self.parse_place(), earlier.parse_place())
        else {
            return false;
        };
        let fills_slots_below = |version: &Self, slot| version.earlier_slots.iter().copied().eq(1..slot);
        let is_unpruned = fills_slots_below(earlier, earlier_slot) && fills_slots_below(self, slot);
        page == earlier_page
            && (self.earlier_slots == [earlier_slot] || is_unpruned && slot == earlier_slot + 1)
    }

    fn parse_place(&self) -> Option<(&str, u16)> {
        let (page, slot) = self.place.strip_suffix(')')?.split_once(',')?;
        Some((page, slot.parse().ok()?))
    }
}

/// The fields with a default are absent from descriptions that the first release stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub oid: ObjectId,
    pub name: TableName,
    /// Changed by much DDL on it, such as a new name or a first child.
    #[serde(default)]
    pub version: Option<u32>,
    /// The tables that it is a partition of or inherits from, nearest first. Its rows are theirs too.
    pub partition_of: Vec<TableName>,
    /// The OID of each of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<ObjectId>,
    /// Each former name that ingest has put in `name` or `partition_of`, with the one in Postgres.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renamed: Vec<(TableName, TableName)>,
    /// If it inherits, the columns of each of those tables. A query on one of them sees no others.
    #[serde(default)]
    pub inherited_columns: Vec<Vec<String>>,
    /// If it is a partition, a key of each of those tables, in that one's order of columns: the partition's own, if that is
    /// unique there too. It is left out if none has a key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestor_keys: Vec<Vec<String>>,
    /// Exactly the columns that are streamed, in the order of a tuple's fields by copy and by stream.
    pub columns: Vec<Column>,
    /// The columns that exist but are not streamed.
    pub unstreamed: Vec<(String, Unstreamed)>,
    /// The number of each of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unstreamed_numbers: Vec<i16>,
    /// The highest column number that it has ever had.
    #[serde(default)]
    pub last_column: i16,
    pub identity: ReplicaIdentity,
    /// Whether the key is only what all of its partitions log of an old row. Nothing makes that unique in the whole table.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_key_presumed: bool,
    /// The numbers of the key's columns in its index's order, unless that is the table's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_order: Vec<i16>,
    /// Whether its own replica identity is FULL, in which case the stream does not say what its key is.
    #[serde(default)]
    pub logs_whole_rows: bool,
    /// The constraint, which has another OID once it is dropped and added again.
    #[serde(default)]
    pub primary_key: Option<ObjectId>,
    /// The publication's entry for it, if that has a `WHERE` clause. A copy applies it too.
    #[serde(default)]
    pub filtered_by: Option<ObjectId>,
    /// Opaque. It is set while the catalog has a trace of an entry that would have given the table another row filter or
    /// column list. If it differs from an earlier value, such an entry may have been in force since then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub passing_entries: Option<String>,
    /// The transactions that last wrote the columns of the topmost table that it is a partition of, or else its own.
    /// `ATTACH` and `DETACH` replace them all. Empty unless a partition's changes are streamed as its root's.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub attachment_marks: BTreeSet<u32>,
    /// Whether the catalog has a trace of that same table's leaving a parent. Other DDL can replace all the marks too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_left_a_parent: bool,
    /// The transaction that gave it its name and schema, if it is partitioned and has a row filter. A published schema
    /// overrides the filter, and the stream does not show that such a table has been in one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_by: Option<u32>,
    /// The locale in which its values of type `money` are printed, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub money_locale: Option<String>,
    /// Whether an old row may be streamed with NULL in a [backfilled](Column::is_backfilled) column that has its default.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loses_old_defaults: bool,
    /// Where the rows are: the table itself or, if it is partitioned, each leaf.
    pub heaps: Vec<Heap>,
    /// The heaps that have begun to leave it, or to leave with it, by a concurrent detach. That waits for no writer, and
    /// until it ends the sender may go on streaming their changes as those of their former root.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub detaching: BTreeSet<ObjectId>,
    /// Opaque. It changes when the table leaves the publication and joins again, or gets another row filter or column list.
    pub membership: String,
    /// The publication's options.
    #[serde(default)]
    pub options: Option<RowVersion>,
    /// Opaque. It changes at any rewrite that gives the table rows which the stream does not. `None` if there is no
    /// telling: a partition's `TRUNCATE` may not be streamed, and a table that is not published by its own name can
    /// be unlogged for a while.
    pub column_versions: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// `attnum`, which tells a column from a dropped one of the same name.
    pub number: i16,
    pub type_oid: ObjectId,
    pub type_modifier: i32,
    /// As SQL writes it, such as `numeric(10,2)`.
    pub type_name: String,
    /// The same for the type beneath its domains, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_type_name: Option<String>,
    /// `None` if it has no text, or compares that by its bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collation: Option<Collation>,
    /// Whether `lower` and `upper` leave the letters beyond ASCII as they are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ascii_case: bool,
    /// Whether they follow Unicode's special cases.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_full_case: bool,
    pub ty: Type,
    #[serde(default)]
    pub not_null: bool,
    /// It was added with a default, which the rows that existed have had since, with nothing streamed.
    #[serde(default)]
    pub is_backfilled: bool,
    /// Changed by any DDL on the column.
    #[serde(default)]
    pub version: Option<u32>,
    /// Opaque versions of the enum labels and composite types within its type, by OID.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub type_versions: BTreeMap<ObjectId, u64>,
    /// What its values may name, by the OID of each type within its own that is `regclass` or the like.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub named_objects: BTreeMap<ObjectId, NamedObjects>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Collation {
    /// Text sorts as in some language, and is equal only if its bytes are.
    Linguistic,
    /// Different bytes can be equal, as when case is ignored.
    Nondeterministic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unstreamed {
    Generated,
    NotInColumnList,
}

/// A relation that holds rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heap {
    pub oid: ObjectId,
    pub name: TableName,
    /// Changed by whatever rewrites the table: `ALTER TYPE … USING`, but also `VACUUM FULL` and `TRUNCATE`.
    pub filenode: ObjectId,
    /// Opaque. It changes when a partition is detached and attached again.
    pub attachment: String,
    /// False for an unlogged or foreign partition, whose changes are not streamed and whose rows are not copied.
    pub logged: bool,
    /// The transaction or savepoint that created it, if no later one has attached, detached or rewritten it. Only that
    /// transaction can have changed its rows without the stream's knowing.
    #[serde(default)]
    pub born_attached: Option<u32>,
}

impl Table {
    /// The names that queries may read it under, nearest first.
    pub fn names(&self) -> impl Iterator<Item = &TableName> + Clone {
        std::iter::once(&self.name).chain(&self.partition_of).chain(self.renamed.iter().map(|(_, now)| now))
    }

    /// It and the tables above it.
    pub fn relations(&self) -> impl Iterator<Item = (ObjectId, &TableName)> {
        std::iter::once((self.oid, &self.name)).chain(self.ancestors.iter().copied().zip(&self.partition_of))
    }

    /// What Postgres calls the table that has one of its names.
    pub fn present<'a>(&'a self, name: &'a TableName) -> &'a TableName {
        self.renamed.iter().find(|(former, _)| former == name).map_or(name, |(_, now)| now)
    }

    /// The name and number of every column, streamed or not.
    pub fn numbered_columns(&self) -> impl Iterator<Item = (&str, i16)> + Clone {
        let unstreamed = self.unstreamed.iter().zip(&self.unstreamed_numbers);
        let unstreamed = unstreamed.map(|((name, _), &number)| (name.as_str(), number));
        self.columns.iter().map(|it| (it.name.as_str(), it.number)).chain(unstreamed)
    }

    pub fn number_of(&self, name: &str) -> Option<i16> {
        self.numbered_columns().find(|it| it.0 == name).map(|(_, number)| number)
    }

    pub fn name_of(&self, number: i16) -> Option<&str> {
        self.numbered_columns().find(|it| it.1 == number).map(|(name, _)| name)
    }

    /// Whether the table may have been published otherwise at some time since the `earlier` description.
    pub fn was_republished_since(&self, earlier: &Self) -> bool {
        self.membership != earlier.membership
            || self.passing_entries.is_some() && self.passing_entries != earlier.passing_entries
            || self.named_by.zip(earlier.named_by).is_some_and(|(now, then)| now != then)
            || self.was_attached_since(earlier)
    }

    /// Whether the table may have been a partition of another for a while, and been streamed as that one.
    pub fn was_attached_since(&self, earlier: &Self) -> bool {
        let (now, then) = (&self.attachment_marks, &earlier.attachment_marks);
        self.has_left_a_parent && !then.is_empty() && now.is_disjoint(then)
    }

    /// Whether its rows are in partitions, whose changes arrive as its own.
    pub fn is_partitioned(&self) -> bool {
        self.heaps.iter().all(|heap| heap.oid != self.oid)
    }

    /// Whether it is partitioned, or a partition.
    pub fn is_in_partition_tree(&self) -> bool {
        self.is_partitioned() || !self.partition_of.is_empty() && self.inherited_columns.is_empty()
    }
}

pub(crate) fn pairwise<A, B>(a: &[A], b: &[B], same: impl Fn(&A, &B) -> bool) -> bool {
    a.len() == b.len() && a.iter().zip(b).all(|(a, b)| same(a, b))
}
