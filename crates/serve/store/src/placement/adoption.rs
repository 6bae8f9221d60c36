//! Amends the table between regroupings, from what has lately been read or granted together. It reads only the buckets that
//! are to move, a lane at a step.

use super::readings::{Readings, count_places};
use super::regrouping::MOST_MOVED_BYTES;
use super::{Table, homes};
use crate::compaction::Parts;
use crate::disk::files::Urgency;
use crate::disk::record::BucketRecord;
use crate::disk::scan::Scan;
use crate::error::Result;
use crate::key::{Affinity, Group, Key};
use crate::version::Version;

/// The table may have this many affinities more than twice the store's records.
const SPARE_AFFINITIES: u64 = 1 << 16;

/// A session in more places than this, and in one for every four buckets, is past its share of the disk's reads.
const MANY_PLACES: usize = 8;
/// Fewer sessions say nothing of the node's tablets.
const ENOUGH_SESSIONS: usize = 32;

pub struct Adoption {
    /// By their current keys, in order.
    unchecked: Vec<(Key, Group)>,
    accepted: Vec<(Affinity, Group)>,
    /// A bucket that has no ops yet costs a read too, unless it is in the group. But tablets may name any number.
    room_for_absent: u64,
    is_scattered: bool,
}

impl Adoption {
    pub fn begin(readings: &Readings, version: &Version) -> Result<Self> {
        let table = version.placement.current.as_deref();
        let by_key = |(affinity, group)| Ok((version.placement.key(affinity)?, group));
        let chosen = Table::read(table, |entries| homes::choose(readings, entries))?;
        let is_scattered =
            stay_scattered(readings, &chosen, version)?.unwrap_or(version.schedule.is_scattered);
        let mut unchecked = chosen.into_iter().map(by_key).collect::<Result<Vec<_>>>()?;
        unchecked.sort_unstable();
        let room_for_absent = (2 * version.record_count() + SPARE_AFFINITIES)
            .saturating_sub(table.map_or(0, Table::len) as u64);
        Ok(Self { unchecked, accepted: Vec::new(), room_for_absent, is_scattered })
    }

    /// Returns what is left to do.
    pub fn step(mut self, parts: Parts, version: &Version) -> Result<Option<Self>> {
        if let Some((last, _)) = self.unchecked.last() {
            self.check_lane(last.lane(), version)?;
            return Ok(Some(self));
        }
        if self.is_scattered != version.schedule.is_scattered {
            parts.tree.install(|version| version.schedule.is_scattered = self.is_scattered);
        }
        if !self.accepted.is_empty() {
            self.accepted.sort_unstable();
            let table = Table::amended(parts.files, version.placement.current.as_deref(), &self.accepted)?;
            parts.tree.install(|version| version.placement.next = Some((table, Key(0))));
        }
        Ok(None)
    }

    /// Accepts the lane's buckets, but for those that are too large to move.
    fn check_lane(&mut self, lane: usize, version: &Version) -> Result<()> {
        let chosen = self.unchecked.split_off(self.unchecked.partition_point(|(key, _)| key.lane() < lane));
        let keys: Vec<_> = chosen.iter().map(|(key, _)| *key).collect();
        let mut scan = Scan::new(&version.lanes[lane].runs, keys[0], Urgency::Background)?;
        let (mut bytes, mut wanted, mut records) = (vec![0; keys.len()], &keys[..], Vec::new());
        while scan.next_among(&mut wanted, &mut records)?.is_some() {
            bytes[keys.len() - wanted.len()] += records.iter().map(BucketRecord::stored_bytes).sum::<u64>();
        }
        for ((key, group), bytes) in chosen.into_iter().zip(bytes) {
            if (1..=MOST_MOVED_BYTES).contains(&bytes) || bytes == 0 && self.room_for_absent > 0 {
                self.room_for_absent -= u64::from(bytes == 0);
                self.accepted.push((key.affinity(), group));
            }
        }
        Ok(())
    }
}

/// Whether many of the sessions would lie far apart even with the `chosen` groups. `None` if that is not clear.
fn stay_scattered(
    readings: &Readings,
    chosen: &[(Affinity, Group)],
    version: &Version,
) -> Result<Option<bool>> {
    let key = |affinity: &Affinity| match chosen.binary_search_by_key(affinity, |(other, _)| *other) {
        Ok(at) => Ok(Key::new(chosen[at].1, *affinity)),
        Err(_) => version.placement.key(*affinity),
    };
    let (mut sessions, mut scattered) = (0, 0);
    for session in readings.sessions.iter() {
        let mut keys = session.iter().map(key).collect::<Result<Vec<_>>>()?;
        keys.sort_unstable();
        sessions += 1;
        scattered += usize::from(count_places(&keys) > MANY_PLACES.max(keys.len() / 4));
    }
    Ok(match scattered {
        _ if sessions < ENOUGH_SESSIONS => None,
        _ if scattered > sessions / 8 => Some(true),
        _ => (scattered < sessions / 32).then_some(false),
    })
}
