//! Records clients' write checkpoints, each once a marker has shown that its write is in the log.
//!
//! The rules for the numbers are in [`WriteCheckpoint`]. A user keeps the records of its newest
//! [`Options::clients_per_user`](crate::Options::clients_per_user) client ids. Forgetting an older one is safe, since a
//! client without a record is enrolled again when it connects.

mod quota;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{
    Event, LAST_WRITE_CHECKPOINT, WRITE_CHECKPOINT_PREFIX, WriteCheckpoint, WriteFloor, WriteRequest,
    write_checkpoint_bucket,
};
use bucketsync_row_index::{Key, TableId};

pub use self::quota::Quotas;
use self::quota::{Cost, WaitingPermit};
use crate::handle::Responder;
use crate::outputs::Outputs;
use crate::pipeline::Context;
use crate::record::RowRecord;
use crate::rules::WRITE_CHECKPOINTS;
use crate::stop::Result;
use crate::writer::NewRow;
use crate::{Refusal, Reply};

const MAX_ID_BYTES: usize = 1024;
/// In the row index, marks a [`WriteCheckpoint::Chosen`]. No number has this bit.
const CHOSEN_BIT: u64 = LAST_WRITE_CHECKPOINT + 1;

/// A request that has been admitted, and waits for its marker.
pub struct Pending {
    user_id: String,
    bucket: String,
    request: WriteRequest,
    responder: Responder,
    place: WaitingPermit,
}

impl Pending {
    pub fn needs_number(&self) -> bool {
        !matches!(self.request, WriteRequest::Choose(_))
    }
}

/// The values that are kept in the row index, each as if it were a row.
#[derive(Clone, Copy)]
enum Entry<'a> {
    Floor,
    /// A client's record, by the name of its bucket.
    Client(&'a str),
    /// How many client ids a user has had.
    ClientCount {
        user_id: &'a str,
    },
    /// The key of one of a user's records. The slots are filled in turn, round and round.
    Slot {
        user_id: &'a str,
        slot: u64,
    },
}

/// Refuses a request at once, or returns it to wait for a marker.
pub fn admit(
    cx: &Context,
    quotas: &mut Quotas,
    user_id: String,
    client_id: &str,
    request: WriteRequest,
    responder: Responder,
) -> Result<Option<Pending>> {
    let bucket = write_checkpoint_bucket(&user_id, client_id);
    let admitted = if user_id.len().max(client_id.len()) > MAX_ID_BYTES {
        Err(Refusal::Invalid(format!("a user or client id is over {MAX_ID_BYTES} bytes")))
    } else if let WriteRequest::Choose(0 | CHOSEN_BIT..) = request {
        Err(Refusal::Invalid(format!("a checkpoint request must be from 1 to {LAST_WRITE_CHECKPOINT}")))
    } else {
        let cost = match (client_record(cx, &bucket)?, request) {
            (Some(_), _) => Cost::Request,
            (None, WriteRequest::Enroll) => Cost::Enrollment,
            (None, _) => Cost::NewClient,
        };
        quotas.admit(&user_id, cost, cx.now().into_std())
    };
    match admitted {
        Ok(place) => return Ok(Some(Pending { user_id, bucket, request, responder, place })),
        Err(refusal) => _ = responder.send(Err(refusal)),
    }
    Ok(None)
}

/// Carries out a request whose marker has come, and answers it once that is published.
pub fn record(
    cx: &mut Context,
    Pending { user_id, bucket, request, responder, place }: Pending,
    floor: WriteFloor,
) -> Result {
    let before = client_record(cx, &bucket)?;
    let after = WriteCheckpoint::after(before, request, floor);
    if before.is_none() {
        take_slot(cx, &user_id, &bucket)?;
    }
    if before != Some(after) {
        set_client_record(cx, &bucket, after)?;
    }
    cx.writer.counters.write_checkpoints += u64::from(request != WriteRequest::Enroll);
    cx.writer.when_published(move |_| {
        drop(place);
        _ = responder.send(Ok(Reply::WriteCheckpoint(after.carried(floor))));
    });
    Ok(())
}

