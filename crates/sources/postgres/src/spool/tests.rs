use bytes::BufMut;
use proptest::prelude::*;

use super::*;
use crate::{Field, Tuple};

/// So that its subtransactions' ids wrap around.
const XID: u32 = u32::MAX - 5;

fn message(tag: u8, xid: u32, rest: &[u8]) -> Bytes {
    [&[tag][..], &xid.to_be_bytes(), rest].concat().into()
}

fn insert(subtransaction: u32, text: &str) -> Bytes {
    let mut rest = b"\0\0\0\x01N\0\x01t".to_vec();
    rest.put_u32(text.len() as u32);
    message(b'I', subtransaction, &[&rest, text.as_bytes()].concat())
}

fn begun() -> Spool {
    let mut spool = Spool::new(Spooling::new(NamelessFiles::new(std::env::temp_dir())), SKIPS_EMPTY);
    for bytes in [message(b'S', XID, &[1]), Bytes::from_static(b"E")] {
        spool.take(bytes).unwrap();
    }
    spool
}

fn send_piece(spool: &mut Spool, bytes: Bytes) {
    for bytes in [message(b'S', XID, &[0]), bytes, Bytes::from_static(b"E")] {
        assert_eq!((spool.take(bytes).unwrap(), spool.has_committed()), (None, false));
    }
}

fn commit(spool: &mut Spool) -> Result<Vec<Message>> {
    spool.take(message(b'c', XID, &[0; 25]))?;
    spool.note_checked();
    std::iter::from_fn(|| spool.next_committed(&mut 0).transpose()).collect()
}

proptest! {
    #[test]
    fn a_commit_gives_what_no_savepoint_took_back(steps in prop::collection::vec((0..6, 0..90_000usize), 0..60)) {
        // Each open subtransaction, and how many rows there were before it.
        let (mut spool, mut stack, mut last_id, mut rows) = (begun(), vec![(XID, 0)], XID, Vec::new());
        for (step, len) in steps {
            match step {
                0 => {
                    last_id = last_id.wrapping_add(1);
                    stack.push((last_id, rows.len()));
                }
                1 if stack.len() > 1 => _ = stack.pop(),
                2 if stack.len() > 1 => {
                    let (id, before) = stack.pop().unwrap();
                    spool.take(message(b'A', XID, &id.to_be_bytes())).unwrap();
                    rows.truncate(before);
                }
                _ => {
                    let text = "x".repeat(len);
                    send_piece(&mut spool, insert(stack.last().unwrap().0, &text));
                    rows.push(Message::Insert { table: 1, new: Tuple::from_fields([Field::Text(&text)]) });
                }
            }
        }
        match &commit(&mut spool).unwrap()[..] {
            [Message::Begin { xid: XID, .. }, given @ .., Message::Commit { .. }] => {
                prop_assert!(!rows.is_empty() && given == rows)
            }
            given => prop_assert!(given.is_empty() && rows.is_empty()),
        }
    }
}

#[test]
fn a_declaration_is_not_given_after_a_newer_one() {
    let relation = |name: &str| [b"\0\0\0\x01public\0", name.as_bytes(), b"\0d\0\0"].concat();
    for (name, is_given) in [("same", true), ("other", false)] {
        let mut spool = begun();
        send_piece(&mut spool, message(b'R', XID, &relation("same")));
        send_piece(&mut spool, insert(XID, "row"));
        spool.take([&b"R"[..], &relation(name)].concat().into()).unwrap().unwrap();
        assert_eq!(commit(&mut spool).is_ok(), is_given);
    }
}
