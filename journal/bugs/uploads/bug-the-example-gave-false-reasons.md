# The example gave false reasons

**Found by.** A tester of 0.5.0.

**How it showed.** An inspection whose photos were never opened could not be deleted, and the reason blamed somebody
else. Discarding an applied upload looked like a success. The office saw only UUIDs, and "Loading…" after a failure.

**Cause.** The device deleted only the photos that it had. One sentence served both sides of a foreign key. The result
of `discard` was ignored.

**Fix.** Photos cascade, and a new photo stamps its inspection, so an unseen photo is a conflict. Each side of a foreign
key has its own words. The office's page shows titles and failures.

**Cost.** A column and a trigger in the example's schema.

**Test.** `testing/sdk/example.test.ts`.
