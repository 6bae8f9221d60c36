//! Tells a node's config file that was edited from one that is merely old.
//!
//! A node offers its file at every start. The file may be any text that was ever deployed, since operators deploy that
//! very file and save the active config to it. So a text that the cluster knows is no edit, with one exception: the
//! files alone have been changed, and are changed back.

use itertools::iproduct;
use serde::{Deserialize, Serialize};

use crate::config_hash;

/// How many texts are told apart from edits.
pub const TEXTS_REMEMBERED: usize = 256;

const MAX_FINAL_LINE_BREAKS: usize = 8;

/// The hashes by which a text may be known, its own first. Editors, checkouts, shells and `!file` change its line ends, its
/// byte order mark and the line breaks at its end, none of which has a meaning.
pub fn spellings(config: &str) -> Vec<u64> {
    let bare = bare(config);
    let unix = bare.replace("\r\n", "\n");
    let windows = unix.replace('\n', "\r\n");
    let mut hashes = vec![config_hash(config)];
    for (mark, body, line_break) in iproduct!(["", "\u{feff}"], [bare, &unix, &windows], ["\n", "\r\n"]) {
        let mut text = format!("{mark}{body}");
        for _ in 0..=MAX_FINAL_LINE_BREAKS {
            hashes.push(config_hash(&text));
            text.push_str(line_break);
        }
    }
    hashes
}

/// Whether two texts are [spellings] of one config.
pub fn is_same_text(a: &str, b: &str) -> bool {
    bare(a).lines().eq(bare(b).lines())
}

fn bare(config: &str) -> &str {
    config.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n'])
}

/// A node's file, as its [hash](config_hash).
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub file: u64,
    /// The file of the node's previous start, and the version that was the newest once it had offered that.
    pub previous: Option<u64>,
    pub previous_version: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConfigFiles {
    /// The hashes of the texts that were deployed, or that a deploy has overtaken, oldest first.
    #[serde(rename = "files")] // Its stored name.
    known: Vec<u64>,
    /// Files that were refused. They are tried again at each start, until a deploy overtakes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    refused_files: Vec<u64>,
    /// The hash and the version of the last deploy, if a node's file made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_deploy: Option<(u64, u64)>,
    /// The other spellings of that text which nodes have offered since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    respellings: Vec<u64>,
    /// Whether `file_deploy` is known.
    #[serde(default)]
    pub keeps_file_deploy: bool,
}

impl ConfigFiles {
    pub fn known(&self) -> &[u64] {
        &self.known
    }

    /// The offer of `config`, under the hash by which that text is known here.
    pub fn recognize(&self, config: &str, offer: Offer) -> Offer {
        let hashes = spellings(config);
        let is_met = |hash: &&u64| self.known.contains(hash) || self.refused_files.contains(hash);
        let Some(&file) = hashes.iter().find(is_met) else { return offer };
        let previous = offer.previous.map(|it| if hashes.contains(&it) { file } else { it });
        Offer { file, previous, ..offer }
    }

    pub fn is_edit(&self, Offer { file, previous, previous_version }: Offer) -> bool {
        let Some(previous) = previous else { return false };
        // A node remembers a file that was refused only after it had been answered.
        let was_refused = |hash| self.refused_files.contains(&hash);
        // A node that was away may go from the same text to one that has since been undone. One that last started under an
        // earlier release has kept no version.
        let undoes = |(hash, version)| {
            (previous == hash || self.respellings.contains(&previous) || was_refused(previous))
                && previous_version.is_none_or(|it| it >= version)
        };
        was_refused(file)
            || previous != file && (!self.known.contains(&file) || self.file_deploy.is_some_and(undoes))
    }

    /// Forgets the deploys since `earlier`, but no refusal.
    pub fn go_back_to(&mut self, earlier: Self) {
        for file in std::mem::replace(self, earlier).refused_files {
            self.note_refusal(file);
        }
    }

