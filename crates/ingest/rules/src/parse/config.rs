//! The keys of a sync config, checked and with their queries parsed. What is wrong is reported and left out.

use std::collections::BTreeSet;

use bucketsync_model::Layout;
use indexmap::IndexMap;

use super::logic::Logic;
use super::shards::{SourceOptions, TenantQueries};
use super::sql::{self, Sql};
use super::yaml::{Key, Node, Yaml};
use crate::diagnostic::report::{Problem, Report, Span, suggest};
use crate::dialect::{Dialect, Revision};
use crate::source_types::ValueOptions;

pub const LOWEST_PRIORITY: u32 = 3;

#[derive(Default)]
pub struct Config {
    pub revision: Revision,
    pub options: ValueOptions,
    pub dialect: Dialect,
    pub logic: Logic,
    /// The value of `nulls`, if it is given.
    pub nulls: Option<Logic>,
    /// The value of `matches`, if it is given.
    pub matches: Option<Matches>,
    pub has_source_matches: bool,
    pub fixed_json_extract: bool,
    pub with: NamedQueries,
    pub entries: Vec<Entry>,
    pub ambiguous_keys: BTreeSet<String>,
    pub buckets: crate::parse::config::Buckets,
    /// It lists no source if there is only one.
    pub layout: Layout,
    pub source_options: SourceOptions,
    pub tenant_queries: Option<TenantQueries>,
    /// Why the whole config is refused, although an earlier release took it.
    pub refusal: Option<Problem>,
}

/// When the values of two documents are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Matches {
    AsInSource,
    /// A string also equals the ObjectId, UUID or date that is synced as that text.
    AsSynced,
}

pub type NamedQueries = IndexMap<String, Sql>;

/// A bucket definition or a stream.
pub struct Entry {
    pub name: String,
    pub span: Span,
    pub priority: u32,
    pub accepts_danger: bool,
    pub body: Body,
}

pub enum Body {
    /// A bucket definition. With no parameter queries, there is one bucket for everyone.
    Buckets {
        parameters: Vec<Sql>,
        data: Vec<Sql>,
    },
    Stream {
        auto_subscribe: bool,
        joining: Option<Joining>,
        with: NamedQueries,
        queries: Vec<Sql>,
    },
}

const ACCEPT_DANGER: &str = "accept_potentially_dangerous_queries";
const PRECISIONS: [&str; 4] = ["seconds", "milliseconds", "microseconds", "nanoseconds"];

type Field<'n> = Option<&'n (Key, Node)>;

pub fn read(root: &Node, revision: Revision, nulls_as_in: Revision, report: &mut Report) -> Config {
    let mut reader = Reader { report, revision };
    let [options, buckets, streams, with, events, sources] = reader
        .fields(root, ["config", "bucket_definitions", "streams", "with", "event_definitions", "sources"]);
    let (edition, mut config) = reader.options(options);
    config.revision = revision;
    // A config of the first release is read anew only as its upgrade would deploy it.
    config.has_source_matches = revision.has_source_matches()
        && nulls_as_in != Revision::Original
        && config.matches != Some(Matches::AsSynced);
    let default = if nulls_as_in.has_source_nulls() { Logic::Source } else { Logic::TwoValued };
    config.logic = match config.nulls.unwrap_or(default) {
        Logic::TwoValued if config.dialect == Dialect::Sqlite => Logic::Sqlite,
        logic => logic,
    };
    reader.report.warns_of_nulls = config.logic == Logic::Source && config.nulls.is_none();
    config.with = reader.named_queries(with);
    (config.source_options, config.tenant_queries) = reader.source_options(sources);

    if let Some((key, node)) = buckets {
        let entries = reader.entries(node);
        if edition == 3 && !entries.is_empty() {
            let fix = "set `edition: 2`, which takes both, or rewrite them under `streams`";
            reader.error(&key.span, "edition 3 has no bucket definitions", fix);
        }
        config.entries.extend(entries.iter().filter_map(|(key, node)| reader.bucket_definition(key, node)));
    }
    if let Some((key, node)) = streams {
        let entries = reader.entries(node);
        if edition == 1 && !entries.is_empty() {
            reader.error(
                &key.span,
                "streams need edition 2 or 3",
                "add `config: {edition: 3}` at the top level",
            );
        }
        config.entries.extend(entries.iter().filter_map(|(key, node)| reader.stream(key, node)));
    }
    let custom = ["write_checkpoints", "checkpoint_requests"];
    let custom_checkpoints = events.and_then(|(_, node)| match &node.value {
        Yaml::Map(entries) => entries.iter().find(|(key, _)| custom.contains(&key.name.as_str())),
        _ => None,
    });
    if let Some((key, _)) = custom_checkpoints {
        config.refusal = Some(Problem::new(
            key.span.clone(),
            "custom write checkpoints are not supported, and the app's edits would vanish while their upload is queued",
            "have the backend write to the source before it answers an upload, have the app use the service's own \
             checkpoints, and remove this event",
        ));
    } else if let Some((key, _)) = events {
        let message = "bucketsync has no server-side hooks, so `event_definitions` has no effect";
        report.warn(Problem::new(key.span.clone(), message, "remove it"));
    }
    if config.entries.is_empty() && !report.has_errors() {
        let problem = Problem::new(0..0, "the config syncs nothing", "add `streams` or `bucket_definitions`");
        // Only an explicit `{}` may empty every tablet: a file that was cut short must not.
        let explicit =
            [buckets, streams].into_iter().flatten().any(|(_, node)| matches!(node.value, Yaml::Map(_)));
        if explicit { report.warn(problem) } else { report.error(problem) }
    }
    config
}

