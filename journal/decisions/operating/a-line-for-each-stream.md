# A line for each stream that ends

Nothing could say which tablets had not synced for three days. Each node remembers its last 32,768 streams, until it restarts.

| Option | Outcome |
| --- | --- |
| A replicated "last seen" for each client | Not built. It would put every connection of a wave into the log, and a connection should need nothing from ingest. |
| A metric for each client | No: 300,000 series. |
| A log line, for the tools that operators have | Chosen. |

The line is written where a stream's record moves to the ended ones, which every way of ending passes through, refusals
after the token included. So the pump needed no hook.

It is off by default. A node's share of a wave is 250 streams a second, a write to standard error blocks its thread if the
collector is slow, and the lines name users. It has its own switch, because the `debug` level would bring much else.
