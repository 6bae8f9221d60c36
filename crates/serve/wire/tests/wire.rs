//! The writers, judged by independent decoders.

use std::io::{Read, Write};

use bucketsync_model::{Checksum, Digest, Row, WireId};
use bucketsync_wire::*;
use proptest::prelude::*;
use serde_json::{Value, json};

const EFFORTS: [Effort; 2] = [Effort::Quick, Effort::Thorough];
const FORMATS: [Format; 2] = [Format::Ndjson, Format::Bson];

fn parse(format: Format, plain: Vec<u8>) -> Vec<Value> {
    match format {
        Format::Ndjson => {
            let text = String::from_utf8(plain).unwrap();
            assert!(text.is_empty() || text.ends_with('\n'));
            assert!(
                !text.contains(['\r', '\x0b', '\x0c', '\u{85}', '\u{2028}', '\u{2029}']),
                "a line would be split"
            );
            text.split_terminator('\n').map(|line| serde_json::from_str(line).unwrap()).collect()
        }
        Format::Bson => split_documents(plain.into()).map(|line| bson::from_slice(&line).unwrap()).collect(),
    }
}

fn assert_written_as(line: Line<'_>, expected: Value) {
    for format in FORMATS {
        let mut out = Vec::new();
        line.write(format, &mut out);
        assert_eq!(parse(format, out), std::slice::from_ref(&expected), "{format:?}");
    }
}

#[test]
fn every_line_has_the_protocols_shape() {
    let last_op_id = WireId(i64::MAX as u64);
    let id = "9223372036854775807";
    let buckets = &[BucketEntry {
        bucket: r#"mine["u1"]"#,
        checksum: Checksum(3_266_335_066),
        count: 1 << 40,
        priority: Some(3),
        subscriptions: &[Reason::Default(0), Reason::Subscription(2)],
        live: Some(LiveRows { rows: 7, digest: Digest(0x0123_4567_89ab_cdef) }),
    }];
    let entries = json!([{"bucket": "mine[\"u1\"]", "checksum": -1_028_632_230, "count": 1u64 << 40, "priority": 3,
        "subscriptions": [{"default": 0}, {"sub": 2}], "live_rows": 7, "live_digest": "0123456789abcdef"}]);
    let errors = &[
        StreamError { subscription: None, message: "a" },
        StreamError { subscription: Some(1), message: "b" },
    ];
    let streams = &[StreamEntry { name: "mine", is_default: true, errors }];
    assert_written_as(
        Line::Checkpoint { last_op_id, write_checkpoint: None, buckets, streams },
        json!({"checkpoint": {"last_op_id": id, "buckets": entries, "streams": [{"name": "mine", "is_default": true,
            "errors": [{"subscription": "default", "message": "a"}, {"subscription": 1, "message": "b"}]}]}}),
    );
    assert_written_as(
        Line::CheckpointDiff { last_op_id, write_checkpoint: Some(4), updated: &[], removed: &["a", "b,"] },
        json!({"checkpoint_diff":
            {"last_op_id": id, "write_checkpoint": "4", "updated_buckets": [], "removed_buckets": ["a", "b,"]}}),
    );
    let (checksum, row) =
        (Checksum(u32::MAX), Row { object_type: "t", object_id: "1", subkey: "", data: "{}" });
    let ops = &[
        WireOp::Clear { id: WireId(1), checksum },
        WireOp::Put { id: WireId(2), checksum, row },
        WireOp::Remove { id: WireId(3), checksum, row },
        WireOp::Move { id: WireId(4), checksum: Checksum(0) },
    ];
    assert_written_as(
        Line::Data { bucket: "b", span: Some(Span { after: WireId(0), has_more: true }), ops },
        json!({"data": {"bucket": "b", "after": "0", "next_after": "4", "has_more": true, "data": [
            {"op_id": "1", "op": "CLEAR", "checksum": u32::MAX},
            {"op_id": "2", "op": "PUT", "checksum": u32::MAX, "object_type": "t", "object_id": "1", "subkey": "",
                "data": "{}"},
            {"op_id": "3", "op": "REMOVE", "checksum": u32::MAX, "object_type": "t", "object_id": "1", "subkey": ""},
            {"op_id": "4", "op": "MOVE", "checksum": 0}]}}),
    );
    assert_written_as(
        Line::Data { bucket: "b", span: None, ops: &ops[3..] },
        json!({"data": {"bucket": "b", "data": [{"op_id": "4", "op": "MOVE", "checksum": 0}]}}),
    );
    assert_written_as(Line::Complete { last_op_id }, json!({"checkpoint_complete": {"last_op_id": id}}));
    assert_written_as(
        Line::PartialComplete { last_op_id, priority: 1 },
        json!({"partial_checkpoint_complete": {"last_op_id": id, "priority": 1}}),
    );
    assert_written_as(Line::TokenExpiresIn(0), json!({"token_expires_in": 0}));
}

