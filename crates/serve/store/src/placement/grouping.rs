//! Makes groups of the buckets that share readers. No I/O happens here.
//!
//! It is greedy streaming graph partitioning (Stanton and Kliot, KDD 2012): each reader joins the group that holds most of
//! its buckets, and brings the others along. That takes one pass, and memory for the buckets but none for who reads them.
//! A lookup that another leads to waits for a later pass, and then brings its buckets to its own readers' group.

use std::num::NonZero;

use foldhash::{HashMap, HashSet};

use super::directory::Directory;
use super::homes::tally;
use super::table::{Entries, LOW_BITS};
use crate::key::{Affinity, Group, LANES};

/// A group should fit one block, with room to grow until the next regrouping.
const GROUP_BYTES: u64 = 192 << 10;
/// A bucket with more readers says little of which belong together, and stays in the caches by itself.
pub(super) const MOST_READERS: u64 = 64;

const READER_BITS: u32 = 8;
const SIZE_UNIT: u64 = 16;
/// The size of an affinity that is too large to move.
const PINNED: u64 = (1 << (LOW_BITS - READER_BITS)) - 1;

/// `affinity | size | readers`, of all the buckets that share an affinity. Both counts saturate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node(u64);

impl Node {
    fn new(affinity: Affinity, size: u64, readers: u64) -> Self {
        Self(affinity.0 << LOW_BITS | size.min(PINNED) << READER_BITS | readers.min((1 << READER_BITS) - 1))
    }

    fn affinity(self) -> Affinity {
        Affinity(self.0 >> LOW_BITS)
    }

    fn size(self) -> u64 {
        self.0 >> READER_BITS & PINNED
    }

    fn readers(self) -> u64 {
        self.0 % (1 << READER_BITS)
    }

    fn can_be_grouped(self) -> bool {
        self.size() < PINNED && self.readers() <= MOST_READERS
    }
}

/// Counts each affinity's bytes and readers.
#[derive(Default)]
pub struct AffinityCounts {
    nodes: Vec<Node>,
    /// How many of them are distinct and in order.
    tidy: usize,
}

impl AffinityCounts {
    /// `None` for a bucket that must stay where it is.
    pub fn bucket(&mut self, affinity: Affinity, block_bytes: Option<u64>) {
        self.push(Node::new(affinity, block_bytes.map_or(PINNED, |bytes| bytes.div_ceil(SIZE_UNIT)), 0));
    }

    /// Counts one reader. Unless `is_certain`, it may name no bucket, and counts only if there is one with rows.
    pub fn reader_of(&mut self, affinity: Affinity, is_certain: bool) {
        self.push(Node::new(affinity, is_certain.into(), 1));
    }

    /// How many affinities it has counted, at least.
    pub fn distinct(&self) -> usize {
        self.tidy
    }

    /// As of the last [`AffinityCounts::tidy_up`].
    pub fn has(&self, affinity: Affinity) -> bool {
        self.nodes[..self.tidy].binary_search_by_key(&affinity, |node| node.affinity()).is_ok()
    }

    fn push(&mut self, node: Node) {
        self.nodes.push(node);
        if self.nodes.len() > self.tidy + self.tidy / 2 + (1 << 12) {
            self.tidy_up();
        }
    }

    pub fn tidy_up(&mut self) {
        self.nodes.sort_unstable();
        self.nodes.dedup_by(|next, kept| {
            let is_same = next.affinity() == kept.affinity();
            if is_same {
                *kept =
                    Node::new(kept.affinity(), kept.size() + next.size(), kept.readers() + next.readers());
            }
            is_same
        });
        self.tidy = self.nodes.len();
    }
}

pub struct Grouping {
    nodes: Vec<Node>,
    directory: Directory,
    groups: Vec<Option<NonZero<u32>>>,
    /// By node, as the last table had them. Groups keep their numbers where they can, so that their buckets stay where they are.
    previous: Vec<Option<NonZero<u32>>>,
    previous_groups: HashSet<Group>,
    open: HashMap<Group, OpenGroup>,
    last_new: u32,
    pass: Pass,
    /// By node: whether it is a reader that this pass or an earlier one has put off.
    is_waiting: Vec<bool>,
}

