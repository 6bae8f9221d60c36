# A device's own photo hid another's

**Found by.** A tester of the fixes to 0.5.0. No release had it.

**How it showed.** In the example, an offline technician added a photo and deleted the inspection. The cascade also
deleted a photo that a colleague had added meanwhile. Nobody was told, and nothing was kept.

**Cause.** A trigger counts photos in the inspection. The technician's photo replaced the colleague's stamp on that count
with an `.effect` of her own, and a deletion passed over its device's own effects.

**Fix.** An effect's stamp also names the stamp that it replaced, and the device must have known that one too. A run's
further effects keep that name, so the stamp does not grow.

**Cost.** Such a stamp is twice as long. If the app restarts between two effects on one column, and does not sync before
it deletes the row, the deletion is a conflict.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a device's own effects hide no earlier change…".