#[test]
fn requests_take_nulls_and_unknown_fields_but_no_bad_position() {
    let parse = |body: Value| serde_json::from_value::<StreamRequest>(body);
    let nulls = json!({"parameters": null, "client_id": null, "streams": null, "buckets": null, "only": 1});
    assert_eq!(parse(nulls).unwrap(), StreamRequest::default());
    assert!(StreamRequest::default().streams.include_defaults);

    let request =
        parse(json!({"buckets": [{"name": "a[]", "after": "103"}], "streams": {"include_defaults": false,
        "subscriptions": [{"stream": "list", "parameters": null, "override_priority": 1}]}}))
        .unwrap();
    assert_eq!(request.buckets, [BucketPosition { name: "a[]".into(), after: WireId(103) }]);
    assert_eq!(request.streams.subscriptions[0].override_priority, Some(1));
    assert!(!request.streams.include_defaults);
    assert!(request.streams.is_given && !StreamRequest::default().streams.is_given);

    for after in [json!("-1"), json!("9223372036854775808"), json!("1.5"), json!(""), json!(7), json!(null)] {
        assert!(parse(json!({"buckets": [{"name": "a", "after": after}]})).is_err(), "{after}");
    }
}

/// What a client has decoded of a response that is still open.
fn decode_so_far(encoding: Encoding, sent: &[u8]) -> Vec<u8> {
    match encoding {
        Encoding::Identity => sent.to_vec(),
        Encoding::Messages => decode_messages(sent),
        Encoding::Gzip => {
            let mut decoder = flate2::write::GzDecoder::new(Vec::new());
            decoder.write_all(sent).and_then(|()| decoder.flush()).unwrap();
            decoder.get_ref().clone()
        }
        Encoding::Zstd => {
            let mut decoder = zstd::stream::write::Decoder::new(Vec::new()).unwrap();
            decoder.write_all(sent).and_then(|()| decoder.flush()).unwrap();
            decoder.into_inner()
        }
    }
}

/// Inflates each message as a WebSocket client does, with two unrelated decoders, and joins the lines' fragments.
fn decode_messages(sent: &[u8]) -> Vec<u8> {
    use miniz_oxide::inflate::stream::{InflateState, inflate};

    let (mut first, mut second) =
        (flate2::Decompress::new(false), InflateState::new_boxed(miniz_oxide::DataFormat::Raw));
    let (mut sent, mut lines, mut line_start) = (bytes::Bytes::copy_from_slice(sent), Vec::new(), 0);
    while !sent.is_empty() {
        let Message { bytes, ends_line } = take_message(&mut sent);
        assert!(bytes.len() <= MAX_MESSAGE_BYTES);
        let input = [&bytes[..], &[0, 0, 0xff, 0xff]].concat();
        let mut frame = Vec::with_capacity((1100 * input.len()).min(8 << 20));
        first.decompress_vec(&input, &mut frame, flate2::FlushDecompress::Sync).unwrap();
        let mut again = vec![0; frame.len() + 1];
        let done = inflate(&mut second, &input, &mut again, miniz_oxide::MZFlush::Sync);
        assert!(
            done.bytes_consumed == input.len() && again[..done.bytes_written] == frame,
            "the decoders disagree"
        );

        assert_eq!(frame[..6], [0, 0, 0, 1, 0x28, if ends_line { 0x20 } else { 0xa0 }]);
        lines.extend_from_slice(&frame[6..]);
        if ends_line {
            assert_eq!(lines[line_start..][..4], ((lines.len() - line_start) as u32).to_le_bytes());
            line_start = lines.len();
        }
    }
    lines
}

#[test]
fn a_line_of_any_length_becomes_messages_within_the_limit() {
    // Text that no code shortens by much.
    let mut state = 1u64;
    let mut letter = || {
        state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        char::from((state >> 57) as u8)
    };
    let noise: String = std::iter::repeat_with(&mut letter).take(1 << 20).collect();
    for len in
        (MAX_MESSAGE_BYTES / 2 - 60..MAX_MESSAGE_BYTES / 2 - 20).chain([MAX_MESSAGE_BYTES, 300_000, 1 << 20])
    {
        let (mut body, mut plain) = (Body::new(Format::Bson, Encoding::Messages), Vec::new());
        body.effort = EFFORTS[len % 2];
        for bucket in [&noise[..2000], &noise[..len], &noise[..2000], &noise[..2000]] {
            let line = Line::Data { bucket, span: None, ops: &[] };
            line.write(Format::Bson, &mut plain);
            body.line(&line);
        }
        assert!(decode_messages(&body.take().concat()) == plain, "{len}");
    }
}

