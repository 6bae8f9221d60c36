//! A group's totals, to which members can be added and from which they can be taken again, in any order and with no rounding.
//!
//! A member has one [`Input`] for each total. Counts and sums are kept here. For a `min` or a `max` the caller keeps the members'
//! [candidates](Totals::candidates) in order, and the least one wins. These forms are stored in the row index.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, ToPrimitive, Zero};
use bucketsync_model::Value;
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};

use super::{Aggregate, Direction, Sorting, TotalsRow};
use crate::expr::encode::{push_column, push_string};
use crate::expr::{Failure, as_text};
use crate::typing::{Sql, Type};

/// The values that no sum of digits can hold. Each is counted apart.
const NOT_FINITE: [&str; 3] = ["NaN", "Infinity", "-Infinity"];
const MAX_DIGITS: usize = 1000;
/// A prime, for [`Totals::residues`].
pub const RESIDUE_MODULUS: u64 = (1 << 61) - 1;

/// What a total does with a member's value. It is the first byte of each input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Input(u8);

impl Input {
    const COUNT: Self = Self(0);
    const EXTREME: Self = Self(1);
    /// A sum that is sent as a number, if an integer or a real holds it.
    const SUM: Self = Self(2);
    /// A sum that is sent as text, as `numeric` is. Above this, the byte also gives the digits after the point.
    const SUM_AS_TEXT: Self = Self(3);

    pub fn of(aggregate: Aggregate, of: &Type) -> Self {
        match (aggregate, of.sql) {
            (Aggregate::Count, _) => Self::COUNT,
            (Aggregate::Min | Aggregate::Max, _) => Self::EXTREME,
            (Aggregate::Sum, Sql::Numeric(Some(scale @ 1..=250))) => Self(Self::SUM_AS_TEXT.0 + scale as u8),
            (Aggregate::Sum, Sql::Numeric(_)) => Self::SUM_AS_TEXT,
            (Aggregate::Sum, _) => Self::SUM,
        }
    }
}

/// Appends what one row gives a total. `value` is as conditions see it, and `synced` as tablets would get it.
pub fn push_input<'v>(
    out: &mut Vec<u8>,
    (input, sorting, direction): (Input, Sorting, Direction),
    value: &Value,
    synced: impl FnOnce() -> Result<Value<'v>, Failure>,
) -> Result<(), Failure> {
    out.push(input.0);
    match input {
        _ if *value == Value::Null => put_bytes(out, &[]),
        Input::COUNT => put_bytes(out, &[1]),
        Input::EXTREME => {
            let (mut candidate, mut json) = (Vec::new(), String::new());
            sorting.push(&mut candidate, value, direction)?;
            match synced()? {
                Value::Blob(_) if bucketsync_model::WideNumber::of(value).is_none() => json.push_str("null"),
                synced => push_column(&mut json, &synced),
            }
            candidate.extend(json.as_bytes());
            // A longer one is refused with the rest of the row's values.
            candidate.extend((json.len() as u16).to_le_bytes());
            put_bytes(out, &candidate);
        }
        _ => {
            let is_number = !matches!(value, Value::Text(_) | Value::Blob(_))
                || *value == Value::NAN
                || bucketsync_model::WideNumber::of(value).is_some();
            let text = match *value == Value::NAN {
                true => NOT_FINITE[0].into(),
                false => as_text(value.borrowed()).unwrap_or_default(),
            };
            match sorting {
                // MongoDB sums the numbers, and passes over the rest.
                Sorting::Field if !is_number => put_bytes(out, &[]),
                _ if text.len() > MAX_DIGITS => return Err("a number has over 1,000 digits"),
                _ if matches!(value, Value::Integer(_))
                    || NOT_FINITE.contains(&&*text)
                    || parse(&text).is_ok() =>
                {
                    put_bytes(out, text.as_bytes())
                }
                _ => return Err("text that is no number is used as one"),
            }
        }
    }
    Ok(())
}

