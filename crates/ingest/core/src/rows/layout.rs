//! Turns one table's tuples into keys and outputs. Copied and streamed rows take this same path.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bucketsync_model::{Document, Period, Value};
use bucketsync_row_index::{Key, TableId};
use bucketsync_rules::Scratch;
use bucketsync_rules::{GroupMember, MAX_PARAMETER_BYTES, UNKNOWN_KEY, UNKNOWN_ROW};
use bucketsync_source_api::{
    Column, ColumnType, Error, Field, OldTuple, RowDecoder, RowIdentity, Table, TableName, Tuple,
};
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::record::{DefinitionId, Kept};
use crate::index::tenancy::{Tenancy, TenantId};
use crate::rows::decode::decode_row;
use crate::rows::left_out::Omission;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::{Output, Outputs};
use crate::rows::room::{CROWDED, DraftRoom, Room, TOO_LARGE};
use crate::rows::rules::{Binding, Rules};
use crate::schema::UNQUALIFIED;
use crate::table::{NotedFields, RecordOrder, SyncedTable};

const MAX_VALUE_BYTES: usize = 15 << 20;
const MAX_KEPT_BYTES: usize = 16 << 20;

/// Postgres moves values out of line, largest first, once a row passes 2 kB. We guess from the text, with a
/// margin; [`SyncedTable::keeps_every_value`] covers a wrong guess.
const LARGE_ROW_BYTES: usize = 1500;
const LARGE_VALUE_BYTES: usize = 64;
/// A row that keeps as much, or cannot keep all, has its inputs hashed: 8 bytes for each column that is read.
const HASHED_ROW_BYTES: usize = 4 << 10;
const MAX_KEY_CHARS_SHOWN: usize = 200;

pub struct LayoutColumn {
    pub name: String,
    pub number: i16,
    has_fixed_size: bool,
    pub is_read: bool,
    pub is_read_by_active: bool,
}

pub struct Layout {
    pub table: TableId,
    pub name: TableName,
    pub columns: Vec<LayoutColumn>,
    /// `None` if rows may be identical. They are then keyed by all their columns, and counted.
    key: Option<Vec<usize>>,
    pub is_key_presumed: bool,
    pub order: RecordOrder,
    /// Whether an old tuple is the whole row. That of a partitioned table does not say so truly itself.
    logs_whole_rows: bool,
    /// How many columns are part of such a key even when they are NULL. A new column changes no row's key.
    dense_columns: usize,
    /// For each column, whether rules read it or rows are told apart by it.
    needed: Vec<bool>,
    decoder: Arc<dyn RowDecoder>,
    /// Whether rules read only columns that are [streamed exactly](RowDecoder::is_streamed_exactly).
    pub is_streamed_exactly: bool,
    has_documents: bool,
    field_names: NotedFields,
    /// Whether an update can arrive without a value that we need.
    keeps_values: bool,
    keeps_every_value: bool,
    bindings: Vec<Binding>,
    lapsed: Lapsed,
    seed: u64,
    /// The column that names a row's tenant, and a hash of the table's name that is the same on every shard.
    tenant: Option<(usize, u64)>,
    /// Whether the table's last insert was known to have no record. Workers take it for a hint.
    pub takes_new_keys: AtomicBool,
    /// The same of whether a bulk change to it may be deferred, and whether one is being.
    pub may_defer: AtomicBool,
    pub defers: AtomicBool,
}

/// The readers that lack a deciding column, if any do.
type Lapsed = Option<Arc<[DefinitionId]>>;

/// A row's fields.
#[derive(Default)]
pub struct Fields<'a> {
    pub all: Vec<Field<'a>>,
    /// The columns that arrived as [`Field::Unchanged`], whether or not they have been filled in since.
    pub left_out: SmallVec<[usize; 4]>,
    /// Those of them that are still to be fetched. They are NULL here, and outputs that need them are not made.
    pub missing: SmallVec<[usize; 4]>,
    /// In a table of documents, the last column's value.
    pub document: Option<&'a [u8]>,
    /// Whether the row was [large](Self::is_large), before it lost the values that no query reads.
    pub was_large: bool,
}

