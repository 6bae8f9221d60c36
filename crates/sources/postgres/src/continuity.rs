//! Proving, at each connect, that the server's WAL is the WAL that we have read.
//!
//! A server that was restored from a disk snapshot keeps its system id, its timeline and our slot, and soon writes
//! past our position. But its slot goes back too. So either the slot has been acknowledged beyond the last
//! transaction that we read, which we did only on a server that held it, or the slot can still send that
//! transaction, and it must come again with the same position, id and commit time, to the microsecond.

use crate::replication::Prospect;
use crate::{CommitId, Lsn, Message, Replication, Result, SlotName, Stream, StreamOptions};

pub enum Resumed {
    /// It goes on from the position, and has acknowledged nothing.
    Stream(Stream),
    /// The server has other transactions than those that were read from it.
    Diverged(String),
}

impl Replication {
    /// As [`Self::stream`], once the server has shown that it holds what was read up to `position`. `last` is the last
    /// transaction that was begun, and is at or after `position` if it was not finished.
    pub(crate) async fn resume(
        mut self,
        prospect: Prospect,
        slot: &SlotName,
        publication: &str,
        position: Lsn,
        last: Option<CommitId>,
        options: StreamOptions,
    ) -> Result<Resumed> {
        let confirmed = prospect.confirmed_position(slot, position)?;
        let expected = last.filter(|last| last.position >= confirmed);
        // The stream would wait for it until the app had written that far.
        if let Some(unfinished) = expected.filter(|it| it.position >= position)
            && self.flushed().await? <= unfinished.position
        {
            return Ok(Resumed::Diverged(lacks(unfinished)));
        }
        let start = last.map_or(position, |last| last.position.max(confirmed).min(position));
        let mut stream = self.start(slot, publication, start, options).await?;
        let mut replay = Replay { position, expected, reached: start, is_skipping: false };
        let mut unread = Vec::new();
        while !replay.is_over() {
            for message in stream.next().await? {
                match replay.is_new(&message) {
                    Ok(true) => unread.push(message),
                    Ok(false) => {}
                    Err(why) => return Ok(Resumed::Diverged(why)),
                }
            }
        }
        stream.unread = unread;
        Ok(Resumed::Stream(stream))
    }
}

fn lacks(commit: CommitId) -> String {
    format!("it lacks transaction {}, which committed at {}", commit.id, commit.position)
}

/// Checks the part of a stream that was read before.
struct Replay {
    position: Lsn,
    /// The one transaction that may come before `position`, and must, until it has come.
    expected: Option<CommitId>,
    reached: Lsn,
    is_skipping: bool,
}

impl Replay {
    fn is_over(&self) -> bool {
        self.expected.is_none() && !self.is_skipping && self.reached >= self.position
    }

    /// Whether the reader needs this message. The error says how the server differs.
    fn is_new(&mut self, message: &Message) -> Result<bool, String> {
        if self.is_over() {
            return Ok(true);
        }
        if let Some(begun) = message.commit_id() {
            match self.expected.take() {
                Some(expected) if expected != begun => return Err(lacks(expected)),
                None if begun.position < self.position => {
                    return Err(format!("it has a commit at {}, where we had read none", begun.position));
                }
                _ => (self.reached, self.is_skipping) = (begun.position, begun.position < self.position),
            }
        }
        Ok(match *message {
            // Postgres describes a table only once in a stream.
            Message::Relation(_) => true,
            Message::Commit { end_lsn, .. } => {
                (self.reached, self.is_skipping) = (end_lsn, false);
                false
            }
            Message::Idle { position } => match self.expected {
                Some(expected) if expected.position < position => return Err(lacks(expected)),
                _ => {
                    self.reached = position;
                    position > self.position
                }
            },
            _ => self.is_over(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use std::time::Duration;

    use super::*;

    fn begin(lsn: u64, micros: u64) -> Message {
        let committed_at = SystemTime::UNIX_EPOCH + Duration::from_micros(micros);
        Message::Begin { commit_lsn: Lsn(lsn), committed_at, xid: 7 }
    }

    fn commit(lsn: u64) -> Message {
        Message::Commit { commit_lsn: Lsn(lsn), end_lsn: Lsn(lsn + 10) }
    }

    fn idle(position: u64) -> Message {
        Message::Idle { position: Lsn(position) }
    }

    /// What is passed on to a reader at position 200, whose last transaction was `last`.
    fn replay(last: &Message, messages: &[Message]) -> Result<Vec<Message>, String> {
        let (position, expected) = (Lsn(200), last.commit_id());
        let reached = expected.unwrap().position.min(position);
        let mut replay = Replay { position, expected, reached, is_skipping: false };
        let mut passed = Vec::new();
        for message in messages {
            if replay.is_new(message)? {
                passed.push(message.clone());
            }
        }
        assert!(replay.is_over());
        Ok(passed)
    }

    #[test]
    fn the_last_transaction_is_checked_and_not_passed_on_again() {
        let messages = [begin(100, 1), commit(100), idle(150), begin(200, 2), commit(200)];
        assert_eq!(replay(&begin(100, 1), &messages).unwrap(), messages[3..]);
    }

    #[test]
    fn an_unfinished_transaction_is_checked_and_passed_on() {
        let messages = [begin(300, 1), commit(300)];
        assert_eq!(replay(&begin(300, 1), &messages).unwrap(), messages);
        assert!(replay(&begin(300, 2), &messages).is_err());
    }

    #[test]
    fn a_missing_changed_or_added_transaction_is_a_divergence() {
        let added = [begin(100, 1), commit(100), begin(150, 2), commit(150), idle(200)];
        for messages in [&[idle(250)][..], &[begin(100, 2), commit(100), idle(200)], &added] {
            assert!(replay(&begin(100, 1), messages).is_err(), "{messages:?}");
        }
    }
}
