//! One transaction's messages: the latest in memory, and the rest compressed in a file with no name.

use std::collections::VecDeque;
use std::io;

use bucketsync_disk::{Extent, NamelessFile};
use bytes::{Buf, BufMut, Bytes};

const BLOCK_BYTES: usize = 256 << 10;
/// The thread that reads the socket does the work, so the level is one of the quick ones.
const LEVEL: i32 = -1;

/// It is written, and then read once.
pub struct SpoolFile {
    file: NamelessFile,
    /// Those in the file that have not been read.
    blocks: VecDeque<Block>,
    /// The messages after those.
    tail: Vec<u8>,
    /// What is left of the block that is being read.
    unread: Bytes,
}

/// Whole messages, each after its length.
struct Block {
    /// Its place among the messages, and their length.
    start: u64,
    len: usize,
    /// A block that is as long in the file is not compressed.
    stored: Extent,
}

impl SpoolFile {
    pub fn new(file: NamelessFile) -> Self {
        Self { file, blocks: VecDeque::new(), tail: Vec::new(), unread: Bytes::new() }
    }

    pub fn is_erased(&self) -> bool {
        self.file.is_erased()
    }

    /// Where the next message would be.
    pub fn len(&self) -> u64 {
        self.tail_start() + self.tail.len() as u64
    }

    pub fn push(&mut self, tag: u8, body: &[u8]) -> io::Result<()> {
        self.tail.put_u32(1 + body.len() as u32);
        self.tail.put_u8(tag);
        let (start, len) = (self.tail_start(), self.tail.len() + body.len());
        if len < BLOCK_BYTES {
            self.tail.put_slice(body);
            return Ok(());
        }
        let packed = if body.len() < BLOCK_BYTES {
            self.tail.put_slice(body);
            Some(zstd::bulk::compress(&self.tail, LEVEL)?).filter(|it| it.len() < len)
        } else {
            None
        };
        // A very large body is not copied.
        let parts = match &packed {
            Some(packed) => [&packed[..], &[]],
            None => [&self.tail[..], &body[..len - self.tail.len()]],
        };
        self.blocks.push_back(Block { start, len, stored: self.file.append(&parts)? });
        self.tail.clear();
        Ok(())
    }

    /// Forgets the message at `place`, and all after it.
    pub fn truncate(&mut self, place: u64) -> io::Result<()> {
        if place < self.tail_start() {
            self.blocks.truncate(self.blocks.partition_point(|block| block.start <= place));
            let last = self.blocks.pop_back().expect("the first block starts at 0");
            self.tail = self.read(&last)?;
            self.file.truncate(last.stored)?;
        }
        self.tail.truncate((place - self.tail_start()) as usize);
        Ok(())
    }

    /// Takes the first message.
    pub fn pop(&mut self) -> io::Result<Option<Bytes>> {
        if self.unread.is_empty() {
            self.unread = match self.blocks.pop_front() {
                Some(block) => self.read(&block)?.into(),
                None => std::mem::take(&mut self.tail).into(),
            };
        }
        Ok(self.unread.try_get_u32().ok().map(|len| self.unread.split_to(len as usize)))
    }

    fn tail_start(&self) -> u64 {
        self.blocks.back().map_or(0, |last| last.start + last.len as u64)
    }

    fn read(&self, block: &Block) -> io::Result<Vec<u8>> {
        let bytes = self.file.read(block.stored)?;
        if bytes.len() < block.len { zstd::bulk::decompress(&bytes, block.len) } else { Ok(bytes) }
    }
}
