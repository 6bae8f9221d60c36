# With post-images, an update by pipeline left a field's old value in force

**Found by** a tester of 0.5.0.

**How it showed.** `[{$project: {title: 1, notes: 1, owner: 'bob'}}]` handed a job from Ann to Bob. Ann kept it, and Bob never got it.

**Cause.** MongoDB logs a field that has moved as an insert, and makes the post-image without removing the old one. So `fullDocument` had `owner` twice, and we read the first.

**Options.** Keeping the last of each name would be a guess about the server's shortcut, and would make a document that is really stored with a name twice differ from its copy, as it did.

**Fix.** An update's post-image that repeats a name, at any depth, counts as absent. The document is then looked up as of that commit, as it is with no post-images.

**Cost.** One pass over each update's post-image, which was not timed, and a lookup for those few.

**Left wrong.** Documents that 0.5.0 read so stay wrong until their next write, or `verify --repair`.

**Test.** `on_mongodb_every_kind_of_update_leaves_the_document_that_the_server_has` draws 200 updates, and compares bytes with the server's. It failed before.