/// Assigns a new number, which must be reserved. The caller has just met a marker.
pub fn raise_floor(cx: &mut Context, floor: WriteFloor) -> Result {
    set_entry(cx, Entry::Floor, &floor.number().to_le_bytes(), &Outputs::default(), 0)?;
    cx.writer.event(Event::RaiseWriteFloor(floor));
    Ok(())
}

pub fn write_floor(cx: &Context) -> Result<WriteFloor> {
    Ok(WriteFloor(entry(cx, Entry::Floor)?.map(u64::from_le_bytes)))
}

fn client_record(cx: &Context, bucket: &str) -> Result<Option<WriteCheckpoint>> {
    Ok(entry(cx, Entry::Client(bucket))?.map(|bytes| match u64::from_le_bytes(bytes) {
        bits @ CHOSEN_BIT.. => WriteCheckpoint::Chosen(bits - CHOSEN_BIT),
        number => WriteCheckpoint::unmarked(number),
    }))
}

/// The record is both the data of the bucket's one row, and that row's kept value.
fn set_client_record(cx: &mut Context, bucket: &str, record: WriteCheckpoint) -> Result {
    let bits = match record {
        WriteCheckpoint::Assigned(number) => number,
        WriteCheckpoint::Chosen(number) => number + CHOSEN_BIT,
    };
    let output = bucketsync_rules::Output {
        definition: 0,
        parameters: &bucket[WRITE_CHECKPOINT_PREFIX.len()..],
        object_type: "",
        object_id: "",
        discriminator: 0,
        data: &record.to_string(),
    };
    let (mut outputs, entry) = (Outputs::default(), Entry::Client(bucket));
    let target = cx.rules.target(WRITE_CHECKPOINTS).expect("it is always defined");
    outputs.push(key_of(cx, entry), "", target, output);
    set_entry(cx, entry, &bits.to_le_bytes(), &outputs, 1)
}

/// Gives a new client the user's next slot, and forgets the client that had it.
fn take_slot(cx: &mut Context, user_id: &str, bucket: &str) -> Result {
    let count = entry(cx, Entry::ClientCount { user_id })?.map_or(0, u64::from_le_bytes);
    let slot = Entry::Slot { user_id, slot: count % u64::from(cx.options.clients_per_user) };
    if let Some(oldest) = entry(cx, slot)?.map(|bytes| Key::from_bits(u128::from_le_bytes(bytes))) {
        let stored = cx.writer.get(oldest)?;
        cx.writer.remove(&cx.rules, "", oldest, &RowRecord::decode(&stored)?);
    }
    let (newest, none) = (key_of(cx, Entry::Client(bucket)), Outputs::default());
    set_entry(cx, slot, &newest.bits().to_le_bytes(), &none, 0)?;
    set_entry(cx, Entry::ClientCount { user_id }, &(count + 1).to_le_bytes(), &none, 0)
}

fn key_of(cx: &Context, entry: Entry) -> Key {
    let key = |identity: &[_]| Key::record(TableId::WRITE_CHECKPOINTS, cx.state().seed, identity);
    match entry {
        Entry::Floor => key(&[None]),
        Entry::Client(bucket) => key(&[Some(bucket)]),
        Entry::ClientCount { user_id } => key(&[Some(user_id), None]),
        Entry::Slot { user_id, slot } => key(&[Some(user_id), Some(&slot.to_string())]),
    }
}

fn entry<const LEN: usize>(cx: &Context, entry: Entry) -> Result<Option<[u8; LEN]>> {
    match &*cx.writer.get(key_of(cx, entry).kept())? {
        [] => Ok(None),
        bytes => Ok(Some(bytes.try_into().map_err(|_| Malformed("a write checkpoint is damaged"))?)),
    }
}

fn set_entry(cx: &mut Context, entry: Entry, kept: &[u8], outputs: &Outputs, output_count: usize) -> Result {
    let key = key_of(cx, entry);
    let stored = cx.writer.get(key)?;
    let row = NewRow {
        outputs: outputs.get(0..output_count),
        kept,
        inputs: &[],
        copies: 1,
        omission: None,
        lapsed: &[],
    };
    cx.writer.write(&cx.rules, "", key, &RowRecord::decode(&stored)?, row);
    Ok(())
}
