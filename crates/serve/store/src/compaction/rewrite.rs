//! Joins one bucket's records into one, in two passes over their pages: the first finds what is superseded, and the
//! second copies what is not.
//!
//! A superseded PUT keeps its row only while some reader's checkpoint lies between it and the op that superseded it. So a
//! reader holds back one version of each row, however slow it is.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::{Era, OpId, Row, WireId};
use foldhash::HashMap;

use super::Parts;
use super::input::{Input, Need, Parsed, ParsedPage};
use super::policy::{Effort, Policy};
use super::proof::{Disproof, Proof};
use crate::codec::BucketContext;
use crate::disk::files::Urgency;
use crate::disk::page::{Entry, Marker, Point, Weight};
use crate::disk::page_builder::PageBuilder;
use crate::disk::record::{BucketRecord, Header, Horizons};
use crate::disk::segment_writer::SegmentWriter;
use crate::error::{At, Error, Result};
use crate::follow::{Follower, Pins};
use crate::key::{BucketKey, Key};
use crate::stand_in::{is_stand_in, stand_in};
use crate::version::{Version, heads_of};
use crate::{Erasure, Safeguard};

/// A rewrite lowers its horizon to strip no more than this, which take 128 MB. The rest costs another merge.
const MAX_VICTIMS: usize = 16_000_000;
/// Past this many, the list of victims gets all its room at once. Room that is not used is not resident, whereas the
/// allocator keeps each outgrown list for a while, which would double the peak.
const MANY_VICTIMS: usize = 500_000;
/// A new page covers at most this many old ops, which the proof holds until it has seen the page.
const MAX_OPS_PER_PAGE: usize = 1 << 16;

pub(crate) enum Stop {
    Failed(Error),
    Disproved { bucket: String, reason: &'static str },
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::Failed(error) => error,
            Stop::Disproved { bucket, reason } => {
                Self::Damaged(format!("{bucket} cannot be copied: {reason}"))
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    pub buckets: usize,
    pub stripped: usize,
    pub folded: usize,
    pub deferred: usize,
    pub erased: usize,
    pub last_reader: Option<(Arc<Follower>, OpId)>,
    pub is_unfinished: bool,
    pub has_stand_ins: bool,
}

pub(crate) struct Rewriter<'a> {
    parts: Parts<'a>,
    version: &'a Version,
    policy: &'a Policy,
    urgency: Urgency,
    builder: PageBuilder,
    proof: Proof,
    parsed: Parsed,
    victims: Vec<WireId>,
    pub tally: Tally,
}

/// Which PUTs lose their rows.
struct Strip<'a> {
    /// An earlier PUT is in an older run.
    first_entry: OpId,
    horizon: OpId,
    /// Readers' checkpoints, in order.
    pins: &'a [OpId],
}

impl Strip<'_> {
    fn is_superseded_here(&self, killer: &Entry) -> bool {
        killer.replaces >= self.first_entry && killer.id <= self.horizon
    }

    /// Whether the PUT that this op replaces is one of them.
    fn takes_victim_of(&self, killer: &Entry) -> bool {
        let pin = self.pins.get(self.pins.partition_point(|pin| *pin < killer.replaces));
        self.is_superseded_here(killer) && pin.is_none_or(|pin| *pin >= killer.id)
    }
}

/// A PUT's id and the era in which it was superseded, which sort by the id.
fn victim(killer: &Entry) -> WireId {
    killer.replaces.tagged(killer.id.era())
}

impl<'a> Rewriter<'a> {
    pub fn new(parts: Parts<'a>, version: &'a Version, policy: &'a Policy, urgency: Urgency) -> Self {
        let (builder, proof, parsed, victims, tally) = Default::default();
        Self { parts, version, policy, urgency, builder, proof, parsed, victims, tally }
    }

    /// For an erasure. It takes all the records of one key's buckets at once, since stand-ins change their order.
    pub fn erase(
        &mut self,
        erasure: &Erasure,
        key: Key,
        buckets: &mut Vec<Vec<BucketRecord>>,
        writer: &mut SegmentWriter,
    ) -> Result<(), Stop> {
        for records in buckets.iter_mut() {
            if erasure.takes_name(records, self.policy.horizon, self.version) {
                records[0] = records[0].renamed(&stand_in(records[0].name()))?;
                self.tally.has_stand_ins = true;
            }
        }
        buckets.sort_unstable_by(|a, b| a[0].name().cmp(b[0].name()));
        buckets.drain(..).try_for_each(|records| self.rewrite(key, &records, true, writer))
    }

