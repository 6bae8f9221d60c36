# A device overwrote the office's correction

**Found by.** A tester of 0.5.0.

**How it showed.** The office corrected a refused upload, and the device then overwrote the correction with no conflict.
The same held for what an upload's triggers wrote to other rows.

**Cause.** All that the transaction wrote had the device's stamp.

**Fix.** Corrected values are stamped `.office`, and a trigger's writes `.effect`. The device has seen neither. A
deletion passes over its own effects, or no device could add a photo and then delete the inspection. Stamping all of a
corrected upload as the office's was rejected: the edits that follow a corrected insert would each conflict.

**Cost.** One more statement for each write.

**Test.** `testing/sdk/uploads/tables.test.ts`, "the office's correction…" and "what an upload's trigger writes…".
