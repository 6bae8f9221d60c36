//! Random writes, compactions, crashes, cuts, moves between replicas and lost history. `PROPTEST_CASES` runs more.

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_drill::{Backup, Breach, ColdStart, Key, Reader, Replica, Source, import};
use bucketsync_model::{Branch, Checksum, Era, OpId};
use bucketsync_sim_disk::SimDisk;
use bucketsync_store::{Erasure, Options, PastChecksum, Safeguard};
use bucketsync_wire::Format;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const USERS: u32 = 8;
const LISTS: u32 = 4;

/// Whether the log ever goes back to a backup.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Losses {
    Never,
    /// With this and the next, tablets that are cut off before a loss have no bookmarks.
    Noticed,
    Unnoticed,
    /// The leader skips the lost ids, and begins no branch.
    Unforked,
    /// Nothing shows a loss, and its ids are used again.
    Traceless,
}

struct World {
    losses: Losses,
    backup: Option<Backup>,
    /// Of each replica.
    options: [Options; 3],
    rng: SmallRng,
    source: Source,
    replicas: Vec<Replica>,
    /// Each with the replica that it last connected to.
    readers: Vec<(Reader, usize)>,
    /// The first list's checksum as it was published.
    checksums: Vec<(OpId, Checksum)>,
    completions: usize,
    erases: bool,
}

impl World {
    fn new(seed: u64, first_era: Era, without: Option<Safeguard>) -> Self {
        let mut source = Source::starting_after(first_era, 20);
        (0..USERS).for_each(|user| source.enrol(user, [0, user % LISTS]));
        source.publish();
        // Replicas cut their pages and lines in different places.
        let options = |size| Options {
            page_bytes: 2 * size,
            line_bytes: size,
            without,
            seed: Some(seed),
            ..Replica::tiny_pages()
        };
        let options = [64, 200, 900].map(options);
        Self {
            losses: Losses::Never,
            backup: None,
            rng: SmallRng::seed_from_u64(seed),
            source,
            replicas: options.clone().map(|it| Replica::open_in(SimDisk::default().root(), it)).into(),
            options,
            readers: (0..USERS).map(|user| (Reader::new(user, Mode::Full), 0)).collect(),
            checksums: Vec::new(),
            completions: 0,
            erases: false,
        }
    }

    /// Takes a backup, or goes back to it. A replica that is ahead of it is filled again, and the others carry on.
    fn back_up_or_restore(&mut self) -> Result<(), Breach> {
        let Some(backup) = self.backup.take() else {
            self.backup = Some(self.source.back_up());
            return Ok(());
        };
        // Fresh and returning tablets are cut off on their way to the last checkpoint that is lost.
        for (user, (reader, at)) in (0..).zip(&mut self.readers).filter(|(_, (it, _))| it.session.is_none()) {
            if self.rng.random() {
                *reader = Reader::new(user, Mode::Full);
            }
            self.replicas[*at].catch_up(&self.source);
            reader.connect(&self.replicas[*at].hub)?;
            reader.read(self.rng.random_range(2..12), &self.source)?;
            if matches!(self.losses, Losses::Noticed | Losses::Unnoticed) {
                reader.cut();
                reader.tablet.drop_bookmarks();
            }
        }
        for node in 0..self.replicas.len() {
            if self.replicas[node].store.applied() > backup.index {
                self.disconnect_all_from(node);
                self.replicas[node] = Replica::open_in(SimDisk::default().root(), self.options[node].clone());
            }
        }
        self.checksums.retain(|(checkpoint, _)| *checkpoint <= backup.checkpoint);
        let start = match self.losses {
            Losses::Traceless => ColdStart::Forks(Branch(self.rng.random())),
            Losses::Noticed => ColdStart::ReportsLoss,
            _ => ColdStart::Silent,
        };
        let newest = self.source.published();
        self.source.restore(backup, start);
        // No tablet returns until each of its ids has another meaning.
        while self.source.published() <= newest {
            self.write();
        }
        Ok(())
    }

    fn write(&mut self) {
        let rng = &mut self.rng;
        for _ in 0..rng.random_range(1..12) {
            let id = (120.0 * rng.random::<f64>().powi(3)) as u32;
            let key = match rng.random_range(0..20) {
                0 => Key::Member { user: rng.random_range(0..USERS), id: rng.random_range(1..4) },
                1..3 => Key::Alert(id / 8),
                _ => Key::Item(id),
            };
            match rng.random_range(0..10) {
                0..3 => self.source.delete(key),
                3 => self.source.put(key, rng.random_range(0..LISTS)),
                _ => self.source.put(key, id % 2 * (id % LISTS)),
            }
        }
        match rng.random_range(0..10) {
            0..2 => self.source.hold(),
            2 => self.source.next_era(),
            _ => _ = self.source.publish(),
        }
    }

    fn disconnect_all_from(&mut self, node: usize) {
        self.readers.iter_mut().filter(|(_, at)| *at == node).for_each(|(reader, _)| reader.cut());
    }

    fn disturb(&mut self, node: usize) {
        let replica = &self.replicas[node];
        if self.erases && self.rng.random_ratio(1, 8) {
            let ids = self.rng.random::<bool>().then(|| [self.rng.random_range(0..8).to_string()]);
            let erasure = Erasure::new(replica.store.published().era(), ids.as_ref().map(|ids| &ids[..]));
            replica.store.erase(&erasure).unwrap();
        }
        match self.rng.random_range(0..40) {
            0..16 => replica.apply(&self.source, self.rng.random_range(1..8)),
            16..24 => replica.store.flush().unwrap(),
            24..32 => replica.settle(),
            32..38 => _ = replica.store.compact(self.rng.random()).unwrap(),
            38 => {
                self.disconnect_all_from(node);
                let restarted = self.replicas.remove(node).crash();
                self.replicas.insert(node, restarted);
            }
            _ => {
                let peer = &self.replicas[(node + 1) % 3];
                peer.catch_up(&self.source);
                let (index, export) = peer.store.export().unwrap();
                let is_same_start =
                    replica.store.confirmed_incarnation() == peer.store.confirmed_incarnation();
                assert_eq!(import(&replica.store, &export).unwrap(), index);
                if !is_same_start {
                    self.disconnect_all_from(node);
                }
            }
        }
    }

