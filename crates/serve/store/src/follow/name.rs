//! A followed bucket's name. A node holds half a million, and most are one of a few prefixes and a UUID.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use bucketsync_model::codec::{UUID_LEN, Uuid, parse_uuid, uuid_text};
use hashbrown::HashTable;
use parking_lot::RwLock;

use crate::key::hash_name;

const OPEN: &str = "[\"";
const CLOSE: &str = "\"]";

#[derive(Debug)]
pub(crate) enum FollowedName {
    Text(Box<str>),
    /// What comes before the UUID is shared, behind a thin pointer.
    Uuid(Arc<Box<str>>, Uuid),
}

/// A name's prefix and its parameter, if it ends with a string of a UUID's length.
fn split(name: &str) -> Option<(&str, &str)> {
    let rest = name.strip_suffix(CLOSE)?;
    let (start, uuid) = rest.split_at_checked(rest.len().checked_sub(UUID_LEN)?)?;
    Some((start.strip_suffix(OPEN)?, uuid))
}

impl FollowedName {
    pub fn text(&self) -> Cow<'_, str> {
        match self {
            Self::Text(name) => Cow::Borrowed(name),
            Self::Uuid(prefix, uuid) => {
                let mut name = String::with_capacity(self.len());
                name.extend([prefix, OPEN, uuid.hyphenated().encode_lower(&mut [0; UUID_LEN]), CLOSE]);
                Cow::Owned(name)
            }
        }
    }

    /// What comes before its parameters.
    pub fn definition(&self) -> &str {
        let name: &str = match self {
            Self::Text(name) => name,
            Self::Uuid(prefix, _) => prefix,
        };
        name.split_once('[').map_or(name, |(definition, _)| definition)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Text(name) => name.len(),
            Self::Uuid(prefix, _) => prefix.len() + OPEN.len() + UUID_LEN + CLOSE.len(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        if let Self::Text(name) = self { name.len().next_multiple_of(16) } else { 0 }
    }

    pub fn compare(&self, name: &str) -> Ordering {
        let (prefix, uuid) = match self {
            Self::Text(own) => return (**own).cmp(name),
            Self::Uuid(prefix, uuid) => (prefix, uuid_text(*uuid)),
        };
        let mut rest = name.as_bytes();
        let differences = [prefix.as_bytes(), OPEN.as_bytes(), &uuid, CLOSE.as_bytes()]
            .into_iter()
            .map(|part| part.cmp(rest.split_off(..part.len().min(rest.len())).expect("it is that long")));
        differences.fold(Ordering::Equal, Ordering::then).then(0.cmp(&rest.len()))
    }

    pub fn is(&self, name: &str) -> bool {
        match self {
            Self::Text(own) => **own == *name,
            Self::Uuid(prefix, uuid) => split(name)
                .is_some_and(|(start, text)| *start == ***prefix && text.as_bytes() == uuid_text(*uuid)),
        }
    }
}

/// The prefixes that names share.
#[derive(Default)]
pub(crate) struct SharedPrefixes(RwLock<HashTable<Arc<Box<str>>>>);

impl SharedPrefixes {
    pub fn name(&self, name: &str) -> FollowedName {
        // With a bracket, the prefix would hold some of the parameters, and so be this bucket's alone.
        let parts = split(name).filter(|(prefix, _)| !prefix.contains('['));
        match parts.and_then(|(prefix, uuid)| Some((prefix, parse_uuid(uuid.as_bytes())?))) {
            Some((prefix, uuid)) => FollowedName::Uuid(self.share(prefix), uuid),
            None => FollowedName::Text(name.into()),
        }
    }

    fn share(&self, prefix: &str) -> Arc<Box<str>> {
        let (hash, is_same) = (hash_name(prefix), |known: &Arc<Box<str>>| ***known == *prefix);
        if let Some(known) = self.0.read().find(hash, is_same) {
            return known.clone();
        }
        let mut all = self.0.write();
        if all.len() == all.capacity() {
            all.retain(|known| Arc::strong_count(known) > 1);
        }
        all.entry(hash, is_same, |known| hash_name(known))
            .or_insert_with(|| Arc::new(prefix.into()))
            .get()
            .clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UUID: &str = "ed2327ee-23f3-49ac-b57c-573dbf6baaa8";

    #[test]
    fn every_name_comes_back_as_it_was_and_is_no_other() {
        let packed = [format!(r#"order#1["{UUID}"]"#), format!(r#"é#2["{UUID}"]"#), format!(r#"["{UUID}"]"#)];
        let others = [
            format!(r#"order#1["{}"]"#, UUID.to_uppercase()),
            format!(r#"order#1["{}"]"#, UUID.replace('-', "0")),
            format!(r#"order#1["ann","{UUID}"]"#),
            format!(r#"order#1["a\"["{UUID}"]"#),
            format!(r#"order#1["{}a"]"#, "é".repeat(18)),
            "order#1[]".into(),
        ];
        let (prefixes, all) = (SharedPrefixes::default(), || packed.iter().chain(&others));
        for text in all() {
            let name = prefixes.name(text);
            assert_eq!((&*name.text(), name.len()), (&**text, text.len()));
            assert_eq!(name.heap_bytes() == 0, packed.contains(text), "{text}");
            let near = (0..=text.len())
                .filter_map(|len| text.get(..len))
                .flat_map(|start| [start.into(), format!("{start}~")]);
            assert!(
                all().cloned().chain(near).all(|other| name.compare(&other) == text.cmp(&other)),
                "{text}"
            );
            assert!(all().all(|other| name.is(other) == (other == text)), "{text}");
        }
    }

    #[test]
    fn prefixes_that_no_name_has_any_more_are_forgotten() {
        let prefixes = SharedPrefixes::default();
        let name = |number| prefixes.name(&format!(r#"order#{number}["{UUID}"]"#));
        let _kept = name(0);
        (1..1000).for_each(|number| drop(name(number)));
        assert!(prefixes.0.read().len() < 20);
        assert!(matches!(name(0), FollowedName::Uuid(prefix, _) if Arc::strong_count(&prefix) == 3));
    }
}
