//! Collections as tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_source_api::{
    Catalog, Column, ColumnType, Folding, ObjectId, Result, Table, TableName, Unusable, Wanted,
};
use mongodb::bson::{Bson, Document, Regex, doc};

use crate::client::{Client, Hello, NO_TIME_LIMIT, malformed, raw};
use crate::control::{OWN_COLLECTION, POWERSYNC_COLLECTION};
use crate::value::Decoder;

/// Every collection has the same two columns for ever.
pub const REVISION: &str = "1";

pub fn id(name: &TableName) -> ObjectId {
    xxhash_rust::xxh3::xxh3_64(name.to_string().as_bytes()) as ObjectId
}

/// A wildcard matches none of these.
pub fn is_internal(collection: &str) -> bool {
    [OWN_COLLECTION, POWERSYNC_COLLECTION].contains(&collection)
        || ["system.", "enxcol_.", "tmp.agg_out.", "tmp.mr."]
            .iter()
            .any(|prefix| collection.starts_with(prefix))
}

/// Any of them may end in `%`.
pub fn databases(wanted: &Wanted) -> BTreeSet<&str> {
    let named = wanted.names.iter().map(|it| &*it.schema);
    named.chain(wanted.wildcards.iter().map(|it| &*it.schema)).collect()
}

/// What `$in` takes for a name that may end in `%`.
pub fn pattern(name: &str) -> Bson {
    name.strip_suffix('%').and_then(|prefix| regex(prefix, "")).unwrap_or_else(|| exact(name))
}

/// A change stream makes a regular expression of a name, and before MongoDB 8.3 it does not escape braces.
pub fn is_misread_by_streams(name: &str) -> bool {
    name.contains('{')
}

fn exact(name: &str) -> Bson {
    is_misread_by_streams(name).then(|| regex(name, r"\z")).flatten().unwrap_or_else(|| name.into())
}

fn regex(start: &str, rest: &str) -> Option<Bson> {
    let escape = |it: char| [it.is_ascii_punctuation().then_some('\\'), Some(it)];
    let start = String::from_iter(start.chars().flat_map(escape).flatten());
    Some(
        Regex {
            pattern: format!("^{start}{rest}").try_into().ok()?,
            options: String::new().try_into().ok()?,
        }
        .into(),
    )
}

/// A condition on a collection's name: that it is wanted in one of the [`databases`], or among `more`.
pub fn name_filter(wanted: &Wanted, database: &str, more: &[&str]) -> Document {
    let names = wanted.names.iter().filter(|it| it.schema == database).map(|it| &*it.name);
    let patterns = wanted.wildcards.iter().filter(|it| it.schema == database).map(|it| pattern(&it.table));
    doc! {"$in": Vec::from_iter(names.chain(more.iter().copied()).map(exact).chain(patterns))}
}

/// The databases that one of the [`databases`] stands for.
async fn expand(client: &Client, database: &str) -> Result<Vec<String>> {
    if !database.ends_with('%') {
        return Ok(vec![database.into()]);
    }
    let command = doc! {"listDatabases": 1, "nameOnly": true, "filter": {"name": pattern(database)}};
    let reply = client.run("admin", command).await?;
    let found = reply.get_array("databases").map_err(malformed)?.into_iter().flatten();
    Ok(found.filter_map(|it| Some(it.as_document()?.get_str("name").ok()?.into())).collect())
}

pub struct Listed {
    /// `collection`, `view` or `timeseries`.
    pub kind: String,
    pub has_post_images: bool,
    pub is_capped: bool,
    pub is_clustered: bool,
    folding: Folding,
}

impl Listed {
    /// Why it cannot be synced, and the fix.
    pub fn problem(&self, hello: &Hello) -> Option<(&'static str, &'static str)> {
        Some(match &*self.kind {
            _ if self.is_capped && !hello.has_snapshots_of_capped => (
                "is capped, and MongoDB 7 has no snapshot of such a collection",
                "upgrade to MongoDB 8, or use a TTL index",
            ),
            "collection" => return None,
            "view" => ("is a view, which has no change stream", "query the collection under it"),
            _ => (
                "is a time series collection, which has no change stream",
                "copy its data to an ordinary collection",
            ),
        })
    }
}

pub async fn find(client: &Arc<Client>, name: &TableName) -> Result<Option<Listed>> {
    Ok(list(client, &Wanted { names: [name.clone()].into(), ..Wanted::default() }).await?.remove(name))
}