    /// A published checksum is either remembered exactly or folded.
    fn ask_for_a_past_checksum(&mut self, node: usize) {
        let (store, bucket) = (&self.replicas[node].store, self.source.list_bucket(0));
        self.checksums.push((store.published(), store.head(&bucket).unwrap().checksum));
        let (checkpoint, checksum) = self.checksums[self.rng.random_range(0..self.checksums.len())];
        match store.checksum_at(&bucket, checkpoint).unwrap() {
            PastChecksum::Known(known) => assert_eq!(known, checksum),
            PastChecksum::Folded => assert!(checkpoint.era() < store.published().era()),
            PastChecksum::Unpublished => assert!(checkpoint > store.published() || checkpoint == OpId::ZERO),
        }
    }

    fn step(&mut self) -> Result<(), Breach> {
        if self.losses != Losses::Never && self.rng.random_ratio(1, 80) {
            self.back_up_or_restore()?;
        }
        if self.losses == Losses::Traceless && self.rng.random_ratio(1, 60) {
            self.source.fork(Branch(self.rng.random()));
        }
        let (node, user) = (self.rng.random_range(0..3), self.rng.random_range(0..USERS));
        let (reader, at) = &mut self.readers[user as usize];
        match self.rng.random_range(0..100) {
            0..14 => self.write(),
            14..30 => self.disturb(node),
            30..32 => self.ask_for_a_past_checksum(node),
            32..40 => reader.cut(),
            40 => *reader = Reader::new(user, Mode::Full),
            41..45 => reader.session.iter_mut().for_each(|session| session.stalled()),
            _ if reader.session.is_some() => {
                // Not drawn, so that a recorded seed gives the same steps to the other readers.
                reader.long_line_bytes = (user % 2 == 1).then_some(500 << (self.completions % 6));
                self.completions +=
                    usize::from(reader.read(self.rng.random_range(1..5), &self.source)?.is_some());
            }
            // Some users are away for many eras.
            _ if self.rng.random_ratio(1, 1 + user * user / 4) => {
                self.replicas[node].catch_up(&self.source);
                (*at, reader.format) = (node, if self.rng.random() { Format::Ndjson } else { Format::Bson });
                reader.connect(&self.replicas[node].hub)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn run(mut self) -> Result<(), Breach> {
        (0..1200).try_for_each(|_| self.step())?;
        let last = self.source.publish();
        self.replicas.iter().for_each(|replica| replica.catch_up(&self.source));
        for (reader, at) in &mut self.readers {
            if reader.session.is_none() {
                reader.connect(&self.replicas[*at].hub)?;
            }
            while reader.read(usize::MAX, &self.source)?.is_some() {}
            reader.judge(last, &self.source)?;
        }
        for replica in &self.replicas {
            replica.store.scrub().unwrap();
            assert_eq!(replica.store.stats().proofs_failed, 0);
        }
        assert!(self.completions > 5, "only {} checkpoints were completed along the way", self.completions);
        Ok(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(cases()) })]

    #[test]
    fn every_completed_checkpoint_holds_the_sources_rows(seed: u64) {
        World::new(seed, Era::FIRST, None).run().unwrap();
    }

    #[test]
    fn the_same_holds_beside_erasures(seed: u64) {
        World { erases: true, ..World::new(seed, Era::FIRST, None) }.run().unwrap();
    }

    #[test]
    fn the_same_holds_when_history_is_lost(seed: u64, first_era in prop::sample::select(&[1, Era::LAST.0 - 8])) {
        for losses in [Losses::Noticed, Losses::Unforked] {
            World { losses, ..World::new(seed, Era(first_era), None) }.run().unwrap();
        }
    }

    #[test]
    fn the_same_holds_when_lost_ids_are_used_again(seed: u64) {
        World { losses: Losses::Traceless, ..World::new(seed, Era::FIRST, None) }.run().unwrap();
    }

    #[test]
    fn the_same_holds_in_the_last_era(seed: u64) {
        World::new(seed, Era(Era::LAST.0 - 8), None).run().unwrap();
    }
}

fn cases() -> u32 {
    std::env::var("PROPTEST_CASES").ok().and_then(|cases| cases.parse().ok()).unwrap_or(24)
}

#[test]
fn the_check_catches_a_tablet_that_resumes_without_a_forgotten_remove() {
    let mut breaches =
        (0..200).filter_map(|seed| World::new(seed, Era::FIRST, Some(Safeguard::KnownRemoves)).run().err());
    assert!(breaches.next().is_some());
}

#[test]
fn the_check_catches_a_tablet_that_resumes_at_an_unknown_checksum() {
    let mut breaches =
        (0..200).filter_map(|seed| World::new(seed, Era::FIRST, Some(Safeguard::KnownSum)).run().err());
    assert!(breaches.next().is_some());
}

#[test]
fn the_check_catches_a_download_that_outlives_its_checkpoint() {
    let run = |seed| World { losses: Losses::Unnoticed, ..World::new(seed, Era::FIRST, None) }.run();
    assert!((0..200).any(|seed| run(seed).is_err()));
}
