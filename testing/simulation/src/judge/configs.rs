//! The sync configs that a run deploys, and the rows that each of their queries must give. Those are worked out here, without the
//! rules engine, and whatever a table or column is called at the time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, bucket_prefix};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::touched::Scope;
use crate::postgres::Postgres;
use crate::postgres::database::{BODY, HOMES, ID, ITEMS, LIST, NAMES, NOTES, Row, State, TAGS};
use crate::topology::{DIRECTORY, FIRST, SHARD, Topology};

/// Each with its table, and its text in a sync config. A table that is marked with `@` is the directory's, if there is one.
const DEFINITIONS: [(&str, usize, &str); 6] = [
    (
        "items",
        ITEMS,
        "{parameters: SELECT request.user_id() AS list, data: [SELECT * FROM items WHERE list = bucket.list]}",
    ),
    (
        "listed",
        ITEMS,
        "{parameters: SELECT list FROM @tags WHERE id = request.user_id(), data: [\"SELECT list, id FROM items WHERE list = bucket.list\"]}",
    ),
    ("ids", ITEMS, "{data: [SELECT id FROM items]}"),
    ("extras", ITEMS, "{data: [\"SELECT id, extra FROM items\"]}"),
    ("notes", NOTES, "{data: [\"SELECT id, body FROM notes WHERE ifnull(list, '') != '0'\"]}"),
    ("tags", TAGS, "{priority: 1, data: [SELECT * FROM @tags]}"),
];

/// The same for the streams that rank or count rows. Each names its own table on the tablet.
const GROUPS: [(&str, usize, &str); 2] = [
    (
        RECENT,
        ITEMS,
        "SELECT id, list FROM @items AS recent WHERE list = auth.user_id() ORDER BY length(body) DESC LIMIT 3",
    ),
    (
        TOTALS,
        NOTES,
        "SELECT list AS id, count(*) AS notes, sum(length(body)) AS bytes, max(length(body)) AS longest \
         FROM @notes AS totals WHERE list = auth.user_id() GROUP BY list",
    ),
];
/// Only a run with tenants has these two. Its first shows each user the home of the list that has the user's name.
const TENANT_DEFINITIONS: [(&str, usize, &str); 2] = [
    (
        HOME,
        HOMES,
        "{parameters: SELECT request.user_id() AS id, data: ['SELECT id, list FROM @notes WHERE id = bucket.id AND length(list) > 0']}",
    ),
    ("lists", ITEMS, "{data: [\"SELECT id, list FROM items\"]}"),
];
const TENANTS: &str = "sources: {tenants: {column: list, homes: 'SELECT id, list FROM @notes', \
    of_user: 'SELECT id FROM @notes WHERE body = auth.user_id()'}}\n";
pub const HOME: &str = "home";
const RECENT: &str = "recent";
const TOTALS: &str = "totals";
const IN_DIRECTORY: &str = "\"directory.public\".";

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

/// What one run's configs are drawn from.
#[derive(Clone, Copy)]
pub struct Repertoire {
    /// Whether a definition may read several tables.
    is_mixed: bool,
    has_groups: bool,
    has_directory: bool,
    topology: Topology,
}

impl Repertoire {
    pub fn new(seed: u64, topology: Topology, sources: &[Postgres]) -> Self {
        let has_directory = sources[FIRST].tags.contains(&DIRECTORY);
        // Sharded tables cannot be ranked or counted.
        let has_groups = seed % 5 < 2
            && (topology == Topology::OneSource || has_directory && topology == Topology::SeveralSources);
        Self { is_mixed: seed.is_multiple_of(2), has_groups, has_directory, topology }
    }

