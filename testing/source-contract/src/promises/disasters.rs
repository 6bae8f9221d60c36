//! Restores, purges and restarts, drawn in any order, and also while the log has a part of a transaction.

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Request, Run};
use crate::Subject;

/// What the log has of the writes since the backup, when the faults strike.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Read {
    Nothing,
    PartOfACommit,
    Published,
}

/// A published commit that the source loses waits for `adopt`. Nothing else does, unless a purge and a restart leave no proof.
pub async fn drawn_disasters_take_no_published_commit_back_unasked<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    let reads = [Read::Nothing, Read::PartOfACommit, Read::Published];
    let mut rounds = Vec::from_iter(reads.into_iter().flat_map(|read| [(read, false), (read, true)]));
    rounds.shuffle(&mut run.rng);
    for (read, is_restored) in rounds {
        let (is_purged, restarts) = (run.rng.random_bool(0.3), run.rng.random_range(0..3));
        let story = format!("{read:?}, restored: {is_restored}, purged: {is_purged}, restarts: {restarts}");
        println!("{story}");
        run.write(3).await;
        run.settle().await;
        run.leader.stop().await;
        let backup = run.history.tables.clone();
        if is_restored {
            run.subject.back_up().await;
        }
        run.write_and_read(read).await;
        if is_restored {
            run.history.reset(backup);
            run.subject.restore().await;
        }
        // Other transactions may take the places of the lost ones.
        let transactions = run.rng.random_range(0..3) * 40;
        run.write(transactions).await;
        if is_purged {
            run.subject.lose_changes().await;
        }
        let is_lost = is_restored && read == Read::Published;
        for _ in 0..restarts {
            // Postgres cannot show that a restore came before a crash, which is a known issue.
            let is_crash = run.rng.random() && !is_lost;
            run.subject.restart(is_crash).await;
        }

        let ops = run.leader.ops();
        run.lead();
        let asks_for_adopt = run.is_refused().await;
        let may_lack_proof = is_purged && (is_restored || restarts > 0);
        assert!(
            asks_for_adopt == is_lost || asks_for_adopt && may_lack_proof,
            "{story}: asked: {asks_for_adopt}"
        );
        if asks_for_adopt {
            assert_eq!(run.leader.ops(), ops, "{story}");
            run.leader.insist(Request::Adopt).await;
        }
        run.settle().await;
    }
    run.finish().await;
}

impl<S: Subject> Run<S> {
    /// No leader runs before or after.
    async fn write_and_read(&mut self, read: Read) {
        match read {
            Read::Nothing => self.write(5).await,
            Read::PartOfACommit => {
                self.leader.depose_when(|model| model.unpublished_ops() > 0);
                self.fill("items", 3000, 1024).await;
                self.lead();
                self.leader.deposed().await;
            }
            Read::Published => {
                self.lead();
                self.fill("tags", 5, 8).await;
                self.settle().await;
                self.leader.stop().await;
            }
        }
    }

    /// Waits for the new leader's verdict on the source.
    async fn is_refused(&self) -> bool {
        let asks = |status: &bucketsync_ingest::Status| {
            status.stopped_because.as_ref().is_some_and(|it| it.contains("bucketsync adopt"))
        };
        asks(&self.leader.status_until("a verdict", |it| it.accepted.is_some() || asks(it)).await)
    }
}
