# A write during a detach crashed Postgres four times

The manual admitted it. A model listed it, in a review of the known stalls.

[The first fix](bug-detach-crash-loop.md) excused the crash of a stream that had caught up, and then waited for three more at one position. But a crash with no goodbye, under that
publication and while a detach is pending, is evidence enough. The slot is now replaced at once, so that write is never read again. A wrong guess, as after a power cut during a detach, costs one repair.

The first crash cannot be prevented. Postgres decodes the write as soon as it commits, and a check of the catalog comes too late. Refusing the publication would stop clusters that never detach.
A leader that did not see the crash causes one more. If the detach has ended before the stream reaches the write, nothing shows the cause, and it still takes three.

The test is `a_stream_that_has_crashed_postgres_during_a_detach_does_not_read_that_write_again`.
