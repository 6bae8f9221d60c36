//! Damages each kind of file and then mends its CRCs, so that the damage reaches the parser.

use std::fs;
use std::path::Path;

use bucketsync_disk::Dir;
use bucketsync_model::codec::{Reader, put_varint};
use bucketsync_model::{Era, OpId};
use proptest::prelude::*;
use proptest::sample::Index;
use tempfile::TempDir;

use super::files::{Files, Urgency};
use super::find::{Locator, OpenBlocks};
use super::page::{Page, Part, Point};
use super::record::{BucketRecord, Header, Horizons, Pages};
use super::root::FORMAT;
use super::scan::Scan;
use super::segment::Segment;
use super::segment_writer::{Level, SegmentWriter};
use crate::error::{Error, Result};
use crate::head::{Head, Heads};
use crate::key::{Affinity, Group, Key, Seed};
use crate::sample::{self, Item, build, history};
use crate::{Options, Store};

/// Replaces a few bytes with others.
#[derive(Clone, Debug)]
struct Splice {
    at: Index,
    removed: usize,
    inserted: Vec<u8>,
}

fn apply(splices: &[Splice], bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for Splice { at, removed, inserted } in splices {
        let at = at.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + removed), inserted.iter().copied());
    }
    bytes
}

fn splices() -> impl Strategy<Value = Vec<Splice>> {
    let extreme =
        prop::sample::select(vec![0, 1, u32::MAX.into(), OpId::MAX.0, u64::MAX]).prop_map(|number| {
            let mut bytes = Vec::new();
            put_varint(&mut bytes, number);
            bytes
        });
    let inserted = prop_oneof![prop::collection::vec(any::<u8>(), 0..3), extreme];
    let splice = (any::<Index>(), 0..3usize, inserted);
    prop::collection::vec(splice.prop_map(|(at, removed, inserted)| Splice { at, removed, inserted }), 1..3)
}

fn is_sound_or_refused<T>(result: &Result<T>) -> bool {
    matches!(result, Ok(_) | Err(Error::Damaged(_)))
}

fn sample_page() -> Vec<Item> {
    let mut items = history();
    items[0].strip(Era(2));
    items[1].forget();
    items[2].strip(Era(2));
    items
}

/// Reads all of a page, and checks what its readers rely on.
fn read_whole(page: Result<Page>) -> Result<()> {
    let page = page?;
    let markers = page.markers()?;
    let entry_ids: Vec<_> = page.entries.iter().map(|entry| entry.id).collect();
    for ids in [entry_ids, markers.iter().map(|marker| marker.point.id).collect()] {
        assert!([page.start.id].iter().chain(&ids).is_sorted_by(|a, b| a < b));
        assert!(ids.iter().all(|id| *id <= page.end.id));
    }
    assert!(markers.iter().all(|marker| (marker.point.id.era()..=Era::LAST).contains(&marker.died)));
    (0..page.entries.len()).try_for_each(|index| page.packed_row(index).map(drop))
}

fn sample_header() -> Header {
    let (items, horizon) = (sample_page(), Era(2).start());
    let end = items[6].point();
    let newest = Head { last_op: end.id, checksum: end.sum, live_rows: u32::MAX, ..Head::default() };
    let horizons = Horizons {
        stripped: horizon,
        kept: vec![items[1].point().id],
        folded: items[1].point(),
        ..Horizons::NONE
    };
    let weight = build(Point::default(), &items).finish().weight;
    Header {
        is_whole: true,
        may_kill: true,
        heads: Heads { newest, settled: Head::default() },
        weight,
        horizons,
    }
}

/// A copy of the store that the first release wrote.
fn sample_store() -> (TempDir, std::path::PathBuf) {
    let home = TempDir::new().unwrap();
    let dir = home.path().join("current");
    fs::create_dir(&dir).unwrap();
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-2/store")).unwrap().flatten()
    {
        fs::copy(file.path(), dir.join(file.file_name())).unwrap();
    }
    (home, dir)
}

