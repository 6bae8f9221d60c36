//! Names and keys that the server takes for the same although they are spelt otherwise.

use anyhow::Result;
use bucketsync_source_api::{Pattern, Wanted};
use bucketsync_testkit::MySql;

use crate::support::Follower;

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_statement_finds_its_table_under_any_capital_that_the_server_folds_on_mysql() -> Result<()> {
    let mysql = MySql::builder().option("--lower-case-table-names=1").start()?;
    let capitals = Vec::from_iter(('A'..='\u{FFFF}').filter(|it| !it.to_lowercase().eq([*it])));
    // Each capital stands at the end of a word, where some languages have a rule of their own.
    let typed = Vec::from_iter(capitals.chunks(12).enumerate().map(|(number, letters)| {
        format!("t{number}{}", String::from_iter(letters.iter().flat_map(|&letter| ['a', letter, '_'])))
    }));
    let for_each = |sql: fn(&String) -> String| mysql.sql(&String::from_iter(typed.iter().map(sql)));
    for_each(|name| format!("CREATE TABLE `{name}` (id int PRIMARY KEY);"))?;
    let stored = mysql.sql("SHOW TABLES LIKE 't%'")?;
    let mut follower = Follower::start(&mysql, &Vec::from_iter(stored.lines())).await?;
    for name in &typed {
        mysql.sql(&format!("TRUNCATE `{name}`"))?;
        let story = follower.story().await?;
        assert!(story.contains("truncate") || story.contains("copy("), "{name}: {story}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_deleted_parents_children_are_found_whichever_side_pads_the_key_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let types = ["char(8)", "varchar(8)", "char(10)"];
    let pairs = itertools::iproduct!(types, types, ["utf8mb4_0900_ai_ci", "utf8mb4_general_ci"]);
    for (number, (parent, child, collation)) in pairs.enumerate() {
        mysql.sql(&format!(
            "CREATE TABLE p{number} (code {parent} COLLATE {collation} PRIMARY KEY);
             CREATE TABLE c{number} (id int PRIMARY KEY, code {child} COLLATE {collation},
                FOREIGN KEY (code) REFERENCES p{number} (code) ON UPDATE CASCADE ON DELETE CASCADE);
             INSERT INTO p{number} VALUES ('north-01')"
        ))?;
        // The server takes no child at all for some of these pairs.
        let has_child =
            format!("INSERT INTO c{number} VALUES (7, 'north-01'); UPDATE p{number} SET code = 'west-1'");
        if mysql.sql(&has_child).is_err() {
            continue;
        }
        let mut follower = Follower::start(&mysql, &[&format!("c{number}")]).await?;
        follower.events().await?;
        mysql.sql(&format!("DELETE FROM p{number}"))?;
        let (story, is_gone) =
            (follower.story().await?, mysql.sql(&format!("SELECT * FROM c{number}"))?.is_empty());
        assert!(
            !is_gone || story.contains("?7") || story.contains("copy("),
            "{parent}, {child}, {collation}: {story}"
        );
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_wildcard_reaches_a_schema_of_the_servers_own_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql("CREATE TABLE user (id int PRIMARY KEY); GRANT SELECT ON *.* TO sync")?;
    let follower = Follower::start(&mysql, &[]).await?;
    let wildcards = ["user", "users", "sys_config", "TABLES"]
        .map(|table| Pattern { schema: "%".into(), table: table.into() });
    let catalog =
        follower.connection.describe(&Wanted { wildcards: wildcards.into(), ..Wanted::default() }).await?;
    assert_eq!(Vec::from_iter(catalog.tables.iter().map(|table| table.name.to_string())), ["app.user"]);
    assert!(catalog.unusable.is_empty());
    Ok(())
}
