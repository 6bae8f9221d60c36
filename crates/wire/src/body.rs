//! A response body, put together from shared blocks and a connection's own lines.

use std::mem;

use bytes::Bytes;
use crc32fast::Hasher;

use crate::{Encoding, Format, Line, compress};

/// A shorter block is copied, which is cheaper than a reference count and a slot in a vectored write.
const WORTH_SHARING: usize = 2048;

/// Lines that are encoded and compressed, ready to go into any [`Body`] of the same format and encoding.
/// Cloning one copies nothing.
#[derive(Clone, Debug)]
pub struct Block {
    bytes: Bytes,
    plain_len: u32,
    /// Of the plain bytes. Only gzip needs it.
    crc: u32,
    kind: (Format, Encoding),
}

impl Block {
    pub fn encode(line: &Line<'_>, format: Format, encoding: Encoding) -> Self {
        Self::encode_all(std::slice::from_ref(line), format, encoding)
    }

    pub fn encode_all(lines: &[Line<'_>], format: Format, encoding: Encoding) -> Self {
        let mut plain = Vec::new();
        lines.iter().for_each(|line| line.write(format, &mut plain));
        let plain_len = plain.len() as u32;
        let crc = if encoding == Encoding::Gzip { crc32fast::hash(&plain) } else { 0 };
        let mut encoded = Vec::new();
        match encoding {
            Encoding::Identity => encoded = plain,
            _ => compress::append(encoding, &plain, &mut encoded),
        }
        // Blocks are cached by their length, so they must hold no spare capacity.
        Self { bytes: Bytes::copy_from_slice(&encoded), plain_len, crc, kind: (format, encoding) }
    }

    /// Its size on the wire, and in memory.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Its size before compression.
    pub fn plain_len(&self) -> usize {
        self.plain_len as usize
    }
}

/// One connection's response. After [`Body::take`] it holds no heap memory.
#[derive(Debug)]
pub struct Body {
    format: Format,
    encoding: Encoding,
    /// What is pending is `chunks`, then `tail`, then `plain`.
    chunks: Vec<Bytes>,
    chunks_len: usize,
    tail: Vec<u8>,
    /// Adjacent private lines, which will be compressed together.
    plain: Vec<u8>,
    /// Of all plain bytes so far, for gzip's trailer.
    crc: Hasher,
    plain_total: u32,
}

impl Body {
    pub fn new(format: Format, encoding: Encoding) -> Self {
        let tail = if encoding == Encoding::Gzip { compress::GZIP_HEADER.to_vec() } else { Vec::new() };
        let (chunks, plain) = Default::default();
        Self { format, encoding, chunks, chunks_len: 0, tail, plain, crc: Hasher::new(), plain_total: 0 }
    }

    pub fn format(&self) -> Format {
        self.format
    }

    pub fn encoding(&self) -> Encoding {
        self.encoding
    }

    /// Appends a line that no other connection wants.
    pub fn line(&mut self, line: &Line<'_>) {
        let out = if self.encoding == Encoding::Identity { &mut self.tail } else { &mut self.plain };
        line.write(self.format, out);
    }

    /// # Panics
    /// If the block was made for another format or encoding.
    pub fn block(&mut self, block: &Block) {
        assert_eq!(block.kind, (self.format, self.encoding), "a block must suit its body");
        self.compress_pending();
        if self.encoding == Encoding::Gzip {
            self.crc.combine(&Hasher::new_with_initial_len(block.crc, block.plain_len.into()));
            self.plain_total = self.plain_total.wrapping_add(block.plain_len);
        }
        if block.len() < WORTH_SHARING {
            self.tail.extend_from_slice(&block.bytes);
        } else {
            self.cut_tail();
            self.push(block.bytes.clone());
        }
    }

    /// The bytes pending. Lines that are not yet compressed count at their plain size.
    pub fn len(&self) -> usize {
        self.chunks_len + self.tail.len() + self.plain.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Hands over all that is pending, for one vectored write. No chunk is empty, and without compression
    /// each holds whole lines.
    pub fn take(&mut self) -> Vec<Bytes> {
        self.compress_pending();
        self.cut_tail();
        self.plain = Vec::new();
        self.chunks_len = 0;
        mem::take(&mut self.chunks)
    }

    /// Appends what ends the response. Only [`Body::take`] may follow.
    pub fn finish(&mut self) {
        self.compress_pending();
        if self.encoding == Encoding::Gzip {
            self.tail.extend_from_slice(&compress::DEFLATE_END);
            self.tail.extend_from_slice(&self.crc.clone().finalize().to_le_bytes());
            self.tail.extend_from_slice(&self.plain_total.to_le_bytes());
        }
    }

    /// Compresses the lines so far, which [`Body::take`] would otherwise do, perhaps on a busier thread.
    pub fn compress_pending(&mut self) {
        if self.plain.is_empty() {
            return;
        }
        if self.encoding == Encoding::Gzip {
            self.crc.update(&self.plain);
            self.plain_total = self.plain_total.wrapping_add(self.plain.len() as u32);
        }
        compress::append(self.encoding, &self.plain, &mut self.tail);
        self.plain.clear();
    }

    fn cut_tail(&mut self) {
        if !self.tail.is_empty() {
            let tail = mem::take(&mut self.tail);
            self.push(tail.into());
        }
    }

    fn push(&mut self, chunk: Bytes) {
        self.chunks_len += chunk.len();
        self.chunks.push(chunk);
    }
}
