# The collapse of `peak` on many machines

## Problem

On 144 servers, 0d4e733 served 3.2M plain lookups a second, but `peak` collapsed at 1.6M/s, and 14% of its requests failed at 3.2M/s.
A burst grows with the cluster, and a node's capacity does not. The mechanisms have their own entries: [calls](calls-between-nodes.md),
[write admission](write-admission.md), [the split](hot-directory-split.md), [hot reads](hot-reads.md),
[the client](client-flow-control.md) and [listings](listings-and-renames.md). They were built together, so the runs below do not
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
queue rule ([hot reads](hot-reads.md)). A run of 20 s would have shown the collapse, but all three ran before any was read.
The build also had 2a40669, d058e35 and f645a76, whose share is unknown.

## Decision

The queue rule is reverted, the detector is that of run 2 again, and plans may take at most 512 bytes of a reply on average.
**That state has not run on separate machines.** The saturated shard of run 2 is not fixed. A safer fix would only keep an existing plan
while its leader has a queue, and never start or grow one.

## Overload of a small cluster

eac2d1d on 12 servers of 4 cores. `peak` began to drop datagrams at 480,000/s, and had a lookup p99 of 317 ms at 600,000/s. Then `peak`
ran at 240,000/s, and 600,000 lookups/s were added for 30 s. No request failed, because waiting lookups shared datagrams; the slowest took
4.1 s. In the window from 3 s after the end, lookups took 13 / 41 ms.
