//! The log on real files, against a list, and against damage. Power cuts are left to the simulation.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bucketsync_disk::{Dir, frame};
use bytes::Bytes;
use openraft::BasicNode;
use proptest::prelude::*;
use proptest::sample::Index as Pick;
use tempfile::TempDir;

use crate::packed::Data;
use crate::types::{LogEntry, Membership, Payload, log_id};
use crate::{Entry, Fault, Log, Sizes, Threads};

const TINY: Sizes = Sizes { segment_bytes: 300, cache_bytes: 0, batch_bytes: 4096 };

fn try_open(dir: &Path) -> io::Result<Arc<Log>> {
    let workers = Arc::new(Threads(tokio::runtime::Handle::current()));
    Log::open(Dir::existing(dir), workers, TINY, u64::MAX, false)
}

fn open(dir: &Path) -> Arc<Log> {
    try_open(dir).unwrap()
}

fn entry(term: u64, index: u64) -> LogEntry {
    let entry =
        Entry { shared: format!("entry {index} of term {term}").into(), voters_only: "voters".into() };
    LogEntry { log_id: log_id(term, index), payload: Payload::Normal(Data::new(&entry).unwrap()) }
}

async fn contents(log: &Arc<Log>) -> Vec<LogEntry> {
    let (mut entries, Range { start, end }) = (Vec::new(), log.range());
    while start + (entries.len() as u64) < end {
        entries.extend(log.read(start + entries.len() as u64..end).await.unwrap());
    }
    entries
}

/// A log of 30 entries in several files.
async fn filled(dir: &Path) -> (Arc<Log>, Vec<LogEntry>) {
    let (log, entries) = (open(dir), (0..30).map(|index| entry(1, index)).collect::<Vec<_>>());
    for pair in entries.chunks(2) {
        log.append_durably(pair.to_vec()).await.unwrap();
    }
    (log, entries)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

fn block_on(test: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(test);
}

#[derive(Clone, Debug)]
enum Step {
    Append(u64),
    AppendCommitted(u64),
    Truncate(Pick),
    Trim(Pick),
    Reopen,
}

#[derive(Clone, Debug)]
enum Damage {
    Flip(Pick, u8),
    Cut(Pick),
    Garbage(Vec<u8>),
    Remove,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (1..6u64).prop_map(Step::Append),
        2 => (1..6u64).prop_map(Step::AppendCommitted),
        1 => any::<Pick>().prop_map(Step::Truncate),
        1 => any::<Pick>().prop_map(Step::Trim),
        1 => Just(Step::Reopen),
    ]
}

