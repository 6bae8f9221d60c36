# The uploads' schema took a database's default rights, and its names

**Found by.** A tester, who followed the manual's setup in databases that were not empty.

**How it showed.** With Supabase's default privileges, the role `anon` could read and delete other users' refused uploads, which are their only copies. Beside an app's own table `uploads`, schema.sql
added a column to that table, `check()` passed, and every upload failed. It would also have replaced an app's function `stamp()`.

**Cause.** schema.sql assumed an empty database. Only a comment asked for the rights to be narrow.

**Fix.** The file is one statement, which first refuses names that are not its own. New tables lose every grant that defaults gave them. Tables of 0.5.0 lose the grants of `PUBLIC`, `anon` and
`authenticated`. They keep the others, since nothing tells the backend's role from another, and an upgrade must not stop the backend.

Row-level security with no policy would close the tables to every role at once. It would close them to a backend that does not own them too.

**Test.** "default privileges open no user's kept uploads…" and "schema.sql leaves the app's own names alone…" in `testing/sdk/uploads/tables.test.ts`. All three failed before the fix.
