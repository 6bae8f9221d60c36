//! The checker's tables in Postgres.

use anyhow::{Context, Result};
use async_trait::async_trait;
use tokio_postgres::{Client, NoTls};

use super::{
    Change, Item, ItemId, Session, State, TEAMS, TOASTED_NOTE_BYTES, Tick, Transaction, USERS, user_id,
};
use crate::migration::Migration;

pub async fn connect(uri: &str) -> Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(uri, NoTls).await.context("cannot connect to Postgres")?;
    tokio::spawn(connection);
    Ok(client)
}

#[async_trait]
impl Session for Client {
    /// It adds the tables to the publication `powersync`, which it creates if need be.
    async fn create(&mut self, items: ItemId) -> Result<()> {
        let prefix = user_id(0).replace('0', "");
        let script = format!(
            "CREATE TABLE checker_clock (id int PRIMARY KEY, tick bigint NOT NULL);
             CREATE TABLE checker_users (id text PRIMARY KEY, number int NOT NULL, clock int NOT NULL);
             CREATE TABLE checker_members (user_id text, team int, PRIMARY KEY (user_id, team));
             CREATE TABLE checker_items (
                 id int PRIMARY KEY, team int NOT NULL, owner int, stamp bigint NOT NULL, note text NOT NULL
             );
             ALTER TABLE checker_items ALTER note SET STORAGE EXTERNAL;
             CREATE TABLE checker_tallies (id int, team int); ALTER TABLE checker_tallies REPLICA IDENTITY FULL;
             INSERT INTO checker_clock VALUES (1, 0);
             INSERT INTO checker_users SELECT '{prefix}' || n, n, 1 FROM generate_series(0, {USERS} - 1) n;
             INSERT INTO checker_members SELECT id, (number + n) % {TEAMS} FROM checker_users, generate_series(0, 1) n;
             INSERT INTO checker_items
                 SELECT n, n % {TEAMS}, CASE WHEN n % 5 = 0 THEN n / 5 % {USERS} END, 0,
                     rpad('', CASE WHEN n % 7 = 0 THEN {TOASTED_NOTE_BYTES} ELSE 64 END, md5(n::text))
                 FROM generate_series(1, {items}) n;
             DO $$ BEGIN
                 IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'powersync') THEN
                     CREATE PUBLICATION powersync;
                 END IF;
                 IF NOT (SELECT puballtables FROM pg_publication WHERE pubname = 'powersync') THEN
                     ALTER PUBLICATION powersync
                         ADD TABLE checker_clock, checker_users, checker_members, checker_items, checker_tallies;
                 END IF;
             END $$"
        );
        self.batch_execute(&script).await.context("cannot create the checker's tables")
    }

    async fn read_clock(&mut self) -> Result<Tick> {
        let row = self.query_one("SELECT tick FROM checker_clock FOR UPDATE", &[]).await?;
        Ok(row.get::<_, i64>(0).try_into()?)
    }

    async fn read(&mut self) -> Result<State> {
        let members = "SELECT number, team FROM checker_members JOIN checker_users ON id = user_id";
        let mut state = State { tick: self.read_clock().await?, ..State::default() };
        state.members = self.query(members, &[]).await?.iter().map(|row| (row.get(0), row.get(1))).collect();
        for row in
            self.query("SELECT row_to_json(item)::text FROM checker_items item WHERE team >= 0", &[]).await?
        {
            let item: Item = serde_json::from_str(row.get(0))?;
            state.items.insert(item.id, item);
        }
        for row in self.query("SELECT id FROM checker_tallies", &[]).await? {
            state.apply(&Change::AddTally(row.get(0)));
        }
        let extra =
            "SELECT FROM pg_attribute WHERE attrelid = 'checker_items'::regclass AND attname = 'extra'";
        state.has_extra = self.query_opt(extra, &[]).await?.is_some();
        Ok(state)
    }

    async fn commit(&mut self, transaction: &Transaction) -> Result<()> {
        Ok(self.batch_execute(&transaction.sql(Change::sql)).await?)
    }
}

impl Migration {
    pub(super) fn sql(self, tick: Tick) -> String {
        let alter = "ALTER TABLE checker_items";
        let stamp = |last| format!("UPDATE checker_items SET stamp = {tick} WHERE id <= {last};");
        match self {
            Self::AddColumn(value) => format!(
                "{alter} DROP IF EXISTS extra; {alter} ADD extra bigint {}; {alter} ALTER extra DROP DEFAULT;",
                value.map_or_else(String::new, |value| format!("DEFAULT {value}"))
            ),
            Self::DropColumn => format!("{alter} DROP extra;"),
            Self::Rewrite => format!("{alter} ALTER stamp TYPE bigint USING {tick};"),
            Self::Reload => format!(
                "CREATE TEMP TABLE saved AS TABLE checker_items; UPDATE saved SET stamp = {tick};
                 TRUNCATE checker_items; INSERT INTO checker_items TABLE saved; DROP TABLE saved;"
            ),
            Self::DropKeyAndAddItBack(last) => format!(
                "{alter} DROP CONSTRAINT checker_items_pkey, REPLICA IDENTITY FULL; {}
                 INSERT INTO checker_items SELECT id, team, owner, -1, note FROM checker_items WHERE id <= {last};
                 DELETE FROM checker_items WHERE stamp = -1; {alter} ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT;",
                stamp(last)
            ),
            Self::SwapNamesAndSwapBack(last) => {
                let swap = format!("{alter} RENAME team TO swap; {alter} RENAME owner TO team; {alter} RENAME swap TO owner;");
                format!("{swap} {} {swap}", stamp(last))
            }
            Self::RotateTeams => format!("ALTER TABLE checker_members ALTER team TYPE int USING (team + 1) % {TEAMS};"),
            Self::TruncateTallies => "TRUNCATE checker_tallies;".into(),
        }
    }
}
