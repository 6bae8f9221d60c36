//! Joins that ingest keeps, so that a row is filed under its parent's key, or under each user that it is shared with.
//!
//! A joined query's output starts with the row's own keys for parameters. Each [`Hop`] trades some of them for the results of a
//! *link*: a lookup that is keyed from the row's side.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Joins, Value};
use xxhash_rust::xxh3::xxh3_64;

use super::anti_joins::Classifier;
use super::seal::Seal;
use super::selection::Selection;
use super::{Definition, Plan};
use crate::expr::encode::{push_key, read_tuple};
use crate::expr::{Expr, json};
use crate::leaves::Field;

#[derive(Clone, Debug)]
pub struct Hop {
    /// A definition index.
    pub link: usize,
    /// A hash of the link's canonical form.
    pub(crate) contents: u64,
    /// Where each part of the link's key is among the parameters.
    pub(crate) key: Vec<usize>,
    /// Whether the link's last result is an array of a timed grant's slots, in each of which the row is filed.
    pub(crate) gives_slots: bool,
    /// That of the definition, if this is the last hop.
    pub(crate) seal: Option<Arc<Seal>>,
    /// Only for an anti-join. Those come after all other hops.
    pub(crate) classifier: Option<Classifier>,
}

/// What a lookup is to a join. `D` stands for a definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role<D = usize> {
    /// A link that has about one row under each key.
    Parent,
    /// The link of an anti-join, from a row to the denials that name it.
    Denial,
    /// A link from a row to those who share it. Ingest files each of its table's rows either here or in the `Direct` lookup.
    ///
    /// It `is_personal` if each request has one key of that lookup, and not one for each of the user's groups.
    Share { direct: D, is_personal: bool },
    /// The reverse of a `Share`, by which a user gets the bucket of one shared row. Where joins go on beyond the share, there are
    /// further ones that have those hops. Each has a row whenever the share's own `direct` does.
    Direct { share: D, is_personal: bool },
}

/// One of a definition's queries, as ingest needs it to place an output.
pub struct QueryPlan<'a> {
    /// The same in every definition that has the query.
    pub id: u64,
    /// As in [`SyncedQuery`](crate::SyncedQuery).
    pub order: usize,
    pub hops: &'a [Hop],
    pub group: Option<crate::GroupPlan>,
}

impl Plan {
    /// The value that each of the parameters of a query's buckets has.
    pub(crate) fn parameters_of<'p>(&'p self, query: &'p Selection) -> Vec<Computed<'p>> {
        self.parameters_before(query, query.hops.len())
    }

    /// The same, as the query's `nth` hop finds them.
    pub(crate) fn parameters_before<'p>(&'p self, query: &'p Selection, nth: usize) -> Vec<Computed<'p>> {
        query.hops[..nth].iter().fold(query.keys.iter().map(|it| (query, it)).collect(), |parameters, hop| {
            let link = &self.definitions[hop.link].selections[0];
            let added = match hop.is_anti_join() {
                // A test for NULL stands in for the class.
                true => Vec::from_iter(
                    hop.key.iter().take(hop.key.len() / 2 + 1).filter_map(|&at| parameters.get(at).copied()),
                ),
                false => link.results().iter().map(|it| (link, it)).collect(),
            };
            let kept = parameters.into_iter().enumerate().filter(|(at, _)| !hop.key.contains(at));
            kept.map(|(_, it)| it).chain(added).collect()
        })
    }
}

/// A key or a result, with the query or the link that computes it.
pub(crate) type Computed<'p> = (&'p Selection, &'p Expr<Field>);

impl Hop {
    /// The key to look up for a row that has these parameters so far.
    pub fn key(&self, parameters: &str) -> String {
        let parts = parts(parameters);
        let count = if self.is_anti_join() { self.key.len() / 2 } else { self.key.len() };
        array(self.key[..count].iter().filter_map(|&at| parts.get(at).copied()))
    }

    /// The parameters of each bucket that one result of the link leads to. There is none if that has a NULL.
    pub fn apply(&self, parameters: &str, result: &str) -> impl Iterator<Item = String> + use<> {
        let mut buckets = [None, None];
        match read_tuple(result).as_deref() {
            Ok([values @ .., slots]) if self.gives_slots => {
                for (bucket, slot) in buckets.iter_mut().zip(json::elements(slots).unwrap_or_default()) {
                    *bucket = self.replace_key(parameters, values.iter().chain([&slot]));
                }
            }
            Ok(values) => buckets[0] = self.replace_key(parameters, values.iter()),
            Err(_) => {}
        }
        buckets.into_iter().flatten()
    }

    fn replace_key<'v>(
        &self,
        parameters: &str,
        values: impl Iterator<Item = &'v Value<'v>>,
    ) -> Option<String> {
        let kept = parts(parameters).into_iter().enumerate().filter(|(at, _)| !self.key.contains(at));
        let mut text = array(kept.map(|(_, part)| part));
        text.pop();
        for value in values {
            if *value == Value::Null {
                return None;
            }
            text.push_str(if text.len() > 1 { "," } else { "" });
            push_key(&mut text, value);
        }
        text.push(']');
        Some(self.seal.as_ref().map(|it| it.apply(&text)).unwrap_or(text))
    }
}

