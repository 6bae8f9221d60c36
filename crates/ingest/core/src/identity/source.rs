//! Decides whether a server holds the database that the log came from.
//!
//! A comparison with any database would leave tablets consistent with it. But with the wrong one it would empty
//! them, or show them another deployment's rows. So only these are read without an operator's word:
//!
//! - the server that we last read, with our slot;
//! - the same server at a known address, after it has lost the slot or was restored from a snapshot;
//! - a standby of it that was promoted;
//! - what `pg_upgrade` made of it, at a known address.
//!
//! All but the first begin a new *epoch*. A copy that we have left keeps the older epoch in its record, and is refused
//! from then on. So leaders whose settings name different copies cannot take tablets back and forth.

use bucketsync_postgres_api::{ObjectId, Position, Server, WalId};
use serde::{Deserialize, Serialize};

/// One database, on one branch of one server's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Database {
    #[serde(rename = "lineage")]
    pub wal_id: WalId,
    pub oid: ObjectId,
    pub major_version: u32,
}

impl From<Server> for Database {
    fn from(server: Server) -> Self {
        Self { wal_id: server.wal_id, oid: server.database, major_version: server.major_version }
    }
}

/// What a history's reservations say of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub database: Database,
    pub publication: ObjectId,
    pub epoch: u64,
}

/// The log's knowledge of the source.
pub struct Known {
    pub origin: Origin,
    /// How far it has been read, while the slot is trusted.
    pub position: Option<Position>,
}

/// What a connection has found.
pub struct Found {
    pub server: Server,
    pub publication: ObjectId,
    /// Whether we have read the source at this host, and whether at any that the settings list beside it.
    pub is_known_address: bool,
    pub is_known_list: bool,
    pub has_our_slot: bool,
    /// The origin that the server's record names, if that record is of our history.
    pub origin: Option<Origin>,
    /// Whether that record is as new as the log's copy.
    pub is_record_current: bool,
    /// On a later version of Postgres: whether each table that we follow has the OID that it had.
    pub keeps_table_oids: bool,
}

/// Returns the epoch in which to read the server, or why it needs an operator's word.
pub fn judge(known: &Known, found: &Found) -> Result<u64, String> {
    let (then, now, epoch) = (known.origin.database, Database::from(found.server), known.origin.epoch);
    match found.origin {
        Some(origin) if origin.epoch < epoch && !is_lagging_standby(known, found, origin) => {
            return Err("it is a copy of the source that we have since moved away from".into());
        }
        // We moved here, and the log has lost that.
        Some(origin) if origin.epoch > epoch && origin.database == now => return Ok(origin.epoch),
        _ => {}
    }
    let next = found.origin.map_or(epoch, |origin| origin.epoch.max(epoch)) + 1;
    if now.wal_id.system_id != then.wal_id.system_id {
        return match is_upgrade(known, found) {
            true => Ok(next),
            false => Err(format!(
                "its system id is {}, and the data came from {}",
                now.wal_id.system_id, then.wal_id.system_id
            )),
        };
    }
    // Servers that were made from one disk image share a system id, and may never have held our data.
    let has_our_traces =
        found.origin.is_some() || found.has_our_slot || found.publication == known.origin.publication;
    if now.oid != then.oid || !has_our_traces {
        return Err("it is another database, or one that was dropped and created again".into());
    }
    let is_unbroken =
        known.position.is_some() && found.has_our_slot && (found.is_record_current || found.origin.is_none());
    match now.wal_id.timeline.cmp(&then.wal_id.timeline) {
        std::cmp::Ordering::Less => Err(format!(
            "it is on timeline {}, and the data came from timeline {}",
            now.wal_id.timeline, then.wal_id.timeline
        )),
        std::cmp::Ordering::Greater => Ok(next),
        std::cmp::Ordering::Equal if is_unbroken => Ok(next - 1),
        std::cmp::Ordering::Equal if found.is_known_address => Ok(next),
        std::cmp::Ordering::Equal => {
            Err("it is a copy of the source, at a new address, that does not continue what we have read"
                .into())
        }
    }
}

/// A standby that has taken over the source's address may lack the write that began our epoch. Its timeline is then
/// one that we have never read, so it is no copy that we have left.
fn is_lagging_standby(known: &Known, found: &Found, recorded: Origin) -> bool {
    let ours = known.origin.database.wal_id.timeline;
    (found.is_known_address || found.is_known_list)
        && recorded.database.wal_id.timeline <= ours
        && found.server.wal_id.timeline > ours
}

