//! The events of a change stream.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketsync_source_api::{Error, Result, TableName, Tuple};
use bytes::Bytes;
use mongodb::bson::spec::ElementType;
use mongodb::bson::{RawBsonRef, RawDocument, RawDocumentBuf};
use xxhash_rust::xxh3::xxh3_64;

use crate::client::{Time, malformed};
use crate::control::{BARRIER, Control, LEASE, MARKER};
use crate::key;

/// These change no document.
const HARMLESS: [&str; 7] = [
    "createIndexes",
    "dropIndexes",
    "startIndexBuild",
    "abortIndexBuild",
    "commitIndexBuild",
    "modify",
    "dropDatabase",
];

pub struct Change {
    /// All the changes of a transaction have one time, and nothing else has it.
    pub time: Time,
    pub wall: SystemTime,
    /// A hash of its resume token.
    pub token: u64,
    /// A whole database has the empty name.
    pub name: Arc<TableName>,
    pub kind: Kind,
    /// Whether the app made it in a transaction of its own, which DDL could have aborted.
    pub is_in_transaction: bool,
    pub bytes: usize,
}

pub enum Kind {
    Written(Tuple),
    /// An update that came with no sound post-image: its key, and its `{_id}`.
    Updated(String, RawDocumentBuf),
    Deleted(String),
    Created,
    /// It may be a clone, whose documents no event shows.
    CreatedCapped,
    Dropped,
    Renamed(TableName),
    /// One of our own writes, which is alone at its time. A barrier, or a renewal of the lease, has no content.
    Marker(Option<Bytes>),
    /// The server ends the stream after it.
    Invalidated,
    Harmless,
    /// Why it cannot be understood.
    Unknown(String),
}

impl Change {
    /// Whether no other change can have its time.
    pub fn is_last_of_its_time(&self) -> bool {
        matches!(self.kind, Kind::Marker(_))
    }
}

/// Puts together the fragments of an event that is over 16 MiB, and reads events.
#[derive(Default)]
pub struct Parser {
    fragments: Vec<RawDocumentBuf>,
    last_name: Option<Arc<TableName>>,
}

#[derive(Default)]
struct Fields<'a> {
    token: &'a [u8],
    operation: &'a str,
    time: Option<Time>,
    wall: Option<SystemTime>,
    namespace: Option<&'a RawDocument>,
    target: Option<&'a RawDocument>,
    key: Option<&'a RawDocument>,
    document: Option<&'a RawDocument>,
    is_in_transaction: bool,
    is_capped: bool,
    /// Whether more fragments follow.
    is_partial: bool,
    bytes: usize,
}

