//! Nodes that are killed, paused, cut off, out of power or wrong about the time.

use bucketsync_checker::Fault::{ClockJump, CutOff, Drain, Kill, Pause, PowerLoss};
use bucketsync_checker::Victims::{All, Leader, LeaderAndFollower};
use bucketsync_checker::{DiskTrouble, Fault, Part, Setup, Victims};
use bucketsync_fleet::{Arrival, Database, Device, Fleet, Habits, Layout, Pace, Rules, Service, Writer};
use bucketsync_testkit::{Postgres, Proxy};

use super::*;

fn kills_and_pauses() -> impl Iterator<Item = Fault> {
    let replica = Victims::Node(3);
    [Leader, Victims::Node(1), replica, LeaderAndFollower, All]
        .into_iter()
        .flat_map(|it| [Kill(it), Pause(it)])
}

#[tokio::test(flavor = "multi_thread")]
async fn without_folding_no_kill_or_pause_makes_a_tablet_download_anything_twice() {
    let mut rig = Setup { replicas: 1, ..setup() }.start().await.unwrap();
    // Other tablets cut a download only by chance. These resume theirs after the first fault.
    rig.recorder.strand_tablets().await.unwrap();
    inflict(&mut rig, kills_and_pauses().chain([Drain(Leader)])).await;
    let verdict = finish(rig).await;
    assert!(verdict.cut_downloads > 0 && verdict.write_checkpoints > 0);
    assert_eq!(verdict.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn kills_and_pauses_under_the_fieldline_load_and_folding() {
    let postgres = Postgres::start().unwrap();
    let database = Database::load(&postgres.url(), Layout::fieldline(100)).await.unwrap();
    let beside = Some((postgres, database.layout().rules(Rules::Buckets).to_owned()));
    let mut rig = Setup { replicas: 1, beside, ..setup() }.start().await.unwrap();
    let service = Service::new(&rig.cluster.urls(), rig.cluster.signer().clone()).unwrap();
    let fleet =
        Fleet::start(Device::all(database.layout()), &service, Habits::flaky(), Arrival::now(Duration::ZERO));
    let writer = Writer::start(&database, Pace::steady(2000.0), 4).await.unwrap();

    let (bucket, left_at) = rig.recorder.send_tablet_away().await.unwrap();
    rig.recorder.start_folding();
    inflict(&mut rig, kills_and_pauses()).await;
    rig.recorder.allow_from_now_on(Allowance::Fold);
    // The recorder folds at random, and the tablet may come back to any node.
    for node in rig.cluster.nodes() {
        let has_folded = async || {
            node.admin(&["compact", "--fold-all"]).await.is_ok()
                && node
                    .admin(&["checksum", &bucket, "--at", &left_at.0.to_string()])
                    .await
                    .is_ok_and(|it| it.trim() == "folded")
        };
        wait_until("a fold past the tablet that is away", has_folded).await;
    }

    writer.stop().await.unwrap();
    fleet.judge(&database, Duration::from_secs(120)).await.unwrap();
    assert!(fleet.tally().wrong.is_empty(), "{:#?}", fleet.tally().wrong);
    assert!(finish(rig).await.resets() > 0, "no tablet was away for longer than the history");
}

/// Postgres could make good a lost checkpoint, but the tablets that had it would be reset.
#[tokio::test(flavor = "multi_thread")]
async fn a_power_loss_takes_nothing_that_was_published() {
    for voters in [1, 3] {
        let mut rig = Setup { voters, ..setup() }.start().await.unwrap();
        rig.hang_syncs(rig.cluster.node(0)).await.unwrap();
        // Time for a node that did not wait for its sync to publish what it is about to lose.
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(Rig::cut_power(rig.cluster.node(0), &mut rig.random).unwrap() > 0, "nothing was unsynced");
        rig.heal().await.unwrap();
        inflict(&mut rig, [All, Leader, All, All].map(PowerLoss)).await;
        assert_eq!(finish(rig).await.resets(), 0);
    }
}

/// A power loss at one of three voters loses nothing even if it confirmed too soon, so this looks at the confirming.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_confirms_nothing_that_a_power_loss_could_take() {
    let rig = setup().start().await.unwrap();
    for is_leader in [false, true] {
        let (leader, follower) = (rig.cluster.leader().await.unwrap(), rig.follower().await.unwrap());
        let (hung, others) = (if is_leader { leader } else { follower }, [leader.index(), follower.index()]);
        rig.cluster.nodes().iter().filter(|node| !others.contains(&node.index())).for_each(Node::kill);
        rig.hang_syncs(hung).await.unwrap();
        // The next commit may have been made and synced before the writer heard of it.
        let unsynced = rig.recorder.committed() + 2;
        wait_until("more commits", async || rig.recorder.committed() > unsynced + 20).await;
        sleep(Duration::from_millis(300)).await;
        assert!(rig.recorder.seen() < unsynced, "tablets saw a commit that only one voter had synced");
        rig.heal().await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_may_jump_either_way() {
    let mut rig = setup().start().await.unwrap();
    rig.recorder.start_folding();
    let jumps = |victims| [9, -9].map(|hours| ClockJump { victims, hours });
    inflict(&mut rig, [Leader, Victims::Node(1), All].into_iter().flat_map(jumps)).await;
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_node_fails_its_probe_and_lets_its_tablets_go() {
    let mut rig = Setup { replicas: 1, ..setup() }.start().await.unwrap();
    for role in ["leader", "follower", "replica"] {
        let node = match role {
            "leader" => rig.cluster.leader().await.unwrap(),
            "follower" => rig.follower().await.unwrap(),
            _ => rig.cluster.node(3),
        };
        let tablets = async || node.metric("bucketsync_tablets").await.unwrap();
        wait_until("its resident tablet to connect", async || tablets().await > 0.0).await;
        rig.recorder.note(format!("the {role} is cut off"));
        rig.cut_off(node, true, true).unwrap();
        wait_until("it to fail its probe", async || !node.is_ready().await).await;
        wait_until("it to end its streams", async || tablets().await == 0.0).await;
        rig.recorder.advance_under_fault().await.unwrap();
        rig.heal().await.unwrap();
    }
    let one_way = |victims| [true, false].map(|outgoing| CutOff { victims, outgoing, incoming: !outgoing });
    inflict(&mut rig, [Leader, Victims::Node(1)].into_iter().flat_map(one_way)).await;
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_its_peers_cannot_call_gives_way() {
    let rig = Setup { replicas: 1, ..setup() }.start().await.unwrap();
    let leader = rig.cluster.leader().await.unwrap();
    rig.recorder.note("the leader cannot be called");
    rig.cut_off(leader, false, true).unwrap();
    wait_until("it to give up the lead", async || !leader.is_leader().await).await;
    for node in rig.cluster.nodes().iter().filter(|node| node.index() != leader.index()) {
        wait_until("the others to serve", async || node.is_ready().await).await;
    }
    rig.recorder.advance_under_fault().await.unwrap();
    rig.heal().await.unwrap();
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_its_peers_cannot_call_stays_if_they_could_elect_no_other() {
    let rig = setup().start().await.unwrap();
    let leader = rig.cluster.leader().await.unwrap();
    let term = async || leader.metric("bucketsync_term").await.unwrap();
    let before = term().await;
    rig.recorder.note("a follower is dead, and the leader cannot be called");
    let follower = rig.follower().await.unwrap();
    rig.cut_off(leader, false, true).unwrap();
    follower.kill();
    wait_until("it to decide", async || leader.log().contains("so it keeps the lead")).await;
    assert_eq!(term().await, before);
    rig.recorder.advance_under_fault().await.unwrap();
    rig.heal().await.unwrap();
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_transaction_is_seen_whole_although_its_leader_or_every_node_dies_in_it() {
    let rig = Setup { items: MANY_ITEMS, ..setup() }.start().await.unwrap();
    // A kill may come too late, so each is repeated until one has landed inside the transaction.
    for kills_all in [false, true] {
        let strike_inside = async || {
            let strike = async {
                let leader = leader_after(&rig, "bucketsync_applied_ops_total", 10_000.0).await;
                rig.cluster
                    .nodes()
                    .iter()
                    .filter(|node| kills_all || node.index() == leader.index())
                    .for_each(Node::kill);
                sleep(Duration::from_millis(200)).await;
                rig.recorder.seen()
            };
            let (seen, tick) = tokio::join!(strike, rig.recorder.sweep(usize::MAX));
            rig.heal().await.unwrap();
            // Tablets would also be behind if they were only slow to download it.
            let left_over = leaders_count(&rig, "bucketsync_source_changes_total").await;
            seen < tick && left_over > f64::from(MANY_ITEMS / 4)
        };
        wait_until("a kill inside the transaction", strike_inside).await;
    }
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_copy_outlives_its_leader_and_then_every_node() {
    let postgres = Postgres::start().unwrap();
    let proxy = Proxy::start(postgres.address()).await.unwrap();
    let uri = postgres.url().replace(&postgres.address().to_string(), &proxy.address().to_string());
    // The rows come to 80 MB, so no copy can end before its kill.
    proxy.stall_after(Some(3 << 20));
    let beside = Some((postgres, "bucket_definitions:\n".into()));
    let rig =
        Setup { items: 3 * MANY_ITEMS, beside, nodes_uri: Some(uri), ..setup() }.launch().await.unwrap();
    let applied = async |node: &Node| node.metric("bucketsync_applied_ops_total").await.unwrap_or(0.0);
    let mut goal = 5000.0;
    for is_last in [false, true] {
        let copying = async || {
            let leader = rig.cluster.leader().await.ok()?;
            let copied = leader.metric("bucketsync_source_copied_rows_total").await.ok()?;
            let ops = applied(leader).await;
            (copied >= 5000.0 && ops >= goal).then_some((leader, ops))
        };
        let (leader, ops) = wait_for("a part of the copy", copying).await.unwrap();
        if is_last {
            rig.cluster.nodes().iter().for_each(Node::kill)
        } else {
            leader.kill()
        }
        // The next leader gets further.
        proxy.stall_after((!is_last).then_some(7 << 20));
        proxy.cut();
        goal = ops + 5000.0;
    }
    assert_eq!(rig.recorder.seen(), 0, "tablets were served before the copy was over");
    let before = proxy.downloaded();
    rig.heal().await.unwrap();
    let rest = proxy.downloaded() - before;
    println!("{before} bytes before the kills, and {rest} after");
    assert!(rest > 30 << 20, "the copy was nearly over");
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_node_that_dies_in_mid_compaction_loses_nothing() {
    let rig = Setup { voters: 1, items: MANY_ITEMS / 3, ..setup() }.start().await.unwrap();
    let node = rig.cluster.node(0);
    rig.recorder.allow_from_now_on(Allowance::Fold);
    rig.recorder.start_folding();
    let mut interrupted = 0;
    for round in 0..=12 {
        rig.recorder.wait_until_seen(rig.recorder.sweep(usize::MAX).await).await.unwrap();
        // The other rounds race with the kill. In this one the command waits for a merge that never ends.
        if round == 12 {
            rig.trouble(&Part::Store.within(&node.data_dir()), DiskTrouble::EndlessMerge).unwrap();
            wait_until("a merge to begin", async || node.log().contains("a merge is being held")).await;
        }
        let kill = async {
            sleep(Duration::from_millis(10 + 15 * round)).await;
            node.kill();
        };
        interrupted += u32::from(tokio::join!(node.admin(&["compact", "--fold-all"]), kill).0.is_err());
        rig.heal().await.unwrap();
    }
    assert!(interrupted > 0);
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_replica_or_a_lone_voter_is_not_ready_while_its_disk_hangs() {
    assert_unready_during(DiskTrouble::Hung).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_while_only_its_disks_reads_hang() {
    assert_unready_during(DiskTrouble::HungReads).await;
}

async fn assert_unready_during(trouble: DiskTrouble) {
    let rig = Setup { voters: 1, replicas: 1, ..setup() }.start().await.unwrap();
    for node in [1, 0].map(|index| rig.cluster.node(index)) {
        rig.trouble(&node.data_dir(), trouble).unwrap();
        wait_until("it to be unready", async || !node.is_ready().await).await;
        rig.heal().await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_sound_voters_get_over_a_restart_beside_one_whose_disk_hangs() {
    let rig = setup().start().await.unwrap();
    let (leader, hung) = (rig.cluster.leader().await.unwrap(), rig.follower().await.unwrap());
    rig.hang_syncs(hung).await.unwrap();
    wait_until("it to be unready", async || !hung.is_ready().await).await;
    leader.kill();
    leader.start().unwrap();
    let later = rig.recorder.committed() + 2;
    wait_until("a later commit", async || rig.recorder.seen() > later).await;
    rig.heal().await.unwrap();
    finish(rig).await;
}

/// A backup relies on this. The signal alone leaves some thread running in most rounds.
#[tokio::test(flavor = "multi_thread")]
async fn no_thread_of_a_node_runs_once_its_pause_has_been_waited_for() {
    /// `PF_EXITING`. Such a thread never returns to the program, so the kernel does not stop it.
    const EXITING: u32 = 4;
    let rig = Setup { voters: 1, ..setup() }.start().await.unwrap();
    let node = rig.cluster.node(0);
    for _ in 0..50 {
        let threads = std::fs::read_dir(format!("/proc/{}/task", node.process_id().unwrap())).unwrap();
        let paths = Vec::from_iter(threads.map(|it| it.unwrap().path().join("stat")));
        node.pause_and_wait().unwrap();
        for stat in paths.iter().rev().flat_map(std::fs::read_to_string) {
            let fields = Vec::from_iter(stat.rsplit_once(") ").unwrap().1.split(' '));
            assert!(fields[0] == "T" || fields[6].parse::<u32>().unwrap() & EXITING != 0, "{stat}");
        }
        node.resume().unwrap();
        rig.recorder.advance().await.unwrap();
    }
    finish(rig).await;
}