/// `pg_upgrade` keeps the record as it was and the OIDs of the database and its tables, and goes on in a later segment of the
/// old server's WAL. A dump also keeps the record, but may be of any age. Its tables get their server's next OIDs, which can be
/// the same ones only if that server is new, and its WAL then starts afresh.
fn is_upgrade(known: &Known, found: &Found) -> bool {
    found.is_record_current
        && found.is_known_address
        && found.keeps_table_oids
        && found.server.database == known.origin.database.oid
        && found.origin.is_some_and(|origin| origin.database == known.origin.database)
        && found.server.major_version > known.origin.database.major_version
        && known.position.is_some_and(|position| found.server.wal_segment >= position)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER: Server = Server {
        wal_id: WalId { system_id: 1, timeline: 2 },
        database: 5,
        major_version: 15,
        wal_segment: Position(0),
        started_us: 0,
    };

    fn after(change: impl FnOnce(&mut Found)) -> Option<u64> {
        let origin = Origin { database: SERVER.into(), publication: 9, epoch: 3 };
        let mut found = Found {
            server: SERVER,
            publication: 9,
            is_known_address: true,
            is_known_list: false,
            has_our_slot: true,
            origin: Some(origin),
            is_record_current: true,
            keeps_table_oids: true,
        };
        change(&mut found);
        judge(&Known { origin, position: Some(Position(100)) }, &found).ok()
    }

    #[test]
    fn the_same_server_keeps_its_epoch_wherever_it_is_and_whatever_became_of_the_record() {
        assert_eq!(after(|found| found.is_known_address = false), Some(3));
        assert_eq!(after(|found| (found.origin, found.is_record_current) = (None, false)), Some(3));
    }

    #[test]
    fn a_break_begins_an_epoch_at_a_known_address_and_needs_an_operator_at_a_new_one() {
        let breaks: [fn(&mut Found); 2] = [|it| it.has_our_slot = false, |it| it.is_record_current = false];
        for cause in breaks {
            assert_eq!(after(cause), Some(4));
            assert_eq!(after(|found| (cause(found), found.is_known_address = false).1), None);
        }
    }

    #[test]
    fn a_promoted_standby_is_followed_and_the_server_that_was_left_is_not() {
        let promoted = |found: &mut Found| {
            (found.server.wal_id.timeline, found.has_our_slot, found.is_known_address) = (3, false, false);
        };
        assert_eq!(after(promoted), Some(4));
        assert_eq!(after(|found| found.server.wal_id.timeline = 1), None);
        assert_eq!(after(|found| found.origin.as_mut().unwrap().epoch = 2), None);
    }

    #[test]
    fn a_standby_that_lacks_our_epoch_is_followed_only_at_a_known_address_and_if_we_never_read_it() {
        let lagging = |change: fn(&mut Found)| {
            after(|found| {
                (found.server.wal_id.timeline, found.origin.as_mut().unwrap().epoch) = (3, 2);
                change(found);
            })
        };
        assert_eq!(lagging(|_| {}), Some(4));
        assert_eq!(lagging(|found| found.is_known_address = false), None);
        assert_eq!(lagging(|found| (found.is_known_address, found.is_known_list) = (false, true)), Some(4));
        assert_eq!(lagging(|found| found.origin.as_mut().unwrap().database.wal_id.timeline = 3), None);
    }

    #[test]
    fn another_database_is_refused_even_on_a_server_with_the_same_id() {
        assert_eq!(after(|found| found.server.database = 6), None);
        assert_eq!(
            after(|found| (found.origin, found.has_our_slot, found.publication) = (None, false, 8)),
            None
        );
    }

    #[test]
    fn an_upgrade_is_told_from_a_dump() {
        let upgraded = |change: fn(&mut Found)| {
            after(|found| {
                found.server = Server { major_version: 17, wal_segment: Position(128), ..SERVER };
                found.server.wal_id = WalId { system_id: 2, timeline: 1 };
                change(found);
            })
        };
        assert_eq!(upgraded(|_| {}), Some(4));
        assert_eq!(upgraded(|found| found.server.wal_segment = Position(64)), None);
        assert_eq!(upgraded(|found| found.server.major_version = 15), None);
        assert_eq!(upgraded(|found| found.is_record_current = false), None);
        assert_eq!(upgraded(|found| found.is_known_address = false), None);
        assert_eq!(upgraded(|found| found.keeps_table_oids = false), None);
        assert_eq!(upgraded(|found| found.server.database = 6), None);
    }
}
