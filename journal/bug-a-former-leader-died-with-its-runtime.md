# On MongoDB, a leader that stepped down could die

Once in five runs of the checker on MongoDB, a node exited a millisecond after "no longer leading". No tablet saw a wrong row.

Each term of ingest has a runtime of its own, which is dropped when the term ends. That cancels its tasks one by one, while another worker may still be polling. The
driver unwraps the result of every task that it awaits, so one that awaited a cancelled task panicked. Any panic ends our process.

| Option | Verdict |
| --- | --- |
| Run the driver on a runtime that never ends | The cleanest. Every call and cursor would cross to it, and would have to be cancelled by hand at the term's end. Not built. |
| Shut the client down before the runtime | It waits for the server, which may be the reason for stepping down. |
| **Let that one panic unwind its task** | Chosen. The task was about to be cancelled. It depends on the driver's file name and on tokio's message, so an upgrade of either may bring the exit back. |

No test forces the race. The unit test covers only which panics are passed over.
