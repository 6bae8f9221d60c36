//! The sync configs that a run deploys, and the rows that each of their queries must give. Those are worked out here, without the
//! rules engine, and whatever a table or column is called at the time.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, bucket_prefix};
use rand::Rng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::postgres::database::{BODY, ID, ITEMS, LIST, NAMES, NOTES, State, TAGS};

/// Each with its table, and its text in a sync config.
const DEFINITIONS: [(&str, usize, &str); 6] = [
    (
        "items",
        ITEMS,
        "{parameters: SELECT request.user_id() AS list, data: [SELECT * FROM items WHERE list = bucket.list]}",
    ),
    (
        "listed",
        ITEMS,
        "{parameters: SELECT list FROM tags WHERE id = request.user_id(), data: [\"SELECT list, id FROM items WHERE list = bucket.list\"]}",
    ),
    ("ids", ITEMS, "{data: [SELECT id FROM items]}"),
    ("extras", ITEMS, "{data: [\"SELECT id, extra FROM items\"]}"),
    ("notes", NOTES, "{data: [\"SELECT id, body FROM notes WHERE ifnull(list, '') != '0'\"]}"),
    ("tags", TAGS, "{priority: 1, data: [SELECT * FROM tags]}"),
];

/// The queries that the definition `mixed` gains and loses, each with its table. It has at most one on each.
const EDITS: [(&str, usize, &str); 6] = [
    ("all items", ITEMS, "SELECT id, list FROM items WHERE list = bucket.list"),
    ("some items", ITEMS, "SELECT id, list FROM items WHERE list = bucket.list AND list != '2'"),
    ("open notes", NOTES, "SELECT id, list, body FROM notes WHERE list = bucket.list AND list != '0'"),
    ("some notes", NOTES, "SELECT id, list, body FROM notes WHERE list = bucket.list AND list = '1'"),
    ("bare notes", NOTES, "SELECT id, list FROM notes WHERE list = bucket.list AND list != '0'"),
    ("all tags", TAGS, "SELECT id, list, body FROM tags WHERE list = bucket.list"),
];

/// The lookup of the definition `listed`, which says what lists a user has.
pub const LOOKUP: &str = "lookup";

/// Any of the definitions, and with `is_mixed` perhaps one that reads several tables.
pub fn random_config(is_mixed: bool, rng: &mut SmallRng) -> String {
    let chosen = rng.random_range(1..1 << DEFINITIONS.len());
    let definitions = DEFINITIONS.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
    let mut config = String::from("bucket_definitions:\n");
    config.extend(definitions.map(|(_, (name, _, text))| format!("  {name}: {text}\n")));
    let choices = EDITS.chunk_by(|a, b| a.1 == b.1).filter(|_| is_mixed);
    let queries = choices.filter_map(|choices| choices.get(rng.random_range(0..=choices.len())));
    let queries = Vec::from_iter(queries.map(|(.., sql)| format!("\"{sql}\"")));
    if !queries.is_empty() {
        let parameters = "SELECT request.user_id() AS list";
        config += &format!("  mixed: {{parameters: {parameters}, data: [{}]}}\n", queries.join(", "));
    }
    config
}

/// The rows that one query puts in a definition's buckets.
#[derive(Clone)]
pub struct Part {
    pub prefix: String,
    /// Its name in [`DEFINITIONS`] or [`EDITS`], or [`LOOKUP`], or "none" for a table of which the definition must have no row.
    pub query: &'static str,
    pub table: usize,
}

impl Part {
    pub fn all_of(catalog: &Catalog) -> Vec<Self> {
        let mut parts = Vec::new();
        for prefix in catalog.prefixes.values() {
            let part = |query, table| Self { prefix: prefix.clone(), query, table };
            match DEFINITIONS.iter().find(|(name, ..)| prefix.starts_with(&format!("{name}#"))) {
                Some(&(name, table, _)) => parts.push(part(name, table)),
                None if prefix.starts_with("mixed#") => parts.extend([ITEMS, NOTES, TAGS].map(|table| {
                    let is_listed = |sql| catalog.config.contains(&format!("\"{sql}\""));
                    let listed = EDITS.iter().find(|(_, of, sql)| *of == table && is_listed(sql));
                    part(listed.map_or("none", |(name, ..)| name), table)
                })),
                None => parts.push(part(LOOKUP, TAGS)),
            }
        }
        parts
    }

    /// Its prefix and object type.
    pub fn key(&self) -> (String, String) {
        (self.prefix.clone(), if self.query == LOOKUP { "" } else { NAMES[self.table] }.to_owned())
    }

    /// Whether it has a bucket for each list.
    pub fn is_by_list(&self) -> bool {
        ["items", "listed"].contains(&self.query) || self.prefix.starts_with("mixed#")
    }

    /// The sum of one hash for each of its rows. Identical source rows make one.
    pub fn expected(&self, state: &State) -> u64 {
        let name = self.query;
        let passes = |list: &str| match name {
            "none" => false,
            "notes" | "open notes" | "bare notes" => list != "0",
            "some notes" => list == "1",
            "some items" => list != "2",
            _ => true,
        };
        let rows =
            BTreeSet::from_iter(state.tables[self.table].rows.iter().filter(|row| passes(&row[&LIST])));
        let hashes = rows.into_iter().map(|row| {
            let fields = row.iter().filter_map(|(&column, value)| match (column, name) {
                (LIST, LOOKUP) => Some(("list", value)),
                (_, LOOKUP) => None,
                (ID, _) => Some(("id", value)),
                (_, "ids") | (LIST, "notes") | (LIST | BODY, "extras") => None,
                (BODY, "listed" | "all items" | "some items" | "bare notes") => None,
                (BODY, _) => Some(("body", value)),
                (LIST, _) => Some(("list", value)),
                _ => ["items", "extras", "tags"].contains(&name).then_some(("extra", value)),
            });
            let key = if name == LOOKUP { Some(ID) } else { self.is_by_list().then_some(LIST) };
            hash(
                &parameters(key.map(|column| &*row[&column])),
                fields.map(|(column, value)| (column, &**value)),
            )
        });
        hashes.fold(0, u64::wrapping_add)
    }
}

/// What follows the prefix in a bucket's name.
pub fn parameters(value: Option<&str>) -> String {
    value.map_or("[]".into(), |value| format!("[\"{value}\"]"))
}

/// A lookup's row is the parameters of the bucket that it grants.
pub fn granted_list(data: &str) -> Option<&str> {
    serde_json::from_str::<[&str; 1]>(data).ok().map(|[list]| list)
}

pub fn hash_of_op(bucket: &str, data: &str) -> u64 {
    let fields: BTreeMap<&str, Option<&str>> =
        serde_json::from_str(data).unwrap_or_else(|_| [("list", granted_list(data))].into());
    let fields = fields.iter().filter_map(|(&column, &value)| Some((column, value?)));
    hash(&bucket[bucket_prefix(bucket).len()..], fields)
}

/// The order of the fields does not matter. A value is known by its length and its start, which is random.
fn hash<'a>(parameters: &str, fields: impl Iterator<Item = (&'a str, &'a str)>) -> u64 {
    let field = |(column, value): (&str, &str)| {
        xxh3_64_with_seed(
            &value.as_bytes()[..value.len().min(64)],
            xxh3_64(column.as_bytes()) ^ value.len() as u64,
        )
    };
    xxh3_64_with_seed(parameters.as_bytes(), fields.map(field).fold(0, u64::wrapping_add))
}
