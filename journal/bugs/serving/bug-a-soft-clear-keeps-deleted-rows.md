# A soft clear keeps deleted rows

A model found it, in a test that signed a stock app out and in again. The fault is the SDK's. A node cannot repair the damage, so it now prevents it.

## How it showed

On `@powersync/node` 1.1.1, an app called `disconnectAndClear({soft: true})` and connected again. Rows that it had held before stayed when they were deleted or given to another
user, even after a reconnect. Its checksums matched. A full clear and a plain disconnect did no harm.

## Cause

1. The SDK's core, in `powersync_clear`, keeps `ps_oplog` but empties `ps_kv` of all but the client id. That drops the mark `powersync_js_migrated_subkeys`.
2. At the next connect, `migrateToFixedSubkeys`, which the JavaScript SDKs share, sets each key to `powersync_remove_duplicate_key_encoding(key)`. That is NULL for a key that does not end in a quote.
3. A PUT or REMOVE supersedes by key, so none matches again. The old operation keeps its checksum, and so the bucket's sum is right.

## Options

We first concluded from the first four that a node could do nothing. All four try to detect or survive the migration, and none tries to stop it.

| Option | Judgement |
| --- | --- |
| Recognise the request | The client id stays, and of each bucket a request has only the name and the last operation, which stay too. It is a plain reconnect's. |
| Send subkeys that survive the migration | There are none. A key that ends in a quote loses its quotes, and any other becomes NULL. |
| Have the checksum fail | A superseded operation's checksum stays in the sum, so that is the same whether or not the key matched |
| Send CLEAR at each reconnect of a JavaScript SDK | It works, since CLEAR goes by bucket. But every such app would download everything at each reconnect. |
| Send a PUT with no data for each REMOVE | The core shows a row's newest op from any bucket. So this would hide a row that another bucket still has. |
| A PUT with no type or id, in the bookmark | Its key is NULL, the migration's function refuses that, and the migration rolls back. But a request does not say whether its bookmark has the op, and a NULL key supersedes nothing. Either tablets of 0.4.1 never get one, or each connect adds one. |
| **The same PUT in a bucket of its own** | Chosen. The request names `!guard[]` exactly if the tablet has the op. Its op id is 0, so the core never applies it. |

After a soft clear the app now shows nothing and reports an error, until a full clear. A second soft clear did that already, since it met the NULL keys of the first.

**Which SDKs.** We expected the user agent to have the version of `@powersync/common`, where `soft` came with 2.3.0. It has that of `@powersync/shared-internals`: `@powersync/node` 1.1.1 says `powersync-js/1.3.1`,
and the older 0.18.8 says `powersync-js/1.54.0`. `soft` came with 1.3.0, and the newest source that we read, 1.6.1, still has the fault. So the guard goes to 1.3 up to 1.32, if the request is the Rust core's, which the old
numbering had only from 1.33. Close the range in `negotiate.rs` once a release is mended.

**Snapshots.** A snapshot can be cleared before its first stream, and its op log's pages are written by two implementations, for every SDK. It gets a trigger on `ps_kv` instead, which keeps the mark. That is a cure:
soft clears work. A stream cannot deliver a trigger, so the manual gives it to apps, and a test runs the manual's text.

**Cost.** About 80 bytes once, and one entry in each request and whole checkpoint. A live update has none.

**What is left.** A device that was damaged before it got the guard needs one full clear.

## Tests

`testing/sdk/soft-clear.test.ts` checks on all ten clients that only the faulty ones store a guard, and only one. On those it checks the refusal and the trigger. Every other SDK test now runs with the guard.

## The report for the SDK's makers

It has not been sent.

> **`disconnectAndClear({soft: true})` sets every `ps_oplog.key` to NULL at the next connect, so deleted rows stay on the device**
>
> Seen with `@powersync/node` 1.1.1. The code is the same in `@powersync/shared-internals` 1.6.1.
>
> 1. Sync a few rows.
> 2. Call `await db.disconnectAndClear({soft: true})`, and connect again.
> 3. `SELECT count(*) FROM ps_oplog WHERE key IS NULL` now counts every op.
> 4. Delete one of those rows in the source. The REMOVE arrives and the checksums match, but the row stays in the app's table.
> 5. Repeat step 2. Each connect now fails with "Expected a text argument".
>
> `powersync_clear` runs `DELETE FROM ps_kv WHERE key != 'client_id'` for a soft clear too. That removes `powersync_js_migrated_subkeys` while `ps_oplog` is kept, so `requireKeyFormat` runs `migrateToFixedSubkeys` again.
> Its `UPDATE ps_oplog SET key = powersync_remove_duplicate_key_encoding(key)` stores NULL for each key that needs no change, and ops supersede by key.
>
> Either change would fix it: keep that entry of `ps_kv` in a soft clear, or write `SET key = coalesce(powersync_remove_duplicate_key_encoding(key), key) WHERE key IS NOT NULL`. The first is safer,
> since a key that rightly ends in a quoted string would lose its quotes in a second migration. Devices with NULL keys need those buckets downloaded again.
