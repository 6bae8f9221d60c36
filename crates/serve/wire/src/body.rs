//! A response body, put together from shared blocks and a connection's own lines.

use std::cell::RefCell;
use std::io::{self, Read};
use std::mem;

use bytes::Bytes;
use crc32fast::Hasher;

use crate::{Effort, Encoding, Format, Line, compress, zstd_blocks};

/// A shorter block is copied, which is cheaper than a reference count and a slot in a vectored write.
const WORTH_SHARING: usize = 2048;

/// A larger buffer is freed after use.
const MAX_SPARE_BYTES: usize = 512 << 10;
const MOST_UNUSED_BYTES: usize = 16 << 10;

thread_local! {
    /// Plain lines are written to the same memory each time, which is then still in the processor's cache.
    /// One buffer is for a body, and one for a block that is encoded meanwhile.
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

fn spare() -> Vec<u8> {
    SPARES.with_borrow_mut(Vec::pop).unwrap_or_default()
}

fn recycle(mut buffer: Vec<u8>) {
    buffer.clear();
    SPARES.with_borrow_mut(|spares| {
        if spares.len() < 2 && buffer.capacity() <= MAX_SPARE_BYTES {
            spares.push(buffer);
        }
    });
}

/// Lines that are ready to go into any [`Body`] of the same format and encoding. An uncompressed block suits
/// any encoding, and is compressed together with its neighbours. Cloning one copies nothing.
#[derive(Clone, Debug)]
pub struct EncodedLines {
    bytes: Bytes,
    plain_len: u32,
    /// The CRC of the plain bytes. Only gzip needs it.
    crc: u32,
    kind: (Format, Encoding),
    effort: Effort,
}

impl EncodedLines {
    pub fn encode(line: &Line<'_>, format: Format, encoding: Encoding, effort: Effort) -> Self {
        let mut plain = spare();
        line.write(format, &mut plain);
        let block = Self::compress(&plain, (format, encoding), effort, |out| {
            compress::append(encoding, effort, &plain, out)
        });
        recycle(plain);
        block
    }

    /// Encodes any bytes, for a response that is not made of lines.
    pub fn of(plain: &[u8], format: Format, encoding: Encoding) -> Self {
        Self::compress(plain, (format, encoding), Effort::Quick, |out| {
            compress::append_records(encoding, plain, out)
        })
    }

    fn compress(
        plain: &[u8],
        (format, encoding): (Format, Encoding),
        effort: Effort,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        let plain_len = plain.len() as u32;
        let crc = if encoding == Encoding::Gzip { crc32fast::hash(plain) } else { 0 };
        let mut compressed = Vec::new();
        let encoded = if encoding == Encoding::Identity {
            plain
        } else {
            append(&mut compressed);
            &compressed
        };
        // Blocks are cached by their length, so they must hold no spare capacity.
        let bytes = Bytes::copy_from_slice(encoded);
        Self { bytes, plain_len, crc, kind: (format, encoding), effort }
    }

    /// Whether encoding its lines again at this effort would gain nothing.
    pub fn is_as_small_as(&self, effort: Effort) -> bool {
        self.effort >= effort || self.kind.1 == Encoding::Identity
    }

    /// Its size on the wire, and in memory.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Takes the encoded bytes out, for a caller that stores them elsewhere. What is left only describes them.
    pub fn take_bytes(&mut self) -> Bytes {
        mem::take(&mut self.bytes)
    }

    /// Undoes [`EncodedLines::take_bytes`].
    pub fn with_bytes(&self, bytes: Bytes) -> Self {
        Self { bytes, ..self.clone() }
    }

    /// Gives back the plain bytes that [`EncodedLines::of`] was given.
    pub fn decode(&self) -> io::Result<Vec<u8>> {
        let mut plain = vec![0; self.plain_len()];
        let (header, bytes) = (compress::header(self.kind.1), &self.bytes[..]);
        match self.kind.1 {
            Encoding::Gzip => flate2::bufread::GzDecoder::new(header.chain(bytes)).read_exact(&mut plain)?,
            Encoding::Zstd => zstd::Decoder::with_buffer(header.chain(bytes))?.read_exact(&mut plain)?,
            _ => plain = bytes.to_vec(),
        }
        Ok(plain)
    }

    /// Its size before compression.
    pub fn plain_len(&self) -> usize {
        self.plain_len as usize
    }
}

/// A place between two pieces of a [`Body`].
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    taken: u64,
    offset: usize,
    plain_total: u64,
    crc: u32,
}

/// One connection's response. After [`Body::take`] it holds no heap memory.
#[derive(Debug)]
pub struct Body {
    format: Format,
    encoding: Encoding,
    /// How hard to compress the lines that come from now on.
    pub effort: Effort,
    /// What is pending is `chunks`, then `tail`, then `plain`.
    chunks: Vec<Bytes>,
    chunks_len: usize,
    tail: Vec<u8>,
    /// Adjacent private lines, which will be compressed together.
    plain: Vec<u8>,
    /// The CRC of all plain bytes so far, for gzip's trailer.
    crc: Hasher,
    plain_total: u64,
    /// How often it has been [taken](Body::take).
    taken: u64,
}

impl Body {
    pub fn new(format: Format, encoding: Encoding) -> Self {
        assert!(encoding != Encoding::Messages || format == Format::Bson, "a WebSocket carries only BSON");
        let tail = compress::header(encoding).to_vec();
        let (chunks, plain) = Default::default();
        Self {
            format,
            encoding,
            effort: Effort::Quick,
            chunks,
            chunks_len: 0,
            tail,
            plain,
            crc: Hasher::new(),
            plain_total: 0,
            taken: 0,
        }
    }

