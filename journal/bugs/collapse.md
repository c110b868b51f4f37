# The collapse of `peak` on many machines

## Problem

On 144 servers, 0d4e733 served 3.2M plain lookups a second, but `peak` collapsed at 1.6M/s, and 14% of its requests failed at 3.2M/s.
A burst grows with the cluster, and a node's capacity does not. The mechanisms have their own entries: [calls](../design/calls-between-nodes.md),
[write admission](../design/write-admission.md), [the split](../design/hot-directory-split.md), [hot reads](../design/hot-reads.md),
[the client](../design/client-flow-control.md) and [listings](listings-and-renames.md). They were built together, so the runs below do not
show what each gains by itself.

## A cheap reproduction

`ridgeway-simulate-burst` runs 32 nodes that each serve 10,000 lookups/s, with a round trip of 15 ms. On the code of 0d4e733, a burst of
four times a node's capacity for 2 s gave these slowest requests. None failed, so it reproduces the stalls but not the full collapse.

| Burst | Its own requests | Other lookups | Other writes |
| --- | --- | --- | --- |
| `--checkpoint 4` | 2,182 ms | 133 ms | 2,006 ms |
| `--hot-read 4` | 2,276 ms | 2,027 ms | 98 ms |
| Both, `--background 0.3` | 4,206 ms | 3,124 ms | 1,709 ms |

Its background traffic has no listings and no skew. It therefore missed every cause that the runs below found.

## Runs on separate machines

One node on each server, default settings, no profile-guided optimization. The network is a tunnel in user space, and the hosts'
processors differ by up to a factor of two. Latencies are p50 / p99 in ms. No run had a wrong answer.

| Run | Commit | Servers × cores | Seconds at 3.2M/s | Echo | Lookup | Write | Failed lookups, writes, listings | Slowest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ee0d6f2 with a draft of e551483 | 160 × 6 | 40 | 25 / 131 | 43 / 249 | 43 / 285 | 0, 4, 3,990 | 10.7 s |
| 2 | a3abc67 | 150 × 5 | 120 | 22 / 91 | 39 / 160 | 38 / 150 | 1, 0, 37 | 10 s |
| 3 | 46bd400 with f701677 | 150 × 5 | 300 | 60 / 2,190 | 3,355 / 19,730 | 1,418 / 15,099 | 148M, 2.4M, 2.3M | 30 s |
| 4 | The same | 150 × 5 | 120 | 70 / 2,779 | 1,619 / 18,656 | 805 / 13,153 | 54M, 0.6M, 0.8M | 23 s |
| 5 | The same | 150 × 5 | 120 | 72 / 2,549 | 1,619 / 18,522 | 776 / 12,751 | 48M, 0.4M, 0.8M | 27 s |

All had 200M entries and 25,000 clients, on 96 or 94 generator hosts of 5 cores. Runs 3 to 5 used the hosts and the data of run 2,
after a restart of all nodes.

**Before run 1,** 96 servers of 2 cores got 900,000/s, in the hope of the same ratios at a quarter of the cost. That was a wrong guess: all
hosts were saturated. It did show that the first detectors took a general overload for hot spots: 762 hot shards and about 100 needless
splits in 40 s, and 65% more datagrams from retries.

**Run 1** failed through [listings that never ended](listings-and-renames.md). One host also had a network fault.

**Run 2** met the p99 limits in 10 of its 12 windows, judged against the echo of the same window. No echo ran alone, so that allowance
was not capped. Its failures were all in one window. A release made one shard hot, and its three replicas stayed saturated for 15 s.
The leader withdrew the shard's read plan after 6 s, while all three were still dropping datagrams. The measured rate omits drops and
retries, which is the probable reason. The second checkpoint's 32 fragments moved in 106 ms. The first one split in stages, and its
last fragments moved after 1.3 s. In the first 30 s, the bare echo itself took up to 3.2 s from two generator hosts, so these hosts
cannot show a slowest request under 1 s.

**Runs 3 to 5** had a fix for that shard: a lookup queue of 50 ms made a shard hot and doubled its plan, and retries went to the plan's
targets. It was a mistake. The load starts from zero, so nodes with a normal rate had such queues, and got large plans. Plans travel in
replies until the client has them all, and they now changed faster than clients could learn them:

| Seconds into run 3 | Plans published a second | Bytes sent a second | Datagrams sent for each received |
| --- | --- | --- | --- |
| Run 2, for comparison | 14 | 1.3 GB | 1.03 |
| 0 to 6 | 31 | 3.1 GB | 1.16 |
| 6 to 12 | 64 | 3.8 GB | 1.24 |
| 18 to 24 | 113 | 9.2 GB | 2.56 |

