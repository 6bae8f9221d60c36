//! Geometry as JSON: a point is `{"x":1.0,"y":2.5}`, and every other shape is an array of its parts.

use crate::wire::Take;
use crate::{Error, Result};

/// Of collections within collections.
const MAX_DEPTH: usize = 100;

/// `stored` is a spatial reference's id, and then well-known binary. MySQL always stores that with the lowest byte first.
pub fn to_json(stored: &[u8]) -> Option<String> {
    let mut out = String::new();
    shape(&mut out, &mut stored.get(4..)?, 0).ok().map(|()| out)
}

fn shape(out: &mut String, input: &mut &[u8], depth: usize) -> Result<()> {
    let (_byte_order, kind) = (input.little(1)?, input.little(4)?);
    match kind {
        1 => point(out, input),
        2 => list(out, input, point),
        3 => list(out, input, |out, input| list(out, input, point)),
        4..=7 if depth < MAX_DEPTH => list(out, input, |out, input| shape(out, input, depth + 1)),
        _ => Err(Error::protocol("unknown geometry")),
    }
}

fn point(out: &mut String, input: &mut &[u8]) -> Result<()> {
    for name in [r#"{"x":"#, r#","y":"#] {
        out.push_str(name);
        out.push_str(&serde_json::Value::from(f64::from_bits(input.little(8)?)).to_string());
    }
    out.push('}');
    Ok(())
}

fn list(
    out: &mut String,
    input: &mut &[u8],
    item: impl Fn(&mut String, &mut &[u8]) -> Result<()>,
) -> Result<()> {
    out.push('[');
    for index in 0..input.little(4)? {
        out.extend((index > 0).then_some(','));
        item(out, input)?;
    }
    out.push(']');
    Ok(())
}
