//! The checker's tables as MongoDB collections. Each document has an `id` beside its own `_id`, which no query sends.

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use futures::TryStreamExt;
use mongodb::bson::{Bson, Document, deserialize_from_document, doc};
use mongodb::{Client, ClientSession, Collection, Database, IndexModel};

use super::{
    CLOCK_TABLE, Change, ITEM_TABLE, Item, ItemId, Session, State, TALLY_TABLE, TEAMS, Tick, Transaction,
    USERS, user_id,
};
use crate::migration::Migration;

const MEMBER_TABLE: &str = "checker_members";

pub struct MongoDb {
    database: Database,
    session: ClientSession,
}

pub async fn connect(uri: &str) -> Result<MongoDb> {
    let mut options = mongodb::options::ClientOptions::parse(uri).await?;
    options.write_concern = Some(mongodb::options::WriteConcern::majority());
    options.server_selection_timeout = Some(std::time::Duration::from_secs(2));
    let client = Client::with_options(options)?;
    Ok(MongoDb {
        database: client.default_database().context("the URI names no database")?,
        session: client.start_session().await?,
    })
}

fn item(Item { id, team, owner, stamp, note, .. }: &Item) -> Document {
    doc! {"id": id, "team": team, "owner": owner, "stamp": *stamp as i64, "note": &**note}
}

fn member(user: i32, team: i32) -> Document {
    doc! {"user_id": user_id(user), "number": user, "team": team}
}

impl MongoDb {
    fn table(&self, name: &str) -> Collection<Document> {
        self.database.collection(name)
    }

    async fn all(&self, name: &str) -> Result<Vec<Document>> {
        Ok(self.table(name).find(doc! {}).projection(doc! {"_id": 0}).await?.try_collect().await?)
    }

    async fn index(&self, name: &str) -> Result<()> {
        self.table(name).create_index(IndexModel::builder().keys(doc! {"id": 1}).build()).await?;
        Ok(())
    }

    async fn update(
        &mut self,
        name: &str,
        filter: Document,
        update: impl Into<mongodb::options::UpdateModifications>,
    ) -> Result<u64> {
        Ok(self.table(name).update_many(filter, update).session(&mut self.session).await?.matched_count)
    }

    async fn insert(&mut self, name: &str, document: Document) -> Result<()> {
        self.table(name).insert_one(document).session(&mut self.session).await?;
        Ok(())
    }

    async fn delete(&mut self, name: &str, filter: Document) -> Result<()> {
        self.table(name).delete_one(filter).session(&mut self.session).await?;
        Ok(())
    }

