//! Groups of flags that several commands share.

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::bench::{Bench, Figure, Meter, Report, Shard, Source};
use crate::{Database, Habits, Layout, Rules, Service, Shape};
use anyhow::{Context, Result};
use bucketsync_client::{Encoding, Format, Transport, Trust};
use bucketsync_testkit::TokenSigner;
use clap::{Args, ValueEnum};

pub const POSTGRES: &str = "FLEET_POSTGRES";
pub const RULES: &str = "FLEET_RULES";
pub const JWT_SECRET: &str = "FLEET_JWT_SECRET";

/// How many changes behind a night leaves a tablet: 12 hours at 2,000 a second, each reaching 10 of 300,000.
pub const NIGHT: f64 = 2900.0;

pub fn seconds(text: &str) -> Result<Duration> {
    let seconds = Duration::try_from_secs_f64(text.parse()?)?;
    anyhow::ensure!(seconds.as_secs() < 1 << 32, "too long");
    Ok(seconds)
}

pub fn unix_time(text: &str) -> Result<SystemTime> {
    Ok(UNIX_EPOCH + seconds(text)?)
}

pub fn share(text: &str) -> Result<f64> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).context("expected a number from 0 to 1")
}

pub fn positive(text: &str) -> Result<f64> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_normal() && *number > 0.0)
        .context("expected a number above 0")
}

/// How many changes leave the average tablet this far behind.
pub fn changes_behind(layout: &Layout, per_tablet: f64) -> u64 {
    (per_tablet * layout.tablets as f64 / layout.reach()) as u64
}

