//! The objects that a value of `regclass` or its like may name.
//!
//! Such a value is stored as an OID and printed as a name, so DDL on the object changes it with nothing streamed.
//!
//! Indexes, TOAST tables and temporary objects are *transient*: routine work replaces them, and few rows name one. So they
//! are watched only for a table that has been seen to name one.

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Type};

/// Every object of one kind, as a column's description has it. Only a digest is stored, since there may be very many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedObjects {
    pub digest: ObjectsDigest,
    /// Whether the digest covers the transient ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_transient: bool,
    /// The column's type with [`Type::ObjectName`] wherever it has this kind, and the objects themselves.
    #[serde(skip)]
    listed: Option<(Type, Arc<ObjectList>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectsDigest {
    /// An object with a higher OID is a new one.
    pub highest: ObjectId,
    /// Changes when an object is renamed, moved or dropped.
    pub names: u64,
    /// Changes also when one gets its name back, and with some harmless DDL.
    pub versions: u64,
}

/// One object, with opaque hashes of its name and of the catalog's rows that make up that name.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub struct NamedObject {
    pub oid: ObjectId,
    pub name: String,
    pub name_hash: i64,
    pub version: i64,
    pub is_transient: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct ObjectList {
    objects: Vec<NamedObject>,
    /// The place of the last object that is printed so. Overloads share a name.
    by_name: HashMap<String, usize>,
    /// Whether a value is an `aclitem`, which names two roles.
    is_for_grants: bool,
}

impl ObjectList {
    pub fn new(mut objects: Vec<NamedObject>, is_for_grants: bool) -> Self {
        objects.sort_by_key(|it| it.oid);
        let by_name = objects.iter().enumerate().map(|(place, it)| (it.name.clone(), place)).collect();
        Self { objects, by_name, is_for_grants }
    }

    pub fn digest(&self, with_transient: bool) -> ObjectsDigest {
        self.digest_up_to(ObjectId::MAX, with_transient)
    }

    fn digest_up_to(&self, highest: ObjectId, with_transient: bool) -> ObjectsDigest {
        let objects = self.objects.iter().take_while(|it| it.oid <= highest);
        let objects = objects.filter(|it| with_transient || !it.is_transient);
        objects.fold(ObjectsDigest::default(), |sum, it| ObjectsDigest {
            highest: it.oid,
            names: sum.names.wrapping_add_signed(it.name_hash),
            versions: sum.versions.wrapping_add_signed(it.version),
        })
    }

    /// Whether `accepts` holds for each object that a value names. It is given `None` for one that is not listed.
    fn all_named(&self, value: &str, accepts: &impl Fn(Option<&NamedObject>) -> bool) -> bool {
        // No object is printed as `-`, and one that is gone as its number.
        let passes = |name: &str| match self.by_name.get(name) {
            Some(&place) => accepts(Some(&self.objects[place])),
            None => name == "-" || name.bytes().all(|it| it.is_ascii_digit()) || accepts(None),
        };
        if self.is_for_grants { roles_of(value).iter().all(|it| passes(it)) } else { passes(value) }
    }
}

impl NamedObjects {
    pub fn new(shape: Type, list: Arc<ObjectList>) -> Self {
        Self { digest: list.digest(false), has_transient: false, listed: Some((shape, list)) }
    }

    pub fn include_transient(&mut self) {
        if let Some((_, list)) = &self.listed {
            (self.digest, self.has_transient) = (list.digest(true), true);
        }
    }

    /// The present digest of only those objects that `earlier` covered. `None` for a description that was stored,
    /// or if only one of the two has the transient objects.
    pub fn digest_like(&self, earlier: &Self) -> Option<ObjectsDigest> {
        let (_, list) = self.listed.as_ref().filter(|_| self.has_transient == earlier.has_transient)?;
        Some(list.digest_up_to(earlier.digest.highest, self.has_transient))
    }

    /// Whether each name in a value of the column is that of a watched object whose OID is at most `highest`.
    pub fn confirms(&self, text: &str, highest: ObjectId) -> bool {
        self.all_named(text, |it| it.is_some_and(|it| it.oid <= highest && self.watches(it))) == Some(true)
    }

    /// Whether a value of the column names an object that is listed, and not watched.
    pub fn names_unwatched(&self, text: &str) -> bool {
        self.all_named(text, |it| it.is_none_or(|it| self.watches(it))) == Some(false)
    }

    fn watches(&self, object: &NamedObject) -> bool {
        self.has_transient || !object.is_transient
    }

    fn all_named(&self, text: &str, accepts: impl Fn(Option<&NamedObject>) -> bool) -> Option<bool> {
        let (shape, list) = self.listed.as_ref()?;
        Some(shape.all_scalars(text, &|ty, value| *ty != Type::ObjectName || list.all_named(value, &accepts)))
    }
}

/// The two roles of `grantee=privileges/grantor`. The first is empty for `PUBLIC`.
fn roles_of(grant: &str) -> [String; 2] {
    let mut parts = [const { String::new() }; 3];
    let (mut part, mut is_quoted) = (0, false);
    let mut characters = grant.chars().peekable();
    while let Some(next) = characters.next() {
        match next {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => parts[part].push('"'),
            '"' => is_quoted = !is_quoted,
            '=' if !is_quoted => part = 1,
            '/' if !is_quoted => part = 2,
            _ => parts[part].push(next),
        }
    }
    let [grantee, _, grantor] = parts;
    [grantee, grantor]
}
