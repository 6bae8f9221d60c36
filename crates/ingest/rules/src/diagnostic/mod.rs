//! Errors and warnings about a config, each with its place and its fix.

pub mod accepted;
pub mod contained;
pub mod report;

use std::fmt;
use std::ops::Range;

use annotate_snippets::{AnnotationKind, Level, Renderer, Snippet};
use serde::Serialize;

/// A stretch of the config's text. Lines and columns count from 1, and columns count characters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Place {
    pub line: usize,
    pub column: usize,
    #[serde(skip)]
    pub bytes: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Error,
    Warning,
}

/// `Display` gives one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnostic {
    pub severity: Severity,
    pub message: String,
    pub fix: String,
    pub place: Place,
}

impl Diagnostic {
    /// Shows the lines of `config` that it is about, under the file name `path`.
    pub fn render(&self, config: &str, path: &str, color: bool) -> String {
        let level = match self.severity {
            Severity::Error => Level::ERROR,
            Severity::Warning => Level::WARNING,
        };
        // A byte order mark takes no column.
        let shown = config.trim_start_matches('\u{feff}');
        let offset = |at: usize| shown.floor_char_boundary(at.saturating_sub(config.len() - shown.len()));
        let span = offset(self.place.bytes.start)..offset(self.place.bytes.end);
        let report = level
            .primary_title(&self.message)
            .element(Snippet::source(shown).path(path).annotation(AnnotationKind::Primary.span(span)))
            .element(Level::HELP.message(&self.fix));
        let renderer = if color { Renderer::styled() } else { Renderer::plain() };
        renderer.render(&[report])
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { message, fix, place: Place { line, column, .. }, .. } = self;
        let warning = if self.severity == Severity::Warning { "warning: " } else { "" };
        write!(f, "line {line}, column {column}: {warning}{message}; {fix}")
    }
}

/// Why a config was refused: at least one error, and any warnings. `Display` gives one line for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnostics(pub Vec<Diagnostic>);

impl Diagnostics {
    pub(crate) fn has_errors(found: &[Diagnostic]) -> bool {
        found.iter().any(|each| each.severity == Severity::Error)
    }

    pub fn render(&self, config: &str, path: &str, color: bool) -> String {
        self.0.iter().map(|each| each.render(config, path, color)).collect::<Vec<_>>().join("\n\n")
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(Diagnostic::to_string).collect::<Vec<_>>().join("\n"))
    }
}

impl std::error::Error for Diagnostics {}

/// A name as a query has to write it.
pub fn sql_name(name: &str) -> String {
    let is_plain = name.starts_with(|it: char| it.is_ascii_lowercase() || it == '_')
        && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESERVED.split(' ').any(|it| it == name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// The words that cannot name a column or an alias without quotes, in Postgres or here.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization between binary both case cast check collate \
    collation column concurrently constraint create cross current_catalog current_date current_role current_schema current_time \
    current_timestamp current_user default deferrable desc distinct do else end except exists false fetch for foreign freeze from full \
    grant group having ilike in initially inner intersect into is isnull join lateral leading left like limit localtime localtimestamp \
    natural not notnull null offset on only or order outer overlaps placing primary qualify references returning right select \
    session_user similar some symmetric system_user table tablesample then to trailing true union unique user using variadic verbose \
    when where window with";
