//! A tablet on a session, with the lines in flight between them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bucketsync_client::{Counters, Event, Fault, Mode, Tablet};
use bucketsync_model::{OpId, WireId};
use bucketsync_stream::{Allowance, Hub, Progress, Session};
use bucketsync_wire::{Body, Encoding, Format, StreamRequest, split_documents};
use bytes::Bytes;
use serde_json::json;

use crate::Source;

/// A broken promise.
#[derive(Debug, thiserror::Error)]
pub enum Breach {
    #[error(transparent)]
    Tablet(#[from] Fault),
    #[error(transparent)]
    Server(#[from] bucketsync_stream::Error),
    #[error("the rows at checkpoint {0} are not the source's")]
    WrongRows(OpId),
    #[error("checkpoint {0} is older than one seen before")]
    WentBack(OpId),
    #[error("op {0} is not above the op before it")]
    OutOfOrder(OpId),
}

pub struct Reader {
    user: u32,
    /// As its token gives it.
    pub user_id: String,
    pub tablet: Tablet,
    pub session: Option<Session>,
    in_flight: VecDeque<Bytes>,
    pub takes_any_order: bool,
    /// The bytes that the server is asked for at a time.
    pub budget: usize,
    pub long_line_bytes: Option<usize>,
    /// Whether a line is now and then refused its memory.
    pub is_short_of_memory: bool,
    pub format: Format,
}

impl Reader {
    pub fn new(user: u32, mode: Mode) -> Self {
        let tablet = Tablet::new(format!("tablet{user}"), mode);
        Self {
            user,
            user_id: format!("user{user}"),
            tablet,
            session: None,
            in_flight: VecDeque::new(),
            takes_any_order: user % 4 == 1,
            budget: 1,
            long_line_bytes: None,
            is_short_of_memory: true,
            format: Format::Ndjson,
        }
    }

    /// Another tablet that holds the same, and is not connected.
    #[must_use]
    pub fn twin(&self) -> Self {
        Self { tablet: self.tablet.clone(), ..Self::new(self.user, self.tablet.mode()) }
    }

    /// The caller stands in for the read barrier.
    pub fn connect(&mut self, hub: &Arc<Hub>) -> Result<(), Breach> {
        self.cut();
        let request = serde_json::from_slice(&self.tablet.connect()).expect("the request is valid");
        let request = StreamRequest { takes_any_order: self.takes_any_order, ..request };
        let claims = [("sub".to_owned(), json!(self.user_id))];
        self.session = Some(hub.open(request, claims.into_iter().collect())?);
        Ok(())
    }

    /// Drops the connection, and the lines that had not arrived.
    pub fn cut(&mut self) {
        self.session = None;
        self.in_flight.clear();
    }

    /// Receives up to `lines` lines, and stops at a completed checkpoint, which it returns.
    pub fn read_unjudged(&mut self, lines: usize) -> Result<Option<OpId>, Breach> {
        let format = match self.format {
            Format::Ndjson => bucketsync_client::Format::Ndjson,
            Format::Bson => bucketsync_client::Format::Bson,
        };
        for _ in 0..lines {
            let Some(line) = self.next_line()? else { break };
            let event = self.tablet.receive(format, &line)?;
            if let Event::Data(data) = &event
                && !self.takes_any_order
                && let Some(pair) = data.ops.windows(2).find(|pair| pair[0].op_id >= pair[1].op_id)
            {
                return Err(Breach::OutOfOrder(WireId(pair[1].op_id).op()));
            }
            if let Event::Complete(completion) = event {
                let checkpoint = WireId(completion.checkpoint).op();
                return if self.counters().regressions > 0 {
                    Err(Breach::WentBack(checkpoint))
                } else {
                    Ok(Some(checkpoint))
                };
            }
        }
        Ok(None)
    }

    /// As [`Reader::read_unjudged`], and compares the rows with the source at a completed checkpoint.
    pub fn read(&mut self, lines: usize, source: &Source) -> Result<Option<OpId>, Breach> {
        let completed = self.read_unjudged(lines)?;
        completed.map(|checkpoint| self.judge(checkpoint, source).map(|()| checkpoint)).transpose()
    }

    /// Connects, and reads to a judged checkpoint. Returns what that took.
    pub fn sync(&mut self, hub: &Arc<Hub>, source: &Source) -> Result<Counters, Breach> {
        self.connect(hub)?;
        self.tablet.take_counters();
        self.read(usize::MAX, source)?.expect("a new connection completes a checkpoint");
        Ok(self.counters())
    }

    /// A light tablet keeps no rows, and always passes.
    pub fn judge(&self, checkpoint: OpId, source: &Source) -> Result<(), Breach> {
        if self.tablet.mode() == Mode::Light {
            return Ok(());
        }
        let truth = source.truth(self.user, checkpoint);
        let truth = truth.iter().map(|((table, id), data)| ((*table, id.as_str()), data.as_str()));
        let rows: BTreeMap<_, _> =
            self.tablet.rows().map(|(row, data)| ((&*row.table, &*row.id), data)).collect();
        if rows.into_iter().eq(truth) { Ok(()) } else { Err(Breach::WrongRows(checkpoint)) }
    }

    pub fn next_request(&self) -> StreamRequest {
        serde_json::from_slice(&self.tablet.clone().connect()).expect("the request is valid")
    }

    /// Whether that node may serve it without a read barrier.
    pub fn is_covered_by(&self, hub: &Hub) -> bool {
        hub.history().is_ok_and(|it| it.covers(&self.next_request().buckets, &hub.store().snapshot()))
    }

    pub fn counters(&self) -> Counters {
        self.tablet.counters()
    }

    fn next_line(&mut self) -> Result<Option<Bytes>, Breach> {
        let Some(session) = &mut self.session else { return Ok(None) };
        let mut progress = Progress::More;
        while self.in_flight.is_empty() && progress != Progress::Idle {
            let mut body = Body::new(self.format, Encoding::Identity);
            // Now and then a line is refused its memory, and a step may not block.
            let is_prepaid = !self.is_short_of_memory || matches!(progress, Progress::NeedsMemory(_));
            let allowance = Allowance {
                bytes: self.budget,
                long_line_bytes: self.long_line_bytes,
                may_make_long_line: true,
                may_block: session.is_catching_up(),
                reserve: &mut |bytes| is_prepaid || !(bytes / 6).is_multiple_of(5),
            };
            progress = session.advance(&mut body, allowance)?;
            for chunk in body.take() {
                match self.format {
                    Format::Ndjson => {
                        self.in_flight.extend(
                            chunk.split_inclusive(|byte| *byte == b'\n').map(|line| chunk.slice_ref(line)),
                        );
                    }
                    Format::Bson => self.in_flight.extend(split_documents(chunk)),
                }
            }
        }
        Ok(self.in_flight.pop_front())
    }
}
