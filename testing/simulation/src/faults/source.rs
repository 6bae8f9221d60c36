//! Faults of the source, and how busy its application and the operator are. They strike on a schedule of their own.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{Faults, Strike};
use crate::Mix;
use crate::postgres::{Image, Links, Recovery};
use crate::world::World;

/// These lose no commit, so none may call for `adopt`.
const KINDS: [(&str, Strike); 8] = [
    ("source: connections broken", |faults, world, _| {
        world.around.postgres.lock().connections.retain(|_| faults.rng.random())
    }),
    ("source: slot lost", |_, world, _| world.around.postgres.lock().lose_slots()),
    ("source: commits kept invisible", |faults, world, _| {
        world.around.postgres.lock().hidden_until = world.now + faults.rng.random_range(0..800)
    }),
    ("source: slow", |faults, world, _| faults.trouble_links(world, |links| links.delay = 60)),
    ("source: messages lost", |faults, world, _| faults.trouble_links(world, |links| links.loss = 0.005)),
    ("source: node cut off", |faults, world, node| {
        let node = world.leader().unwrap_or(node);
        faults.trouble_links(world, |links| _ = links.cut_off.insert(node));
        faults.cut_off_from_witness(world, [node]);
    }),
    ("source: restarted", |faults, world, _| {
        world.around.postgres.lock().restart();
        faults.keep_source_down(world);
    }),
    ("source: failover that loses nothing", |faults, world, _| {
        let image = world.around.postgres.lock().image();
        faults.promote(world, image);
    }),
];

/// Only for runs with disasters that keep their voters.
const LOSSES: [(&str, Strike); 2] = [
    ("source: failover that loses commits", |faults, world, _| {
        let (image, lag) = (world.around.postgres.lock().image(), faults.rng.random_range(0..1500));
        faults.sequels.push((world.now + lag, Box::new(|faults, world| faults.promote(world, image))));
    }),
    ("source: restored", |faults, world, _| {
        if let Some(image) = faults.disasters.source_backup() {
            faults.restore_source(world, image);
        }
    }),
];

pub struct SourceFaults {
    /// The chances in one tick.
    faults: f64,
    deploys: f64,
    heal_at: u64,
}

impl SourceFaults {
    pub fn new(seed: u64, world: &mut World, rng: &mut SmallRng) -> Self {
        let [faults, migrations, deploys] = [(); 3].map(|()| rng.random_range(0.0004..0.008));
        // Some runs are mostly faults, some mostly migrations, and some mostly deploys. The other mixes have fewer of each.
        let is_ingest = world.mix == Mix::Ingest;
        let mut scale = |chance: f64| match is_ingest {
            true => chance,
            false => chance * [0.0, 0.05, 0.2, 0.4].choose(rng).expect("there are choices"),
        };
        let (faults, migrations, deploys) = (scale(faults), scale(migrations), scale(deploys / 2.0));
        let (app, server) = (&mut world.app, &mut world.around.postgres.lock());
        (app.migrations, app.has_large_values) = (migrations, is_ingest);
        if is_ingest {
            app.writes *= 2.0;
        }
        if migrations > 0.0 {
            (app.mends, app.overlaps) = (rng.random_range(0.003..0.03), rng.random_range(0.0..0.025));
            server.add_quirks(seed);
        }
        server.shows_readers = rng.random_bool(0.3);
        world.around.clock_error = if is_ingest || rng.random_bool(0.3) { 5000 } else { 0 };
        Self { faults, deploys, heal_at: 0 }
    }
}

impl Faults {
    pub(super) fn step_source(&mut self, world: &mut World) {
        if world.now >= self.source.heal_at {
            world.around.postgres.lock().ingest_links = Links::default();
        }
        world.keep_leader_busy(self.source.deploys);
        let may_lose = world.mix == Mix::Disasters && self.keeps_voters();
        let kinds: &[_] = match () {
            () if self.rng.random_bool(self.source.faults) => &KINDS,
            () if may_lose && self.rng.random_bool(0.0003) => &LOSSES,
            () => &[],
        };
        if let Some(&(name, strike)) = kinds.choose(&mut self.rng) {
            let node = self.rng.random_range(0..world.nodes.len());
            tracing::warn!("{name}");
            world.count(name);
            strike(self, world, node);
        }
    }

    pub(super) fn end_source_faults(&mut self, world: &mut World) {
        let server = &mut world.around.postgres.lock();
        (server.ingest_links, server.witness_links) = Default::default();
        world.app.stop_migrating(server);
    }

    fn trouble_links(&mut self, world: &World, change: impl FnOnce(&mut Links)) {
        change(&mut world.around.postgres.lock().ingest_links);
        self.source.heal_at = world.now + self.rng.random_range(200..3000);
    }

    fn keep_source_down(&mut self, world: &World) {
        let longest = if self.rng.random_bool(0.8) { 200 } else { 2000 };
        world.around.postgres.lock().down_until = world.now + self.rng.random_range(0..longest);
    }

    fn promote(&mut self, world: &mut World, standby: Image) {
        let has_slots = self.rng.random();
        self.replace_source(world, standby, Recovery::Promotion { has_slots });
    }

    pub(super) fn restore_source(&mut self, world: &mut World, backup: Image) {
        let ways = [Recovery::Crash, Recovery::BaseBackup, Recovery::PointInTime];
        let recovery = *ways.choose(&mut self.rng).expect("there are choices");
        self.replace_source(world, backup, recovery);
    }

    fn replace_source(&mut self, world: &mut World, image: Image, recovery: Recovery) {
        let mut server = world.around.postgres.lock();
        let before = server.commits.len();
        server.restore(image, recovery);
        tracing::warn!(
            ?recovery,
            before,
            after = server.commits.len(),
            "another server has the source's address"
        );
        drop(server);
        world.note_record_replaced();
        self.keep_source_down(world);
    }
}
