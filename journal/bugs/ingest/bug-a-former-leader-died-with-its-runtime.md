# On MongoDB, a leader that stepped down could die

Once in five runs of the checker on MongoDB, a node exited a millisecond after "no longer leading". No tablet saw a wrong row.

Each term of ingest has a runtime of its own, which is dropped when the term ends. That cancels its tasks one by one, while another worker may still be polling. The
driver unwraps the result of every task that it awaits, so one that awaited a cancelled task panicked. Any panic ends our process.

| Option | Verdict |
| --- | --- |
| Shut the client down before the runtime | It waits for the server, which may be the reason for stepping down. |
| Let that one panic unwind its task | The first fix. It depended on the driver's file name and on tokio's message. |
| Spawn every call on a runtime that never ends | Each call and cursor would have to be cancelled by hand at the term's end. |
| **Poll each call where it is, within the context of such a runtime** | Chosen. The driver spawns on the current handle, so its tasks and sockets go there, and dropping a call still cancels it. It costs one thread. |

We first thought that the race could not be forced. It can: the test makes a client on one runtime, has the server delay its
handshakes while calls from a second runtime wait for connections, and drops the first. That gave the same panic at the first try.
The test also checks that every connection closes afterwards, since the runtime's end no longer sees to that.
