//! Verifying against the source, and repairing.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_ingest::{DefinitionTotal, DifferenceKind, Request};
use itertools::Itertools;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

#[tokio::test]
async fn changes_that_the_stream_never_showed_are_named_and_then_repaired() {
    let schema = format!("{ITEMS} {} CREATE PUBLICATION powersync FOR TABLE items", insert_items(1, 1000));
    let rig = Rig::start(&schema, BY_LIST).await;
    assert_eq!(rig.verify(false).await.rows_differing, 0);

    // Postgres does not stream the changes of a table that its catalog calls unlogged.
    let persistence =
        |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname = 'items';");
    rig.sql(&format!(
        "BEGIN; {} UPDATE items SET body = 'unseen' WHERE id = 1; DELETE FROM items WHERE id = 2; {} {} COMMIT;",
        persistence('u'),
        insert_items(1001, 1001),
        persistence('p')
    ));
    let report = rig.verify(false).await;
    let found =
        report.differences.iter().map(|it| (&*it.object_id, it.kind)).sorted_by_key(|it| it.0).collect_vec();
    assert_eq!(
        found,
        [("1", DifferenceKind::Stale), ("1001", DifferenceKind::Missing), ("2", DifferenceKind::Extra)]
    );
    assert_eq!(
        (report.rows_checked, report.rows_differing, report.repaired, rig.ops()),
        (1000, 3, false, 1000)
    );

    let report = rig.verify(true).await;
    assert_eq!((report.rows_differing, report.repaired, rig.ops()), (3, true, 1003));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_wrong_count_of_identical_rows_is_named_and_then_repaired() {
    let schema = format!(
        "CREATE TABLE items (id int, list text, body text); ALTER TABLE items REPLICA IDENTITY FULL; {0} {0}",
        insert_items(1, 3)
    );
    let rig = Rig::start(&schema, BY_LIST).await;
    let persistence =
        |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname = 'items';");
    rig.sql(&format!(
        "BEGIN; {} DELETE FROM items WHERE ctid = '(0,1)'; {} COMMIT",
        persistence('u'),
        persistence('p')
    ));
    let report = rig.verify(true).await;
    let found = report.differences.iter().map(|it| (&*it.object_id, it.copies)).collect_vec();
    assert_eq!((found, report.repaired), (vec![("1", Some((2, 1)))], true));
    rig.sql("DELETE FROM items WHERE id = 1");
    rig.assert_serves("by_list", "SELECT DISTINCT jsonb_build_array(list), to_jsonb(i) FROM items i").await;
}

#[tokio::test]
async fn buckets_that_are_given_up_are_served_no_more_even_after_a_rollback() {
    let mut rig = Rig::new(&format!("{ITEMS} {}", insert_items(1, 20)));
    rig.options.standby_time = Duration::from_secs(3600);
    rig.change_leader().await;
    let with_ids = format!("{BY_LIST}  ids:\n    data: [SELECT id FROM items]\n");
    rig.deploy(&with_ids).await;
    rig.deploy(BY_LIST).await;
    let prefixes =
        async || rig.verify(false).await.totals.into_iter().map(|it| it.prefix).collect::<BTreeSet<_>>();
    let damaged = prefixes().await;
    assert_eq!(damaged.len(), 2);
    rig.insist(Request::Rebuild { prefixes: damaged.clone() }).await;
    assert!(prefixes().await.is_disjoint(&damaged));
    rig.deploy(&with_ids).await;
    assert!(prefixes().await.is_disjoint(&damaged));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_definition_that_lacks_a_column_is_not_compared() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 10)), BY_LIST).await;
    let pending = "
  bodies:
    data: ['SELECT id FROM items WHERE body IS NOT NULL']
  later:
    data: ['SELECT id FROM items WHERE later']";
    rig.insist(Request::DeployBeforeMigration { config: format!("{BY_LIST}{pending}") }).await;
    let verified = async || {
        let report = rig.verify(true).await;
        assert_eq!(report.differences, []);
        let names = report.totals.iter().map(|it| it.prefix.split('#').next().unwrap());
        (names.sorted().join(" "), report.problems.len())
    };
    assert_eq!(verified().await, ("bodies by_list".into(), 0));

    rig.sql("ALTER TABLE items DROP body");
    rig.catch_up().await;
    assert_eq!(verified().await, ("by_list".into(), 0));

    // The held rows stay for when the column is back, and the hold is what fails the verification.
    let ops = rig.ops();
    rig.sql("ALTER TABLE items DROP list");
    rig.has_problem("column list of public.items").await;
    rig.until("the table's repair", async || rig.handle().status().copy.is_none().then_some(())).await;
    assert_eq!((verified().await, rig.ops()), ((String::new(), 1), ops));
}