/// Which readers are placed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// Those that no lookup leads to.
    Outer,
    /// Those that have been given a group.
    Inner,
    Rest,
}

#[derive(Default)]
struct OpenGroup {
    bytes: u64,
    /// Takes what does not fit.
    overflow: Option<Group>,
}

impl Grouping {
    pub fn new(mut census: AffinityCounts, table: Entries) -> Self {
        census.tidy_up();
        let mut nodes = census.nodes;
        nodes.retain(|node| node.size() > 0);
        nodes.shrink_to_fit();
        let (mut previous, mut previous_groups, mut at) = (vec![None; nodes.len()], HashSet::default(), 0);
        for (affinity, group) in table {
            previous_groups.insert(group);
            at += nodes[at..].iter().take_while(|node| node.affinity() < affinity).count();
            if nodes.get(at).is_some_and(|node| node.affinity() == affinity) {
                previous[at] = NonZero::new(group.0);
            }
        }
        let (groups, open) = (vec![None; nodes.len()], HashMap::default());
        let (pass, is_waiting) = (Pass::Outer, vec![false; nodes.len()]);
        let directory = Directory::of(nodes.iter().map(|node| node.affinity()));
        Self {
            nodes,
            directory,
            groups,
            previous,
            previous_groups,
            open,
            last_new: LANES as u32 - 1,
            pass,
            is_waiting,
        }
    }

    /// Returns whether all readers have to be given again.
    pub fn begin_next_pass(&mut self) -> bool {
        let waiting = || (0..self.nodes.len()).filter(|at| self.is_waiting[*at]);
        let is_over = self.pass == Pass::Rest || waiting().next().is_none();
        let has_inner = self.pass == Pass::Outer && waiting().any(|at| self.groups[at].is_some());
        self.pass = if has_inner { Pass::Inner } else { Pass::Rest };
        !is_over
    }

    /// Whether this pass places the reader at this node.
    fn takes_turn(&mut self, at: Option<usize>) -> bool {
        let Some(at) = at else { return self.pass == Pass::Outer };
        let (is_due, can_go) = match self.pass {
            Pass::Outer => (true, self.nodes[at].readers() == 0 || !self.nodes[at].can_be_grouped()),
            Pass::Inner => (self.is_waiting[at], self.groups[at].is_some()),
            Pass::Rest => (self.is_waiting[at], true),
        };
        self.is_waiting[at] = is_due && !can_go;
        is_due && can_go
    }

    /// Places a reader's lookups, and the buckets that they grant.
    pub fn reader(&mut self, reader: Affinity, granted: &[Affinity]) {
        let index_of = |affinity: &Affinity| {
            self.directory.candidates(*affinity).find(|at| self.nodes[*at].affinity() == *affinity)
        };
        let all = [reader].into_iter().chain(granted.iter().copied());
        let members: Vec<_> =
            all.filter_map(|each| index_of(&each)).filter(|at| self.nodes[*at].can_be_grouped()).collect();
        let own = index_of(&reader);
        if members.len() < 2 || !self.takes_turn(own) {
            return;
        }
        let joined = most_common(members.iter().filter_map(|at| self.group_of(*at)));
        let joined = joined.filter(|(_, votes)| 4 * votes >= members.len()).map(|(group, _)| group);
        let mut group = joined.or_else(|| self.group_of(own?)).or_else(|| self.rejoined(&members));
        for (nth, &at) in members.iter().enumerate() {
            if self.groups[at].is_none() {
                let Some(chosen) = self.with_room(group, self.nodes[at].size() * SIZE_UNIT, &members[nth..])
                else {
                    return;
                };
                (group, self.groups[at]) = (Some(chosen), NonZero::new(chosen.0));
            }
        }
    }

    /// The open group that held most of these before. An adoption may have put them there, beside others that the lookups
    /// do not connect them with.
    fn rejoined(&self, members: &[usize]) -> Option<Group> {
        let (group, votes) = most_common(members.iter().filter_map(|at| self.previous_group_of(*at)))?;
        (2 * votes > members.len() && self.open.contains_key(&group)).then_some(group)
    }

    fn group_of(&self, at: usize) -> Option<Group> {
        self.groups[at].map(|number| Group(number.get()))
    }