/// The wanted collections that exist.
pub async fn list(client: &Arc<Client>, wanted: &Wanted) -> Result<BTreeMap<TableName, Listed>> {
    let mut all = BTreeMap::new();
    let mut places = Vec::new();
    for written in databases(wanted) {
        places.extend(expand(client, written).await?.into_iter().map(|database| (database, written)));
    }
    for (database, written) in places.iter().filter(|(it, _)| name_problem(it, "any").is_none()) {
        let filter = doc! {"name": name_filter(wanted, written, &[])};
        let command = doc! {"listCollections": 1, "filter": filter, "maxTimeMS": NO_TIME_LIMIT};
        let mut batches = client.read(database, raw(&command)?, 1000);
        while let Some(batch) = batches.next().await? {
            for found in batch.documents()? {
                let found = found?;
                let (name, kind) =
                    (found.get_str("name").map_err(malformed)?, found.get_str("type").map_err(malformed)?);
                let images = found
                    .get_document("options")
                    .and_then(|it| it.get_document("changeStreamPreAndPostImages"));
                let has_post_images = images.and_then(|it| it.get_bool("enabled")).unwrap_or(false);
                let is_capped =
                    found.get_document("options").and_then(|it| it.get_bool("capped")).unwrap_or(false);
                let is_clustered =
                    found.get_document("options").is_ok_and(|it| it.get_document("clusteredIndex").is_ok());
                let collation = found.get_document("options").and_then(|it| it.get_document("collation"));
                let folding = collation.map_or(Folding::None, crate::collation::folding);
                if !is_internal(name) {
                    let name = TableName { schema: database.into(), name: name.into() };
                    all.insert(
                        name,
                        Listed { kind: kind.into(), has_post_images, is_capped, is_clustered, folding },
                    );
                }
            }
        }
    }
    Ok(all)
}

pub fn name_problem(database: &str, collection: &str) -> Option<&'static str> {
    if is_internal(collection) || ["admin", "config", "local"].contains(&database) {
        Some("is internal, and has no change stream to sync from")
    } else if [database, collection].contains(&"")
        || database.len() > 63
        || database.contains(['/', '\\', '.', ' ', '"', '$', '\0'])
        || collection.contains(['$', '\0'])
    {
        Some("is not a name that MongoDB allows")
    } else {
        None
    }
}

/// A collection that is named and does not exist is empty. A wildcard passes over views.
pub async fn describe(client: &Arc<Client>, hello: &Hello, wanted: &Wanted) -> Result<Catalog> {
    let (listed, mut catalog) = (list(client, wanted).await?, Catalog::default());
    let matched = listed.iter().filter(|(_, it)| it.kind != "view").map(|(name, _)| name);
    let names = BTreeSet::from_iter(wanted.names.iter().chain(matched));
    let mut sharing = BTreeMap::new();
    names.iter().for_each(|name| *sharing.entry(id(name)).or_insert(0) += 1);
    for name in names {
        let (problem, fix) = match listed.get(name).and_then(|it| it.problem(hello)) {
            _ if let Some(problem) = name_problem(&name.schema, &name.name) => {
                (problem, "query another collection")
            }
            _ if sharing[&id(name)] > 1 => {
                ("has the same hash as another collection's name", "rename one of them")
            }
            Some(problem) => problem,
            None => {
                catalog.tables.push(Table {
                    is_absent: !listed.contains_key(name),
                    ..table(name, listed.get(name).map(|it| it.folding).unwrap_or_default())
                });
                continue;
            }
        };
        catalog.unusable.push(Unusable {
            name: name.clone(),
            problem: problem.into(),
            fix: fix.into(),
            is_view: listed.get(name).is_some_and(|it| it.kind == "view"),
        });
    }
    Ok(catalog)
}

/// The document's column starts with `_`, as some of its fields may: the editions differ in whether `*` gives those.
fn table(name: &TableName, folding: Folding) -> Table {
    // The stream does not know the collation, so that cannot be in the revision.
    let type_name = match folding {
        Folding::None => "bson".into(),
        Folding::Tailored(tailoring) => format!("bson ({})", tailoring.name()),
        _ => format!("bson ({folding:?})"),
    };
    let columns = [(1, "_id", ColumnType::Text), (2, "_document", ColumnType::Document)].map(
        |(number, name, class)| Column {
            name: name.into(),
            number,
            type_name: type_name.clone(),
            class,
            not_null: true,
            may_be_renamed: false,
        },
    );
    let table = Table::new(
        id(name),
        name.clone(),
        REVISION.into(),
        columns.into(),
        vec![0],
        Arc::new(Decoder(folding)),
    );
    Table { has_documents: true, ..table }
}
