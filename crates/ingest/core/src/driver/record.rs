//! Reads and writes our fields of the source's record. No write is made once another incarnation owns the source.
//!
//! A source that keeps no record has an empty one, and what is written to it is forgotten.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketsync_model::Revocations;
use bucketsync_source_api::{ControlRecord, ControlStore, Error};
use serde::{Deserialize, Serialize};

use crate::identity::{LastSlot, Reservations};
use crate::recorder::{OWNER_FIELD, SchemaRecord};
use crate::schema::masks::MaskedColumn;
use crate::stop::{Result, Stop};
use crate::write_checkpoints::ChosenCeiling;

const RESERVATIONS_FIELD: &str = "watermarks";
const SCHEMA_FIELD: &str = "schema";
/// Only earlier releases write it.
const MASKS_FIELD: &str = "masks";
const REVOCATIONS_FIELD: &str = "revocations";
const WRITE_CEILING_FIELD: &str = "write_ceiling";
/// Only release 0.4 writes it.
const USER_CEILINGS_FIELD: &str = "user_write_ceilings";
const SLOT_FIELD: &str = "slot";
/// The package `bucketsync-uploads` reads it. It outlasts a teardown, since a removed shard still lacks the others' rows.
const SHARD_FIELD: &str = "is_shard";

#[derive(Deserialize)]
struct Owner {
    incarnation: u64,
}

/// An incarnation's hold on the record.
pub struct Claim {
    pub(super) incarnation: u64,
    /// The highest that it has read or written since it connected.
    revision: AtomicU64,
}

impl Claim {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, revision: AtomicU64::new(0) }
    }

    /// Fails if the record has gone back, as when a dump is loaded over it.
    async fn read(&self, control: &dyn ControlStore) -> Result<ControlRecord> {
        let least = self.revision.load(Ordering::Relaxed);
        let record = read(control).await?;
        self.revision.fetch_max(record.revision, Ordering::Relaxed);
        if record.revision < least { Err(changed()) } else { Ok(record) }
    }
}

pub async fn read(control: &dyn ControlStore) -> Result<ControlRecord, Error> {
    if control.keeps_record() { control.record().await } else { Ok(ControlRecord::default()) }
}

/// False if the record names no owner, which the leader of a cluster soon mends. Fails if it names another.
pub fn is_owner(record: &ControlRecord, incarnation: u64) -> Result<bool> {
    match record.get::<Owner>(OWNER_FIELD)? {
        Some(owner) if owner.incarnation != incarnation => Err(Stop::Blocked(
            "the source's record names another cluster as its owner, or another start of this one".into(),
        )),
        named => Ok(named.is_some()),
    }
}

pub fn reservations(record: &ControlRecord) -> Result<Option<Reservations>> {
    Ok(record.get(RESERVATIONS_FIELD)?.map(Reservations::from_record))
}

/// Whether a cluster has moved from the server that has the record `ours` to the one that has `other`.
pub fn has_moved_to(other: &ControlRecord, ours: &ControlRecord) -> bool {
    let [other, ours] = [other, ours].map(|it| reservations(it).ok().flatten());
    other.is_some_and(|other| ours.is_none_or(|ours| other.succeeds(&ours)))
}

/// Whether the cluster has gone back from a promoted standby, which is on this timeline, to the server that has `ours`. Such a standby's
/// record names its own timeline, since a leader has read it.
pub fn is_given_up(standby: &ControlRecord, timeline: u32, ours: &ControlRecord) -> bool {
    let [standby, ours] = [standby, ours].map(|it| reservations(it).ok().flatten());
    standby.zip(ours).is_some_and(|(standby, ours)| {
        standby.origin.database.timeline().is_some_and(|it| it.timeline == timeline)
            && !standby.succeeds(&ours)
    })
}

pub fn last_slot(record: &ControlRecord) -> Result<Option<LastSlot>> {
    Ok(record.get(SLOT_FIELD)?)
}

pub async fn write_last_slot(control: &dyn ControlStore, claim: &Claim, slot: LastSlot) -> Result {
    update(control, claim, SLOT_FIELD, |_| Ok(slot)).await.map(drop)
}

