# `downloadSnapshot` deleted the app's own files

**Found by** an independent test of the clients, by a model.

**How it showed.** An app kept `app.db.snapshot-2027-01-06` beside `app.db`. The call returned `exists`, and that file was gone.

**Cause.** To clear the drafts of killed processes, the package removed every file that began with `<name>.snapshot-`.

**Fix.** A draft is `<name>.bucketsync-draft-<UUID>`, and only that shape is removed. Checking for the UUID alone was not enough, since an
app may well name its own copies so. The browser's two stores have no drafts by name.

**Cost.** A draft that the earlier package left behind is not removed.

**Test.** "it removes none of the app's own files", in `snapshot-package.test.ts`.
