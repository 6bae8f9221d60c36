//! Makes Fieldline's log entries, with no model of the source.

use std::fmt::Write;

use anyhow::{Result, ensure};
use bucketsync_drill::Replica;
use bucketsync_model::codec::Uuid;
use bucketsync_model::{BatchBuilder, Catalog, Change, Digest, Era, Event, OpId, Replaced, Row};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::ClockId;

use crate::meter::{Meter, cpu};

pub const ROWS_PER_BUCKET: u64 = 5;
const BODY_BYTES: usize = 80;
pub const BUCKETS_PER_CREW: u64 = 66;
pub const CREW_SIZE: u64 = 10;
/// How many of its crew read a bucket.
pub const SEATS: u64 = 6;
const STATUSES: [&str; 6] = ["open", "scheduled", "in_progress", "blocked", "needs_review", "closed"];
const CHANGES_PER_CHECKPOINT: u64 = 500;
const HOUR_MS: u64 = 3_600_000;

/// Turns changes into log entries.
pub struct Leader {
    /// Each row's live PUT, and the PUT that first brought it.
    filed: Vec<Option<(Replaced, OpId)>>,
    batch: BatchBuilder,
    unpublished: u64,
    index: u64,
    time_ms: u64,
    /// Words and numbers, from which rows take their bodies.
    text: String,
    rng: SmallRng,
}

impl Leader {
    /// Only the first `rows` rows can be changed again.
    pub fn new(rows: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(2);
        let mut word = || (0..rng.random_range(3..10)).map(|_| rng.random_range('a'..='z')).collect();
        let (words, mut text): (Vec<String>, _) = ((0..130).map(|_| word()).collect(), String::new());
        while text.len() < 1 << 20 {
            match rng.random_range(0..8) {
                0..3 => write!(text, "{:06X} ", rng.random_range(0..1 << 24)),
                _ => write!(text, "{} ", words[rng.random_range(0..words.len())]),
            }
            .expect("a string takes any text");
        }
        let (filed, batch) = (vec![None; rows as usize], BatchBuilder::new(Era::FIRST.start()));
        Self { filed, batch, unpublished: 0, index: 0, time_ms: HOUR_MS, text, rng }
    }

    /// Inserts the rows and the lookups, and activates a config.
    pub fn fill(&mut self, rows: u64, technicians: u64, replica: &Replica, meter: &mut Meter) -> Result<()> {
        for row in 0..rows {
            self.change(row, false);
            self.publish_if_due(replica, meter)?;
        }
        for technician in 0..technicians {
            buckets_of(technician).for_each(|bucket| self.assign(technician, bucket));
            self.publish_if_due(replica, meter)?;
        }
        self.batch.event(Event::Activate(Catalog::default()));
        self.publish(replica, meter).map(drop)
    }

    pub fn change(&mut self, number: u64, deletes: bool) {
        let (bucket, id) = (bucket_name(number / ROWS_PER_BUCKET), uuid(ROW, number).to_string());
        let (old, subkey) =
            (self.filed.get_mut(number as usize).and_then(Option::take), format!("{number:011x}"));
        let key = Row { object_type: "inspections", object_id: &id, subkey: &subkey, data: "" };
        self.unpublished += 1;
        if let Some((replaces, born)) = old.filter(|_| deletes) {
            self.batch.push(&bucket, Change::Remove { replaces, born }, &key, key.digest());
            return;
        }
        let body = &self.text[self.rng.random_range(0..self.text.len() - BODY_BYTES)..][..BODY_BYTES];
        let (status, reading) = (STATUSES[self.rng.random_range(0..6)], self.rng.random_range(0..1_000_000));
        let (parent, reading) = (uuid(BUCKET, number / ROWS_PER_BUCKET), f64::from(reading) / 100.0);
        let stamp = 1_800_000_000_000_000 + self.index * 20_000;
        let data = format!(
            r#"{{"id":"{id}","slot":{number},"work_order_id":"{parent}","status":"{status}","reading":{reading},"body":"{body}","due_us":{stamp},"written_us":{stamp},"peer":{number}}}"#
        );
        let (row, (replaces, born)) = (Row { data: &data, ..key }, old.unzip());
        let digest = row.digest();
        let id = self.batch.push(&bucket, Change::Put { replaces }, &row, digest);
        if let Some(filed) = self.filed.get_mut(number as usize) {
            *filed = Some((Replaced { id, digest, size: row.size() }, born.unwrap_or(id)));
        }
    }

