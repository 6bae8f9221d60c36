//! From a value as the binlog stores it to the text that a query gives for it.

use std::io::Write;

use super::json;
use crate::column::Type;
use crate::wire::Take;
use crate::{Error, Result};

/// `stored` is without its length. The result is either that, or in `out`.
pub fn print<'a>(ty: &Type, stored: &'a [u8], out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    let mut input = stored;
    out.clear();
    match *ty {
        Type::Text { .. } | Type::Blob | Type::Bit { .. } | Type::Geometry => return Ok(stored),
        Type::Binary { length } => {
            out.extend_from_slice(stored);
            out.resize(length.into(), 0);
        }
        Type::Integer { unsigned, .. } => integer(out, stored, unsigned),
        Type::Decimal { precision, scale } => decimal(out, stored, precision, scale)?,
        Type::Float => double(out, f32::from_bits(input.little(4)? as u32).into()),
        Type::Double => double(out, f64::from_bits(input.little(8)?)),
        Type::Year => digits(out, Some(input.little(1)?).filter(|&it| it > 0).map_or(0, |it| it + 1900), 4),
        Type::Date => {
            let packed = input.little(3)?;
            Clock { year: packed >> 9, month: packed >> 5 & 15, day: packed & 31, ..Clock::default() }
                .print_date(out);
        }
        Type::DateTime { digits } => Clock::of_packed(packed(stored, 5, digits)? as u64).print(out, digits),
        Type::Time { digits } => time(out, packed(stored, 3, digits)?, digits),
        Type::Timestamp { digits } => {
            let seconds = input.big(4)?;
            let micros = input.big(input.len())? * fraction_unit(digits);
            Clock::of_unix(seconds, micros).print(out, digits);
        }
        // Outside strict mode, an invalid value is stored as 0, and printed as nothing.
        Type::Enum { ref labels } => {
            if let Some(index) = input.little(stored.len())?.checked_sub(1) {
                out.extend_from_slice(labels.get(index as usize).ok_or_else(no_label)?.as_bytes());
            }
        }
        Type::Set { ref labels } => {
            let bits = input.little(stored.len())?;
            for (count, index) in (0..64).filter(|index| bits >> index & 1 == 1).enumerate() {
                out.extend((count > 0 && !out.is_empty()).then_some(b','));
                out.extend_from_slice(labels.get(index).ok_or_else(no_label)?.as_bytes());
            }
        }
        Type::Json => json::print(out, stored)?,
    }
    Ok(out)
}

fn no_label() -> Error {
    Error::protocol("an ENUM or a SET has a value that is not in its definition")
}

/// At least `width` digits.
fn digits(out: &mut Vec<u8>, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let text = buffer.format(number);
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(text.len())));
    out.extend_from_slice(text.as_bytes());
}

pub fn integer(out: &mut Vec<u8>, stored: &[u8], unsigned: bool) {
    let is_negative = !unsigned && stored.last().is_some_and(|&highest| highest >= 0x80);
    let mut bytes = [if is_negative { 0xFF } else { 0 }; 8];
    bytes[..stored.len()].copy_from_slice(stored);
    let number = u64::from_le_bytes(bytes);
    out.extend(is_negative.then_some(b'-'));
    digits(out, if is_negative { number.wrapping_neg() } else { number }, 1);
}

