use std::sync::Arc;
use std::time::Duration;

use bucketsync_disk::Dir;
use bucketsync_log::Workers;
use bucketsync_log::types::{self, LogEntry, Payload};
use bucketsync_recovery::{Lineage, LogId, Membership, Owner, Report, State};
use bucketsync_transfer::Export;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::format::CHUNK_BYTES;
use crate::ownership::{Choice, Claimant, Right, choose};
use crate::*;

struct Inline;

impl Workers for Inline {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

fn workers() -> Arc<dyn Workers> {
    Arc::new(Inline)
}

async fn upload(
    archive: &Archive,
    files: &[(&str, &[u8])],
    earlier: (Option<&Header>, &KnownFiles),
    next: u64,
) -> Uploaded {
    let folder = tempfile::tempdir().unwrap();
    let pin = |(name, bytes): &(&str, &[u8])| {
        std::fs::write(folder.path().join(name), bytes).unwrap();
        Dir::existing(folder.path()).pin(name, None).unwrap()
    };
    let export =
        ((&types::Position::default()).into(), Export::default().with("store", files.iter().map(pin)));
    archive.upload(&workers(), export, earlier, next, drop).await.unwrap()
}

/// With one entry, whose index is its sequence number.
fn segment(sequence: u64, image: ImageLink) -> Segment {
    let (lineage, last) = (Lineage::default().extended(7, 1, None), Some(LogId { term: 1, index: sequence }));
    let source = Source { address: "db".into(), instance: "first".into() };
    let header = Header {
        sequence,
        lineage,
        term: 1,
        source,
        time_ms: 0,
        start: sequence,
        last,
        image,
        imager: None,
        log_bytes: 0,
    };
    Segment {
        header,
        entries: vec![LogEntry { log_id: types::log_id(1, sequence), payload: Payload::Blank }],
    }
}

fn first_segment(sequence: u64, list: Chunk) -> Segment {
    segment(sequence, ImageLink { list, first_segment: sequence, first_entry: sequence })
}

#[tokio::test(start_paused = true)]
async fn only_new_chunks_are_uploaded_and_only_our_useless_objects_are_deleted() {
    let archive = Archive::on("test", Ok(Box::new(InMemory::new())));
    let large: Vec<u8> = (0..CHUNK_BYTES / 2 + 1).flat_map(u32::to_le_bytes).collect();
    let first =
        upload(&archive, &[("run-1", &large), ("run-2", b"old")], (None, &KnownFiles::default()), 0).await;
    let head = first_segment(0, first.list);
    archive.append(&head).await.unwrap();
    archive.create("data/not-ours", "".into()).await.unwrap();

    let (before, files) =
        (archive.uploaded_bytes(), [("run-1", &large[..]), ("run-3", b"new"), ("empty", b"")]);
    let head = first_segment(1, upload(&archive, &files, (Some(&head.header), &first.files), 1).await.list);
    archive.append(&head).await.unwrap();
    archive.append(&head).await.expect("an append may be repeated");
    archive.collect(&head.header).await.unwrap();
    assert!(archive.uploaded_bytes() - before < 2000);
    assert_eq!(
        (archive.chunks().await.unwrap().len(), archive.sequences().await.unwrap()),
        (3 + 1 + 1, [1].into())
    );
    archive.get("data/not-ours").await.unwrap();

    let (folder, image) = (tempfile::tempdir().unwrap(), archive.whole_image(&head.header).await.unwrap());
    let part = ImagePart::new(&archive, &image, "store");
    for bytes in [BLOCK_BYTES..2 * BLOCK_BYTES, 63 * BLOCK_BYTES..large.len() as u64] {
        assert!(
            part.read("run-1", bytes.clone()).await.unwrap()
                == large[bytes.start as usize..bytes.end as usize]
        );
    }
    let dir = Dir::existing(folder.path());
    archive.download(&workers(), &image, move |_| Ok(dir.clone()), drop).await.unwrap();
    files
        .iter()
        .for_each(|(name, bytes)| assert!(std::fs::read(folder.path().join(name)).unwrap() == *bytes));
}

#[tokio::test(start_paused = true)]
async fn chunks_of_a_lost_log_are_deleted_but_only_beside_a_whole_image() {
    let (archive, known) = (Archive::on("test", Ok(Box::new(InMemory::new()))), KnownFiles::default());
    upload(&archive, &[("a", b"old")], (None, &known), 500).await;
    let head = first_segment(0, upload(&archive, &[("a", b"new")], (None, &known), 0).await.list);
    archive.append(&head).await.unwrap();
    let new = Chunk { generation: 0, checksum: bucketsync_transfer::checksum(b"new") };
    archive.delete(vec![new.name()]).await.unwrap();
    assert!(matches!(archive.collect(&head.header).await, Err(Error::Damaged(_))));
    assert_eq!(archive.chunks().await.unwrap().len(), 3);
    upload(&archive, &[("a", b"new")], (None, &known), 0).await;
    archive.collect(&head.header).await.unwrap();
    assert_eq!(Vec::from_iter(archive.chunks().await.unwrap().keys().map(|it| it.generation)), [0, 0]);
}

/// Three writers take the archive from each other, and each may sleep between any two steps.
#[tokio::test(start_paused = true)]
async fn the_head_can_be_restored_whatever_rival_writers_do() {
    let fenced = std::cell::Cell::new(0);
    for seed in 0..40 {
        let archive = Archive::on("test", Ok(Box::new(InMemory::new())));
        let write = async |rng: &mut StdRng| -> Result<()> {
            let pause = async |rng: &mut StdRng| {
                tokio::time::sleep(Duration::from_millis(if rng.random_bool(0.1) {
                    rng.random_range(1..2000)
                } else {
                    5
                }))
                .await;
                let Some(head) = archive.head().await.unwrap().header.unwrap() else { return };
                archive.whole_image(&head).await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
                archive.entries(&head, head.image.first_entry).try_collect::<Vec<_>>().await.unwrap();
            };
            let Head { next, header } = archive.head().await?;
            let mut head = header?;
            for sequence in next..next + 4 {
                pause(rng).await;
                let files = [("a", &[rng.random_range(0..3)][..]), ("b", &[rng.random_range(3..6)])];
                let list =
                    upload(&archive, &files, (head.as_ref(), &KnownFiles::default()), sequence).await.list;
                let mut segment = first_segment(sequence, list);
                segment.header.term = rng.random();
                pause(rng).await;
                archive.append(&segment).await?;
                pause(rng).await;
                archive.check_head(sequence).await?;
                pause(rng).await;
                archive.collect(&segment.header).await?;
                head = Some(segment.header);
            }
            Ok(())
        };
        let writer = async |number: u64| {
            let mut rng = StdRng::seed_from_u64(3 * seed + number);
            for _ in 0..10 {
                let outcome = write(&mut rng).await;
                fenced.update(|count| count + u32::from(matches!(outcome, Err(Error::Fenced))));
            }
        };
        join_all((0..3).map(writer)).await;
    }
    assert!(fenced.get() > 100, "only {fenced:?} writers were fenced");
}

#[test]
fn only_the_source_tells_a_clone_from_the_original() {
    let head = first_segment(5, Chunk { generation: 0, checksum: [0; 2] }).header;
    let from = |index| head.lineage.extended(8, 2, Some(LogId { term: 1, index }));
    let right = |lineage: Lineage, term, address, instance| {
        Some(Claimant { lineage: &lineage, term, address, instance }.right_to(&head))
            .filter(|it| !matches!(it, Right::Refused(_)))
    };
    assert_eq!(right(head.lineage.clone(), 2, "moved", None), Some(Right::Granted));
    assert_eq!(right(head.lineage.clone(), 0, "db", Some("first")), None);
    assert_eq!(right(Lineage::default().extended(9, 9, None), 2, "db", Some("first")), None);
    assert_eq!(right(from(5), 2, "db", None), Some(Right::Unknown));
    assert_eq!(right(from(4), 2, "renamed", Some("first")), Some(Right::Granted));
    assert_eq!(right(from(5), 2, "db", Some("second")), Some(Right::OnceQuiet));
    assert_eq!(right(from(4), 2, "db", Some("second")), None);
    assert_eq!(right(from(5), 2, "clone", Some("second")), None);
}

#[test]
fn a_later_branch_in_the_archive_replaces_the_disks_unless_the_record_names_theirs() {
    let mut head = first_segment(5, Chunk { generation: 0, checksum: [0; 2] }).header;
    let (fork, end) = (Some(LogId { term: 1, index: 2 }), Some(LogId { term: 2, index: 5 }));
    let own = Report {
        process: 1,
        state: State::Preparing(None),
        lineage: head.lineage.extended(8, 2, fork),
        last: end,
        machine_end: 6,
        is_whole: true,
        membership: Membership::default(),
    };
    (head.lineage, head.last) = (head.lineage.extended(9, 3, fork), end);
    let choice = |incarnation, may_be_copy, address| {
        let (voters, learners) = Default::default();
        let record = Owner {
            history: 7,
            incarnation,
            generation: 3,
            voters,
            learners,
            as_of: end,
            marks: None,
            replicas: Default::default(),
            may_be_copy,
        };
        choose(&head, &own, Some(&record), address)
    };
    assert_eq!(choice(9, false, "db"), Choice::Archive);
    assert_eq!(choice(7, true, "db"), Choice::Archive);
    assert_eq!(choice(8, false, "db"), Choice::ArchiveIfSameRun);
    assert_eq!(choice(8, true, "db"), Choice::Disputed);
    assert_eq!(choice(8, true, "clone"), Choice::Disk);
}

#[test]
fn a_url_needs_a_known_scheme_and_a_place() {
    for url in
        ["", "sync", "https://host/sync", "s3://", "gs:///x", "az://", "file://relative/x", "file:///a/../b"]
    {
        assert!(Archive::open(url).is_err(), "{url}");
    }
}

#[tokio::test]
async fn an_archive_of_format_1_is_still_read() {
    let archive = Archive::open(concat!("file://", env!("CARGO_MANIFEST_DIR"), "/tests/format-1")).unwrap();
    let head = archive.restorable().await.unwrap().unwrap();
    assert_eq!(head, first_segment(0, head.image.list).header);
    let part = ImagePart::new(&archive, &archive.whole_image(&head).await.unwrap(), "store");
    assert_eq!(part.read("root", 0..8).await.unwrap(), "contents");
    assert_eq!(archive.entries(&head, 0).try_concat().await.unwrap().len(), 1);
}