impl<'a> Fields<'a> {
    fn add(&mut self, event: &'a RawDocument) -> mongodb::bson::error::Result<()> {
        use RawBsonRef as B;
        self.bytes += event.as_bytes().len();
        for field in event {
            let (name, value) = field?;
            match (name.as_str(), value) {
                ("_id", B::Document(token)) => self.token = token.get_str("_data")?.as_bytes(),
                ("operationType", B::String(operation)) => self.operation = operation,
                ("clusterTime", B::Timestamp(time)) => self.time = Some(time.into()),
                ("wallTime", B::DateTime(wall)) => self.wall = Some(wall.into()),
                ("ns", B::Document(namespace)) => self.namespace = Some(namespace),
                ("to", B::Document(target)) => self.target = Some(target),
                ("documentKey", B::Document(key)) => self.key = Some(key),
                ("fullDocument", B::Document(document)) => self.document = Some(document),
                ("operationDescription", B::Document(options)) => {
                    self.is_capped = options.get_bool("capped").unwrap_or(false)
                }
                ("txnNumber", _) => self.is_in_transaction = true,
                ("splitEvent", B::Document(split)) => {
                    self.is_partial = split.get_i32("fragment")? < split.get_i32("of")?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn kind(&self, is_control: bool) -> Result<Kind> {
        let id = || self.key.ok_or_else(|| Error::protocol("it has no `documentKey`"));
        // The server makes a post-image by a shortcut that adds a field which an update has moved, and keeps its old value too.
        let document = self.document.filter(|it| self.operation != "update" || !repeats_a_field(it));
        Ok(match (self.operation, document) {
            ("replace", Some(document)) if is_control => match document.get_str("_id") {
                Ok(MARKER) => Kind::Marker(document.get_str("content").ok().map(|it| it.to_owned().into())),
                Ok(BARRIER) => Kind::Marker(None),
                _ => Kind::Harmless,
            },
            ("update", _) if is_control && id()?.get_str("_id").is_ok_and(|id| id == LEASE) => {
                Kind::Marker(None)
            }
            ("insert" | "replace" | "update", Some(document)) => Kind::Written(key::tuple(document)?),
            // An id that is not valid UTF-8 cannot be asked for.
            ("insert" | "replace" | "update", None) if id()?.get("_id").is_ok() => {
                Kind::Updated(key::of(id()?)?, id()?.to_owned())
            }
            ("delete", _) => Kind::Deleted(key::of(id()?)?),
            ("create", _) if self.is_capped => Kind::CreatedCapped,
            ("create", _) => Kind::Created,
            ("drop", _) => Kind::Dropped,
            ("rename", _) if self.target.is_some() => {
                let (schema, name) = parts(self.target);
                Kind::Renamed(TableName { schema: schema.into(), name: name.into() })
            }
            ("invalidate", _) => Kind::Invalidated,
            (operation, _) if HARMLESS.contains(&operation) => Kind::Harmless,
            _ => return Err(Error::protocol("it is of no known form")),
        })
    }
}

/// At any depth. What cannot be read is left to the decoder, which says why.
fn repeats_a_field(document: &RawDocument) -> bool {
    let (mut unvisited, mut names) = (vec![(document, false)], Vec::new());
    while let Some((document, is_array)) = unvisited.pop() {
        for element in document.iter_elements().map_while(|it| it.ok()) {
            names.extend((!is_array).then(|| element.key().as_str()));
            if matches!(element.element_type(), ElementType::EmbeddedDocument | ElementType::Array) {
                match element.value() {
                    Ok(RawBsonRef::Document(child)) => unvisited.push((child, false)),
                    Ok(RawBsonRef::Array(child)) => {
                        unvisited.extend(RawDocument::from_bytes(child.as_bytes()).map(|it| (it, true)))
                    }
                    _ => {}
                }
            }
        }
        names.sort_unstable();
        if names.windows(2).any(|pair| pair[0] == pair[1]) {
            return true;
        }
        names.clear();
    }
    false
}

fn parts(namespace: Option<&RawDocument>) -> (&str, &str) {
    let part = |name| namespace.and_then(|it| it.get_str(name).ok()).unwrap_or_default();
    (part("db"), part("coll"))
}

impl Parser {
    /// `None` for a fragment that is not the last.
    pub fn parse(&mut self, event: &RawDocument, control: &Control) -> Result<Option<Change>> {
        let undecodable = |error| Error::Undecodable(malformed(error).to_string());
        let (earlier, mut fields) = (std::mem::take(&mut self.fragments), Fields::default());
        earlier
            .iter()
            .map(|it| &**it)
            .chain([event])
            .try_for_each(|it| fields.add(it))
            .map_err(undecodable)?;
        if fields.is_partial {
            self.fragments = earlier;
            self.fragments.push(event.to_owned());
            return Ok(None);
        }
        let time = fields.time.ok_or_else(|| Error::Undecodable("an event has no `clusterTime`".into()))?;
        let (schema, name) = parts(fields.namespace);
        let is_control = (schema, name) == (&control.client.options.database, control.collection);
        let kind = fields.kind(is_control).unwrap_or_else(|error| {
            Kind::Unknown(format!("an event of the type `{}` was not understood ({error})", fields.operation))
        });
        self.last_name.take_if(|last| (&*last.schema, &*last.name) != (schema, name));
        let name = self
            .last_name
            .get_or_insert_with(|| TableName { schema: schema.into(), name: name.into() }.into());
        let wall = fields.wall.unwrap_or(SystemTime::UNIX_EPOCH + Duration::from_secs(time.seconds()));
        Ok(Some(Change {
            time,
            wall,
            token: xxh3_64(fields.token),
            name: name.clone(),
            kind,
            is_in_transaction: fields.is_in_transaction,
            bytes: fields.bytes,
        }))
    }
}
