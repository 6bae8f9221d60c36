//! The part of the leader's dictionary that one log entry's rows use.
//!
//! It holds no other symbol, so it brings no text to a store that its rows do not, whatever the leader has yet to erase.

use std::sync::Arc;

use bucketsync_model::codec::{Malformed, Reader, put_varint};

use super::dictionary::{Dictionary, Entry, MAX_SHAPES, Usage};

/// Entries with their numbers, in order.
#[derive(Debug)]
pub struct Excerpt(Vec<(usize, Entry)>);

impl Excerpt {
    pub fn encode(dictionary: &Dictionary, usage: &Usage, out: &mut Vec<u8>) {
        let mut used: Vec<_> = usage.0.iter().collect();
        used.sort_unstable_by_key(|(number, _)| **number);
        for (&number, codes) in used {
            let Entry { shape, symbols } = dictionary.get(number as usize).expect("a row was packed with it");
            put_varint(out, number.into());
            Entry { shape: shape.clone(), symbols: symbols.only(codes).into() }.encode(out);
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut entries) = (Reader(bytes), Vec::new());
        while !reader.is_empty() {
            let number = reader.varint32()? as usize;
            if number >= MAX_SHAPES || entries.last().is_some_and(|(last, _)| *last >= number) {
                return Err(Malformed("a shape's number is out of order"));
            }
            entries.push((number, Entry::decode(&mut reader)?));
        }
        Ok(Self(entries))
    }

    /// Makes `dictionary` read its rows too, unless a number or a code has another meaning there. Returns whether it does.
    pub fn add_to(&self, dictionary: &mut Arc<Dictionary>) -> bool {
        if !self.0.iter().all(|(number, new)| dictionary.get(*number).is_none_or(|old| old.agrees_with(new)))
        {
            return false;
        }
        for (number, new) in &self.0 {
            if dictionary.get(*number).is_some_and(|old| old.symbols.covers(&new.symbols)) {
                continue;
            }
            let entries = &mut Arc::make_mut(dictionary).0;
            entries.resize(entries.len().max(number + 1), None);
            let entry = entries[*number].get_or_insert_with(|| new.clone());
            entry.symbols = entry.symbols.filled_from(&new.symbols).into();
        }
        true
    }

    pub fn to_dictionary(&self) -> Arc<Dictionary> {
        let mut dictionary = Arc::default();
        self.add_to(&mut dictionary);
        dictionary
    }
}

/// For each number in another dictionary, that of the entry in ours which covers it.
pub struct Renumbering(pub(super) Vec<Option<u32>>);

impl Renumbering {
    /// Appends a row that was packed with the other dictionary. Returns false, and appends nothing, if ours lacks its shape.
    #[inline]
    pub fn copy(&self, packed: &[u8], out: &mut Vec<u8>) -> bool {
        let mut reader = Reader(packed);
        let number = reader.varint32().ok().and_then(|number| *self.0.get(number.checked_sub(1)? as usize)?);
        let Some(number) = number else { return false };
        put_varint(out, u64::from(number) + 1);
        out.extend_from_slice(reader.0);
        true
    }
}
