//! Global transaction ids, and sets of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::BufMut;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// What numbers a run of transactions: the server that first committed them, and from MySQL 8.3 perhaps a tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub uuid: u128,
    pub tag: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Gtid {
    pub origin: Origin,
    pub number: u64,
}

/// It prints and parses as MySQL does. Each origin's intervals are half open, sorted, not empty, and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct GtidSet(BTreeMap<Origin, Vec<(u64, u64)>>);

impl GtidSet {
    /// Those that were first committed on this server.
    pub fn written_by(&self, uuid: &str) -> Self {
        let (mut own, uuid) = (self.clone(), u128::from_str_radix(&uuid.replace('-', ""), 16));
        own.0.retain(|origin, _| Ok(origin.uuid) == uuid);
        own
    }

    /// The ids of the servers that have committed its transactions, with the busiest first.
    pub fn servers(&self) -> Vec<String> {
        let busiest =
            self.0.iter().sorted_by_key(|(_, all)| Reverse(all.iter().map(|it| it.1 - it.0).sum::<u64>()));
        busiest.map(|(origin, _)| Origin { uuid: origin.uuid, tag: String::new() }.to_string()).collect()
    }

    pub fn contains(&self, gtid: &Gtid) -> bool {
        self.covers(&gtid.origin, gtid.number, gtid.number + 1)
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(origin, all)| all.iter().all(|&(start, end)| self.covers(origin, start, end)))
    }

    fn covers(&self, origin: &Origin, start: u64, end: u64) -> bool {
        self.0.get(origin).is_some_and(|all| {
            all.get(all.partition_point(|it| it.1 < end)).is_some_and(|found| found.0 <= start)
        })
    }

    pub fn insert(&mut self, gtid: &Gtid) {
        self.add(&gtid.origin, gtid.number, gtid.number + 1);
    }

    pub fn extend(&mut self, other: &Self) {
        for (origin, all) in &other.0 {
            all.iter().for_each(|&(start, end)| self.add(origin, start, end));
        }
    }

    pub fn add(&mut self, origin: &Origin, start: u64, end: u64) {
        let Some(all) = self.0.get_mut(origin) else {
            self.0.insert(origin.clone(), vec![(start, end)]);
            return;
        };
        let touched = all.partition_point(|it| it.1 < start)..all.partition_point(|it| it.0 <= end);
        let joined = all[touched.clone()].iter().fold((start, end), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        all.splice(touched, [joined]);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove(&mut self, gtid: &Gtid) {
        self.cut(&gtid.origin, gtid.number, gtid.number + 1);
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        for (origin, all) in &other.0 {
            all.iter().for_each(|&(start, end)| rest.cut(origin, start, end));
        }
        rest
    }

    /// The highest of each origin.
    pub fn ends(&self) -> impl Iterator<Item = Gtid> {
        self.0
            .iter()
            .filter_map(|(origin, all)| Some(Gtid { origin: origin.clone(), number: all.last()?.1 - 1 }))
    }

    fn cut(&mut self, origin: &Origin, from: u64, to: u64) {
        let Some(all) = self.0.get_mut(origin) else { return };
        let parts = |&(start, end): &(u64, u64)| [(start, end.min(from)), (start.max(to), end)];
        *all = all.iter().flat_map(parts).filter(|(start, end)| start < end).collect();
        self.0.retain(|_, all| !all.is_empty());
    }

    /// As `COM_BINLOG_DUMP_GTID` takes it. A set with no tag has the form that every server reads.
    pub fn encode(&self) -> Vec<u8> {
        let is_tagged = self.0.keys().any(|origin| !origin.tag.is_empty());
        let (mut out, count) = (Vec::new(), self.0.len() as u64);
        out.put_u64_le(if is_tagged { 1 << 56 | count << 8 | 1 } else { count });
        for (origin, all) in &self.0 {
            out.put_u128(origin.uuid);
            if is_tagged {
                // A tag has at most 32 characters, so its length takes the shortest form of a variable integer.
                out.put_u8((origin.tag.len() as u8) << 1);
                out.put_slice(origin.tag.as_bytes());
            }
            out.put_u64_le(all.len() as u64);
            for &(start, end) in all {
                out.put_u64_le(start);
                out.put_u64_le(end);
            }
        }
        out
    }
}

impl FromStr for GtidSet {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut set = Self::default();
        let mut read = |part: &str| {
            let mut words = part.split(':');
            let digits = Some(words.next()?.replace('-', "")).filter(|digits| digits.len() == 32)?;
            let mut origin = Origin { uuid: u128::from_str_radix(&digits, 16).ok()?, tag: String::new() };
            for word in words {
                if word.starts_with(|first: char| first.is_ascii_digit()) {
                    let (first, last) = word.split_once('-').unwrap_or((word, word));
                    let (start, end) = (first.parse().ok()?, last.parse::<u64>().ok()?.checked_add(1)?);
                    (start < end).then(|| set.add(&origin, start, end))?;
                } else {
                    origin.tag = (1..=32).contains(&word.len()).then(|| word.to_ascii_lowercase())?;
                }
            }
            Some(())
        };
        let is_valid = text.split(',').map(str::trim).all(|part| part.is_empty() || read(part).is_some());
        is_valid.then_some(set).ok_or_else(|| Error::protocol(format!("{text:?} is not a set of GTIDs")))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hex = format!("{:032x}", self.uuid);
        write!(f, "{}-{}-{}-{}-{}", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])?;
        if self.tag.is_empty() { Ok(()) } else { write!(f, ":{}", self.tag) }
    }
}