pub fn is_shard(record: &ControlRecord) -> Result<bool> {
    Ok(record.get(SHARD_FIELD)?.unwrap_or(false))
}

pub async fn write_is_shard(control: &dyn ControlStore, claim: &Claim, is_shard: bool) -> Result {
    update(control, claim, SHARD_FIELD, |_| Ok(is_shard)).await.map(drop)
}

pub fn write_ceiling(record: &ControlRecord) -> Result<u64> {
    chosen_ceiling(record).map(|it| it.number)
}

/// Release 0.4 kept further ceilings for single users, and lifted their numbers by 71 minutes at each loss. Those count for
/// everyone, unless they are so high that only a client's own choice can have put them there. Then the user is exempt.
pub fn chosen_ceiling(record: &ControlRecord) -> Result<ChosenCeiling> {
    const WEEK_MICROS: u64 = 7 * 86_400_000_000;
    let own: u64 = record.get(WRITE_CEILING_FIELD)?.unwrap_or(0);
    let users: std::collections::BTreeMap<u64, u64> = record.get(USER_CEILINGS_FIELD)?.unwrap_or_default();
    let mut ceiling = ChosenCeiling { number: own, ..Default::default() };
    for (user, number) in users {
        if number < own + WEEK_MICROS {
            ceiling.number = ceiling.number.max(number + 1);
        } else {
            ceiling.exempt_users.insert(user);
        }
    }
    Ok(ceiling)
}

/// A record travels with a dump, so its masks are of the database that its reservations name.
pub fn schema(record: &ControlRecord) -> Result<(SchemaRecord, Vec<MaskedColumn>)> {
    let mut masks: Vec<MaskedColumn> = record.get(MASKS_FIELD)?.unwrap_or_default();
    if let Some(found) = reservations(record)? {
        masks.iter_mut().for_each(|mask| mask.locate(found.origin.database));
    }
    Ok((record.get(SCHEMA_FIELD)?.unwrap_or_default(), masks))
}

pub async fn write_schema(control: &dyn ControlStore, claim: &Claim, schema: &SchemaRecord) -> Result {
    update(control, claim, SCHEMA_FIELD, |_| Ok(schema)).await.map(drop)
}

pub fn revocations(record: &ControlRecord) -> Result<Revocations> {
    Ok(record.get(REVOCATIONS_FIELD)?.unwrap_or_default())
}

pub async fn merge_revocations(control: &dyn ControlStore, claim: &Claim, orders: &Revocations) -> Result {
    update(control, claim, REVOCATIONS_FIELD, |record| Ok(revocations(record)?.merged(orders)))
        .await
        .map(drop)
}

/// Fails if the reservations are no longer this incarnation's, as after `vacuumlo`. The next connect writes them again.
pub async fn check(control: &dyn ControlStore, claim: &Claim) -> Result {
    match reservations(&claim.read(control).await?)? {
        Some(found) if found.incarnation == claim.incarnation => Ok(()),
        None if !control.keeps_record() => Ok(()),
        _ => Err(changed()),
    }
}

/// Returns them as they were written.
pub async fn write_reservations(
    control: &dyn ControlStore,
    claim: &Claim,
    expected: Option<&Reservations>,
    marks: Reservations,
) -> Result<Reservations> {
    replace_reservations(control, claim, None, expected, marks).await.map(|(marks, _)| marks)
}

/// As [`write_reservations`], by way of [`update_from`].
pub async fn replace_reservations(
    control: &dyn ControlStore,
    claim: &Claim,
    known: Option<ControlRecord>,
    expected: Option<&Reservations>,
    mut marks: Reservations,
) -> Result<(Reservations, ControlRecord)> {
    marks.serial += 1;
    let replace = |record: &ControlRecord| match reservations(record)?.as_ref() == expected {
        true => Ok(marks.to_record()),
        false => Err(changed()),
    };
    let (written, replaced) = update_from(control, claim, known, RESERVATIONS_FIELD, replace).await?;
    Ok((Reservations::from_record(written), replaced))
}

/// Returns the new ceiling, which is at least `wanted`.
pub async fn raise_write_ceiling(control: &dyn ControlStore, claim: &Claim, wanted: u64) -> Result<u64> {
    raise_chosen_ceiling(control, claim, wanted).await.map(|it| it.number)
}

