//! Decides which buckets join or change groups, from recent [`Readings`]. No I/O happens here.
//!
//! Each reading has a *home*: the group that holds most of its buckets, or a new one. A bucket with no group goes to the
//! home of most of its readers. One that has a group leaves it only if two readings agree, and more than keep it there,
//! so that a reader who takes a bucket from each of many groups breaks up none.

use foldhash::HashMap;

use super::grouping::MOST_READERS;
use super::readings::Readings;
use super::table::Entries;
use crate::key::{Affinity, Group, LANES};

/// Sizes are not known here. At Fieldline's, this many affinities fill a block.
const MOST_MEMBERS: usize = 256;

#[derive(Default)]
struct Bucket {
    group: Option<Group>,
    /// The home of the first reading that would move it. Later readings of the same buckets find that home by it.
    claimed: Option<Group>,
    readers: u32,
}

#[derive(Default)]
struct Home {
    members: usize,
    /// Counted only for a new group.
    readings: Option<u32>,
}

#[derive(Default)]
struct Homes {
    buckets: HashMap<Affinity, Bucket>,
    homes: HashMap<Group, Home>,
    last_new: u32,
    votes: Vec<(Affinity, Group)>,
}

/// The affinities that are to have another group, in order.
pub fn choose(readings: &Readings, table: Entries) -> Vec<(Affinity, Group)> {
    let mut homes = Homes { last_new: LANES as u32 - 1, ..Homes::default() };
    // A tablet that comes again is no second witness.
    let mut sessions: Vec<_> = readings.sessions.iter().collect();
    sessions.sort_unstable();
    sessions.dedup();
    for &affinity in sessions.iter().copied().chain(readings.grants.iter()).flatten() {
        homes.buckets.entry(affinity).or_default().readers += 1;
    }
    for (affinity, group) in table {
        homes.homes.entry(group).or_default().members += 1;
        if let Some(bucket) = homes.buckets.get_mut(&affinity) {
            bucket.group = Some(group);
        }
    }
    readings.grants.iter().for_each(|grants| homes.vote(grants, Some(grants[0])));
    sessions.into_iter().for_each(|session| homes.vote(session, None));
    homes.count_votes()
}

impl Homes {
    /// `reader` is given for new grants. They are not all that it reads, so they move no bucket that has a group.
    fn vote(&mut self, members: &[Affinity], reader: Option<Affinity>) {
        let is_rare = |member: &Affinity| u64::from(self.buckets[member].readers) <= MOST_READERS;
        let members: Vec<_> = members.iter().copied().filter(is_rare).collect();
        if members.len() < 2 {
            return;
        }
        let place = |member: &Affinity| self.buckets[member].claimed.or(self.buckets[member].group);
        let places = tally(members.iter().filter_map(place));
        let best = places.first().filter(|(_, count)| 4 * count >= members.len()).map(|(group, _)| *group);
        let settled = reader.as_ref().and_then(place).or(best);
        let shared =
            places.iter().filter(|(_, count)| settled.is_some() && *count > 1).map(|(group, _)| *group);
        let has_room = |group: &Group| self.homes[group].members < MOST_MEMBERS;
        let Some(home) = settled.into_iter().chain(shared).find(has_room).or_else(|| self.open()) else {
            return;
        };

        let state = self.homes.get_mut(&home).expect("a home has an entry");
        state.readings = state.readings.map(|readings| readings + 1);
        let held = tally(members.iter().filter_map(|member| self.buckets[member].group));
        let repays_a_read =
            |group| held.iter().any(|(other, count)| *other == group && 5 * count >= members.len());
        for member in &members {
            let bucket = self.buckets.get_mut(member).expect("it was counted");
            let wanted = match bucket.group {
                Some(_) if reader.is_some() => continue,
                Some(group) if repays_a_read(group) => group,
                _ => home,
            };
            if bucket.claimed.is_none()
                && (bucket.group.is_none() || wanted == home && state.readings.is_some())
            {
                bucket.claimed = Some(home);
                state.members += 1;
            }
            self.votes.push((*member, wanted));
        }
    }

    fn open(&mut self) -> Option<Group> {
        let is_free = |number: &u32| !self.homes.contains_key(&Group(*number));
        self.last_new = (self.last_new + 1..Group::COUNT).find(is_free)?;
        self.homes.insert(Group(self.last_new), Home { members: 0, readings: Some(0) });
        Some(Group(self.last_new))
    }

