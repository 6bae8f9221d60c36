//! Text for a terminal. Results go to standard output, and progress to standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bucketsync_ingest::CopyStatus;
use comfy_table::Table;
use comfy_table::presets::NOTHING;
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

pub const POLL: Duration = Duration::from_millis(200);

/// Prints a line. Control characters are shown escaped, since user agents and row ids come from strangers.
pub fn print(text: impl Display) -> Result<()> {
    print_escaped(&text.to_string(), |control| control.escape_default().to_string())
}

/// The same, with JSON's escapes. serde leaves the control characters from DEL on as they are.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_escaped(&serde_json::to_string_pretty(value)?, |control| format!("\\u{:04x}", control as u32))
}

fn print_escaped(text: &str, escape: impl Fn(char) -> String) -> Result<()> {
    let mut shown = String::new();
    for character in text.trim_end().chars() {
        match character {
            '\n' | '\t' => shown.push(character),
            _ if character.is_control() => shown += &escape(character),
            _ => shown.push(character),
        }
    }
    print_verbatim(&(shown + "\n"))
}

/// Prints text as it is. It is no error if the reader has gone, as `head` does.
pub fn print_verbatim(text: &str) -> Result<()> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Lays out rows in columns under these headings. The text ends with a newline.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(NOTHING).set_header(headings).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

pub fn count(number: u64) -> String {
    HumanCount(number).to_string()
}

pub fn bytes(number: u64) -> String {
    DecimalBytes(number).to_string()
}

pub fn seconds(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..60.0 => format!("{seconds:.1} s"),
        _ => humantime::format_duration(Duration::from_secs(seconds as u64)).to_string(),
    }
}

pub fn time(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

pub fn known<T>(value: Option<T>, format: impl FnOnce(T) -> String) -> String {
    value.map_or_else(|| "-".into(), format)
}

/// A spinner that turns into a bar when there is something to count. Only a terminal sees it.
pub struct Progress(ProgressBar);

impl Progress {
    pub fn start(message: impl Into<String>) -> Self {
        let bar = ProgressBar::no_length().with_message(message.into()).with_finish(ProgressFinish::AndClear);
        let progress = Self(bar);
        progress.show(None);
        progress.0.enable_steady_tick(POLL / 2);
        progress
    }

    /// Shows a bar if `done` gives the work done and its total, and otherwise a spinner.
    pub fn show(&self, done: Option<(u64, u64)>) {
        let template = match done {
            Some(_) => "{spinner} {msg} {bar:30} {human_pos}/{human_len} ({elapsed})",
            None => "{spinner} {msg} ({elapsed})",
        };
        self.0.set_style(ProgressStyle::with_template(template).expect("the templates are fixed"));
        if let Some((done, total)) = done {
            self.0.set_length(total.max(done));
            self.0.set_position(done);
        }
    }

    pub fn show_copy(&self, copy: Option<&CopyStatus>) {
        self.show(copy.map(|copy| (copy.rows_copied, copy.rows_estimated)));
    }
}
