//! A node's directory, which one process holds at a time. [`Part`] lists everything that a node writes.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bucketsync_cluster::REVISION;
use bucketsync_disk::{Dir, final_name};

/// The lock file's text is this, and then the revision of the last program that opened the directory. A release before 0.5
/// refuses that text, and shows its first 40 bytes.
const OPENED_BY: &str = "needs bucketsync of revision ";
/// The lock file's text up to release 0.4.1.
const FIRST_LAYOUT: &str = "bucketsync data directory, layout 1";
/// A node that was just killed holds the lock until the kernel has freed its memory.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const WIPE_ATTEMPTS: u32 = 10;
/// A freshly made file system has this one entry.
const LOST_AND_FOUND: &str = "lost+found";

/// An entry of the directory. A node writes nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Why this node must be refilled from a peer, while it must.
    Damaged,
    /// The damaged store and index, until the node has been refilled.
    Quarantine,
    /// The buckets.
    Store,
    /// The row index.
    Index,
    /// The replicated log, and the node's identity.
    Log,
    /// The databases that are being built for clients, or kept for the next.
    Snapshots,
    /// The list of devices, if the node is or was a voter.
    Devices,
    /// Locked while a node runs. It names the oldest release that may open the directory.
    Lock,
    /// A hash of the sync config file that this node last offered to the cluster, and the version in the reply.
    OfferedConfig,
    /// When the files were last scrubbed.
    Scrubbed,
    /// When deleted rows were last purged from the row index.
    Purged,
}

impl Part {
    /// In the order in which they are erased.
    pub const ALL: [Self; 11] = [
        Self::Damaged,
        Self::Quarantine,
        Self::Store,
        Self::Index,
        Self::Log,
        Self::Snapshots,
        Self::Devices,
        Self::Lock,
        Self::OfferedConfig,
        Self::Scrubbed,
        Self::Purged,
    ];

    fn name(self) -> &'static str {
        match self {
            Self::Damaged => "damaged",
            Self::Quarantine => "quarantine",
            Self::Store => "store",
            Self::Index => "index",
            Self::Log => "log",
            Self::Snapshots => "snapshots",
            Self::Devices => "devices",
            Self::Lock => "lock",
            Self::OfferedConfig => "offered-config",
            Self::Scrubbed => "scrubbed",
            Self::Purged => "purged",
        }
    }

    /// The part that one of [`DataDir::files`] belongs to, and its path within that.
    pub fn of(path: &str) -> Option<(Self, &str)> {
        let (name, within) = path.split_once('/').unwrap_or((final_name(path), ""));
        Self::ALL.into_iter().find(|part| part.name() == name).map(|part| (part, within))
    }
}

pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    pub fn open(path: &Path) -> Result<Self> {
        Self::lock(path).with_context(|| format!("cannot use {} as the data directory", path.display()))
    }

    fn lock(path: &Path) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        if !path.join(Part::Lock.name()).exists() {
            let foreign = fs::read_dir(path)?.flatten().find(|entry| entry.file_name() != LOST_AND_FOUND);
            if let Some(entry) = foreign {
                bail!(
                    "it holds {}, but no node's data; give an empty directory",
                    entry.file_name().display()
                );
            }
        }
        let mut lock =
            File::options().read(true).append(true).create(true).open(path.join(Part::Lock.name()))?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while let Err(refusal) = lock.try_lock() {
            match refusal {
                TryLockError::WouldBlock => {
                    ensure!(Instant::now() < deadline, "another node is running in it")
                }
                TryLockError::Error(error) => return Err(error.into()),
            }
            std::thread::sleep(LOCK_PATIENCE / 100);
        }
        claim(&mut lock, path)?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    pub fn log(&self) -> PathBuf {
        self.path_of(Part::Log)
    }

    pub fn store(&self) -> PathBuf {
        self.path_of(Part::Store)
    }

    pub fn snapshots(&self) -> PathBuf {
        self.path_of(Part::Snapshots)
    }

    pub fn devices(&self) -> PathBuf {
        self.path_of(Part::Devices)
    }

    pub fn index(&self) -> PathBuf {
        self.path_of(Part::Index)
    }

    /// The file's hash, and the version in the cluster's reply.
    pub fn offered_config(&self) -> (Option<u64>, Option<u64>) {
        let text = fs::read_to_string(self.path_of(Part::OfferedConfig)).unwrap_or_default();
        // Earlier releases wrote no check. A damaged hash would make the file pass for an edited one.
        match text.split(' ').map(|number| number.parse::<u64>().ok()).collect::<Vec<_>>()[..] {
            [hash] => (hash, None),
            [hash, version] => (hash, version),
            [Some(hash), Some(version), check] if check == Some(hash ^ version) => {
                (Some(hash), Some(version))
            }
            _ => (None, None),
        }
    }

    pub fn set_offered_config(&self, hash: u64, version: u64) -> io::Result<()> {
        self.replace(Part::OfferedConfig, &format!("{hash} {version} {}", hash ^ version))
    }

    /// For a part that is a file of one number.
    pub fn number(&self, part: Part) -> Option<u64> {
        fs::read_to_string(self.path_of(part)).ok()?.parse().ok()
    }

    pub fn set_number(&self, part: Part, number: u64) -> io::Result<()> {
        self.replace(part, &number.to_string())
    }

    /// What an earlier run found, if the node has not been refilled since.
    pub fn damage(&self) -> Option<String> {
        fs::read_to_string(self.path_of(Part::Damaged)).ok()
    }

    pub fn mark_damaged(&self, why: &str) -> io::Result<()> {
        self.replace(Part::Damaged, why)
    }

    pub fn mark_refilled(&self) -> io::Result<()> {
        ignore_missing(fs::remove_dir_all(self.path_of(Part::Quarantine)))?;
        fs::remove_file(self.path_of(Part::Damaged))?;
        File::open(&self.path)?.sync_all()
    }

    /// Moves the store and the index aside. They are kept, since no peer may turn out to have a better copy.
    /// If a repair was cut short, what was moved aside before stays, and the half-filled parts are deleted.
    pub fn quarantine(&self) -> io::Result<PathBuf> {
        let quarantine = self.path_of(Part::Quarantine);
        fs::create_dir_all(&quarantine)?;
        for part in [Part::Store, Part::Index] {
            let (live, kept) = (self.path_of(part), quarantine.join(part.name()));
            if kept.exists() {
                ignore_missing(fs::remove_dir_all(live))?;
            } else {
                ignore_missing(fs::rename(live, kept))?;
            }
        }
        Ok(quarantine)
    }

    /// Deletes everything but the lock. If this is cut short, the next start takes what is left for damaged, and refills it.
    pub fn wipe(&self) -> io::Result<()> {
        if self.mark_damaged("an ephemeral replica was stopped while it wiped its disk").is_err() {
            // A full disk still has room for an empty file.
            File::create(self.path_of(Part::Damaged))?;
            File::open(&self.path)?.sync_all()?;
        }
        for part in Part::ALL.into_iter().rev().filter(|&part| part != Part::Lock) {
            let mut attempts = 1..WIPE_ATTEMPTS;
            // A merge that is still running may add a file.
            while let Err(error) = ignore_missing(empty(&self.path_of(part))) {
                attempts.next().ok_or(error)?;
            }
        }
        match self.files()?.into_iter().find(|file| file != Part::Lock.name()) {
            Some(file) => Err(io::Error::other(format!("{file} is still in the data directory"))),
            None => File::open(&self.path)?.sync_all(),
        }
    }

    /// The path of every file, from the top of the directory. A link to a folder is followed only if it is a part.
    pub fn files(&self) -> io::Result<BTreeSet<String>> {
        let (mut files, mut folders) = (BTreeSet::new(), vec![(self.path.clone(), String::new())]);
        while let Some((folder, prefix)) = folders.pop() {
            // The node is running, so what was listed may be gone already.
            ignore_missing(fs::read_dir(folder).and_then(|mut entries| {
                entries.try_for_each(|entry| {
                    let entry = entry?;
                    let path = format!("{prefix}{}", entry.file_name().to_string_lossy());
                    let is_part = prefix.is_empty() && Part::of(&path).is_some();
                    if entry.file_type().is_ok_and(|it| it.is_dir()) || is_part && entry.path().is_dir() {
                        folders.push((entry.path(), format!("{path}/")));
                    } else {
                        files.insert(path);
                    }
                    Ok(())
                })
            }))
            // It is usually root's alone.
            .or_else(|error| {
                let is_shut = error.kind() == io::ErrorKind::PermissionDenied;
                if is_shut && prefix.trim_end_matches('/').ends_with(LOST_AND_FOUND) {
                    Ok(())
                } else {
                    Err(error)
                }
            })?;
        }
        Ok(files)
    }

    fn path_of(&self, part: Part) -> PathBuf {
        self.path.join(part.name())
    }

    fn replace(&self, part: Part, text: &str) -> io::Result<()> {
        Ok(Dir::existing(&self.path).replace(part.name(), text.as_bytes())?)
    }
}

