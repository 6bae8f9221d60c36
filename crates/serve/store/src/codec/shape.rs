//! The text that the rows of one query have in common.

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};

/// A row with more values is stored as it is. Postgres allows 1,600 columns, and each may count twice.
const MAX_VALUES: usize = 4096;

#[derive(Debug, PartialEq, Eq)]
pub struct Shape {
    pub object_type: Box<[u8]>,
    /// The text before each value, and after the last: `{"id":`, `,"name":` and `}`.
    pub literals: Vec<Literal>,
}

/// A literal of up to this length is written with one copy of a fixed size.
pub const SHORT_LITERAL: usize = 32;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Literal {
    text: Box<[u8]>,
    /// Its start, padded with zeros.
    pub padded: [u8; SHORT_LITERAL],
}

impl From<&[u8]> for Literal {
    fn from(text: &[u8]) -> Self {
        Self { text: text.into(), padded: std::array::from_fn(|at| text.get(at).copied().unwrap_or(0)) }
    }
}

impl std::ops::Deref for Literal {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.text
    }
}

impl Shape {
    /// `None` unless `data` is a flat JSON object or array, or empty. Column names after the first `named` count as values.
    pub fn of(object_type: &[u8], data: &[u8], named: usize) -> Option<Self> {
        let (mut literals, mut start, mut at) = (Vec::new(), 0, 0);
        let is_object = data.first() == Some(&b'{');
        if !is_object && data.first().is_some_and(|first| *first != b'[') {
            return None;
        }
        while at + 2 < data.len() {
            at += 1;
            if is_object && literals.len() < named {
                at += value_len(data.get(at..)?)? + 1;
            }
            literals.push(data.get(start..at)?.into());
            at += value_len(&data[at..])?;
            start = at;
        }
        literals.push(data[start..].into());
        // The last literal holds no value, or the dictionary would keep it after its row is deleted.
        let is_flat = data.len() - start <= 2 && literals.len() <= MAX_VALUES;
        is_flat.then(|| Self { object_type: object_type.into(), literals })
    }

    /// Stands in the dictionary's file where a number is free. No table has this name, which is not UTF-8.
    pub fn of_no_row() -> Self {
        Self { object_type: [0xff].into(), literals: vec![Literal::default()] }
    }

    /// Whether its last columns' names are values, so that it fits any row with as many.
    pub fn is_open(&self) -> bool {
        matches!(&self.literals[..], [.., before_last, _] if **before_last == *b":")
    }

    /// How many leading columns the two have in common.
    pub fn shared_columns(&self, other: &Self) -> usize {
        self.literals.iter().zip(&other.literals).take_while(|(own, other)| own == other).count()
    }

    /// Visits the values of `data`. Returns false, perhaps after some visits, if it has another shape.
    pub fn split<'a>(&self, mut data: &'a [u8], mut visit: impl FnMut(&'a [u8])) -> bool {
        let (last, before_values) = self.literals.split_last().expect("a shape has a literal");
        for literal in before_values {
            let Some(rest) = strip_literal(data, literal) else { return false };
            let Some(len) = value_len(rest) else { return false };
            visit(&rest[..len]);
            data = &rest[len..];
        }
        *data == **last
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_bytes(out, &self.object_type);
        put_varint(out, self.literals.len() as u64 - 1);
        self.literals.iter().for_each(|literal| put_bytes(out, literal));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let object_type = reader.bytes()?.into();
        let literals = (0..=reader.varint32()?).map(|_| reader.bytes().map(Literal::from));
        Ok(Self { object_type, literals: literals.collect::<Result<_, _>>()? })
    }
}

/// As `strip_prefix`. Most literals are two overlapping words, and comparing those costs less than a call.
#[inline(always)]
fn strip_literal<'a>(data: &'a [u8], literal: &[u8]) -> Option<&'a [u8]> {
    fn ends<const N: usize>(text: &[u8]) -> Option<([u8; N], [u8; N])> {
        Some((*text.first_chunk()?, *text.last_chunk()?))
    }
    let (start, rest) = data.split_at_checked(literal.len())?;
    let is_same = match literal.len() {
        4..8 => ends::<4>(start) == ends(literal),
        8..16 => ends::<8>(start) == ends(literal),
        16..32 => ends::<16>(start) == ends(literal),
        _ => start == literal,
    };
    is_same.then_some(rest)
}

/// Where the first of these bytes is. It reads a word at a time, and has none of the cost that `memchr` has for each call.
#[inline(always)]
fn find_any<const N: usize>(wanted: [u8; N], text: &[u8]) -> Option<usize> {
    let (words, rest) = text.as_chunks();
    for (nth, word) in words.iter().enumerate() {
        if let Some(at) = find_in_word(wanted, word) {
            return Some(8 * nth + at);
        }
    }
    rest.iter().position(|byte| wanted.iter().any(|each| each == byte)).map(|at| 8 * words.len() + at)
}

#[inline(always)]
pub(super) fn find_in_word<const N: usize>(wanted: [u8; N], word: &[u8; 8]) -> Option<usize> {
    const BYTES: u64 = u64::MAX / 0xff;
    // A borrow can flag a wrong byte, but only after a right one.
    let found = wanted.iter().fold(0, |found, byte| {
        let difference = u64::from_le_bytes(*word) ^ (BYTES * u64::from(*byte));
        found | difference.wrapping_sub(BYTES) & !difference & BYTES << 7
    });
    (found != 0).then(|| found.trailing_zeros() as usize / 8)
}

/// The length of the JSON string, number or keyword at the start of `text`.
#[inline(always)]
fn value_len(text: &[u8]) -> Option<usize> {
    match text.first()? {
        b'"' => {
            let mut at = 1;
            loop {
                at += memchr::memchr2(b'"', b'\\', text.get(at..)?)?;
                if text[at] == b'"' {
                    return Some(at + 1);
                }
                at += 2;
            }
        }
        b'{' | b'[' => None,
        _ => find_any(*b",}]", text),
    }
}