    fn count_votes(mut self) -> Vec<(Affinity, Group)> {
        self.votes.sort_unstable();
        let decide = |votes: &[(Affinity, Group)]| {
            let (affinity, votes) = (votes[0].0, tally(votes.iter().map(|(_, group)| *group)));
            let (bucket, (group, count)) = (&self.buckets[&affinity], votes[0]);
            let home = self.homes.get_mut(&group).expect("a home has an entry");
            let to_stay =
                votes.iter().find(|(other, _)| Some(*other) == bucket.group).map_or(0, |(_, count)| *count);
            let is_agreed = count > to_stay && (count > 1 || home.readings > Some(1));
            let is_booked = bucket.claimed == Some(group);
            let moves = bucket.group.is_none() || is_agreed && (is_booked || home.members < MOST_MEMBERS);
            home.members += usize::from(moves && !is_booked);
            moves.then_some((affinity, group))
        };
        self.votes.chunk_by(|a, b| a.0 == b.0).filter_map(decide).collect()
    }
}

/// Each group with how often it comes, the most common first.
pub(super) fn tally(groups: impl Iterator<Item = Group>) -> Vec<(Group, usize)> {
    let mut groups: Vec<_> = groups.collect();
    groups.sort_unstable();
    let mut counts: Vec<_> = groups.chunk_by(Group::eq).map(|same| (same[0], same.len())).collect();
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    counts
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::super::readings::SessionReading;
    use super::*;
    use crate::key::{Key, Seed};

    type Groups = BTreeMap<Affinity, Group>;

    fn affinity(number: u32) -> Affinity {
        Seed(1).affinity_of_values(&number.to_string())
    }

    /// Applies what the readings decide, and returns how many buckets that moved.
    fn adopt(groups: &mut Groups, readings: &Readings) -> usize {
        let chosen = choose(readings, &mut groups.clone().into_iter());
        groups.extend(chosen.iter().copied());
        chosen.len()
    }

    fn sessions(all: impl IntoIterator<Item = Vec<u32>>) -> Readings {
        let mut readings = Readings::default();
        for session in all {
            let keys: Vec<_> =
                session.into_iter().map(|number| Key::new(Group(0), affinity(number))).collect();
            readings.add_session(&SessionReading::of(&keys));
        }
        readings
    }

    /// Two users to a depot. Each reads 40 of its 50 vans.
    fn vans(user: u32) -> Vec<u32> {
        (0..40).map(|nth| user / 2 * 50 + user % 2 * 10 + nth).collect()
    }

    fn places(groups: &Groups, buckets: Vec<u32>) -> usize {
        buckets.into_iter().map(|number| groups[&affinity(number)]).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn a_depot_becomes_one_group_whether_its_users_come_together_or_days_apart() {
        for batches in [1, 2, 7] {
            let mut groups = Groups::new();
            (0..batches).for_each(|first| {
                _ = adopt(&mut groups, &sessions((first..200).step_by(batches as usize).map(vans)))
            });
            assert!((0..200).all(|user| places(&groups, vans(user)) == 1));
            assert_eq!(places(&groups, (0..5000).collect()), 100);
            assert_eq!(adopt(&mut groups, &sessions((0..200).map(vans))), 0);
        }
    }

    #[test]
    fn buckets_that_everyone_reads_join_no_group() {
        let mut groups = Groups::new();
        adopt(&mut groups, &sessions((0..200).map(|user| [vans(user), (9000..9030).collect()].concat())));
        assert_eq!((groups.len(), places(&groups, (0..5000).collect())), (5000, 100));
    }

    #[test]
    fn a_reader_of_one_van_in_each_depot_breaks_up_none_however_often_it_comes() {
        let mut groups = Groups::new();
        adopt(&mut groups, &sessions((0..200).map(vans)));
        let manager = || (0..100).map(|depot| depot * 50).collect::<Vec<_>>();
        assert_eq!(adopt(&mut groups, &sessions([manager(), manager(), manager()])), 0);
    }

    #[test]
    fn vans_follow_when_the_depots_are_dealt_anew() {
        let (mut groups, dealt) =
            (Groups::new(), |user| vans(user).iter().map(|van| van * 51 % 5000).collect());
        adopt(&mut groups, &sessions((0..200).map(vans)));
        assert!(places(&groups, dealt(0)) > 30);
        adopt(&mut groups, &sessions((0..200).map(dealt)));
        assert!((0..200).all(|user| places(&groups, dealt(user)) == 1));
    }

    #[test]
    fn a_new_bucket_joins_its_readers_group_and_a_new_reader_its_buckets() {
        let (mut groups, mut readings) = (Groups::new(), Readings::default());
        adopt(&mut groups, &sessions((0..4).map(vans)));
        readings.add_grants(affinity(0), (7000..7020).chain([99]).map(affinity));
        readings.add_grants(affinity(8000), (50..60).map(affinity));
        assert_eq!(adopt(&mut groups, &readings), 21);
        assert_eq!(
            (places(&groups, (7000..7020).chain([0]).collect()), places(&groups, vec![8000, 50, 99])),
            (1, 1)
        );
    }
}