    /// `is_whole` says that no older record of the bucket exists.
    pub fn rewrite(
        &mut self,
        key: Key,
        records: &[BucketRecord],
        is_whole: bool,
        writer: &mut SegmentWriter,
    ) -> Result<(), Stop> {
        let (first, options) = (&records[0], self.parts.options);
        let (is_whole, heads) =
            (is_whole || first.header.is_whole, heads_of(records, self.version.flushed_through()));
        let mut weight = Weight::default();
        records.iter().for_each(|record| weight += record.header.weight);
        let erasure = self.parts.erasure.filter(|_| is_whole && self.policy.effort != Effort::Copy);
        let erased_before = erasure.map_or(Era(0), |erasure| erasure.before);
        let wants_fold = is_whole && self.policy.wants_fold(weight, heads.newest.live_bytes)
            || weight.has_history_before(erased_before);
        if records.len() == 1
            && first.is_small_and_clean()
            && first.header.is_whole == is_whole
            && !wants_fold
        {
            return Ok(writer.copy(key, first)?);
        }
        if is_whole {
            heads.newest.check().at(first.file.path())?;
        }

        let (bucket, input) = (
            BucketKey::new(self.version.name_of(first)?),
            Input::new(records, &mut self.parsed, self.urgency)?,
        );
        let followers = &self.parts.tree.followers;
        let mut pins = if options.keeps(Safeguard::Pins) {
            followers.pins(&bucket, self.version.flushed_through())
        } else {
            Pins::NONE
        };
        let mut before_holds = self.version.timeline.stretches.before_holds();
        before_holds.retain(|it| *it < heads.newest.last_op);
        if !before_holds.is_empty() && is_lookup(&input, &bucket, first, self.version)? {
            pins.targets.extend(before_holds);
            pins.targets.sort_unstable();
            pins.targets.dedup();
        }
        pins.targets.retain(|target| target.era() >= erased_before);
        pins.targets
            .retain(|target| records.iter().all(|record| record.header.horizons.has_rows_of(*target)));
        let is_fixed = options.keeps(Safeguard::FixedHorizon) || self.policy.effort == Effort::Copy;
        let fixed_horizon = if is_fixed { self.policy.horizon } else { OpId::MAX };
        let mut strip = Strip { first_entry: OpId::MAX, horizon: fixed_horizon, pins: &pins.targets };
        let last_killer = find_victims(&input, &mut strip, &pins, &mut self.victims, &mut self.tally)?;

        let stripped = records.iter().map(|record| record.header.horizons.stripped);
        let stripped = stripped.fold(last_killer.min(self.policy.horizon), OpId::max);
        let kept = pins.targets.iter().copied().filter(|target| *target < stripped).collect();
        let horizons = Horizons { stripped, kept, ..first.header.horizons };
        let oldest_needed =
            pins.targets.first().copied().unwrap_or(OpId::MAX).min(pins.floor).min(strip.horizon);
        let fold = match is_whole {
            true => choose_fold(self.policy, &input, &self.victims, weight, heads.newest.live_bytes)?
                .min(oldest_needed.era()),
            false => Era(0),
        };

        let is_proved = options.keeps(Safeguard::Proof);
        self.proof.begin(&horizons, fold);
        self.proof.erased_before = erased_before;
        self.builder.begin(Point::default());
        let mut copy = CopyPass {
            builder: &mut self.builder,
            writer,
            proof: is_proved.then_some(&mut self.proof),
            tally: &mut self.tally,
            bucket: bucket.name(),
            strip,
            victims: &self.victims,
            inherited: HashMap::default(),
            fold,
            erasure: erasure.map(|erasure| (erasure, self.version)),
            has_erased: false,
            is_stand_in: is_stand_in(first.name()),
            horizons,
            page_bytes: options.page_bytes,
            ops_in_page: 0,
        };
        input.visit(Need::All, |page| copy.page(page).map(|()| true))?;
        copy.finish(key, first.name(), Header { is_whole, heads, ..Header::default() })
    }
}

