# One hung upload gave the next two hours

**Found by** a model, from reading [the limit on uploads](bug-an-upload-over-a-slow-link-never-ended.md).

**Cause.** A timeout was taken for a measure of the link. An object of 64 KiB that hung for its 30 s set the rate to about 1 kB/s in one step. If one of 8 MiB then hung too, it was
waited for for 7,770 s. And objects under 64 KiB never changed the rate, so one of 40 kB never got through at the 1 kB/s that the manual names.

**Fix.** A timeout doubles the time for each byte, or gives a whole chunk twice the limit that it had, if that is more. Every object that may need more than half of a request's time counts. The two hangs now take
180 s together, and at 10 kB/s a chunk still succeeds at its fourth attempt. Doubling alone would have needed a sixth.

A store that hangs eight times in a row still cannot be told from the slowest link, until a large upload succeeds.

**Tests.** `a_small_upload_that_hangs_does_not_let_a_large_one_hang_for_hours` and `an_object_of_any_size_gets_through_at_the_slowest_rate` both failed before.
