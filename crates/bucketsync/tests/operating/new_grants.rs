//! A new grant waits for the sources that could have revoked its rows, and nothing else waits with it.

use std::time::Duration;

use bucketsync_testkit::{Cluster, Postgres, Proxy, wait_for};

use crate::sharding::{
    ALL_OLD, RULES, Watcher, await_report, connection, directory, replace_leader, shard, start,
};

const TENANTS: &str = r#"
sources:
  tenants:
    column: crew
    homes: SELECT id, shard FROM "directory.public".crews
    of_user: SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id()
"#;

/// The crew `north` is at home on `s1`.
fn directory_of_tenants() -> Postgres {
    let postgres = directory();
    postgres
        .sql("CREATE TABLE crews (id text PRIMARY KEY, shard text); INSERT INTO crews VALUES ('north', 's1')")
        .unwrap();
    postgres
}

async fn start_on(voters: usize, rules: &str, all: &[&Postgres], to_s1: Option<&Proxy>) -> Cluster {
    let entry = |(id, it): (&str, &&Postgres)| connection(id, it, to_s1.filter(|_| id == "s1"));
    start(voters, rules, all[0], ["directory", "s1", "s2"].into_iter().zip(all).map(entry).collect()).await
}

#[tokio::test]
async fn a_new_member_waits_for_a_revocation_that_a_shard_has_yet_to_send_under_any_leader() {
    let (directory, s1) = (directory(), shard(1));
    directory.sql("CREATE TABLE bans (user_id text PRIMARY KEY); INSERT INTO bans VALUES ('bo')").unwrap();
    let proxy = Proxy::start(s1.address()).await.unwrap();
    let connections = vec![connection("directory", &directory, None), connection("s1", &s1, Some(&proxy))];
    let unless_banned =
        r#" AND NOT EXISTS (SELECT 1 FROM "directory.public".bans WHERE user_id = auth.user_id())"#;
    let cluster = start(3, &format!("{}{unless_banned}", RULES.trim_end()), &directory, connections).await;
    let [mut ada, mut bo, mut cy] = ["ada", "bo", "cy"].map(|user| Watcher::new(&cluster, user));
    ada.reach(cluster.node(0), &ALL_OLD[..2]).await;

    proxy.stall(true);
    s1.sql("DELETE FROM jobs WHERE id = 2").unwrap();
    directory.sql("INSERT INTO members VALUES ('cy', 'north'); DELETE FROM bans").unwrap();
    directory.sql("DELETE FROM members WHERE user_id = 'ada'").unwrap();
    ada.reach(cluster.node(0), &[]).await;
    let leader = replace_leader(&cluster).await;
    let catch_up = async {
        await_report(leader, "given new access wait until source `s1`").await;
        Watcher::new(&cluster, "ada").reach(leader, &[]).await;
        proxy.stall(false);
    };
    let never_due = async |watcher: &mut Watcher| {
        watcher.reach(leader, &ALL_OLD[..1]).await;
        assert_eq!(watcher.shown.len(), 1, "{:?}", watcher.shown);
    };
    tokio::join!(catch_up, never_due(&mut bo), never_due(&mut cy));
}

#[tokio::test]
async fn a_new_member_of_a_dead_shards_tenant_waits_only_until_it_moves_or_she_leaves_it() {
    let (directory, mut s1, s2) = (directory_of_tenants(), shard(1), shard(3));
    s1.sql("UPDATE jobs SET crew = 'west' WHERE id = 2").unwrap();
    directory.sql("INSERT INTO crews VALUES ('west', 's1')").unwrap();
    let cluster = start_on(3, &[RULES, TENANTS].concat(), &[&directory, &s1, &s2], None).await;
    Watcher::new(&cluster, "ada").reach(cluster.node(0), &[(1, "old")]).await;

    s1.crash().unwrap();
    directory.sql("INSERT INTO members VALUES ('cy', 'north'), ('di', 'west'), ('ed', 'west')").unwrap();
    await_report(cluster.node(0), "given new access wait until source `s1`").await;
    let leader = replace_leader(&cluster).await;
    let [mut cy, mut di, mut ed] = ["cy", "di", "ed"].map(|user| Watcher::new(&cluster, user));
    directory.sql("UPDATE crews SET shard = 's2' WHERE id = 'north'").unwrap();
    cy.reach(leader, &ALL_OLD[2..]).await;
    directory.sql("DELETE FROM members WHERE user_id = 'di'").unwrap();
    di.reach(leader, &[]).await;
    let never_due = tokio::time::timeout(Duration::from_secs(1), ed.reach(leader, &[(2, "old")])).await;
    assert!(never_due.is_err() && ed.shown.is_empty(), "{:?}", ed.shown);
    s1.restart().unwrap();
    ed.reach(leader, &[(2, "old")]).await;
}

