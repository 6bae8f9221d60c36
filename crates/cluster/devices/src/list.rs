//! Takes sightings, answers queries, and keeps the list within its limits.

use std::collections::HashMap;
use std::io;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use bucketsync_disk::Dir;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::device::{Device, Record};
use crate::table::{Table, TableWriter, decode, encode};

/// A device counts as at least this much text, so that the limit is also one on their number.
const LEAST_BYTES: usize = 512;
/// How long erased ids stay in memory, to keep out sightings that were on their way.
const ERASURE_MEMORY_MS: u64 = 24 * 3_600_000;

/// Past each, the devices that have been away longest are forgotten.
#[derive(Clone, Copy)]
pub struct Limits {
    pub bytes: usize,
    /// Clients choose their ids, and one user must not crowd out the others.
    pub devices_per_user: usize,
    /// Of sightings that are not saved. Further ones are refused.
    pub unsaved_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { bytes: 2_000_000 * LEAST_BYTES, devices_per_user: 10_000, unsaved_bytes: 32 << 20 }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    pub user_id: Option<String>,
    /// Only those with no contact since then.
    pub away_since_unix_ms: Option<u64>,
    /// Those that were seen open since then are taken to be connected still, and so are not away.
    pub open_since_unix_ms: u64,
    /// The [`Page::next`] of the last page.
    pub from: Option<(String, String)>,
    pub limit: usize,
}

/// In the order of user id and client id.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub devices: Vec<Device>,
    /// The first device that did not fit.
    pub next: Option<(String, String)>,
}

/// Sightings until these times are dropped.
#[derive(Clone, Default)]
struct Cutoffs {
    all: u64,
    /// By a user's id or a client's, in lower case.
    erased: HashMap<String, u64>,
    by_user: HashMap<String, u64>,
}

impl Cutoffs {
    fn keep(&self, record: &Record) -> bool {
        let contact = Some(&record.last_contact_unix_ms);
        let is_erased = |id: &str| !self.erased.is_empty() && self.erased.get(&id.to_lowercase()) >= contact;
        contact > Some(&self.all)
            && self.by_user.get(record.user_id) < contact
            && !is_erased(record.user_id)
            && !is_erased(record.client_id)
    }
}

#[derive(Clone, Default)]
struct State {
    table: Option<Arc<Table>>,
    /// Batches of records, oldest first.
    unsaved: Vec<Arc<[u8]>>,
    cutoffs: Arc<Cutoffs>,
}

pub struct DeviceList {
    dir: Dir,
    limits: Limits,
    state: Mutex<State>,
    saving: Mutex<()>,
}

impl DeviceList {
    /// It is empty until it is [loaded](Self::load).
    pub fn new(path: &Path, limits: Limits) -> io::Result<Self> {
        let dir = Dir::create(path).map_err(io::Error::other)?;
        Ok(Self { dir, limits, state: Mutex::default(), saving: Mutex::default() })
    }

    /// Reads the file. One that is damaged counts as empty, since other voters and later sightings make up for it.
    pub fn load(&self) {
        let _saving = self.saving.lock();
        let table = Table::open(&self.dir).inspect_err(warn_of_damage).ok().flatten();
        self.state.lock().table = table.map(Arc::new);
    }

    /// Returns false, and takes none, while too many are unsaved.
    pub fn add(&self, sightings: &[Device]) -> bool {
        let mut batch = Vec::new();
        sightings.iter().for_each(|device| encode(device, &mut batch));
        let has_room = self.unsaved_share() < 1.0;
        if has_room && !batch.is_empty() {
            self.state.lock().unsaved.push(batch.into());
        }
        has_room
    }

    /// How much of their limit the unsaved sightings take.
    pub fn unsaved_share(&self) -> f64 {
        self.state.lock().unsaved.iter().map(|batch| batch.len()).sum::<usize>() as f64
            / self.limits.unsaved_bytes as f64
    }

    pub fn find(&self, query: &Query) -> io::Result<Page> {
        let (state, mut page) = (self.state.lock().clone(), Page::default());
        let from = query.from.as_ref().map_or(("", ""), |(user, client)| (user, client));
        state.visit(from.max((query.user_id.as_deref().unwrap_or(""), "")), |record| {
            let contact = record.last_contact_unix_ms;
            let is_connected = record.ended.is_none() && contact >= query.open_since_unix_ms;
            let is_wanted = query.away_since_unix_ms.is_none_or(|since| contact <= since && !is_connected);
            if query.user_id.as_ref().is_some_and(|user| user != record.user_id) {
                return Ok(ControlFlow::Break(()));
            } else if is_wanted && page.devices.len() == query.limit {
                page.next = Some((record.user_id.into(), record.client_id.into()));
                return Ok(ControlFlow::Break(()));
            }
            page.devices.extend(is_wanted.then(|| record.to_device()));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(page)
    }

    /// Forgets what has been seen until now of the users and clients with these ids, or of all, and rewrites the file.
    pub fn erase(&self, ids: Option<&[String]>, now_ms: u64) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            let cutoffs = Arc::make_mut(&mut state.cutoffs);
            cutoffs.erased.retain(|_, at| *at + ERASURE_MEMORY_MS > now_ms);
            match ids {
                Some(ids) => cutoffs.erased.extend(ids.iter().map(|id| (id.to_lowercase(), now_ms))),
                None => cutoffs.all = cutoffs.all.max(now_ms),
            }
        }
        self.save()
    }

