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

use bucketsync_ingest::extension::{ABANDONED, Database, Evidence, Origin, Reservations, Timeline, record};
use bucketsync_postgres_api::{ObjectId, Record, Server, WalId};

/// What a connection has found.
#[derive(Clone, Copy)]
pub struct Found {
    pub server: Server,
    pub publication: ObjectId,
    /// On a later version of Postgres: whether each table that we follow has the OID that it had, and was made by a
    /// transaction with a later id than the last that we streamed.
    pub has_upgraded_tables: bool,
}

pub fn timeline(WalId { system_id, timeline }: WalId) -> Timeline {
    Timeline { system_id, timeline }
}

pub fn database(server: Server) -> Database {
    Database::Numbered {
        timeline: timeline(server.wal_id),
        oid: server.database,
        major_version: server.major_version,
    }
}

/// Returns the epoch in which to read the server, or why it needs an operator's word.
pub fn judge(found: &Found, evidence: &Evidence) -> Result<u64, String> {
    let Origin { database: Database::Numbered { timeline: then, oid, major_version }, publication, epoch } =
        evidence.known
    else {
        return Err("the data came from another kind of database".into());
    };
    let now = found.server.wal_id;
    match evidence.recorded {
        Some(origin) if origin.epoch < epoch && !is_lagging_standby(found, evidence, then, origin) => {
            return Err(ABANDONED.into());
        }
        // We moved here, and the log has lost that.
        Some(origin) if origin.epoch > epoch && origin.database == database(found.server) => {
            return Ok(origin.epoch);
        }
        _ => {}
    }
    let next = evidence.recorded.map_or(epoch, |origin| origin.epoch.max(epoch)) + 1;
    if now.system_id != then.system_id {
        return match found.server.database == oid
            && found.server.major_version > major_version
            && is_upgrade(found, evidence)
        {
            true => Ok(next),
            false => {
                Err(format!("its system id is {}, and the data came from {}", now.system_id, then.system_id))
            }
        };
    }
    // Servers that were made from one disk image share a system id, and may never have held our data.
    let has_our_traces =
        evidence.recorded.is_some() || evidence.has_our_slot || found.publication == publication;
    if found.server.database != oid || !has_our_traces {
        return Err("it is another database, or one that was dropped and created again".into());
    }
    let is_unbroken = evidence.position.is_some()
        && evidence.has_our_slot
        && (evidence.is_record_current || evidence.recorded.is_none());
    match now.timeline.cmp(&then.timeline) {
        std::cmp::Ordering::Less => Err(format!(
            "it is on timeline {}, and the data came from timeline {}",
            now.timeline, then.timeline
        )),
        std::cmp::Ordering::Greater => Ok(next),
        std::cmp::Ordering::Equal if is_unbroken => Ok(next - 1),
        std::cmp::Ordering::Equal if evidence.is_known_address => Ok(next),
        std::cmp::Ordering::Equal => {
            Err("it is a copy of the source, at a new address, that does not continue what we have read"
                .into())
        }
    }
}

/// Whether a cluster went from the server with `ours` in its record to the one with `other`, and did not come back. Epochs count
/// within one history. Op ids go on from one to the next, and follow the clock where writes of the record were lost.
pub fn is_later(other: &Reservations, ours: &Reservations) -> bool {
    if other.history == ours.history {
        return other.origin.epoch > ours.origin.epoch;
    }
    let timelines = other.origin.database.timeline().zip(ours.origin.database.timeline());
    other.id_ceiling > ours.id_ceiling
        && timelines
            .is_some_and(|(other, ours)| other.system_id == ours.system_id && other.timeline > ours.timeline)
}

/// As [`IsGivenUp`](bucketsync_postgres_api::IsGivenUp). Such a standby's record names its own timeline, since a leader has read it.
pub fn is_given_up(standby: &Record, timeline: u32, ours: &Record) -> bool {
    let [standby, ours] = [standby, ours].map(|it| record::reservations(it).ok().flatten());
    standby.zip(ours).is_some_and(|(standby, ours)| {
        standby.origin.database.timeline().is_some_and(|it| it.timeline == timeline)
            && !is_later(&standby, &ours)
    })
}

/// A standby that has taken over the source's address may lack the write that began our epoch. Its timeline is then
/// one that we have never read, so it is no copy that we have left.
fn is_lagging_standby(found: &Found, evidence: &Evidence, ours: Timeline, recorded: Origin) -> bool {
    (evidence.is_known_address || evidence.is_known_list)
        && recorded.database.timeline().is_some_and(|it| it.timeline <= ours.timeline)
        && found.server.wal_id.timeline > ours.timeline
}