/// Verifies so many rows of the definition `by_list` three times, while `change` gives writes from 2001 on.
async fn assert_totals_beside(rig: Rig, rows: u64, change: impl Fn(u32) -> String) {
    let (sender, history) = std::sync::mpsc::channel();
    rig.at_every_checkpoint(move |it| {
        let mut total =
            DefinitionTotal { prefix: it.prefix("by_list").unwrap().into(), ..Default::default() };
        it.digests()
            .filter(|(bucket, _)| !bucket.starts_with('!'))
            .for_each(|(bucket, digest)| total.add(bucket, 1, digest));
        _ = sender.send((it.checkpoint, total));
    });
    rig.catch_up().await;
    let writer = rig.postgres.client().await.unwrap();
    let write = async {
        for n in 2001.. {
            writer.batch_execute(&change(n)).await.unwrap();
        }
    };
    let verify = async { [rig.verify(false).await, rig.verify(false).await, rig.verify(true).await] };
    let reports = tokio::select! {
        () = write => unreachable!(),
        reports = verify => reports,
    };
    let history = history.try_iter().collect_vec();
    assert!(reports.iter().map(|report| report.checkpoint).all_unique());
    for mut report in reports {
        assert_eq!((report.rows_checked, report.rows_differing), (rows, 0));
        assert!(history.contains(&(report.checkpoint, report.totals.remove(0))));
    }
}

#[tokio::test]
async fn the_totals_are_those_of_the_reported_checkpoint_while_writes_land() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 2000)), BY_LIST).await;
    let change = |n| {
        let (moved, gone, insert) = (n - 1000, n - 2000, insert_items(n, n));
        format!(
            "UPDATE items SET list = '{n}' WHERE id = {moved}; DELETE FROM items WHERE id = {gone}; {insert}"
        )
    };
    assert_totals_beside(rig, 2000, change).await;
}

#[tokio::test]
async fn so_they_are_while_rows_return_to_a_time_window_and_leave_it_again() {
    let posts = "CREATE TABLE posts (id int PRIMARY KEY, made_at timestamptz);
        INSERT INTO posts SELECT n, '2001-01-01' FROM generate_series(1, 30000) n";
    let config = "bucket_definitions: {by_list: {data: [SELECT id FROM posts WHERE made_at > now() - interval '1 day']}}";
    let change = |n| {
        let set = |time| format!("UPDATE posts SET made_at = {time} WHERE id = {};", 30_000 - n % 5000);
        set("now()") + &set("'2001-01-01'")
    };
    assert_totals_beside(Rig::start(posts, config).await, 30_000, change).await;
}

#[tokio::test]
async fn a_verification_whose_caller_has_gone_is_dropped() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 20)), BY_LIST).await;
    // No verification can read before the log has all that its snapshot does.
    rig.stall_when(|_| true);
    rig.sql(&insert_items(21, 21));
    tokio::select! {
        reply = rig.ask(Request::Verify { repair: false }) => panic!("{reply:?}"),
        () = async {
            rig.status_until("it to begin", |status| status.copy.is_some()).await;
        } => {}
    }
    rig.unstall();
    assert_eq!(rig.verify(false).await.rows_checked, 21);
}