/// Refuses a directory that a later release has opened, and keeps earlier releases out of this one. Two voters whose
/// programs were rolled back could otherwise lead on data that they misread.
fn claim(lock: &mut File, directory: &Path) -> Result<()> {
    let (mut found, own) = (Vec::new(), format!("{OPENED_BY}{REVISION}\n"));
    lock.read_to_end(&mut found)?;
    if found == own.as_bytes() {
        return Ok(());
    }
    let text = str::from_utf8(&found).unwrap_or("?").trim_end();
    match text.strip_prefix(OPENED_BY).and_then(|it| it.parse::<u32>().ok()) {
        Some(revision) => ensure!(
            revision <= REVISION,
            "a later release has opened it; run that release, or give this one an empty directory"
        ),
        None => ensure!(
            ["", FIRST_LAYOUT].contains(&text),
            "its file `lock` says \"{}\", so another version of bucketsync wrote it; if that file is only damaged, empty it",
            found[..found.len().min(40)].trim_ascii().escape_ascii()
        ),
    }
    lock.set_len(0)?;
    lock.write_all(own.as_bytes())?;
    lock.sync_all()?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Deletes a file, or durably all that is in a folder. The folder stays, since it may be another disk or a link to one.
fn empty(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        return fs::remove_file(path);
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() {
            ignore_missing(fs::remove_file(entry.path()))?;
        } else if entry.file_name() != LOST_AND_FOUND {
            ignore_missing(fs::remove_dir_all(entry.path()))?;
        }
    }
    File::open(path)?.sync_all()
}

pub fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(path: &Path) -> String {
        format!("{:#}", DataDir::open(path).err().unwrap())
    }

    #[test]
    fn one_node_holds_a_directory_at_a_time_and_the_next_waits_for_it_to_die() {
        let dir = tempfile::tempdir().unwrap();
        let first = DataDir::open(dir.path()).unwrap();
        assert!(refusal(dir.path()).ends_with("another node is running in it"));
        std::thread::spawn(move || {
            std::thread::sleep(LOCK_PATIENCE / 10);
            drop(first);
        });
        DataDir::open(dir.path()).unwrap();
    }

    #[test]
    fn a_directory_of_other_files_or_of_another_version_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("thesis.tex"), "").unwrap();
        assert!(refusal(dir.path()).contains("it holds thesis.tex"));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        fs::write(dir.path().join(Part::Lock.name()), "layout 2").unwrap();
        assert!(refusal(dir.path()).contains("another version"));
    }

    #[test]
    fn a_directory_is_opened_by_no_release_before_the_last_that_did() {
        let dir = tempfile::tempdir().unwrap();
        let (lock, text) =
            (dir.path().join(Part::Lock.name()), |revision| format!("{OPENED_BY}{revision}\n"));
        for earlier in [format!("{FIRST_LAYOUT}\n"), text(REVISION - 1)] {
            fs::write(&lock, earlier).unwrap();
            DataDir::open(dir.path()).unwrap();
            assert_eq!(fs::read_to_string(&lock).unwrap(), text(REVISION));
        }
        fs::write(&lock, text(REVISION + 1)).unwrap();
        assert!(refusal(dir.path()).contains("a later release has opened it"));
    }

    #[test]
    fn a_damaged_digit_makes_no_config_file_pass_for_an_edited_one() {
        let dir = tempfile::tempdir().unwrap();
        let data_dir = DataDir::open(dir.path()).unwrap();
        data_dir.set_offered_config(12345, 7).unwrap();
        assert_eq!(data_dir.offered_config(), (Some(12345), Some(7)));
        let path = data_dir.path_of(Part::OfferedConfig);
        fs::write(&path, fs::read_to_string(&path).unwrap().replacen('1', "2", 1)).unwrap();
        assert_eq!(data_dir.offered_config(), (None, None));
    }

    #[test]
    fn a_damaged_lock_file_is_named_with_its_remedy() {
        let dir = tempfile::tempdir().unwrap();
        let lock = dir.path().join(Part::Lock.name());
        fs::write(&lock, [0xff; 9]).unwrap();
        assert!(refusal(dir.path()).contains("`lock`"));
        fs::write(&lock, "").unwrap();
        DataDir::open(dir.path()).unwrap();
    }
}
