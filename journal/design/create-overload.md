# `create` beyond the capacity: the falling rate, and the balancer's delay

**Problem.** On 8 nodes that were offered 500,000 creates a second, the [served rate](single-writes.md) fell from 430,000 to 380,000 within 24 s. That is 88%, and an overload must keep 90%. Neither question below led to a change.

## The falling rate is still not traced

One real-time node of two threads, with one shard of 7.5M entries, was offered 190,000 creates a second for 50 s. That is about the number of applies on a node of the full run. It was one run, at a load average above 100.

| Observation | Figure |
| --- | --- |
| Served, in windows of 10 s | 182,000, 171,000, 175,000, 194,000 and 160,000 a second |
| The loop's time for a create, in samples of 2 s | 4.4 to 6.2 µs, so the noise exceeds the 12% in question |
| Served in the 10 s before each of two snapshots ended | 149,000 to 188,000, and 155,000 to 206,000 a second. So a snapshot need not lower the rate |
| The log | Grew by 21 to 29 MiB a second, to 701 and 810 MiB before a snapshot freed it |
| The log thread | 3 to 7% of a core in the first seconds after a snapshot, and then 9 to 13%, probably because the spare segments had run out |

So the log threads' 55 to 68% on 8 nodes are normal at this rate, and they run on the second core. The candidates that remain are the retries of a growing backlog, a tree that grows by a third, and the page copies during snapshots.

## A minute probably reaches the log's throttle

This is a calculation. Commits of single creates at this rate exceed 16 KiB, so the log takes them for a bulk load. It then allows 384 MiB or three quarters of the states, whichever is more, if the disk has the space. Snapshots are forced 80 MiB above that, and the throttle starts at 208 MiB.

At the 16th second a node had about 475 MB of log and 560 MB of states. The log gains about 17 MiB a second on its limit, so the throttle is some 8 s away. A segment is freed only after all three replicas have written a snapshot,
which takes about 14 s at the 41 MB/s that a snapshot reached in the run with 200M entries. With k segments of 16 MiB above its start, the throttle allows each group 32 / k MB/s. That slows the hottest shard from k = 3, and a typical one from k = 5.

The throttle cannot have caused the fall by the 16th second, since the logs were too short. Earlier snapshots would avoid it, but loads became faster with [fewer of them](load-on-two-threads.md). We did not change that without a run at full size.

## Acting sooner

The trace model, with 8 nodes, 20M entries, and the measured skew of 0.62 to 1.48 times the mean write rate. Three seeds at two loads each. The busiest node starts at only 1.20 to 1.24 times the mean, since it also follows other shards; this model's replicas are in a ring.

| Variant | First move done within | Busiest node after 30 s | Tests of the balancer that fail |
| --- | --- | --- | --- |
| **Unchanged** | 6 to 8 s | 1.12 to 1.20 | None |
| An overload counts after 1 s instead of 4 | The same | The same | 2: a move after 32.75 s where 30 are allowed, and one seed of the short skew on nodes with spare capacity |
| That, and averages over 1 s instead of 3 | 4 to 6 s | 1.11 to 1.17 | 4: 1,000 nodes under `peak` make 151 moves where 50 are allowed, and three seeds of two other tests |

We had expected the 4 s to be the delay. For this skew it is the moving average: the gain grows with the square of the excess over the limit, and with a utilization that starts at zero. The shorter average saves 2 to 4 s, and follows noise.

Moves cannot make this run succeed either. All loops were 90 to 95% busy, so the offered rate exceeded the capacity of the whole cluster.
