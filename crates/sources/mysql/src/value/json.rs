//! Prints MySQL's binary JSON, byte for byte as the server prints it.

use std::io::Write;

use base64::Engine;

use super::print::{self, Clock};
use crate::wire::Take;
use crate::{Error, Result};

/// MySQL refuses a document that is nested deeper than 100.
const MAX_DEPTH: usize = 128;

pub fn print(out: &mut Vec<u8>, binary: &[u8]) -> Result<()> {
    match binary.split_first() {
        Some((&tag, body)) => value(out, tag, body, 0),
        // A column that is NOT NULL was given no value.
        None => value(out, 4, &[0], 0),
    }
}

fn value(out: &mut Vec<u8>, tag: u8, mut body: &[u8], depth: usize) -> Result<()> {
    match tag {
        0..=3 if depth < MAX_DEPTH => return container(out, tag, body, depth),
        4 => out.extend_from_slice(match body.little(1)? {
            0 => b"null",
            1 => b"true",
            _ => b"false",
        }),
        5..=10 => {
            let width = 2 << ((tag - 5) / 2);
            print::integer(out, body.bytes(width)?, tag.is_multiple_of(2));
        }
        11 => {
            let start = out.len();
            print::double(out, f64::from_bits(body.little(8)?));
            if !out[start..].iter().any(|byte| b".e".contains(byte)) {
                out.extend_from_slice(b".0");
            }
        }
        12 => string(out, counted(&mut body)?),
        15 => return opaque(out, body.little(1)? as u8, counted(&mut body)?),
        _ => return Err(Error::protocol(format!("a JSON value has the unknown type {tag}, or is too deep"))),
    }
    Ok(())
}

/// Its keys and values are found by their offsets, since an update in place leaves holes.
fn container(out: &mut Vec<u8>, tag: u8, body: &[u8], depth: usize) -> Result<()> {
    let (is_object, width) = (tag < 2, if tag.is_multiple_of(2) { 2 } else { 4 });
    let at = |offset| body.get(offset as usize..).ok_or_else(|| Error::protocol("JSON ends too early"));
    let mut entries = body;
    let (count, _size) = (entries.little(width)? as usize, entries.little(width)?);
    let mut keys = entries.bytes(if is_object { count * (width + 2) } else { 0 })?;
    out.push(if is_object { b'{' } else { b'[' });
    for index in 0..count {
        if index > 0 {
            out.extend_from_slice(b", ");
        }
        if is_object {
            string(out, at(keys.little(width)?)?.bytes(keys.little(2)? as usize)?);
            out.extend_from_slice(b": ");
        }
        let (tag, mut entry) = (entries.little(1)? as u8, entries.bytes(width)?);
        let is_inline = matches!(tag, 4..=6) || matches!(tag, 7 | 8) && width == 4;
        value(out, tag, if is_inline { entry } else { at(entry.little(width)?)? }, depth + 1)?;
    }
    out.push(if is_object { b'}' } else { b']' });
    Ok(())
}

fn counted<'a>(body: &mut &'a [u8]) -> Result<&'a [u8]> {
    let mut length = 0;
    for shift in (0..35).step_by(7) {
        let byte = body.little(1)?;
        length |= (byte & 0x7F) << shift;
        if byte < 0x80 {
            break;
        }
    }
    body.bytes(length as usize)
}

fn string(out: &mut Vec<u8>, text: &[u8]) {
    out.push(b'"');
    for &byte in text {
        match byte {
            b'"' | b'\\' => out.extend_from_slice(&[b'\\', byte]),
            8..=10 | 12 | 13 => out.extend_from_slice(&[b'\\', b"btn_fr"[usize::from(byte) - 8]]),
            ..0x20 => _ = write!(out, "\\u{byte:04x}"),
            _ => out.push(byte),
        }
    }
    out.push(b'"');
}

/// A value of one of SQL's own types.
fn opaque(out: &mut Vec<u8>, sql_type: u8, mut bytes: &[u8]) -> Result<()> {
    use crate::column::code::*;
    if sql_type == DECIMAL {
        let (precision, scale) = (bytes.little(1)? as u8, bytes.little(1)? as u8);
        return print::decimal(out, bytes, precision, scale);
    }
    if sql_type == VAR_STRING {
        string(out, bytes);
        return Ok(());
    }
    out.push(b'"');
    match sql_type {
        DATE => Clock::of_packed(bytes.little(8)?).print_date(out),
        OLD_DATETIME | OLD_TIMESTAMP => Clock::of_packed(bytes.little(8)?).print(out, 6),
        OLD_TIME => print::time(out, bytes.little(8)? as i64, 6),
        _ => {
            _ = write!(out, "base64:type{sql_type}:");
            let encoded = base64::engine::general_purpose::STANDARD.encode(bytes);
            out.extend(encoded.as_bytes().chunks(76).collect::<Vec<_>>().join(&br"\n"[..]));
        }
    }
    out.push(b'"');
    Ok(())
}
