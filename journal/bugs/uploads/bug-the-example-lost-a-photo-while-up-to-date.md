# The example lost a photo while it said "Up to date"

**Found by.** A tester of 0.5.0.

**How it showed.** A reload just after picking a photo lost the photo, and a tick behind it, with no message.

**Cause.** The status counted only the upload queue, and not the writes on their way into it.

**Fix.** The page counts those writes, says that it is saving, asks before it is left, and shows a failure.

**Cost.** A browser that is killed in that time still loses the write, but has not claimed to have it.

**Test.** `testing/sdk/example.test.ts`, "while a photo is being saved…".
