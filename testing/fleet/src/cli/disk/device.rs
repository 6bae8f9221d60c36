//! A FUSE file system whose root is one file. It does each read and write at once, and holds the answer back for as long as
//! the queue says.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use fuser::{
    FallocateFlags, FileAttr, FileHandle, Filesystem, INodeNo, KernelConfig, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyEmpty, ReplyWrite, Request, WriteFlags,
};
use parking_lot::Mutex;

use super::queue::{Caps, Queue};

/// The kernel would otherwise keep only 16 requests in flight, and so have a cap of its own.
const DEPTH: u16 = 1024;

type Answer = Box<dyn FnOnce() + Send>;

pub struct Device {
    image: File,
    attributes: FileAttr,
    queue: Mutex<Queue>,
    answers: Sender<(Instant, Answer)>,
}

impl Device {
    pub fn new(image: File, caps: Caps) -> io::Result<Self> {
        let (answers, waiting) = channel::<(Instant, Answer)>();
        thread::spawn(move || {
            for (due, answer) in waiting {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                answer();
            }
        });
        let attributes = FileAttr { ino: INodeNo::ROOT, nlink: 1, ..FileAttr::try_from(&image.metadata()?)? };
        Ok(Self { image, attributes, queue: Queue::new(caps, Instant::now()).into(), answers })
    }

    fn answer_later(&self, bytes: usize, answer: impl FnOnce() + Send + 'static) {
        let _ = self.answers.send((self.queue.lock().admit(bytes, Instant::now()), Box::new(answer)));
    }
}

impl Filesystem for Device {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let _ = (config.set_max_background(DEPTH), config.set_congestion_threshold(DEPTH));
        Ok(())
    }

    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::from_secs(86_400), &self.attributes);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut data = vec![0; size as usize];
        match self.image.read_exact_at(&mut data, offset) {
            Ok(()) => self.answer_later(data.len(), move || reply.data(&data)),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let size = data.len();
        match self.image.write_all_at(data, offset) {
            Ok(()) => self.answer_later(size, move || reply.written(size as u32)),
            Err(error) => reply.error(error.into()),
        }
    }

    /// Discards arrive here. They cost nothing, and keep the image as small as the data.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let mode = nix::fcntl::FallocateFlags::from_bits_truncate(mode.bits());
        match nix::fcntl::fallocate(&self.image, mode, offset as i64, length as i64) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(io::Error::from(error).into()),
        }
    }
}
