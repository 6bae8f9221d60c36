//! What the row index holds for a source row.
//!
//! A [`RowRecord`] lists the row's live ops, without their data. A row that belongs in no bucket and has no
//! large values has none. Large values are [`Kept`] under a key of their own, so that they enter the log again
//! only when they change.

use std::cmp::Ordering;
use std::fmt;

use bucketsync_model::codec::{
    Malformed, Reader, UUID_LEN, Uuid, parse_uuid, put_bytes, put_varint, uuid_text,
};
use bucketsync_model::{Digest, OpId, Replaced};
use smallvec::SmallVec;

use super::tenancy::{Tenancy, TenantId};

const HAS_KEPT: u8 = 1;
const HAS_COPIES: u8 = 2;
const IS_LEFT_OUT: u8 = 4;
const HAS_INPUTS: u8 = 8;
const MARKS_KEY: u8 = 16;
const HAS_MARKS: u8 = 32;
const HAS_TENANCY: u8 = 64;

const HAS_TYPE: u8 = 1;
const HAS_ID: u8 = 2;
const HAS_DISCRIMINATOR: u8 = 4;
const ID_IS_UUID: u8 = 8;
const PARAMETER_IS_UUID: u8 = 16;
const HIDES_KEY: u8 = 32;

/// What surrounds a UUID that is a whole id, and one that is a bucket's only parameter.
type Affixes = (&'static [u8], &'static [u8]);
const BARE: Affixes = (b"", b"");
const IN_ARRAY: Affixes = (b"[\"", b"\"]");

/// An id, or a bucket's parameters. A record stores a UUID as 16 bytes, which makes most records 40% smaller.
#[derive(Clone, Copy)]
pub enum Name<'a> {
    Borrowed(&'a str),
    Expanded { uuid: Uuid, text: [u8; UUID_LEN + 4], len: u8 },
}

impl<'a> Name<'a> {
    pub fn as_str(&self) -> &str {
        match self {
            Self::Borrowed(text) => text,
            Self::Expanded { .. } => str::from_utf8(self.as_bytes()).expect("a UUID is ASCII"),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Borrowed(text) => text.as_bytes(),
            Self::Expanded { text, len, .. } => &text[..usize::from(*len)],
        }
    }

    #[inline]
    fn uuid(&self, (prefix, suffix): Affixes) -> Option<Uuid> {
        if let Self::Expanded { uuid, len, .. } = *self {
            return (usize::from(len) == prefix.len() + UUID_LEN + suffix.len()).then_some(uuid);
        }
        let (before, rest) = self.as_bytes().split_at_checked(prefix.len())?;
        let (text, after) = rest.split_at_checked(UUID_LEN)?;
        parse_uuid(text).filter(|_| before.iter().eq(prefix) && after.iter().eq(suffix))
    }

    fn encode(&self, uuid: Option<Uuid>, out: &mut Vec<u8>) {
        match uuid {
            Some(uuid) => out.extend_from_slice(uuid.as_bytes()),
            None => put_bytes(out, self.as_bytes()),
        }
    }

    #[inline]
    fn decode(reader: &mut Reader<'a>, is_uuid: bool, (prefix, suffix): Affixes) -> Result<Self, Malformed> {
        if !is_uuid {
            return reader.str().map(Self::Borrowed);
        }
        let uuid = Uuid::from_slice(reader.take(16)?).expect("a UUID is 16 bytes");
        let (mut text, mut len) = ([0; UUID_LEN + 4], 0);
        for part in [prefix, &uuid_text(uuid), suffix] {
            text[len..len + part.len()].copy_from_slice(part);
            len += part.len();
        }
        Ok(Self::Expanded { uuid, text, len: len as u8 })
    }
}

impl Ord for Name<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        // An empty slice may point at no page, and `memcmp` then takes hundreds of cycles over nothing.
        match (self.as_bytes(), other.as_bytes()) {
            (ours, theirs) if ours.is_empty() || theirs.is_empty() => ours.len().cmp(&theirs.len()),
            (ours, theirs) => ours.cmp(theirs),
        }
    }
}

impl PartialOrd for Name<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Name<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Name<'_> {}

impl fmt::Display for Name<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.as_str())
    }
}

impl fmt::Debug for Name<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(out)
    }
}

/// Stands for one definition under one name prefix. Numbers are never reused.
pub type DefinitionId = u32;

/// Which of a row's outputs this is. Outputs are always sorted by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OutputKey<'a> {
    pub definition: DefinitionId,
    pub parameters: Name<'a>,
    /// `None` for the table's own name.
    pub object_type: Option<&'a str>,
    pub object_id: Name<'a>,
    pub discriminator: u32,
    /// Whether its subkey is made of the [concealed](bucketsync_row_index::Key::concealed) key.
    pub hides_key: bool,
}

