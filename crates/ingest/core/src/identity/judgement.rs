//! Decides whether a server holds the database that the log came from. Each kind of source only reports the [facts](SourceFacts).
//!
//! A comparison with any database would leave tablets consistent with it. But with the wrong one it would empty
//! them, or show them another deployment's rows. So only these are read without an operator's word:
//!
//! - a database that its connector gives the known name;
//! - the server that we last read, with our slot;
//! - the same server at a known address, after it has lost the slot or was restored from a snapshot;
//! - a standby of it that was promoted;
//! - what `pg_upgrade` made of it, at a known address.
//!
//! The last three begin a new *epoch*, as `adopt` does. A copy that we have left keeps the older epoch in its record, and is refused
//! from then on. So leaders whose settings name different copies cannot take tablets back and forth.

use std::cmp::Ordering;

use super::facts::SourceFacts;
use super::source::{Database, Evidence, Origin};

/// Returns the epoch in which to read the server, or why it needs an operator's word.
pub fn judge(facts: &SourceFacts, evidence: &Evidence) -> Result<u64, String> {
    let (known, recorded) = (evidence.known, evidence.recorded);
    // We moved here, and the log has lost that.
    let moved = recorded.filter(|it| it.epoch > known.epoch && it.database == facts.database);
    match (known.database, facts.database) {
        _ if moved.is_some() => {}
        (Database::Named { .. }, Database::Numbered { .. }) => {
            return Err("the data came from another kind of database".into());
        }
        (then, now @ Database::Named { .. }) if then != now => return Err("it is another database".into()),
        _ => {}
    }
    if let Some(why) = &facts.objection {
        return Err(why.clone());
    } else if let Some(origin) = moved {
        return Ok(origin.epoch);
    } else if recorded.is_some_and(|it| it.epoch < known.epoch && !is_lagging_standby(facts, evidence, it)) {
        return Err("it is a copy of the source that we have since moved away from".into());
    }
    let (
        Database::Numbered { timeline: then, oid: known_oid, major_version: known_version },
        Database::Numbered { timeline: now, oid, major_version },
    ) = (known.database, facts.database)
    else {
        return Ok(known.epoch);
    };
    let next = recorded.map_or(known.epoch, |origin| origin.epoch.max(known.epoch)) + 1;
    if now.system_id != then.system_id {
        return match oid == known_oid && major_version > known_version && is_upgrade(facts, evidence) {
            true => Ok(next),
            false => {
                Err(format!("its system id is {}, and the data came from {}", now.system_id, then.system_id))
            }
        };
    }
    // Servers that were made from one disk image share a system id, and may never have held our data.
    let has_our_traces =
        recorded.is_some() || evidence.has_our_slot || facts.publication == known.publication;
    if oid != known_oid || !has_our_traces {
        return Err("it is another database, or one that was dropped and created again".into());
    }
    let is_unbroken = evidence.position.is_some()
        && evidence.has_our_slot
        && (evidence.is_record_current || recorded.is_none());
    match now.timeline.cmp(&then.timeline) {
        Ordering::Less => Err(format!(
            "it is on timeline {}, and the data came from timeline {}",
            now.timeline, then.timeline
        )),
        Ordering::Greater => Ok(next),
        Ordering::Equal if is_unbroken => Ok(next - 1),
        Ordering::Equal if evidence.is_known_address => Ok(next),
        Ordering::Equal => {
            Err("it is a copy of the source, at a new address, that does not continue what we have read"
                .into())
        }
    }
}

/// A standby that has taken over the source's address may lack the write that began our epoch. Its timeline is then
/// one that we have never read, so it is no copy that we have left.
fn is_lagging_standby(facts: &SourceFacts, evidence: &Evidence, recorded: Origin) -> bool {
    let timelines =
        [recorded.database, evidence.known.database, facts.database].map(|it| Some(it.timeline()?.timeline));
    (evidence.is_known_address || evidence.is_known_list)
        && matches!(timelines, [Some(recorded), Some(ours), Some(now)] if recorded <= ours && now > ours)
}

/// `pg_upgrade` keeps the record as it was and the OIDs of the database and its tables, and goes on in a later segment of the
/// old server's WAL. A dump also keeps the record, but may be of any age. Its tables get their server's next OIDs, which can be
/// the same ones only if that server is new, and its WAL and transaction ids then start afresh.
fn is_upgrade(facts: &SourceFacts, evidence: &Evidence) -> bool {
    evidence.is_record_current
        && evidence.is_known_address
        && evidence.recorded.is_some_and(|origin| origin.database == evidence.known.database)
        && evidence.position.is_some()
        && facts.upgraded_at >= evidence.position
}

#[cfg(test)]
mod tests {
    use bucketsync_source_api::Position;