/// A link's result as a key would have its values, with a comma after each.
pub fn as_key_parts(result: &str) -> String {
    let mut text = String::new();
    for value in &read_tuple(result).unwrap_or_default() {
        push_key(&mut text, value);
        text.push(',');
    }
    text
}

pub(crate) fn parts(parameters: &str) -> Vec<&str> {
    let mut parts = Vec::new();
    // Parameters are always an array.
    _ = json::children(parameters, |_, part| parts.push(part));
    parts
}

pub(crate) fn array<'a>(parts: impl Iterator<Item = &'a str>) -> String {
    // Enough for a UUID.
    let mut text = String::with_capacity(48) + "[";
    for (nth, part) in parts.enumerate() {
        text.extend([if nth > 0 { "," } else { "" }, part]);
    }
    text + "]"
}

impl Selection {
    /// As in [`Joins::ambiguous_keys`].
    pub(crate) fn key_name(&self) -> String {
        let keys = Vec::from_iter(self.keys.iter().map(ToString::to_string));
        format!("{}({})", self.table, keys.join(", "))
    }
}

impl<D> Role<D> {
    pub fn map<E>(self, map: impl FnOnce(D) -> E) -> Role<E> {
        match self {
            Self::Parent => Role::Parent,
            Self::Denial => Role::Denial,
            Self::Share { direct, is_personal } => Role::Share { direct: map(direct), is_personal },
            Self::Direct { share, is_personal } => Role::Direct { share: map(share), is_personal },
        }
    }
}

impl Definition {
    pub fn role(&self) -> Option<Role> {
        self.selections.first()?.role
    }

    /// In the order of [`Output::query`](crate::Output::query).
    pub fn query_plans(&self) -> impl Iterator<Item = QueryPlan<'_>> {
        self.selections.iter().map(|it| QueryPlan {
            id: xxh3_64(it.canonical().as_bytes()),
            order: it.order,
            hops: &it.hops,
            group: it.group_plan(),
        })
    }

    /// Whether a change to another table can move its rows.
    pub fn is_joined(&self) -> bool {
        self.selections.iter().any(|it| !it.hops.is_empty())
    }

    /// Whether it is the lookup of an anti-join's classes.
    pub fn is_listing(&self) -> bool {
        self.selections.iter().any(|it| it.hops.last().is_some_and(Hop::ends_listing))
    }

    /// The indexes of the definitions that decide its contents.
    pub fn links(&self) -> impl Iterator<Item = usize> {
        let counterpart = match self.role() {
            Some(Role::Share { direct: counterpart, .. } | Role::Direct { share: counterpart, .. }) => {
                Some(counterpart)
            }
            _ => None,
        };
        self.selections.iter().flat_map(|it| &it.hops).map(|hop| hop.link).chain(counterpart)
    }
}

impl Plan {
    /// Each part of the names, with the query or the link that works it out.
    pub(crate) fn origins<'p>(&'p self, query: &'p Selection) -> Vec<(&'p Selection, &'p Expr<Field>)> {
        let mut origins = Vec::from_iter(query.keys.iter().map(|key| (query, key)));
        for hop in &query.hops {
            let link = &self.definitions[hop.link].selections[0];
            let kept = origins.into_iter().enumerate().filter(|(at, _)| !hop.key.contains(at));
            let added = match hop.is_anti_join() {
                true => Vec::from_iter(link.keys.iter().chain(&link.keys[..1])),
                false => Vec::from_iter(link.results()),
            };
            origins = kept.map(|(_, it)| it).chain(added.into_iter().map(|it| (link, it))).collect();
        }
        origins
    }

    /// What to store with the config.
    pub fn joins(&self) -> Joins {
        let streams = self.streams.iter().filter(|(_, stream)| {
            stream.grants.iter().any(|grant| self.definitions[grant.definition].is_joined())
        });
        let links = self.definitions.iter().map(|definition| {
            let homes = self.tenants().filter(|_| definition.is_by_tenant()).map(|it| it.homes);
            let links = definition.links().chain(homes).map(|link| self.definitions[link].fingerprint);
            (definition.fingerprint, BTreeSet::from_iter(links))
        });
        Joins {
            streams: streams.map(|(name, _)| name.clone()).collect(),
            links: links.filter(|(_, links)| !links.is_empty()).collect(),
            ambiguous_keys: self.ambiguous_keys.clone(),
        }
    }

    /// Those whose buckets a stream gives out, some more than once.
    pub fn definitions_of(&self, stream: &str) -> impl Iterator<Item = &Definition> {
        let grants = self.streams.get(stream).into_iter().flat_map(|it| &it.grants);
        grants.map(|grant| &self.definitions[grant.definition])
    }
}