/// The live PUT of one output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Live<'a> {
    pub place: OutputKey<'a>,
    pub put: Replaced,
    /// The PUT that brought the row into the bucket.
    pub born: OpId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowRecord<'a> {
    /// How many source rows have this identity. Above 1 only in a table with no key.
    pub copies: u32,
    /// Whether it is kept even if it has nothing else to say, to show that a presumed key is taken.
    pub marks_key: bool,
    /// The hash of the row's kept values, if it has any.
    pub kept: Option<u64>,
    /// For a row with large values, hashes of what its outputs were made from. Otherwise empty.
    pub inputs: &'a [u8],
    /// Its [`Marks`](super::marks::Marks), if it has drafts. Otherwise empty.
    pub marks: &'a [u8],
    /// Whether it is missing from a bucket in which it belongs.
    pub is_left_out: bool,
    /// Set if it holds the ops of a tenant's row. With no `copies`, its shard has deleted the row while the tenant was moving.
    pub tenancy: Option<Tenancy>,
    pub outputs: SmallVec<[Live<'a>; 2]>,
}

impl<'a> RowRecord<'a> {
    /// No bytes mean no record.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let mut reader = Reader(bytes);
        let flags = reader.u8()?;
        let mut record = Self {
            copies: if flags & HAS_COPIES != 0 { reader.varint32()? } else { 1 },
            kept: (flags & HAS_KEPT != 0).then(|| reader.u64()).transpose()?,
            inputs: if flags & HAS_INPUTS != 0 { reader.bytes()? } else { &[] },
            marks: if flags & HAS_MARKS != 0 { reader.bytes()? } else { &[] },
            tenancy: match flags & HAS_TENANCY != 0 {
                true => Some(Tenancy { tenant: TenantId(reader.u64()?), row: reader.u64()? }),
                false => None,
            },
            marks_key: flags & MARKS_KEY != 0,
            is_left_out: flags & IS_LEFT_OUT != 0,
            outputs: SmallVec::new(),
        };
        let mut object_id = Name::Borrowed("");
        while !reader.is_empty() {
            let flags = reader.u8()?;
            let definition = reader.varint32()?;
            let parameters = Name::decode(&mut reader, flags & PARAMETER_IS_UUID != 0, IN_ARRAY)?;
            let object_type = (flags & HAS_TYPE != 0).then(|| reader.str()).transpose()?;
            if flags & HAS_ID != 0 {
                object_id = Name::decode(&mut reader, flags & ID_IS_UUID != 0, BARE)?;
            }
            let discriminator = if flags & HAS_DISCRIMINATOR != 0 { reader.varint32()? } else { 0 };
            let (id, hides_key) = (reader.varint()?, flags & HIDES_KEY != 0);
            let born = id.checked_sub(reader.varint()?).ok_or(Malformed("a row was born before op 0"))?;
            record.outputs.push(Live {
                place: OutputKey { definition, parameters, object_type, object_id, discriminator, hides_key },
                put: Replaced { id: OpId(id), digest: Digest(reader.u64()?), size: reader.varint32()? },
                born: OpId(born),
            });
        }
        Ok(record)
    }

    /// Whether there is nothing to remember.
    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
            && self.kept.is_none()
            && !self.is_left_out
            && !self.marks_key
            && self.marks.is_empty()
    }

    /// A copy that can stand beside names which do not live as long.
    pub fn shortened(&self) -> RowRecord<'_> {
        let Self { copies, marks_key, kept, inputs, marks, is_left_out, tenancy, .. } = *self;
        let mut outputs = SmallVec::new();
        outputs.extend_from_slice(&self.outputs);
        RowRecord { copies, marks_key, kept, inputs, marks, is_left_out, tenancy, outputs }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        if self.is_empty() {
            return;
        }
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        out.push(
            flag(self.kept.is_some(), HAS_KEPT)
                | flag(self.copies != 1, HAS_COPIES)
                | flag(!self.inputs.is_empty(), HAS_INPUTS)
                | flag(!self.marks.is_empty(), HAS_MARKS)
                | flag(self.tenancy.is_some(), HAS_TENANCY)
                | flag(self.marks_key, MARKS_KEY)
                | flag(self.is_left_out, IS_LEFT_OUT),
        );
        if self.copies != 1 {
            put_varint(out, self.copies.into());
        }
        if let Some(hash) = self.kept {
            out.extend_from_slice(&hash.to_le_bytes());
        }
        for part in [self.inputs, self.marks].into_iter().filter(|it| !it.is_empty()) {
            put_bytes(out, part);
        }
        if let Some(Tenancy { tenant, row }) = self.tenancy {
            out.extend([tenant.0, row].map(u64::to_le_bytes).as_flattened());
        }
        let mut last_object_id = &Name::Borrowed("");
        for Live { place, put, born } in &self.outputs {
            let has_id = place.object_id != *last_object_id;
            let parameter_uuid = place.parameters.uuid(IN_ARRAY);
            let id_uuid = has_id.then(|| place.object_id.uuid(BARE)).flatten();
            out.push(
                flag(place.object_type.is_some(), HAS_TYPE)
                    | flag(has_id, HAS_ID)
                    | flag(place.discriminator != 0, HAS_DISCRIMINATOR)
                    | flag(place.hides_key, HIDES_KEY)
                    | flag(id_uuid.is_some(), ID_IS_UUID)
                    | flag(parameter_uuid.is_some(), PARAMETER_IS_UUID),
            );
            put_varint(out, place.definition.into());
            place.parameters.encode(parameter_uuid, out);
            if let Some(object_type) = place.object_type {
                put_bytes(out, object_type.as_bytes());
            }
            if has_id {
                place.object_id.encode(id_uuid, out);
                last_object_id = &place.object_id;
            }
            if place.discriminator != 0 {
                put_varint(out, place.discriminator.into());
            }
            put_varint(out, put.id.0);
            put_varint(out, put.id.0 - born.0);
            out.extend_from_slice(&put.digest.0.to_le_bytes());
            put_varint(out, put.size.into());
        }
    }
}

