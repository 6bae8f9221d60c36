//! Checks the checker. Each bug is planted in the record of a real run, and the judge must name the promise that
//! it breaks. Most leave every checksum right, so that a stock client would notice nothing.

use bucketsync_checker::migration::Migration;
use bucketsync_checker::protocol::Id;
use bucketsync_checker::record::{self, Entry, Event};
use bucketsync_checker::shapes::Shapes;
use bucketsync_checker::{Promise, judge};
use serde_json::{Value, json};

use super::*;

type Record = Vec<Entry>;
type Plant = fn(&mut Record);

/// Each bug, the promise that it breaks, and how it is planted.
#[rustfmt::skip]
const BUGS: &[(&str, Promise, Plant)] = &[
    ("an update is lost, and its checksum kept", Promise::ExactRows, |record| {
        edit_rows(record, "checker_items", |op, row| if row["stamp"] != 0 { op["op"] = "MOVE".into() })
    }),
    ("a REMOVE is compacted away too soon", Promise::ExactRows, |record| {
        edit_ops(record, |op| if op["op"] == "REMOVE" { op["op"] = "MOVE".into() })
    }),
    ("a REMOVE has another subkey than its PUT", Promise::ExactRows, |record| {
        edit_ops(record, |op| if op["op"] == "REMOVE" { op["subkey"] = "other".into() })
    }),
    ("an unchanged TOAST value is dropped", Promise::ExactRows, |record| {
        edit_rows(record, "checker_items", |_, row| {
            if row["stamp"] != 0 && row["note"].as_str().unwrap().len() > 2000 { row["note"] = Value::Null }
        })
    }),
    ("a row is in only one of its two buckets", Promise::ExactRows, |record| {
        edit_lines(record, |line| {
            if line["data"]["bucket"].as_str().is_some_and(|name| name.starts_with("checker_own")) {
                ops(line).filter(|op| op["op"] == "PUT").for_each(|op| op["op"] = "MOVE".into());
            }
        })
    }),
    ("a checkpoint holds only the start of a transaction", Promise::Prefix, |record| {
        edit_rows(record, "checker_clock", |_, row| row["tick"] = (row["tick"].as_u64().unwrap() + 1).into())
    }),
    ("a checkpoint holds rows of a later transaction", Promise::Prefix, |record| {
        edit_rows(record, "checker_clock", |_, row| row["tick"] = row["tick"].as_u64().unwrap().saturating_sub(1).into())
    }),
    ("an op is skipped", Promise::Checksums, |record| {
        edit_lines(record, |line| if let Some(Value::Array(ops)) = line.pointer_mut("/data/data") { ops.truncate(9) })
    }),
    ("a count is below the live rows", Promise::Checksums, |record| {
        edit_listings(record, |listing| listing["count"] = 0.into())
    }),
    ("a rewrite changes a checksum at a past checkpoint", Promise::StableChecksums, |record| {
        let mut sent = 0;
        edit_listings(record, |listing| {
            sent += 1;
            if sent > 200 { listing["checksum"] = (listing["checksum"].as_i64().unwrap() ^ 1).into() }
        })
    }),
    ("a new leader has lost published commits", Promise::Saved, |record| replay_first_download(record, 999)),
    ("a tablet moves to a node that lags", Promise::Forward, |record| replay_first_download(record, 0)),
    ("a node stops sending", Promise::Delivered, |record| {
        let half = record.last().unwrap().seconds / 2.0;
        record.retain(|entry| entry.seconds < half || !matches!(entry.event, Event::Received { tablet: 0, .. }));
    }),
    ("a write checkpoint comes before its write", Promise::WriteCheckpoints, |record| {
        edit_checkpoints(record, |checkpoint| {
            if checkpoint["write_checkpoint"].is_string() { checkpoint["write_checkpoint"] = i64::MAX.to_string().into() }
        })
    }),
    ("a write checkpoint is left out of diffs", Promise::WriteCheckpoints, |record| {
        edit_checkpoints(record, |checkpoint| {
            if checkpoint["buckets"].is_null() { checkpoint["write_checkpoint"] = Value::Null }
        })
    }),
    ("write checkpoints start over", Promise::WriteCheckpoints, |record| {
        for entry in record {
            if let Event::WriteGranted { number, .. } = &mut entry.event { *number = Id(1) }
        }
    }),
    ("a revoked bucket stays", Promise::Access, |record| {
        edit_checkpoints(record, |checkpoint| checkpoint["removed_buckets"] = json!([]))
    }),
    ("a new connection lacks the write checkpoint, and the source is slow while history is folded", Promise::WriteCheckpoints, |record| {
        let (tablet, fold) = (999, Event::Allowed { id: 1000, allowance: Allowance::Fold });
        let events = [fold, Event::WriteAsked { tablet, tick: 0 }, Event::WriteGranted { tablet, number: Id(1) }];
        record.splice(1..1, events.map(|event| Entry { seconds: 0.0, event }));
        shadow_first_tablet(record, tablet);
        record.iter_mut().zip(0..).for_each(|(entry, nth)| entry.seconds = 20.0 * f64::from(nth));
    }),
    ("ops are sent twice, with no checksum the second time", Promise::NoRepeats, |record| {
        edit_lines(record, |line| {
            let again: Vec<_> = ops(line).filter(|op| op["op"] == "PUT").map(|op| op.clone()).collect();
            for mut op in again {
                op["checksum"] = 0.into();
                line["data"]["data"].as_array_mut().unwrap().push(op);
            }
        })
    }),
    ("a download starts over for no reason", Promise::NoRepeats, |record| {
        edit_ops(record, |op| if op["op"] == "REMOVE" { op["op"] = "CLEAR".into() })
    }),
    ("a tablet that is up to date starts over, long after a fold and a loss", Promise::NoRepeats, |record| {
        let allowances = [Allowance::Fold, Allowance::Loss { from: 0 }].into_iter().zip(1000..);
        let events = allowances.flat_map(|(allowance, id)| [Event::Allowed { id, allowance }, Event::Lapsed { id }]);
        record.splice(1..1, events.map(|event| Entry { seconds: 0.0, event }));
        record.retain(|it| !matches!(it.event, Event::Received { tablet: 1.., .. }));
        edit_ops(record, |op| if op["op"] == "REMOVE" { op["op"] = "CLEAR".into() })
    }),
    ("an older client is sent terse lines", Promise::Protocol, |record| {
        edit_lines(record, |line| if line["data"].is_object() { line["data"]["next_after"].take(); })
    }),
    ("an op id is a number", Promise::Protocol, |record| edit_ops(record, |op| op["op_id"] = 7.into())),
];

