//! A technician's tablet, which also knows what Fieldline's rows mean. No I/O happens here.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bucketsync_client::{Counters, Data, Event, Fault, Format, Mode, OpKind, RowChange, Tablet};
use bucketsync_testkit::TokenSigner;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Tally;
use crate::fieldline::{Listing, Stamps, Table, loaded_row, technician_id};
use crate::{Layout, clock};

/// How long a tablet has been gone when the wave comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Class {
    /// It has never synced: 1% of tablets
    Fresh,
    /// Since last evening: 94%
    Night,
    /// For three days: 5%
    Away,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Fresh, Self::Night, Self::Away];

    pub fn of(tablet: u64) -> Self {
        match lot(tablet, "class") {
            ..0.01 => Self::Fresh,
            ..0.06 => Self::Away,
            _ => Self::Night,
        }
    }

    /// The tablets of each class, in the order of [`Class::ALL`].
    pub fn divide(devices: Vec<Device>) -> [Vec<Device>; 3] {
        let mut classes = Self::ALL.map(|_| Vec::new());
        devices.into_iter().for_each(|device| classes[device.class() as usize].push(device));
        classes
    }
}

/// A number in 0..1 that is fixed for a tablet, and independent of its lots for other purposes.
pub fn lot(tablet: u64, purpose: &str) -> f64 {
    (xxh3_64_with_seed(purpose.as_bytes(), tablet) >> 11) as f64 / (1u64 << 53) as f64
}

/// The newest fence that a tablet has verified, and when it did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fence {
    pub stamp: u64,
    pub verified_us: u64,
}

/// What a line amounted to.
pub enum Step {
    /// It lists the buckets to download.
    Checkpoint,
    Data,
    /// A checkpoint passed. It changed rows that this many bytes of ops would have carried.
    Verified {
        needed_bytes: u64,
    },
    /// The token is said to be about to expire, so a stock SDK connects again without its retry wait.
    Renew,
    Other,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Device {
    number: u64,
    tablet: Tablet,
    /// The id of its region's fence row.
    fence_id: String,
    fence_received: u64,
    fence: Fence,
    /// The stamps of each published row, by slot.
    stamps: HashMap<u64, Stamps>,
    /// Present if the tablet names its own buckets.
    #[serde(skip)]
    pub(crate) listing: Option<Listing>,
    /// When the open connection first verified a checkpoint. From then on, changes are live rather than history.
    #[serde(skip)]
    live_since_us: Option<u64>,
    /// Live changes that no checkpoint has completed yet.
    #[serde(skip)]
    in_flight: Vec<Stamps>,
}

impl Device {
    pub fn new(layout: &Layout, number: u64, mode: Mode) -> Self {
        Self {
            number,
            tablet: Tablet::new(technician_id(number), mode),
            fence_id: loaded_row(layout.fence_slot_of_tablet(number)).to_string(),
            fence_received: 0,
            fence: Fence::default(),
            stamps: HashMap::new(),
            listing: None,
            live_since_us: None,
            in_flight: Vec::new(),
        }
    }

    /// Every tablet of the company, each keeping its rows.
    pub fn all(layout: &Layout) -> Vec<Self> {
        (0..layout.tablets).map(|number| Self::new(layout, number, Mode::Full)).collect()
    }

