# Stamps tripped on JSON and generated columns

**Found by.** A reader of the code of 0.5.0.

**How it showed.** A `json` value with `\u0000` made every update of its row fail. An update that changed nothing made a
deletion conflict in a generated column.

**Cause.** `to_jsonb` refuses that escape. A BEFORE trigger sees NULL in a generated column.

**Fix.** `stamp()` falls back on comparing the escapes as letters. The backend ignores the stamps of generated columns.

**Cost.** An exception block in `stamp()`.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a row whose json…" and "a user who may delete…".
