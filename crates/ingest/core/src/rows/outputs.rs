//! The outputs of many rows, held in two buffers, and how one row's differ from its record.

use std::ops::Range;

use bucketsync_model::{Digest, Period, Row};
use bucketsync_row_index::Key;
use itertools::{EitherOrBoth, Itertools};

use crate::index::record::{DefinitionId, Live, Name, OutputKey, RowRecord};
use crate::index::tenancy::Tenancy;

/// Column names, and the names of the row and its bucket.
const BYTES_ADDED_PER_ROW: usize = 224;

/// Where a definition's outputs go.
#[derive(Clone, Debug)]
pub struct Target {
    pub id: DefinitionId,
    pub prefix: String,
    /// Whether tablets are served from it.
    pub is_active: bool,
    /// As [`Definition::is_by_tenant`](bucketsync_rules::Definition::is_by_tenant).
    pub is_by_tenant: bool,
}

impl Target {
    /// What an output's subkey is made from. A tenant's must not change when it moves.
    pub fn subkey(&self, (record, tenancy): (Key, Option<Tenancy>), hides_key: bool, seed: u64) -> Key {
        match tenancy.filter(|_| self.is_by_tenant) {
            Some(tenancy) => tenancy.subkey(),
            None if hides_key => record.concealed(seed),
            None => record,
        }
    }

    /// Whether a plain subkey would tell tablets a key that the output does not.
    pub fn must_hide_key(&self, record: Key, output: &bucketsync_rules::Output) -> bool {
        output.hides_key
            && !self.is_by_tenant
            && record.integer().is_some_and(|key| output.object_id.parse() != Ok(key))
    }
}

/// A row in a bucket, with its data.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub place: OutputKey<'a>,
    pub bucket: &'a str,
    pub row: Row<'a>,
    pub digest: Digest,
    /// Which of its definition's queries gave it.
    pub query: usize,
    /// Whether tablets get the row with different data in different buckets.
    pub is_contested: bool,
    pub is_joined: bool,
    pub period: Period,
}

impl Output<'_> {
    /// Whether it has yet to be [placed](crate::placement).
    pub fn is_conditional(&self) -> bool {
        self.is_joined || self.period != Period::ALWAYS
    }
}

#[derive(Clone, Debug)]
struct Spans {
    definition: DefinitionId,
    discriminator: u32,
    query: u32,
    has_own_type: bool,
    hides_key: bool,
    is_contested: bool,
    is_joined: bool,
    period: Period,
    digest: Digest,
    /// Where the prefix, parameters, type, id and subkey start, and where the subkey ends.
    cuts: [u32; 6],
    data: Range<u32>,
}

#[derive(Debug, Default)]
pub struct Outputs {
    text: String,
    spans: Vec<Spans>,
    scratch: Vec<u8>,
}

impl Outputs {
    /// With room for what rules usually make of rows that took `tuple_bytes` on the wire.
    pub fn for_rows(rows: usize, tuple_bytes: usize) -> Self {
        let text = String::with_capacity(tuple_bytes + rows * BYTES_ADDED_PER_ROW);
        Self { text, spans: Vec::with_capacity(rows), scratch: Vec::new() }
    }

    /// Brings them from the worker's core into this one's cache. The loads overlap here, and would not row by row.
    pub fn warm(&self) {
        let text = self.text.as_bytes().iter().step_by(64).fold(0, |sum, byte| sum ^ byte);
        std::hint::black_box((text, self.spans.iter().fold(0, |sum, it| sum ^ it.cuts[0])));
    }

    pub fn count(&self) -> usize {
        self.spans.len()
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + self.spans.len() * size_of::<Spans>()
    }

    pub fn push(&mut self, key: Key, table: &str, target: &Target, output: bucketsync_rules::Output) {
        self.push_during(Period::ALWAYS, key, table, target, output);
    }

    pub fn push_during(
        &mut self,
        period: Period,
        key: Key,
        table: &str,
        target: &Target,
        output: bucketsync_rules::Output,
    ) {
        // A row that goes to several buckets usually has the same data in each.
        let data = match self.spans.last() {
            Some(last) if self.ends_with(output.data) => last.data.clone(),
            _ => self.append(output.data),
        };
        let [prefix, parameters, object_type, object_id] =
            [&target.prefix, output.parameters, output.object_type, output.object_id]
                .map(|text| self.append(text));
        key.write_subkey(output.discriminator, &mut self.scratch, &mut self.text);
        let end = self.text.len() as u32;
        let mut spans = Spans {
            definition: target.id,
            discriminator: output.discriminator,
            query: output.query as u32,
            is_contested: false,
            is_joined: output.is_joined,
            period,
            has_own_type: output.object_type != table,
            hides_key: output.hides_key,
            digest: Digest(0),
            cuts: [prefix.start, parameters.start, object_type.start, object_id.start, object_id.end, end],
            data,
        };
        spans.digest = spans.view(&self.text).row.digest();
        self.spans.push(spans);
    }

