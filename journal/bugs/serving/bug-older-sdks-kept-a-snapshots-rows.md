# Older SDKs never deleted a snapshot's rows

**Found by** a model, in the test of clients and access.

**How it showed.** After a snapshot, `@powersync/node` 0.4.5 kept deleted and revoked rows under matching checksums. 0.2.0 could not open the file.

**Cause.** Those SDKs put a subkey in quotes within a row's key, and ignore the flag that says that the file does not. No later op matched a
row of the snapshot.

**Options.**
- Quoted keys and no flag suit every JavaScript SDK, but no other, and each current one would rewrite every key at its first connect.
- A trigger that spoils the checksums for an SDK that has not migrated the file would heal it, by handing it a state that fails its check.
- The package cannot import the app's SDK to ask for its version. It does send the schema, as the SDK writes it.

**Fix.** The node refuses a schema that an SDK wrote, if it has no `raw_tables`. In the published packages, `@powersync/common` 1.33.2 has the
flag and no such list, and 1.34.0 has both. So every SDK that is served knows the flag, and a few that do sync without a snapshot. Since the node
decides, installed copies of the package are covered too. A request with no schema still cannot be judged.

**Test.** `an_sdk_from_before_raw_tables_is_refused`.
