# A moved row lost its stamps

**Found by.** A tester of 0.5.0.

**How it showed.** After a move between partitions, one edit was dropped as a conflict and another overwrote the
office's. Copying a tenant made each queued edit a conflict.

**Cause.** Such a move is a delete and an insert, and `stamp()` stamped each insert afresh.

**Fix.** An insert keeps the stamps that it brings. The backend takes `stamps` out of a device's values. A stamp also
has the time, since two shards use the same transaction numbers.

**Cost.** Nine more characters in a stamp. Keeping every insert's stamps
[hid an edit](bug-a-reloaded-row-hid-the-offices-edit.md), so a copy now needs a setting.

**Test.** `testing/sdk/uploads/seeded.test.ts`.
