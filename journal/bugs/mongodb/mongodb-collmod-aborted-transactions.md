# Turning on post-images aborted the app's transactions

With `post_images: auto_configure`, a writer that ran transactions through a first copy failed now and then with "Unable to write to
collection due to catalog changes". We ran `collMod` as soon as the stream opened.

The first guess was the lock: `collMod` queues for an exclusive one, and a transaction waits only 5 ms behind it. But the server's
source has a second cause, which gives this message. A transaction keeps the catalog of its first statement, and its write fails if the
collection's entry is no longer the latest. So one that has only touched another collection is aborted too, with no lock contended.
Both new tests force that, and failed.

| Option | Verdict |
| --- | --- |
| A short `maxTimeMS`, and try again | It bounds the queue, and does nothing for the second cause. Kept as a part. |
| Never run it | Safe, and updates are exact without post-images. But the setting asks for them, and a backlog of over five minutes then publishes nothing until its end. |
| Ask `currentOp` or `serverStatus` | A user that was set up for PowerSync Service may run neither. Used where it is allowed. |
| **Wait until the stream has shown no transaction for 10 s** | Chosen. It needs no privilege. The stream must first reach a fresh barrier, or a backlog would pass for a lull. |

No way of running it is free of the race: a transaction may begin between the look and the change. What is left is the first
transaction after a lull, once for each collection. An app that never pauses gets no post-images, and its updates are looked up.

One loop now lists the collections every 10 s. It replaced two paths, for the stream's start and for a new collection's first update.