#[test]
fn a_message_refers_to_those_that_are_sent_with_it_and_to_no_others() {
    let text: String = (0..200u32).map(|n| format!("{:x} ", n.wrapping_mul(0x9e37_79b9))).collect();
    let (mut body, line) =
        (Body::new(Format::Bson, Encoding::Messages), Line::Data { bucket: &text, span: None, ops: &[] });
    let mut send = |count| {
        (0..count).for_each(|_| body.line(&line));
        body.take().concat()
    };
    let (one, ten, one_more) = (send(1), send(10), send(1));
    assert!(ten.len() < 2 * one.len() && one_more == one, "{} and {}", one.len(), ten.len());
}

/// Decodes a finished response with two unrelated decoders. Each stops after one member or frame.
fn decode_whole(encoding: Encoding, sent: &[u8]) -> Vec<u8> {
    let (mut first, mut second, mut rest) = (Vec::new(), Vec::new(), sent);
    match encoding {
        Encoding::Identity | Encoding::Messages => return decode_so_far(encoding, sent),
        Encoding::Gzip => {
            // zlib-rs, which checks the trailer's CRC and length.
            flate2::bufread::GzDecoder::new(&mut rest).read_to_end(&mut first).unwrap();
            second = miniz_oxide::inflate::decompress_to_vec(&sent[10..sent.len() - 8]).unwrap();
        }
        Encoding::Zstd => {
            zstd::Decoder::with_buffer(sent).unwrap().single_frame().read_to_end(&mut first).unwrap();
            ruzstd::decoding::StreamingDecoder::new(&mut rest).unwrap().read_to_end(&mut second).unwrap();
        }
    }
    assert!(rest.is_empty(), "{} bytes follow the end", rest.len());
    assert!(first == second, "the decoders disagree");
    first
}

/// Runs with a period of 1, 4 or 8 are where a zstd block would use the offsets that it takes over from the last.
#[test]
fn a_block_decodes_alike_after_any_other() {
    let encode = |text: &str, format, encoding, effort| {
        let line = Line::Data { bucket: text, span: None, ops: &[] };
        [encoding, Encoding::Identity]
            .map(|encoding| EncodedLines::encode(&line, format, encoding, effort))
            .into()
    };
    let noise = |len: u32| (0..len).map(|n| format!("{:x}", n.wrapping_mul(0x9e37_79b9))).collect::<String>();
    let mut texts = ["a", "abcd", "abcdefgh", "abcdefghijk"].map(|period| period.repeat(2000)).to_vec();
    // Of several blocks: all one byte, and with repeats both inside the window and beyond it.
    texts.extend(["a".repeat(600_000), noise(20_000).repeat(3), noise(50_000).repeat(2)]);
    for (format, encoding) in FORMATS.into_iter().flat_map(|it| [(it, Encoding::Gzip), (it, Encoding::Zstd)])
    {
        let blocks: Vec<(EncodedLines, EncodedLines)> = texts
            .iter()
            .flat_map(|text| EFFORTS.map(|effort| encode(text, format, encoding, effort)))
            .collect();
        let (mut body, mut plain) = (Body::new(format, encoding), Body::new(format, Encoding::Identity));
        for (compressed, uncompressed) in blocks.iter().flat_map(|a| blocks.iter().flat_map(move |b| [a, b]))
        {
            body.block(compressed);
            plain.block(uncompressed);
        }
        body.finish();
        assert!(
            decode_whole(encoding, &body.take().concat()) == plain.take().concat(),
            "{format:?} {encoding:?}"
        );
    }
}

#[test]
fn no_text_anywhere_can_break_a_line() {
    for text in [
        "\u{85}",
        "a\u{2028}",
        "\\\u{2029}\"\u{2027}\u{202a}\u{84}\r\n\u{2028}\u{85}é, and well over 16 bytes",
    ] {
        let (last_op_id, checksum) = (WireId(1), Checksum(0));
        let row = Row { object_type: text, object_id: text, subkey: text, data: text };
        assert_written_as(
            Line::Data { bucket: text, span: None, ops: &[WireOp::Put { id: last_op_id, checksum, row }] },
            json!({"data": {"bucket": text, "data": [{"op_id": "1", "op": "PUT", "checksum": 0,
                "object_type": text, "object_id": text, "subkey": text, "data": text}]}}),
        );
        assert_written_as(
            Line::CheckpointDiff { last_op_id, write_checkpoint: None, updated: &[], removed: &[text] },
            json!({"checkpoint_diff": {"last_op_id": "1", "updated_buckets": [], "removed_buckets": [text]}}),
        );
        let errors = &[StreamError { subscription: None, message: text }];
        let streams = &[StreamEntry { name: text, is_default: true, errors }];
        assert_written_as(
            Line::Checkpoint { last_op_id, write_checkpoint: None, buckets: &[], streams },
            json!({"checkpoint": {"last_op_id": "1", "buckets": [], "streams": [{"name": text, "is_default": true,
                "errors": [{"subscription": "default", "message": text}]}]}}),
        );
    }
}

