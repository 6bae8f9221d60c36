//! Outputs that have yet to be placed, and their stored form.

use bucketsync_model::Period;
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_rules::{UNKNOWN_ROW, as_key_parts};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::record::DefinitionId;
use crate::rows::joins::Joins;
use crate::rows::outputs::Output;

const HAS_TYPE: u8 = 1;
const HAS_PERIOD: u8 = 2;
const HIDES_KEY: u8 = 128;
/// The rest of a draft's first byte says how far back its data is among the distinct ones, or 0 if that follows.
const FLAG_BITS: u8 = 2;
const FARTHEST_DATA: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Draft<'a> {
    pub definition: DefinitionId,
    /// An index among the definition's queries.
    pub query: usize,
    /// Before any join.
    pub parameters: &'a str,
    /// `None` for the table's own name.
    pub object_type: Option<&'a str>,
    pub object_id: &'a str,
    pub period: Period,
    pub data: &'a str,
    /// As [`OutputKey::hides_key`](crate::index::record::OutputKey::hides_key).
    pub hides_key: bool,
}

/// The key and the result of a grant's draft, in a form that is compared without parsing.
#[derive(Default)]
pub struct Sides {
    key: String,
    result: String,
}

impl Sides {
    pub(super) fn of(draft: &Draft) -> Self {
        let parts = &draft.parameters[1..draft.parameters.len() - 1];
        Self {
            key: [parts, if parts.is_empty() { "" } else { "," }].concat(),
            result: as_key_parts(draft.data),
        }
    }

    /// Whether each one's result starts with the values of the other's key, as far as both go.
    pub(super) fn mirror(&self, other: &Self) -> bool {
        let agree = |a: &str, b: &str| if a.len() < b.len() { b.starts_with(a) } else { a.starts_with(b) };
        agree(&self.result, &other.key) && agree(&other.result, &self.key)
    }
}

impl<'a> Draft<'a> {
    pub fn of(&Output { place, bucket, row, query, period, .. }: &Output<'a>) -> Self {
        Self {
            definition: place.definition,
            query,
            parameters: &bucket[bucket.len() - place.parameters.as_str().len()..],
            object_type: place.object_type,
            object_id: row.object_id,
            period,
            data: row.data,
            hides_key: place.hides_key,
        }
    }

    /// Forgets the part of its period that is over. None if that is all of it.
    pub fn after(self, clock: i64) -> Option<Self> {
        let Period { from, until } = self.period;
        let from = if from <= clock { Period::ALWAYS.from } else { from };
        (clock < until).then_some(Self { period: Period { from, until }, ..self })
    }

    /// Whether it only [stands for](bucketsync_rules::BoundTable::evaluate_for_all_time) a row that has failed in a query with groups.
    pub fn is_sign(&self, joins: &Joins) -> bool {
        self.data == UNKNOWN_ROW && joins.is_grouped(self.definition)
    }

    pub fn is_conditional(&self, joins: &Joins) -> bool {
        self.period != Period::ALWAYS || self.is_joined(joins)
    }

    fn is_joined(&self, joins: &Joins) -> bool {
        let query = joins.query(self.definition, self.query);
        joins.role(self.definition).is_some() || !query.hops.is_empty() || query.group.is_some()
    }

    /// When these drafts all end, if nothing else can happen to them.
    pub fn common_end(drafts: &[Self], joins: &Joins) -> Option<i64> {
        let period = Period { until: drafts.first()?.period.until, ..Period::ALWAYS };
        drafts.iter().all(|it| it.period == period && !it.is_joined(joins)).then_some(period.until)
    }

    pub fn object_type(&self, table: &'a str) -> &'a str {
        self.object_type.unwrap_or(table)
    }

    pub(super) fn has_same_row(&self, other: &Self) -> bool {
        (self.object_type, self.object_id) == (other.object_type, other.object_id)
            && (std::ptr::eq(self.data, other.data) || self.data == other.data)
    }

    /// Sorts as an [`OutputKey`](crate::index::record::OutputKey) does.
    pub(super) fn place(&self, parameters: &'a str) -> (DefinitionId, &'a str, Option<&'a str>, &'a str) {
        (self.definition, parameters, self.object_type, self.object_id)
    }

    pub(super) fn output(
        &self,
        table: &'a str,
        parameters: &'a str,
        discriminator: u32,
    ) -> bucketsync_rules::Output<'a> {
        bucketsync_rules::Output {
            // Its target stands for this.
            definition: 0,
            query: self.query,
            parameters,
            object_type: self.object_type(table),
            object_id: self.object_id,
            discriminator,
            data: self.data,
            is_joined: false,
            hides_key: self.hides_key,
        }
    }