    pub fn draw(self, rng: &mut SmallRng) -> String {
        // Most configs for a directory have the definition that it grants.
        let chosen =
            rng.random_range(1..1 << DEFINITIONS.len()) | u32::from(self.has_directory && rng.random()) << 1;
        let definitions = DEFINITIONS.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
        let (mut definitions, has_tenants) =
            (Vec::from_iter(definitions.map(|it| it.1)), self.topology == Topology::Tenants);
        if has_tenants {
            // The judge must see which tenant each row is of.
            definitions.retain(|(name, ..)| ["items", "listed", "tags"].contains(name));
            definitions.extend(&TENANT_DEFINITIONS[..1 + usize::from(rng.random_bool(0.3))]);
        }
        let mut config = String::from("bucket_definitions:\n");
        config.extend(definitions.into_iter().map(|(name, _, text)| format!("  {name}: {text}\n")));
        // A tenant's table needs a key.
        let choices =
            EDITS.chunk_by(|a, b| a.1 == b.1).filter(|it| self.is_mixed && !(has_tenants && it[0].1 == TAGS));
        let queries = choices.filter_map(|choices| choices.get(rng.random_range(0..=choices.len())));
        let queries = Vec::from_iter(queries.map(|(.., sql)| format!("\"{sql}\"")));
        if !queries.is_empty() {
            let parameters = "SELECT request.user_id() AS list";
            config += &format!("  mixed: {{parameters: {parameters}, data: [{}]}}\n", queries.join(", "));
        }
        if self.has_groups {
            let streams = GROUPS.iter().filter(|_| rng.random_bool(0.7));
            let streams =
                streams.map(|(name, _, sql)| format!("{name}: {{auto_subscribe: true, query: '{sql}'}}"));
            config +=
                &format!("config: {{edition: 2}}\nstreams: {{{}}}\n", Vec::from_iter(streams).join(", "));
        }
        if has_tenants {
            config += TENANTS;
        } else if self.topology == Topology::SeveralSources && (!self.has_directory || rng.random_bool(0.2)) {
            config += &format!(
                "sources: {{unordered: [{}]}}\n",
                if self.has_directory { DIRECTORY } else { SHARD }
            );
        }
        config.replace('@', if self.has_directory { IN_DIRECTORY } else { "" })
    }
}

/// Whether the directory grants the shards' rows, and they must not overtake it.
pub fn shards_wait(catalog: &Catalog) -> bool {
    let says = |words| catalog.config.contains(words);
    has_tenants(catalog) || says("listed:") && says(IN_DIRECTORY) && !says("unordered")
}

pub fn has_tenants(catalog: &Catalog) -> bool {
    catalog.config.contains("tenants:")
}

/// The rows that one query puts in a definition's buckets.
#[derive(Clone)]
pub struct Part {
    pub prefix: String,
    /// Its name in [`DEFINITIONS`], [`GROUPS`] or [`EDITS`], or [`LOOKUP`], or "none" for a table of which the definition must have no row.
    pub query: &'static str,
    pub table: usize,
    /// Of the sources that it reads.
    pub tag: &'static str,
}

impl Part {
    pub fn all_of(catalog: &Catalog) -> Vec<Self> {
        let (mut parts, has_directory) = (Vec::new(), catalog.config.contains(IN_DIRECTORY));
        for prefix in catalog.prefixes.values() {
            let part = |query, table| {
                let is_directorys = has_directory && [LOOKUP, HOME, "tags", RECENT, TOTALS].contains(&query);
                Self {
                    prefix: prefix.clone(),
                    query,
                    table,
                    tag: if is_directorys { DIRECTORY } else { SHARD },
                }
            };
            let named = prefix.split(['#', '|']).next();
            match DEFINITIONS
                .iter()
                .chain(&GROUPS)
                .chain(&TENANT_DEFINITIONS)
                .find(|(name, ..)| named == Some(name))
            {
                Some(&(name, table, _)) => parts.push(part(name, table)),
                None if named == Some("mixed") => parts.extend([ITEMS, NOTES, TAGS].map(|table| {
                    let is_listed = |sql| catalog.config.contains(&format!("\"{sql}\""));
                    let listed = EDITS.iter().find(|(_, of, sql)| *of == table && is_listed(sql));
                    part(listed.map_or("none", |(name, ..)| name), table)
                })),
                // No tablet reads the lookups that `tenants` makes.
                None if has_tenants(catalog) && named != Some("listed.tags") => {}
                None => parts.push(part(LOOKUP, TAGS)),
            }
        }
        parts
    }

