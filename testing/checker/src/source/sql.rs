//! Transactions as Postgres's SQL, nearly all of which suits MySQL too.

use super::{Bulk, Change, Item, TEAMS, Tick, Transaction, User, user_id};

const UNDONE: &str =
    "SAVEPOINT undone; UPDATE checker_items SET note = 'undone' WHERE id < 9; ROLLBACK TO undone;";

const PURGE: &str = "DELETE FROM checker_items WHERE team < 0;";
/// Enough for the service to let later commits go first.
const BALLAST: u32 = 105_000;

impl Transaction {
    pub(super) fn sql(&self, of_change: fn(&Change, Tick) -> String) -> String {
        let Self { clock, tick, changes, undoes } = self;
        let undone = if *undoes { UNDONE } else { "" };
        let changes: String = changes.iter().map(|change| of_change(change, *tick)).collect();
        format!(
            "BEGIN; UPDATE checker_clock SET tick = CASE tick WHEN {clock} THEN {tick} END; {undone}{changes} COMMIT"
        )
    }
}

impl Change {
    /// Notes are made of letters and digits, so they need no escaping.
    pub(super) fn sql(&self, tick: Tick) -> String {
        let or_null = |owner: &Option<User>| owner.map_or("NULL".into(), |owner| owner.to_string());
        let update = format!("UPDATE checker_items SET stamp = {tick}");
        match self {
            Self::Insert(Item { id, team, owner, stamp, note, .. }) => {
                format!(
                    "INSERT INTO checker_items (id, team, owner, stamp, note) VALUES ({id}, {team}, {}, {stamp}, '{note}');",
                    or_null(owner)
                )
            }
            Self::Update { id, team, owner, note } => {
                let note = note.as_ref().map_or_else(String::new, |note| format!(", note = '{note}'"));
                format!("{update}, team = {team}, owner = {}{note} WHERE id = {id};", or_null(owner))
            }
            Self::Rekey { id, to } => format!("{update}, id = {to} WHERE id = {id};"),
            Self::Delete(id) => format!("DELETE FROM checker_items WHERE id = {id};"),
            Self::Sweep(last) => format!("{update} WHERE id <= {last};"),
            Self::Flicker(last) => {
                format!("UPDATE checker_items SET stamp = -1 - stamp WHERE id <= {last};").repeat(2)
            }
            Self::Bulk(Bulk::Reload) => format!(
                "{PURGE} INSERT INTO checker_items (id, team, stamp, note)
                 SELECT 1000000000 + n, -1 - n % 500, n % 10 * {tick}, '' FROM generate_series(1, {BALLAST}) n;"
            ),
            Self::Bulk(Bulk::Stamp) => format!("{update} WHERE team < 0;"),
            Self::Bulk(Bulk::Purge) => PURGE.into(),
            Self::Join(user, team) => {
                format!("INSERT INTO checker_members VALUES ('{}', {team});", user_id(*user))
            }
            Self::Leave(user, team) => {
                format!("DELETE FROM checker_members WHERE (user_id, team) = ('{}', {team});", user_id(*user))
            }
            Self::AddTally(id) => {
                format!("INSERT INTO checker_tallies (id, team) VALUES ({id}, {});", id % TEAMS)
            }
            Self::RemoveTally(id) => format!(
                "DELETE FROM checker_tallies WHERE ctid = (SELECT min(ctid) FROM checker_tallies WHERE id = {id});"
            ),
            Self::Migrate(migration) => migration.sql(tick),
        }
    }
}
