//! What the row index knows of a tenant's row, whichever shard has it.

use std::ops::RangeInclusive;

use bucketsync_row_index::{Key, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A seeded hash of the tenant's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TenantId(pub u64);

impl TenantId {
    pub fn of(seed: u64, name: &str) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), seed))
    }

    /// No link is of definition 0, so its keys are free.
    fn link(self) -> Key {
        Key::link(self.0, 0, "")
    }

    /// Each [`Tenancy::member`] of this tenant, and once in a long while those of another.
    pub fn members(self) -> RangeInclusive<Key> {
        self.link().readers()
    }

    /// Each [`Self::move_key`].
    pub fn moves() -> RangeInclusive<Key> {
        Key::link(0, 0, "moves").readers()
    }

    pub fn move_key(self) -> Key {
        Key::from_bits(Self::moves().start().bits() | u128::from(self.0))
    }
}

/// Names a row by its tenant, its table and its key, and so is the same on every shard. At most one record has it: the one that holds
/// the row's ops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenancy {
    pub tenant: TenantId,
    pub row: u64,
}

impl Tenancy {
    /// `table` is a hash of the table's name.
    pub fn new(tenant: TenantId, table: u64, record: Key) -> Self {
        let identity = record.bits() - record.table().records().start().bits();
        Self { tenant, row: xxh3_64_with_seed(&identity.to_le_bytes(), tenant.0 ^ table) }
    }

    /// Stands for the record's key in subkeys.
    pub fn subkey(self) -> Key {
        Key::from_bits(TableId(0).hashed_records().start().bits() | u128::from(self.row))
    }

    /// Where the ordered index has the key of that record, and then whether its shard has deleted the row.
    pub fn member(self) -> Key {
        Key::from_bits(self.tenant.members().start().bits() | u128::from(self.row))
    }
}