impl Fields<'_> {
    /// Whether Postgres may keep some of its values out of line.
    pub fn is_large(&self) -> bool {
        self.was_large
            || !self.left_out.is_empty()
            || self.all.iter().map(len).sum::<usize>() >= LARGE_ROW_BYTES
    }
}

/// An insert, update or delete. An update that keeps its key removes nothing.
pub struct RowChange<'a> {
    pub removed: Option<Key>,
    pub written: Option<Key>,
    /// The written row.
    pub fields: Fields<'a>,
}

/// What rules make of a row.
#[derive(Debug, Default)]
pub struct Evaluated {
    pub outputs: Range<usize>,
    pub kept: Vec<u8>,
    pub inputs: Vec<u8>,
    pub omission: Option<Box<Omission>>,
    pub tenant: Option<Box<(Tenancy, String)>>,
    marks_key: bool,
    lapsed: Lapsed,
}

impl Evaluated {
    /// `outputs` are those that it was evaluated into.
    pub fn row<'a>(
        &'a self,
        outputs: &'a Outputs,
        copies: u32,
    ) -> NewRow<'a, impl Iterator<Item = Output<'a>> + Clone> {
        let (kept, inputs, omission) = (&*self.kept, &*self.inputs, self.omission.as_deref());
        let lapsed = self.lapsed.as_deref().unwrap_or_default();
        NewRow {
            outputs: outputs.get(self.outputs.clone()),
            is_conditional: outputs.are_conditional(self.outputs.clone()),
            kept,
            inputs,
            copies,
            marks_key: self.marks_key,
            omission,
            lapsed,
            is_only_compared: false,
            tenancy: self.tenant.as_ref().map(|it| it.0),
            tenant: self.tenant.as_ref().map_or("", |it| &it.1),
        }
    }
}

impl Layout {
    /// For tuples that have the columns of `description`.
    pub fn new(table: TableId, tracked: &SyncedTable, description: &Table, rules: &Rules, seed: u64) -> Self {
        let evolution = &tracked.evolution;
        let bindings = rules.bind(description, evolution, |_| true);
        let lapsed = Some(Arc::from(rules.lapsed_readers(description, &bindings)))
            .filter(|it: &Arc<[_]>| !it.is_empty());
        let is_sparse = |column: &&Column| evolution.sparse_columns.contains(&column.name);
        let columns = description.columns.iter().enumerate().map(|(index, column)| {
            let mut readers = bindings.iter().filter(|binding| binding.table.reads()[index]).peekable();
            LayoutColumn {
                name: evolution.kept_name(&column.name).to_owned(),
                number: column.number,
                has_fixed_size: has_fixed_size(&column.class),
                is_read: readers.peek().is_some(),
                is_read_by_active: readers.any(|binding| binding.is_active),
            }
        });
        let (columns, key) = (columns.collect_vec(), description.identity.key());
        let is_needed =
            |(index, it): (_, &LayoutColumn)| it.is_read || key.is_none_or(|key| key.contains(&index));
        let decoder = description.decoder.clone().expect("a table is described before it is read");
        let is_streamed_exactly =
            columns.iter().positions(|it| it.is_read).all(|it| decoder.is_streamed_exactly(it));
        // Each shard may have a name of its own for its default schema.
        let is_default =
            description.is_public_an_alias && description.aliases.iter().any(|it| it.schema == UNQUALIFIED);
        let schema = if is_default { UNQUALIFIED } else { &tracked.name.schema };
        let name = [schema, tracked.tenancy_name()]
            .iter()
            .fold(seed, |hash, it| xxh3_64_with_seed(it.as_bytes(), hash));
        Self {
            tenant: bindings.iter().find_map(|it| it.table.tenant_column()).map(|column| (column, name)),
            table,
            name: tracked.name.clone(),
            needed: columns.iter().enumerate().map(is_needed).collect(),
            columns,
            key: key.map(<[usize]>::to_vec),
            order: tracked.record_order,
            is_key_presumed: description.is_key_presumed,
            logs_whole_rows: matches!(description.identity, RowIdentity::Full { .. }),
            dense_columns: description.columns.len()
                - description.columns.iter().rev().take_while(is_sparse).count(),
            decoder,
            is_streamed_exactly,
            has_documents: description.has_documents,
            field_names: tracked.field_names.noted(),
            keeps_values: matches!(description.identity, RowIdentity::Key(_)),
            keeps_every_value: tracked.keeps_every_value,
            bindings,
            lapsed,
            seed,
            takes_new_keys: false.into(),
            may_defer: true.into(),
            defers: false.into(),
        }
    }