    /// Its prefix and object type.
    pub fn key(&self) -> (String, String) {
        let object_type = match self.query {
            LOOKUP => "",
            RECENT | TOTALS => self.query,
            _ => NAMES[self.table],
        };
        (self.prefix.clone(), object_type.to_owned())
    }

    /// The column for each value of which it has a bucket.
    pub fn parameter(&self) -> Option<i16> {
        match self.query {
            LOOKUP | HOME => Some(ID),
            "items" | "listed" | RECENT | TOTALS => Some(LIST),
            _ => self.prefix.starts_with("mixed#").then_some(LIST),
        }
    }

    /// The sum of one hash for each of its rows, within the scope. Identical source rows make one.
    pub fn expected(&self, state: &State, scope: &Scope) -> u64 {
        let (name, touched) = (self.query, &scope.touched);
        let passes = |list: &str| match name {
            "none" => false,
            "notes" | "open notes" | "bare notes" => list != "0",
            "some notes" => list == "1",
            "some items" => list != "2",
            _ => true,
        } && scope.has_list(list);
        let key = self.parameter();
        let mut buckets = BTreeMap::<_, BTreeSet<&Row>>::new();
        for row in state.tables[self.table].rows.iter().filter(|row| passes(&row[&LIST])) {
            buckets.entry(key.map(|column| &*row[&column])).or_default().insert(row);
        }
        let buckets = buckets.into_iter().map(|(key, rows)| (parameters(key), rows));
        let whole =
            buckets.filter(|(it, _)| touched.is_empty() || !touched.covers(&format!("{}{it}", self.prefix)));
        whole.fold(0, |sum, (parameters, rows)| sum.wrapping_add(self.sum_of_bucket(&parameters, rows)))
    }

    fn sum_of_bucket(&self, parameters: &str, rows: BTreeSet<&Row>) -> u64 {
        let (name, mut rows) = (self.query, Vec::from_iter(rows));
        if name == TOTALS {
            let lengths = rows.iter().map(|row| row[&BODY].len());
            let totals =
                [rows.len(), lengths.clone().sum(), lengths.max().unwrap_or(0)].map(|it| it.to_string());
            let totals = ["notes", "bytes", "longest"].into_iter().zip(totals.iter().map(String::as_str));
            return hash(parameters, totals.chain([("id", &*rows[0][&LIST])]));
        } else if name == RECENT {
            rows.sort_by_key(|row| (Reverse(row[&BODY].len()), &row[&ID]));
            rows.truncate(3);
        }
        let hashes = rows.into_iter().map(|row| {
            let fields = row.iter().filter_map(|(&column, value)| match (column, name) {
                (LIST, LOOKUP) => Some(("list", value)),
                (_, LOOKUP) => None,
                (ID, _) => Some(("id", value)),
                (_, "ids") | (LIST, "notes") | (LIST | BODY, "extras") => None,
                (BODY, "listed" | "all items" | "some items" | "bare notes" | "lists" | HOME | RECENT) => {
                    None
                }
                (BODY, _) => Some(("body", value)),
                (LIST, _) => Some(("list", value)),
                _ => ["items", "extras", "tags"].contains(&name).then_some(("extra", value)),
            });
            hash(parameters, fields.map(|(column, value)| (column, &**value)))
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

/// Of a row that has one.
pub fn list_in(data: &str) -> Option<&str> {
    data.split_once("\"list\":\"")?.1.split('"').next()
}

pub fn hash_of_op(bucket: &str, data: &str) -> u64 {
    let fields: Vec<_> = match serde_json::from_str::<BTreeMap<&str, Option<&RawValue>>>(data) {
        // No text needs an escape.
        Ok(fields) => fields
            .into_iter()
            .filter_map(|(column, it)| Some((column, it?.get().trim_matches('"'))))
            .collect(),
        Err(_) => granted_list(data).map(|list| ("list", list)).into_iter().collect(),
    };
    hash(&bucket[bucket_prefix(bucket).len()..], fields.into_iter())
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
