# Base64 was stored as letters

**Found by.** A tester of 0.5.0.

**How it showed.** A signature that was synced by `base64()` was stored as the letters of its base64.

**Cause.** The escape format of `bytea` takes any text.

**Fix.** The table's options name the encoding. Without one, `check()` throws, and only `\x…` is accepted. Guessing was
rejected, since every even run of hex digits of the right length is also base64.

**Cost.** One line of options for each such column.

**Test.** `testing/sdk/uploads/tables.test.ts`, "bytes are stored as bytes…", and `testing/sdk/uploads/seeded.test.ts`.
