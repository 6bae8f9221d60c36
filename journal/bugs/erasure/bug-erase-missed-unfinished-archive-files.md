# `erase` missed the files of unfinished writes in a folder

For a `file://` archive, `object_store` writes `NAME#1`, syncs it, and links it to `NAME`. A leader that is killed in between leaves that file. The library hides such
names from listings and refuses to delete them, so they stayed for good, rows included, while `erase` said "erased". It was found by reading the library, and shown with a planted file.

Now each collection also reads the two folders itself, and removes those files whose number is no later than the head's. A later one may be a write in progress.

Writing the folder without the library would have needed the same sweep, and a second implementation of every call.

The test is `an_erasure_leaves_no_object_from_before_it`.
