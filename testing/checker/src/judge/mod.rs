//! Holds a record against the promises.
//!
//! It replays each tablet's lines into a [`Device`]. At every completed checkpoint the device's clock row names a
//! commit, and the device must hold what the source held after that commit, no matter what the checksums say.

mod allowances;
mod oracle;
mod pace;
mod published;
mod rows;
mod tenants;
mod verdict;
mod writes;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};

use self::allowances::Allowances;
use self::oracle::Oracle;
use self::pace::Pace;
use self::published::Published;
use self::rows::Comparison;
use self::tenants::{Completion, Share, TenantJudge};
pub use self::verdict::{Period, Promise, Verdict, Violation};
use self::writes::Writes;
use crate::device::{Checkpoint, Device, RowId};
use crate::migration::config_of;
use crate::protocol::Id;
use crate::record::{self, Entry, Event, TabletId};
use crate::shapes::{self, Shapes};
use crate::source::{Change, Team, Tick, User};

/// Unless it is told to, a node folds no history that is younger than this.
const UNFOLDED_SECONDS: f64 = 3600.0;

type Breaches = Vec<(Promise, String)>;

/// Reads the record twice, and once more for each tenant. An error means that the record proves nothing, not that a promise was broken.
pub fn judge<I: Iterator<Item = Result<Entry>>>(read: impl Fn() -> Result<I>) -> Result<Verdict> {
    let mut judge = Judge { oracle: Oracle::build(read()?)?, ..Judge::default() };
    let mut tablets = BTreeMap::new();
    let is_beginning =
        |entry: &Entry| matches!(&entry.event, Event::OfTenant(_, it) if matches!(**it, Event::Began { .. }));
    for tenant in 0..read()?.map_while(Result::ok).skip(1).take_while(is_beginning).count() {
        let own = read()?.filter_map(|entry| match entry {
            Ok(Entry { seconds, event: Event::OfTenant(of, event) }) if of == tenant => {
                Some(Ok(Entry { seconds, event: *event }))
            }
            other => other.err().map(Err),
        });
        judge.tenants.push(TenantJudge::new(tenant, Oracle::build(own)?));
    }
    for entry in read()? {
        judge.hear(entry?, &mut tablets);
    }
    ensure!(!tablets.is_empty(), "the record has no tablet");
    Ok(judge.verdict)
}

pub fn judge_file(path: &Path) -> Result<Verdict> {
    judge(|| record::read(path))
}

#[derive(Default)]
struct Judge {
    oracle: Oracle,
    /// The last tick that is known to have committed.
    committed: Tick,
    tenants: Vec<TenantJudge>,
    published: Published,
    pace: Pace,
    verdict: Verdict,
    seconds: f64,
    allowances: Allowances,
    /// The newest tick that each node has served.
    served: HashMap<String, Tick>,
    /// In the order in which they were first listed: each bookmark, its history, and the last tick begun by then.
    bookmarks: Vec<(Arc<str>, Arc<str>, Tick)>,
    /// What the names of the teams' buckets have begun with.
    team_prefixes: HashSet<String>,
    shapes: Option<Shapes>,
    /// When each tick was begun, if there are shapes.
    begun_at: HashMap<Tick, f64>,
}

#[derive(Default)]
struct Tablet {
    user: User,
    device: Device,
    writes: Writes,
    /// One for each tenant, from its first connection on.
    shares: Vec<Share>,
    /// Of its last completed checkpoint.
    tick: Option<Tick>,
    teams: BTreeSet<Team>,
    completed: Option<Id>,
    /// A connection has ended in the middle of a checkpoint since then.
    was_cut_off: bool,
    /// The buckets of that checkpoint which every announcement since has listed.
    settled: HashSet<Arc<str>>,
    /// The buckets of timed grants that it, or any announcement since, has listed.
    timed: HashSet<Arc<str>>,
    /// The last checkpoint of each history.
    announced: HashMap<Arc<str>, Id>,
    connection: Connection,
}