fn any_text() -> impl Strategy<Value = String> {
    let piece = prop_oneof![
        r#"["\\a-c]{0,300}"#,
        r"[\x00-\x7f]{0,300}",
        r"\PC{0,900}",
        r#"["a\u{85}\u{2027}-\u{202a}]{0,100}"#,
        r#""{100,300}"#
    ];
    (piece, prop_oneof![Just(1), 1..200usize]).prop_map(|(piece, times)| piece.repeat(times))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_mix_of_lines_and_blocks_decodes_after_each_take(
        steps in prop::collection::vec((any_text(), any::<bool>(), any::<bool>(), 0..2usize), 1..8),
    ) {
        for (format, encoding) in FORMATS.into_iter().flat_map(|format| {
            [Encoding::Identity, Encoding::Gzip, Encoding::Zstd].map(|encoding| (format, encoding))
        }).chain([(Format::Bson, Encoding::Messages)]) {
            let (mut body, mut sent, mut plain) = (Body::new(format, encoding), Vec::new(), Vec::new());
            for (text, shared, take, effort) in &steps {
                body.effort = EFFORTS[*effort];
                let row = Row { data: text, ..Row::default() };
                let ops = &[WireOp::Put { id: WireId(1), checksum: Checksum(1), row }];
                let line = Line::Data { bucket: "b", span: None, ops };
                line.write(format, &mut plain);
                if *shared { body.block(&EncodedLines::encode(&line, format, encoding, body.effort)) } else { body.line(&line) }
                if *take {
                    sent.extend(body.take().concat());
                    prop_assert!(body.is_empty());
                    prop_assert_eq!(&decode_so_far(encoding, &sent), &plain);
                }
            }
            body.finish();
            sent.extend(body.take().concat());
            let lines = parse(format, decode_whole(encoding, &sent));
            let texts: Vec<_> = lines.iter().map(|line| line["data"]["data"][0]["data"].as_str().unwrap()).collect();
            prop_assert_eq!(texts, steps.iter().map(|(text, ..)| text.as_str()).collect::<Vec<_>>());
        }
    }
}

#[test]
fn what_one_body_was_given_since_a_mark_suits_another() {
    let encodings = [Encoding::Identity, Encoding::Gzip, Encoding::Zstd, Encoding::Messages];
    let data = String::from_iter((0..3000u64).map(|number| (number * number % 99_991).to_string()));
    let row = Row { data: &data, ..Row::default() };
    let ops = &[WireOp::Put { id: WireId(1), checksum: Checksum(1), row }];
    let (short, long) = (Line::TokenExpiresIn, Line::Data { bucket: "a", span: None, ops });
    for encoding in encodings {
        let [mut first, mut second] = [(); 2].map(|()| Body::new(Format::Bson, encoding));
        let block = EncodedLines::encode(&long, Format::Bson, encoding, Effort::Quick);
        first.block(&block);
        first.line(&short(1));
        let mark = first.mark();
        first.line(&short(2));
        first.block(&block);
        first.line(&short(3));
        assert!(first.since(mark, block.len()).is_none());
        second.line(&short(4));
        second.block(&first.since(mark, usize::MAX).unwrap());
        second.finish();
        let mut expected = Vec::new();
        [short(4), short(2), long, short(3)].iter().for_each(|line| line.write(Format::Bson, &mut expected));
        assert!(decode_whole(encoding, &second.take().concat()) == expected, "{encoding:?}");
        first.take();
        assert!(first.since(mark, usize::MAX).is_none());
    }
}

#[test]
fn a_long_line_that_compresses_well_keeps_little_memory_while_it_waits() {
    let text = "a".repeat(1 << 20);
    for encoding in [Encoding::Gzip, Encoding::Zstd] {
        let mut body = Body::new(Format::Bson, encoding);
        body.line(&Line::Data { bucket: &text, span: None, ops: &[] });
        let kept: usize = body.take().into_iter().map(|it| it.try_into_mut().unwrap().capacity()).sum();
        assert!(kept < 64 << 10, "{encoding:?} keeps {kept} bytes");
    }
}
