# One locked row stopped every upload

**Found by.** A tester of 0.5.0.

**How it showed.** One device's retries against a locked row took the whole pool.

**Cause.** Each retry waited for the first attempt, with no limit, on a connection of its own.

**Fix.** An upload waits 200 ms for a lock, and then gives its connection back and tries again, seven times in all. A
single limit of 2 s was rejected by arithmetic: with the SDK's retry wait of 5 s, 35 such devices would fill ten
connections.

**Cost.** An upload that meets a lock does its work again, and loses its place in the lock's queue.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a locked row…".
