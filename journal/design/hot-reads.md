# Hot reads

## Problem

A move of the hot set or a release sends a few shards 40,000 to 100,000 further reads a second each. On separate machines a node
serves about 35,000 datagrams a second, and much of its queue stands in the network, where it cannot see it. The old answer, a `busy`
flag after 3 ms of standing queue, reached three replicas, and only those clients that had already waited in that queue.

Figures are single runs of `ridgeway-simulate-burst` unless stated. Latencies are p50 / p99 / slowest in ms. The client and the
scheduler changed during this work, so only rows of one table that say so isolate one change.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Serving | A cache with leases or invalidation; copying the subtree; relays | Relays: no clock, no state, and they work for one file. The others were not built |
| Batch at the replica | A new call; a client frame with a special origin | A frame, so confirmation, in-doubt reads and redirects are the same code. The relay rebuilds a redirect's table routes, which depend on grants |
| Batch timing | One in flight; a fixed interval; a quarter of the batch latency | The last. One in flight adds half a batch latency, and no fixed interval suits both 0.1 and 15 ms |
| Telling clients | The controller's route feed; a timestamp cursor; a digest | A digest of eight buckets. With a cursor, a client skips a plan that its node has not yet received, and plans often start together |
| Detection | Queue delay; a fixed rate; the rate relative to peers | Relative rate. The queue is invisible, and capacities differ tenfold between hosts |

`--hot-read 4` (32 nodes, 15 ms, four times a node's capacity):

| Build | Hot reads | Other lookups |
| --- | --- | --- |
| Before, 1 s burst | 273 / 888 / 1,917 | 28 / 320 / 1,525 |
| Relays alone, with the old client, 2 s burst | 47 / 146 / 340 | 28 / 52 / 328 |
| Relays and the new client, 1 s burst | 50 / 127 / 220 | 30 / 53 / 174 |

With 48 nodes of 45,000 a second at 59% CPU and 99,000 hot reads a second, the first detector gave 49 / 128 / 232 and no failure.

## The first detector failed on real machines

It compared a 50 ms moving average with 1.4 times the peers' median, and passed every simulated test. On 96 saturated hosts it
declared 762 hot shards in 40 s and relayed 38% of all reads. Packets arrive there in bunches, and it counted retries. A run on one
host at 85% of capacity had over 100 such events. `--stall-ms 100` reproduces this:

| Detector | Even load 0.55, 24 nodes: hot events, lookups | `--hot-read 3` beside 0.4: hot events, hot reads |
| --- | --- | --- |
| Moving average | 27; 246 / 2,562 / 5,775 | 46; 404 / 2,260 / 5,347 |
| Missing frames count as late, time by kernel arrival, no retries, a longer excess | 31; 310 / 3,445 / 6,067 | 36; 199 / 1,420 / 3,547 |
| Arrival time never runs backwards, and each hot shard raises the bar for the next | 0; 50 / 157 / 216 | 1; 77 / 290 / 524 |
| With the further fixes below, on a later base | 0; 53 / 160 / 225 | 1; 64 / 238 / 452 |

The first three rows share one base. The second had a bug: a tick with only retries reset the queue delay, the next interval had
a negative length, and rates reached 290,000 a second. At an even load of 0.75 with stalls, runs still have 0 or 1 false event.

Further wrong guesses:

- Busy time divided by frames is no capacity on a quiet node, where fixed costs dominate. A real cluster had a normal rate of 1,500,
  and would have relayed 3,000 reads a second. Below 40% utilization the quotient is now only a lower bound.
- Taking the peak of that quotient overestimated the capacity by 40%, and a saturated node became hot only after 1.2 s.
- A quiet node hears only from hot nodes, so its "typical" load was the hot one. It now ignores samples that it did not ask for.
- A stall in the first half second of a general rise still looked like a burst, because no long-term rate existed yet.
- Spreading in a nearly full cluster adds work, so plans now respect the typical node's spare capacity.

## 16 nodes at 600,000 a second

Nodes of 65,000 a second, 0.1 ms, 25,000 clients, 64 files, and a temporary edit that moves all reads to another shard.

| Plan | Steady | In the 500 ms after the move |
| --- | --- | --- |
| The leader keeps the normal load and its share on top | One node saturated; 0.8 / 10.4 / 871 | 1.1 / 56 / 873 |
| It gives up that lead once the others have caught up | 0.7 / 1.0 / 1 | 0.7 / 1.5 / 3 |

At such a move every client asks the new owner before any reply can warn it: 25,000 requests, or 385 ms of its time. So a client that
has read only hot shards relays its first reads of the next one. The first rule, a credit of 16 hot reads for each prediction, relayed
every cold read of a steady 16:1 mix; now an unconfirmed prediction quadruples the requirement.

Not solved: a step from no load to 600,000 a second has nothing to predict from. Its slowest read takes 1.9 s, and latency is normal
after 2 s, although no node is saturated after the first 750 ms.

## A hot shard while all load starts

On 160 hosts the first plan came 815 ms after `peak` started, and the last after 1.7 s. No shard could become hot until 500 ms after a general
rise. And with 25 hot shards a further one needed 2.3 times the typical rate, nearly a node's capacity. `--start-idle` reproduces the first.

Now each queried peer says whether it shares the rise. That replaced the settling time, the wait for one round trip, the queries on every
rise, the slow fall of the median, and unsolicited samples, which came mostly from loaded nodes. The client changed between these rows.

| Detector | `--hot-read 3 --background 0.4 --start-idle`: first plan, slowest hot read | False hot shards at an even 0.75 with stalls |
| --- | --- | --- |
| Before | 914; 1,590 | 0 in 9 runs |
| Votes | 209 to 284; 851 | 0 in 2 runs |
| Capacity as a ratio of two moving averages | 124 to 134; 609 | 7 in 6 runs |
| A rise lasts three times as long as an `ArrivalRate` needs to settle | 119 to 139; 783 | 1 in 6 runs; 9 in 2 longer runs on a later base |
| Votes compare served frames; diverted reads count once | 114 to 119; 616 | 3 in 4 runs |

The last has none at 0.55 with stalls. The old capacity kept its peak from the first round trip, when frames had been received but not answered.
It was twice too high, which delayed detection and hid false positives in the simulator. During a stall, the leader counted reads as late while its
followers reported the same reads.

| Rejected | Gain | Cost |
| --- | --- | --- |
| Capacity follows each tick that has a standing queue | None | 3 to 4 false hot shards a run |
| Hot from 1.1 times with a standing queue of 150 ms that peers lack | None at 88% CPU: hedges gave the peers queues too | 4 to 8 a run |
| An offered rate of up to 4 times the served one | About 80 ms at a background of 0.65 | 6 in 4 runs |

Not solved: a busy node cannot serve much more than its peers. So in the 2 s after a general rise, `--background 0.65 --hot-read 2` needs 140 to
435 ms, and `--background 0.62 --hot-read 0.6 --round-trip-ms 0.2` 0.3 to 1.1 s. Later the second needs 200 ms.

That run also had 49,525 batch timeouts, with 1.4 unanswered reads each where a batch had 12. They were probably the listings that never ended at
rename intents. Answering their clients would not help: a client's own timeout is much shorter than the batch's.

## Checks

With `relay_joins_batch_in_flight`, 3 of 274 seeds of the fault simulator fail, the first at seed 8. They pass without it.