/// The fewest digits that read back the same, with an exponent only for what is very large or small.
pub fn double(out: &mut Vec<u8>, number: f64) {
    let mut buffer = zmij::Buffer::new();
    let shortest = buffer.format(number.abs());
    let (mantissa, exponent) = shortest.split_once('e').unwrap_or((shortest, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = [whole, fraction].concat();
    let significant = all.trim_start_matches('0');
    // The number is 0.figures times ten to the power of `point`.
    let point = exponent.parse::<isize>().unwrap_or(0) + significant.len() as isize - fraction.len() as isize;
    let figures = significant.trim_end_matches('0');
    out.extend(number.is_sign_negative().then_some(b'-'));
    _ = match point {
        _ if figures.is_empty() => write!(out, "0"),
        -14..=0 => write!(out, "0.{}{figures}", "0".repeat(-point as usize)),
        1.. if figures.len() > point as usize => {
            write!(out, "{}.{}", &figures[..point as usize], &figures[point as usize..])
        }
        1..=15 => write!(out, "{figures:0<width$}", width = point as usize),
        _ if figures.len() == 1 => write!(out, "{figures}e{}", point - 1),
        _ => write!(out, "{}.{}e{}", &figures[..1], &figures[1..], point - 1),
    };
}

/// A decimal is stored in groups of nine digits, counted outwards from its point.
pub fn decimal_bytes(digits: u8) -> usize {
    usize::from(digits / 9 * 4 + [0, 1, 1, 2, 2, 3, 3, 4, 4][usize::from(digits % 9)])
}

pub fn decimal(out: &mut Vec<u8>, mut stored: &[u8], precision: u8, scale: u8) -> Result<()> {
    let is_negative = stored.first().is_some_and(|&first| first < 0x80);
    let mut sign_bit = 0x80;
    let mut group = |out: &mut Vec<u8>, count: u8| -> Result<()> {
        let mut number = 0;
        for &byte in stored.bytes(decimal_bytes(count))? {
            let byte = byte ^ std::mem::take(&mut sign_bit);
            number = number << 8 | u64::from(if is_negative { !byte } else { byte });
        }
        if count > 0 {
            digits(out, number, count.into());
        }
        Ok(())
    };
    let nines = |count: u8| std::iter::repeat_n(9, usize::from(count / 9));
    out.extend(is_negative.then_some(b'-'));
    let (start, whole) = (out.len(), precision.saturating_sub(scale));
    out.push(b'0');
    [whole % 9].into_iter().chain(nines(whole)).try_for_each(|count| group(out, count))?;
    let zeros = out[start..out.len() - 1].iter().take_while(|&&digit| digit == b'0').count();
    out.drain(start..start + zeros);
    out.extend((scale > 0).then_some(b'.'));
    nines(scale).chain([scale % 9]).try_for_each(|count| group(out, count))
}

/// In microseconds. Each byte of a fraction holds two digits.
fn fraction_unit(digits: u8) -> u64 {
    100u64.pow(3 - u32::from(digits.min(6).div_ceil(2)))
}

/// As MySQL has it in memory: whole seconds in their bit fields, above 24 bits of microseconds, with one sign for both.
fn packed(mut stored: &[u8], whole_bytes: usize, digits: u8) -> Result<i64> {
    let (bytes, fraction_bits) = (stored.len(), 8 * stored.len().saturating_sub(whole_bytes));
    let signed = (stored.big(bytes)? as i128) - (1 << (8 * bytes - 1));
    let size = signed.unsigned_abs() as u64;
    let micros = (size & ((1 << fraction_bits) - 1)) * fraction_unit(digits);
    Ok(((size >> fraction_bits << 24) + micros) as i64 * signed.signum() as i64)
}

pub fn time(out: &mut Vec<u8>, packed: i64, digits: u8) {
    out.extend((packed < 0).then_some(b'-'));
    let size = packed.unsigned_abs();
    Clock { hour: size >> 36 & 0x3FF, ..Clock::of_packed(size) }.print_time(out, digits);
}

#[derive(Default)]
pub struct Clock {
    year: u64,
    month: u64,
    day: u64,
    hour: u64,
    minute: u64,
    second: u64,
    micros: u64,
}

impl Clock {
    pub fn of_packed(packed: u64) -> Self {
        let (whole, micros) = (packed >> 24, packed & 0xFF_FFFF);
        let (months, day) = (whole >> 22, whole >> 17 & 31);
        let (hour, minute, second) = (whole >> 12 & 31, whole >> 6 & 63, whole & 63);
        Self { year: months / 13, month: months % 13, day, hour, minute, second, micros }
    }

    /// Second 0 stands for the zero date.
    fn of_unix(seconds: u64, micros: u64) -> Self {
        let Some(it) = time::UtcDateTime::from_unix_timestamp(seconds as i64).ok().filter(|_| seconds > 0)
        else {
            return Self::default();
        };
        let (year, month, day) = (it.year() as u64, it.month() as u64, it.day().into());
        let (hour, minute, second) = (it.hour().into(), it.minute().into(), it.second().into());
        Self { year, month, day, hour, minute, second, micros }
    }

    pub fn print(&self, out: &mut Vec<u8>, fraction: u8) {
        self.print_date(out);
        out.push(b' ');
        self.print_time(out, fraction);
    }

    pub fn print_date(&self, out: &mut Vec<u8>) {
        digits(out, self.year, 4);
        for part in [self.month, self.day] {
            out.push(b'-');
            digits(out, part, 2);
        }
    }

    fn print_time(&self, out: &mut Vec<u8>, fraction: u8) {
        digits(out, self.hour, 2);
        for part in [self.minute, self.second] {
            out.push(b':');
            digits(out, part, 2);
        }
        if fraction > 0 {
            out.push(b'.');
            digits(out, self.micros / 10u64.pow(6 - u32::from(fraction.min(6))), fraction.into());
        }
    }
}
