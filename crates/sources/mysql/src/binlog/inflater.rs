//! The events of a compressed transaction, one at a time, from its bytes as they arrive.

use bytes::{Buf, Bytes, BytesMut};
use zstd::stream::raw::{Decoder, Operation};

use super::event::{Event, HEADER, Needs};
use crate::wire::Take;
use crate::{Error, Result};

pub const MAX_EVENT: usize = (1 << 30) + 1024;
/// How much is inflated at once. A longer event may be skipped.
const STEP: usize = 16 << 10;

pub struct Inflater {
    decoder: Decoder<'static>,
    input: Bytes,
    output: BytesMut,
    /// What is left of a skipped event.
    skipping: usize,
    /// Whether the compressed data has come to an end.
    is_whole: bool,
    /// Whether the last step got no further. zstd takes many such calls in a row for an error.
    is_dry: bool,
}

impl Inflater {
    /// From the start of the event's body.
    pub fn new(body: Bytes) -> Result<Self> {
        const COMPRESSION: usize = 2;
        const ZSTD: &[u8] = &[0];
        let mut rest = &body[..];
        while let field @ 1.. = rest.length()? {
            if rest.counted()? != ZSTD && field == COMPRESSION {
                return Err(Error::protocol("an unknown compression"));
            }
        }
        let (decoder, input) = (Decoder::new().map_err(unreadable)?, body.slice_ref(rest));
        Ok(Self { decoder, input, output: BytesMut::new(), skipping: 0, is_whole: false, is_dry: false })
    }

    /// Only once [`Self::next`] has run dry.
    pub fn feed(&mut self, input: Bytes) {
        self.input = input;
    }

    pub fn is_midway(&self) -> bool {
        !self.is_whole || self.skipping > 0 || !self.output.is_empty()
    }

    pub fn next(&mut self, needs: Needs) -> Result<Option<Event>> {
        loop {
            let skipped = self.skipping.min(self.output.len());
            self.output.advance(skipped);
            self.skipping -= skipped;
            if let Some(&header) = self.output.first_chunk::<HEADER>() {
                let size = (&header[9..]).get_u32_le() as usize;
                if size.min(self.output.len()) > STEP
                    && let Some(event) = Event::skip(&self.output, size, needs)
                {
                    self.skipping = size;
                    return Ok(Some(event));
                }
                if size < HEADER || size > MAX_EVENT && self.output.len() > STEP {
                    return Err(Error::protocol(format!("an event of {size} bytes")));
                }
                if self.output.len() >= size {
                    return Ok(Some(Event::parse(
                        &header,
                        self.output.split_to(size).freeze().slice(HEADER..),
                    )));
                }
            }
            if !self.step()? {
                return Ok(None);
            }
        }
    }

    /// Returns whether it got any further.
    fn step(&mut self) -> Result<bool> {
        if self.is_dry && self.input.is_empty() {
            return Ok(false);
        }
        let start = self.output.len();
        self.output.resize(start + STEP, 0);
        let status =
            self.decoder.run_on_buffers(&self.input, &mut self.output[start..]).map_err(unreadable)?;
        self.output.truncate(start + status.bytes_written);
        self.input.advance(status.bytes_read);
        let has_advanced = status.bytes_read + status.bytes_written > 0;
        self.is_dry = !has_advanced;
        if has_advanced {
            self.is_whole = status.remaining == 0;
        }
        Ok(has_advanced)
    }
}

fn unreadable(why: std::io::Error) -> Error {
    Error::protocol(why.to_string())
}
