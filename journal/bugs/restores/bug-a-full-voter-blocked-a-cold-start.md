# A voter with a full disk kept the others from starting

**Found by** a model, in the test of hangs.

**How it showed.** The voter with the longest log exited on its full disk, and was restarted after 100 ms. After 45 s and 200 exits, the sound two still served nobody.

**Cause.** It replaced the record in the source before it wrote to its own disk, so the others lost each race for the record.

**Options.** Refusing to start on a full disk would also stop a node that can make room by deleting its backlog.

**Fix.** A coordinator that has other voters first stores its manifest as it is. The others then wait for it for at most 15 s. A cold start costs one more small durable write.

**Test.** `a_voter_that_cannot_write_its_disk_leaves_the_record_to_the_others`.