    /// Rewrites the file with the unsaved sightings in it.
    pub fn save(&self) -> io::Result<()> {
        let _saving = self.saving.lock();
        let mut state = self.state.lock().clone();
        let table = loop {
            let (mut writer, mut census) = (TableWriter::create(&self.dir)?, Census::new(self.limits));
            let written = state.visit(("", ""), |record| {
                census.count(&record);
                writer.push(&record).map(ControlFlow::Continue)
            });
            match written {
                Err(error) if error.kind() == io::ErrorKind::InvalidData && state.table.take().is_some() => {
                    warn_of_damage(&error);
                }
                Err(error) => return Err(error),
                Ok(()) if census.tighten(Arc::make_mut(&mut state.cutoffs)) => {}
                Ok(()) => break writer.finish(&self.dir)?,
            }
        };
        let mut current = self.state.lock();
        current.table = Some(table.into());
        current.unsaved.drain(..state.unsaved.len());
        Ok(())
    }
}

fn warn_of_damage(error: &io::Error) {
    tracing::warn!("the list of devices cannot be read, and starts afresh: {error}");
}

impl State {
    /// Gives each device once, from this key on.
    fn visit(
        &self,
        from: (&str, &str),
        mut visit: impl FnMut(Record) -> io::Result<ControlFlow<()>>,
    ) -> io::Result<()> {
        let is_wanted = |record: &Record| record.key() >= from && self.cutoffs.keep(record);
        let mut unsaved: Vec<_> =
            self.unsaved.iter().flat_map(|batch| decode(batch)).filter_ok(is_wanted).try_collect()?;
        unsaved.sort_by(|a, b| a.key().cmp(&b.key()));
        let (mut unsaved, blocks) =
            (&unsaved[..], self.table.iter().flat_map(|table| table.blocks_from(from)));
        // An empty block at the end takes the unsaved records that come after all saved ones.
        for block in blocks.chain([Ok(Vec::new())]) {
            let block = block?;
            let saved: Vec<_> = decode(&block).try_collect()?;
            let count = unsaved.partition_point(|it| saved.last().is_none_or(|last| it.key() <= last.key()));
            let newer = unsaved.split_off(..count).expect("it has that many").iter().cloned();
            let mut all =
                saved.into_iter().filter(is_wanted).merge_by(newer, |a, b| a.key() <= b.key()).peekable();
            while let Some(mut record) = all.next() {
                while let Some(later) = all.next_if(|next| next.key() == record.key()) {
                    record = record.merge(later);
                }
                if visit(record)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Finds out, as a file is written, whether it passes a limit.
struct Census {
    limits: Limits,
    /// Each device's last contact and size.
    devices: Vec<(u64, u32)>,
    /// The current user, and where their devices begin.
    user: (String, usize),
    crowding_users: HashMap<String, u64>,
}

impl Census {
    fn new(limits: Limits) -> Self {
        Self { limits, devices: Vec::new(), user: Default::default(), crowding_users: HashMap::new() }
    }

    fn count(&mut self, record: &Record) {
        if record.user_id != self.user.0 {
            self.end_user();
            self.user.0.replace_range(.., record.user_id);
        }
        self.devices.push((record.last_contact_unix_ms, record.text_bytes().max(LEAST_BYTES) as u32));
    }

    fn end_user(&mut self) {
        let devices = &mut self.devices[self.user.1..];
        if let Some(last_dropped) = devices.len().checked_sub(self.limits.devices_per_user + 1) {
            self.crowding_users.insert(self.user.0.clone(), devices.select_nth_unstable(last_dropped).1.0);
        }
        self.user.1 = self.devices.len();
    }

    /// Returns whether any devices have to go.
    fn tighten(mut self, cutoffs: &mut Cutoffs) -> bool {
        self.end_user();
        if !self.crowding_users.is_empty() {
            cutoffs.by_user.extend(self.crowding_users);
            return true;
        }
        let mut bytes: usize = self.devices.iter().map(|&(_, size)| size as usize).sum();
        if bytes <= self.limits.bytes {
            return false;
        }
        // A twentieth more goes, so that few saves take two passes.
        self.devices.sort_unstable();
        for (contact, size) in self.devices {
            if bytes > self.limits.bytes - self.limits.bytes / 20 {
                (cutoffs.all, bytes) = (contact, bytes - size as usize);
            }
        }
        true
    }
}
