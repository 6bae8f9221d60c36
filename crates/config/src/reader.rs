//! Turns scalars into values. It carries on past an error, so that one run reports them all.

use std::ops::RangeInclusive;
use std::path::Path;

use serde_saphyr::Location;

use crate::shape::{OneOrMany, Scalar};
use crate::{Diagnostic, Environment, read_text};

type Field = Option<Scalar>;

pub struct Reader<'a> {
    pub origin: &'a str,
    /// Where relative paths start.
    pub folder: &'a Path,
    pub environment: &'a Environment,
    /// The file is in the form that PowerSync Cloud takes, where `!env` reads any variable.
    pub is_cloud: bool,
    pub errors: Vec<Diagnostic>,
    pub notices: Vec<Diagnostic>,
}

impl Reader<'_> {
    /// Records an error, and returns the `None` that stands in for the value.
    pub fn error<T>(&mut self, at: impl Into<Option<Location>>, message: impl Into<String>) -> Option<T> {
        self.errors.push(Diagnostic::new(self.origin, at.into(), message));
        None
    }

    pub fn notice(&mut self, at: impl Into<Option<Location>>, message: impl Into<String>) {
        self.notices.push(Diagnostic::new(self.origin, at.into(), message));
    }

    fn scalar(&mut self, Scalar { text, tag, at }: &Scalar) -> Option<String> {
        let at = *at;
        match tag.as_deref() {
            Some("!env") => {}
            Some("!file") => {
                let (_, text) = self.file(&Some(Scalar { text: text.clone(), tag: None, at }))?;
                // Editors and `echo` end a file with a line break, which is no part of a secret.
                return Some(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned());
            }
            Some(tag) if tag.len() > 1 && tag.starts_with('!') => {
                return self.error(at, format!("unknown tag `{tag}`; the tags are `!env` and `!file`"));
            }
            _ => return Some(text.clone()),
        }
        // A cast adds nothing, as each key has one type.
        let (name, cast) = text.split_once("::").unwrap_or((text, "string"));
        if !matches!(cast, "string" | "number" | "boolean") {
            return self.error(at, format!("unknown cast `::{cast}`; use `::number` or `::boolean`"));
        }
        if !name.starts_with("PS_") && !self.is_cloud {
            return self.error(at, format!("`!env` reads only variables that start with PS_, not `{name}`"));
        }
        let value = self.environment.get(name).cloned();
        value.or_else(|| self.error(at, format!("the environment variable {name} is not set")))
    }

    pub fn text(&mut self, field: &Field) -> Option<String> {
        self.scalar(field.as_ref()?)
    }

    /// Reads a field through `convert`, whose error is the message to show.
    pub fn with<T>(&mut self, field: &Field, convert: impl FnOnce(&str) -> Result<T, String>) -> Option<T> {
        let scalar = field.as_ref()?;
        convert(&self.scalar(scalar)?).map_or_else(|message| self.error(scalar.at, message), Some)
    }

    pub fn list(&mut self, list: &[Scalar]) -> Vec<String> {
        list.iter().filter_map(|scalar| self.name(scalar)).collect()
    }

    pub fn one_or_many(&mut self, field: &Option<OneOrMany>) -> Vec<String> {
        field.as_ref().map_or(Vec::new(), |list| self.list(&list.0))
    }

    /// Text that is compared with something, without the line end that a variable or a block scalar often brings.
    pub fn name(&mut self, scalar: &Scalar) -> Option<String> {
        self.scalar(scalar).map(|text| text.trim().to_owned())
    }

    pub fn number<T: TryFrom<u64>>(&mut self, field: &Field, range: RangeInclusive<u64>) -> Option<T> {
        self.with(field, |text| {
            let number = text.trim().parse().ok().filter(|number| range.contains(number));
            number.and_then(|number| T::try_from(number).ok()).ok_or_else(|| {
                format!("expected a whole number from {} to {}, not `{text}`", range.start(), range.end())
            })
        })
    }

    pub fn choice<T: Copy>(&mut self, field: &Field, choices: &[(&str, T)]) -> Option<T> {
        self.with(field, |text| {
            let chosen = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text.trim()));
            chosen.map(|(_, value)| *value).ok_or_else(|| {
                let names: Vec<_> = choices.iter().map(|(name, _)| *name).collect();
                format!("expected one of {}, not `{text}`", names.join(", "))
            })
        })
    }

    pub fn flag(&mut self, field: &Field) -> Option<bool> {
        self.choice(field, &[("true", true), ("false", false)])
    }

    /// The path and the text of the file that a field names.
    pub fn file(&mut self, field: &Field) -> Option<(String, String)> {
        let (folder, Scalar { text: name, tag, .. }) = (self.folder, field.as_ref()?);
        self.with(field, |path| {
            let path = folder.join(path);
            let text = read_text(&path).map_err(|error| match tag.as_deref() {
                // What was looked up may be the secret itself, in place of its path.
                Some(tag @ ("!env" | "!file")) => {
                    format!("this key takes a path, and `{tag} {name}` gives none that can be read: {error}")
                }
                _ if name.contains('\n') => "this key takes the path of a file, and not its contents".into(),
                _ => format!("cannot read {}: {error}", path.display()),
            })?;
            Ok((path.display().to_string(), text))
        })
    }

    /// Like [`Reader::file`], for a key that the section at `at` must have.
    pub fn required_file(&mut self, key: &str, field: &Field, at: Location) -> Option<String> {
        match field {
            Some(_) => self.file(field).map(|(_, text)| text),
            None => self.error(at, format!("`{key}` is missing")),
        }
    }
}
