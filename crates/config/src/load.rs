//! Finding a config's text: in a file, or in the environment.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use crate::file::File as Keys;
use crate::node::{self, Value};
use crate::reader::Reader;
use crate::shape::Shape;
use crate::unknown::{describe_invisible, is_invisible};
use crate::{Config, Diagnostic, Invalid};

const PATH_VARIABLE: &str = "POWERSYNC_CONFIG_PATH";
const TEXT_VARIABLE: &str = "POWERSYNC_CONFIG_B64";
/// The variables that can hold the sync config's text. The second is the older name.
const SYNC_TEXT_VARIABLES: [&str; 2] = ["POWERSYNC_SYNC_CONFIG_B64", "POWERSYNC_SYNC_RULES_B64"];
const DEFAULT_PATH: &str = "service.yaml";
const MAX_FILE_BYTES: u64 = 4 << 20;

pub type Environment = HashMap<String, String>;

#[derive(Clone, Debug)]
pub struct Loaded {
    pub config: Config,
    /// Findings that are worth showing, but are no reason to stop.
    pub notices: Vec<Diagnostic>,
}

/// Reads the first of: `path`, `POWERSYNC_CONFIG_B64`, `POWERSYNC_CONFIG_PATH`, `./service.yaml`.
pub fn load(path: Option<&Path>, environment: &Environment) -> Result<Loaded, Invalid> {
    if path.is_none()
        && let Some(text) = decode_variable(TEXT_VARIABLE, environment)?
    {
        return parse(&text, TEXT_VARIABLE, Path::new(""), environment);
    }
    let path = path.unwrap_or(Path::new(environment.get(PATH_VARIABLE).map_or(DEFAULT_PATH, String::as_str)));
    let origin = path.display().to_string();
    let text = read_text(path).map_err(|error| Diagnostic::new(&origin, None, error.to_string()))?;
    parse(&text, &origin, path.parent().unwrap_or(Path::new("")), environment)
}

/// Checks YAML or JSON `text`. Messages call it `origin`, and its relative paths start from `folder`.
pub fn parse(text: &str, origin: &str, folder: &Path, environment: &Environment) -> Result<Loaded, Invalid> {
    let text = text.trim_start_matches('\u{feff}');
    let mut reader =
        Reader { origin, folder, environment, is_cloud: false, errors: Vec::new(), notices: Vec::new() };
    let keys = match node::parse(text) {
        Ok(root) if matches!(root.value, Value::Null) => Some(Keys::default()),
        Ok(root) => Keys::read(root, &mut reader),
        Err(_) if text.trim_start().starts_with("```") => {
            reader.error(None, "the file starts with a Markdown code fence; remove the lines with ```")
        }
        Err(error) => {
            reader.errors.push(Diagnostic::from_yaml(origin, &error));
            None
        }
    };
    let sync_text = SYNC_TEXT_VARIABLES.into_iter().find_map(|name| {
        let text = decode_variable(name, environment).map_err(|error| reader.errors.push(error));
        Some((name.to_owned(), text.ok()??))
    });
    let config = keys.map(|keys| reader.config(keys, sync_text));
    let Reader { mut errors, mut notices, .. } = reader;
    if !errors.is_empty() {
        errors.extend(first_invisible(text, origin));
    }
    errors.sort_by_key(|error| error.position);
    notices.sort_by_key(|notice| notice.position);
    match config {
        Some(config) if errors.is_empty() => Ok(Loaded { config, notices }),
        partial => Err(Invalid { errors, notices, partial: partial.map(Box::new) }),
    }
}

/// The likely cause of errors that make no sense to someone who looks at the file.
fn first_invisible(text: &str, origin: &str) -> Option<Diagnostic> {
    (1..).zip(text.lines()).find_map(|(number, line)| {
        let (column, char) = (1..)
            .zip(line.chars())
            .take_while(|(_, char)| *char != '#')
            .find(|(_, char)| is_invisible(*char))?;
        let message = format!("this line has {}", describe_invisible(char));
        Some(Diagnostic { origin: origin.to_owned(), position: Some((number, column)), message })
    })
}

/// Reads a UTF-8 file of up to 4 MiB.
pub fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other("the file is larger than 4 MiB"));
    }
    String::from_utf8(bytes)
        .map_err(|_| io::Error::other("the file's encoding is not UTF-8; save it as UTF-8"))
}

fn decode_variable(name: &str, environment: &Environment) -> Result<Option<String>, Diagnostic> {
    let Some(encoded) = environment.get(name).filter(|encoded| !encoded.is_empty()) else { return Ok(None) };
    // The `base64` command wraps its lines.
    let encoded: String = encoded.split_whitespace().collect();
    let text = BASE64_STANDARD.decode(encoded).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    text.map(Some).ok_or_else(|| Diagnostic::new(name, None, "expected UTF-8 text in base64"))
}