    /// DDL cannot be in a transaction. This comes before it, and changes no synced value, so it can be repeated.
    async fn restructure(&self, migration: Migration) -> Result<()> {
        let swap = async |name: &str, stage: Document| {
            self.table(name).aggregate([stage, doc! {"$out": name}]).await
        };
        match migration {
            // Every document gets another key.
            Migration::Reload => _ = swap(ITEM_TABLE, doc! {"$unset": "_id"}).await?,
            Migration::RotateTeams => _ = swap(MEMBER_TABLE, doc! {"$match": {}}).await?,
            Migration::Rewrite => {
                self.table(ITEM_TABLE).aggregate([doc! {"$out": "staged"}]).await?;
                self.index("staged").await?;
                let [from, to] = ["staged", ITEM_TABLE].map(|name| self.table(name).namespace().to_string());
                let rename = doc! {"renameCollection": from, "to": to, "dropTarget": true};
                self.database.client().database("admin").run_command(rename).await?;
            }
            Migration::DropKeyAndAddItBack(_) => {
                let off = doc! {"collMod": ITEM_TABLE, "changeStreamPreAndPostImages": {"enabled": false}};
                self.database.run_command(off).await?;
                self.table(ITEM_TABLE).drop_indexes().await?;
                self.index(ITEM_TABLE).await?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn apply(&mut self, change: &Change, tick: i64) -> Result<()> {
        let (stamp, up_to) = (doc! {"$set": {"stamp": tick}}, |last: ItemId| doc! {"id": {"$lte": last}});
        match *change {
            Change::Insert(ref new) => self.insert(ITEM_TABLE, item(new)).await?,
            Change::Update { id, team, owner, ref note } => {
                let mut fields = doc! {"stamp": tick, "team": team, "owner": owner};
                fields.extend(note.iter().map(|note| ("note".into(), Bson::from(&**note))));
                self.update(ITEM_TABLE, doc! {"id": id}, doc! {"$set": fields}).await?;
            }
            Change::Rekey { id, to } => {
                self.update(ITEM_TABLE, doc! {"id": id}, doc! {"$set": {"stamp": tick, "id": to}}).await?;
            }
            Change::Delete(id) => self.delete(ITEM_TABLE, doc! {"id": id}).await?,
            Change::Sweep(last) | Change::Migrate(Migration::DropKeyAndAddItBack(last)) => {
                self.update(ITEM_TABLE, up_to(last), stamp).await?;
            }
            Change::Bulk(_) => bail!("bulk jobs are only for Postgres"),
            Change::Flicker(last) => {
                for _ in 0..2 {
                    self.update(
                        ITEM_TABLE,
                        up_to(last),
                        vec![doc! {"$set": {"stamp": {"$subtract": [-1, "$stamp"]}}}],
                    )
                    .await?;
                }
            }
            Change::Join(user, team) => self.insert(MEMBER_TABLE, member(user, team)).await?,
            Change::Leave(user, team) => self.delete(MEMBER_TABLE, member(user, team)).await?,
            Change::AddTally(id) => self.insert(TALLY_TABLE, doc! {"id": id, "team": id % TEAMS}).await?,
            Change::RemoveTally(id) => self.delete(TALLY_TABLE, doc! {"id": id}).await?,
            Change::Migrate(Migration::AddColumn(extra)) => {
                self.update(ITEM_TABLE, doc! {}, doc! {"$set": {"extra": extra.map(|it| it as i64)}}).await?;
                self.update(CLOCK_TABLE, doc! {}, doc! {"$set": {"has_extra": true}}).await?;
            }
            Change::Migrate(Migration::DropColumn) => {
                self.update(ITEM_TABLE, doc! {}, doc! {"$unset": {"extra": 1}}).await?;
                self.update(CLOCK_TABLE, doc! {}, doc! {"$set": {"has_extra": false}}).await?;
            }
            Change::Migrate(Migration::Rewrite | Migration::Reload) => {
                _ = self.update(ITEM_TABLE, doc! {}, stamp).await?
            }
            Change::Migrate(Migration::SwapNamesAndSwapBack(last)) => {
                let swap = vec![doc! {"$set": {"team": "$owner", "owner": "$team"}}];
                self.update(ITEM_TABLE, up_to(last), swap.clone()).await?;
                self.update(ITEM_TABLE, up_to(last), stamp).await?;
                self.update(ITEM_TABLE, up_to(last), swap).await?;
            }
            Change::Migrate(Migration::RotateTeams) => {
                let next = doc! {"$set": {"team": {"$mod": [{"$add": ["$team", 1]}, TEAMS]}}};
                self.update(MEMBER_TABLE, doc! {}, vec![next]).await?;
            }
            Change::Migrate(Migration::TruncateTallies) => {
                self.table(TALLY_TABLE).delete_many(doc! {}).session(&mut self.session).await?;
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Session for MongoDb {
    async fn create(&mut self, items: ItemId) -> Result<()> {
        let state = State::first(items);
        let users = (0..USERS).map(|user| doc! {"id": user_id(user), "number": user, "clock": 1});
        self.table("checker_users").insert_many(users).await?;
        self.table(MEMBER_TABLE)
            .insert_many(state.members.iter().map(|&(user, team)| member(user, team)))
            .await?;
        self.table(ITEM_TABLE).insert_many(state.items.values().map(item)).await?;
        self.table(CLOCK_TABLE).insert_one(doc! {"id": 1, "tick": 0_i64, "has_extra": false}).await?;
        // The service may find no lull in which to do this. The other collections' updates are then looked up.
        let images = doc! {"collMod": ITEM_TABLE, "changeStreamPreAndPostImages": {"enabled": true}};
        self.database.run_command(images).await?;
        self.index(ITEM_TABLE).await?;
        self.index(TALLY_TABLE).await
    }

    /// Only a write waits.
    async fn read_clock(&mut self) -> Result<Tick> {
        let clock = self.table(CLOCK_TABLE).find_one_and_update(doc! {}, doc! {"$inc": {"reads": 1}}).await?;
        Ok(clock.context("there is no clock")?.get_i64("tick")?.try_into()?)
    }

    async fn read(&mut self) -> Result<State> {
        let mut state = State { tick: self.read_clock().await?, ..State::default() };
        state.has_extra = self.all(CLOCK_TABLE).await?[0].get_bool("has_extra")?;
        for member in self.all(MEMBER_TABLE).await? {
            state.members.insert((member.get_i32("number")?, member.get_i32("team")?));
        }
        for item in self.all(ITEM_TABLE).await? {
            state.items.insert(item.get_i32("id")?, deserialize_from_document(item)?);
        }
        for tally in self.all(TALLY_TABLE).await? {
            state.apply(&Change::AddTally(tally.get_i32("id")?));
        }
        Ok(state)
    }

    async fn commit(&mut self, Transaction { clock, tick, changes, undoes }: &Transaction) -> Result<()> {
        for change in changes {
            if let Change::Migrate(migration) = change {
                self.restructure(*migration).await?;
            }
        }
        if *undoes {
            self.session.start_transaction().await?;
            self.update(ITEM_TABLE, doc! {"id": {"$lt": 9}}, doc! {"$set": {"note": "undone"}}).await?;
            self.session.abort_transaction().await?;
        }
        self.session.start_transaction().await?;
        let (clock, tick) = (*clock as i64, *tick as i64);
        let moved = self.update(CLOCK_TABLE, doc! {"tick": clock}, doc! {"$set": {"tick": tick}}).await?;
        ensure!(moved == 1, "the clock does not read {clock}");
        for change in changes {
            self.apply(change, tick).await?;
        }
        Ok(self.session.commit_transaction().await?)
    }
}
