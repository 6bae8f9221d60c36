//! `bucketsync generate schema`. Names only ever go into string literals, so none can clash with a keyword.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bucketsync_ingest::ClientSchema;
use bucketsync_rules::{ClientType, ParameterType};
use clap::{Subcommand, ValueEnum};
use itertools::Itertools;
use serde_json::json;

use super::client::Remote;
use super::{ConfigFile, SyncFile};
use crate::sources;

#[derive(Subcommand)]
pub enum Generate {
    /// The client schema for the active sync config, or for one that is not deployed
    Schema {
        /// Ask no node, but read this service config, its sync config and the source
        #[arg(short, long, value_name = "FILE")]
        config: Option<PathBuf>,
        /// A sync config to use in place of the service config's
        #[arg(requires = "config")]
        file: Option<PathBuf>,
        /// The SDK's language
        #[arg(short, long, value_name = "SDK", ignore_case = true, required_unless_present = "json")]
        output: Option<Sdk>,
        /// The npm package that JavaScript and TypeScript import, such as @powersync/react-native
        #[arg(long, value_name = "NAME", default_value = "@powersync/web")]
        package: String,
        #[command(flatten)]
        remote: Remote,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Sdk {
    Dart,
    Dotnet,
    Js,
    /// With lists of tables and columns, as older JavaScript SDKs need
    #[value(alias = "jsLegacy")]
    JsLegacy,
    Kotlin,
    Rust,
    Swift,
    Ts,
}

impl Generate {
    pub async fn run(self) -> Result<()> {
        let Self::Schema { config, file, output, package, remote } = self;
        let mut schema: ClientSchema = if config.is_some() {
            let config = ConfigFile { config }.load()?.config;
            let file = match file {
                Some(path) => SyncFile::read(&path)?,
                None => SyncFile::named_by(&config).context("the service config names no sync config")?,
            };
            let (layout, mut parts) = (config.layout(), Vec::new());
            for (nth, connection) in config.connections.iter().enumerate() {
                let plan = file.compile(&layout)?.of_source(&layout, nth);
                parts.push(ClientSchema::read(&*sources::open_one(&connection.source, None), &plan).await?);
            }
            ClientSchema::merged(parts)
        } else {
            remote.connect()?.get("client-schema", &()).await?
        };
        for name in remove_unusable_names(&mut schema) {
            eprintln!("warning: {name:?} is left out, since the SDKs refuse such a name; rename it with AS");
        }
        remote.print(&schema, |schema| output.map(|sdk| sdk.code(schema, &package)).unwrap_or_default())
    }
}

/// Returns what it removed. One such name would make an SDK refuse the whole schema.
fn remove_unusable_names(schema: &mut ClientSchema) -> Vec<String> {
    let is_unusable = |name: &str| {
        name.contains(|it: char| "\"'%,.#[]".contains(it) || it.is_whitespace() || it.is_control())
    };
    let mut removed: Vec<_> =
        schema.tables.extract_if(.., |table, _| is_unusable(table)).map(|(table, _)| table).collect();
    for (table, columns) in &mut schema.tables {
        removed.extend(
            columns.extract_if(.., |(name, _)| is_unusable(name)).map(|(name, _)| format!("{table}.{name}")),
        );
    }
    removed
}

/// The text around a schema's parts. `{name}` stands for a literal, and `{type}` or `{Type}` or `{TYPE}` for a type.
struct Layout {
    start: &'static str,
    table: &'static str,
    column: &'static str,
    table_end: &'static str,
    end: &'static str,
}

impl Sdk {
    fn code(self, schema: &ClientSchema, package: &str) -> String {
        let layout = self.layout();
        let mut code = layout.start.replace("{package}", &self.literal(package));
        for (table, columns) in &schema.tables {
            code += &layout.table.replace("{name}", &self.literal(table));
            for (name, ty) in columns {
                let ty = match ty {
                    ClientType::Integer => "Integer",
                    ClientType::Real => "Real",
                    ClientType::Text => "Text",
                };
                let line =
                    layout.column.replace("{type}", &ty.to_lowercase()).replace("{TYPE}", &ty.to_uppercase());
                code += &line.replace("{Type}", ty).replace("{name}", &self.literal(name));
            }
            code += layout.table_end;
        }
        code + layout.end + &self.streams(schema)
    }

    /// The streams' parameters: an interface in TypeScript, and otherwise a comment.
    fn streams(self, schema: &ClientSchema) -> String {
        let parameter = |(name, of): (_, &ParameterType)| {
            let of = match of {
                ParameterType::Boolean => "boolean",
                ParameterType::Number => "number",
                ParameterType::Text => "string",
                ParameterType::List => "(string | number)[]",
                ParameterType::Any => "unknown",
            };
            format!("{}: {of}", json!(name))
        };
        let mut lines = schema.streams.iter().map(|(name, parameters)| match parameters.len() {
            0 => format!("{}: undefined;", json!(name)),
            _ => format!("{}: {{ {} }};", json!(name), parameters.iter().map(parameter).join("; ")),
        });
        match self {
            _ if schema.streams.is_empty() => String::new(),
            Self::Ts => format!("\nexport interface StreamParameters {{\n  {}\n}}\n", lines.join("\n  ")),
            _ => format!("\n// The streams' parameters:\n//   {}\n", lines.join("\n//   "))
                .replace(['\u{2028}', '\u{2029}'], " "),
        }
    }

    fn literal(self, text: &str) -> String {
        let text = text.replace('\\', r"\\");
        match self {
            Self::Js | Self::JsLegacy | Self::Ts => format!("'{text}'"),
            Self::Dart => format!("'{}'", text.replace('$', r"\$")),
            Self::Kotlin => format!("\"{}\"", text.replace('$', r"\$")),
            Self::Dotnet | Self::Rust | Self::Swift => format!("\"{text}\""),
        }
    }

    fn layout(self) -> Layout {
        match self {
            Self::Js => Layout {
                start: "import { column, Schema, Table } from {package};\n\nexport const AppSchema = new Schema({\n",
                table: "  {name}: new Table({\n",
                column: "    {name}: column.{type},\n",
                table_end: "  }),\n",
                end: "});\n",
            },
            Self::Ts => Layout {
                end: "});\n\nexport type Database = (typeof AppSchema)['types'];\n",
                ..Self::Js.layout()
            },
            Self::JsLegacy => Layout {
                start: "import { Column, ColumnType, Schema, Table } from {package};\n\n\
                        export const AppSchema = new Schema([\n",
                table: "  new Table({\n    name: {name},\n    columns: [\n",
                column: "      new Column({ name: {name}, type: ColumnType.{TYPE} }),\n",
                table_end: "    ],\n  }),\n",
                end: "]);\n",
            },
            Self::Dart => Layout {
                start: "import 'package:powersync/powersync.dart';\n\nconst schema = Schema([\n",
                table: "  Table({name}, [\n",
                column: "    Column.{type}({name}),\n",
                table_end: "  ]),\n",
                end: "]);\n",
            },
            Self::Kotlin => Layout {
                start: "import com.powersync.db.schema.Column\nimport com.powersync.db.schema.Schema\n\
                        import com.powersync.db.schema.Table\n\nval schema = Schema(listOf(\n",
                table: "    Table(name = {name}, columns = listOf(\n",
                column: "        Column.{type}({name}),\n",
                table_end: "    )),\n",
                end: "))\n",
            },
            Self::Swift => Layout {
                start: "import PowerSync\n\nlet schema = Schema(tables: [\n",
                table: "    Table(name: {name}, columns: [\n",
                column: "        .{type}({name}),\n",
                table_end: "    ]),\n",
                end: "])\n",
            },
            Self::Dotnet => Layout {
                start: "using PowerSync.Common.DB.Schema;\n\nstatic class AppSchema\n{\n    \
                        public static readonly Schema PowerSyncSchema = new Schema(new Table[]\n    {\n",
                table: "        new Table\n        {\n            Name = {name},\n            Columns =\n            {\n",
                column: "                [{name}] = ColumnType.{Type},\n",
                table_end: "            },\n        },\n",
                end: "    });\n}\n",
            },
            Self::Rust => Layout {
                start: "use powersync::schema::{Column, Schema, Table};\n\npub fn schema() -> Schema {\n    let tables = vec![\n",
                table: "        Table::create({name}, vec![\n",
                column: "            Column::{type}({name}),\n",
                table_end: "        ], |_| {}),\n",
                end: "    ];\n    Schema { tables, ..Default::default() }\n}\n",
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_stay_text_or_are_left_out() {
        let columns = [r"a$b\{type}", "two words"].map(|name| (name.into(), ClientType::Real));
        let mut schema = ClientSchema {
            tables: [("t".into(), columns.into()), ("a.b".into(), Vec::new())].into(),
            ..Default::default()
        };
        assert_eq!(remove_unusable_names(&mut schema), ["a.b", "t.two words"]);
        for (sdk, line) in [
            (Sdk::Dart, r"Column.real('a\$b\\{type}'),"),
            (Sdk::Kotlin, r#"Column.real("a\$b\\{type}"),"#),
            (Sdk::Swift, r#".real("a$b\\{type}"),"#),
            (Sdk::Dotnet, r#"["a$b\\{type}"] = ColumnType.Real,"#),
            (Sdk::Ts, r"'a$b\\{type}': column.real,"),
        ] {
            assert!(sdk.code(&schema, "sdk").lines().any(|it| it.trim() == line), "{line}");
        }
    }
}