/// Whether its rows are of no table. Those stay as they were before a hold, since they tell when held tablets' grants end.
fn is_lookup(input: &Input, bucket: &BucketKey, first: &BucketRecord, version: &Version) -> Result<bool> {
    let mut bytes = Vec::new();
    input.visit(Need::All, |page| {
        if let Some(entry) = page.entries.first() {
            let context = BucketContext::of(bucket.name());
            version
                .dictionary
                .unpack(page.row(0), entry.row_len as usize, context, &mut bytes)
                .at(first.file.path())?;
        }
        Ok::<_, Error>(page.entries.is_empty())
    })?;
    Ok(Row::decode(&bytes).is_ok_and(|row| row.object_type.is_empty()))
}

/// The first pass. It puts the victims in order, completes `strip`, and returns the last op that superseded one.
fn find_victims(
    input: &Input,
    strip: &mut Strip,
    pins: &Pins,
    victims: &mut Vec<WireId>,
    tally: &mut Tally,
) -> Result<OpId> {
    let (mut last_killer, mut is_deferred) = (OpId::ZERO, false);
    victims.clear();
    input.visit(Need::Kills, |page| {
        strip.first_entry = page.entries.first().map_or(OpId::MAX, |entry| entry.id).min(strip.first_entry);
        for entry in page.entries {
            if strip.takes_victim_of(entry) {
                victims.push(victim(entry));
                last_killer = entry.id;
            } else {
                is_deferred |= strip.is_superseded_here(entry);
            }
        }
        let has_room = victims.len() < MAX_VICTIMS;
        if !has_room {
            (strip.horizon, tally.is_unfinished) = (last_killer, true);
        } else if victims.len() > MANY_VICTIMS {
            victims.reserve_exact(MAX_VICTIMS + MAX_OPS_PER_PAGE - victims.len());
        }
        Ok::<_, Error>(has_room)
    })?;
    if is_deferred && let (Some(reader), Some(target)) = (&pins.last_reader, pins.targets.last()) {
        tally.deferred += 1;
        if tally.last_reader.as_ref().is_none_or(|(_, newest)| newest < target) {
            tally.last_reader = Some((reader.clone(), *target));
        }
    }
    victims.sort_unstable();
    Ok(last_killer)
}

fn choose_fold(
    policy: &Policy,
    input: &Input,
    victims: &[WireId],
    mut weight: Weight,
    live_bytes: u64,
) -> Result<Era> {
    let new_markers = || victims.iter().map(|victim| Weight::history(Marker::BYTES, victim.tag()));
    new_markers().for_each(|marker| weight += marker);
    if !policy.has_outgrown(weight, live_bytes) {
        return Ok(policy.must_fold);
    }
    let mut by_era = BTreeMap::new();
    let mut weigh =
        |weight: Weight| *by_era.entry(weight.oldest_history).or_default() += weight.history_bytes;
    new_markers().for_each(&mut weigh);
    input.visit(Need::History, |page| {
        page.entries
            .iter()
            .enumerate()
            .for_each(|(index, entry)| weigh(entry.weight(page.place(index).len())));
        page.markers.iter().for_each(|marker| weigh(marker.weight()));
        Ok::<_, Error>(true)
    })?;
    Ok(policy.fold_to_fit(&by_era, live_bytes))
}

/// The second pass.
struct CopyPass<'a> {
    builder: &'a mut PageBuilder,
    writer: &'a mut SegmentWriter,
    proof: Option<&'a mut Proof>,
    tally: &'a mut Tally,
    bucket: &'a str,
    strip: Strip<'a>,
    /// Those that are still to come.
    victims: &'a [WireId],
    /// For a stripped PUT, the one that it replaced if that keeps its row. The op that replaces the first takes over.
    inherited: HashMap<OpId, OpId>,
    /// Whatever was dead before this era is forgotten.
    fold: Era,
    erasure: Option<(&'a Erasure, &'a Version)>,
    has_erased: bool,
    /// Rows are packed against their bucket's name, so none can stay under another.
    is_stand_in: bool,
    horizons: Horizons,
    page_bytes: usize,
    ops_in_page: usize,
}

