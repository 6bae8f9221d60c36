//! `bucketsync erase`.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::client::Remote;
use super::output::{Progress, count};
use crate::admin::erase::{ArchiveErasure, EraseRequest, Erasure, NodeErasure};

#[derive(Args)]
pub struct Erase {
    /// Of the deleted rows' ids, remove only this one, as tablets see it. Only the buckets that held it are then sent again
    #[arg(long = "id", value_name = "ID")]
    ids: Vec<String>,
    /// The same, for each line of this file. `-` is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "ids")]
    ids_from: Option<PathBuf>,
    /// A read replica that is down for good, and whose disk you have deleted. Repeat it, or give a list with commas
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    forget: Vec<String>,
    #[command(flatten)]
    remote: Remote,
}

impl Erase {
    pub async fn run(self) -> Result<()> {
        let ids = match &self.ids_from {
            Some(path) => Some(read_ids(path).with_context(|| format!("cannot read {}", path.display()))?),
            None => (!self.ids.is_empty()).then_some(self.ids),
        };
        let promise = match ids {
            Some(_) => {
                "Done. These nodes hold no value that was deleted before now, and no deleted row with these ids."
            }
            None => "Done. These nodes hold no row that was deleted before now.",
        };
        let progress = Progress::start("Erasing deleted data");
        let erasure: Erasure =
            self.remote.connect()?.post("erase", &EraseRequest { ids, forget: self.forget }).await?;
        drop(progress);
        self.remote.print(&erasure, |erasure| describe(erasure, promise))?;
        ensure!(
            erasure.done,
            "{} may still hold deleted data; run `erase` again once they are ready",
            if erasure.archive.is_some() { "the archive or some nodes" } else { "some nodes" }
        );
        Ok(())
    }
}

fn read_ids(path: &PathBuf) -> io::Result<Vec<String>> {
    let text =
        if path.as_os_str() == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(path) };
    Ok(ids_in(&text?))
}

/// `psql` pads its lines, and a CSV may quote them. An id may have spaces or quotes of its own, so such a line counts both ways.
fn ids_in(text: &str) -> Vec<String> {
    let readings = text.trim_start_matches('\u{feff}').lines().flat_map(|line| {
        let unquoted = line.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let bare = unquoted.map_or_else(|| line.trim().to_owned(), |id| id.replace("\"\"", "\""));
        [(bare != line).then(|| line.to_owned()), Some(bare)]
    });
    readings.flatten().filter(|id| !id.is_empty()).collect()
}

fn describe(Erasure { done, nodes, archive }: &Erasure, promise: &str) -> String {
    let line = |NodeErasure { name, problem, .. }: &NodeErasure| match problem {
        None => format!("{name}: erased"),
        Some(why) => format!("{name}: NOT erased: {why}"),
    };
    let buckets = count(nodes.iter().map(|node| node.buckets).max().unwrap_or(0));
    let cost = format!("Buckets that an offline tablet may download again: {buckets}");
    nodes
        .iter()
        .map(line)
        .chain(archive.iter().map(describe_archive))
        .chain([cost])
        .chain(done.then(|| promise.into()))
        .collect::<Vec<_>>()
        .join("\n")
}

fn describe_archive(ArchiveErasure { url, problem, may_keep_versions }: &ArchiveErasure) -> String {
    match problem {
        Some(why) => format!("the archive {url}: NOT erased: {why}"),
        None if *may_keep_versions => format!(
            "the archive {url}: erased, but its bucket may keep old versions of objects. Those hold deleted data until \
             you or a lifecycle rule remove them"
        ),
        None => format!("the archive {url}: erased"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_ids_is_read_as_tools_save_it() {
        for saved in ["a1\nb2", "\u{feff}a1\r\nb2\r\n", " a1\n b2\n\n", "\"id\"\r\n\"a1\"\r\n\"b2\"\r\n"] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, saved).unwrap();
            let ids = read_ids(&file.path().into()).unwrap();
            assert!(ids.contains(&"a1".into()) && ids.contains(&"b2".into()), "{ids:?}");
        }
        assert_eq!(ids_in("\"a \"\"b\"\"\"\nc"), ["\"a \"\"b\"\"\"", "a \"b\"", "c"]);
    }
}
