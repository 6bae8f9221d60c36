//! Each group's row of totals reaches a tablet, and of two queries' rows with one id the later query's is shown.

use itertools::Itertools;

use crate::support::Rig;
use crate::support::tablet::streams;

const POSTS: &str = r#"
    CREATE TABLE posts (id int PRIMARY KEY, channel text COLLATE "C", kind text COLLATE "C", day date, n int);
    INSERT INTO posts VALUES (1, 'a', 'photo', 'infinity', 1), (2, 'a', NULL, '9999-12-31', 1), (3, 'b', NULL, NULL, 11),
        (4, 'a.b', 'c', '0044-03-15 BC', 1), (5, 'a', 'b.c', '2026-01-01', 1), (6, 'a', 'none', '2026-01-01', NULL),
        (7, NULL, '', '2026-01-01', 1), (8, '', NULL, '2026-01-01', 1);"#;
const SALES: &str = "CREATE TABLE sales (id int PRIMARY KEY, shop int, amount int);
    INSERT INTO sales SELECT n, n % 20, n FROM generate_series(1, 100) n";
const SMALL: &str =
    "SELECT shop AS id, count(*) AS sales FROM sales AS shops WHERE amount < 50 GROUP BY shop";
const ALL: &str = "SELECT shop AS id, count(*) AS sales FROM sales AS shops WHERE auth.parameter('role') = 'boss' GROUP BY shop";

fn counting(id: &str, by: &str) -> String {
    streams(&[&format!("SELECT {id} AS id, count(*) AS posts FROM posts AS totals GROUP BY {by}")])
}

#[tokio::test]
async fn no_two_groups_share_an_id() {
    let rig = Rig::new(POSTS);
    for (id, by, one) in [
        ("channel || '.' || kind", "channel, kind", "a.b.c"),
        ("channel || '.' || kind", "channel, kind", r#"["b",".",null]"#),
        ("channel || '.' || coalesce(kind, 'none')", "channel, kind", "b.none"),
        ("n || '.' || kind", "n, kind", "1.b.c"),
        ("channel", "channel", "[null]"),
        ("day", "day", "infinity"),
    ] {
        rig.deploy(&counting(id, by)).await;
        let shown = rig.shown("totals").await;
        let counts = shown.values().map(|it| it["posts"].as_i64().unwrap()).sorted().join("\n");
        assert_eq!(counts, rig.sql(&format!("SELECT count(*) FROM posts GROUP BY {by} ORDER BY 1")), "{id}");
        assert!(shown.contains_key(one), "{one} is not among {:?}", shown.keys());
    }
}

#[tokio::test]
async fn an_id_that_can_lose_a_grouped_value_is_refused() {
    let rig = Rig::start(POSTS, &counting("channel", "channel")).await;
    let of_user = |filter| {
        format!(
            "SELECT 'me' AS id, count(*) FROM posts AS mine WHERE channel = auth.user_id() {filter} GROUP BY channel"
        )
    };
    let subscribed =
        "SELECT kind AS id, count(*) FROM posts WHERE channel = subscription.parameter('c') GROUP BY kind";
    for (config, words) in [
        (counting("lower(channel)", "channel"), "since it is computed"),
        (counting("n / 10", "n"), "since it is computed"),
        (counting("channel || n", "channel, n"), "nothing in it separates"),
        (streams(&[subscribed]), "two subscriptions"),
        (streams(&[&of_user(""), &of_user("AND n > 1")]), "could show either"),
    ] {
        let refusal = rig.refusal_of(&config).await;
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[tokio::test]
async fn the_last_querys_totals_stay_on_top_through_changes_and_deploys() {
    let mut rig = Rig::start(SALES, &streams(&[ALL])).await;
    let assert_counts = async |rig: &Rig, filter: &str| {
        let shown = rig.shown_column("shops", "sales").await;
        let wanted = format!(
            "SELECT shop || ' ' || count(*) FROM sales WHERE {filter} GROUP BY shop ORDER BY shop::text COLLATE \"C\""
        );
        assert_eq!(shown.iter().map(|(id, count)| format!("{id} {count}")).join("\n"), rig.sql(&wanted));
    };
    rig.deploy(&streams(&[SMALL, ALL])).await;
    assert_counts(&rig, "true").await;
    rig.change_leader().await;
    let before = rig.ops();
    rig.sql("UPDATE sales SET amount = 1 WHERE id > 80");
    assert_counts(&rig, "true").await;
    assert_eq!(rig.ops() - before, 40);

    rig.deploy(&streams(&[ALL, SMALL])).await;
    assert_counts(&rig, "amount < 50").await;
    rig.sql("INSERT INTO sales SELECT n, n % 20, n FROM generate_series(101, 120) n");
    assert_counts(&rig, "amount < 50").await;
    assert_eq!(rig.verify(false).await.differences, []);
}