fn write_root(dir: &Path, format: u32, json: &[u8]) {
    let body = [&format.to_le_bytes(), json].concat();
    fs::write(dir.join("root"), [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat()).unwrap();
}

fn open_and_read(home: &Path) -> Result<()> {
    let store = Store::open(home, Options::default())?;
    let mut names = Vec::new();
    store.view().heads(&store, |name, _| names.push(name.to_owned()))?;
    names.iter().try_for_each(|name| store.live_rows(name, |_| {}).map(drop))?;
    store.scrub().map(drop)
}

#[test]
fn a_page_reads_back_as_it_was_built() {
    let items = sample_page();
    let page = sample::page(Point::default(), &items);
    let (mut entries, mut markers) = (page.entries.iter().enumerate(), page.markers().unwrap().into_iter());
    for item in &items {
        match item {
            Item::Entry(entry, row) => {
                let (index, read) = entries.next().unwrap();
                assert_eq!((read, page.packed_row(index).unwrap()), (entry, &row[..]));
            }
            Item::Marker(marker) => assert_eq!(markers.next(), Some(*marker)),
            Item::Forgotten(_) => {}
        }
    }
    assert_eq!((entries.len(), markers.len(), page.end), (0, 0, items[6].point()));
}

#[test]
fn a_later_format_is_refused_by_its_number() {
    let (home, dir) = sample_store();
    write_root(&dir, FORMAT + 1, b"anything");
    assert!(matches!(open_and_read(home.path()), Err(Error::Format { found, .. }) if found == FORMAT + 1));
}

#[test]
fn a_damaged_record_is_refused_or_reads_within_its_bounds() {
    let (file, mut bytes) = (sample::file(), Vec::new());
    sample_header().encode(
        b"name",
        Pages::Inline(&build(Point::default(), &sample_page()).finish()),
        &mut bytes,
    );
    assert_eq!(BucketRecord::decode(bytes.clone().into(), &file).unwrap().header, sample_header());

    proptest!(ProptestConfig::with_cases(20_000), |(splices in splices())| {
        let read = BucketRecord::decode(apply(&splices, &bytes).into(), &file).and_then(|record| {
            let mut pages = record.pages(Point::default(), OpId::ZERO);
            pages.try_for_each(|page| read_whole(page?.load(Part::Markers, Urgency::Flush)))
        });
        prop_assert!(is_sound_or_refused(&read));
    });
}

#[test]
fn a_group_shares_one_block_and_a_scan_begins_at_any_key() {
    let home = TempDir::new().unwrap();
    let files =
        Files::new(Dir::existing(&home), &crate::Options { cache_bytes: 1 << 20, ..Default::default() });
    let mut writer = SegmentWriter::new(&files, Level::Bottom, Urgency::Flush).unwrap();
    let keys = |group| (0..100).map(move |number| Key::new(Group(group), Affinity(2 * number)));
    let all: Vec<_> = [0, 16, 32].into_iter().flat_map(keys).collect();
    for key in &all {
        writer
            .record(*key, b"name", sample_header(), &build(Point::default(), &sample_page()).finish())
            .unwrap();
    }
    let written = writer.finish().unwrap().unwrap();
    let run = std::sync::Arc::new(Segment::open(files.open(&written.file.name).unwrap()).unwrap());
    let blocks = |group| {
        keys(group)
            .map(|key| run.index(0).unwrap().block_of(key))
            .collect::<std::collections::BTreeSet<_>>()
            .len()
    };
    assert!(blocks(0) > 1, "the default group is cut small");
    assert_eq!((blocks(16), blocks(32)), (1, 1));

    for from in all.iter().flat_map(|key| [*key, Key(key.0 + 1)]) {
        let mut scan = Scan::new(&[run.clone().into()], from, Urgency::Flush).unwrap();
        assert_eq!(scan.next(&mut Vec::new()).unwrap().as_ref(), all.iter().find(|key| **key >= from));
    }
}

/// A run of these buckets, opened with no cache.
fn run_of(home: &TempDir, buckets: &[(Key, [u8; 4])]) -> Segment {
    let files = Files::new(Dir::existing(home), &crate::Options { cache_bytes: 0, ..Default::default() });
    let mut writer = SegmentWriter::new(&files, Level::Bottom, Urgency::Flush).unwrap();
    for (key, name) in buckets {
        writer
            .record(*key, name, sample_header(), &build(Point::default(), &sample_page()).finish())
            .unwrap();
    }
    let written = writer.finish().unwrap().unwrap();
    written.file.keep();
    Segment::open(files.open(&written.file.name).unwrap()).unwrap()
}

/// Finds them together, and returns the reads and bytes that it took.
fn cost_of_finding(run: &Segment, buckets: &[(Key, [u8; 4])]) -> (u64, u64) {
    let (counters, mut open) = (&run.file.files.counters, OpenBlocks::default());
    let before = (counters.reads.get(), counters.bytes_read.get());
    let locators: Vec<_> =
        buckets.iter().map(|(key, name)| Locator::new(*key, name, Seed(0), false)).collect();
    for (at, (_, name)) in buckets.iter().enumerate() {
        let place = run.find(&locators[at], &locators[at + 1..], 0, &mut open).unwrap().expect("it is there");
        assert_eq!(open.records(&[place]).unwrap()[0].name(), name);
    }
    (counters.reads.get() - before.0, counters.bytes_read.get() - before.1)
}

#[test]
fn a_bucket_costs_one_small_read_however_many_share_its_parameters_or_its_group() {
    let key = |group, affinity| Key::new(Group(group), Affinity(affinity));
    let of_one_key = (0..10_000).map(|name: u32| (key(0, 5), name.to_be_bytes()));
    let of_one_group: Vec<_> = (0..500u32).map(|nth| (key(16, nth.into()), nth.to_be_bytes())).collect();
    let all = [(key(0, 4), [0xff; 4])].into_iter().chain(of_one_key).chain(of_one_group.clone());
    let (home, all) = (TempDir::new().unwrap(), all.collect::<Vec<_>>());
    let run = run_of(&home, &all);
    assert!(run.file.len > 2 << 20);
    for bucket in &all {
        let (reads, bytes) = cost_of_finding(&run, &[*bucket]);
        assert!(reads == 1 && bytes < 20_000, "{reads} reads, {bytes} bytes");
    }
    let (reads, bytes) = cost_of_finding(&run, &all);
    assert!(reads < 20 && bytes <= run.file.len, "{reads} reads, {bytes} bytes");
    assert_eq!(cost_of_finding(&run, &of_one_group).0, 1);
    assert_eq!(cost_of_finding(&run, &[of_one_group[0], of_one_group[499]]).0, 2);
    let absent = Locator::new(key(0, 5), &[0, 0, 9, 9, 9], Seed(0), false);
    assert!(run.find(&absent, &[], 0, &mut OpenBlocks::default()).unwrap().is_none());

    // As a release that knows no pieces reads it.
    let run = std::sync::Arc::new(run);
    let mut scan = Scan::new(&[run.clone().into()], Key(0), Urgency::Flush).unwrap();
    assert!(std::iter::from_fn(|| scan.next(&mut Vec::new()).unwrap()).eq(all.iter().map(|(key, _)| *key)));
}

#[test]
fn damage_to_any_piece_is_noticed_by_a_reader_of_that_piece() {
    let buckets: Vec<_> = (0..1000u32).map(|name| (Key(7), name.to_be_bytes())).collect();
    let home = TempDir::new().unwrap();
    let run = run_of(&home, &buckets);
    let sound = fs::read(run.file.path()).unwrap();
    let pieces = &run.index(0).unwrap().pieces;
    assert!(pieces.len() > 3);
    for piece in pieces {
        let mut bytes = sound.clone();
        bytes[piece.offset as usize + 100] ^= 1;
        fs::write(run.file.path(), bytes).unwrap();
        let locator = Locator::new(piece.first_key, &piece.first_name, Seed(0), false);
        assert!(matches!(run.find(&locator, &[], 0, &mut OpenBlocks::default()), Err(Error::Damaged(_))));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn a_damaged_manifest_of_format_2_is_refused_or_can_be_read(splices in splices(), victim: Index) {
        let (home, dir) = sample_store();
        let mut root: serde_json::Value = serde_json::from_slice(&fs::read(dir.join("root")).unwrap()[8..]).unwrap();
        let path = dir.join(format!("manifest-{}", root["manifest"]["number"]));
        let (bytes, mut frames) = (fs::read(&path).unwrap(), Vec::new());
        let mut reader = Reader(&bytes);
        while let (Ok(len), Ok(_crc)) = (reader.u32(), reader.u32()) {
            frames.push(reader.take(len as usize).unwrap().to_vec());
        }
        let frame = victim.get_mut(&mut frames);
        *frame = apply(&splices, frame);
        let mend = |frame: &Vec<u8>| {
            let header = [frame.len() as u32, crc32fast::hash(frame)].map(u32::to_le_bytes);
            [header.as_flattened(), frame].concat()
        };
        let bytes: Vec<_> = frames.iter().flat_map(mend).collect();
        fs::write(&path, &bytes).unwrap();
        root["manifest"]["len"] = bytes.len().into();
        write_root(&dir, 2, &serde_json::to_vec(&root).unwrap());
        prop_assert!(is_sound_or_refused(&open_and_read(home.path())));
    }

    #[test]
    fn a_damaged_root_is_refused_or_can_be_read(splices in splices(), at: Index, digits in "[0-9]{0,20}", format in 2..=FORMAT) {
        let (home, dir) = sample_store();
        if format > 2 {
            Store::open(&home, Options::default()).unwrap();
        }
        let mut json = fs::read(dir.join("root")).unwrap().split_off(8);
        if digits.is_empty() {
            json = apply(&splices, &json);
        } else {
            // Most splices only break the JSON. Another number gets past that.
            let numbers: Vec<_> = (0..json.len()).filter(|at| json[*at].is_ascii_digit()).collect();
            let at = *at.get(&numbers);
            json.splice(at..=at, digits.bytes());
        }
        write_root(&dir, format, &json);
        prop_assert!(is_sound_or_refused(&open_and_read(home.path())));
    }
}