#[derive(Default)]
struct Connection {
    url: String,
    /// The newest tick that any tablet had seen when it was opened.
    floor: Tick,
    /// The same, of the tablets of this node.
    node_floor: Tick,
    opened: f64,
    has_lines: bool,
    /// A checkpoint has been announced, and not completed.
    is_aiming: bool,
    has_aimed: bool,
    is_downloading: bool,
}

impl Judge {
    fn hear(&mut self, Entry { seconds, event }: Entry, tablets: &mut BTreeMap<TabletId, Tablet>) {
        self.seconds = seconds;
        match event {
            Event::Began { unix_seconds, .. } => self.verdict.began_unix_seconds = unix_seconds,
            Event::Shapes(shapes) => self.shapes = Some(shapes),
            Event::Transaction { tick, changes } => {
                self.begun_at.extend(self.shapes.map(|_| (tick, seconds)));
                self.verdict.migrations +=
                    changes.iter().filter(|it| matches!(it, Change::Migrate(_))).count() as u64;
                self.pace.begun(tick);
            }
            Event::Rewound { tick, .. } => self.pace.begun(tick),
            Event::Struck => self.pace.struck(),
            Event::Withstood => {
                self.verdict.fresh_commits_under_faults.push(self.pace.fresh_commits_under_fault())
            }
            Event::Committed { tick } => {
                (self.verdict.commits, self.committed) = (self.verdict.commits + 1, tick);
                self.pace.committed(tick, seconds);
            }
            Event::OfTenant(tenant, event) => {
                self.verdict.tenant_commits += u64::from(matches!(*event, Event::Committed { .. }));
                self.tenants[tenant].hear(&event, self.committed);
            }
            Event::Moved => self.verdict.moves += 1,
            Event::Connecting { tablet, user, url, sends_streams, .. } => {
                let tablet = tablets.entry(tablet).or_default();
                tablet.user = user;
                tablet.was_cut_off |= tablet.connection.is_aiming;
                tablet.connection = Connection {
                    node_floor: self.served.get(&url).copied().unwrap_or(0),
                    opened: seconds,
                    url,
                    floor: self.pace.newest(),
                    ..Connection::default()
                };
                tablet.device.connect(sends_streams);
                tablet.writes.connect();
                tablet.shares.resize(self.tenants.len(), Share::default());
                self.tenants.iter().zip(&mut tablet.shares).for_each(|(it, share)| it.connect(share));
            }
            Event::Received { tablet: id, line } => {
                let tablet = tablets.entry(id).or_default();
                let breaches = self.receive(id, tablet, &line);
                self.blame(id, tablet, breaches);
            }
            Event::Disconnected { tablet, .. } => {
                let connection = &tablets.entry(tablet).or_default().connection;
                self.verdict.connections += u64::from(connection.has_lines);
                self.verdict.cut_downloads += u64::from(connection.is_downloading);
            }
            Event::Wiped { tablet } => _ = tablets.insert(tablet, Tablet::default()),
            Event::WriteAsked { tablet, tick } => {
                let tablet = tablets.entry(tablet).or_default();
                tablet.writes.ask(tick);
                self.tenants.iter().zip(&mut tablet.shares).for_each(|(it, share)| it.ask_write(share));
            }
            Event::WriteGranted { tablet: id, number } => {
                self.verdict.write_checkpoints += 1;
                let tablet = tablets.entry(id).or_default();
                let all = tablet.shares.iter_mut().map(|it| &mut it.writes).chain([&mut tablet.writes]);
                let breaches = Vec::from_iter(
                    all.filter_map(|it| Some((Promise::WriteCheckpoints, it.grant(number).err()?))),
                );
                self.blame(id, tablet, breaches);
            }
            Event::Allowed { id, allowance } => self.allowances.grant(id, allowance),
            Event::Lapsed { id } => self.allowances.lapse(id, seconds, self.pace.last_begun()),
            Event::Note(note) => self.verdict.periods.push(self.pace.turn(note, seconds)),
            Event::Ended { source } => {
                self.verdict.periods.push(self.pace.turn(String::new(), seconds));
                for (id, tablet) in tablets {
                    let behind = (tablet.tick != Some(source.tick)).then(|| {
                        (Promise::Delivered, format!("ended at tick {:?} of {}", tablet.tick, source.tick))
                    });
                    let waiting = tablet.writes.end().err().map(|what| (Promise::WriteCheckpoints, what));
                    let of_tenants = Vec::from_iter(
                        self.tenants.iter().zip(&tablet.shares).flat_map(|(it, share)| it.end(share)),
                    );
                    self.blame(*id, tablet, behind.into_iter().chain(waiting).chain(of_tenants));
                }
            }
        }
    }

