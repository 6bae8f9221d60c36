//! The evaluation of one row. Each limit is checked as its outputs are made, so that no row can exhaust a node.

use std::cell;
use std::cmp::Ordering;
use std::ops::Range;

use bucketsync_model::{Document, FarTime, Period, Subtyped, Value, WideNumber};

use super::loops::{Frame, TOO_MUCH_WORK, level_of};
use super::{
    BoundSelection, BoundShape, BoundTable, Entry, EvalError, Failed, Object, OtherFields, Output, Row,
};
use crate::expr::encode::{UNKNOWN_KEY, UNKNOWN_ROW, push_column, push_keys, push_string, push_value};
use crate::expr::{
    ABSENT, Clock, Failure, MAX_STRETCHES, TOO_MANY_STRETCHES, as_text, document, is_true, json,
};
use crate::plan::notes::{LACKS_A_FIELD, other_keys};

/// How many combinations of array elements one query may try on one row.
const MAX_COMBINATIONS: usize = 100_000;
const TOO_MANY: Failure = "the row has over 100,000 combinations of array elements";
/// What one query may make of one row with its arrays. It is above all that could be stored.
const MAX_OUTPUT_BYTES: usize = 40 << 20;
const TOO_LARGE: Failure = "the row's copies in all its buckets add up to over 30 MiB";
/// How often one row's conditions may read the clock, over all its stretches of time.
const MAX_READINGS: usize = 1_000_000;
const NO_ID: Failure = "the id is NULL";

/// Buffers that one thread reuses from row to row, with any [`BoundTable`].
#[derive(Debug, Default)]
pub struct Scratch {
    /// The id and JSON of each of [`BoundTable::objects`] that this row has needed.
    object_text: String,
    objects: Vec<Option<Payload>>,
    /// The parameters and lookup results of the current definition's outputs.
    text: String,
    outputs: Vec<Made>,
    group_bytes: Vec<u8>,
    pub(super) now: Option<i64>,
}

impl Scratch {
    /// With what `now()` is, in microseconds since 1970. By default, whatever reads the clock fails.
    pub fn at(now: i64) -> Self {
        Self { now: Some(now), ..Self::default() }
    }
}

#[derive(Debug)]
struct Made {
    parameters: Range<usize>,
    payload: Payload,
    /// An index into its definition's [`BoundSelection`]s.
    selection: usize,
}

/// An object's ranges are in [`Scratch::object_text`], and a lookup result's in [`Scratch::text`].
#[derive(Clone, Debug, Default, PartialEq)]
struct Payload {
    object: Option<usize>,
    id: Range<usize>,
    data: Range<usize>,
}

pub struct Run<'t, 'r> {
    table: &'t BoundTable,
    row: &'r Row<'r>,
    scratch: &'r mut Scratch,
    /// Of the current query.
    selection: usize,
    combinations: usize,
    text_start: usize,
    /// Whether the current query is to give nothing, and try no further element.
    is_abandoned: bool,
    /// Whether an object that has been written holds only for a time, as when the clock decides a mask.
    has_timed_object: bool,
    /// Whether a row that fails in a query with groups [leaves a sign](BoundTable::evaluate_for_all_time).
    leaves_signs: bool,
    /// Why the current query has left signs in place of its row.
    signed_failure: Option<Failed<'t>>,
    pub failure: Option<Failed<'t>>,
}

impl<'t, 'r> Run<'t, 'r> {
    pub fn new(table: &'t BoundTable, row: &'r Row, scratch: &'r mut Scratch) -> Self {
        scratch.object_text.clear();
        scratch.objects.clear();
        scratch.objects.resize(table.objects.len(), None);
        let (selection, combinations, text_start) = (0, 0, 0);
        Self {
            table,
            row,
            scratch,
            selection,
            combinations,
            text_start,
            is_abandoned: false,
            has_timed_object: false,
            leaves_signs: false,
            signed_failure: None,
            failure: None,
        }
    }

    pub fn outcome(self) -> Result<(), EvalError> {
        self.failure.map_or(Ok(()), |(bound, reason)| {
            Err(EvalError { expression: bound.text.clone(), reason: reason.to_owned() })
        })
    }

