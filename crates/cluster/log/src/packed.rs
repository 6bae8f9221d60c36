//! Entries as they are stored and sent: compressed once, by the leader.

use std::cell::RefCell;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use parking_lot::Mutex;

/// The levels of zstd for the two parts. The voters' is mostly hashes, so only long repeats are looked for there.
const LEVELS: (i32, i32) = (1, -7);

thread_local! {
    /// Setting one up costs a fifth as much as unpacking a usual entry.
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default();
}

/// The most that an entry's two parts may hold together.
pub const MAX_ENTRY_BYTES: usize = 64 << 20;

/// One entry of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// Reaches every node.
    pub shared: Bytes,
    /// Reaches voters. A read replica sees it empty.
    pub voters_only: Bytes,
}

/// One zstd frame, or nothing.
#[derive(Clone, Default)]
pub struct Packed {
    frame: Bytes,
    /// What the leader packed, until it applies the entry and so need not unpack it.
    plain: Option<Arc<Mutex<Option<Bytes>>>>,
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        self.frame == other.frame
    }
}

impl Eq for Packed {}

impl From<Bytes> for Packed {
    fn from(frame: Bytes) -> Self {
        Self { frame, plain: None }
    }
}

impl Packed {
    pub fn frame(&self) -> Bytes {
        self.frame.clone()
    }

    pub fn new(plain: &[u8]) -> io::Result<Self> {
        Self::at_level(plain, LEVELS.0)
    }

    fn at_level(plain: &[u8], level: i32) -> io::Result<Self> {
        if plain.is_empty() {
            return Ok(Self::default());
        }
        let mut frame = COMPRESSOR.with_borrow_mut(|zstd| {
            zstd.set_compression_level(level)?;
            zstd.compress(plain)
        })?;
        frame.shrink_to_fit();
        Ok(Self { frame: frame.into(), plain: None })
    }

    fn keeping(plain: &Bytes, level: i32) -> io::Result<Self> {
        Ok(Self { plain: Some(Arc::new(Some(plain.clone()).into())), ..Self::at_level(plain, level)? })
    }

    pub fn unpack(&self) -> io::Result<Bytes> {
        if self.frame.is_empty() {
            return Ok(Bytes::new());
        }
        if let Some(plain) = self.plain.as_ref().and_then(|plain| plain.lock().take()) {
            return Ok(plain);
        }
        match zstd::zstd_safe::get_frame_content_size(&self.frame) {
            Ok(Some(size)) if size <= MAX_ENTRY_BYTES as u64 => {
                Ok(DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&self.frame, size as usize))?.into())
            }
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a compressed entry is malformed")),
        }
    }
}

/// The body of a log entry.
#[derive(Clone, PartialEq, Eq)]
pub enum Data {
    /// For the machine. The parts are packed apart, so that a read replica can be sent one without the other.
    Loaded { shared: Packed, voters_only: Packed },
    /// Says that only a program of this revision, or a later one, may take the entries that follow. The machine never sees it.
    Gate(u32),
    /// Stands for a body that was left on disk. Trying to send or store it is an error.
    OnDisk,
}

impl Data {
    pub fn new(entry: &Entry) -> io::Result<Self> {
        Ok(Self::Loaded {
            shared: Packed::keeping(&entry.shared, LEVELS.0)?,
            voters_only: Packed::keeping(&entry.voters_only, LEVELS.1)?,
        })
    }

    /// The shared part and the voters' part.
    pub(crate) fn parts(&self) -> io::Result<(&Packed, &Packed)> {
        match self {
            Self::Loaded { shared, voters_only } => Ok((shared, voters_only)),
            Self::Gate(_) => Err(io::Error::other("a gate has nothing for the machine")),
            Self::OnDisk => Err(io::Error::other("the entry was not loaded")),
        }
    }

    pub fn unpack(&self, with_voter_part: bool) -> io::Result<Entry> {
        let (shared, voters_only) = self.parts()?;
        let voters_only = if with_voter_part { voters_only.unpack()? } else { Bytes::new() };
        Ok(Entry { shared: shared.unpack()?, voters_only })
    }

    pub fn drop_voter_part(&mut self) {
        if let Self::Loaded { voters_only, .. } = self {
            *voters_only = Packed::default();
        }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::Loaded { shared, voters_only } => shared.frame.len() + voters_only.frame.len(),
            Self::Gate(_) | Self::OnDisk => 0,
        }
    }
}

// Raft traces entries, and they hold rows: print only sizes.
impl fmt::Display for Data {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} bytes", self.size())
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl fmt::Debug for Packed {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} bytes", self.frame.len())
    }
}
