//! How much one row may make. Its ops and its changes to the row index have to fit one entry of 64 MiB.

const MAX_DATA_BYTES: usize = 30 << 20;
const MAX_NAME_BYTES: usize = 4 << 20;
/// For the data, the names in the PUTs and in the record, the kept values and the drafts. The rest of the entry is for the
/// REMOVEs of the row's last version, and its marks.
const MAX_TOTAL_BYTES: usize = 54 << 20;
/// Roughly what an op takes besides its strings.
const OP_OVERHEAD_BYTES: usize = 64;
/// The same for a stored draft.
const DRAFT_OVERHEAD_BYTES: usize = 32;
/// A timed grant has drafts for this many stretches of time, at most.
const STRETCHES: usize = 4;

pub const TOO_LARGE: &str = "its copies in all its buckets add up to over 30 MiB, or 4 MiB of names";
pub const CROWDED: &str =
    "its copies leave no room for those of a second sync config, which gets them once it is active";

/// What the further copies that a row has at one time may take.
#[derive(Clone, Copy)]
pub struct Room {
    data_bytes: usize,
    name_bytes: usize,
    total_bytes: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { data_bytes: MAX_DATA_BYTES, name_bytes: MAX_NAME_BYTES, total_bytes: MAX_TOTAL_BYTES }
    }
}

impl Room {
    /// Returns false, and takes nothing, if the copy does not fit.
    pub fn take<const N: usize>(&mut self, names: [&str; N], data: &str) -> bool {
        let name_bytes = OP_OVERHEAD_BYTES + names.map(str::len).iter().sum::<usize>();
        self.take_bytes(data.len(), name_bytes, data.len() + 2 * name_bytes)
    }

    fn take_bytes(&mut self, data: usize, names: usize, total: usize) -> bool {
        let fits = data <= self.data_bytes && names <= self.name_bytes && total <= self.total_bytes;
        if fits {
            self.data_bytes -= data;
            self.name_bytes -= names;
            self.total_bytes -= total;
        }
        fits
    }

    /// For what the row index keeps of the row.
    pub fn set_aside(&mut self, bytes: usize) {
        self.total_bytes = self.total_bytes.saturating_sub(bytes);
    }
}

/// What a row's further drafts may take. They are for all times, so their copies are counted only when they are placed.
pub struct DraftRoom(Room);

impl Default for DraftRoom {
    fn default() -> Self {
        Self(Room {
            data_bytes: STRETCHES * MAX_DATA_BYTES,
            name_bytes: STRETCHES * MAX_NAME_BYTES,
            total_bytes: MAX_DATA_BYTES + MAX_NAME_BYTES,
        })
    }
}

impl DraftRoom {
    /// Data that repeats that of the last draft is stored once.
    pub fn take<const N: usize>(&mut self, names: [&str; N], data: &str, is_repeated: bool) -> bool {
        let name_bytes = DRAFT_OVERHEAD_BYTES + names.map(str::len).iter().sum::<usize>();
        self.0.take_bytes(data.len(), name_bytes, name_bytes + if is_repeated { 0 } else { data.len() })
    }

    /// Whether encoded drafts of this size may be stored.
    pub fn holds(bytes: usize) -> bool {
        bytes <= Self::default().0.total_bytes
    }
}