    fn receive(&mut self, id: TabletId, tablet: &mut Tablet, line: &str) -> Breaches {
        let effect = tablet.device.receive(line);
        let mut breaches = effect.breaches;
        self.verdict.terse_lines += u64::from(effect.is_terse);
        self.verdict.referrals += u64::from(effect.renews_token && !tablet.connection.has_lines);
        tablet.connection.has_lines = true;
        tablet.connection.is_downloading |= effect.row_ops > 0;
        self.pace.downloaded(id, effect.row_ops, effect.reset.is_some());
        let tick = tablet.tick.unwrap_or(0);
        if let Some(bucket) = effect.reset.filter(|_| self.seconds < UNFOLDED_SECONDS)
            && !self.allowances.may_reset(tick, tablet.was_cut_off, !tablet.settled.contains(&bucket))
        {
            let what =
                format!("must download {bucket} again, though its tick {tick} was neither folded nor lost");
            breaches.push((Promise::NoRepeats, what));
        }
        if let Some(target) = tablet.device.target().filter(|_| effect.announced) {
            tablet.settled.retain(|bucket| target.listings.contains_key(bucket));
            tablet.timed.extend(target.listings.keys().filter(|it| shapes::is_timed(it)).cloned());
            let history = self.history_of(target);
            if let Some(history) = &history {
                breaches.extend(self.published.announce(history, target));
            }
            // A tablet keeps nothing of a checkpoint that was only announced, so another history cannot know of it.
            let announced = history.and_then(|history| tablet.announced.insert(history, target.id));
            // Nor can a node without a majority, at the start of a connection.
            let is_first = !std::mem::replace(&mut tablet.connection.has_aimed, true);
            let announced =
                announced.filter(|_| !(is_first && self.allowances.may_be_stale(tablet.connection.opened)));
            tablet.connection.is_aiming = true;
            if let Some(earlier) = announced.max(tablet.completed).filter(|earlier| *earlier > target.id) {
                breaches
                    .push((Promise::Forward, format!("got checkpoint {} after {}", target.id.0, earlier.0)));
            }
        }
        if let Some(touched) = effect.completed {
            self.verdict.checkpoints += 1;
            self.complete(tablet, touched, &mut breaches);
            (tablet.connection.is_downloading, tablet.connection.is_aiming, tablet.was_cut_off) =
                (false, false, false);
        }
        breaches
    }

    /// Ids can be used again only under a new bookmark, and if both the nodes and Postgres may have gone back since the last.
    /// `None` while two are listed.
    fn history_of(&mut self, checkpoint: &Checkpoint) -> Option<Arc<str>> {
        let mut listed = checkpoint.bookmarks();
        let bookmark =
            Some(listed.next().cloned().unwrap_or_default()).filter(|_| listed.next().is_none())?;
        if let Some((_, history, _)) = self.bookmarks.iter().rfind(|(known, ..)| *known == bookmark) {
            return Some(history.clone());
        }
        let now = self.pace.last_begun();
        let may_be_lost =
            |since| self.allowances.may_have_lost(since) && self.oracle.may_have_rewound(since, now);
        let last = self.bookmarks.last().filter(|(.., since)| !may_be_lost(*since));
        let history = last.map_or(&bookmark, |(_, history, _)| history).clone();
        self.bookmarks.push((bookmark, history.clone(), now));
        Some(history)
    }

