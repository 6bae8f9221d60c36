# A flipped bit reached the archive

**Found by** a model, in a test of the operator's tools. One bit flipped in a store file of the leader. The next image carried it under a fresh checksum, the sound image was deleted, and `status` said Healthy.

**Cause.** An export is raw bytes. A peer scrubs what it receives, but nobody received an image before the last was deleted.

| Option | Verdict |
| --- | --- |
| Rehearse a restore of each image | It needs a second disk's worth of room, and downloads everything every hour |
| Scrub the whole machine after each upload | Its cost follows the data and not the change, and it misses a file that a merge has dropped meanwhile |
| A checksum of each whole file in the root | A new format, and no help for old files |
| Keep the store's open segments with the export | That also keeps their indexes in memory for the whole upload |
| **Open each pinned file that was read anew, and check its CRCs** | Built. Damage stops the store or the index as any other read would, so the node repairs itself. |

The check follows the upload, so it also covers damage that came meanwhile. It costs one more read of each new file, which was not timed. A bit that flips in memory between the read and the checksum is not caught.

**Test.** `a_flipped_bit_on_the_leaders_disk_does_not_reach_the_archive`
