# A write that could never pass blocked a device

**Found by.** A tester of 0.5.0.

**How it showed.** A CASE with no branch, a view's computed column, an emoji in WIN1252, or `''` in `stamps` kept a
queue from ever draining.

**Cause.** Unlisted errors were retried. Keeping the upload failed on the same character. The device threw on stamps
that were not JSON.

**Fix.** Only listed errors are retried. What is kept is ASCII JSON, and a reason is escaped if the database cannot
store it. Unreadable stamps count as none.

**Cost.** An unlisted passing error now refuses an upload, which the office must apply again. A write that always
outlasts `statement_timeout` is still retried.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a write that Postgres will never take…", and
`testing/sdk/uploads-device.test.ts`.