/// The move takes many checkpoints to find the buckets of so large a tenant, unless they are named by the tenant alone.
#[tokio::test]
async fn a_new_member_gets_no_revoked_row_of_a_tenant_that_has_just_lost_its_home() {
    let (directory, s1) = (directory_of_tenants(), shard(1));
    let filler = "CREATE TABLE logs (id int PRIMARY KEY, crew text NOT NULL);
        INSERT INTO logs SELECT n, 'north' FROM generate_series(1, 150000) n; DELETE FROM jobs WHERE id = 2;
        ALTER TABLE jobs ADD owner text DEFAULT 'cy'";
    s1.sql(filler).unwrap();
    let proxy = Proxy::start(s1.address()).await.unwrap();
    let rules =
        [RULES.trim_end(), " AND owner = auth.user_id()\n  logs:\n    query: SELECT * FROM logs", TENANTS]
            .concat();
    let cluster = start_on(1, &rules, &[&directory, &s1], Some(&proxy)).await;
    let (node, mut cy) = (cluster.node(0), Watcher::new(&cluster, "cy"));
    cy.reach(node, &[]).await;

    proxy.stall(true);
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    let commits = "BEGIN; UPDATE crews SET shard = 's9'; COMMIT; BEGIN; INSERT INTO members VALUES ('cy', 'north'); COMMIT";
    directory.sql(commits).unwrap();
    let mend = async {
        await_report(node, "`homes` gives it `s9`").await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        proxy.stall(false);
        directory.sql("UPDATE crews SET shard = 's1'").unwrap();
    };
    tokio::join!(cy.reach(node, &[(1, "new")]), mend);
    assert!(cy.shown.iter().flat_map(|it| it.values()).all(|title| title == "new"), "{:?}", cy.shown);
}

#[tokio::test]
async fn new_times_for_a_grant_or_a_ban_wait_for_no_shard_but_other_terms_do() {
    let (directory, mut s1) = (directory(), shard(1));
    let tables = "ALTER TABLE members ADD till timestamptz DEFAULT '2100-01-01Z', ADD id serial, DROP CONSTRAINT members_pkey, ADD PRIMARY KEY (id);
        INSERT INTO members VALUES ('cy', 'south'), ('di', 'north');
        CREATE TABLE bans (user_id text PRIMARY KEY, since timestamptz); INSERT INTO bans VALUES ('bo', '2100-01-01Z')";
    directory.sql(tables).unwrap();
    let timed = r#"auth.user_id() AND till > now())
      AND NOT EXISTS (SELECT 1 FROM "directory.public".bans WHERE user_id = auth.user_id() AND since <= now())"#;
    let rules = RULES.replace("query: ", "query: >\n      ").replace("auth.user_id())", timed);
    let cluster = start_on(1, &rules, &[&directory, &s1], None).await;
    let [mut ada, mut bo, mut cy, mut di] =
        ["ada", "bo", "cy", "di"].map(|user| Watcher::new(&cluster, user));
    let node = cluster.node(0);
    ada.reach(node, &ALL_OLD[..2]).await;
    bo.reach(node, &ALL_OLD[..2]).await;

    s1.crash().unwrap();
    let changes = "UPDATE members SET crew = 'north', till = '2101-01-01Z' WHERE user_id = 'cy';
        UPDATE members SET till = '2101-01-01Z' WHERE user_id = 'di';
        UPDATE members SET till = now() + '2 s' WHERE user_id = 'ada'; UPDATE bans SET since = now()";
    directory.sql(changes).unwrap();
    ada.reach(node, &[]).await;
    bo.reach(node, &[]).await;
    di.reach(node, &ALL_OLD[..2]).await;
    let never_due = tokio::time::timeout(Duration::from_secs(1), cy.reach(node, &ALL_OLD[..2])).await;
    assert!(never_due.is_err(), "{:?}", cy.shown);
    directory.sql("UPDATE members SET till = '2102-01-01Z' WHERE user_id = 'cy'").unwrap();
    directory.sql("DELETE FROM members WHERE user_id = 'cy'").unwrap();
    cy.reach(node, &[]).await;
}

/// Ada joins a new crew fifty times a second, while `s1` is a second away.
async fn overlap_grants() -> (Cluster, Watcher, Postgres, impl Sized) {
    let (directory, s1) = (directory(), shard(1));
    let proxy = Proxy::start(s1.address()).await.unwrap();
    let cluster = start_on(1, RULES, &[&directory, &s1], Some(&proxy)).await;
    let mut ada = Watcher::new(&cluster, "ada");
    ada.reach(cluster.node(0), &ALL_OLD[..2]).await;

    proxy.distance(Duration::from_secs(1));
    directory.sql("INSERT INTO members VALUES ('ada', '0')").unwrap();
    let grants = "DO $$ BEGIN FOR n IN 1..20000 LOOP
        UPDATE members SET crew = n WHERE crew != 'north'; COMMIT; PERFORM pg_sleep(0.02); END LOOP; END $$";
    let client = directory.client().await.unwrap();
    tokio::spawn(async move { _ = client.batch_execute(grants).await });
    let has_begun = async || {
        directory.sql("SELECT count(*) FROM members WHERE crew = '0'").ok().filter(|it| it.trim() == "0")
    };
    wait_for("the grants", has_begun).await.unwrap();
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    (cluster, ada, s1, (directory, proxy))
}

#[tokio::test]
async fn status_counts_a_tablet_that_one_short_wait_after_another_starves() {
    let (cluster, _ada, _s1, _rest) = overlap_grants().await;
    await_report(cluster.node(0), "1 tablet(s) have had no checkpoint").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: the user waits")]
async fn known_issue_a_user_waits_while_grants_overlap() {
    let (cluster, mut ada, _s1, _rest) = overlap_grants().await;
    let reached =
        tokio::time::timeout(Duration::from_secs(12), ada.reach(cluster.node(0), &[(1, "new"), (2, "new")]));
    reached.await.expect("known issue: the user waits");
}