/// Its records take 2 MB. `lists` is small, and so is compared row by row.
async fn large_table(config: &str) -> Rig {
    let schema = "CREATE TABLE items (id uuid PRIMARY KEY, list text, body text); CREATE TABLE lists (id text PRIMARY KEY, owner text);
        INSERT INTO items SELECT md5(n::text)::uuid, n % 7, n FROM generate_series(1, 50000) n;
        INSERT INTO lists SELECT n, 'user' || n % 3 FROM generate_series(0, 6) n;
        CREATE PUBLICATION powersync FOR TABLE items, lists";
    let mut rig = Rig::start(schema, config).await;
    rig.options.copy_memory.records_bytes = 1 << 19;
    rig.change_leader().await;
    rig.catch_up().await;
    rig.disks.index.flush().unwrap();
    rig
}

/// Gives the report, and how many times over the rows were compared.
async fn verify_counting(rig: &Rig) -> (bucketsync_ingest::VerifyReport, f64) {
    let copied = async || {
        rig.catch_up().await;
        rig.status_until("the copy to end", |it| it.copy.is_none()).await.counters.rows_copied as f64
    };
    let before = copied().await;
    let report = rig.verify(false).await;
    (report, (copied().await - before) / 50_000.0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_table_is_verified_by_sums_and_only_the_ranges_that_differ_are_compared() {
    let mut rig = large_table(BY_LIST).await;
    let (sound, passes) = verify_counting(&rig).await;
    assert_eq!((sound.rows_checked, sound.rows_differing, passes), (50_000, 0, 1.0));

    // Postgres does not stream the changes of a table that its catalog calls unlogged.
    let persistence =
        |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname = 'items';");
    let unseen = "UPDATE items SET body = 'unseen' WHERE body = '7'; UPDATE items SET list = 'moved' WHERE body = '2';
        DELETE FROM items WHERE body = '3'; INSERT INTO items VALUES ('00000000-0000-0000-0000-000000000000', 'a', 'first');";
    rig.sql(&format!("BEGIN; {} {unseen} {} COMMIT;", persistence('u'), persistence('p')));
    let (summed, passes) = verify_counting(&rig).await;
    assert_eq!((summed.rows_checked, summed.rows_differing), (50_000, 4));
    assert!(1.0 < passes && passes < 1.5, "{passes}");

    rig.options.copy_memory.records_bytes = u64::MAX;
    rig.change_leader().await;
    rig.catch_up().await;
    let compared = rig.verify(false).await;
    assert_eq!(compared.totals, summed.totals);
    assert!(compared.differences.iter().all(|it| summed.differences.contains(it)));
    assert_ne!(compared.totals, sound.totals);
}

#[tokio::test(flavor = "multi_thread")]
async fn sums_are_exact_beside_writes() {
    let rig = large_table(BY_LIST).await;
    let client = rig.postgres.client().await.unwrap();
    let writes = async {
        for n in 1.. {
            let change = format!(
                "UPDATE items SET list = 'moved' WHERE id = md5('{n}')::uuid; DELETE FROM items WHERE id = md5((50001 - {n})::text)::uuid;
                 INSERT INTO items VALUES (gen_random_uuid(), 'new', 'new')"
            );
            client.batch_execute(&change).await.unwrap();
        }
    };
    let verify = async {
        for _ in 0..5 {
            let (report, passes) = verify_counting(&rig).await;
            assert_eq!((report.rows_checked, report.rows_differing, passes), (50_000, 0, 1.0));
            assert_eq!(report.totals.iter().map(|it| it.live_rows).sum::<u64>(), 50_000);
        }
    };
    tokio::select! {
        () = verify => {}
        () = writes => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_table_with_a_join_is_compared_row_by_row() {
    let config = "{config: {edition: 3}, streams: {owned: {query: SELECT * FROM items WHERE list IN (SELECT id FROM lists WHERE owner = auth.user_id())}}}";
    let (report, passes) = verify_counting(&large_table(config).await).await;
    assert_eq!((report.rows_checked, report.rows_differing), (50_007, 0));
    assert!(passes < 1.5, "{passes}");
}
