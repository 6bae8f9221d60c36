//! Random holds that overlap, beside writes, revocations, compactions, crashes, copies and cuts.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_drill::{Key, Reader, Replica, Source, import};
use bucketsync_model::{Event, Holds, OpId, bucket_prefix};
use bucketsync_sim_disk::SimDisk;
use bucketsync_store::Options;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const USERS: u32 = 5;
const LISTS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Definition {
    Alerts,
    Lists,
    Members,
}

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// As of one checkpoint.
#[derive(Clone, Debug, Default)]
struct State {
    holds: BTreeSet<Definition>,
    /// Users and their lists.
    members: BTreeSet<(u32, u32)>,
}

impl State {
    fn holds_up(&self, user: u32) -> bool {
        self.holds.iter().any(|held| *held != Definition::Lists || self.members.iter().any(|it| it.0 == user))
    }
}

struct Device {
    reader: Reader,
    node: usize,
    /// What had been published when it connected.
    floor: OpId,
    completed: OpId,
}

impl Device {
    fn new(user: u32) -> Self {
        Self { reader: Reader::new(user, Mode::Full), node: 0, floor: OpId::ZERO, completed: OpId::ZERO }
    }
}

struct World {
    rng: SmallRng,
    source: Source,
    now: State,
    history: BTreeMap<OpId, State>,
    replicas: Vec<Replica>,
    devices: Vec<Device>,
    /// A planted bug: a hold that the nodes are not told of.
    untold: Option<Definition>,
    /// How often a tablet completed a checkpoint in a hold, completed its first after being held, and was seen to wait.
    completions: usize,
    resumptions: usize,
    waits: usize,
}

