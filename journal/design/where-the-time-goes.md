# Where the time of `peak` goes at 200M entries

Each table is from one virtual machine of 32 AMD EPYC threads: 8 pinned real-time nodes of two threads, 15 generators and 25,000 clients, as in `scripts/measure-peak -v`.
Threads' times are from `schedstat`, and the stages from the nodes' `/trace`.

## Before the speed work: 1ae1049a

One run, without profile-guided optimization. The threads' parts are from `perf record -g -a` in a further run of 20 s. It had 29 s of steal time, which voided 11 windows, so it does not count. A sampling script shared the core of the disk's interrupts.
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

## After the speed work: 4580e126

**Result.** All three runs at 750,000/s count, and none met the SLO in every valid window: 22 of 24, 27 of 30, and 18 of 25 beside a garbage collector. No answer was wrong, and no request failed.
`create` nearly reaches 500,000/s, for 10 s. The load of 20M entries is still slower than that of 0.2.0.

This is another machine with the same layout, and its CPU's generation was not recorded. The build had profile-guided optimization (PGO), which the first table's lacked. So the two tables do not isolate the changes' gain.
The entries were loaded once. Each run restarted the cluster, which took 23 to 42 s, waited 30 s, and had a warm-up of 20 s. Threads were sampled every 14 s, and a thread's kernel share is its system time. No echo ran beside it.

| Phase | Took | The limit, counted as above | Half; 90%; last |
| --- | --- | --- | --- |
| The load | 289 s | 34 s | 129; 244; 289 s |
| `peak` at 750,000/s for 300 s | 17.3 to 18.2 µs an operation in the nodes, and 16.3 to 16.5 in the generators | 8.5 µs a side, at 1,500,000/s | |
| A lookup, in run 2 | Median 0.81 ms; p99 1.63 ms | The echo's p99 of 1.1 to 1.7 ms | |
| A write, in run 2 | Median 2.4 ms; p99 5.0 ms | A lookup and one sync of 0.46 ms | |

| | Run 1 | Run 2 | Run 3, with a collector |
| --- | --- | --- | --- |
| Windows met; missed; void | 22; 2; 6 | 27; 3; 0 | 18; 7; 5 |
| Steal time, s | 94 | 6.7 | 14 |
| Lookup p50 / p99 / p99.9 / slowest, ms | 0.81 / 3,322 / 4,043 / 4,968 | 0.81 / 1.63 / 8.3 / 49 | 0.83 / 5.8 / 85 / 742 |
| Write, the same | 2.5 / 3,339 / 4,077 / 4,444 | 2.4 / 5.0 / 9.8 / 57 | 2.5 / 10 / 65 / 233 |
| The generators' lateness, the same | 0.05 / 3,322 / 4,027 / 4,181 | 0.04 / 0.15 / 1.5 / 18 | 0.04 / 0.24 / 56 / 105 |
| µs an operation: nodes; generators | 17.3; 16.3 | 17.6; 16.4 | 18.2; 16.5 |
| Attempts that timed out | 1,360,265 | 62,851 | 274,941 |
| Leader changes; migrations; snapshots | 0; 30; 1 | 0; 28; 7 | 0; 28; 5 |
| Mean ms in a node until a lookup is received; confirmed; answered | 1.63; 1.95; 2.10 | 0.17; 0.47; 0.53 | 0.27; 0.58; 0.67 |
| The same until a write is received; proposed; answered | 0.64; 0.70; 3.27 | 0.17; 0.21; 2.18 | 0.19; 0.24; 2.41 |

| Cores, on average | Computing | Sending and receiving, and the rest of the kernel | Disk | Waiting, and for what |
| --- | --- | --- | --- | --- |
| The load, to 90%: 8 loops | 5.4 | 1.0 | | 1.6; for a core 0.1, and otherwise for work |
| The load: the nodes' 8 other cores | 1.2 for the log, scans and snapshots, with the kernel | | 110 GB in 224 s, with a request always pending | 6.8 |
| The load, after 90%: 8 loops | 3.4 | 0.7 | 14 GB in 28 s, likewise | 3.9, for work |
| `peak`, run 2: 8 loops | 3.9 | 2.1 | 29 GB in 286 s | 2.0; for a core 0.2 |
| `peak`: 8 I/O threads | 1.1 | 5.3 | | 1.6, between polls |
| `peak`: 15 generators | 4.5 | 7.8 | | 2.7, between polls |

