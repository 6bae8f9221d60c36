# An unparsed body was answered as kept

**Found by.** A reader of the code of 0.5.0.

**How it showed.** If a framework passed `{}`, text or a Buffer to `store`, every upload got one key, and left the queue
without being stored or kept.

**Cause.** A body that was no upload counted as the device's mistake.

**Fix.** Text is parsed. Anything else that is no upload throws, so the device keeps its writes.

**Cost.** None.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a body that is no upload…".