impl CopyPass<'_> {
    fn page(&mut self, page: &ParsedPage) -> Result<(), Stop> {
        if let Some(proof) = &mut self.proof {
            proof.old_page(page);
        }
        let mut markers = page.markers.iter().copied().peekable();
        for (index, entry) in page.entries.iter().enumerate() {
            while let Some(marker) = markers.next_if(|marker| marker.point.id < entry.id) {
                self.marker(marker)?;
            }
            self.entry(*entry, page.row(index))?;
        }
        markers.try_for_each(|marker| self.marker(marker))?;
        self.builder.skip_to(page.end);
        Ok(())
    }

    fn entry(&mut self, mut entry: Entry, row: &[u8]) -> Result<(), Stop> {
        if self.strip.takes_victim_of(&entry) {
            entry.replaces = self.inherited.remove(&entry.replaces).unwrap_or_default();
        }
        if let Some((victim, rest)) = self.victims.split_first().filter(|(victim, _)| victim.op() == entry.id)
        {
            self.victims = rest;
            self.inherited.extend(entry.kills().then_some((entry.id, entry.replaces)));
            self.tally.stripped += 1;
            self.marker(Marker { point: entry.point(), died: victim.tag() })
        } else if entry.is_remove() && (entry.id.era() < self.fold || self.erases(&entry, row)?) {
            self.horizons.lost_remove = self.horizons.lost_remove.max(entry.id);
            self.forget(entry.point())
        } else if self.is_stand_in {
            Err(disproved(self.bucket)(Disproof("an emptied bucket still has a row")))
        } else {
            self.make_room()?;
            self.builder.entry(&entry, |out| out.extend_from_slice(row));
            Ok(())
        }
    }

    fn erases(&mut self, remove: &Entry, row: &[u8]) -> Result<bool> {
        // As in a fold, the horizon's own era keeps its REMOVEs, or a tablet that was reset could never resume.
        let Some((erasure, version)) = self.erasure.filter(|_| remove.id.era() < self.strip.horizon.era())
        else {
            return Ok(false);
        };
        let is_erased =
            if self.is_stand_in { Ok(true) } else { erasure.forgets(remove, row, self.bucket, version) };
        let is_erased = is_erased.map_err(|reason| Error::Damaged(format!("op {}: {reason}", remove.id)))?;
        self.has_erased |= is_erased;
        Ok(is_erased)
    }

    fn marker(&mut self, marker: Marker) -> Result<(), Stop> {
        if marker.died < self.fold {
            return self.forget(marker.point);
        }
        self.make_room()?;
        self.builder.marker(marker);
        Ok(())
    }

    fn forget(&mut self, point: Point) -> Result<(), Stop> {
        if point.id > self.horizons.folded.id {
            self.horizons.folded = point;
        }
        self.tally.folded += 1;
        self.make_room()?;
        self.builder.skip_to(point);
        Ok(())
    }

    /// Ends the page if it is full.
    #[inline]
    fn make_room(&mut self) -> Result<(), Stop> {
        self.ops_in_page += 1;
        if self.builder.size() >= self.page_bytes || self.ops_in_page > MAX_OPS_PER_PAGE {
            if let Some(proof) = &mut self.proof {
                proof.new_page(&self.builder.finish()).map_err(disproved(self.bucket))?;
            }
            self.writer.page_of(self.builder)?;
            self.ops_in_page = 1;
        }
        Ok(())
    }

    fn finish(self, key: Key, name: &[u8], header: Header) -> Result<(), Stop> {
        let (header, last) = (Header { horizons: self.horizons, ..header }, self.builder.finish());
        if let Some(proof) = self.proof {
            proof.new_page(&last).and_then(|()| proof.conclude(&header)).map_err(disproved(self.bucket))?;
        }
        self.tally.buckets += 1;
        if let Some((_, version)) = self.erasure.filter(|_| self.has_erased) {
            self.tally.erased +=
                usize::from(version.prefixes.of_packed(name).is_some_and(|it| !it.is_lookup));
        }
        Ok(self.writer.record(key, name, header, &last)?)
    }
}

fn disproved(bucket: &str) -> impl FnOnce(Disproof) -> Stop {
    move |Disproof(reason)| Stop::Disproved { bucket: bucket.into(), reason }
}