    fn complete(&mut self, tablet: &mut Tablet, touched: HashSet<RowId>, breaches: &mut Breaches) {
        let Tablet { user, device, writes, connection, .. } = tablet;
        let (Some(checkpoint), Some((reading, _))) = (device.target(), device.clock()) else {
            return breaches
                .push((Promise::ExactRows, "completed a checkpoint without the clock's row".into()));
        };
        let (previous, history) = (tablet.tick, self.history_of(checkpoint).unwrap_or_default());
        tablet.completed = Some(checkpoint.id);
        tablet.settled.extend(checkpoint.listings.keys().cloned());
        let floor =
            connection.floor.max(previous.unwrap_or(0)).max(self.published.floor(&history, checkpoint.id));
        let tick = self.oracle.tick_of(reading, floor);
        if !self.oracle.has(tick) {
            return breaches.push((Promise::Prefix, format!("shows tick {tick}, which was never committed")));
        }
        if let Some(previous) = previous.filter(|previous| *previous > tick) {
            breaches.push((Promise::Forward, format!("went from tick {previous} back to {tick}")));
        }
        let (teams, mut least) = (self.oracle.teams(*user, tick), connection.floor);
        let may_be_stale = self.allowances.may_be_stale(connection.opened);
        if may_be_stale {
            self.verdict.stale_checkpoints += u64::from(tick < least);
            least = least.min(connection.node_floor);
        }
        // A held tablet stays at its own checkpoint to lose a timed grant that has ended since. If it was cut off,
        // that may be the one which it was announced.
        let loses_timed = tablet.timed.iter().any(|it| !checkpoint.listings.contains_key(it));
        tablet.timed.retain(|it| checkpoint.listings.contains_key(it));
        let stays = previous == Some(tick) || tablet.was_cut_off;
        let ends_grant = self.shapes.filter(|_| loses_timed && stays).is_some_and(|shapes| {
            let since = self.begun_at.get(&previous.unwrap_or(tick)).copied().unwrap_or(0.0)..=self.seconds;
            teams
                .union(&tablet.teams)
                .any(|it| since.contains(&(shapes.end_of(*it) - self.verdict.began_unix_seconds)))
        });
        let served = self.served.entry(connection.url.clone()).or_default();
        *served = tick.max(*served);
        if tick < least && !ends_grant {
            let what = format!("got tick {tick}, though {least} had been published before it connected");
            breaches.push((Promise::Saved, what));
        }
        breaches.extend(self.published.complete(&history, checkpoint.id, tick));
        let early_or_lost =
            writes.complete(checkpoint.write_checkpoint, tick, may_be_stale || ends_grant).err();
        breaches.extend(early_or_lost.map(|what| (Promise::WriteCheckpoints, what)));
        if let Some(prefix) = config_of(checkpoint)
            && !self.team_prefixes.contains(prefix)
        {
            self.team_prefixes.insert(prefix.to_owned());
            self.verdict.configs += 1;
        }
        let comparison =
            Comparison { oracle: &self.oracle, device, user: *user, tick, teams: &teams, tenant: None };
        self.verdict.rows_compared += comparison.run(
            previous.filter(|_| teams == tablet.teams),
            &touched,
            self.shapes.is_some(),
            self.tenants.len(),
            breaches,
        );
        let completion = Completion {
            directory: comparison,
            history: &history,
            has_same_teams: teams == tablet.teams,
            touched: &touched,
            may_be_old: may_be_stale || ends_grant,
        };
        for (tenant, share) in self.tenants.iter_mut().zip(&mut tablet.shares) {
            let (compared, found) = tenant.complete(share, &completion);
            self.verdict.rows_compared += compared;
            breaches.extend(found);
        }
        if let Some(shapes) = self.shapes {
            let times = [self.begun_at.get(&tick).copied().unwrap_or(0.0), self.seconds];
            self.verdict.ended_grants +=
                comparison.run_shapes(shapes, times.map(|it| self.verdict.began_unix_seconds + it), breaches);
        }
        tablet.teams = teams;
        self.pace.seen(tick, self.seconds, &mut self.verdict);
        tablet.tick = Some(tick);
    }

    fn blame(
        &mut self,
        id: TabletId,
        tablet: &Tablet,
        breaches: impl IntoIterator<Item = (Promise, String)>,
    ) {
        for (promise, what) in breaches {
            let url = tablet.connection.url.clone();
            self.verdict.add(Violation { promise, seconds: self.seconds, tablet: id, url, what });
        }
    }
}
