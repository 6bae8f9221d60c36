//! The objects that a value of `regclass` or its like may name.
//!
//! Such a value is stored as an OID and printed as a name, so DDL on the object changes it with nothing streamed.

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Type};

/// Every object of one kind, as a column's description has it. Only a digest is stored, since there may be very many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedObjects {
    pub digest: ObjectsDigest,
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
}

#[derive(Debug, PartialEq, Eq)]
pub struct ObjectList {
    objects: Vec<NamedObject>,
    /// The highest OID that is printed so. Overloads share a name.
    by_name: HashMap<String, ObjectId>,
    /// Whether a value is an `aclitem`, which names two roles.
    is_for_grants: bool,
}

impl ObjectList {
    pub fn new(mut objects: Vec<NamedObject>, is_for_grants: bool) -> Self {
        objects.sort_by_key(|it| it.oid);
        let by_name = objects.iter().map(|it| (it.name.clone(), it.oid)).collect();
        Self { objects, by_name, is_for_grants }
    }

    pub fn digest(&self) -> ObjectsDigest {
        self.digest_up_to(ObjectId::MAX)
    }

    fn digest_up_to(&self, highest: ObjectId) -> ObjectsDigest {
        let objects = self.objects.iter().take_while(|it| it.oid <= highest);
        objects.fold(ObjectsDigest::default(), |sum, it| ObjectsDigest {
            highest: it.oid,
            names: sum.names.wrapping_add_signed(it.name_hash),
            versions: sum.versions.wrapping_add_signed(it.version),
        })
    }

    fn confirms(&self, value: &str, highest: ObjectId) -> bool {
        // No object is printed as `-`, and one that is gone as its number.
        let confirms = |name: &str| match self.by_name.get(name) {
            Some(&oid) => oid <= highest,
            None => name == "-" || name.bytes().all(|it| it.is_ascii_digit()),
        };
        if self.is_for_grants { roles_of(value).iter().all(|it| confirms(it)) } else { confirms(value) }
    }
}

impl NamedObjects {
    pub fn new(shape: Type, list: Arc<ObjectList>) -> Self {
        Self { digest: list.digest(), listed: Some((shape, list)) }
    }

    /// The present digest of only those objects that `earlier` covered. `None` for a description that was stored.
    pub fn digest_like(&self, earlier: &Self) -> Option<ObjectsDigest> {
        self.listed.as_ref().map(|(_, list)| list.digest_up_to(earlier.digest.highest))
    }

    /// Whether each name in a value of the column is that of an object whose OID is at most `highest`.
    pub fn confirms(&self, text: &str, highest: ObjectId) -> bool {
        self.listed.as_ref().is_some_and(|(shape, list)| {
            shape.all_scalars(text, &|ty, value| *ty != Type::ObjectName || list.confirms(value, highest))
        })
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