/// The same, for a run with migrations.
#[rustfmt::skip]
const MIGRATION_BUGS: &[(&str, Promise, Plant)] = &[
    ("a new column's default is not filled in", Promise::ExactRows, |record| {
        edit_rows(record, "checker_items", |_, row| row["extra"] = Value::Null)
    }),
    ("a row with no key stays when its last copy is deleted", Promise::ExactRows, |record| {
        edit_ops(record, |op| if op["op"] == "REMOVE" && op["object_type"] == "checker_tallies" { op["op"] = "MOVE".into() })
    }),
    ("a stream's bucket stays when it is revoked or deployed again", Promise::Access, |record| {
        edit_checkpoints(record, |checkpoint| checkpoint["removed_buckets"] = json!([]))
    }),
];

/// The same, for a run with shapes.
#[rustfmt::skip]
const GRANT_BUGS: &[(&str, Promise, Plant)] = &[
    ("a tablet whose timed grants have ended gets an old checkpoint that keeps them", Promise::Saved, |record| {
        record.last_mut().unwrap().seconds += 60.0;
        replay_first_download(record, 999);
        // It is cut off, gets the whole checkpoint, and then gets it again.
        let complete = record.remove(record.len() - 2);
        replay_first_download(record, 999);
        record.insert(record.len() - 1, complete);
    }),
];

