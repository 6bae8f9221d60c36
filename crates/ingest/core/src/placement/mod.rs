//! Places the outputs that depend on more than their row: on a join, on a [group](crate::groups), or on the time.
//!
//! Such an output is first a [`Draft`]. Its row keeps its drafts in the row index, so that it can be placed again with no
//! change in the source, and with no need to know the table's columns. The row's [`Marks`] say where else the index knows of it,
//! so that it is found when that is due.

mod drafts;
mod links;

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeSet;

use bucketsync_model::{BucketPattern, Period};
use bucketsync_row_index::{Key, Value};
use bucketsync_rules::{
    Hop, MAX_CLASS_BYTES, MAX_CLASS_ROWS, MAX_PARAMETER_BYTES, Role, UNKNOWN_KEY, UNKNOWN_ROW,
};

pub use self::drafts::{Draft, Sides};
pub use self::links::{Link, Links, unfinished_rows};
use crate::IndexError;
use crate::index::marks::{Mark, Marks};
use crate::index::record::DefinitionId;
use crate::index::tenancy::Tenancy;
use crate::rows::outputs::{Outputs, Target};
use crate::rows::room::{Room, TOO_LARGE};
use crate::rows::rules::Rules;
use crate::table::Readers;

/// A user's first grants each give the bucket of what is shared, which all who share it read. Later ones copy its rows into the
/// user's own bucket. A stock client is as quick with this many buckets as with one.
const DIRECT_GRANTS: u64 = 64;
/// Past any of these, what is shared is worth a bucket to everyone: users with a copy, rows, and bytes of one row's copies.
const MAX_SHARES: usize = 250;
const MAX_SHARED_ROWS: u64 = 100;
const MAX_SHARED_BYTES: usize = 4 << 20;
/// What a byte of a copy's names counts for among those, since a row has less room for names.
const NAME_WEIGHT: usize = 4;
/// Under one key, which should have one.
pub const MAX_PARENTS: usize = 1000;
/// That one row reads. Its record names each, in 17 bytes, and has to fit an entry.
const MAX_LINKS: usize = 250_000;

const TOO_MANY_LINKS: &str = "its joins lead through over 250,000 different keys";
const TOO_MANY_PARENTS: &str = "over 1,000 different rows have the key by which children find it";
const TOO_LONG: &str = "its bucket's parameters are over 8 KiB";

type Result<T = ()> = std::result::Result<T, IndexError>;

/// Works out where one row's drafts go. It only reads.
pub struct Placer<'a> {
    pub rules: &'a Rules,
    pub read: &'a dyn Fn(Key) -> Result<Value>,
    /// Of this source's links.
    pub seed: u64,
    pub subkey_seed: u64,
    pub clock: i64,
    pub table: &'a str,
    pub row: Key,
    pub tenancy: Option<Tenancy>,
    /// As they were after the row was last placed.
    pub marks: &'a Marks,
    /// Whether it may find a share too costly to copy. One that 0.4.0 left open may be so by now.
    pub may_close: bool,
    /// Of each draft, once a counterpart has to be searched for.
    pub sides: OnceCell<Vec<Sides>>,
}

#[derive(Default)]
pub struct Placement {
    pub outputs: Outputs,
    /// Sorted.
    pub marks: Vec<Mark>,
    /// The links that were read.
    pub links: Links,
    /// The row's result in each link that it is a member of, by key.
    pub results: Vec<(Key, String)>,
    /// The shares that this row has made too costly to copy.
    pub closes: Vec<(DefinitionId, Key)>,
    /// What shares have had copied so far, for the other configs and for the active one.
    shared_bytes: [usize; 2],
    /// Why some outputs are left out, and of which definitions.
    pub failures: Vec<(&'static str, DefinitionId)>,
    /// The buckets in which the row is a [gap](crate::groups::gaps).
    pub gaps: Readers,
}

/// A draft in one of its buckets.
struct Placed<'a> {
    draft: &'a Draft<'a>,
    parameters: String,
    data: Cow<'a, str>,
    target: &'a Target,
}

impl Placed<'_> {
    fn place(&self) -> (DefinitionId, &str, Option<&str>, &str) {
        self.draft.place(&self.parameters)
    }
}

