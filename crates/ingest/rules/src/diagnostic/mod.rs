//! Errors and warnings about a config, each with its place and its fix.

pub mod accepted;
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
