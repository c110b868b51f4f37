# Admission at the log's entrance

## Problem

The leader proposed every write until 1 MiB was unapplied, and then refused every write. One directory's burst thus delayed or refused the
other directories' writes, and the commands that would have moved the directory waited behind 8,000 writes. Copies, reclamation and
compaction ran from timers, ahead of requests.

## The window

| Option | Result |
| --- | --- |
| Twice the commit rate times the minimum latency | Rejected by analysis. A full window gives rate = window / mean latency, so the window shrinks in each round once the mean is twice the minimum. Round trips of 5 to 25 ms do that |
| The mean latency of writes that met no queue, with a gain of 1/4 | Starved. In a model of a log that commits 100,000 writes/s, a step in latency from 1 to 40 ms left it at 30,000/s a second later: a window that stays full yields no such write |
| The same, with a probe after three full rounds, which drains the log below its pipeline | 92,000/s. But a burst on a disk of 40 ms created only 5,200 files in its first second |
| Estimates that rise at once and fall by a quarter for each sample (kept) | Over 95,000/s, and about 7,800 files |

One version probed to 0.8 times the pipeline but accepted a sample only below half of the capped limit. It probed for 15 rounds in a row
and gave 84,000/s. The floor is 64 KiB, two full append messages, so ordinary loads never wait.

## The queue

Deficit round robin over parent directories, with exact keys: a hashed table would put some directories into the hot one's queue. CoDel's
packet form drops too slowly for open-loop clients, so the rule is its form for requests: a short timeout once a queue has not been empty for an
interval. The interval is 300 ms, since a refusal costs a packet as an answer does, and a handover takes less than that.

The queue helps only when the log is the limit. When the CPU is, the backlog is in the kernel's socket, which is first-in, first-out, and
the shard's other directories wait too until the split or the send interval acts. Reading the socket faster would only spend the CPU on refusals.

The detector of hot directories first took rates over any span of arrival times. On real machines, packets arrived in bunches, and splits
were logged at 62,000 writes/s after a drained backlog. It now needs 10 ms of arrivals, including the gap before a bunch.

## Bulk writes: a wrong guess

I first put imports into one queue behind the window. `ridgeway-bench load`, 2M entries, 3 nodes, alternating, on a host with a load average of 45 to 70:

| Build | Seconds | CPU seconds of the nodes |
| --- | --- | --- |
| 0d4e733 | 13.8, 14.7, 15.7, 15.3 | 33, 32, 32, 32 |
| Imports queued | 23.8, 19.5, 19.6, 18.2 | 44, 42, 43, 40 |
| 0d4e733, later | 16.2, 9.7, 10.9 | 36, 30, 32 |
| Imports with their own 1 MiB, refused beyond it (kept) | 11.8, 9.2, 12.1 | 33, 32, 33 |

The profile of the queued version had page faults, context switches, and 5% of cache misses on queued records. Decoding requests took 3% on
all three replicas together, so the leader still decodes a write again when it applies it: one path for all replicas is worth that.

## Background work

A scheduler's share is not enough for a copy: the source has idle time, and the cost falls on the destination's three replicas. So one
`StepPacer` replaces four timers, with a pause of 2 times a step, or 10 times on a loaded node. The latter is the fifth of the old copy rate that
had lowered the write p99 from 7.3-8.4 to 6.3 ms in earlier runs. I did not repeat that measurement.

Reclamation erased 2,048 entries for each commit, while many renames share a commit. With disks of 5 ms, renames of 25,600 files made one shard hold
over 80,000 entries. Charging each rename would need its size in three copy paths. Charging the growth of the tree needs no plumbing, and
covers migrations too.

## Shares in the scheduler

Raft's batched sends had the small share of receiving. With that of answering, in `ridgeway-simulate-burst`, one run each:

| Load | Lookup p99 / slowest before, ms | After |
| --- | --- | --- |
| `--surge 0.5` | 155 / 858 | 41 / 47 |
| `--surge 0.8` | 2,448 / 5,886 | 1,802 / 4,968 |

On saturated real machines, events took 50 to 60% of a loop, since it polled after each slice. Jobs now get three times the events' time. On loopback
with 6 nodes on 2 cores, the events' share was 0.37, 0.32 and 0.42 without that rule, and 0.31, 0.40 and 0.43 with it: no gain shown, on a host
whose other load changed between runs. The simulator does not model this.

With a fixed limit of 2 ms, that rule broke isolation on loopback. In the setup of [core-sharing.md](core-sharing.md), the neighbours' lookup p99 was
15.4 and 13.6 ms with it, against 4.9 and 3.1 without, although the overloaded shard's p50 fell from 84 and 54 ms to 18 and 25. So the limit is
also an eighth of the round trip.

The detector of hot directories and the queue's timer were later removed; see [checkpoint-start.md](checkpoint-start.md) and [write-deadline.md](write-deadline.md).