    /// Keeps rows if the tablet falls in a sample of this share. The two rare classes are sampled five times as often.
    pub fn sampled(layout: &Layout, number: u64, share: f64) -> Self {
        let share = if Class::of(number) == Class::Night { share } else { share * 5.0 };
        Self::new(layout, number, if lot(number, "sample") < share { Mode::Full } else { Mode::Light })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn class(&self) -> Class {
        Class::of(self.number)
    }

    pub fn keeps_rows(&self) -> bool {
        self.tablet.mode() == Mode::Full
    }

    /// The id of its technician.
    pub fn user(&self) -> String {
        technician_id(self.number)
    }

    /// Makes this another tablet of the same technician, with the same rows and a client id of its own.
    pub fn make_spare(&mut self, spare: NonZeroU32) {
        self.tablet.set_client_id(format!("{}-{spare}", self.user()));
    }

    /// Whether it returns in a wave of this share of the tablets.
    pub fn is_among(&self, returning: f64) -> bool {
        lot(self.number, "returns") < returning
    }

    /// The share of a wave that passes before it is due.
    pub(super) fn arrival(&self) -> f64 {
        let suffix = &self.tablet.client_id()[self.user().len()..];
        lot(self.number, &format!("arrival{suffix}"))
    }

    pub fn tablet(&self) -> &Tablet {
        &self.tablet
    }

    pub(super) fn fence(&self) -> Fence {
        self.fence
    }

    pub(super) fn connect(&mut self) -> Vec<u8> {
        self.live_since_us = None;
        self.in_flight = Vec::new();
        self.tablet.connect_with(&self.listing.as_ref().map(Listing::request).unwrap_or_default())
    }

    pub(super) fn claims(&self) -> serde_json::Value {
        let mut claims = TokenSigner::claims(&self.user(), Duration::from_hours(12));
        self.listing.iter().for_each(|listing| listing.add_claims(&mut claims));
        claims
    }

    /// Takes a line, and records in the tally what it showed. The tally is locked only after the heavy work.
    pub(super) fn receive<T: std::ops::DerefMut<Target = Tally>>(
        &mut self,
        format: Format,
        line: &[u8],
        tally: impl FnOnce() -> T,
    ) -> Result<Step, Fault> {
        let (mut wrongs, mut live_ops) = (Vec::new(), 0);
        let step = self.tablet.receive(format, line).map(|event| match event {
            Event::Data(data) => {
                match self.read_stamps(&data) {
                    Ok(ops) => live_ops = ops,
                    Err(error) => {
                        wrongs.push(format!("a row of {} is not Fieldline's: {error}", &*data.bucket))
                    }
                }
                Step::Data
            }
            Event::Complete(completion) => {
                wrongs.extend(self.check_transactions(&completion.changes).err());
                Step::Verified {
                    needed_bytes: completion.changes.iter().map(|row| u64::from(row.op_bytes)).sum(),
                }
            }
            Event::Checkpoint => Step::Checkpoint,
            Event::TokenExpiresIn(1..30) => Step::Renew,
            _ => Step::Other,
        });
        let counters @ Counters { regressions, .. } = self.tablet.take_counters();
        wrongs.extend((regressions > 0).then(|| "a checkpoint is older than the one before it".to_owned()));
        wrongs.extend(step.as_ref().err().map(Fault::to_string));

        let mut tally = tally();
        tally.counters += counters;
        tally.live_ops += live_ops;
        wrongs.iter().for_each(|wrong| tally.wrong.note(self.tablet.client_id(), wrong));
        if let Ok(Step::Verified { .. }) = step {
            let now = clock::now();
            for stamps in std::mem::take(&mut self.in_flight) {
                tally.record_change(stamps.written_us, now);
                if self.live_since_us <= Some(stamps.written_us) {
                    tally.from_commit_once_synced.record(now.saturating_sub(stamps.written_us));
                }
                tally.from_due.record(now.saturating_sub(stamps.due_us));
            }
            if self.fence_received > self.fence.stamp {
                self.fence = Fence { stamp: self.fence_received, verified_us: now };
            }
            self.live_since_us.get_or_insert(now);
        }
        step
    }

    /// Looks for the fence and for live changes, and returns how many of those there were.
    fn read_stamps(&mut self, data: &Data<'_>) -> serde_json::Result<u64> {
        let (live, mut live_ops) = (self.live_since_us.is_some() && data.incremental, 0);
        for op in &data.ops {
            let row = op.row();
            match op.op {
                OpKind::Put if row.object_id == self.fence_id && row.object_type == Table::Notices.name() => {
                    self.fence_received = serde_json::from_str::<Stamps>(row.data)?.due_us;
                }
                OpKind::Put if live => {
                    self.in_flight.push(serde_json::from_str(row.data)?);
                    live_ops += 1;
                }
                OpKind::Remove if live => live_ops += 1,
                _ => {}
            }
        }
        Ok(live_ops)
    }

    /// Checks that the rows just published belong to whole transactions, and are no older than those they replace.
    fn check_transactions(&mut self, changes: &[RowChange]) -> Result<(), String> {
        let parse = |data: &Option<std::sync::Arc<str>>| {
            data.as_deref().map(serde_json::from_str::<Stamps>).transpose().map_err(|error| error.to_string())
        };
        let (mut arrived, mut verdict) = (Vec::new(), Ok(()));
        for change in changes {
            let (old, new) = (parse(&change.old)?, parse(&change.new)?);
            if let Some(old) = old {
                self.stamps.remove(&old.slot);
                if new.is_some_and(|new| new.due_us < old.due_us) {
                    verdict = Err(format!("{} went back in time, from {old:?} to {new:?}", change.row));
                }
            }
            arrived.extend(new);
        }
        for row in &arrived {
            if let Some(deleted) = self.stamps.insert(row.slot, *row) {
                verdict = Err(format!("a deleted row stayed: {deleted:?} is still there beside {row:?}"));
            }
        }
        for row in &arrived {
            if let Some(peer) = self.stamps.get(&row.peer).filter(|peer| peer.due_us < row.due_us) {
                verdict =
                    Err(format!("a torn transaction: {row:?} is visible, but its peer is still {peer:?}"));
            }
        }
        verdict
    }
}
