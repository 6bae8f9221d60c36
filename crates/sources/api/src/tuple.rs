//! A row, by copy or by stream, as the text of each field.
//!
//! The two layouts are those of Postgres's protocol, so that a [`Tuple`] can be a slice of the receive buffer. Its fields are found and checked only when they are read, so that
//! work falls to whichever thread evaluates the row and not to the one that reads the socket.

use bytes::{Buf, BufMut, Bytes};

use crate::{Error, Result};

/// One column of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field<'a> {
    Null,
    /// A large value that an update did not touch, and that the source therefore left out. Never in a copy.
    Unchanged,
    /// A [`RowDecoder`](crate::RowDecoder) gives it meaning.
    Text(&'a str),
    /// A value that is not valid UTF-8, or that the source cannot print.
    Unprintable,
}

/// Cloning is cheap, but a tuple keeps its whole receive buffer alive: copy out what has to last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuple {
    /// A 16-bit count, then that many fields.
    bytes: Bytes,
    layout: Layout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Layout {
    /// A query's `DataRow`: each field has a length, which is -1 for NULL.
    Query,
    /// The `TupleData` of pgoutput: each field has a tag, and only text has a length.
    Stream,
}

impl Tuple {
    /// Builds a tuple that owns its bytes.
    pub fn from_fields<'a>(fields: impl IntoIterator<Item = Field<'a>>) -> Self {
        let mut bytes = vec![0; 2];
        let mut count = 0u16;
        for field in fields {
            count += 1;
            match field {
                Field::Null => bytes.put_u8(b'n'),
                Field::Unchanged => bytes.put_u8(b'u'),
                Field::Unprintable => bytes.put_slice(b"t\0\0\0\x01\xff"),
                Field::Text(text) => {
                    bytes.put_u8(b't');
                    bytes.put_u32(text.len() as u32);
                    bytes.put_slice(text.as_bytes());
                }
            }
        }
        bytes[..2].copy_from_slice(&count.to_be_bytes());
        Self::streamed(bytes.into())
    }

    /// A row of a table [of documents](crate::Table::has_documents), whose two columns are the key and the document.
    pub fn with_document(key: &str, document: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(key.len() + document.len() + 8);
        bytes.put_slice(b"\0\x02t");
        bytes.put_u32(key.len() as u32);
        bytes.put_slice(key.as_bytes());
        bytes.put_u8(b'n');
        bytes.put_slice(document);
        Self::streamed(bytes.into())
    }

    pub fn queried(bytes: Bytes) -> Self {
        Self { bytes, layout: Layout::Query }
    }

    pub fn streamed(bytes: Bytes) -> Self {
        Self { bytes, layout: Layout::Stream }
    }

    /// Takes a streamed tuple off the front of `bytes`, for the one case in which something follows it.
    pub fn split_streamed(bytes: &mut Bytes) -> Result<Self> {
        let mut rest = &bytes[..];
        for _ in 0..rest.try_get_u16()? {
            take_field(&mut rest, Layout::Stream)?;
        }
        Ok(Self::streamed(bytes.split_to(bytes.len() - rest.len())))
    }

    /// The fields in column order. Malformed bytes yield one error, and then nothing.
    pub fn fields(&self) -> Fields<'_> {
        let mut rest = &self.bytes[..];
        // With no count there is one field, which fails for lack of bytes.
        let (left, rest) = rest.try_get_u16().map_or((1, &[][..]), |count| (count, rest));
        Fields { rest, text: simdutf8::basic::from_utf8(rest).unwrap_or_default(), left, layout: self.layout }
    }

    /// For scratch files: the form may change with any release.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push((self.layout == Layout::Stream).into());
        out.extend_from_slice(&self.bytes);
    }

    /// Reverses [`Self::encode`]. `None` if there are no bytes.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&is_streamed, bytes) = bytes.split_first()?;
        let layout = if is_streamed == 0 { Layout::Query } else { Layout::Stream };
        Some(Self { bytes: Bytes::copy_from_slice(bytes), layout })
    }

    /// The size on the wire, for bounding memory.
    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }
}

#[derive(Clone, Debug)]
pub struct Fields<'a> {
    rest: &'a [u8],
    /// All of the fields' bytes, if they are valid UTF-8 with their lengths between them. One check is quicker than one
    /// for each field.
    text: &'a str,
    left: u16,
    layout: Layout,
}

impl<'a> Fields<'a> {
    /// What follows the last field, once that has been read.
    pub fn document(&self) -> &'a [u8] {
        self.rest
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Result<Field<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        let field = take_field(&mut self.rest, self.layout).map(|raw| match raw {
            RawField::Null => Field::Null,
            RawField::Unchanged => Field::Unchanged,
            RawField::Text(bytes) => {
                let end = self.text.len().checked_sub(self.rest.len());
                let checked = end.and_then(|end| self.text.get(end.checked_sub(bytes.len())?..end));
                checked.or_else(|| str::from_utf8(bytes).ok()).map_or(Field::Unprintable, Field::Text)
            }
        });
        if field.is_err() {
            self.left = 0;
        }
        Some(field)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.left.into()))
    }
}

enum RawField<'a> {
    Null,
    Unchanged,
    Text(&'a [u8]),
}

#[inline]
fn take_field<'a>(rest: &mut &'a [u8], layout: Layout) -> Result<RawField<'a>> {
    if layout == Layout::Stream {
        match rest.try_get_u8()? {
            b'n' => return Ok(RawField::Null),
            b'u' => return Ok(RawField::Unchanged),
            b't' => {}
            tag => return Err(Error::protocol(format!("unknown field tag {tag:#04x}"))),
        }
    }
    match rest.try_get_u32()? {
        u32::MAX if layout == Layout::Query => Ok(RawField::Null),
        length => rest
            .split_off(..length as usize)
            .map(RawField::Text)
            .ok_or_else(|| Error::protocol("a value is longer than its row")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_text_only_if_it_is_valid_by_itself() {
        // A length of 195 is the first byte of `é`, so the first row is valid as a whole.
        let cut = [&[0xa9][..], &[b'a'; 194]].concat();
        let long = "é".repeat(100);
        for values in
            [vec![&cut[..], b"b"], vec![b"", long.as_bytes(), b"\xff", b""], vec!["é".as_bytes(), b"", b"c"]]
        {
            let mut bytes = (values.len() as u16).to_be_bytes().to_vec();
            for value in &values {
                bytes.put_u32(value.len() as u32);
                bytes.put_slice(value);
            }
            let expected =
                values.iter().map(|value| str::from_utf8(value).map_or(Field::Unprintable, Field::Text));
            assert!(Tuple::queried(bytes.into()).fields().map(Result::unwrap).eq(expected));
        }
    }
}