/// The same, for a run with shards.
#[rustfmt::skip]
const SHARD_BUGS: &[(&str, Promise, Plant)] = &[
    ("a checkpoint holds only the start of a shard's transaction", Promise::Prefix, |record| {
        edit_rows(record, "sharded_clocks", |_, row| row["tick"] = (row["tick"].as_u64().unwrap() + 1).into())
    }),
    ("a shard's update is lost, and its checksum kept", Promise::ExactRows, |record| {
        edit_rows(record, "sharded_items", |op, row| if row["stamp"] != 0 { op["op"] = "MOVE".into() })
    }),
    ("a shard's rows overtake the directory", Promise::RevocationsFirst, |record| {
        let last = record.iter().rposition(|it| matches!(it.event, Event::Committed { .. })).unwrap();
        let late = record.iter().rposition(|it| matches!(&it.event, Event::OfTenant(_, it) if matches!(**it, Event::Transaction { .. })));
        let Event::Committed { tick } = record[last].event else { unreachable!() };
        record.insert(late.unwrap(), Entry { seconds: 0.0, event: Event::Committed { tick: tick + 1 } });
    }),
    ("a write checkpoint passes over a shard", Promise::WriteCheckpoints, |record| {
        let written = Event::OfTenant(1, Event::Committed { tick: 1 << 30 }.into());
        for entry in std::mem::take(record) {
            if matches!(entry.event, Event::WriteAsked { .. }) { record.push(Entry { event: written.clone(), ..entry }) }
            record.push(entry);
        }
    }),
];

fn edit_lines(record: &mut Record, mut edit: impl FnMut(&mut Value)) {
    for entry in record {
        if let Event::Received { line, .. } = &mut entry.event {
            let mut parsed = serde_json::from_str(line).unwrap();
            edit(&mut parsed);
            *line = parsed.to_string();
        }
    }
}

fn ops(line: &mut Value) -> impl Iterator<Item = &mut Value> {
    line.pointer_mut("/data/data").and_then(Value::as_array_mut).into_iter().flatten()
}

fn edit_ops(record: &mut Record, mut edit: impl FnMut(&mut Value)) {
    edit_lines(record, |line| ops(line).for_each(&mut edit));
}

/// `edit` gets each PUT of the table, and its row.
fn edit_rows(record: &mut Record, table: &str, edit: impl Fn(&mut Value, &mut Value)) {
    edit_ops(record, |op| {
        if op["op"] == "PUT" && op["object_type"] == table {
            let mut row = serde_json::from_str(op["data"].as_str().unwrap()).unwrap();
            edit(op, &mut row);
            op["data"] = row.to_string().into();
        }
    });
}

fn edit_checkpoints(record: &mut Record, mut edit: impl FnMut(&mut Value)) {
    edit_lines(record, |line| {
        for kind in ["checkpoint", "checkpoint_diff"] {
            line.get_mut(kind).map(&mut edit);
        }
    });
}

fn edit_listings(record: &mut Record, mut edit: impl FnMut(&mut Value)) {
    edit_checkpoints(record, |checkpoint| {
        checkpoint.get_mut("buckets").and_then(Value::as_array_mut).into_iter().flatten().for_each(&mut edit);
    });
}

