# The fleet of 0.4.0

## The questions

[The last fleet](the-wave-asked-again.md) met the target, and left three questions that one machine cannot answer.

1. How much of the gain is ours? 0.3.0 has not run on such machines. This time it prepares the night and takes the first waves. The same twenty nodes are then upgraded one at a time, under
   writes, and the same tablets return. That is also the only upgrade at full size.
2. Does the release itself meet the targets, with 300,000 and 500,000 tablets?
3. How much spare capacity does a lost zone need? Last time the simulators were the limit, so every shard is now thinned.

[The grown load](the-grown-load.md) has a fourth. One machine cannot cap its disk, and could not finish three sizes one after another.

4. What do its jobs cost on a default cloud volume?

## The answers

The build was a5220599. Later commits fix holds, sources and large commits, and were not run here. [Performance](../../docs/performance.md#a-fleet) has the runs. No run saw a wrong answer, and each full wave compared 3 to 5 million rows with Postgres's.

**1. Hardly any of the gain is ours.** I had expected 0.3.0 to miss the target. On these machines it meets it easily, so the fall from 9 s came from the machines.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Within 60 s: wave p99, s | 0.54; 0.45; 0.42 | 0.42; 0.42; 0.33 |
| A replica's own cores at its end | 0.86; 0.83; 0.85 | 0.79; 0.78; 0.76 |
| Within 30 s: tablets finished a second | 8,002; 8,031; 8,449 | 8,884; 8,066; 7,902 |
| Within 12 s, one run: finished a second; wave p99; commit p99, s | 9,080; 28; 1.6 | 8,495; 33; 1.9 |
| The leader killed: wave p99; commit p99, s | 0.78; 0.87, in one run | 7.6, 0.90, 0.58; 3.1, 0.83, 0.86 |

A replica takes 8% less CPU, and capacity shows no gain. The simulators were 1.2 and 2.1 s late at p99 in the last two fast runs of 0.4.0, against 0.05 and 0.7 s for 0.3.0, so they may hide a small one.
The releases did not take turns, since a node cannot go back with its data.

**2. The release meets the targets, but for one run.** In the first with the leader killed, one simulator's own tasks were 5.4 s late. Its tablets had a p99 of 21 s, and the other 23 shards 0.57 to 0.69 s, with commits of 0.71 to 0.74 s.
The last fleet's first such run had a stalled simulator too. That may be more than chance, and I did not find its cause.
Two more runs are left out for my own mistakes. One never started on most shards. The other lacked one shard of 500,000, and had 0.64 and 0.42 s.

**3. A lost zone wants far more spare capacity than I had guessed.** Its tablets come back in one instant, where the wave spreads them over a minute. The simulators were now under 0.1 s late.
From 150,000 tablets on, the zone seems to have had the leader too. One run at each size gives only a rough line.

**4. Large jobs are slow on a capped disk.** [The grown load](the-grown-load.md#on-a-capped-disk) has those runs.

## The upgrade

All 300,000 tablets stayed connected under 25,000 changes a second while every node was stopped and started as 0.4.0, in three minutes. Each was ready 1.6 to 4.7 s after its start. Of 36 million checkpoints none was wrong. Tablets that had last synced with 0.3.0 then downloaded 22.6 GB in a wave, against 22.1 from it.

A slip in my script took the nodes two at a time, which left the rest near their limit of open files. So 5,968 requests were refused, 217,000 connections failed, and a tablet that lost its node was back in 21 s at p99. Commits took 1.4 s.
That says nothing of an upgrade that goes one node at a time.

The whole took 184 core-hours.