    fn previous_group_of(&self, at: usize) -> Option<Group> {
        self.previous[at].map(|number| Group(number.get()))
    }

    /// Books `bytes` in the group, or in one that takes its overflow. A new one is opened for the `members` to come.
    fn with_room(&mut self, mut group: Option<Group>, bytes: u64, members: &[usize]) -> Option<Group> {
        let mut full = None;
        while let Some(number) = group {
            let open = self.open.get_mut(&number).expect("a member's group is open");
            if open.bytes + bytes <= GROUP_BYTES {
                open.bytes += bytes;
                return group;
            }
            (full, group) = (group, open.overflow);
        }
        let unplaced = members.iter().filter(|at| self.groups[**at].is_none());
        let earlier = unplaced
            .filter_map(|at| self.previous_group_of(*at))
            .filter(|group| !self.open.contains_key(group));
        let opened = most_common(earlier).map(|(group, _)| group).or_else(|| self.new_number())?;
        self.open.insert(opened, OpenGroup { bytes, overflow: None });
        if let Some(full) = full {
            self.open.entry(full).or_default().overflow = Some(opened);
        }
        Some(opened)
    }

    fn new_number(&mut self) -> Option<Group> {
        self.last_new = (self.last_new + 1..Group::COUNT)
            .find(|number| !self.previous_groups.contains(&Group(*number)))?;
        Some(Group(self.last_new))
    }

    /// In order of affinity.
    pub fn finish(&self) -> impl Iterator<Item = (Affinity, Group)> {
        (0..self.nodes.len()).filter_map(|at| {
            // What no lookup has placed stays where sessions put it, unless it has too many readers.
            let stays = self.nodes[at].size() == PINNED || self.nodes[at].can_be_grouped();
            let group = self.group_of(at).or_else(|| self.previous_group_of(at).filter(|_| stays));
            Some((self.nodes[at].affinity(), group?))
        })
    }
}

/// With its count.
fn most_common(groups: impl Iterator<Item = Group>) -> Option<(Group, usize)> {
    tally(groups).first().copied()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::key::Seed;

    fn affinity(kind: &str, number: u64) -> Affinity {
        Seed(1).affinity_of_values(&format!("{kind}{number}"))
    }

    /// Ten technicians to a crew. Each reads the one region, and three fifths of the crew's orders.
    fn granted(technician: u64, orders: u64) -> Vec<Affinity> {
        let own = (0..orders).filter(|order| affinity("seat", technician * orders + order).0 % 5 < 3);
        let own = own.map(|order| affinity("order", technician / 10 * orders + order));
        own.chain([affinity("region", 0)]).collect()
    }

    /// How many groups each technician reads, and whether the region is in one.
    fn groups_read(orders: u64) -> (BTreeSet<usize>, bool) {
        let (mut census, mut technicians) = (AffinityCounts::default(), Vec::from_iter(0..200));
        technicians.sort_by_key(|technician| affinity("user", *technician));
        for &technician in &technicians {
            census.bucket(affinity("user", technician), Some(1000));
            granted(technician, orders).into_iter().for_each(|each| census.reader_of(each, true));
        }
        (0..20 * orders).for_each(|order| census.bucket(affinity("order", order), Some(700)));
        let mut grouping = Grouping::new(census, &mut std::iter::empty());
        technicians.iter().for_each(|each| grouping.reader(affinity("user", *each), &granted(*each, orders)));
        let table: BTreeMap<_, _> = grouping.finish().collect();
        let read = |technician| {
            let all = granted(technician, orders).into_iter().chain([affinity("user", technician)]);
            all.filter(|each| *each != affinity("region", 0))
                .map(|each| table[&each])
                .collect::<BTreeSet<_>>()
                .len()
        };
        (technicians.into_iter().map(read).collect(), table.contains_key(&affinity("region", 0)))
    }

    #[test]
    fn a_crew_becomes_one_group_and_its_region_joins_none() {
        assert_eq!(groups_read(66), ([1].into(), false));
    }

    #[test]
    fn a_crew_that_is_too_large_for_one_group_fills_a_few() {
        assert!(groups_read(600).0.is_subset(&[2, 3].into()));
    }
}