The other two runs are within 0.2 cores of those rows. Each window's lookup p99 in ms follows, for the slower class, with its steal time in s. A line is one checkpoint cycle. `*` marks a miss, and `v` a void window, all of which missed too.

```text
Run 1  1644v (28.8)  3641v (34.6)  4178v (19.6)  3020v (2.3)   1032v (1.5)    2.2v (1.1)
        3.6* (0.5)   1.56  (0.2)    2.4* (0.5)   1.29  (0.2)   1.38  (0.2)   1.33  (0.2)
       1.85  (0.4)   1.28  (0.2)   1.29  (0.2)   1.21  (0.2)   1.25  (0.2)   1.36  (0.4)
       1.30  (0.2)   1.31  (0.2)   1.29  (0.2)   1.36  (0.2)   1.22  (0.2)   1.20  (0.2)
       1.46  (0.4)   1.29  (0.2)   1.29  (0.2)   1.18  (0.2)   1.44  (0.3)   1.71  (0.4)
Run 2   2.7* (0.5)    2.7* (0.4)   1.63  (0.2)   1.54  (0.2)   1.50  (0.3)   1.37  (0.2)
       1.73  (0.2)   1.92  (0.2)   1.70  (0.2)   1.36  (0.2)   1.27  (0.2)   1.32  (0.2)
       1.93  (0.2)   1.77  (0.2)   1.70  (0.2)   1.38  (0.2)   1.61  (0.2)   1.32  (0.1)
        2.2* (0.2)   1.29  (0.2)   1.21  (0.2)   1.15  (0.2)   1.09  (0.2)   1.09  (0.2)
       1.67  (0.3)   1.41  (0.2)   1.84  (0.2)   1.61  (0.2)   1.75  (0.3)   1.56  (0.2)
Run 3   143v (2.0)    6.9v (1.7)     11v (1.4)    3.5v (1.4)    2.8v (1.2)    2.5* (1.0)
         18* (0.5)   1.89  (0.3)   1.82  (0.2)   1.50  (0.2)   1.23  (0.2)   1.30  (0.2)
        2.2* (0.3)   1.74  (0.3)    2.3* (0.2)   1.35  (0.2)   1.43  (0.2)   1.54  (0.2)
       1.57  (0.2)    2.1* (0.4)   1.69  (0.2)   1.25  (0.1)   1.26  (0.2)   1.79  (0.2)
        2.6* (0.2)   1.32  (0.2)   1.43  (0.2)   1.31  (0.2)    2.2* (0.2)   1.37  (0.1)
```

**Why the last were last.**

- *The host.* All 11 void windows were at the start of runs 1 and 3; we do not know why there. In run 1 the hypervisor withheld 2 to 3.5 cores for 30 s. The generators fell 4 s behind, and caught up in the next 20 s.
- *The start of a checkpoint and a release.* Of 13 valid windows that begin a cycle, 6 missed. Of the other 66, 6 missed. Only one valid window missed for writes too.
- *Queues before the loop.* In run 2, 0.5% of the lookups were slow when their node answered them, and 0.3% already when its loop received them. The nodes answered 24M to 28M each, and had 0.4 to 0.8% slow ones.
- *Snapshots may add to it.* The disk was still writing 490 MB/s when we stopped the cluster, 50 s after the load, and 300 and 370 MB/s before the warm-ups of runs 2 and 3. Run 1 had one snapshot, and a median p99 of 1.30 ms in its valid windows; run 2 had seven, and 1.59.
- *In the load, the last 10% took 45 s, and the other tenths 23 to 33.* At the end one node had 35,000 writes/s and the others under 2,000, as in the first table.

**The collector** was one Python process on the free core, with a delay of 5 s. About 27,000 locations a second were queued. The backlog grew to 6.3M at 230 s, fell to 3.3M, and was 4.3M at the end, after 3.6M were delivered without an error.
That fits a verification every two minutes, but one fall does not show that the backlog is bounded. The scans took 0.4 cores. Its run missed 7 of 25 valid windows, and the others 5 of 54; one run cannot separate that from the host.