    /// As [`RowDecoder::names_unwatched_object`].
    pub fn may_name_unwatched(&self, fields: &Fields) -> bool {
        self.decoder.names_unwatched_object(&fields.all, &self.needed)
    }

    pub fn tenant_column(&self) -> Option<usize> {
        self.tenant.map(|(column, _)| column)
    }

    fn tenant_of(&self, key: Key, fields: &Fields) -> Option<Box<(Tenancy, String)>> {
        let (column, table) = self.tenant?;
        let Field::Text(name) = fields.all[column] else { return None };
        Some(Box::new((Tenancy::new(TenantId::of(self.seed, name), table, key), name.into())))
    }

    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Whether the source sees to it that no two rows have one key.
    pub fn has_unique_key(&self) -> bool {
        self.has_key() && !self.is_key_presumed
    }

    /// For each column, whether rules read it or rows are told apart by it.
    pub fn needed_columns(&self) -> &[bool] {
        &self.needed
    }

    /// For each column, whether rows are told apart by it.
    pub fn identity_columns(&self) -> Vec<bool> {
        (0..self.columns.len())
            .map(|index| self.key.as_ref().is_none_or(|key| key.contains(&index)))
            .collect()
    }

    /// The needed columns that a change has given, by name.
    pub fn given<'a>(&self, fields: &Fields<'a>) -> impl Iterator<Item = (&str, Field<'a>)> {
        let given = fields
            .all
            .iter()
            .enumerate()
            .filter(|&(index, it)| self.needed[index] && *it != Field::Unchanged);
        given.map(|(index, &field)| (self.columns[index].name.as_str(), field))
    }

    /// Whether updates and deletes say which row they mean.
    pub fn identifies(&self, old: Option<&OldTuple>) -> bool {
        self.has_key() || self.logs_whole_rows && old.is_some()
    }

    pub fn fields<'a>(&self, tuple: &'a Tuple) -> Result<Fields<'a>, Error> {
        let mut fields = Fields { all: Vec::with_capacity(self.columns.len()), ..Fields::default() };
        let mut given = tuple.fields();
        for field in &mut given {
            let field = field?;
            if field == Field::Unchanged {
                fields.left_out.push(fields.all.len());
            }
            fields.all.push(field);
        }
        if fields.all.len() != self.columns.len() {
            return Err(Error::Protocol(format!("a row of {} has the wrong number of columns", self.name)));
        }
        fields.document = self.has_documents.then(|| given.document());
        Ok(fields)
    }

    /// The values that identify a row.
    pub fn identity<'a>(&self, fields: &Fields<'a>) -> SmallVec<[Option<&'a str>; 4]> {
        let text = |field: &Field<'a>| if let Field::Text(text) = field { Some(*text) } else { None };
        match &self.key {
            Some(key) => key.iter().map(|&index| text(&fields.all[index])).collect(),
            None => {
                let unset =
                    fields.all[self.dense_columns..].iter().rev().take_while(|it| **it == Field::Null);
                fields.all[..fields.all.len() - unset.count()].iter().map(text).collect()
            }
        }
    }

    pub fn key(&self, fields: &Fields) -> Key {
        self.order.key(self.table, self.seed, &self.identity(fields))
    }

    pub fn change<'a>(
        &self,
        old: Option<&'a OldTuple>,
        new: Option<&'a Tuple>,
    ) -> Result<RowChange<'a>, Error> {
        let old = old.map(|old| self.fields(old.tuple())).transpose()?;
        let mut new = new.map(|new| self.fields(new)).transpose()?;
        if let (Some(old), Some(new)) = (&old, &mut new) {
            // Columns outside the old identity are NULL placeholders, but what was left out is never NULL.
            for &index in new.left_out.iter().filter(|&&index| old.all[index] != Field::Null) {
                new.all[index] = old.all[index];
            }
        }
        let (removed, written) = (old.map(|old| self.key(&old)), new.as_ref().map(|new| self.key(new)));
        let is_same_row = removed == written;
        Ok(RowChange {
            removed: removed.filter(|_| !is_same_row),
            // Without a key, the same identity means that nothing changed.
            written: written.filter(|_| self.has_key() || !is_same_row),
            fields: new.unwrap_or_default(),
        })
    }

    /// Whether an update has both rows whole, and they agree in every column that is needed.
    pub fn changes_nothing_needed(&self, old: Option<&OldTuple>, new: Option<&Tuple>) -> bool {
        let (Some(OldTuple::Full(old)), Some(new)) = (old, new) else { return false };
        let is_whole = self.logs_whole_rows && self.is_streamed_exactly && !self.has_documents;
        let (mut old, mut new) = (old.fields(), new.fields());
        is_whole
            && self.needed.iter().all(|is_needed| match (old.next(), new.next()) {
                (Some(Ok(_)), Some(Ok(_))) if !is_needed => true,
                (Some(Ok(old @ (Field::Null | Field::Text(_)))), Some(Ok(new))) => {
                    new == old || new == Field::Unchanged
                }
                _ => false,
            })
    }

    /// The columns that rules read and that the row still lacks.
    pub fn holes(&self, fields: &Fields) -> SmallVec<[usize; 4]> {
        let is_hole = |&index: &usize| self.columns[index].is_read && fields.all[index] == Field::Unchanged;
        fields.left_out.iter().copied().filter(is_hole).collect()
    }

    /// A hole that is left in the row stands for a value that is too large to sync. Queries that do not need such a
    /// value still apply.
    pub fn evaluate(&self, key: Key, fields: &Fields, scratch: &mut Scratch, out: &mut Outputs) -> Evaluated {
        let (start, tenant) = (out.count(), self.tenant_of(key, fields));
        let names = (key, tenant.as_ref().map(|it| it.0));
        let is_unkeyed = self.key.iter().flatten().any(|&index| fields.all[index] == Field::Unprintable);
        let is_oversized = |&index: &usize| {
            self.columns[index].is_read && (is_unkeyed || kept(fields.all[index]) == Some(Kept::Oversized))
        };
        let oversized: SmallVec<[usize; 4]> = (0..self.columns.len()).filter(is_oversized).collect();
        let (mut failure, mut is_crowded, mut room) = (None, false, Default::default());
        let unknown: SmallVec<[usize; 4]> = oversized.iter().chain(&fields.missing).copied().collect();
        // The active config comes first, so no other takes its room.
        for binding in &self.bindings {
            if let Err(why) = self.run_queries(binding, names, fields, &unknown, &mut room, scratch, out)
                && !fields.missing.iter().any(|&index| binding.table.reads()[index])
            {
                let waits = !binding.is_active && self.bindings.len() > 1 && why == TOO_LARGE;
                let why = if waits { CROWDED.into() } else { why };
                is_crowded |= waits;
                let (_, definitions) = failure.get_or_insert((why, Vec::new()));
                definitions.extend(binding.definitions());
            }
        }
        let omission = failure.map(|(why, definitions)| {
            let why = if is_unkeyed { "its key is not valid text".into() } else { why };
            let message = format!("{} is left out: {why}", self.describe_row(fields));
            Box::new(Omission { message, definitions, is_crowded })
        });
        let kept = self.values_to_keep(fields);
        let is_hashed = self.keeps_values
            && fields.missing.is_empty()
            && (kept.len() >= HASHED_ROW_BYTES || !oversized.is_empty());
        let inputs = if is_hashed {
            self.inputs(fields).flat_map(|hash| hash.unwrap_or_default()).collect()
        } else {
            Vec::new()
        };
        Evaluated {
            outputs: out.finish_row(start),
            kept,
            inputs,
            omission,
            tenant,
            marks_key: self.is_key_presumed,
            lapsed: self.lapsed.clone(),
        }
    }

    /// Whether an update leaves every column that rules read as it was when these inputs were hashed.
    pub fn is_unchanged(&self, fields: &Fields, inputs: &[u8]) -> bool {
        self.inputs(fields).zip_longest(inputs.as_chunks().0).all(|pair| match pair {
            EitherOrBoth::Both(now, then) => now.is_none_or(|now| now == *then),
            _ => false,
        })
    }

    /// A hash of the names of the columns that are read, and then one of each value that is given.
    fn inputs(&self, fields: &Fields) -> impl Iterator<Item = Option<[u8; 8]>> {
        let read = self.columns.iter().zip(&fields.all).filter(|(column, _)| column.is_read);
        let names =
            read.clone().fold(self.seed, |hash, (column, _)| xxh3_64_with_seed(column.name.as_bytes(), hash));
        let values = read.map(|(_, field)| match field {
            Field::Unchanged => None,
            Field::Null => Some(1),
            Field::Unprintable => Some(2),
            Field::Text(text) => Some(xxh3_64_with_seed(text.as_bytes(), self.seed)),
        });
        std::iter::once(Some(names)).chain(values).map(|hash| hash.map(u64::to_le_bytes))
    }

    /// Whether a value of this row was left out of an update, though it looks too small for that.
    pub fn has_guessed_wrong(&self, fields: &Fields) -> bool {
        let is_small_row = fields.all.iter().map(len).sum::<usize>() < LARGE_ROW_BYTES;
        let is_small =
            |field| matches!(field, Field::Text(text) if is_small_row || text.len() < LARGE_VALUE_BYTES);
        !self.keeps_every_value && fields.left_out.iter().any(|&index| is_small(fields.all[index]))
    }

    /// An output that does not fit is left out alone, so that a lookup of the row outlives its data.
    #[allow(clippy::too_many_arguments)]
    fn run_queries(
        &self,
        Binding { table, values, targets, .. }: &Binding,
        (key, tenancy): (Key, Option<Tenancy>),
        fields: &Fields,
        unknown: &[usize],
        (room, draft_room): &mut (Room, DraftRoom),
        scratch: &mut Scratch,
        out: &mut Outputs,
    ) -> Result<(), String> {
        let columns = fields.all.iter().zip(table.reads());
        let texts = columns.map(|(field, &is_read)| match *field {
            Field::Text(text) if is_read && text.len() <= MAX_VALUE_BYTES => Some(text),
            _ => None,
        });
        let (decode, last) = (
            |document| decode_row(&*self.decoder, texts.clone(), document, *values),
            [fields.all.len().saturating_sub(1)],
        );
        // The queries still run on a document that cannot be read, so that a denial does not take it for absent.
        let (row, unknown, decoded) = match decode(fields.document) {
            Ok(row) => (row, unknown, Ok(())),
            Err(why) => (decode(None)?, &last[..], Err(why)),
        };
        if self.has_documents
            && table.stars_fields()
            && let Some(Value::Blob(document)) = row.last()
        {
            self.field_names.note(Document(document).names());
        }
        let (mut outcome, mut in_doubt) = (Ok(()), None);
        let awaits_values = fields.missing.iter().any(|&index| table.reads()[index]);
        let evaluated = table.evaluate_for_all_time(&row, unknown, scratch, |period, output| {
            let target = targets[output.definition].as_ref();
            let Some(target) = target.filter(|it| !it.is_by_tenant || tenancy.is_some()) else { return };
            if awaits_values && output.data == UNKNOWN_ROW && table.is_grouped(output.definition) {
                return;
            }
            let output = bucketsync_rules::Output { hides_key: target.must_hide_key(key, &output), ..output };
            let key = target.subkey((key, tenancy), output.hides_key, self.seed);
            let names = [&target.prefix, output.parameters, output.object_type, output.object_id];
            let mut fits = || match output.is_joined || period != Period::ALWAYS {
                true => draft_room.take(names, output.data, out.ends_with(output.data)),
                false => room.take(names, output.data),
            };
            if output.data.len() > MAX_VALUE_BYTES || output.parameters.len() > MAX_PARAMETER_BYTES {
                outcome = Err("its data is over 15 MiB, or its bucket's parameters are over 8 KiB");
            } else if !fits() {
                outcome = Err(TOO_LARGE);
            } else {
                return out.push_during(period, key, &self.name.name, target, output);
            }
            // Neither a denial nor a group may take the row for absent. The rules' own signs have the discriminator 0.
            let sign = |parameters| bucketsync_rules::Output {
                parameters,
                object_type: "",
                object_id: "",
                data: UNKNOWN_ROW,
                discriminator: 1,
                hides_key: false,
                ..output
            };
            let (is_grouped, parameters) = (table.is_grouped(output.definition), parameters_of_sign(&output));
            // No request can name a bucket whose parameters are too long, and a denial knows by itself that a key may be.
            if !is_grouped && !table.denies(output.definition) || parameters.len() > MAX_PARAMETER_BYTES {
                return;
            }
            if is_grouped && draft_room.take([&target.prefix, parameters], "", true) {
                out.push_during(period, key, &self.name.name, target, sign(parameters));
            } else if in_doubt.replace(target.id) != Some(target.id) {
                out.push(key, &self.name.name, target, sign(UNKNOWN_KEY));
            }
        });
        decoded?;
        outcome?;
        evaluated.map_err(|error| match unknown.iter().find(|&&index| table.reads()[index]) {
            Some(&index) => {
                format!("column {} is over 15 MiB, or is not valid text", self.columns[index].name)
            }
            None => error.to_string(),
        })
    }

    fn values_to_keep(&self, fields: &Fields) -> Vec<u8> {
        let mut bytes = Vec::new();
        if !self.keeps_values || !(self.keeps_every_value || fields.is_large()) {
            return bytes;
        }
        for (index, (column, field)) in self.columns.iter().zip(&fields.all).enumerate() {
            let may_be_left_out = fields.left_out.contains(&index)
                || len(field) >= LARGE_VALUE_BYTES
                || self.keeps_every_value && !column.has_fixed_size;
            if let Some(value) = kept(*field).filter(|_| column.is_read && may_be_left_out)
                && (value == Kept::Oversized || bytes.len() + len(field) <= MAX_KEPT_BYTES)
            {
                value.encode(&column.name, &mut bytes);
            }
        }
        bytes
    }

    fn describe_row(&self, fields: &Fields) -> String {
        if !self.has_key() {
            return format!("a row of {}, which has no key,", self.name);
        }
        let key = self.identity(fields).into_iter().flatten().join(", ");
        // A deferred change lacks a key that no query reads.
        if key.is_empty() {
            return format!("a row of {}", self.name);
        }
        format!("row ({key:.MAX_KEY_CHARS_SHOWN$}) of {}", self.name)
    }
}

