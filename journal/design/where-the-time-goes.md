# Where the time of `peak` goes at 200M entries

One virtual machine of 32 AMD EPYC threads: 8 pinned real-time nodes of two threads, 15 generators and 25,000 clients, as in `scripts/measure-peak -v`.
Threads' times are from `schedstat`, their parts from `perf record -g -a` in a further run of 20 s, and the stages from the nodes' `/trace`.

## Before the speed work: 1ae1049a

One run, without profile-guided optimization. It had 29 s of steal time, which voided 11 windows, so it does not count. A sampling script shared the core of the disk's interrupts.
No answer was wrong, and no request failed.

| Phase | Took | The limit, and how it is counted | Half; 90%; last |
| --- | --- | --- | --- |
| The load | 459 s | 34 s: 600M inserts on 16 cores, each at the 0.9 µs of a point read in packed pages | 210; 397; 459 s, by entries. All loaders write to all shards |
| `peak` at 750,000/s for 300 s | 0 of 30 windows met the SLO. 18.3 µs an operation in the nodes, and 16.1 in the generators | 1,500,000/s and 8.5 µs a side, which a bare echo with a peer's confirmation held on hosts of this type | |
| A lookup | Median 1.2 ms; p99 596 ms, and from 6 to 1,636 by window | The echo's p99 is 1.1 to 1.7 ms at its rate | |
| A write | Median 3.4 ms; p99 591 ms | A lookup and one sync of 0.9 ms | |

| Cores, on average | Computing | Sending and receiving, and the rest of the kernel | Disk | Waiting, and for what |
| --- | --- | --- | --- | --- |
| The load: 8 loops | 4.7 | 1.3 | | 2.0; for a core 0.4, and otherwise for work |
| The load: the nodes' 8 other cores | 1.3 for scans, pages, snapshots and the log | | 145 GB in 392 s, with a request always pending | 6.7. The I/O threads have no work |
| `peak`: 8 loops | 4.0 | 2.5 | 28 GB in 298 s; a sync takes 0.9 ms | 1.5; for a core 0.3 |
| `peak`: 8 I/O threads | 1.0 | 5.5 | | 1.5, between polls |
| `peak`: 15 generators | 4.1 | 8.0 | | 2.9, between polls |

| Mean time since a request's arrival at its node, ms | Received by the loop | Confirmed or proposed | Answered |
| --- | --- | --- | --- |
| Lookup | 3.9 | 4.4 | 4.6 |
| Write | 4.5 | 4.6 | 8.5 |

**Why the last were last.**

- *In `peak`, they waited in queues behind busy threads.* Loops, I/O threads and generators are all 76 to 86% busy on average. The generators' lateness has a p99 of 491 ms, and
  nearly equals the lookups' p99 in the worst windows. So a small disturbance leaves a queue that takes seconds to drain. 6.2M attempts timed out, and 1.8% more were sent than needed.
- The disturbances were steal time, the clients' cold start, each checkpoint's hot split with its 6 migrations, 9 leader changes, and snapshots. Even the best window had a p99 of 6 ms.
- The nodes were loaded evenly: 23.8M to 27.7M lookups each.
- *In the load, the last 10% took 62 s instead of 42.* At its end one node had 71,672 writes/s and the others under 1,600. The disk took nearly four times the 38 GB that remained.

**What follows.** The machines were busy, so each must do less: a lookup on both sides first, since the margin decides the tail. Then the disturbances. For loads, the loop's 10 µs for each
applied create, the idle second thread, and the bytes that are written again.