    use super::*;
    use crate::identity::Timeline;

    fn database(system_id: u64, timeline: u32, oid: u32, major_version: u32) -> Database {
        Database::Numbered { timeline: Timeline { system_id, timeline }, oid, major_version }
    }

    struct Case {
        facts: SourceFacts,
        evidence: Evidence,
    }

    impl Case {
        fn timeline(&mut self) -> &mut u32 {
            let Database::Numbered { timeline, .. } = &mut self.facts.database else { unreachable!() };
            &mut timeline.timeline
        }
    }

    fn after(change: impl FnOnce(&mut Case)) -> Option<u64> {
        let known = Origin { database: database(1, 2, 5, 15), publication: 9, epoch: 3, adopted: None };
        let evidence = Evidence {
            known,
            position: Some(Position(100)),
            is_known_address: true,
            is_known_list: false,
            has_our_slot: true,
            recorded: Some(known),
            is_record_current: true,
            is_same_process: false,
            has_later_write: false,
            has_reused_positions: false,
            unread_for: None,
        };
        let facts = SourceFacts::new(known.database, String::new(), String::new(), Default::default());
        let mut case = Case { facts: SourceFacts { publication: 9, ..facts }, evidence };
        change(&mut case);
        judge(&case.facts, &case.evidence).ok()
    }

    #[test]
    fn a_named_database_keeps_its_epoch_unless_it_is_another_or_one_that_was_left() {
        let named = |change: fn(&mut Case)| {
            after(|it| {
                it.evidence.known.database = Database::Named { name_hash: 1 };
                (it.facts.database, it.evidence.recorded) =
                    (it.evidence.known.database, Some(it.evidence.known));
                change(it);
            })
        };
        assert_eq!(named(|it| it.evidence.is_record_current = false), Some(3));
        assert_eq!(named(|it| it.evidence.recorded.as_mut().unwrap().epoch = 5), Some(5));
        assert_eq!(named(|it| it.evidence.recorded.as_mut().unwrap().epoch = 2), None);
        assert_eq!(named(|it| it.facts.database = Database::Named { name_hash: 2 }), None);
        assert_eq!(named(|it| it.facts.database = database(1, 2, 5, 15)), None);
        assert_eq!(named(|it| it.facts.objection = Some(String::new())), None);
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
            (*it.timeline(), it.evidence.has_our_slot, it.evidence.is_known_address) = (3, false, false);
        };
        assert_eq!(after(promoted), Some(4));
        assert_eq!(after(|it| *it.timeline() = 1), None);
        assert_eq!(after(|it| it.evidence.recorded.as_mut().unwrap().epoch = 2), None);
    }

    #[test]
    fn a_standby_that_lacks_our_epoch_is_followed_only_at_a_known_address_and_if_we_never_read_it() {
        let lagging = |change: fn(&mut Case)| {
            after(|it| {
                (*it.timeline(), it.evidence.recorded.as_mut().unwrap().epoch) = (3, 2);
                change(it);
            })
        };
        assert_eq!(lagging(|_| {}), Some(4));
        assert_eq!(lagging(|it| it.evidence.is_known_address = false), None);
        assert_eq!(
            lagging(|it| (it.evidence.is_known_address, it.evidence.is_known_list) = (false, true)),
            Some(4)
        );
        assert_eq!(lagging(|it| it.evidence.recorded.as_mut().unwrap().database = it.facts.database), None);
    }

    #[test]
    fn another_database_is_refused_even_on_a_server_with_the_same_id() {
        assert_eq!(after(|it| it.facts.database = database(1, 2, 6, 15)), None);
        assert_eq!(
            after(|it| (it.evidence.recorded, it.evidence.has_our_slot, it.facts.publication) =
                (None, false, 8)),
            None
        );
    }

    #[test]
    fn an_upgrade_is_told_from_a_dump() {
        let upgraded = |change: fn(&mut Case)| {
            after(|it| {
                (it.facts.database, it.facts.upgraded_at) = (database(2, 1, 5, 17), Some(Position(128)));
                change(it);
            })
        };
        assert_eq!(upgraded(|_| {}), Some(4));
        assert_eq!(upgraded(|it| it.facts.upgraded_at = Some(Position(64))), None);
        assert_eq!(upgraded(|it| it.facts.database = database(2, 1, 5, 15)), None);
        assert_eq!(upgraded(|it| it.evidence.is_record_current = false), None);
        assert_eq!(upgraded(|it| it.evidence.is_known_address = false), None);
        assert_eq!(upgraded(|it| it.facts.upgraded_at = None), None);
        assert_eq!(upgraded(|it| it.facts.database = database(2, 1, 6, 17)), None);
    }
}