    /// [`Run::emit`] for each stretch of time in which the queries' conditions do not change.
    pub fn emit_for_all_time(
        &mut self,
        definition: usize,
        selections: &'t [BoundSelection],
        sink: &mut impl FnMut(Period, Output<'_>),
    ) {
        let (clock, mut from) = (self.row.clock.as_ref().expect("the row has a clock"), i64::MIN);
        self.leaves_signs = true;
        let most_readings = clock.readings() + MAX_READINGS;
        for _ in (0..MAX_STRETCHES).take_while(|_| clock.readings() <= most_readings) {
            clock.set(from);
            self.emit(definition, selections, &mut |output| {
                sink(Period { from, until: clock.until() }, output)
            });
            from = clock.until();
            if from == i64::MAX {
                return;
            }
        }
        let filters = selections.iter().flat_map(|it| &it.levels).flat_map(|level| &level.filters);
        let values = self.table.objects.iter().flat_map(|it| &it.members).map(|entry| &entry.value);
        let keys = selections.iter().flat_map(|it| &it.keys);
        let timed = filters.chain(values).chain(keys).find(|it| it.expr.reads_clock());
        self.failure = self.failure.or(timed.map(|bound| (bound, TOO_MANY_STRETCHES)));
        if self.needs_sign(&selections[0]) {
            (self.scratch.text, self.scratch.outputs, self.selection) = Default::default();
            self.output_unknown(&selections[0]);
            self.deliver(definition, selections, &mut |output| {
                sink(Period { from, until: i64::MAX }, output)
            });
        }
    }

    /// Gives `sink` each distinct output of these queries of one definition.
    pub fn emit(
        &mut self,
        definition: usize,
        selections: &'t [BoundSelection],
        sink: &mut impl FnMut(Output<'_>),
    ) {
        self.scratch.text.clear();
        self.scratch.outputs.clear();
        if std::mem::take(&mut self.has_timed_object) {
            self.scratch.object_text.clear();
            self.scratch.objects.fill(None);
        }
        for (nth, selection) in selections.iter().enumerate() {
            self.selection = nth;
            self.select(selection);
        }
        self.deliver(definition, selections, sink);
    }

    fn deliver(
        &mut self,
        definition: usize,
        selections: &'t [BoundSelection],
        sink: &mut impl FnMut(Output<'_>),
    ) {
        let Scratch { object_text, text, outputs, .. } = &mut *self.scratch;
        let fields = |Made { parameters, payload, .. }: &Made| {
            let (object_type, within) = match payload.object {
                Some(object) => (&*self.table.objects[object].object_type, &*object_text),
                None => ("", &*text),
            };
            (
                [&text[parameters.clone()], object_type, &within[payload.id.clone()]],
                &within[payload.data.clone()],
            )
        };
        let compare = |a: &Made, b: &Made| match a.payload == b.payload {
            true => text[a.parameters.clone()].cmp(&text[b.parameters.clone()]),
            false => fields(a).cmp(&fields(b)),
        };
        // Of equal outputs, the last query's is kept.
        let order = |made: &Made| selections[made.selection].order;
        // Equal keys lead to different buckets through different joins.
        let join = |made: &Made| selections[made.selection].is_joined.then_some(made.selection);
        outputs.sort_unstable_by(|a, b| {
            compare(a, b).then_with(|| join(a).cmp(&join(b))).then(order(b).cmp(&order(a)))
        });
        outputs.dedup_by(|a, b| compare(a, b) == Ordering::Equal && join(a) == join(b));
        let (mut previous, mut discriminator) = (None, 0);
        for made in outputs.iter() {
            let (key @ [parameters, object_type, object_id], data) = fields(made);
            discriminator = if previous.replace(key) == Some(key) { discriminator + 1 } else { 0 };
            let BoundSelection { query, is_joined, .. } = selections[made.selection];
            sink(Output {
                definition,
                query,
                parameters,
                object_type,
                object_id,
                discriminator,
                data,
                is_joined,
                hides_key: made.payload.object.is_some_and(|it| self.table.objects[it].hides_key),
            });
        }
    }

    fn select(&mut self, selection: &'t BoundSelection) {
        let before = self.scratch.outputs.len();
        (self.combinations, self.text_start, self.is_abandoned) = (0, self.scratch.text.len(), false);
        let (scanned_bytes, earlier_failure) = (cell::Cell::new(0), self.failure.take());
        self.attempt(selection, &Frame::outermost(selection, self.row, &scanned_bytes));
        if let Some(array) = &selection.levels[0].expands
            && !self.is_abandoned
            && self.has_too_many_copies(before)
        {
            (self.failure, self.is_abandoned) = (Some((array, TOO_LARGE)), true);
        }
        if self.is_abandoned {
            self.scratch.outputs.truncate(before);
            self.scratch.text.truncate(self.text_start);
        }
        if self.failure.is_some() && self.needs_sign(selection) {
            self.output_unknown(selection);
        }
        self.failure = earlier_failure.or(self.failure).or(self.signed_failure.take());
    }

    /// Whether the query's other rows would mislead if one were taken for absent.
    fn needs_sign(&self, selection: &BoundSelection) -> bool {
        selection.denies || self.leaves_signs && selection.group.is_some()
    }

    /// Leaves a sign of the row under its key.
    fn output_unknown(&mut self, selection: &BoundSelection) {
        let text = &mut self.scratch.text;
        let start = text.len();
        let keys = selection.keys.iter().map(|key| match level_of(&key.expr) {
            0 => key.eval(self.row).map_err(drop),
            _ => Err(()),
        });
        match push_keys(text, keys) {
            Ok(true) => {
                selection.seal.iter().for_each(|it| text.replace_range(start.., &it.apply(&text[start..])))
            }
            Ok(false) => return text.truncate(start),
            _ => text.replace_range(start.., UNKNOWN_KEY),
        }
        let parameters = start..text.len();
        self.file_sign(selection, parameters);
    }

    fn file_sign(&mut self, selection: &BoundSelection, parameters: Range<usize>) {
        let text = &mut self.scratch.text;
        text.truncate(parameters.end);
        text.push_str(UNKNOWN_ROW);
        let payload = Payload { data: parameters.end..text.len(), ..Payload::default() };
        self.file(selection, parameters, payload);
    }

    #[inline]
    fn file(&mut self, selection: &BoundSelection, parameters: Range<usize>, payload: Payload) {
        let Scratch { text, outputs, .. } = &mut *self.scratch;
        for loose in if selection.is_collated { other_keys(&text[parameters.clone()]) } else { Vec::new() } {
            let parameters = text.len()..text.len() + loose.len();
            text.push_str(&loose);
            outputs.push(Made { parameters, payload: payload.clone(), selection: self.selection });
        }
        outputs.push(Made { parameters, payload, selection: self.selection });
    }

    /// Whether the outputs from `first` on, which share one object, would be too much for whoever takes each apart.
    fn has_too_many_copies(&mut self, first: usize) -> bool {
        let Scratch { text, outputs, .. } = &mut *self.scratch;
        let Some(Payload { object: Some(_), id, data }) = outputs.get(first).map(|it| &it.payload) else {
            return false;
        };
        let most = (MAX_OUTPUT_BYTES / (id.len() + data.len())).max(1);
        if outputs.len() - first > most {
            let mut own = outputs.split_off(first);
            own.sort_unstable_by_key(|it| &text[it.parameters.clone()]);
            own.dedup_by_key(|it| &text[it.parameters.clone()]);
            outputs.append(&mut own);
        }
        outputs.len() - first > most
    }

    fn attempt(&mut self, selection: &'t BoundSelection, frame: &Frame) {
        if let Err(failed) = self.descend(selection, frame) {
            self.is_abandoned |= [TOO_MANY, TOO_LARGE, TOO_MUCH_WORK].contains(&failed.1);
            self.failure.get_or_insert(failed);
        }
    }

    fn descend(&mut self, selection: &'t BoundSelection, frame: &Frame) -> Result<(), Failed<'t>> {
        let level = &selection.levels[frame.level];
        for filter in &level.filters {
            if !is_true(&frame.eval(filter)?) {
                return Ok(());
            }
        }
        let Some(expands) = &level.expands else { return self.output(selection, frame) };
        let array = frame.eval(expands)?;
        let (mut elements, room) = (Vec::new(), MAX_COMBINATIONS.saturating_sub(self.combinations));
        let counted = json::each_element(&array, |element| {
            self.combinations += 1;
            elements.extend((elements.len() < room).then_some(element));
        });
        counted.map_err(|reason| (expands, reason))?;
        if self.combinations > MAX_COMBINATIONS {
            return Err((expands, TOO_MANY));
        }
        for element in elements {
            if self.scratch.text.len() - self.text_start > MAX_OUTPUT_BYTES {
                return Err((expands, TOO_LARGE));
            }
            if !self.is_abandoned {
                self.attempt(selection, &frame.inner(element));
            }
        }
        Ok(())
    }

    fn output(&mut self, selection: &'t BoundSelection, frame: &Frame) -> Result<(), Failed<'t>> {
        let Scratch { object_text, objects, text, group_bytes, .. } = &mut *self.scratch;
        let start = text.len();
        if !push_keys(text, selection.keys.iter().map(|key| frame.eval(key)))? {
            text.truncate(start);
            return Ok(());
        }
        if let Some(seal) = &selection.seal {
            text.replace_range(start.., &seal.apply(&text[start..]));
        }
        let bucket = start..text.len();
        if let Some(group) = &selection.group
            && let Err(failed) = group.append_to(text, self.row, group_bytes)
        {
            return self.fail_in(selection, bucket, failed);
        }
        let parameters = start..text.len();
        let payload = match &selection.shape {
            BoundShape::Object(index) => match &mut objects[*index] {
                Some(written) => written.clone(),
                empty => {
                    let readings = self.row.clock.as_ref().map(Clock::readings);
                    // It would fail for every other element too.
                    let written = match self.signed_failure {
                        Some(failed) => Err(failed),
                        None => self.table.objects[*index].write(*index, self.row, object_text),
                    };
                    self.has_timed_object |= readings != self.row.clock.as_ref().map(Clock::readings);
                    match written {
                        Ok(written) => empty.insert(written).clone(),
                        Err(failed) => {
                            let is_ranked = selection.group.as_ref().is_some_and(|it| it.is_ranked());
                            let signed =
                                self.fail_in(selection, if is_ranked { parameters } else { bucket }, failed);
                            self.is_abandoned |= signed.is_err();
                            return signed;
                        }
                    }
                }
            },
            BoundShape::Tuple(values) => {
                text.push('[');
                for (nth, value) in values.iter().enumerate() {
                    text.push_str(if nth > 0 { "," } else { "" });
                    push_value(text, &frame.eval(value)?);
                }
                if selection.required.iter().any(|it| matches!(frame.eval(it), Err((_, ABSENT)))) {
                    text.push(',');
                    push_value(text, &LACKS_A_FIELD);
                }
                text.push(']');
                Payload { data: parameters.end..text.len(), ..Payload::default() }
            }
        };
        self.file(selection, parameters, payload);
        Ok(())
    }

    /// Fails a row whose bucket is known.
    fn fail_in(
        &mut self,
        selection: &BoundSelection,
        parameters: Range<usize>,
        failed: Failed<'t>,
    ) -> Result<(), Failed<'t>> {
        if !self.leaves_signs || selection.group.is_none() {
            return Err(failed);
        }
        self.signed_failure = Some(failed);
        self.file_sign(selection, parameters);
        Ok(())
    }
}

impl Object {
    /// Blobs have no JSON form that tablets know, so they are left out. As an id, one is in hexadecimal.
    fn write(&self, index: usize, row: &Row, text: &mut String) -> Result<Payload, Failed<'_>> {
        let id_start = text.len();
        let id = self.id.as_ref().map(|id| match id.eval(row)? {
            Value::Null => Err((id, NO_ID)),
            value => Ok(value),
        });
        match id.transpose()? {
            None => {}
            Some(id) if id == Value::NAN => text.push_str("NaN"),
            Some(ref id) if let Some(Subtyped { subtype, bytes }) = Subtyped::of(id) => {
                text.push_str(&format!("{}-{subtype:02X}", hex::encode_upper(bytes)))
            }
            Some(ref id @ Value::Blob(ref bytes))
                if FarTime::of(id).is_none() && WideNumber::of(id).is_none() =>
            {
                text.push_str(&hex::encode_upper(bytes))
            }
            Some(integer @ Value::Integer(_)) => push_value(text, &integer),
            Some(id) => text.push_str(&as_text(id).unwrap_or_default()),
        }
        let data_start = text.len();
        text.push('{');
        for Entry { key, value, is_sparse } in &self.members {
            let value = value.eval(row)?;
            if !matches!((&value, is_sparse), (Value::Blob(_), _) | (Value::Null, true))
                || WideNumber::of(&value).is_some()
            {
                if text.len() > data_start + 1 {
                    text.push(',');
                }
                text.push_str(key);
                push_column(text, &value);
            }
        }
        if let Some(OtherFields { document, named, skips_private, only }) = &self.others
            && let Value::Blob(bytes) = document.eval(row)?
        {
            for (name, value) in Document(&bytes).fields() {
                let is_private = *skips_private && name.starts_with('_')
                    || only.as_ref().is_some_and(|it| !it.contains(name));
                if !is_private && !matches!(value, Value::Blob(_)) && !named.iter().any(|it| it == name) {
                    text.push_str(if text.len() > data_start + 1 { "," } else { "" });
                    push_string(text, name);
                    text.push(':');
                    push_column(text, &document::as_synced(value));
                }
            }
        }
        text.push('}');
        Ok(Payload { object: Some(index), id: id_start..data_start, data: data_start..text.len() })
    }
}
