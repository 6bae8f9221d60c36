//! What is wrong with a config, and where.

use std::fmt;

use serde::Serialize;
use serde_saphyr::{Error as YamlError, Location, MessageFormatter, UserMessageFormatter};

use crate::Config;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnostic {
    /// A file's path, or the name of the variable that held the text.
    pub origin: String,
    /// Line and column, from 1.
    pub position: Option<(u64, u64)>,
    pub message: String,
}

impl Diagnostic {
    pub(crate) fn new(origin: &str, at: Option<Location>, message: impl Into<String>) -> Self {
        let position = at.filter(|at| *at != Location::UNKNOWN).map(|at| (at.line(), at.column()));
        Self { origin: origin.to_owned(), position, message: message.into() }
    }

    pub(crate) fn from_yaml(origin: &str, error: &YamlError) -> Self {
        // The line is not shown, since it may hold a password.
        let message = UserMessageFormatter.format_message(error.original_error());
        let fix =
            if message.contains("a tab") || message.contains("tabs") { "; indent with spaces" } else { "" };
        Self::new(origin, error.location(), format!("{message}{fix}"))
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.position {
            Some((line, column)) => write!(f, "{}:{line}:{column}: {}", self.origin, self.message),
            None => write!(f, "{}: {}", self.origin, self.message),
        }
    }
}

/// A config that cannot be used.
#[derive(Clone, Debug, PartialEq)]
pub struct Invalid {
    /// The reasons why it cannot be used. There is at least one.
    pub errors: Vec<Diagnostic>,
    pub notices: Vec<Diagnostic>,
    /// What could be read, with defaults for the rest. It is fit only for finding more errors.
    pub partial: Option<Box<Config>>,
}

impl From<Diagnostic> for Invalid {
    fn from(error: Diagnostic) -> Self {
        Self { errors: vec![error], notices: Vec::new(), partial: None }
    }
}

impl fmt::Display for Invalid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.errors.iter().map(Diagnostic::to_string).collect::<Vec<_>>().join("\n"))
    }
}

impl std::error::Error for Invalid {}
