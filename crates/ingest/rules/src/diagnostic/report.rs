//! Collects what is wrong with a config, and counts the work spent on it.

use std::ops::Range;

use bucketsync_model::Fit;
use indexmap::IndexSet;

use super::accepted::Accepted;
use super::{Diagnostic, Place, Severity};

/// Bytes of the config's text.
pub type Span = Range<usize>;

pub type Checked<T> = Result<T, Problem>;

/// The most diagnostics of each severity that are kept.
const MAX_DIAGNOSTICS: usize = 1000;

/// The most work that compiling a config may take, in [`Expr::weight`](crate::expr::Expr::weight)s. Subqueries in
/// `FROM`, `with` and `OR` all copy expressions, so a short config can stand for an enormous one.
const MAX_WORK: usize = 2_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Problem {
    pub span: Span,
    pub message: String,
    pub fix: String,
}

impl Problem {
    pub fn new(span: Span, message: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { span, message: message.into(), fix: fix.into() }
    }
}

/// The fix for a name that is not among the `known` ones.
pub fn suggest<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    let known: Vec<_> = known.into_iter().collect();
    let distance = |candidate: &&&str| strsim::osa_distance(name, candidate);
    match known.iter().min_by_key(distance).filter(|best| distance(best) <= name.len().div_ceil(4).min(3)) {
        Some(best) => format!("did you mean `{best}`?"),
        None => format!("use one of: {}", known.join(", ")),
    }
}

#[derive(Clone)]
pub struct Report<'a> {
    pub text: &'a str,
    /// Whether the config has been deployed already.
    pub is_stored: bool,
    /// Whether PowerSync Service has nothing like the queries under review, and so cannot differ in them.
    pub is_beyond_powersync: bool,
    /// That of the plan under review.
    pub fit: Fit,
    pub reads_clock: bool,
    /// Whether NULL has the source's meaning only by default.
    pub warns_of_nulls: bool,
    pub optional_fields: Accepted<'a>,
    line_starts: Vec<usize>,
    /// Sets, because a `with` entry is checked at each use.
    errors: IndexSet<Problem>,
    warnings: IndexSet<Problem>,
    work: usize,
}

impl<'a> Report<'a> {
    pub fn new(text: &'a str) -> Self {
        let ends_line = |at: usize| !text[at..].starts_with("\r\n");
        let breaks = text.match_indices(['\n', '\r']).map(|(at, _)| at).filter(|at| ends_line(*at));
        let first = text.len() - text.trim_start_matches('\u{feff}').len();
        let line_starts = [first].into_iter().chain(breaks.map(|at| at + 1)).collect();
        Self {
            text,
            is_stored: false,
            is_beyond_powersync: false,
            fit: Fit::default(),
            reads_clock: false,
            warns_of_nulls: false,
            optional_fields: Accepted::under("optional-fields:", text),
            line_starts,
            errors: IndexSet::new(),
            warnings: IndexSet::new(),
            work: 0,
        }
    }

    pub fn place(&self, span: &Span) -> Place {
        let line = self.line_starts.partition_point(|start| *start <= span.start).max(1);
        let before = self.text.get(self.line_starts[line - 1]..span.start).unwrap_or_default();
        Place { line, column: before.chars().count() + 1, bytes: span.clone() }
    }

    pub fn error(&mut self, problem: Problem) {
        if self.errors.len() < MAX_DIAGNOSTICS {
            self.errors.insert(problem);
        }
    }

    pub fn warn(&mut self, problem: Problem) {
        if self.warnings.len() < MAX_DIAGNOSTICS {
            self.warnings.insert(problem);
        }
    }

    /// Warns that PowerSync Service gives other rows or values. `there` says what it does.
    pub fn differs(&mut self, span: &Span, there: &str, fix: &str) {
        if !self.is_beyond_powersync {
            self.warn(Problem::new(span.clone(), format!("PowerSync Service differs here: {there}"), fix));
        }
    }

    /// Records a failure as an error, so that compiling can go on and find more.
    pub fn check<T>(&mut self, result: Checked<T>) -> Option<T> {
        result.map_err(|problem| self.error(problem)).ok()
    }

    pub fn take_errors(&mut self) -> IndexSet<Problem> {
        std::mem::take(&mut self.errors)
    }

    /// A rare form that an earlier release accepted is refused only if this holds, so that no upgrade holds a config for it.
    pub fn has_source_matches(&self) -> bool {
        self.fit.follows_collations
    }

    pub fn has_errors(&self) -> bool {
        !self.errors.is_empty()
    }

    pub fn spend(&mut self, work: usize, span: &Span) -> Checked<()> {
        self.work += work;
        if self.is_exhausted() {
            let fix = "use fewer OR conditions, or fewer subqueries that repeat their columns";
            return Err(Problem::new(
                span.clone(),
                "the config is too large once its queries are expanded",
                fix,
            ));
        }
        Ok(())
    }

    pub fn is_exhausted(&self) -> bool {
        self.work > MAX_WORK
    }

    /// Errors first, each kind in the order of the text.
    pub fn finish(self) -> Vec<Diagnostic> {
        let errors = self.errors.iter().map(|problem| (Severity::Error, problem));
        let warnings = self.warnings.iter().map(|problem| (Severity::Warning, problem));
        let mut all: Vec<_> = errors.chain(warnings).collect();
        all.sort_by_key(|(severity, problem)| (*severity == Severity::Warning, problem.span.start));
        let diagnostics = all.into_iter().map(|(severity, Problem { span, message, fix })| Diagnostic {
            severity,
            message: message.clone(),
            fix: fix.clone(),
            place: self.place(span),
        });
        let accepted = Accepted::by(self.text);
        diagnostics
            .filter(|it| it.severity == Severity::Error || !accepted.covers(it.place.line, &it.message))
            .collect()
    }
}
