//! Faults of the whole cluster and of its archive. They strike one or two at a time, beside all the others.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Faults, Strike, power_cut, replace_disks};
use crate::archive::Trouble;
use crate::network::address;
use crate::node::Disks;
use crate::postgres::Image;
use crate::rival::Rival;
use crate::world::World;

const KINDS: [(&str, Strike); 13] = [
    ("disaster: every disk lost", |faults, world, _| {
        let spares_replicas: bool = faults.rng.random();
        for node in 0..world.nodes.len() {
            if !spares_replicas || world.excuses.voters.contains(&node) {
                replace_disks(world, node, Disks::empty());
            }
        }
    }),
    ("disaster: every disk lost, and the source restored", |faults, world, _| {
        if faults.disasters.backup.is_some() && faults.keeps_voters() {
            (0..world.nodes.len()).for_each(|node| replace_disks(world, node, Disks::empty()));
            faults.restore_sources(world);
        }
    }),
    ("disaster: every disk restored", |faults, world, _| faults.restore_backup(world, false)),
    ("disaster: both sides restored", |faults, world, _| faults.restore_backup(world, true)),
    ("disaster: majority away", |faults, world, _| {
        let (voters, back) = (world.excuses.voters.clone(), world.now + faults.rng.random_range(4000..9000));
        for node in voters.iter().copied().choose_multiple(&mut faults.rng, voters.len() / 2 + 1) {
            power_cut(world, node);
            world.nodes[node].idle_until = back;
        }
    }),
    ("disaster: long partition", |faults, world, node| {
        faults.block(world, |from, to, _| from == node || to == node);
        faults.heal_at = world.now + faults.rng.random_range(5000..9000);
    }),
    ("operator: add a learner", |_, world, node| {
        let (name, leader) =
            (address(node).to_string(), world.leader().and_then(|it| world.nodes[it].process.as_ref()));
        leader.map(|process| process.spawn(|it| async move { it.cluster.add_learner(&name).await }));
    }),
    ("disaster: archive away", |faults, world, _| {
        faults.trouble_archive(world, |it| it.cut_off.extend(0..crate::rival::RIVAL))
    }),
    ("disaster: node cut off from the archive", |faults, world, node| {
        let node = world.leader().unwrap_or(node);
        faults.trouble_archive(world, |it| _ = it.cut_off.insert(node));
    }),
    ("disaster: archive hangs", |faults, world, _| faults.trouble_archive(world, |it| it.hangs = true)),
    ("disaster: archive full", |faults, world, _| faults.trouble_archive(world, |it| it.is_full = true)),
    ("disaster: slow archive", |faults, world, _| {
        let delay = faults.rng.random_range(50..1500);
        faults.trouble_archive(world, |it| it.delay = delay);
    }),
    ("disaster: second cluster on the prefix", |faults, world, _| {
        if world.audit.head().is_some() && world.rival.is_none() {
            let is_clone = faults.rng.random_bool(0.7);
            let until = world.now + faults.rng.random_range(2000..15_000);
            world.rival = Some(Rival::start(&world.around, is_clone, until, &mut faults.rng));
        }
    }),
];

#[derive(Default)]
pub struct Disasters {
    next_at: u64,
    archive_heal_at: u64,
    /// Every disk and every source, at one moment.
    backup: Option<(Vec<Disks>, Vec<Image>)>,
}

impl Disasters {
    pub fn source_backup(&self, source: usize) -> Option<Image> {
        self.backup.as_ref().map(|(_, images)| images[source].clone())
    }
}

impl Faults {
    pub(super) fn step_disasters(&mut self, world: &mut World) {
        if world.now >= self.disasters.archive_heal_at {
            *world.around.archive.trouble.lock() = Trouble::default();
        }
        if world.now < self.disasters.next_at {
            return;
        }
        let is_first = self.disasters.next_at == 0;
        self.disasters.next_at = world.now + self.rng.random_range(500..7000);
        if is_first {
            return;
        }
        let backup =
            (self.command.is_none() && (self.disasters.backup.is_none() || self.rng.random())).then(|| {
                (
                    world.nodes.iter().map(|node| node.disks.copy()).collect(),
                    world.around.sources.iter().map(|it| it.lock().image()).collect(),
                )
            });
        let count = self.rng.random_range(1..=2);
        for &(name, strike) in KINDS.choose_multiple(&mut self.rng, count) {
            let node = self.rng.random_range(0..world.nodes.len());
            tracing::warn!(node, "{name}");
            world.count(name);
            strike(self, world, node);
        }
        self.disasters.backup = backup.or(self.disasters.backup.take());
    }

    fn trouble_archive(&mut self, world: &World, change: impl FnOnce(&mut Trouble)) {
        change(&mut world.around.archive.trouble.lock());
        self.disasters.archive_heal_at = world.now + self.rng.random_range(500..9000);
    }

    fn restore_backup(&mut self, world: &mut World, with_source: bool) {
        let Some((disks, _)) = &self.disasters.backup else { return };
        disks.iter().enumerate().for_each(|(node, disks)| replace_disks(world, node, disks.copy()));
        if with_source && self.keeps_voters() {
            self.restore_sources(world);
        }
    }

    /// All of them, or some.
    fn restore_sources(&mut self, world: &mut World) {
        let count = world.around.sources.len();
        let (all, one): (bool, _) = (self.rng.random(), self.rng.random_range(0..count));
        for source in 0..count {
            if all || source == one || self.rng.random() {
                self.restore_source(world, source);
            }
        }
    }
}