/// `pg_upgrade` keeps the record as it was and the OIDs of the database and its tables, and goes on in a later segment of the
/// old server's WAL. A dump also keeps the record, but may be of any age. Its tables get their server's next OIDs, which can be
/// the same ones only if that server is new, and its WAL and transaction ids then start afresh.
fn is_upgrade(found: &Found, evidence: &Evidence) -> bool {
    evidence.is_record_current
        && evidence.is_known_address
        && found.has_upgraded_tables
        && evidence.recorded.is_some_and(|origin| origin.database == evidence.known.database)
        && evidence.position.is_some_and(|position| found.server.wal_segment >= position)
}

#[cfg(test)]
mod tests {
    use bucketsync_postgres_api::Position;

    use super::*;

    const SERVER: Server = Server {
        wal_id: WalId { system_id: 1, timeline: 2 },
        database: 5,
        major_version: 15,
        wal_segment: Position(0),
        started_us: 0,
    };

    struct Case {
        found: Found,
        evidence: Evidence,
    }

    fn after(change: impl FnOnce(&mut Case)) -> Option<u64> {
        let known = Origin { database: database(SERVER), publication: 9, epoch: 3 };
        let evidence = Evidence {
            known,
            position: Some(Position(100)),
            is_known_address: true,
            is_known_list: false,
            has_our_slot: true,
            recorded: Some(known),
            is_record_current: true,
        };
        let mut case =
            Case { found: Found { server: SERVER, publication: 9, has_upgraded_tables: true }, evidence };
        change(&mut case);
        judge(&case.found, &case.evidence).ok()
    }

    #[test]
    fn the_same_server_keeps_its_epoch_wherever_it_is_and_whatever_became_of_the_record() {
        assert_eq!(after(|it| it.evidence.is_known_address = false), Some(3));
        assert_eq!(
            after(|it| (it.evidence.recorded, it.evidence.is_record_current) = (None, false)),
            Some(3)
        );
    }

    #[test]
    fn a_break_begins_an_epoch_at_a_known_address_and_needs_an_operator_at_a_new_one() {
        let breaks: [fn(&mut Case); 2] =
            [|it| it.evidence.has_our_slot = false, |it| it.evidence.is_record_current = false];
        for cause in breaks {
            assert_eq!(after(cause), Some(4));
            assert_eq!(after(|it| (cause(it), it.evidence.is_known_address = false).1), None);
        }
    }

    #[test]
    fn a_promoted_standby_is_followed_and_the_server_that_was_left_is_not() {
        let promoted = |it: &mut Case| {
            (it.found.server.wal_id.timeline, it.evidence.has_our_slot, it.evidence.is_known_address) =
                (3, false, false);
        };
        assert_eq!(after(promoted), Some(4));
        assert_eq!(after(|it| it.found.server.wal_id.timeline = 1), None);
        assert_eq!(after(|it| it.evidence.recorded.as_mut().unwrap().epoch = 2), None);
    }

    #[test]
    fn a_standby_that_lacks_our_epoch_is_followed_only_at_a_known_address_and_if_we_never_read_it() {
        let lagging = |change: fn(&mut Case)| {
            after(|it| {
                (it.found.server.wal_id.timeline, it.evidence.recorded.as_mut().unwrap().epoch) = (3, 2);
                change(it);
            })
        };
        assert_eq!(lagging(|_| {}), Some(4));
        assert_eq!(lagging(|it| it.evidence.is_known_address = false), None);
        assert_eq!(
            lagging(|it| (it.evidence.is_known_address, it.evidence.is_known_list) = (false, true)),
            Some(4)
        );
        assert_eq!(
            lagging(|it| it.evidence.recorded.as_mut().unwrap().database = database(it.found.server)),
            None
        );
    }

    #[test]
    fn another_database_is_refused_even_on_a_server_with_the_same_id() {
        assert_eq!(after(|it| it.found.server.database = 6), None);
        assert_eq!(
            after(|it| (it.evidence.recorded, it.evidence.has_our_slot, it.found.publication) =
                (None, false, 8)),
            None
        );
    }

    #[test]
    fn an_upgrade_is_told_from_a_dump() {
        let upgraded = |change: fn(&mut Case)| {
            after(|it| {
                it.found.server = Server { major_version: 17, wal_segment: Position(128), ..SERVER };
                it.found.server.wal_id = WalId { system_id: 2, timeline: 1 };
                change(it);
            })
        };
        assert_eq!(upgraded(|_| {}), Some(4));
        assert_eq!(upgraded(|it| it.found.server.wal_segment = Position(64)), None);
        assert_eq!(upgraded(|it| it.found.server.major_version = 15), None);
        assert_eq!(upgraded(|it| it.evidence.is_record_current = false), None);
        assert_eq!(upgraded(|it| it.evidence.is_known_address = false), None);
        assert_eq!(upgraded(|it| it.found.has_upgraded_tables = false), None);
        assert_eq!(upgraded(|it| it.found.server.database = 6), None);
    }
}
