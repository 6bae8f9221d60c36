//! One transaction's messages: the latest in memory, and the rest in a file with no name.

use std::collections::VecDeque;
use std::io;

use bucketsync_disk::NamelessFile;
use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const BLOCK_BYTES: usize = 256 << 10;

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
    start: u64,
    len: usize,
    hash: u64,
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
        // The body may be very large, so it is not copied.
        let mut hasher = Xxh3::new();
        for (part, offset) in [(&*self.tail, 0), (body, self.tail.len())] {
            self.file.write_at(start + offset as u64, part)?;
            hasher.update(part);
        }
        self.blocks.push_back(Block { start, len, hash: hasher.digest() });
        self.tail.clear();
        Ok(())
    }

    /// Forgets the message at `place`, and all after it.
    pub fn truncate(&mut self, place: u64) -> io::Result<()> {
        if place < self.tail_start() {
            self.blocks.truncate(self.blocks.partition_point(|block| block.start <= place));
            let last = self.blocks.pop_back().expect("the first block starts at 0");
            self.tail = self.read(&last)?;
            self.file.truncate(last.start)?;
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
        let bytes = self.file.read_at(block.start, block.len)?;
        match xxh3_64(&bytes) == block.hash {
            true => Ok(bytes),
            false => Err(io::Error::other("the disk gave back other bytes than were written")),
        }
    }
}