impl Placer<'_> {
    /// The drafts must be sorted.
    pub fn place(&self, drafts: &[Draft], mut room: Room) -> Result<Placement> {
        let (mut placement, mut placed) = (Placement::default(), Vec::<Placed>::new());
        let mut last_in = foldhash::HashMap::default();
        for draft in drafts.iter().filter(|it| it.period.contains(self.clock)) {
            let Some(target) = self.rules.target(draft.definition) else { continue };
            if draft.is_sign(self.rules.joins()) {
                self.place_gap(draft, &mut placement)?;
                continue;
            }
            let is_full = placement.failures.last() == Some(&(TOO_LARGE, draft.definition))
                && draft.object_type != Some("");
            if !self.is_filed(draft, drafts, &mut placement)? || is_full {
                continue;
            }
            let (config, hops) = (
                usize::from(target.is_active),
                &self.rules.joins().query(draft.definition, draft.query).hops,
            );
            let is_shared = hops.iter().any(|(definition, _)| self.is_share(*definition));
            for parameters in self.follow(draft, placement.shared_bytes[config], &mut placement)? {
                // The drafts of an array's elements may lead to one bucket.
                if drafts.len() > 1 && !hops.is_empty() {
                    let earlier = last_in.insert((draft.definition, draft.query, parameters.clone()), draft);
                    if earlier.is_some_and(|it| it.has_same_row(draft)) {
                        continue;
                    }
                }
                let (parameters, data) = match hops.last().filter(|(_, hop)| hop.ends_listing()) {
                    None => (parameters, Cow::Borrowed(draft.data)),
                    Some((_, hop)) => {
                        let Some((key, result)) = hop.list(&parameters, draft.data) else { continue };
                        (key, Cow::Owned(result))
                    }
                };
                if is_shared {
                    placement.shared_bytes[config] += cost_of_copy(draft, &parameters);
                }
                let names = [&target.prefix, &parameters, draft.object_type(self.table), draft.object_id];
                // A denial must not miss a row of its lookup.
                if parameters.len() > MAX_PARAMETER_BYTES {
                    placement.failures.push((TOO_LONG, draft.definition));
                } else if room.take(names, &data) || draft.object_type == Some("") {
                    placed.push(Placed { draft, parameters, data, target });
                } else {
                    placement.failures.push((TOO_LARGE, draft.definition));
                    break;
                }
            }
        }
        let edges = drafts.iter().flat_map(|it| [it.period.from, it.period.until]);
        let due = edges.filter(|&edge| self.clock < edge && edge < Period::ALWAYS.until).min();
        placement.marks.extend(due.map(Mark::Due));
        placement.marks.sort_unstable();
        placement.marks.dedup();
        placement.results.sort_by_key(|(key, _)| *key);

        // As rules do it: of equal outputs the last query's is kept, and unequal ones in one place are numbered.
        let order = |draft: &Draft| self.rules.joins().query(draft.definition, draft.query).order;
        placed
            .sort_by(|a, b| (a.place(), &a.data, order(b.draft)).cmp(&(b.place(), &b.data, order(a.draft))));
        placed.dedup_by(|a, b| (a.place(), &a.data) == (b.place(), &b.data));
        for same in placed.chunk_by(|a, b| a.place() == b.place()) {
            for (Placed { draft, parameters, data, target }, discriminator) in same.iter().zip(0..) {
                let output =
                    bucketsync_rules::Output { data, ..draft.output(self.table, parameters, discriminator) };
                let subkey = target.subkey((self.row, self.tenancy), draft.hides_key, self.subkey_seed);
                placement.outputs.push(subkey, self.table, target, output);
            }
        }
        Ok(placement)
    }

    fn place_gap(&self, draft: &Draft, placement: &mut Placement) -> Result {
        let buckets = match draft.parameters {
            UNKNOWN_KEY => vec![BucketPattern::ALL],
            _ => self.follow(draft, 0, placement)?.iter().map(|it| BucketPattern::only(it)).collect(),
        };
        placement.gaps.extend(buckets.into_iter().map(|it| (draft.definition, it)));
        Ok(())
    }

    /// The parameters of each bucket that the draft's joins lead to.
    fn follow(&self, draft: &Draft, shared_bytes: usize, placement: &mut Placement) -> Result<Vec<String>> {
        let mut reached = vec![draft.parameters.to_owned()];
        for (definition, hop) in &self.rules.joins().query(draft.definition, draft.query).hops {
            if hop.is_anti_join() {
                reached = self.classify(draft, (*definition, hop), &reached, placement)?;
                continue;
            }
            let is_share = self.is_share(*definition);
            let (mut next, mut room, mut bytes) = (BTreeSet::new(), Room::default(), shared_bytes);
            for parameters in &reached {
                let key = Key::link(self.seed, *definition, &hop.key(parameters));
                if !placement.links.has_room(key, MAX_LINKS) {
                    placement.failures.push((TOO_MANY_LINKS, draft.definition));
                    return Ok(Vec::new());
                }
                placement.marks.push(Mark::Reads(key));
                let link = self.link(key, &mut placement.links)?;
                let readers = link.count + u64::from(!self.marks.has(Mark::Reads(key)));
                let cost = || link.results.iter().map(|(it, _)| cost_of_copy(draft, it)).sum::<usize>();
                if link.is_closed || link.results.is_empty() {
                    continue;
                }
                if is_share
                    && self.may_close
                    && (readers > MAX_SHARED_ROWS || bytes + cost() > MAX_SHARED_BYTES)
                {
                    placement.closes.push((*definition, key));
                    continue;
                }
                for found in link.results.iter().flat_map(|(result, _)| hop.apply(parameters, result)) {
                    if next.contains(&found) {
                        continue;
                    }
                    if !room.take([&found], "") {
                        placement.failures.push((TOO_LARGE, draft.definition));
                        return Ok(Vec::new());
                    }
                    bytes += cost_of_copy(draft, &found);
                    next.insert(found);
                }
            }
            reached = Vec::from_iter(next);
        }
        Ok(reached)
    }

    /// Takes each of these parameters through an anti-join.
    fn classify(
        &self,
        draft: &Draft,
        (link, hop): (DefinitionId, &Hop),
        from: &[String],
        placement: &mut Placement,
    ) -> Result<Vec<String>> {
        let (mut next, mut has_room) = (BTreeSet::new(), true);
        for parameters in from {
            next.extend(hop.classify(parameters, |key| -> Result<_> {
                let key = Key::link(self.seed, link, key);
                has_room &= placement.links.has_room(key, MAX_LINKS);
                if !has_room {
                    return Ok(Vec::new());
                }
                placement.marks.push(Mark::Reads(key));
                Ok(self.link(key, &mut placement.links)?.distinct_results())
            })?);
        }
        if !has_room {
            placement.failures.push((TOO_MANY_LINKS, draft.definition));
            next.clear();
        }
        Ok(Vec::from_iter(next))
    }

    /// What a denial's row adds to its link. If it does not fit, the rows that it names are judged by an ordinary lookup.
    fn denial_result<'d>(&self, draft: &Draft<'d>, links: &mut Links) -> Result<&'d str> {
        let fits = draft.data.len() <= MAX_CLASS_BYTES
            && (self.marks.has(self.membership(draft))
                || !self.marks.has(self.membership(&Draft { data: UNKNOWN_ROW, ..*draft }))
                    && self.link(self.key_of(draft), links)?.has_room(draft.data, MAX_CLASS_ROWS));
        Ok(if fits { draft.data } else { UNKNOWN_ROW })
    }

    fn is_share(&self, link: DefinitionId) -> bool {
        matches!(self.rules.joins().role(link), Some(Role::Share { .. }))
    }

    /// Whether the draft goes into its definition. If that is a link, it becomes a member.
    fn is_filed(&self, draft: &Draft, drafts: &[Draft], placement: &mut Placement) -> Result<bool> {
        let mut member = *draft;
        let is_member = match self.rules.joins().role(draft.definition) {
            None => return Ok(true),
            Some(Role::Denial) => {
                member.data = self.denial_result(draft, &mut placement.links)?;
                true
            }
            Some(Role::Direct { share, .. }) => {
                let share = self.counterpart(draft, share, drafts);
                let direct = share.and_then(|it| self.direct_of(it, drafts));
                let is_direct = !self.is_copied(share, direct, drafts, placement)?;
                placement
                    .marks
                    .extend(direct.filter(|_| is_direct).map(|it| Mark::Counted(self.counter(it, drafts))));
                return Ok(is_direct);
            }
            Some(Role::Share { .. }) => {
                // A share may have more drafts than its reverse, and so be the only one of the two that has too many.
                let direct = self
                    .direct_of(draft, drafts)
                    .filter(|it| self.counterpart(it, draft.definition, drafts).is_some());
                let is_copied = self.is_copied(Some(draft), direct, drafts, placement)?;
                placement.marks.extend(is_copied.then(|| Mark::Copied(self.key_of(draft))));
                is_copied
            }
            Some(Role::Parent) => {
                let link = self.link(self.key_of(draft), &mut placement.links)?;
                let is_full = !link.has_room(draft.data, MAX_PARENTS);
                let failure = if draft.data.len() > MAX_PARAMETER_BYTES {
                    Some(TOO_LONG)
                } else {
                    is_full.then_some(TOO_MANY_PARENTS)
                };
                placement.failures.extend(failure.map(|why| (why, draft.definition)));
                failure.is_none()
            }
        };
        if is_member {
            placement.marks.push(self.membership(&member));
            placement.results.push((self.key_of(draft), member.data.to_owned()));
        }
        Ok(is_member)
    }

    /// The same grant, as this definition has it the other way round. An array gives a row many. None if they are too many to copy.
    fn counterpart<'d>(
        &self,
        draft: &Draft,
        definition: DefinitionId,
        drafts: &'d [Draft],
    ) -> Option<&'d Draft<'d>> {
        let of = |definition| {
            drafts.partition_point(|it| it.definition < definition)
                ..drafts.partition_point(|it| it.definition <= definition)
        };
        let candidates = Some(of(definition)).filter(|it| it.len() <= MAX_SHARES)?;
        let is_current = |it: &&Draft| it.period.contains(self.clock);
        // An element that is NULL has a draft on one side only.
        if candidates.len() == 1 && of(draft.definition).len() == 1 {
            return drafts[candidates].iter().find(is_current);
        }
        let sides = self.sides.get_or_init(|| {
            let sides = |it: &Draft| match self.rules.joins().role(it.definition) {
                Some(Role::Share { .. } | Role::Direct { .. }) => Sides::of(it),
                _ => Sides::default(),
            };
            drafts.iter().map(sides).collect()
        });
        let own = &sides[drafts.partition_point(|it| it < draft)];
        candidates.filter(|&it| sides[it].mirror(own)).map(|it| &drafts[it]).find(is_current)
    }

    fn direct_of<'d>(&self, share: &Draft, drafts: &'d [Draft]) -> Option<&'d Draft<'d>> {
        let Some(Role::Share { direct, .. }) = self.rules.joins().role(share.definition) else { return None };
        self.counterpart(share, direct, drafts)
    }

    /// Whether a grant is served by copying rows into its holder's bucket. It keeps to the way in which it was first served, since a
    /// change would send those rows again.
    fn is_copied(
        &self,
        share: Option<&Draft>,
        direct: Option<&Draft>,
        drafts: &[Draft],
        placement: &mut Placement,
    ) -> Result<bool> {
        let (Some(share), Some(direct)) = (share, direct) else { return Ok(false) };
        let (holder, counter) = (self.key_of(direct), self.counter(direct, drafts));
        let was_copied = self.marks.has(self.membership(share));
        let is_personal =
            matches!(self.rules.joins().role(share.definition), Some(Role::Share { is_personal: true, .. }));
        // A timed share becomes another member of its link as its end nears.
        let has_new_slots =
            share.period.until < Period::ALWAYS.until && self.marks.has(Mark::Copied(self.key_of(share)));
        if !was_copied
            && (self.marks.has(Mark::Counted(counter))
                || is_personal
                    && !has_new_slots
                    && counter == holder
                    && self.link(holder, &mut placement.links)?.count < DIRECT_GRANTS)
        {
            return Ok(false);
        }
        let link = self.link(self.key_of(share), &mut placement.links)?;
        Ok(!link.is_closed
            && (was_copied || link.has_room(share.data, MAX_SHARES) && link.count <= MAX_SHARED_ROWS))
    }

    /// Where a grant that is served directly is counted. That is under its holder, unless the row gives the holder several things. Each of
    /// those then goes its own way, and none is among the holder's first.
    fn counter(&self, direct: &Draft, drafts: &[Draft]) -> Key {
        let place = (direct.definition, direct.parameters);
        let from = &drafts[drafts.partition_point(|it| (it.definition, it.parameters) < place)..];
        let mut alike = from.iter().take_while(|it| (it.definition, it.parameters) == place);
        if alike.any(|it| it.data != direct.data && it.period.contains(self.clock)) {
            Key::link(self.seed, direct.definition, &[direct.parameters, direct.data].concat())
        } else {
            self.key_of(direct)
        }
    }

    fn key_of(&self, draft: &Draft) -> Key {
        Key::link(self.seed, draft.definition, draft.parameters)
    }

    fn membership(&self, draft: &Draft) -> Mark {
        let key = self.key_of(draft);
        Mark::Member(key, draft.definition, Link::hash(key, draft.data))
    }

    fn link<'l>(&self, key: Key, links: &'l mut Links) -> Result<&'l Link> {
        links.get(key, self.read)
    }
}

/// Towards [`MAX_SHARED_BYTES`]. Its bucket's prefix and its op's own bytes are taken to be 100.
fn cost_of_copy(draft: &Draft, parameters: &str) -> usize {
    draft.data.len() + NAME_WEIGHT * (100 + parameters.len() + draft.object_id.len())
}