    /// Of one definition's drafts, which must be sorted. It is the same for another definition that has the same queries.
    pub fn hash(drafts: &[Self], joins: &Joins) -> u64 {
        drafts.iter().fold(0, |hash, it| {
            let query = joins.query(it.definition, it.query).id;
            let numbers = [query.to_le_bytes(), it.period.from.to_le_bytes(), it.period.until.to_le_bytes()];
            let texts =
                [it.parameters, it.object_type.unwrap_or("."), it.object_id, it.data].map(str::as_bytes);
            texts
                .into_iter()
                .chain([numbers.as_flattened()])
                .fold(hash ^ u64::from(it.hides_key), |hash, it| xxh3_64_with_seed(it, hash))
        })
    }

    pub fn encode(drafts: &[Self], joins: &Joins) -> Vec<u8> {
        let mut out = Vec::with_capacity(drafts.first().map_or(0, |it| it.data.len() + 128 * drafts.len()));
        let mut distinct = Vec::new();
        for draft in drafts {
            let back = distinct.iter().rev().take(FARTHEST_DATA).position(|it| *it == draft.data);
            let has_period = draft.period != Period::ALWAYS;
            let flags = (u8::from(draft.object_type.is_some()) * HAS_TYPE)
                | (u8::from(has_period) * HAS_PERIOD)
                | (u8::from(draft.hides_key) * HIDES_KEY);
            out.push(back.map_or(0, |back| back as u8 + 1) << FLAG_BITS | flags);
            put_varint(&mut out, draft.definition.into());
            // A takeover can change a query's index.
            out.extend(joins.query(draft.definition, draft.query).id.to_le_bytes());
            for text in [draft.parameters].into_iter().chain(draft.object_type).chain([draft.object_id]) {
                put_bytes(&mut out, text.as_bytes());
            }
            if has_period {
                out.extend([draft.period.from, draft.period.until].map(i64::to_le_bytes).as_flattened());
            }
            if back.is_none() {
                put_bytes(&mut out, draft.data.as_bytes());
                distinct.push(draft.data);
            }
        }
        out
    }

    /// Leaves out those of queries that are gone, and adds their definitions to `edited`.
    pub fn decode(
        bytes: &'a [u8],
        joins: &Joins,
        edited: &mut Vec<DefinitionId>,
    ) -> Result<Vec<Self>, Malformed> {
        let (mut reader, mut drafts, mut distinct) = (Reader(bytes), Vec::new(), Vec::new());
        while !reader.is_empty() {
            let (flags, definition, id, parameters) =
                (reader.u8()?, reader.varint32()?, reader.u64()?, reader.str()?);
            let (object_type, object_id) =
                ((flags & HAS_TYPE != 0).then(|| reader.str()).transpose()?, reader.str()?);
            let period = match flags & HAS_PERIOD {
                0 => Period::ALWAYS,
                _ => Period { from: reader.u64()?.cast_signed(), until: reader.u64()?.cast_signed() },
            };
            let (back, hides_key) = (usize::from((flags & !HIDES_KEY) >> FLAG_BITS), flags & HIDES_KEY != 0);
            if back == 0 {
                distinct.push(reader.str()?);
            }
            let data =
                *distinct.iter().rev().nth(back.saturating_sub(1)).ok_or(Malformed("a draft has no data"))?;
            if let Some(query) = joins.find_query(definition, id) {
                drafts.push(Self {
                    definition,
                    query,
                    parameters,
                    object_type,
                    object_id,
                    period,
                    data,
                    hides_key,
                });
            } else if !edited.contains(&definition) {
                edited.push(definition);
            }
        }
        Ok(drafts)
    }
}