    pub fn format(&self) -> Format {
        self.format
    }

    pub fn encoding(&self) -> Encoding {
        self.encoding
    }

    /// Appends a line that no other connection wants.
    pub fn line(&mut self, line: &Line<'_>) {
        let format = self.format;
        let out = if self.encoding == Encoding::Identity { &mut self.tail } else { self.plain() };
        let before = out.len();
        line.write(format, out);
        self.plain_total += (out.len() - before) as u64;
    }

    /// # Panics
    /// If the block was made for another format or encoding.
    pub fn block(&mut self, block: &EncodedLines) {
        self.plain_total += u64::from(block.plain_len);
        if block.kind == (self.format, Encoding::Identity) && self.encoding != Encoding::Identity {
            return self.plain().extend_from_slice(&block.bytes);
        }
        assert_eq!(block.kind, (self.format, self.encoding), "a block must suit its body");
        self.compress_pending();
        if self.encoding == Encoding::Gzip {
            self.crc.combine(&Hasher::new_with_initial_len(block.crc, block.plain_len.into()));
        }
        if block.len() < WORTH_SHARING {
            self.tail.extend_from_slice(&block.bytes);
        } else {
            self.cut_tail();
            self.push(block.bytes.clone());
        }
    }

    /// Ends the text that is being compressed, so that what follows stands alone.
    pub fn mark(&mut self) -> Mark {
        self.compress_pending();
        let (taken, plain_total) = (self.taken, self.plain_total);
        Mark { taken, offset: self.len(), plain_total, crc: self.crc.clone().finalize() }
    }

    /// A copy of all that it has been given since one of its marks, unless that has been taken or is over `max_bytes`.
    pub fn since(&mut self, start: Mark, max_bytes: usize) -> Option<EncodedLines> {
        let end = Some(self.mark()).filter(|end| end.taken == start.taken)?;
        let len = Some(end.offset - start.offset).filter(|&len| len <= max_bytes)?;
        let (mut bytes, mut skipped) = (Vec::with_capacity(len), start.offset);
        for piece in self.chunks.iter().map(|chunk| &chunk[..]).chain([&self.tail[..]]) {
            bytes.extend_from_slice(piece.get(skipped..).unwrap_or_default());
            skipped = skipped.saturating_sub(piece.len());
        }
        // Combining CRCs is an exclusive or, and so also takes the first part's out of the whole's.
        let (mut crc, plain_len) = (Hasher::new_with_initial(start.crc), end.plain_total - start.plain_total);
        crc.combine(&Hasher::new_with_initial_len(end.crc, plain_len));
        Some(EncodedLines {
            bytes: bytes.into(),
            plain_len: plain_len.try_into().ok().filter(|&len| len > 0)?,
            crc: crc.finalize(),
            kind: (self.format, self.encoding),
            effort: self.effort,
        })
    }

    /// The bytes pending. Lines that are not yet compressed count at their plain size.
    pub fn len(&self) -> usize {
        self.chunks_len + self.tail.len() + self.plain.len()
    }

    /// The size, before compression, of all that it has ever been given.
    pub fn plain_total(&self) -> u64 {
        self.plain_total
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Hands over all that is pending, for one vectored write. No chunk is empty, and each holds whole
    /// lines if they are not compressed, or are [`Encoding::Messages`].
    pub fn take(&mut self) -> Vec<Bytes> {
        self.compress_pending();
        self.cut_tail();
        (self.chunks_len, self.taken) = (0, self.taken + 1);
        mem::take(&mut self.chunks)
    }

    /// Appends what ends the response. Only [`Body::take`] may follow.
    pub fn finish(&mut self) {
        self.compress_pending();
        if self.encoding == Encoding::Gzip {
            self.tail.extend_from_slice(&compress::DEFLATE_END);
            self.tail.extend_from_slice(&self.crc.clone().finalize().to_le_bytes());
            self.tail.extend_from_slice(&(self.plain_total as u32).to_le_bytes());
        } else if self.encoding == Encoding::Zstd {
            self.tail.extend_from_slice(&zstd_blocks::FRAME_END);
        }
    }

    /// Compresses the lines so far, which [`Body::take`] would otherwise do, perhaps on a busier thread.
    pub fn compress_pending(&mut self) {
        if self.plain.is_empty() {
            return;
        }
        if self.encoding == Encoding::Gzip {
            self.crc.update(&self.plain);
        }
        compress::append(self.encoding, self.effort, &self.plain, &mut self.tail);
        recycle(mem::take(&mut self.plain));
    }

    fn plain(&mut self) -> &mut Vec<u8> {
        if self.plain.capacity() == 0 {
            self.plain = spare();
        }
        &mut self.plain
    }

    fn cut_tail(&mut self) {
        if !self.tail.is_empty() {
            let mut tail = mem::take(&mut self.tail);
            // A compressor reserves room for its worst case, and a stream is charged only for what it has to send.
            if tail.capacity() - tail.len() > MOST_UNUSED_BYTES {
                tail.shrink_to_fit();
            }
            self.push(tail.into());
        }
    }

    fn push(&mut self, chunk: Bytes) {
        self.chunks_len += chunk.len();
        self.chunks.push(chunk);
    }
}