struct Reader<'r, 'a> {
    report: &'r mut Report<'a>,
    revision: Revision,
}

impl Reader<'_, '_> {
    fn error(&mut self, span: &Span, message: impl Into<String>, fix: impl Into<String>) {
        self.report.error(Problem::new(span.clone(), message, fix));
    }

    fn entries<'n>(&mut self, node: &'n Node) -> &'n [(Key, Node)] {
        match &node.value {
            Yaml::Map(entries) => return entries,
            Yaml::Null => {}
            _ => self.error(
                &node.span,
                "expected keys and values here",
                "write lines of the form `name: value`",
            ),
        }
        &[]
    }

    fn fields<'n, const N: usize>(&mut self, node: &'n Node, names: [&str; N]) -> [Field<'n>; N] {
        let entries = self.entries(node);
        for (key, _) in entries.iter().filter(|(key, _)| !names.contains(&key.name.as_str())) {
            self.error(
                &key.span,
                format!("unknown key `{}`", key.name.escape_debug()),
                suggest(&key.name, names),
            );
        }
        names.map(|name| entries.iter().find(|(key, _)| key.name == name))
    }

    fn scalar<T>(&mut self, field: Field, choices: &str, read: impl Fn(&Yaml) -> Option<T>) -> Option<T> {
        let (key, node) = field?;
        let value = read(&node.value);
        if value.is_none() {
            let span = if matches!(node.value, Yaml::Null) { &key.span } else { &node.span };
            self.error(span, format!("`{}` cannot have this value", key.name), format!("use {choices}"));
        }
        value
    }

    fn flag(&mut self, field: Field) -> Option<bool> {
        self.scalar(field, "true or false", as_flag)
    }

    fn integer(&mut self, field: Field, low: u32, high: u32) -> Option<u32> {
        self.scalar(field, &format!("a whole number from {low} to {high}"), |value| {
            let number = match value {
                Yaml::Number(number) => *number,
                Yaml::Text(quoted) => quoted.parse().ok()?,
                _ => return None,
            };
            (low..=high).find(|whole| number == f64::from(*whole))
        })
    }

    fn options(&mut self, field: Field) -> (u32, Config) {
        let Some((_, node)) = field else {
            return (1, Config { dialect: Dialect::of(self.revision, 1, false), ..Config::default() });
        };
        let [
            edition,
            iso8601,
            precision,
            custom_types,
            fixed_json,
            versioned_ids,
            storage,
            engine,
            booleans,
            tables,
            nulls,
            matches,
        ] = self.fields(
            node,
            [
                "edition",
                "timestamps_iso8601",
                "timestamp_max_precision",
                "custom_postgres_types",
                "fixed_json_extract",
                "versioned_bucket_ids",
                "storage_version",
                "unstable_sqlite_expression_engine",
                "fixed_booleans_in_json",
                "source_table_options",
                "nulls",
                "matches",
            ],
        );
        let edition = edition.map_or(1, |edition| self.integer(Some(edition), 1, 3).unwrap_or(2));
        let options = ValueOptions {
            timestamps_iso8601: self.flag(iso8601).unwrap_or(edition > 1),
            custom_postgres_types: self.flag(custom_types).unwrap_or(edition > 1),
            fixed_booleans_in_json: self.flag(booleans).unwrap_or(false),
            max_subsecond_digits: self.scalar(
                precision,
                &format!("one of: {}", PRECISIONS.join(", ")),
                |value| {
                    let position =
                        PRECISIONS.iter().position(|name| matches!(value, Yaml::Text(text) if text == name));
                    position.map(|position| 3 * position as u8)
                },
            ),
        };
        if let Some((key, _)) = precision.filter(|_| !options.timestamps_iso8601) {
            self.error(&key.span, "a precision needs ISO 8601 timestamps", "add `timestamps_iso8601: true`");
        }
        self.source_table_options(tables);
        // Bucket names always carry their version, and there is one storage format.
        self.flag(versioned_ids);
        self.integer(storage, 1, 9);
        let fixed_json_extract = self.flag(fixed_json).unwrap_or(edition > 1);
        let has_sqlite_engine = self.flag(engine).unwrap_or(false);
        if let Some((key, _)) = engine.filter(|_| has_sqlite_engine && edition < 3) {
            let message = "this option has no effect before edition 3";
            self.report.warn(Problem::new(key.span.clone(), message, "remove it, or set `edition: 3`"));
        }
        let dialect = Dialect::of(self.revision, edition, has_sqlite_engine);
        let nulls = self.scalar(nulls, "`source` or `powersync`", |value| match value {
            Yaml::Text(name) if name == "source" => Some(Logic::Source),
            Yaml::Text(name) if name == "powersync" => Some(Logic::TwoValued),
            _ => None,
        });
        let matches = self.scalar(matches, "`source` or `powersync`", |value| match value {
            Yaml::Text(name) if name == "source" => Some(Matches::AsInSource),
            Yaml::Text(name) if name == "powersync" => Some(Matches::AsSynced),
            _ => None,
        });
        (edition, Config { options, dialect, nulls, matches, fixed_json_extract, ..Config::default() })
    }

    fn source_options(&mut self, field: Field) -> (SourceOptions, Option<TenantQueries>) {
        let Some((_, node)) = field else { return Default::default() };
        let [same_shard, unordered, tenants] = self.fields(node, ["same_shard", "unordered", "tenants"]);
        let nodes = unordered.map_or(&[][..], |(_, node)| match &node.value {
            Yaml::List(items) => items,
            _ => std::slice::from_ref(node),
        });
        let (same_shard, tenants) = (self.flag(same_shard).unwrap_or(false), self.tenants(tenants));
        let tenants_key = tenants.as_ref().map(|it| it.span.clone());
        let mut options = SourceOptions { same_shard, unordered: Vec::new(), tenants_key };
        for node in nodes {
            match &node.value {
                Yaml::Text(tag) => options.unordered.push((tag.clone(), node.span.clone())),
                _ => self.error(&node.span, "expected a tag here", "write `unordered: [directory]`"),
            }
        }
        (options, tenants)
    }

    fn tenants(&mut self, field: Field) -> Option<TenantQueries> {
        let (key, node) = field?;
        let fields @ [column, homes, of_user] = self.fields(node, ["column", "homes", "of_user"]);
        if fields.iter().any(Option::is_none) {
            self.error(&key.span, "`tenants` needs `column`, `homes` and `of_user`", "give all three");
        }
        let column = self.scalar(column, "the name of a column", |value| match value {
            Yaml::Text(name) => Some(name.clone()),
            _ => None,
        });
        let [homes, of_user] = [homes, of_user].map(|it| it.and_then(|(key, node)| self.query(key, node)));
        Some(TenantQueries { column: column?, span: key.span.clone(), homes: homes?, of_user: of_user? })
    }

    /// The only option of a table is a filter for MongoDB. It is refused, since to ignore it would sync more rows.
    fn source_table_options(&mut self, field: Field) {
        for (_, options) in field.map_or(&[][..], |(_, node)| self.entries(node)) {
            if let [Some((key, filter))] = self.fields(options, ["mongodb_filter_expression"])
                && !matches!(&filter.value, Yaml::Text(text) if text == "disabled")
            {
                let fix = "remove it, and put the condition in each query's WHERE";
                self.error(&key.span, "filters in MongoDB's own language are not supported", fix);
            }
        }
    }

    fn query(&mut self, key: &Key, node: &Node) -> Option<Sql> {
        if let Yaml::Text(text) = &node.value {
            let parsed = sql::parse(text, self.report.text, node.span.clone(), self.revision);
            return self.report.check(parsed);
        }
        let span = if matches!(node.value, Yaml::Null) { &key.span } else { &node.span };
        let fix = "write a SELECT; if it holds `: `, put it in quotes or in a `|` block";
        self.error(span, format!("expected a query under `{}`", key.name), fix);
        None
    }

    /// Reads one query or a list of them. Returns nothing if any is wrong, so that it causes no further errors.
    fn queries(&mut self, field: Field) -> Option<Vec<Sql>> {
        let Some((key, node)) = field else { return Some(Vec::new()) };
        let nodes = match &node.value {
            Yaml::List(items) if !items.is_empty() => items,
            _ => std::slice::from_ref(node),
        };
        let parsed: Vec<_> = nodes.iter().map(|node| self.query(key, node)).collect();
        parsed.into_iter().collect()
    }

    fn named_queries(&mut self, field: Field) -> NamedQueries {
        let entries = field.map_or(&[][..], |(_, node)| self.entries(node));
        entries.iter().filter_map(|(key, node)| Some((key.name.clone(), self.query(key, node)?))).collect()
    }

    fn bucket_definition(&mut self, key: &Key, node: &Node) -> Option<Entry> {
        let [parameters, data, priority, danger] =
            self.fields(node, ["parameters", "data", "priority", ACCEPT_DANGER]);
        if data.is_none() {
            self.error(
                &key.span,
                format!("`{}` has no `data`", key.name),
                "add a list of queries under `data`",
            );
        }
        let data = data.filter(|(_, node)| !matches!(&node.value, Yaml::List(items) if items.is_empty()));
        let queries = self.queries(parameters).zip(self.queries(data));
        self.entry(
            key,
            priority,
            danger,
            queries.map(|(parameters, data)| Body::Buckets { parameters, data }),
        )
    }

    fn stream(&mut self, key: &Key, node: &Node) -> Option<Entry> {
        let [query, queries, with, auto_subscribe, joins, priority, danger] = self.fields(
            node,
            ["query", "queries", "with", "auto_subscribe", "join_at_ingest", "priority", ACCEPT_DANGER],
        );
        if query.is_some() == queries.is_some() {
            let message = format!("`{}` needs either `query` or `queries`", key.name);
            self.error(&key.span, message, "give one query under `query`, or a list under `queries`");
        }
        let (auto_subscribe, with) = (self.flag(auto_subscribe).unwrap_or(false), self.named_queries(with));
        let joining = self.scalar(joins, "true, false or all", |value| match value {
            Yaml::Text(all) if all == "all" => Some(Joining::All),
            _ => as_flag(value).map(|flag| if flag { Joining::ByNames } else { Joining::Never }),
        });
        let body = self.queries(query.or(queries)).map(|queries| Body::Stream {
            auto_subscribe,
            joining,
            with,
            queries,
        });
        self.entry(key, priority, danger, body)
    }

    fn entry(&mut self, key: &Key, priority: Field, danger: Field, body: Option<Body>) -> Option<Entry> {
        let priority = self.integer(priority, 0, LOWEST_PRIORITY).unwrap_or(LOWEST_PRIORITY);
        let accepts_danger = self.flag(danger).unwrap_or(false);
        Some(Entry { name: key.name.clone(), span: key.span.clone(), priority, accepts_danger, body: body? })
    }
}

fn as_flag(value: &Yaml) -> Option<bool> {
    match value {
        Yaml::Boolean(flag) => Some(*flag),
        Yaml::Text(quoted) => quoted.parse().ok(),
        _ => None,
    }
}

/// The values of `join_at_ingest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Joining {
    Never,
    /// What looks like a parent or a share.
    ByNames,
    /// What looks like a membership too.
    All,
}

/// Which definitions a config's queries are gathered into.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Buckets {
    #[default]
    Plain,
    /// No two lines of the config share one. Such a plan is only for telling which query gives a row.
    ByLine,
}