/// `shadow` is sent all that tablet 0 is, but its first checkpoint carries no write checkpoint and each later one carries 1.
fn shadow_first_tablet(record: &mut Record, shadow: usize) {
    let mut number = Value::Null;
    for entry in std::mem::take(record) {
        let mut copy = entry.clone();
        record.push(entry);
        match &mut copy.event {
            Event::Connecting { tablet: tablet @ 0, .. } => *tablet = shadow,
            Event::Received { tablet: tablet @ 0, line } => {
                *tablet = shadow;
                if line.starts_with(r#"{"checkpoint_complete""#) {
                    number = "1".into();
                }
            }
            _ => continue,
        }
        let mut copy = vec![copy];
        edit_checkpoints(&mut copy, |checkpoint| checkpoint["write_checkpoint"] = number.clone());
        record.extend(copy);
    }
}

/// At the end, `tablet` connects and is made to download what tablet 0 first did. That state was right in its day.
fn replay_first_download(record: &mut Record, tablet: usize) {
    let end = record.pop().unwrap();
    let mut lines =
        vec![json!({ "checkpoint": { "last_op_id": i64::MAX.to_string(), "buckets": [] } }).to_string()];
    for entry in &*record {
        if let Event::Received { tablet: 0, line } = &entry.event
            && !lines.last().unwrap().starts_with(r#"{"checkpoint_complete""#)
        {
            lines.push(line.clone());
        }
    }
    let connecting = Event::Connecting {
        tablet,
        user: 0,
        url: "a node".into(),
        positions: Vec::new(),
        sends_streams: true,
    };
    let events =
        [connecting].into_iter().chain(lines.into_iter().map(|line| Event::Received { tablet, line }));
    record.extend(events.map(|event| Entry { seconds: end.seconds, event }));
    record.push(end);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_judge_finds_each_planted_bug() {
    let rig = Setup { voters: 1, items: 1000, ..setup() }.start().await.unwrap();
    run_for(&rig, 400).await;
    assert_finds(rig, BUGS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_judge_finds_each_bug_planted_in_a_shard() {
    let rig = Setup { voters: 1, items: 1000, shards: 2, ..setup() }.start().await.unwrap();
    run_for(&rig, 400).await;
    assert_finds(rig, SHARD_BUGS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_judge_finds_each_bug_planted_in_a_migration() {
    let rig = Setup { voters: 1, items: 1000, ..migrations::migrating::<bucketsync_testkit::Postgres>() }
        .start()
        .await
        .unwrap();
    run_for(&rig, 400).await;
    rig.recorder.set_writing(false).await;
    let tick = rig.recorder.migrate(Migration::AddColumn(Some(7))).await;
    rig.recorder.wait_until_all_have(tick).await.unwrap();
    assert_finds(rig, MIGRATION_BUGS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_judge_finds_each_bug_planted_in_a_timed_grant() {
    let mut setup = Setup { voters: 1, items: 1000, ..migrations::migrating() };
    setup.workload.shapes = Some(Shapes::from_now());
    let rig = setup.start().await.unwrap();
    rig.recorder.wait_until_residents_have(rig.recorder.seen()).await.unwrap();
    assert_finds(rig, GRANT_BUGS).await;
}

async fn assert_finds(rig: Rig, bugs: &[(&str, Promise, Plant)]) {
    let (_, path, _dir) = rig.finish_with_record().await.unwrap();
    let sound: Record = record::read(&path).unwrap().map(Result::unwrap).collect();
    let judge_after = |plant: Plant| {
        let mut record = sound.clone();
        plant(&mut record);
        judge(|| Ok(record.iter().cloned().map(Ok)))
    };

    assert!(judge_after(|record| edit_rows(record, "checker_items", |_, _| {})).unwrap().is_clean());
    for (bug, promise, plant) in bugs {
        let verdict = judge_after(*plant).unwrap();
        println!("{bug}: {:?}", verdict.broken);
        assert!(verdict.broken.contains_key(promise), "{bug}: {verdict}");
    }

    // A record that is not the whole truth proves nothing.
    assert!(judge_after(|record| _ = record.pop()).is_err());
    assert!(
        judge_after(|record| record.retain(|entry| !matches!(entry.event, Event::Transaction { .. })))
            .is_err()
    );
}
