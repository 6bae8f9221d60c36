# An image was deleted under a restore

**Found by** a model, in a test of the operator's tools. A voter that was still fetching was paused for 7 s. The leader deleted its image, and it exited. A learner needed no pause.

**Cause.** The leader asked only voters, and took silence for "finished".

| Option | Verdict |
| --- | --- |
| Make no image while anyone is silent | One dead voter would let the log that a restore applies grow without end |
| Delete nothing while anyone is silent | Every dead voter would fill the bucket |
| Remember who has finished | A new leader would not know |
| **Keep only what was there at the cold start** | Built. The oldest segment's incarnation says so, to any leader. |

**Cost.** A voter that has been away since a cold start keeps replaced objects in the archive until it returns or is removed. `status` says so.

**Test.** `the_image_of_a_restore_is_kept_while_a_voter_is_silent`