/// In microseconds of the clock. Each raise moves the whole record, and MySQL logs all of it, so one that revocations have
/// made large is raised less often: about once a minute at 1.3 MB.
fn extra_reservation(record: &ControlRecord) -> u64 {
    const USUAL_BYTES: usize = 64 << 10;
    const MICROS_PER_BYTE: u64 = 100;
    let bytes: usize = record.fields.values().map(|value| value.to_string().len()).sum();
    bytes.saturating_sub(USUAL_BYTES) as u64 * MICROS_PER_BYTE
}

pub async fn raise_chosen_ceiling(
    control: &dyn ControlStore,
    claim: &Claim,
    wanted: u64,
) -> Result<ChosenCeiling> {
    let raised =
        |record: &ControlRecord| Ok((wanted + extra_reservation(record)).max(write_ceiling(record)?));
    let (number, replaced) = update_from(control, claim, None, WRITE_CEILING_FIELD, raised).await?;
    Ok(ChosenCeiling { number, ..chosen_ceiling(&replaced)? })
}

/// Leaves the record with no owner and no roster, unless another dataset than this one has taken the source over.
pub async fn release(control: &dyn ControlStore, dataset: Option<u64>) -> Result {
    while control.keeps_record() {
        let record = read(control).await?;
        let Some(found) = reservations(&record)? else { return Ok(control.drop_record().await?) };
        // Whoever starts next must be able to read the rest.
        schema(&record).and(write_ceiling(&record)).and(revocations(&record))?;
        let (field, value) = match found.with_ids_renewed() {
            _ if dataset.is_some_and(|dataset| dataset != found.dataset) => return Ok(()),
            Some(renewed) => (RESERVATIONS_FIELD, serde_json::json!(renewed.to_record())),
            None if !found.roster.is_empty() => {
                let emptied = Reservations { roster: Default::default(), ..found };
                (RESERVATIONS_FIELD, serde_json::json!(emptied.to_record()))
            }
            None if record.fields.contains_key(OWNER_FIELD) => (OWNER_FIELD, serde_json::Value::Null),
            None if last_slot(&record)? != Some(LastSlot::TornDown) => {
                (SLOT_FIELD, serde_json::json!(LastSlot::TornDown))
            }
            None => return Ok(()),
        };
        control.update_record(&record, field, value).await?;
    }
    Ok(())
}

async fn update<T: Serialize>(
    control: &dyn ControlStore,
    claim: &Claim,
    field: &str,
    new_value: impl Fn(&ControlRecord) -> Result<T>,
) -> Result<T> {
    update_from(control, claim, None, field, new_value).await.map(|(value, _)| value)
}

/// A revision that is `known` from this connection spares a read, if it is still the latest. Also returns the one that was replaced.
async fn update_from<T: Serialize>(
    control: &dyn ControlStore,
    claim: &Claim,
    mut known: Option<ControlRecord>,
    field: &str,
    new_value: impl Fn(&ControlRecord) -> Result<T>,
) -> Result<(T, ControlRecord)> {
    let attempt = async |known| {
        let record = match known {
            Some(record) => record,
            None => claim.read(control).await?,
        };
        is_owner(&record, claim.incarnation)?;
        let value = new_value(&record)?;
        let json = serde_json::to_value(&value).expect("the record holds plain data");
        let is_written = !control.keeps_record() || control.update_record(&record, field, json).await?;
        if is_written && control.keeps_record() {
            claim.revision.fetch_max(record.revision + 1, Ordering::Relaxed);
        }
        Ok(is_written.then_some((value, record)))
    };
    loop {
        match attempt(known.take()).await {
            Ok(Some(written)) => return Ok(written),
            // Another field has been written meanwhile, or the record is locked. What is reserved lasts for a while.
            Ok(None) | Err(Stop::Source(Error::Busy(_))) => {
                tokio::time::sleep(Duration::from_millis(1)).await
            }
            Err(stop) => return Err(stop),
        }
    }
}

fn changed() -> Stop {
    Stop::Blocked("our record in the source was removed or changed".into())
}
