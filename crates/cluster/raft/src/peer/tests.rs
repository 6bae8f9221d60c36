//! The messages: as earlier releases send them, as later ones may, and malformed.

use std::collections::BTreeSet;

use bucketsync_transport::codec;
use proptest::prelude::*;
use proptest::sample::Index as Pick;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::*;
use crate::types::Payload;

type Answer = Result<Reply, Refusal>;

/// A line is a kind, a message as JSON for the reader, and that message's bytes in hex. Lines are only ever added.
const GOLDEN: &str = include_str!("golden.txt");

fn golden(kind: &str) -> Vec<(serde_json::Value, Vec<u8>)> {
    let parse = |line: &str| {
        let (json, hex) = line.rsplit_once(' ').unwrap();
        let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap());
        (serde_json::from_str(json).unwrap(), bytes.collect())
    };
    GOLDEN.lines().filter_map(|line| line.strip_prefix(kind)).map(parse).collect()
}

fn encoded(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(message, &mut bytes).unwrap();
    bytes
}

/// Whether `now` says all that `then` did. It may have more fields.
fn covers(now: &serde_json::Value, then: &serde_json::Value) -> bool {
    use serde_json::Value::{Array, Object};
    match (now, then) {
        (Object(now), Object(then)) => {
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| covers(now, then)))
        }
        (Array(now), Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        _ => now == then,
    }
}

fn check_golden<T: Serialize + DeserializeOwned>(kind: &str) {
    for (json, bytes) in golden(kind) {
        let read: T = codec::read(&bytes).unwrap_or_else(|error| panic!("{error} in {json}"));
        let again: T = codec::read(&encoded(&read)).unwrap();
        assert!(covers(&serde_json::to_value(again).unwrap(), &json), "{json}");
    }
}

#[test]
fn every_golden_message_keeps_its_meaning() {
    check_golden::<Call>("call ");
    check_golden::<Answer>("answer ");
}

/// The variants of an enum, which serde lists when it meets an unknown one.
fn variants<T: DeserializeOwned>() -> BTreeSet<String> {
    let error = serde_json::from_str::<T>("\"?\"").err().unwrap().to_string();
    error.split('`').skip(3).step_by(2).map(String::from).collect()
}

#[test]
fn every_variant_has_a_golden_message() {
    let of = |kind| GOLDEN.lines().filter(|line| line.starts_with(kind)).collect::<String>();
    let calls =
        [variants::<Request>(), variants::<RaftRequest>(), variants::<bucketsync_log::format::Payload>()];
    let answers = [
        variants::<Reply>(),
        variants::<Refusal>(),
        variants::<RaftReply>(),
        variants::<Appended>(),
        variants::<Transferred>(),
        variants::<bucketsync_transfer::Piece>(),
        variants::<bucketsync_recovery::State>(),
    ];
    for (lines, enums) in [(of("call "), &calls[..]), (of("answer "), &answers)] {
        assert!(enums.iter().all(|variants| variants.len() > 1));
        for variant in enums.iter().flatten() {
            assert!(lines.contains(&format!("\"{variant}\"")), "golden.txt has no {variant}");
        }
    }
}

#[test]
fn a_status_that_cannot_be_read_leaves_the_report_readable() {
    let answers = golden("answer ").into_iter().map(|(_, bytes)| codec::read::<Answer>(&bytes).unwrap());
    let statuses = answers.filter_map(|answer| match answer {
        Ok(Reply::Report { details, .. }) => Some(details.status.read()),
        _ => None,
    });
    assert!(statuses.collect::<Vec<_>>().contains(&None));
}

#[test]
#[ignore = "prints the line for a new message, given as GOLDEN='call {...}' or GOLDEN='answer {...}'"]
fn print_golden_lines() {
    for line in std::env::var("GOLDEN").unwrap().lines() {
        let bytes = match line.split_once(' ').unwrap() {
            ("call", json) => encoded(&serde_json::from_str::<Call>(json).unwrap()),
            (_, json) => encoded(&serde_json::from_str::<Answer>(json).unwrap()),
        };
        println!("{line} {}", bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>());
    }
}

fn mutated(kind: &str, which: Pick, edits: Vec<(Pick, u8)>) -> Vec<u8> {
    let mut bytes = which.get(&golden(kind)).1.clone();
    edits.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// Behind a good checksum: whatever still parses must unpack within bounds, or be refused.
    #[test]
    fn a_malformed_call_is_refused_or_stays_in_bounds(which: Pick, edits in prop::collection::vec(any::<(Pick, u8)>(), 1..3)) {
        let bytes = mutated("call ", which, edits);
        if let Ok(Call { request: Request::Raft(RaftCall { request: RaftRequest::Append(append), .. }), .. }) = codec::read(&bytes)
            && let Ok(request) = append.into_raft()
        {
            prop_assert!(request.entries.len() < bytes.len());
            for entry in request.entries {
                if let Payload::Normal(data) = entry.payload && let Ok(entry) = data.unpack(true) {
                    prop_assert!(entry.shared.len().max(entry.voters_only.len()) <= crate::MAX_ENTRY_BYTES);
                }
            }
        }
    }

    #[test]
    fn a_malformed_answer_is_refused_or_can_be_sent_again(which: Pick, edits in prop::collection::vec(any::<(Pick, u8)>(), 1..3)) {
        if let Ok(answer) = codec::read::<Answer>(&mutated("answer ", which, edits)) {
            prop_assert_eq!(encoded(&codec::read::<Answer>(&encoded(&answer)).unwrap()), encoded(&answer));
        }
    }
}