The larger replies saturated more nodes, which then became hot too. The simulator had already shown false hot shards for a similar
queue rule ([hot reads](../design/hot-reads.md)). A run of 20 s would have shown the collapse, but all three ran before any was read.
The build also had 2a40669, d058e35 and f645a76, whose share is unknown.

That rule was reverted, and plans may take at most 512 bytes of a reply on average. The saturated shard of run 2 was then fixed in the
client, by [avoiding slow nodes](../design/slow-nodes.md).

## Runs with slow nodes, the one planner and the trash

142 servers and 114 generator hosts of 5 cores, otherwise as above. The letter names the set of hosts, which was new each time. Steal is the mean
number of cores that the hypervisor withheld from the worst server. No run had a wrong answer or an unverified write.

| Run | Commit | Seconds | Steal | Echo | Slowest echo, s | Lookup | Write | Failed lookups, writes, listings | Slowest, s | Windows within the p99 limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A1 | b84c74b and the 10 ms hedge | 120 | 1.1 | 17 / 57 | 0.4 | 36 / 110 | 36 / 108 | None | 1.2 | 10 of 12 |
| A2 | The same, with faults from 194 s | 300 | 0.6 | 17 / 56 | 0.6 before the faults | 35 / 103 | 35 / 105 | 0, 339, 0 | 1.3 before the faults | 25 of 30 |
| A3 | The same | 30 | | | | | | None | 2.8 | |
| B1 | c4c6d1a | 120 | 2.6 | 20 / 181 | 5.0 | 43 / 350 | 40 / 493 | 218, 15,790, 3 | 10 | 7 of 12 |
| C1 | c4c6d1a with 0355d06 | 120 | 1.3 | 20 / 76 | 1.5 | 41 / 135 | 39 / 143 | None | 7.1 | 9 of 12 |
| C2 | The same | 300 | 2.1 | 20 / 89 | 3.8 | 43 / 177 | 41 / 186 | 0, 8,837, 0 | 10 | 13 of 30 |
| C3 | The same | 120 | 1.2 | 20 / 73 | 0.9 | 39 / 152 | 39 / 171 | None | 7.2 | 6 of 12 |
| C4 | The same, with faults | 70 | 1.4 | 19 / 63 | 3.1 | 38 / 124 | 38 / 125 | 93,618, 2,683, 284 | 10 | 4 of 7 |

A second run on B was stopped after a few seconds. The windows are judged against their own echo, without the cap from an echo alone, and not by p99.9.
No overload spread beyond a few shards. The sets differ so much that these runs cannot show whether the later build is better or worse than that of A.

**A1** had lookups of over 1 s from [inflated timeouts](../design/slow-nodes.md#timeouts-after-a-stall-of-the-client). Its checkpoints moved their 32 fragments in one step, in 166 and 103 ms.

**A2** had a pause (slowest request 0.9 s), a partition (2.1 s), a power loss, a slow disk, and 1% packet loss (2.4 s). After the partition, two hosts stayed
cut from each other for 40 s, and renames between their shards timed out. Calls now go through another replica. In C4, a cut between one
leader and four others lasted 15 s and failed nothing.

**A3 and B1:** a stalling host lost its leadership, and the controller returned it within seconds, again and again. In the runs on C, the return waited 3 s, then 24, 192 and 300. That left a healthy
cluster unbalanced for minutes after a few faults (seed 458 did not settle), so the limit is now 30 s.
In B1, 16 hosts had over a core of steal, and the echo alone had a p99 of 170 ms.

These causes are not fixed:

- **Writes cannot avoid a starved leader.** In C1, a host with two cores of steal got a checkpoint's fragment. The planner moved the leadership after 7 s, and the
  transfer took 4 s more. In C2, such a host was offered up to 36,000 writes/s, retries included, for 25 s. No split and no leader move followed; the reason is not
  traced. A shard should hand over its leadership by itself when its writes queue for a second.
- **A shard with a dead replica has no reserve.** In C4, a host had lost power and stayed down. Seven seconds later a release saturated another host, which had 1.4
  cores of steal, and a replica of the same shard. That shard's leader lost its quorum, the clients' retries kept the second host saturated, and there was no leader
  until the run ended. Before that, the pause and the power loss had failed nothing, with a slowest lookup or write of 0.7 s.

## Overload of a small cluster

eac2d1d on 12 servers of 4 cores. `peak` began to drop datagrams at 480,000/s, and had a lookup p99 of 317 ms at 600,000/s. Then `peak`
ran at 240,000/s, and 600,000 lookups/s were added for 30 s. No request failed, because waiting lookups shared datagrams; the slowest took
4.1 s. In the window from 3 s after the end, lookups took 13 / 41 ms.
