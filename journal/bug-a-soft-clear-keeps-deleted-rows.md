# A soft clear keeps deleted rows

A model found it, in a test that signed a stock app out and in again. The fault is the SDK's, and it is open.

## How it showed

On `@powersync/node` 1.1.1, an app called `disconnectAndClear({soft: true})` and connected again. Rows that it had held before stayed when they were deleted or given to another
user, even after a reconnect. Its checksums matched. A full clear and a plain disconnect did no harm.

## Cause

1. The SDK's core, in `powersync_clear`, keeps `ps_oplog` but empties `ps_kv` of all but the client id. That drops the mark `powersync_js_migrated_subkeys`.
2. At the next connect, `migrateToFixedSubkeys`, which the JavaScript SDKs share, sets each key to `powersync_remove_duplicate_key_encoding(key)`. That is NULL for a key that does not end in a quote.
3. A PUT or REMOVE supersedes by key, so none matches again. The old operation keeps its checksum, and so the bucket's sum is right.

## Why a node cannot prevent it

| Option | Why not |
| --- | --- |
| Recognise the request | The client id stays, and of each bucket a request has only the name and the last operation, which stay too. It is a plain reconnect's. |
| Send subkeys that survive the migration | There are none. A key that ends in a quote loses its quotes, and any other becomes NULL. |
| Have the checksum fail | A superseded operation's checksum stays in the sum, so that is the same whether or not the key matched |
| Send CLEAR at each reconnect of a JavaScript SDK | It works, since CLEAR goes by bucket. But every such app would download everything at each reconnect. |

## Test

`known_issue_a_soft_clear_keeps_deleted_rows`, in `testing/sdk/sync.test.ts`, fails once the SDK is mended. It also shows that a full clear mends the device.