fn damage() -> impl Strategy<Value = Damage> {
    prop_oneof![
        (any::<Pick>(), 0..8u8).prop_map(|(at, bit)| Damage::Flip(at, bit)),
        any::<Pick>().prop_map(Damage::Cut),
        any::<Vec<u8>>().prop_map(Damage::Garbage),
        Just(Damage::Remove),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_log_behaves_as_a_list(steps in prop::collection::vec(step(), 1..30)) {
        block_on(async {
            let dir = TempDir::new().unwrap();
            let (mut log, mut list, mut first) = (open(dir.path()), Vec::new(), 0);
            for (term, step) in (1..).zip(steps) {
                let end = first + list.len() as u64;
                match step {
                    Step::Append(count) => {
                        list.extend((end..end + count).map(|index| entry(term, index)));
                        log.append_durably(list[(end - first) as usize..].to_vec()).await.unwrap();
                    }
                    Step::AppendCommitted(count) => {
                        list.extend((end..end + count).map(|index| entry(term, index)));
                        log.append_committed(list[(end - first) as usize..].to_vec()).unwrap();
                    }
                    Step::Truncate(pick) => {
                        list.truncate(pick.index(list.len() + 1));
                        log.truncate(first + list.len() as u64).await.unwrap();
                    }
                    Step::Trim(pick) => {
                        first += list.drain(..pick.index(list.len() + 1)).count() as u64;
                        log.trim(first).await.unwrap();
                    }
                    Step::Reopen => {
                        log.write_behind().await.unwrap();
                        log = open(dir.path());
                    }
                }
                assert_eq!((log.range().start, contents(&log).await), (first, list.clone()));
            }
        });
    }

    #[test]
    fn any_damage_leaves_a_prefix_that_can_be_appended_to(file: Pick, damage in damage()) {
        block_on(async {
            let dir = TempDir::new().unwrap();
            let (_, entries) = filled(dir.path()).await;
            let files = files(dir.path());
            let (file, earlier_files) = (file.get(&files), file.index(files.len()));
            let mut bytes = fs::read(file).unwrap();
            match &damage {
                Damage::Flip(at, bit) => *at.get_mut(&mut bytes) ^= 1 << bit,
                Damage::Cut(at) => bytes.truncate(at.index(bytes.len())),
                Damage::Garbage(garbage) => bytes.extend(garbage),
                Damage::Remove => {}
            }
            if matches!(damage, Damage::Remove) { fs::remove_file(file) } else { fs::write(file, bytes) }.unwrap();

            let log = open(dir.path());
            let mut kept = contents(&log).await;
            assert!(entries.starts_with(&kept));
            assert!(file.ends_with("manifest") || kept.len() >= 2 * earlier_files);
            assert!(!matches!(damage, Damage::Garbage(_)) || kept == entries);
            kept.push(entry(2, kept.len() as u64));
            log.append_durably(kept[kept.len() - 1..].to_vec()).await.unwrap();
            assert_eq!(contents(&open(dir.path())).await, kept);
        });
    }
}

#[tokio::test]
async fn damage_under_a_running_log_is_reported_and_never_returned() {
    let dir = TempDir::new().unwrap();
    let (log, _) = filled(dir.path()).await;
    let first_file = &files(dir.path())[0];
    let mut bytes = fs::read(first_file).unwrap();
    bytes[20] ^= 1;
    fs::write(first_file, bytes).unwrap();
    assert!(log.read(0..30).await.is_err());
    assert!(matches!(*log.fault().borrow(), Some(Fault::Damaged(0))));
    log.truncate(0).await.unwrap();
    assert!(log.fault().borrow().is_none());
}

#[tokio::test]
async fn after_a_failed_write_the_log_takes_no_more() {
    let dir = TempDir::new().unwrap();
    let log = open(dir.path());
    let obstacle = dir.path().join(format!("{:020}.log", 0));
    fs::create_dir(&obstacle).unwrap();
    assert!(log.append_durably(vec![entry(1, 0)]).await.is_err());
    fs::remove_dir(obstacle).unwrap();
    assert!(log.append_durably(vec![entry(1, 1)]).await.is_err());
    assert!(matches!(*log.fault().borrow(), Some(Fault::Broken(_))));
    open(dir.path()).append_durably(vec![entry(2, 0)]).await.unwrap();
}

#[tokio::test]
async fn a_log_of_a_later_format_is_refused_and_left_alone() {
    let dir = TempDir::new().unwrap();
    filled(dir.path()).await;
    let (mut manifest, before) = (Vec::new(), files(dir.path()));
    crate::format::encode(&99u32, &mut manifest).unwrap();
    fs::write(dir.path().join("manifest"), manifest).unwrap();
    assert!(try_open(dir.path()).err().unwrap().to_string().contains("format 99"));
    assert_eq!(files(dir.path()), before);
}

fn framed(bodies: &[&[u8]]) -> Vec<u8> {
    let mut bytes = Vec::new();
    bodies.iter().for_each(|body| frame::append(&mut bytes, |out| out.write_all(body)).unwrap());
    bytes
}

fn snapshot(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    files(dir).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

#[tokio::test]
async fn a_sound_record_that_cannot_be_decoded_stops_the_log_and_is_left_alone() {
    // An unknown kind of entry, a further field, and a voter with no name.
    for body in [&[1, 30, 9][..], &[1, 30, 0, 7], &[1, 30, 2, 1, 1, 5, 0]] {
        let dir = TempDir::new().unwrap();
        filled(dir.path()).await;
        let last = files(dir.path()).into_iter().rfind(|file| !file.ends_with("manifest")).unwrap();
        fs::write(&last, [fs::read(&last).unwrap(), framed(&[body])].concat()).unwrap();
        let before = snapshot(dir.path());
        let error = try_open(dir.path()).err().unwrap().to_string();
        assert!(error.contains("entry 30") && error.contains("cannot decode"), "{error}");
        assert_eq!(snapshot(dir.path()), before);
    }
}

#[tokio::test]
async fn a_sound_manifest_that_cannot_be_decoded_stops_the_log_and_is_left_alone() {
    let dir = TempDir::new().unwrap();
    filled(dir.path()).await;
    fs::write(dir.path().join("manifest"), framed(&[&[2], &[0, 0, 0, 0, 0, 0, 0, 9]])).unwrap();
    let before = snapshot(dir.path());
    assert!(try_open(dir.path()).err().unwrap().to_string().contains("cannot decode"));
    assert_eq!(snapshot(dir.path()), before);
}

/// These bytes are format 2. They change only with the version, and with a migration.
#[tokio::test]
async fn format_2_is_written_and_read_byte_for_byte() {
    let nodes = BTreeMap::from([(7, BasicNode::new("a:1")), (8, BasicNode::new("b:1"))]);
    let membership = Membership::new(vec![[7].into()], nodes).unwrap();
    let [shared, voters_only] = ["all", "some"].map(|frame| Bytes::from(frame).into());
    let payloads = [
        Payload::Membership(membership),
        Payload::Blank,
        Payload::Normal(Data::Loaded { shared, voters_only }),
        Payload::Normal(Data::Gate(3)),
    ];
    let entries: Vec<_> = (0..)
        .zip(payloads)
        .map(|(index, payload)| LogEntry { log_id: log_id(300, index), payload })
        .collect();
    let records = framed(&[
        b"\xac\x02\x00\x02\x01\x01\x07\x02\x07\x03a:1\x08\x03b:1",
        b"\xac\x02\x01\x00",
        b"\xac\x02\x02\x01\x00\x03all\x04some",
        b"\xac\x02\x03\x03\x03",
    ]);
    let manifest =
        framed(&[b"\x02", b"\x01\xac\x02\x01\x01\xac\x02\x00\x01\x01\x07\x02\x07\x03a:1\x08\x03b:1\x00\x01\x07\x02\x07\x01\x00\x08\x02\x01\x04\x05\x01"]);

    let dir = TempDir::new().unwrap();
    let log = open(dir.path());
    log.append_durably(entries.clone()).await.unwrap();
    assert_eq!(contents(&open(dir.path())).await, entries);
    log.trim(2).await.unwrap();
    let last = Some(bucketsync_recovery::LogId { term: 4, index: 5 });
    let lineage = bucketsync_recovery::Lineage::default().extended(7, 1, None).extended(8, 2, last);
    log.relabel(lineage, crate::Contents::SharedOnly).await.unwrap();
    let written: Vec<_> = snapshot(dir.path()).into_iter().map(|(_, bytes)| bytes).collect();
    assert_eq!(written, [records, manifest]);
    assert_eq!(open(dir.path()).manifest(), log.manifest());
}

#[tokio::test]
async fn trimming_every_entry_leaves_no_file_of_them() {
    let dir = TempDir::new().unwrap();
    let (log, _) = filled(dir.path()).await;
    log.trim(30).await.unwrap();
    log.trim_backlog(|_, _| false).await.unwrap();
    assert_eq!(files(dir.path()), [dir.path().join("manifest")]);
    log.append_durably(vec![entry(1, 30)]).await.unwrap();
    assert_eq!(contents(&open(dir.path())).await, [entry(1, 30)]);
}

async fn retained(log: &Arc<Log>, from: u64) -> io::Result<Vec<LogEntry>> {
    let mut entries = Vec::new();
    while from + (entries.len() as u64) < log.range().end {
        entries.extend(log.read_retained(from + entries.len() as u64..u64::MAX).await?.into_iter().take(2));
    }
    Ok(entries)
}

#[tokio::test]
async fn trimmed_entries_are_read_from_the_backlog_across_a_restart() {
    for first in [17, 30] {
        let dir = TempDir::new().unwrap();
        let (log, entries) = filled(dir.path()).await;
        log.trim(first).await.unwrap();
        assert_eq!(retained(&log, 1).await.unwrap(), entries[1..]);
        log.close();
        let log = open(dir.path());
        assert_eq!((log.range().start, log.first_retained()), (first, 0));
        log.trim_backlog(|file, _| file.end > 9).await.unwrap();
        assert!((1..=9).contains(&log.first_retained()) && retained(&log, 0).await.is_err());
        assert_eq!(retained(&log, 9).await.unwrap(), entries[9..]);
    }
}

#[tokio::test]
async fn damage_in_the_backlog_costs_only_the_backlog_before_it() {
    let dir = TempDir::new().unwrap();
    let (log, entries) = filled(dir.path()).await;
    log.trim(25).await.unwrap();
    log.close();
    fs::write(dir.path().join(crate::segments::name_of(0)), "noise").unwrap();
    let log = open(dir.path());
    assert!(retained(&log, 0).await.is_err() && log.fault().borrow().is_none());
    let first = log.first_retained();
    assert!((1..25).contains(&first));
    assert_eq!(retained(&log, first).await.unwrap(), entries[first as usize..]);
    log.trim_backlog(|_, _| true).await.unwrap();
    assert_eq!(log.progress().first_on_disk, Some(first));
}
