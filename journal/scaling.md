# Scaling on real machines

The results are in `docs/scaling.md`. This file has the choices and the bottlenecks. Every figure is a single run on virtual
machines whose speed varies by up to a factor of 2, so no small difference here means anything.

## Choosing the hosts

The plan was 30,000 requests/s for each core, so 128 server hosts of 4 cores looked ample for 6.4M/s. Wrong: the tunnel's capacity
belongs to the host, not to the core, and it falls with the number of peers.

| Server hosts | Nodes a host | Requests/s a host | Lookup p50 | Limit |
| --- | --- | --- | --- | --- |
| 6 of 8 cores, MTU 1500 | 4 | 67,000 | Overloaded | The tunnel's process at 88-97% of a core, nodes at 45-69% |
| 8 of 4 cores | 1 | 50,000 | 55 ms | The node, at 90% |
| 8 of 4 cores | 2 | 50,000 | 35 ms | |
| 8 of 4 cores | 2 | 75,000 | 175 ms | The host, 14% idle |
| 64 of 4 cores | 2 | 34,000 answered | 162 ms | Echo between servers at 40 ms, host 22% idle |
| 128 of 4 cores | 2 | 17,800 answered | 1.9 s | Echo at 49 ms, nodes under 50% |

Larger hosts would not have helped, and more hosts add peers. 6.4M/s was therefore never offered: half of it was an overload already.

## Why a lookup took 14 ms over a 2.5 ms round trip

The node's own histogram had 12 ms of it, so the time is in the confirmation round. I suspected BBR, the hosts' default, which paces
and shrinks its window. With `TCP_CONGESTION` set to CUBIC the median went from 8.5 to 7.4 ms at 16,000/s and from 31 to 19 ms at
200,000/s, but the bare echo between servers fell in the same proportion (5.0 to 3.8 ms, 9.4 to 4.7 ms), and the first runs had more
migrations. Inconclusive, so not adopted.

What I had missed: I measured the echo from a generator. Between two loaded servers it had medians of 3 to 13 ms and a p99 near 20 ms.
A read waits for the round in flight and then for its own. Leader leases would remove both, at the price of trusting clocks; a second
round in flight would remove part of the first, at the price of more packets. Neither was tried.

## The first shards all went to three nodes

During formation the controller's membership changes, to separate its failure domains, and with it the leader. The new leader had
reports from a few of 24 nodes, took the others as suspect, and created every shard on those few: 17 replicas on one node, and 1 at the
median. Rebalancing repaired that later. The first shards now wait until every node has reported. The next formations, of 8 to 256
nodes, had exactly three replicas on each node.

At 1,000 nodes in 20 domains the spread was 2 to 4 replicas.

## A hot shard could not shed its fragments

At 1.6M/s on 128 hosts, 3% of all requests timed out, and the share matched three hosts. A checkpoint sends 50,000 writes/s to one
host, twice what its tunnel carries. I first blamed route queries on the seeds; the counters showed 40,000 there and 5,000 elsewhere, too
few to matter. The controller's log had the cause: the split was made within a second, but 266 of its migrations were aborted because "the
destination did not prepare during the write hold", and 180 more found the destination still busy with such an attempt. The hold was 100 ms.
It has to cover the drain of the partition's transactions and a commit on the destination, over round trips of 50 ms or more.

The hold is now 250 ms. That costs 150 ms more for one partition's writes when a destination dies during a handover.

| `peak`, 128 hosts, 20 s | Failed before | Failed after |
| --- | --- | --- |
| 800,000/s | 4,258 | 3,026 |
| 1,600,000/s | 1,108,747 | 49,021 |

The second build also had seven unrelated commits, so the gain is not this change's alone. Checkpoint writes still take seconds at first.
Not tried: holding the reply to a hot sibling's `mkdir` until its fragments have moved, so that no writer starts on one host; and not sending
a write's first retransmission to a follower, which only sends it back (2M `not_leader` replies in the bad run).

## Stalls of seconds from a fault that takes 250 ms

With 25,000 clients and 256 shards, a paused host stalled a write for 8.4 s, and 1% loss a lookup for 1.9 s, while `verify`'s busy clients saw
at most 443 ms. Many maxima were near multiples of 2 s, the client's largest timeout. A client writes to a given shard about once in two minutes,
so one slow reply, from a checkpoint's start, was that shard's whole round trip estimate. The estimate now expires after 3 s, and the client's
estimate over all shards replaces it.

| Longest lookup / write | Before | After |
| --- | --- | --- |
| Paused host | 4.8 s / 8.4 s | 268 ms / 338 ms |
| Power loss on a host | 2.0 s / 6.5 s | 305 ms / 439 ms |
| 1% packet loss | 1.9 s / 4.2 s | 460 ms / 4.1 s |

The two runs also differ in the hold and in other commits. The last write figure is unexplained. That window followed a checkpoint's start, and
the estimate over all shards needs about 15 samples, or 8 s of one client's writes, to forget a slow reply; a cap on it is the next thing to try.

## Balancing 1,000 nodes

The first attempt proved nothing: 400,000/s is 0.004 modelled cores a node, a twentieth of the balancer's threshold. Reaching the threshold takes 8.4M/s,
which this network does not carry. But the model is what was wrong: a node at 400 lookups/s used 0.089 cores, 0.07 above idle, or 18 times the fixed cost,
and had about a quarter of a core to itself. So the costs got a factor, set to 50 here. Deriving it from measured CPU would make every
lightly loaded cluster look busy, since most of that time is wake-ups.

At that rate one frame in 32 is 12 samples a second, which is noise of 17% in a 3 s average. The sampler now aims at 500 samples a second.

`oscillate` was the wrong load too. By its Zipf weights the hottest directory gets about 3.5% of all requests, the share of 35 nodes, and most
directories have a few files. Two `lookup` runs on a small and a large namespace give a skew that can be split.

| Last 30 s of 90 | Busiest over the mean | Nodes above 1.25 | Least loaded |
| --- | --- | --- | --- |
| Reads charged to the shard's leader | 1.59 | 15 | 0.42 |
| Charged to the node that serves them | 1.48 | 5 | 0.80 |

The trace model had predicted 1.24. The busiest nodes of the first run turned out to serve 12,000 to 26,000 lookups as followers, beside their own
35,000. In the second run four of the five were on one host, where a shard had changed its leader several times. My unconfirmed explanation is that
its clients drifted between replicas faster than the 15 s cooldown let the balancer follow. Both runs had the low watermark at 1.1.

The leader's traffic under load is the reports of 1,000 busy nodes. `status` no longer copies their shard loads.

## Measuring a restart

My first criterion was "12M entries are loaded". One node had 11,998,348 and never passed, and others passed only when a migration took them over the
line. The figures in the manual wait for three loaded replicas that have a leader and have applied their logs.