    /// Adds the lookup row that grants a technician a bucket.
    fn assign(&mut self, technician: u64, bucket: u64) {
        let lookup = format!(r#"assigned#7c1d4e0f["{}"]"#, uuid(TECHNICIAN, technician));
        let data = format!(r#"["{}"]"#, uuid(BUCKET, bucket));
        let subkey = format!("{:011x}", bucket * CREW_SIZE + technician % CREW_SIZE);
        let row = Row { object_type: "", object_id: "", subkey: &subkey, data: &data };
        self.batch.push(&lookup, Change::Put { replaces: None }, &row, row.digest());
        self.unpublished += 1;
    }

    pub fn publish_if_due(&mut self, replica: &Replica, meter: &mut Meter) -> Result<bool> {
        let is_due = self.unpublished >= CHANGES_PER_CHECKPOINT;
        if is_due {
            self.publish(replica, meter)?;
        }
        Ok(is_due)
    }

    pub fn publish(&mut self, replica: &Replica, meter: &mut Meter) -> Result<OpId> {
        let batch = std::mem::replace(&mut self.batch, BatchBuilder::new(OpId::ZERO));
        let (entry, last_id) = batch.finish(true, self.time_ms).expect("op ids last");
        (self.batch, self.unpublished, self.index) = (BatchBuilder::new(last_id), 0, self.index + 1);
        meter.time(|| replica.store.apply(self.index, &entry))?;
        meter.maintain(replica)?;
        Ok(last_id)
    }

    pub fn next_era(&mut self, replica: &Replica, meter: &mut Meter) -> Result<()> {
        self.time_ms += HOUR_MS;
        let era = self.publish(replica, meter)?.era().next().expect("eras last");
        self.batch = BatchBuilder::new(era.start());
        Ok(())
    }

    /// Reads every bucket as a fresh tablet would, and compares its rows with those that were written last.
    pub fn check_rows(&self, replica: &Replica) -> Result<()> {
        let began = cpu(ClockId::ThreadCPUTime);
        for (number, rows) in (0..).zip(self.filed.chunks(ROWS_PER_BUCKET as usize)) {
            let mut written: Vec<_> = rows.iter().flatten().map(|(put, _)| (put.id, put.digest)).collect();
            written.sort_unstable_by_key(|(id, _)| *id);
            let mut read = Vec::<Digest>::new();
            replica.store.live_rows(&bucket_name(number), |row| read.push(row.digest()))?;
            ensure!(written.iter().map(|(_, digest)| digest).eq(&read), "bucket {number} has the wrong rows");
        }
        let each = (cpu(ClockId::ThreadCPUTime) - began)
            / self.filed.len().div_ceil(ROWS_PER_BUCKET as usize) as u32;
        println!("every bucket has the right rows, and took {each:.2?} of CPU to read");
        Ok(())
    }
}

pub fn bucket_name(number: u64) -> String {
    format!(r#"work_order#5e1f0a2c["{}"]"#, uuid(BUCKET, number))
}

pub fn buckets_of(technician: u64) -> impl Iterator<Item = u64> {
    let first = technician / CREW_SIZE * BUCKETS_PER_CREW;
    (first..first + BUCKETS_PER_CREW).filter(move |bucket| (bucket + technician) % CREW_SIZE < SEATS)
}

const ROW: u64 = 0;
const BUCKET: u64 = 1;
const TECHNICIAN: u64 = 2;

/// Looks random, so that nothing is adjacent by name.
fn uuid(kind: u64, number: u64) -> Uuid {
    Uuid::from_u128(SmallRng::seed_from_u64(number << 2 | kind).random())
}