    /// Whether the last deploy was of this text, and by a node's file.
    pub fn has_deployed(&self, hash: u64) -> bool {
        self.file_deploy.is_some_and(|(file, _)| file == hash)
    }

    /// `file_version` is its version, if a node's file made it.
    pub fn note_deploy(&mut self, hash: u64, file_version: Option<u64>) {
        for overtaken in std::mem::take(&mut self.refused_files) {
            self.note(overtaken);
        }
        self.note(hash);
        self.file_deploy = file_version.map(|version| (hash, version));
        self.keeps_file_deploy = true;
        self.respellings.clear();
    }

    /// A node has offered the last deploy's text under this hash, and keeps that as its previous file.
    pub fn note_respelling(&mut self, file: u64) {
        if self.file_deploy.is_some_and(|(hash, _)| hash != file) {
            remember(&mut self.respellings, file);
        }
    }

    /// No text has one with mixed line ends among its [`spellings`], so that is known by an even one too.
    pub fn note_mixed_line_ends(&mut self, config: &str) {
        let even = bare(config).replace("\r\n", "\n");
        if !spellings(&even).contains(&config_hash(config)) {
            self.note(config_hash(&even));
        }
    }

    pub fn note_refusal(&mut self, file: u64) {
        remember(&mut self.refused_files, file);
    }

    /// No file can undo the last deploy any more. Either that waits for a migration, and a file that goes back may be a saved copy
    /// of the active config, or later deploys were lost.
    pub fn forget_file_deploy(&mut self) {
        self.file_deploy = None;
    }

    pub fn note(&mut self, hash: u64) {
        self.refused_files.retain(|file| *file != hash);
        remember(&mut self.known, hash);
    }

    /// Adds texts that were deployed before all those that are known.
    pub fn note_earlier(&mut self, hashes: &[u64]) {
        for hash in hashes.iter().rev() {
            if self.known.len() < TEXTS_REMEMBERED && !self.known.contains(hash) {
                self.known.insert(0, *hash);
            }
        }
    }
}

/// Makes this the latest of the hashes.
pub fn remember(hashes: &mut Vec<u64>, hash: u64) {
    hashes.retain(|other| *other != hash);
    hashes.push(hash);
    hashes.drain(..hashes.len().saturating_sub(TEXTS_REMEMBERED));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(file: u64, previous: u64, previous_version: u64) -> Offer {
        Offer { file, previous: Some(previous), previous_version: Some(previous_version) }
    }

    #[test]
    fn a_file_is_an_edit_once_however_many_nodes_bring_it() {
        let mut files = ConfigFiles::default();
        files.note_deploy(10, Some(1));
        assert!(!files.is_edit(Offer { file: 90, previous: None, previous_version: None }), "a new node");
        assert!(!files.is_edit(offer(10, 10, 1)), "a plain restart");

        assert!(files.is_edit(offer(20, 10, 1)), "an edit");
        files.note_deploy(20, Some(2));
        assert!(!files.is_edit(offer(20, 10, 1)), "the same edit on the next node");
        files.note_deploy(30, Some(3));
        assert!(!files.is_edit(offer(20, 10, 1)), "and on a late node, after a further edit");
        assert!(files.is_edit(offer(20, 30, 3)), "but undoing that further edit is one");
    }

    #[test]
    fn an_edit_that_was_undone_is_made_again_only_by_a_node_that_saw_it_undone() {
        let mut files = ConfigFiles::default();
        for (version, file) in [(1, 10), (2, 20), (3, 10)] {
            files.note_deploy(file, Some(version));
        }
        assert!(!files.is_edit(offer(20, 10, 1)));
        assert!(files.is_edit(offer(20, 10, 3)));
    }

    #[test]
    fn a_refused_file_is_tried_again_until_a_deploy_overtakes_it() {
        let mut files = ConfigFiles::default();
        files.note_deploy(10, Some(1));
        files.note_refusal(20);
        assert!(files.is_edit(offer(20, 10, 1)));
        files.note_deploy(30, None);
        assert!(!files.is_edit(offer(20, 10, 1)));
    }
}