fn parse(text: &str) -> Result<BigDecimal, Malformed> {
    let parsed = text.parse::<i64>().map(BigDecimal::from).or_else(|_| text.parse::<BigDecimal>());
    let is_short = |it: &BigDecimal| it.fractional_digit_count().unsigned_abs() <= MAX_DIGITS as u64;
    parsed.ok().filter(is_short).ok_or(Malformed("a sum is no number"))
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals(Vec<Running>);

#[derive(Clone, Debug, Default, PartialEq)]
struct Running {
    input: Input,
    /// The members that have a value.
    count: u64,
    sum: BigDecimal,
    not_finite: [u64; NOT_FINITE.len()],
}

/// Each of a member's inputs. It has no bytes if it is NULL.
fn inputs(values: &[u8]) -> impl Iterator<Item = Result<(Input, &[u8]), Malformed>> {
    let mut reader = Reader(values);
    std::iter::from_fn(move || (!reader.is_empty()).then(|| Ok((Input(reader.u8()?), reader.bytes()?))))
}

impl Totals {
    /// Takes a member's [values](super::GroupMember::values).
    pub fn add(&mut self, values: &[u8]) -> Result<(), Malformed> {
        self.apply(values, 1)
    }

    pub fn remove(&mut self, values: &[u8]) -> Result<(), Malformed> {
        self.apply(values, -1)
    }

    fn apply(&mut self, values: &[u8], sign: i64) -> Result<(), Malformed> {
        let step = |count: &mut u64| {
            count.checked_add_signed(sign).map(|it| *count = it).ok_or(Malformed("a total lacks a member"))
        };
        for (nth, input) in inputs(values).enumerate() {
            let (input, bytes) = input?;
            self.0.resize_with(self.0.len().max(nth + 1), Running::default);
            let total = &mut self.0[nth];
            // If a column gets another type, each member is added anew.
            if sign > 0 {
                total.input = input;
            }
            if bytes.is_empty() {
                continue;
            }
            step(&mut total.count)?;
            if input.0 >= Input::SUM.0 {
                let text = str::from_utf8(bytes).or(Err(Malformed("a sum is no number")))?;
                match NOT_FINITE.iter().position(|it| *it == text) {
                    Some(kind) => step(&mut total.not_finite[kind])?,
                    None if sign > 0 => total.sum += parse(text)?,
                    None => total.sum -= parse(text)?,
                }
            }
        }
        Ok(())
    }

    /// Each count and each sum, modulo [`RESIDUE_MODULUS`]. A group's are the sums of those that each of its members has alone.
    pub fn residues(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|it| [it.count, residue(&it.sum)].into_iter().chain(it.not_finite))
    }

    /// A member's candidates for each `min` and `max`, each after the number of its total.
    pub fn candidates(values: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
        let all = inputs(values).map_while(Result::ok).enumerate();
        all.filter(|(_, (input, bytes))| *input == Input::EXTREME && !bytes.is_empty())
            .map(|(nth, it)| (nth, it.1))
    }

    /// The JSON of the row of totals. `data` is that of any member, and `least` has each total's least candidate, if it has one.
    pub fn row(&self, form: &TotalsRow, data: &str, least: &[Option<Vec<u8>>]) -> Result<String, Malformed> {
        let mut row = data.strip_suffix('}').ok_or(Malformed("a row is no object"))?.to_owned();
        for (nth, (key, total)) in form.keys.iter().zip(&self.0).enumerate() {
            row.extend([if row.len() > 1 { "," } else { "" }, key]);
            match (total.input, least.get(nth).and_then(Option::as_deref)) {
                (Input::COUNT, _) => row.push_str(itoa::Buffer::new().format(total.count)),
                (_, Some(candidate)) => {
                    row.push_str(json_of(candidate).ok_or(Malformed("a total has no value"))?)
                }
                (input, None) if input == Input::EXTREME || total.count == 0 => row.push_str("null"),
                _ => total.push_sum(&mut row),
            }
        }
        Ok(row + "}")
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        for Running { input, count, sum, not_finite } in &self.0 {
            out.push(input.0);
            [count].into_iter().chain(not_finite).for_each(|it| put_varint(out, *it));
            put_bytes(out, digits(sum).as_bytes());
        }
    }

    /// Roughly: a digit of a sum stands for three bits.
    pub fn encoded_bytes(&self) -> usize {
        self.0.iter().map(|it| 10 + (it.sum.as_bigint_and_scale().0.bits() / 3) as usize).sum()
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let totals = (0..reader.varint()?).map(|_| {
            let (input, count) = (Input(reader.u8()?), reader.varint()?);
            let not_finite = [reader.varint()?, reader.varint()?, reader.varint()?];
            Ok(Running { input, count, not_finite, sum: parse(reader.str()?)? })
        });
        totals.collect::<Result<_, _>>().map(Self)
    }
}

/// Of the number with its point moved past the last digit that any sum has.
fn residue(number: &BigDecimal) -> u64 {
    if number.is_zero() {
        return 0;
    }
    let ((digits, scale), modulus) = (number.as_bigint_and_scale(), BigInt::from(RESIDUE_MODULUS));
    let shift = BigInt::from(10).modpow(&(MAX_DIGITS as i64 - scale).max(0).into(), &modulus);
    ((&*digits * shift % &modulus + &modulus) % modulus).to_u64().expect("it is below the modulus")
}

fn json_of(candidate: &[u8]) -> Option<&str> {
    let (rest, length) = candidate.split_last_chunk()?;
    str::from_utf8(&rest[rest.len().checked_sub(u16::from_le_bytes(*length).into())?..]).ok()
}

/// With no needless zero, so that it does not depend on members that have left.
fn digits(sum: &BigDecimal) -> String {
    match sum.fractional_digit_count() {
        _ if sum.is_zero() => "0".into(),
        0 => sum.to_plain_string(),
        _ => sum.normalized().to_plain_string(),
    }
}

impl Running {
    fn push_sum(&self, out: &mut String) {
        let (sum, scale) = (&self.sum, self.input.0.saturating_sub(Input::SUM_AS_TEXT.0));
        let text = match self.not_finite {
            [0, 0, 0] if i64::from(scale) >= sum.normalized().fractional_digit_count() && scale > 0 => {
                sum.with_scale(scale.into()).to_plain_string()
            }
            [0, 0, 0] => digits(sum),
            [0, _, 0] => NOT_FINITE[1].into(),
            [0, 0, _] => NOT_FINITE[2].into(),
            _ => NOT_FINITE[0].into(),
        };
        let is_a_real = || text.contains('.') && text.parse::<f64>().is_ok_and(|it| it.to_string() == text);
        if self.input == Input::SUM && (text.parse::<i64>().is_ok() || is_a_real()) {
            out.push_str(&text);
        } else {
            push_string(out, &text);
        }
    }
}
