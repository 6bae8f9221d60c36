//! One source or tenant is in trouble for a long time. All others go on meanwhile, and `status` says who waits.

use bucketsync_model::OpId;

use super::*;
use crate::topology::DIRECTORY;

const TENANTS: &str = r#"
bucket_definitions:
  items: {parameters: SELECT request.user_id() AS list, data: [SELECT * FROM items WHERE list = bucket.list]}
  home:
    parameters: SELECT request.user_id() AS id
    data: ['SELECT id, list FROM "directory.public".notes WHERE id = bucket.id AND length(list) > 0']
sources:
  tenants:
    column: list
    homes: SELECT id, list FROM "directory.public".notes
    of_user: SELECT id FROM "directory.public".notes WHERE body = auth.user_id()
"#;
const APART: &str = r#"
bucket_definitions:
  items: {parameters: SELECT request.user_id() AS list, data: [SELECT * FROM items WHERE list = bucket.list]}
  tags: {priority: 1, data: [SELECT * FROM "directory.public".tags]}
"#;
const GRANTED: &str = r#"
bucket_definitions:
  listed:
    parameters: SELECT list FROM "directory.public".tags WHERE id = request.user_id()
    data: ["SELECT list, id FROM items WHERE list = bucket.list"]
"#;
/// Longer than `status` keeps quiet about a wait.
const TROUBLE: u64 = 15_000;
/// A bystander's tablet gets a new checkpoint at least this often.
const STRETCH: u64 = 3000;

/// Serving clusters with a directory that is no shard, and this many other sources.
fn fleets(topology: Topology, others: usize, config: &str) -> impl Iterator<Item = World> {
    let fits = move |world: &World| {
        let sources = &world.around.sources;
        sources.len() == others + 1 && sources[FIRST].tags == [DIRECTORY]
    };
    (0..).map(move |seed| World::new(Mix::Ingest, topology, seed)).filter(fits).take(SEEDS).map(
        move |mut world| {
            (world.around.config_file, world.operator.deploys[0].config) = (config.into(), config.into());
            (world.apps[FIRST].moves, world.around.gathered_bytes) = (0.0, 0);
            time_until(&mut world, |world| world.now > 5000 && world.completed_by(0) > OpId::ZERO);
            world
        },
    )
}

/// Fails unless `progress` rises in every stretch of the trouble.
fn assert_goes_on(world: &mut World, progress: impl Fn(&World) -> OpId) {
    for _ in 0..TROUBLE / STRETCH {
        let (began, before) = (world.now, progress(world));
        time_until(world, |world| world.now >= began + STRETCH);
        assert!(progress(world) > before, "a bystander waits: {:#?}", world.ingest_status());
    }
}

fn says(world: &World, words: &str) -> bool {
    world.ingest_status().is_some_and(|status| status.problems.iter().any(|it| it.message.contains(words)))
}

fn crash(world: &World, source: usize) {
    let mut server = world.around.sources[source].lock();
    server.restart();
    server.down_until = world.now + TROUBLE + 500;
}

fn assert_recovers(mut world: World) {
    for (app, source) in world.apps.iter_mut().zip(&world.around.sources) {
        let server = &mut source.lock();
        (server.ingest_links, server.stalls_until) = Default::default();
        app.stop_migrating(server);
    }
    world.await_recovery();
    world.settle();
    assert_eq!(world.around.judge.lock().breach, None);
}

/// Few moments leave a source's tables in doubt, and those stop all checkpoints. It gives up after a while.
fn await_doubt(world: &mut World) {
    let writes = std::mem::replace(&mut world.apps[FIRST].writes, 1.0);
    let (deadline, mut last) = (world.now + 8000, (OpId::ZERO, world.now));
    while world.now < deadline.min(last.1 + 100) {
        world.tick();
        let checkpoint = world.ingest_status().map_or(last.0, |it| it.checkpoint);
        last = if checkpoint == last.0 { last } else { (checkpoint, world.now) };
    }
    world.apps[FIRST].writes = writes;
}

#[test]
fn a_source_that_dies_in_a_migration_or_a_commit_stops_only_its_own_readers() {
    let mut stalls = 0;
    for (nth, mut world) in fleets(Topology::SeveralSources, 1, APART).enumerate() {
        (world.apps[1].migrations, world.apps[1].mends) = (0.3, 0.9);
        world.around.sources[1].lock().ingest_links.delay = 60;
        let until = world.now + 2000;
        time_until(&mut world, |world| world.now >= until);
        if nth % 2 == 1 {
            world.around.sources[1].lock().stalls_until = until + 1000;
            time_until(&mut world, |world| world.now >= until + 900);
        } else {
            await_doubt(&mut world);
        }
        crash(&world, 1);
        assert_goes_on(&mut world, |world| world.ingest_status().unwrap().checkpoint);
        stalls += usize::from(says(&world, "source `s1` has stopped"));
        assert_recovers(world);
    }
    assert!(stalls > 0, "no source died with its tables in doubt");
}

/// A config that becomes active inside a commit leaves all of that source's buckets in doubt, as a table that is being checked does.
#[test]
fn a_source_that_hangs_inside_a_doubtful_commit_stops_only_its_own_readers_under_any_leader() {
    let earlier = format!("{APART}  ids: {{data: [SELECT id FROM items]}}\n");
    for mut world in fleets(Topology::SeveralSources, 1, &earlier).take(3) {
        world.around.sources[1].lock().stalls_until = FOR_EVER;
        time_until(&mut world, |world| world.around.sources[1].lock().stalled_at.is_some());
        world.deploy(APART.into());
        assert_goes_on(&mut world, |world| world.ingest_status().unwrap().checkpoint);
        assert!(says(&world, "source `s1` has stopped"), "{:#?}", world.ingest_status());
        if world.nodes.len() > 1 {
            world.stop(world.leader().unwrap());
            time_until(&mut world, |world| {
                world.ingest_status().is_some_and(|it| it.counters.checkpoints > 0)
            });
            assert_goes_on(&mut world, |world| world.ingest_status().unwrap().checkpoint);
        }
        assert_recovers(world);
    }
}

#[test]
fn a_tenant_with_a_misspelt_or_dead_home_stops_only_its_own_readers() {
    for (nth, mut world) in fleets(Topology::Tenants, 3, TENANTS).enumerate() {
        let (home, words) = [("s9", "`homes` gives it `s9`"), ("s3", "its new home `s3`")][nth % 2];
        crash(&world, 3);
        world.apps[FIRST].move_tenant("1", home, &mut world.around.sources[FIRST].lock());
        assert_goes_on(&mut world, |world| world.completed_by(0));
        assert!(says(&world, words), "{:#?}", world.ingest_status());
        assert_recovers(world);
    }
}

#[test]
fn a_new_grant_waits_for_a_shard_that_is_down_and_status_says_so() {
    for mut world in fleets(Topology::SeveralSources, 2, GRANTED) {
        crash(&world, 2);
        // The grants of this moment stay, since one that is revoked waits no more.
        let until = world.now + 400;
        world.apps[FIRST].writes = 1.0;
        time_until(&mut world, |world| world.now >= until);
        world.apps[FIRST].writes = 0.0;
        assert_goes_on(&mut world, |world| world.ingest_status().unwrap().checkpoint);
        assert!(says(&world, "given new access wait until source `s2`"), "{:#?}", world.ingest_status());
        assert_recovers(world);
    }
}
