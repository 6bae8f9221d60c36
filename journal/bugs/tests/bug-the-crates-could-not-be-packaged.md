# The crates could not be packaged

**Found** by following docs/releases.md in a fresh clone. `cargo package` failed with "no matching package named `bucketsync-ingest`".

**Cause.** Cargo drops a development dependency from a package only if it has no version. The ingest core's tests use `bucketsync-ingest-postgres`, which depends
on the core, so neither could be packaged first. With that mended, the same error named `bucketsync-client`, a test crate that is not packaged at all.

**Fix.** Both are named by path alone. No build or test reads those versions, so the `lint` stage now runs the command that failed. It takes 17 s of CPU.