impl fmt::Display for Gtid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.origin, self.number)
    }
}

impl fmt::Display for GtidSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (origin, all)) in self.0.iter().enumerate() {
            write!(f, "{}{origin}", if index == 0 { "" } else { "," })?;
            for &(start, end) in all {
                if start + 1 == end { write!(f, ":{start}") } else { write!(f, ":{start}-{}", end - 1) }?;
            }
        }
        Ok(())
    }
}

impl From<GtidSet> for String {
    fn from(set: GtidSet) -> Self {
        set.to_string()
    }
}

impl TryFrom<String> for GtidSet {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Gtid> for String {
    fn from(gtid: Gtid) -> Self {
        gtid.to_string()
    }
}

impl TryFrom<String> for Gtid {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let (origin, all) =
            text.parse::<GtidSet>()?.0.pop_first().ok_or_else(|| Error::protocol("an empty GTID"))?;
        Ok(Self { origin, number: all[0].0 })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const A: &str = "3e11fa47-71ca-11e1-9e33-c80aa9429562";
    const B: &str = "00000000-0000-0000-0000-0000000000ff";

    #[test]
    fn a_set_keeps_its_gaps_tags_and_servers() {
        let set: GtidSet = format!("{A}:1-5:11:6:night_job:2-3,\n{B}:7").parse().unwrap();
        assert_eq!(set.to_string(), format!("{B}:7,{A}:1-6:11,{A}:night_job:2-3"));
        let has = |text: String| set.contains(&text.try_into().unwrap());
        assert!(has(format!("{A}:6")) && has(format!("{A}:night_job:3")) && has(format!("{B}:7")));
        assert!(!has(format!("{A}:7")) && !has(format!("{A}:night_job:1")) && !has(format!("{B}:1")));
        for bad in ["0-1-100", "x", &format!("{A}:5-4"), &format!("{A}:1-")] {
            assert!(bad.parse::<GtidSet>().is_err(), "{bad}");
        }
    }

    proptest! {
        #[test]
        fn intervals_behave_as_a_plain_set(steps in prop::collection::vec((any::<bool>(), 0..2u128, 1..20u64), 0..60)) {
            let (mut set, mut plain) = (GtidSet::default(), BTreeSet::new());
            let gtid = |uuid, number| Gtid { origin: Origin { uuid, tag: String::new() }, number };
            for (is_insert, uuid, number) in steps {
                let (before, plain_before) = (set.clone(), plain.clone());
                if is_insert {
                    set.insert(&gtid(uuid, number));
                    plain.insert((uuid, number));
                } else {
                    set.remove(&gtid(uuid, number));
                    plain.remove(&(uuid, number));
                }
                prop_assert_eq!(set.includes(&before), plain.is_superset(&plain_before));
                prop_assert_eq!(before.includes(&set), plain_before.is_superset(&plain));
                prop_assert!((0..21).all(|n| set.contains(&gtid(uuid, n)) == plain.contains(&(uuid, n))));
                prop_assert_eq!(&set.to_string().parse::<GtidSet>().unwrap(), &set);
            }
        }
    }
}