fn require(holds: bool, otherwise: &str) -> Outcome {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

impl World {
    fn new(seed: u64, untold: Option<Definition>) -> Self {
        let replica = |line_bytes| {
            let options = Options { line_bytes, seed: Some(seed), ..Replica::tiny_pages() };
            Replica::open_in(SimDisk::default().root(), Options { page_bytes: 2 * line_bytes, ..options })
        };
        Self {
            rng: SmallRng::seed_from_u64(seed),
            source: Source::new(20),
            now: State::default(),
            history: [Default::default()].into(),
            replicas: [64, 300].map(replica).into(),
            devices: (0..USERS).map(Device::new).collect(),
            untold,
            completions: 0,
            resumptions: 0,
            waits: 0,
        }
    }

    fn holds(&self) -> Holds {
        let prefix = |definition| match definition {
            Definition::Alerts => self.source.alerts_prefix().to_owned(),
            Definition::Lists => bucket_prefix(&self.source.list_bucket(0)).to_owned(),
            Definition::Members => self.source.members_prefix().to_owned(),
        };
        Holds(self.now.holds.iter().copied().filter(|it| Some(*it) != self.untold).map(prefix).collect())
    }

    fn publish(&mut self) {
        self.history.insert(self.source.publish(), self.now.clone());
        if self.rng.random_ratio(1, 8) {
            self.source.next_era();
        }
    }

    fn write(&mut self) {
        let Self { rng, source, now, .. } = self;
        for _ in 0..rng.random_range(1..10) {
            let (id, user, list) =
                (rng.random_range(0..30), rng.random_range(0..USERS), rng.random_range(0..LISTS));
            let key = match rng.random_range(0..10) {
                0 => Key::Member { user, id: list },
                1..3 => Key::Alert(id / 4),
                _ => Key::Item(id),
            };
            let is_put = match key {
                Key::Member { .. } => !now.members.remove(&(user, list)) && now.members.insert((user, list)),
                _ => rng.random_ratio(3, 4),
            };
            if is_put { source.put(key, list) } else { source.delete(key) }
        }
        if rng.random_ratio(1, 5) { source.hold() } else { self.publish() }
    }

    /// Begins a hold, or ends some.
    fn change_holds(&mut self) {
        let definitions = [Definition::Alerts, Definition::Lists, Definition::Members];
        let definition = *definitions.choose(&mut self.rng).unwrap();
        if self.rng.random_ratio(1, 4) {
            self.now.holds.clear();
        } else if !self.now.holds.remove(&definition) {
            self.now.holds.insert(definition);
        }
        self.source.event(Event::Hold(self.holds()));
        self.publish();
    }

    fn disturb(&mut self, node: usize) {
        let replica = &self.replicas[node];
        match self.rng.random_range(0..24) {
            0..16 => replica.apply(&self.source, self.rng.random_range(1..8)),
            16..18 => replica.settle(),
            18..22 => _ = replica.store.compact(self.rng.random()).unwrap(),
            22 => {
                self.devices.iter_mut().filter(|it| it.node == node).for_each(|it| it.reader.cut());
                let restarted = self.replicas.remove(node).crash();
                self.replicas.insert(node, restarted);
            }
            _ => {
                let peer = &self.replicas[1 - node];
                peer.catch_up(&self.source);
                import(&replica.store, &peer.store.export().unwrap().1).unwrap();
            }
        }
    }

    fn connect(&mut self, user: u32, node: usize) -> Outcome {
        let device = &mut self.devices[user as usize];
        self.replicas[node].catch_up(&self.source);
        (device.node, device.floor) = (node, self.source.published());
        Ok(device.reader.connect(&self.replicas[node].hub)?)
    }

    /// Returns whether a checkpoint was completed.
    fn read(&mut self, user: u32, lines: usize) -> Outcome<bool> {
        let Device { reader, floor, completed, .. } = &mut self.devices[user as usize];
        let Some(checkpoint) = reader.read(lines, &self.source)? else { return Ok(false) };
        let (_, then) = self.history.range(..=checkpoint).next_back().unwrap();
        require(!then.holds_up(user), "a tablet got a checkpoint at which it reads a held definition")?;
        require(
            checkpoint >= *floor,
            "a checkpoint is older than one published before the tablet connected",
        )?;
        let mut since = self.history.range(std::mem::replace(completed, checkpoint)..);
        self.resumptions += usize::from(since.any(|(_, state)| state.holds_up(user)));
        self.completions += usize::from(!self.now.holds.is_empty());
        Ok(true)
    }

    /// Lets a tablet have all that it will get, and checks that this is enough.
    fn settle(&mut self, user: u32, node: usize) -> Outcome {
        self.publish();
        if self.devices[user as usize].reader.session.is_none() {
            self.connect(user, node)?;
        }
        let node = self.devices[user as usize].node;
        self.replicas[node].catch_up(&self.source);
        while self.read(user, usize::MAX)? || self.read(user, usize::MAX)? {}

        if self.now.holds_up(user) {
            self.waits += 1;
            return Ok(());
        }
        Ok(self.devices[user as usize].reader.judge(self.source.published(), &self.source)?)
    }

    fn serve_a_fresh_tablet(&mut self, user: u32, node: usize) -> Outcome {
        self.devices[user as usize] = Device::new(user);
        self.settle(user, node)
    }

    fn step(&mut self) -> Outcome {
        let (node, user) = (self.rng.random_range(0..2), self.rng.random_range(0..USERS));
        let (reader, lines) = (&mut self.devices[user as usize].reader, self.rng.random_range(1..6));
        match self.rng.random_range(0..100) {
            0..12 => self.write(),
            12..14 => self.change_holds(),
            14..30 => self.disturb(node),
            30..38 => reader.cut(),
            38 => self.devices[user as usize] = Device::new(user),
            39..41 => self.serve_a_fresh_tablet(user, node)?,
            41..46 => self.settle(user, node)?,
            46..50 => reader.session.iter_mut().for_each(|session| session.stalled()),
            _ if reader.session.is_some() => _ = self.read(user, lines)?,
            _ => self.connect(user, node)?,
        }
        Ok(())
    }

    fn run(mut self) -> Outcome<Self> {
        for step in 0..2400 {
            self.step().map_err(|breach| format!("step {step}: {breach}; {:?}", self.now))?;
        }
        for replica in &self.replicas {
            replica.store.scrub()?;
            require(replica.store.stats().proofs_failed == 0, "a proof failed")?;
        }
        Ok(self)
    }
}

#[test]
fn every_checkpoint_is_exact_and_only_the_readers_of_a_held_definition_wait() {
    let setting = |name| std::env::var(name).ok().and_then(|it| it.parse().ok());
    let (first, seeds) = (setting("FIRST_SEED").unwrap_or(0), setting("PROPTEST_CASES").unwrap_or(40));
    let (mut completions, mut resumptions, mut waits) = (0, 0, 0);
    for seed in first..first + seeds {
        let world = World::new(seed, None).run().unwrap_or_else(|breach| panic!("seed {seed}, {breach}"));
        completions += world.completions;
        resumptions += world.resumptions;
        waits += world.waits;
    }
    println!("{completions} completions in a hold, {resumptions} after one, {waits} waits");
    assert!(completions.min(resumptions).min(waits) > 20 * seeds as usize);
}

#[test]
fn the_check_catches_a_hold_that_is_passed_over() {
    for untold in [Definition::Alerts, Definition::Lists, Definition::Members] {
        assert!((0..40).any(|seed| World::new(seed, Some(untold)).run().is_err()), "{untold:?}");
    }
}