**`admin check` did not end** within the 329 s that remained, so the independent check has not passed on this result. The garbage queue was enabled, so the check includes a search of 600M locations; `--skip-locations` would have omitted it.
Each run's own final pass verified 10.1M names. With 300,000 entries the check finds the cluster intact, but exits with 1 while the queue is enabled: the checkpoint's marker files store counts as locations, which two of them then share.

### With 20M entries

Each line is three runs that alternated with its neighbour's on one machine, with a new cluster each. `peak` is offered at 750,000/s for 20 s, and `create` at 500,000/s for 10 s. Only 4580e126 had PGO, which gives about 5%. 0.2.0 has 16 nodes of one thread.

| Machine | Build | Load, s | `peak`: lookup p99, ms | Nodes' µs | `create`: served, 1,000/s | Failed, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| First, with 2 to 60 s of steal time in a `peak` | c71dc75d, 0.3.0 | 41, 37, 40 | 575, 726, 4,127 | | 325, 322, 213 | 660, 622, 1,535 |
| | 1ae1049a | 46, 48, 41 | 2,449, 1,124, 23 | | 297, 288, 364 | 1,065, 850, 366 |
| Second, quiet | c71dc75d | 38, 38, 34 | 20, 4.0, 15 | 17.1 to 17.3 | 313, 359, 346 | 656, 394, 428 |
| | 1a1aef2e | 34, 34, 35 | 9.3, 15, 2.5 | 16.9, 17.5, 16.0 | 406, 404, 420 | 136, 185, 79 |
| Third, slower; the first and last window of a `create` of 24 s | 1a1aef2e | 46, 40, 43 | | | 339 to 281, 396 to 328, 427 to 350 | |
| | e54b25f6 | 32, 33, 29 | | | 403 to 287, 434 to 389, 424 to 378 | |
| That of the table above | fcf0ff44, 0.2.0 | 25, 25, 25 | 1,736, 3,993, 734 | 20.4, 23.0, 19.7 | 383, 334, 422 | 446, 659, 86 |
| | 4580e126 | 29, 26, 28 | 1.7, 1.8, 3.5 | 16.4, 16.4, 17.9 | 490, 495, 454 | 0, 0, 0.9 |

The second run of 0.2.0 and the third of 4580e126 had void windows in both workloads. 4580e126 met one of its four valid windows of `peak`, and 0.2.0 none of five; these runs begin about 25 s after the load.

### What stands in the way

| Target | Reached | What stands in the way, and the measurement |
| --- | --- | --- |
| `peak` at 750,000/s within the SLO; the aim is 900,000/s | **Missed:** at best 27 of 30 windows | The margin. The loops are 75% busy, the I/O threads 80% and the generators 82%, against 81, 82 and 81% in the first table; [shorter polls](lookup-latency.md) now take some of that. Over 80% of an I/O thread is the kernel's. The median window has a p99 of 1.3 to 1.6 ms, so a checkpoint's start or 0.5 s of steal time can take it over 2. No higher or lower rate was run |
| `create` at 500,000/s in each 10 s of a minute, without a failure | **Missed:** 454,000 to 495,000/s for 10 s, and 873 failures in a run with steal time. A minute was not run | The write p99 was 1.1 to 5.5 s with a median of 6 and 8 ms in the quiet runs, whose generators were not late. That fits the backlog of [the hottest shards](single-writes.md). A minute probably also reaches [the log's throttle](create-overload.md) |
| A load as fast as that of 0.2.0 | **Missed at 20M,** by 4 to 16%. At 200M, 289 s is less than the 330 to 380 s of 0.2.0, but those were on other machines | 8 loops apply the writes instead of 16; they were 80% busy, at about 9 µs an entry. [The first seconds](load-on-two-threads.md) use few shards, and the last ones one node. The disk wrote 490 to 500 MB/s before, in and after the last tenth, so it may be at a limit too |

The later commits of that day were not measured. Two of them touch these paths: fd8e2fea, the return of batches to datagrams, and 57df5988, the balancer's test for a fast host.