/// A value that Postgres may leave out of a later update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept<'a> {
    Text(&'a str),
    /// Too large to sync, or not printable.
    Oversized,
}

impl<'a> Kept<'a> {
    pub fn encode(self, column: &str, out: &mut Vec<u8>) {
        put_bytes(out, column.as_bytes());
        out.push((self != Self::Oversized).into());
        if let Self::Text(text) = self {
            put_bytes(out, text.as_bytes());
        }
    }

    pub fn find(bytes: &'a [u8], column: &str) -> Result<Option<Self>, Malformed> {
        let mut reader = Reader(bytes);
        while !reader.is_empty() {
            let (name, text) = Self::read(&mut reader)?;
            if name == column {
                let text =
                    text.map(str::from_utf8).transpose().map_err(|_| Malformed("text is not UTF-8"))?;
                return Ok(Some(text.map_or(Self::Oversized, Self::Text)));
            }
        }
        Ok(None)
    }

    /// Encodes again the values of the wanted columns.
    pub fn only(bytes: &'a [u8], is_wanted: impl Fn(&str) -> bool) -> Result<Vec<u8>, Malformed> {
        let (mut reader, mut wanted) = (Reader(bytes), Vec::new());
        while !reader.is_empty() {
            let start = reader.0;
            if is_wanted(Self::read(&mut reader)?.0) {
                wanted.extend_from_slice(&start[..start.len() - reader.0.len()]);
            }
        }
        Ok(wanted)
    }

    /// A column's name, and its text unless that is oversized.
    fn read(reader: &mut Reader<'a>) -> Result<(&'a str, Option<&'a [u8]>), Malformed> {
        Ok((reader.str()?, (reader.u8()? != 0).then(|| reader.bytes()).transpose()?))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const UUID: &str = "0b8f6c1e-52d4-4a7b-9c3e-7f10a2d95e68";
    /// UUIDs, and what only looks like one.
    const NAMES: &str = r#"[ab]?|(\[")?0[aA]8f6c1e-52d4-4a7b-9c3e-7f10a2d95e6[89g]("\]|",1\])?"#;

    #[test]
    fn a_record_that_spells_its_uuids_out_reads_as_the_shorter_one() {
        let mut spelt = vec![0, HAS_ID, 7];
        put_bytes(&mut spelt, format!("[\"{UUID}\"]").as_bytes());
        put_bytes(&mut spelt, UUID.as_bytes());
        spelt.extend([9, 2, 1, 2, 3, 4, 5, 6, 7, 8, 100]);
        let mut short = Vec::new();
        let record = RowRecord::decode(&spelt).unwrap();
        record.encode(&mut short);
        assert_eq!((spelt.len(), short.len()), (92, 46));
        assert_eq!(RowRecord::decode(&short).unwrap(), record);
        assert_eq!(RowRecord::decode(&short).unwrap().outputs[0].place.object_id.as_str(), UUID);
    }

    proptest! {
        #[test]
        fn a_record_reads_back(
            copies in 1..4u32,
            kept: Option<u64>,
            inputs: Vec<u8>,
            marks: Vec<u8>,
            is_left_out: bool,
            tenancy: Option<(u64, u64)>,
            outputs in prop::collection::vec((NAMES, NAMES, any::<Option<String>>(), 0..3u32, any::<u32>()), 1..5),
        ) {
            let outputs = outputs.iter().map(|(parameters, object_id, object_type, discriminator, number)| Live {
                place: OutputKey {
                    definition: *number,
                    parameters: Name::Borrowed(parameters),
                    object_type: object_type.as_deref(),
                    object_id: Name::Borrowed(object_id),
                    discriminator: *discriminator,
                    hides_key: number % 2 == 0,
                },
                put: Replaced { id: OpId(1 << 40), digest: Digest(u64::MAX), size: *number },
                born: OpId((*number).into()),
            });
            let mut bytes = Vec::new();
            let record = RowRecord { copies, marks_key: copies % 2 == 0, kept, inputs: &inputs, marks: &marks, is_left_out, tenancy: tenancy.map(|(tenant, row)| Tenancy { tenant: TenantId(tenant), row }), outputs: outputs.collect() };
            record.encode(&mut bytes);
            prop_assert_eq!(RowRecord::decode(&bytes), Ok(record));
        }
    }
}