/// For an output that does not fit. A ranked row keeps its place in its group, and a counted one only names its bucket.
fn parameters_of_sign<'a>(output: &bucketsync_rules::Output<'a>) -> &'a str {
    let keeps_rank = !output.object_type.is_empty() && output.parameters.len() <= MAX_PARAMETER_BYTES;
    GroupMember::of(output.parameters).filter(|_| !keeps_rank).map_or(output.parameters, |it| it.parameters)
}

/// A value that cannot be printed is of unknown length, and so may be large.
fn len(field: &Field) -> usize {
    match field {
        Field::Text(text) => text.len(),
        Field::Unprintable => LARGE_ROW_BYTES,
        Field::Null | Field::Unchanged => 0,
    }
}

fn kept(field: Field) -> Option<Kept> {
    match field {
        Field::Null => None,
        Field::Text(text) if text.len() <= MAX_VALUE_BYTES => Some(Kept::Text(text)),
        Field::Text(_) | Field::Unchanged | Field::Unprintable => Some(Kept::Oversized),
    }
}

fn has_fixed_size(class: &ColumnType) -> bool {
    use ColumnType::{BigInteger, Boolean, Date, Enum, Float, Integer, LocalTimestamp, Time, Timestamp};
    matches!(
        class,
        Boolean | Integer | BigInteger | Float | Date | Time | Timestamp | LocalTimestamp | Enum(_)
    )
}