    /// Whether the last output has this data.
    pub fn ends_with(&self, data: &str) -> bool {
        self.spans.last().is_some_and(|last| slice(&self.text, last.data.start, last.data.end) == data)
    }

    /// Ends the row whose first output was number `start`, and returns its outputs' numbers.
    pub fn finish_row(&mut self, start: usize) -> Range<usize> {
        let text = &self.text;
        self.spans[start..].sort_unstable_by(|a, b| a.view(text).place.cmp(&b.view(text).place));
        let synced = self.spans[start..].iter().filter(|it| it.cuts[2] != it.cuts[3]);
        let data = |range: &Range<u32>| slice(text, range.start, range.end);
        if synced.tuple_windows().any(|(a, b)| a.data != b.data && data(&a.data) != data(&b.data)) {
            self.spans[start..].iter_mut().for_each(|it| it.is_contested = true);
        }
        start..self.spans.len()
    }

    /// Whether any of these is [conditional](Output::is_conditional).
    pub fn are_conditional(&self, numbers: Range<usize>) -> bool {
        self.spans[numbers].iter().any(|it| it.is_joined || it.period != Period::ALWAYS)
    }

    pub fn get(&self, numbers: Range<usize>) -> impl Iterator<Item = Output<'_>> + Clone {
        self.spans[numbers].iter().map(|spans| spans.view(&self.text))
    }

    fn append(&mut self, text: &str) -> Range<u32> {
        let start = self.text.len() as u32;
        self.text.push_str(text);
        start..self.text.len() as u32
    }
}

impl Spans {
    fn view<'a>(&self, text: &'a str) -> Output<'a> {
        let part = |first: usize, last: usize| slice(text, self.cuts[first], self.cuts[last + 1]);
        let data = slice(text, self.data.start, self.data.end);
        let row = Row { object_type: part(2, 2), object_id: part(3, 3), subkey: part(4, 4), data };
        let place = OutputKey {
            definition: self.definition,
            parameters: Name::Borrowed(part(1, 1)),
            object_type: self.has_own_type.then_some(row.object_type),
            object_id: Name::Borrowed(row.object_id),
            discriminator: self.discriminator,
            hides_key: self.hides_key,
        };
        Output {
            place,
            bucket: part(0, 1),
            row,
            digest: self.digest,
            query: self.query as usize,
            is_contested: self.is_contested,
            is_joined: self.is_joined,
            period: self.period,
        }
    }
}

fn slice(text: &str, start: u32, end: u32) -> &str {
    &text[start as usize..end as usize]
}

/// How one place stands between a row's record and its outputs.
pub enum Comparison<'a> {
    Same(Live<'a>, Output<'a>),
    Changed(Live<'a>, Output<'a>),
    Added(Output<'a>),
    Gone(Live<'a>),
}

pub fn compare<'a>(
    record: &RowRecord<'a>,
    outputs: impl Iterator<Item = Output<'a>>,
) -> impl Iterator<Item = Comparison<'a>> {
    let pairs = record.outputs.iter().merge_join_by(outputs, |live, output| live.place.cmp(&output.place));
    pairs.map(|pair| match pair {
        EitherOrBoth::Both(live, output) if live.put.digest == output.digest => {
            Comparison::Same(*live, output)
        }
        EitherOrBoth::Both(live, output) => Comparison::Changed(*live, output),
        EitherOrBoth::Left(live) => Comparison::Gone(*live),
        EitherOrBoth::Right(output) => Comparison::Added(output),
    })
}

impl<'a> Comparison<'a> {
    /// Its output, if the order in which that is put matters.
    pub fn contested(&self) -> Option<Placed<'a>> {
        let (live, output) = match self {
            Self::Same(live, output) | Self::Changed(live, output) => (Some(live), output),
            Self::Added(output) => (None, output),
            Self::Gone(_) => return None,
        };
        output.is_contested.then(|| Placed { live: live.copied(), output: *output, is_overtaken: false })
    }
}

/// One of a row's outputs, with the op that has put it so far.
pub struct Placed<'a> {
    pub live: Option<Live<'a>>,
    pub output: Output<'a>,
    /// Whether it has not changed, and yet has to be put again.
    pub is_overtaken: bool,
}

impl Placed<'_> {
    pub fn has_changed(&self) -> bool {
        self.live.is_none_or(|live| live.put.digest != self.output.digest)
    }
}
