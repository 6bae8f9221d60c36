# A package for uploads

## The problem

The app guide told people to copy the example's upload code. A model's trial as a new user found that it stranded field work. When a job was reassigned while its technician was offline, the upload was refused,
and Postgres kept only a hash and a reason. After a column was renamed, an old app's uploads were refused for good. Users saw "violates row-level security policy" and "answered 500".

## What was built

`clients/uploads` has a device's side with no dependency, and a backend's side for `pg`. A refused upload goes into `refused_uploads` in the same transaction as its receipt.

| Question | Options | Choice |
| --- | --- | --- |
| The column's type for a kept upload | `jsonb` refuses `\u0000` and half a surrogate pair, which SQLite lets a user store. The insert would fail, and the device would retry for ever. | `json` |
| Whose rights a second try has | The office's always; the sender's always | The sender's, unless `as` names another. A retry after a rename then needs no new right, and defaults such as the crew come out as they would have. |
| Whose stamp a second try has | The office's: then a refused insert's later edits all conflict with it. The device's: then it silently overwrites that device's own later edit. | The device's, with the upload's sequence number in the stamp. One rule serves both: a device has seen its own *earlier* writes. |
| Which columns can conflict | Every column whose stamp the update changed, as the copied code did. Beside an `updated_at` trigger, any two edits of a row then conflict. | Only those that the device wrote |
| Whether a value differs | `IS DISTINCT FROM` does not exist for `json`, and JavaScript does not know that 1 is `true` | A trial update under a savepoint, only when a written column has an unseen stamp |
| Stamps across a rename | Rewrite every row's stamps in the migration | Read the row's stamps and the device's through the same map of former names |
| A 413 from a proxy | Retry, which blocks the device's sync for good | A refusal with `isKept: false` |

Two faults of the copied code showed on the way. Any JSON answer with status 200, even `{}`, passed for a receipt. And a body that a framework had already read counted as "not JSON", so every write was refused and lost. Both now leave the transaction queued.

The receipt's key is the same as the copied code's, so an upload that was in flight during a move to the package is still stored once.

**Left out.** Backends in other languages, and MySQL or MongoDB. Two apps that give one name to different columns cannot both be served, since a write does not say which it means.

**Tests.** `uploads.test.ts`, `uploads-device.test.ts`, and the last two of `example.test.ts`, which run the stock web SDK in Chromium.

## What a trial from the manual found

The package was installed in an empty folder, and driven by the Node SDK against tables that were not the example's. Each fault has a test that failed before its mend.

| Fault | Options | Choice |
| --- | --- | --- |
| 9007199254740993 was stored as …992, with no error. The SDK parses its queue with `JSON.parse`. | Refuse such numbers; read them again | They are read again from `ps_crud` as text. Only a write that has such a number costs a query. |
| With `stamps` but no trigger, `'refuse'` overwrote the office's edit. With neither, as in the page's own first example, every edit was refused as "this version of the app no longer fits". | Refuse and keep; throw | The backend throws, with the SQL to run. The fault is the backend's, and an office should not have to apply each upload again. |
| `RAISE … USING ERRCODE = 'PT403'` was retried for ever, so the device never synced again | List more codes; go by who raised it | Whatever PL/pgSQL's `RAISE` throws is a refusal in its own words, unless its code is one of a passing failure |
| An app that deleted a parent and then its children was always refused under `ON DELETE CASCADE`. Two users who deleted one row also cost the second all of her transaction. | Ignore a deletion that finds no row, which loses one that a policy hides; note which rows were visible at the start, which an upload can itself change; look past the policies | The backend looks with its own role and `row_security = off`, which either sees every row or fails. A failure still refuses. |
| An array or a composite was refused in the very form in which it is synced | Convert it in JavaScript, which rounds large integers; let Postgres convert it | `json_to_record`. Ranges are left to the app. |
