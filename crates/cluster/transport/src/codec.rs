//! Messages as bytes. Each travels in a checksummed frame, after the number of its call.
//!
//! A message is MessagePack with its fields and variants named, so nodes of different releases can talk. A reader
//! skips a field that it does not know. A message that it cannot decode fails that one call, and no other.

use std::io::{self, Write};

use bucketsync_disk::frame;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Room for a log entry of 64 MiB that does not compress, and for what travels with it.
pub const MAX_MESSAGE_BYTES: usize = 68 << 20;

/// The deepest nesting that is decoded. No message comes near it, and it cannot overflow the stack.
const MAX_DEPTH: usize = 32;

/// A message, or why it cannot be decoded.
pub type Decoded<T> = Result<T, String>;

/// Writes a message alone, as a frame would hold it.
pub fn write(message: &impl Serialize, out: &mut impl Write) -> io::Result<()> {
    rmp_serde::encode::write_named(out, message).map_err(io::Error::other)
}

pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Decoded<T> {
    let mut reader = rmp_serde::Deserializer::from_read_ref(bytes);
    reader.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut reader).map_err(|error| error.to_string())
}

/// The size that `message` would take, found without copying it.
pub(crate) fn message_size(message: &impl Serialize) -> io::Result<usize> {
    struct Count(usize);
    impl Write for Count {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut count = Count(0);
    write(message, &mut count).map(|()| count.0)
}

/// The size of the whole frame that starts with `header`.
pub(crate) fn frame_size(header: &[u8; frame::HEADER_BYTES]) -> io::Result<usize> {
    let size = Some(frame::size(header)?).filter(|size| size - frame::HEADER_BYTES <= MAX_MESSAGE_BYTES);
    size.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a message is too large"))
}

pub(crate) fn append_message(call: u64, message: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
    frame::append(out, |out| out.write_all(&call.to_le_bytes()).and_then(|()| write(message, out)))
}

/// Appends a keepalive, which is an empty frame.
pub(crate) fn append_keepalive(out: &mut Vec<u8>) -> io::Result<()> {
    frame::append(out, |_| Ok(()))
}

/// Reads the frame at the start of `bytes`. `None` is a keepalive.
pub(crate) fn read_frame<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<Option<(u64, Decoded<T>)>> {
    let (body, _) = frame::split(bytes)?;
    Ok(body.split_first_chunk().map(|(call, message)| (u64::from_le_bytes(*call), read(message))))
}