#[derive(Args)]
#[command(next_help_heading = "Size of the load")]
pub struct Size {
    #[arg(long, default_value = "fieldline")]
    shape: Shape,
    /// Buckets and rows grow with this. The full size is 300000 [default: 3000, and 100 for the odd shapes]
    #[arg(long)]
    tablets: Option<u64>,
    /// Rows in a region's bucket, or in the global one [default: 200, or 200000]
    #[arg(long)]
    notices: Option<u64>,
    /// A tablet has six in ten of its crew's work orders [default: 66]
    #[arg(long)]
    orders_per_crew: Option<u64>,
    /// [default: 4]
    #[arg(long)]
    inspections_per_order: Option<u64>,
    /// The length of an inspection's text [default: 80]
    #[arg(long)]
    inspection_bytes: Option<usize>,
    /// Transactions change from 1 to this many rows [default: 10]
    #[arg(long)]
    transaction_rows: Option<u64>,
    /// The Zipf exponent of writes over work orders [default: 0.8]
    #[arg(long)]
    skew: Option<f64>,
    /// The share of changes that close a work order and open another [default: 0.01]
    #[arg(long, value_parser = share)]
    turnover: Option<f64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Size {
    pub fn layout(&self) -> Layout {
        let tablets = if matches!(self.shape, Shape::Fieldline | Shape::OneRow) { 3000 } else { 100 };
        let mut layout =
            Layout { seed: self.seed, ..Layout::new(self.shape, self.tablets.unwrap_or(tablets)) };
        layout.notices_per_region = self.notices.unwrap_or(layout.notices_per_region);
        layout.orders_per_crew = self.orders_per_crew.unwrap_or(layout.orders_per_crew);
        layout.inspections_per_order = self.inspections_per_order.unwrap_or(layout.inspections_per_order);
        layout.inspection_bytes = self.inspection_bytes.unwrap_or(layout.inspection_bytes);
        layout.mix.transaction_rows = self.transaction_rows.unwrap_or(layout.mix.transaction_rows);
        layout.mix.skew = self.skew.unwrap_or(layout.mix.skew);
        layout.mix.turnover = self.turnover.unwrap_or(layout.mix.turnover);
        layout
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Wire {
    Ndjson,
    NdjsonGzip,
    NdjsonZstd,
    Bson,
    BsonGzip,
    BsonZstd,
    Websocket,
}

impl From<Wire> for Transport {
    fn from(wire: Wire) -> Self {
        match wire {
            Wire::Ndjson => Self::Http(Format::Ndjson, Encoding::Identity),
            Wire::NdjsonGzip => Self::Http(Format::Ndjson, Encoding::Gzip),
            Wire::NdjsonZstd => Self::Http(Format::Ndjson, Encoding::Zstd),
            Wire::Bson => Self::Http(Format::Bson, Encoding::Identity),
            Wire::BsonGzip => Self::Http(Format::Bson, Encoding::Gzip),
            Wire::BsonZstd => Self::Http(Format::Bson, Encoding::Zstd),
            Wire::Websocket => Self::WebSocket,
        }
    }
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Servers")]
pub struct Servers {
    /// A database that `load` has filled
    #[arg(long, env = POSTGRES, hide_env_values = true, value_name = "URI")]
    pub postgres: Option<String>,
    /// The servers' base URLs
    #[arg(long, env = "FLEET_URLS", value_delimiter = ',')]
    pub url: Vec<String>,
    /// Signs the tablets' tokens. See `client-auth`
    #[arg(long, env = JWT_SECRET, hide_env_values = true)]
    pub jwt_secret: Option<String>,
    /// The certificate authority (PEM) of https:// servers. See `certificate`
    #[arg(long, env = "FLEET_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// Count the CPU and memory of these local processes and their descendants
    #[arg(long, value_delimiter = ',')]
    pub pid: Vec<u32>,
    /// Read CPU and memory from each server's /metrics with this bearer token
    #[arg(long, conflicts_with = "pid", value_name = "TOKEN")]
    pub metrics_token: Option<String>,
    /// The servers' sync config, which `rules` prints
    #[arg(long, env = RULES, default_value = "buckets")]
    pub rules: Rules,
    /// Tablets take these in turn
    #[arg(long, value_delimiter = ',', default_value = "bson-gzip")]
    wire: Vec<Wire>,
    /// Send tablets only to servers that pass this probe, such as /probes/room [default: to all]
    #[arg(long, value_name = "PATH")]
    probe: Option<String>,
    /// Give up when any one wait for the servers lasts this long
    #[arg(long, value_parser = seconds, default_value = "600", value_name = "SECONDS")]
    patience: Duration,
}

impl Servers {
    /// Names no server yet.
    pub fn new(wire: Vec<Wire>, patience: Duration) -> Self {
        let (postgres, url, jwt_secret, ca_file, pid, metrics_token, probe) = Default::default();
        Self {
            postgres,
            url,
            jwt_secret,
            ca_file,
            pid,
            metrics_token,
            rules: Rules::Buckets,
            wire,
            probe,
            patience,
        }
    }

    pub async fn database(&self) -> Result<Database> {
        Database::open(self.postgres.as_deref().context("--postgres is needed")?).await
    }

    pub async fn bench(&self, habits: Habits) -> Result<Bench> {
        let signer = TokenSigner::es256(self.jwt_secret.as_deref().context("--jwt-secret is needed")?);
        let transports = self.wire.iter().map(|&wire| wire.into()).collect();
        let mut service = Service {
            transports,
            probe: self.probe.clone(),
            rules: self.rules,
            ..Service::new(&self.url, signer)?
        };
        if let Some(path) = &self.ca_file {
            let trust =
                Trust::from_pem_file(path).with_context(|| format!("cannot read {}", path.display()))?;
            service.endpoints.iter_mut().for_each(|endpoint| endpoint.trust(&trust));
        }
        let mut meter = Meter(self.pid.iter().copied().map(Source::Process).collect());
        if let Some(token) = &self.metrics_token {
            let source = |endpoint| Source::Metrics { endpoint, token: token.clone() };
            meter.0.extend(service.endpoints.iter().cloned().map(source));
        }
        let database = self.database().await?;
        Ok(Bench {
            report: Report::new(database.layout()),
            database,
            service,
            habits,
            meter,
            patience: self.patience,
        })
    }
}

#[derive(Args)]
#[command(next_help_heading = "Tablets")]
pub struct Tablets {
    /// Play every nth tablet, starting from the ith
    #[arg(long, default_value = "0/1", value_name = "I/N")]
    pub shard: Shard,
    /// The share of new tablets that keep their rows, to be compared with Postgres
    #[arg(long, value_parser = share, default_value_t = 0.02)]
    pub sample: f64,
}

#[derive(Args)]
#[command(next_help_heading = "Tablets' habits, from the wave on")]
pub struct HabitFlags {
    /// The wait after a failure
    #[arg(long, value_parser = seconds, default_value = "5", value_name = "SECONDS")]
    retry: Duration,
    /// Give up on a server that sends nothing for this long
    #[arg(long, value_parser = seconds, default_value = "40", value_name = "SECONDS")]
    silence: Duration,
    /// Drop out after this long on average, and come back to another server
    #[arg(long, value_parser = seconds, value_name = "SECONDS")]
    online: Option<Duration>,
    /// The time away after dropping out, on average
    #[arg(long, value_parser = seconds, default_value = "2", value_name = "SECONDS")]
    offline: Duration,
    /// The chance of dropping out after each data line
    #[arg(long, value_parser = share, default_value_t = 0.0)]
    cut_chance: f64,
    /// The share of tablets that read slowly
    #[arg(long, value_parser = share, default_value_t = 0.0)]
    slow_share: f64,
    /// The uncompressed bytes a second that they read
    #[arg(long, value_parser = positive, default_value_t = 100_000.0)]
    slow_rate: f64,
    /// The share of tablets that stop reading once on each connection
    #[arg(long, value_parser = share, default_value_t = 0.0)]
    stall_share: f64,
    /// For how long they stop
    #[arg(long, value_parser = seconds, default_value = "45", value_name = "SECONDS")]
    stall: Duration,
}

impl HabitFlags {
    /// The same flags, for another process.
    #[cfg(target_os = "linux")]
    pub fn words(&self) -> Vec<String> {
        let Self { retry, silence, online, offline, cut_chance, slow_share, slow_rate, stall_share, stall } =
            *self;
        let times = [("retry", retry), ("silence", silence), ("offline", offline), ("stall", stall)];
        let times = times.into_iter().chain(online.map(|time| ("online", time)));
        let numbers = [
            ("cut-chance", cut_chance),
            ("slow-share", slow_share),
            ("slow-rate", slow_rate),
            ("stall-share", stall_share),
        ];
        let flags = times.map(|(name, time)| (name, time.as_secs_f64())).chain(numbers);
        flags.map(|(name, value)| format!("--{name}={value}")).collect()
    }

    pub fn habits(&self) -> Habits {
        let Self { retry, silence, online, offline, cut_chance, slow_share, slow_rate, stall_share, stall } =
            *self;
        Habits {
            retry,
            silence,
            online,
            offline,
            cut_chance,
            slow_share,
            slow_rate,
            stall_share,
            stall,
            ..Habits::default()
        }
    }
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
    /// Save the raw measurements, for `merge`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Output {
    /// Prints what was measured, even of a run that failed, and then gives the verdict.
    pub fn finish(&self, mut report: Report, outcome: Result<()>) -> Result<()> {
        report.errors.extend(outcome.err().map(|error| format!("{error:#}")));
        let (figures, mut stdout) = (report.figures(), std::io::stdout().lock());
        if self.json {
            let fields = figures.iter().flat_map(Figure::json);
            writeln!(stdout, "{}", serde_json::Value::Object(fields.collect()))?;
        } else {
            for group in figures.chunk_by(|a, b| a.name.split('.').next() == b.name.split('.').next()) {
                writeln!(stdout)?;
                group.iter().try_for_each(|figure| writeln!(stdout, "{figure}"))?;
            }
        }
        self.out.iter().try_for_each(|path| report.save(path))?;
        report.verdict()
    }
}
