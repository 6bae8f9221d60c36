# A takeover in ten round trips

With voters 80 ms apart, commits should resume within 2 s of a leader's death. They took 5 to 6 s. [Zones and regions](zones-and-regions.md)
put that down to some 50 round trips to Postgres, and thought that cutting them meant a redesign. It did not, and they were not the whole cause.

## How we looked

`time_to_commit_after_the_leader_is_killed` puts delay lines before each voter and before Postgres, so whoever wins is far from both. Opening a
connection costs a round trip too. Postgres's log of statements, merged with the nodes' logs, shows each flight.

## The round trips

Postgres runs a connection's queries in the order sent. So two that must only be *ordered* can share a flight. Only one whose *text* depends on an answer must wait.

| Step | Before, counted in the code | Now, in the log | How |
| --- | --- | --- | --- |
| Log in twice | 9, or 17 with TLS and SCRAM | 0 | Side by side, from when the leader is lost. The lock timeout is a startup option, and the login itself says whether the database is UTF-8. |
| Identify the server, and read the publication, record and slot | 9 | 2 | They only read, so they go together. |
| Claim, and end old barriers | 2 | 1 | The second statement checks for itself that the claim is held. |
| Write the reservations, read the write ceiling, drop era marks | 5 | 1 | The compare-and-set starts from the revision already read, and finds its own large object. If it succeeds, that revision has the ceiling. |
| Prove continuity, and check the slot | 7 | 1 | One batch. Fencing and the like run only if it shows the need, and the slot is then read again. |
| Start the stream | 9 | 1 | Five were pings, to learn whether Postgres is near. The login has shown that. |
| Probe and describe the tables | 8 | 4 | The probe is prepared earlier, and the first description says whose columns to fetch. |

Each saves 80 ms. If the old leader's connections are still open, ending its claim takes 2 more, and ending its stream 3.

A publication that has had a table dropped from it cost 32 more, to find the newest dead entry by halves. Sixteen parts at a time take 8.

## The election, which we had not suspected

With only the above, commits resumed after 1.8 to 5.0 s in ten kills. Raft's own log showed two things.

- **The vote split.** Each voter stood at a random moment within 100 ms. That range widened with a peer's lateness, but not with its distance, and a
  request for a vote arrives 120 ms after its sender stands. Far voters now stand in the order of their names, two round trips apart.
- **The winner took 0.5 s to commit its first entry,** since followers had no log connection to each other. Far voters now keep one open.

Together they took the election from 0.8 s, and often far more, to 0.5 s. They were not timed apart.

## Result

Seconds from the signal until a tablet on another node has a later commit. Each cell is 15 leaders, in three runs that alternated with the other
build's. The new one was a development build, and the old a release build. The machine's load was 100 to 240 on 32 cores, and the source was otherwise idle.

| | Before | Now |
| --- | --- | --- |
| 80 ms, killed | 5.18 to 6.43, median 5.67 | 1.60 to 2.53, median 1.79 |
| The same, with TLS and SCRAM | 6.05 to 9.11 | 1.88 to 2.43, median 2.06 |
| 80 ms, frozen, as in a loss of power | 5.93 to 7.35 | 2.59 to 3.00 |
| The same, with TLS and SCRAM | 6.74 to 8.28 | 2.90 to 3.49 |
| 2 ms, killed | 0.66 to 1.18, median 0.81 | 0.35 to 0.97, median 0.50 |
| 2 ms, frozen | 1.16 to 1.54 | 1.10 to 1.35 |

A release build then ran three times by itself, at a load of 35 to 80. From 80 ms away, a kill took 1.44 to 1.82 s and a freeze 2.45 to 2.74. With TLS and
SCRAM a kill took 1.75 to 2.58 s, over 2 s in four of the 15, and a freeze 2.73 to 3.10.

So the target is met for a process that dies, though only just with TLS and SCRAM, whose seven round trips outlast the election. It is missed for a
machine that vanishes: 0.7 s of silence and an election leave room for 10 round trips, and there are 15.

## Not built

| Option | Why not |
| --- | --- |
| Followers keep both connections open for good | It would save about 0.3 s with TLS. But each holds a WAL sender, keeps the role's settings as of its login, and may lead to a server that is no longer the primary. Logins that live for 3 s have none of that. |
| Send the claim with the first reads | A leader must judge the server to be ours before it ends anyone's connection there. |
| Probe the catalog before the stream has started | It would save 2, but the tracker would have to take an answer that it had not asked for. |
