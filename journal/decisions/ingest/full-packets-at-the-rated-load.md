# Full packets at the rated load

## The problem

[The pause between reads](../postgres/reading-the-slot.md) made Postgres send full packets in a backlog. At a steady 25,000 changes a second
it did not. The fleet's leader received 27,000 packets a second, and its tunnel took a fifth of the machine.

Postgres hands each message to TCP at once. Messages gather only while our window is closed. Suppose the buffer holds `W` bytes,
the stream brings `r` a second, and we read when the last message that we have is `D` old. A read opens the window. The sender
then has `rD − W` queued, and the window closes again at once only if that is `W` or more. So `rD` must be twice `W`. Ours was
300 kB against a `W` of 416 kB, since Linux doubles the 208 kB that we ask for. An earlier entry had noticed that the window was
too large, and had tried only a longer pause.

## Options

Three voters on loopback, the leader on two cores, 8 to 10 s each. Drops are packets that our socket had no room for.

| Buffer asked for | Delay | Packets a second | Entries a second | Drops |
| --- | --- | --- | --- | --- |
| 208 kB, as it was | 32 ms | 31,300 | 70 | 2 |
| 96 kB | 32 ms | 6,100 | 88 | 1 |
| 64 kB | 32 ms | 3,300 | 90 | 92 |
| 48 kB | 20 ms | 8,300 | 122 | 382 |
| 32 kB | 20 ms | 870 | 138 | 8 |
| 96 kB, and a read takes one buffer's worth at most | 32 ms | 11,400 | 61 | |
| **The same** | **40 ms** | **1,500** | **56** | |
| The same | 44 ms | 1,100 | 52 | |

A smaller buffer means more reads, and each became an entry. Much of that was our own loop: it emptied the socket, the sender
refilled it at once, and it emptied it again. That also drained the sender's queue, which is what keeps the window closed.

`TCP_WINDOW_CLAMP` looked like the safe way to shrink a window, and was not built. It limits bytes in flight, and the kernel opens
the window again as they arrive, whether or not we read them.

## The choice

The buffer is small only while the rate suits it. It would otherwise cap the stream at 190 kB for each round trip, and round trips
reach 10 ms in a burst. So it grows at once when messages are twice the delay old. It shrinks by 16 kB for each read, because TCP
cannot take back room that it has offered.

We feared stalls of 200 ms after a drop. In 30 s there were 3 and 8 retransmissions on the two builds, and the longest gap
between two commits was 78 ms against 65.

| | Before | After |
| --- | --- | --- |
| Packets a second on loopback, four runs of 25 s | 25,500 to 35,600 | 970 to 4,300 |
| The stream's thread, µs a change | 0.95 to 1.09 | 0.63 to 0.72 |
| All that the fleet's leader received in a wave, packets a second, one run | 27,000 | 5,770 |

A change can wait 8 ms longer on a leader with two cores.

## What is left

At 15,000 changes a second there are still 21,000 packets, and a leader with three cores or more keeps its shorter delay and so
its small packets. A smaller buffer would reach lower rates, but it must hold a whole packet, and on loopback and on the fleet
those are 60 kB. Such leaders have CPU to spare, so we kept their delay.
