# `peak` with two threads a node: the rate at 200M entries

**Result.** [The latest table](where-the-time-goes.md#after-the-speed-work-4580e126) has three runs of 4580e126 at 750,000/s, with 200M entries for 300 s. They met 22 of 24, 27 of 30 and 18 of 25 valid windows, so no rate is established.
This entry has the earlier builds, up to a959b670.

With those, no run of 300 s with 200M entries counts. On quiet hosts, 750,000/s met 22 of 30 windows, and 600,000/s met 27 and 25. Writes now rarely miss: the cause was a spinning thread, not the commit interval.
Lookups miss in checkpoint bursts, when a snapshot or some steal time joins them. The aim of 900,000/s is not met, and the generators saturate near 950,000/s.

## The last series

Virtual machines E to H of 32 Zen 3 threads, with 8 pinned real-time nodes of two threads, 15 generators and 25,000 clients. We gave back 12 more for their steal time, most after 6 s of spinning on 31 cores.
That test predicts little: G passed it, and 13 minutes later lost half of its cores for ten minutes. Rates were fixed before each series. No answer was wrong. Times are in ms, and all builds but F's had profile-guided optimization (PGO).

| Machine, build | Entries | Rate, seconds | Lookup p99 | Write p99 | Node / generator µs | Windows met; void | Steal, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| E, c71dc75d | 200M | 540k, 20 | 1.4 | 8.4 | 19.4 / 18.5 | 1 of 2; 0 | 0.5 | 0 |
| E, six variants of the commit | 200M | 540k, 180 | 1.4 | 9.4 | 19.5 / 17.8 | 14 of 18; 0 | 3.2 | 0 |
| E, commits every 1 ms and appends every 0.4 | 200M | 540k, 240 | 1.3 | 9.0 | 18.8 / 17.4 | 19 of 24; 0 | 3.5 | 0 |
| E, five variants of the polls | 200M | 640k, 120 | 1.4 | 10.5 | 16.8 / 15.6 | 4 of 12; 0 | 1.6 | 0 |
| E, commits every 1 ms | 200M | 600k, 20 | 1.3 | 7.3 | 17.7 / 16.3 | 2 of 2; 0 | 0.2 | 0 |
| F, variants of the spinning threads | 10M | 540k; 20, 14 and 60 | 566; 14; 17 | 459; 25; 22 | 21.5 to 22.1 / 20.5 to 22.3 | 1 of 10; 9 | 62; 6.8; 51 | 0 |
| G, a959b670 | 200M | 650k; 150k; 300k; 450k, 20 | 7,818 to 13,757 | 5,234 to 16,777 | 37 to 45 / 15 to 47 | 0 of 8; 8 | 343 to 375 | 9.1M; 4,900; 2.2M; 4.1M |
| The same | 200M | 650k, 300 | 12,348 | 19,998 | 25 / 16 | 0 of 30; 28 | 2,634 | 74.7M |
| The same, after a restart | 200M | 650k, 20 | 244 | 150 | 20.8 / 19.5 | 0 of 2; 2 | 14 | 0 |
| The same | 200M | 650k, 300 | 126 | 73 | 19.4 / 18.0 | 7 of 30; 18 | 85 | 0 |
| The same | 200M | 750k, 300 | 1.8 | 5.2 | 16.2 / 15.0 | 22 of 30; 0 | 4.1 | 0 |
| The same, after a restart | 200M | 750k, 20, with cold caches and a leader change | 28 | 51 | 16.9 / 15.4 | 0 of 2; 0 | 0.2 | 0 |
| The same | 200M | 850k; 950k, 20 | 6.9; 222 | 10.5; 213 | 14.9 / 13.9; 13.9 / 13.0 | 0 of 4; 0 | 0.2; 0.2 | 0 |
| H, a959b670 | 200M | 600k, 30 | 2.4 | 7.2 | 20.1 / 18.1 | 1 of 3; 0 | 0.8 | 0 |
| The same | 200M | 600k, 300 | 2.5 | 7.8 | 20.0 / 18.4 | 14 of 30; 14 | 30 | 0 |
| The same | 200M | 600k, 300 | 1.4 | 5.2 | 18.8 / 17.7 | 27 of 30; 0 | 4.7 | 0 |
| The same, after a restart | 200M | 600k, 30 | 1.5 | 8.1 | 19.2 / 16.6 | 3 of 3; 0 | 0.2 | 0 |
| The same | 200M | 600k, 300 | 1.7 | 5.7 | 19.5 / 17.8 | 25 of 30; 0 | 7.4 | 0 |
| The same | 200M | 150k; 300k; 450k, 20 | 1.1; 1.2; 1.2 | 4.4; 4.4; 4.2 | 45 / 45; 26.8 / 24.0; 20.5 / 19.9 | 6 of 6; 0 | 0.1 to 0.2 | 0 |
| The same, unpinned, normal priority | 20M | 600k, 20 | 18 | 33 | 21.3 / 19.6 | 0 of 2; 1 | 4.3 | 0 |
| The same | 20M | `create`, 300k, 8 | | 3,137 | 43 / 34 | 0 of 1; 0 | 0.7 | 0 |

The echo's p99 at 1,500,000/s was 1.4 and 1.3 on E, and over 100 on F. On G it was, in order, 29, over 100, 5.4, 10, 1.4, 1.5, 1.3, 1.6 and 23. On H it was 16, 1.6, 2.2, 1.7 and 60. On G it had 0.6 to 0.7 up to 950,000/s, at 11 µs a side, and saturated at 1,700,000/s.
The other workloads on G, and etcd on H, are in [the manual](../../docs/performance.md). On G, `create` at 500,000/s served 383,000/s at 33 µs, and 266,980 of 5M requests timed out. With 20M entries at 650,000/s for 20 s, a959b670 alternated there with 0.2.0, which had no PGO:

| Build | Lookup p99 | Write p99 | Node µs | Generator µs | Steal, s |
| --- | --- | --- | --- | --- | --- |
| a959b670 | 2.5, 1.8, 2.4 | 9.9, 9.4, 8.8 | 17.7 to 18.7 | 17.3 to 17.9 | 1.8, 0.7, 2.0 |
| 0.2.0 | 39, 300, 442 | 16, 40, 106 | 22.2 to 22.8 | 19.9 to 21.5 | 0.4, 5.3, 11.5 |

### The write p99: a wrong guess, and the cause

**We expected the commit interval to decide it.** On E, one run switched the variant every second, in random order, for 30 s each. Cells are medians of the seconds.

| Commits every; appends every | Writes over 10 ms | Slowest write | Cores that the nodes left idle |
| --- | --- | --- | --- |
| **2 ms; 0.8 ms, unchanged** | 0.25% | 15.5 | 5.7 |
| 1 ms; 0.8 ms | 0.53% | 15.4 | 5.6 |
| 0.5 ms; 0.8 ms | 0.59% | 15.3 | 5.4 |
| 2 ms; 0.4 ms | 0.23% | 14.5 | 5.8 |
| 1 ms; 0.4 ms | 0.24% | 13.8 | 5.5 |
| At once; 0.4 ms | 0.33% | 14.0 | 5.1 |

The quartiles overlap for all. The fifth variant lowered the median write from 2.8 to 1.9 ms, but not the tail, so both intervals stay. At 640,000/s, rounds every 0.3 ms, node polls every 70 µs, and client polls 0.6 or 1.5 times as far apart gained nothing either.

Every missed window had slow syncs on all eight nodes at once. Their maxima were mostly near 8.7 and 12.5 ms: multiples of the kernel's tick of 4 ms, plus a normal sync. A trace of the block layer and the work queues on F showed
the worker that continues a direct write waiting for over 2 ms 529 times in 15 s, always on the core of the disk's interrupt. **The thread that we had added to keep that core from halting caused it;** [its entry](idle-spinning.md#the-spinning-thread-delayed-the-logs-syncs) has the mechanism.
On F, which had much steal time, with 10 s for each variant:

| Spinning threads | Syncs over 4 ms | Writes over 10 ms | Lookups over 2 ms |
| --- | --- | --- | --- |
| Unchanged | 5.9% | 1.8% | 4.1% |
| None on the interrupt core | 3.7% | 3.0% | 1.4% |
| That one yields | 3.5% | 0.24% | 2.2% |
| **All yield** | 2.0% | 0.22% | 1.1% |
| None at all | 1.5% | 0.62% | 7.0% |

On quiet hosts, 1.4 to 3.7% of the syncs took over 4 ms before (E), and 0.15% after (G). The write p99 fell from 10.5 ms at 640,000/s to 5.2 at 750,000/s.
The [shorter directory transactions](directory-transaction-latency.md) were not measured alone on 32 cores. With both changes, the slowest checkpoint rename of five took 6.7 ms, and the slowest removal 5.8; on E, 10.3 and 9.5.

### The lookup p99 at 750,000/s

| Windows from, s | Lookup p99 of each | A snapshot was written | Checkpoint burst |
| --- | --- | --- | --- |
| 0 | **2.0**, 1.6, **2.6** | 0 to 6, and 19 to 37 s | Yes |
| 30 | 1.5, 1.5, 1.4 | Until 37 s | |
| 60 | 1.7, 1.5, 1.5 | | Yes |
| 90 | 1.6, 1.3, 1.5 | | |
| 120 | 1.6, 1.6, 1.7 | | Yes |
| 150 | 1.5, 1.7, 1.5 | Throughout | |
| 180 | **2.2, 2.4, 12** | Throughout | Yes |
| 210 | 1.8, 1.5, 1.7 | Throughout | |
| 240 | **2.7, 2.4, 2.4** | Throughout | Yes |
| 270 | 2.0, just within the limit; 1.9, 1.7 | Throughout | |

All eight misses had both a snapshot and a burst, and neither alone caused one. In two of the three traced windows, one node's queue reached 33 ms. The window of 12 ms was not traced.
Whether the snapshot's thread delays the node through their shared cores or through the pages that a write must copy is open. The next experiment is a longer pause between a snapshot's steps while the loop is over 70% busy.

### The misses at 600,000/s

| Run | Window, s | Miss | Steal, s | Cause |
| --- | --- | --- | --- | --- |
| Second | 0 | Lookup p99 2.3 | 0.7 | A snapshot and a hot split at the run's start, with steal time |
| Second | 20 | Write p99 37 | 0.1 | Syncs of up to 50 ms on three nodes. The disk's cause was not traced |
| Second | 40 | Not a p99 | 0.2 | Not traced |
| Third | 20 | Lookup p99 2.1 | 0.3 | A snapshot in a burst |
| Third | 60 | Lookup p99 2.1 | 0.2 | The hot split, with its walks of the partitions, and a snapshot |
| Third | 70; 80 | Lookup p99 3.6, and write p99 10.4; lookup p99 2.7 | 0.7; 0.7 | Probably steal time in a burst. A snapshot ended at 76 s |
| Third | 250 | Lookup p99 10 | 0.1 | In a burst, without a snapshot; not traced |

The first run missed six valid windows, with lookup p99s of 2.1 to 4.1 and 0.6 to 0.9 s of steal time. So steal time below the limit for a void window suffices for a miss at this rate.
**The choice of 600,000/s was a mistake.** There was time for only one more series, and we expected 80% of 750,000/s to leave enough margin. 450,000/s has a lookup p99 of 1.2 ms and might have counted, but it ran for only 20 s.

### Why requests failed

The records of the two earlier runs with failures lack the error codes, so their causes are inferred. G repeated the first: with 17 to 19 cores withheld, the capacity was 126,000 to 159,000/s. Of the failures at higher rates, over 99% were `not_sent`, because
a generator was over 10 s late. The run of 360,000/s below had the same signature, a p99 at the timeout. The run of 520,000/s had little steal time, but a real-time generator on the interrupt core, which raised the mean sync to 5 to 7 ms; it was not repeated.

Not all failures are the generators'. G's run of 300 s had 253,436 writes with `outcome_unknown`, and it had not recovered in its last 30 s, which had little steal time: the lookup p99 was still 5 s.
`create` at 1.3 times its capacity also timed out 5% of its writes within 10 s, with 1.8 attempts for each. So **an overload that lasts as long as the timeout fails requests**, which is a known issue. Its 33 µs a create are worse than the 26.7 of 16 nodes of one thread, which served 500,000/s; that was not traced.

**Not run:** 973d2c8, `peak` at 1.5 times the capacity on a quiet host, and the [`LocationCache`](node-cpu.md) by itself, which therefore stays.

## The series with profile-guided optimization

**Result at that time.** None of five runs of 300 s with 200M entries counts. Steal time voided three, one had a wrong layout, and the quiet one missed three windows through a checkpoint's last writes.
With 20M entries, 750,000/s has a lookup p99 of 1.9 ms and a write p99 of 9.9. At 650,000/s, 0.2.0 has 153 to 369 ms where this build has 1.4 to 1.7. At 900,000/s the generators are saturated.

### Runs

Four virtual machines of 32 Zen 3 threads, A to D. We gave back seven more for their steal time. The default is 8 pinned real-time nodes of two threads, 15 generators, 25,000 clients and profile-guided optimization (PGO).
No answer was wrong. Times are in ms.

| Machine, build | Layout | Entries | Rate, seconds | Lookup p99 | Write p99 | Node / generator µs | Windows met; void | Steal, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, cebdf1f4, no PGO, not prepared | | 10M | 600k; 700k, 20; 750k, 14 | 2.7; 31; 43 | 12; 16; 39 | 20.2 / 18.6; 19.3 / 17.4; 18.6 / 17.1 | 1 of 6; 4 | 1.6 to 3.1 | 0 |
| The same | 16 nodes of one thread | 10M | 600k; 700k, 20 | 67; 596 | 31; 84 | 23.3 / 19.9; 19.8 / 18.1 | 0 of 4; 1 | 2; 0.3 | 0 |
| The same | 7 nodes, 17 generators | 10M | 600k; 700k, 20 | 273; 152 | 26; 33 | 19.3 / 20.5; 17.5 / 18.8 | 0 of 4; 2 | 8.2; 1.7 | 0 |
| B, cebdf1f4, a generator on the last core | 9 nodes, 14 generators | 10M | 600k; 700k under `perf`, 20 | 1.8; 159 | 24; 524 | 19.3 / 16.9; 20.1 / 17.0 | 0 of 4; 0 | 0.5; 1.2 | 0 |
| The same, no PGO | The same | 10M | 700k, 20 | 9.2 | 71 | 19.9 / 16.9 | 0 of 2; 0 | 1.6 | 0 |
| The same, PGO | 16 generators | 10M | 700k, 20 | 2.7 | 20 | 17.7 / 16.7 | 0 of 2; 0 | 0.6 | 0 |
| The same | 9 nodes, 14 generators | 200M | 520k, 300 | 239 | 214 | 25.7 / 19.4 | 2 of 30; 2 | 14 | 3,764 |
| The same | The same | 200M | 640k, 60 | 2,399 | 2,668 | 21.3 / 17.1 | 0 of 6; 0 | 0.9 | 6,221 |
| C, about 10f0e5c8 with the new shard rule | | 200M | 650k, 120, no warm-up | 4.5 | 11.2 | 19.7 / 17.9 | 3 of 12; 5 | 11 | 0 |
| The same | 4 nodes | 2M | 680k, 10; 643k served | 4,597 | 772 | 11.1 / 23.2 | 0 of 1; 1 | 2.1 | 338 |
| D, 327bfcce | | 200M | 540k, 20, warm-up | 2.2 | 8.7 | 20.8 / 19.7 | 1 of 2; 2 | 4.2 | 0 |
| The same | | 200M | 540k, 300 | 3,272 | 3,037 | 21.8 / 20.6 | 4 of 30; 25 | 413 | 0 |
| The same | | 200M | 450k, 300 | 4.7 | 10.1 | 22.2 / 20.3 | 12 of 30; 16 | 86 | 0 |
| The same, after a restart | | 200M | 540k, 20, warm-up | 10,402 | 10,133 | 32 / 33 | 0 of 2; 2 | 82 | 258,435 |
| The same | | 200M | 360k, 300 | 10,402 | 12,012 | 32 / 32 | 4 of 30; 25 | 901 | 652,711 |
| The same | | 200M | 270k, 300 | 1.1 | 7.1 | 24.1 / 22.0 | 27 of 30; 0 | 0.8 | 0 |
| The same | | 20M | 650k, 20 | 1.4, 1.7, 1.7 | 12.3, 10.9, 9.5 | 15.8 to 17.2 / 15.3 to 16.3 | 2 of 6; 0 | 0.3 to 0.6 | 0 |
| D, fcf0ff44, no PGO, alternating | 16 nodes of one thread | 20M | 650k, 20 | 153, 283, 369 | 26, 40, 49 | 21.1 to 22.1 / 18.8 to 20.0 | 0 of 6; 0 | 0.1 to 0.6 | 0 |
| D, 327bfcce | | 20M | 750k, 20; 900k, 10 | 1.9; 93 | 9.9; 90 | 15.6 / 14.8; 14.7 / 14.5 | 1 of 3; 0 | 0.5; 0.3 | 0 |

The echo's p99 at 1,500,000/s was 23 and 2.1 on A, 47 and 1.2 on B, 5.3 and 1.9 on C, and 2.6, 1.1, 1.3 and 2.1 on D, at 8.1 to 8.9 µs a side. It never ran during D's periods of steal time.
A script lowered the rate after each run that did not count. That was a mistake: the misses did not come from the rate, and the only quiet 300 s went to 270,000/s.

### What we found

- **A checkpoint's end misses the SLO at any rate.** The window after a burst holds only a few writes of that class: the markers, the rename of the fragmented directory, and the removal of the previous one. Its p99 is thus its slowest write,
  which took 11.8, 12.1 and 15.1 ms at 270,000/s. The two valid misses at 450,000/s are windows at the same offset in the cycle. We suspect the two transactions, which need several commits in sequence, but did not trace them.
  **No run will count reliably until these take under 10 ms.** The report's `checkpoint_rename_ms` and `checkpoint_remove_ms` should tell.
- **Writes reach their limit before lookups do.** Their p99 is 7 ms at 270,000/s, and 9.5 to 12 at 650,000. A write takes 2.9 ms on average, around a sync of 0.75. A commit interval of 1 ms was not tried with this build.
  On C, eight bare writers had a sync p99 of 5.2 to 6.6 ms, with or without zero-filling beside them, so that is not the cause of the slow syncs.
- **The first touch of a virtual machine's memory is slow.** Touching 119 GiB took 32 s, and 3 s the second time. On A, tasks of 20 to 35 ms occurred in runs almost without steal time. With touched memory and 10M entries, the longest took 10 ms, on another machine.
- **The idle interrupt core had half of the steal time:** 1.4 of 2.8 s, and 1.7 of 3.1. It now runs a thread of idle priority. A real-time generator there was worse: the mean sync rose from 0.8 to 5 to 7 ms, presumably because it starves the kernel's disk worker. That spoiled all writes on B.
- **Layout.** Eight nodes of two threads beat 16 of one and 7 of two. Nine were not better, but ran only on B.
- **PGO** was not measured cleanly by itself; its only pair of runs, on B, had `perf` on one side. Nor were the cuts of [node CPU](node-cpu.md) measured one by one. From B to D, the node's cost near 700,000/s fell from 17.7 to about 16 µs.
- **The first second after a restart** has cold directory caches: tree searches took a quarter of a core more, and the lookup p99 of that window was 96 ms at 650,000/s. `scripts/measure-peak` now warms the nodes for 20 s.
- **A hot directory's split** cost the loops 0.12 cores for the route feed and about 0.3 for redirects, on B. The profile was not repeated after the encoded locations were cached.

### The load of 200M entries

| Build | Seconds | Snapshots written; sent | Elections |
| --- | --- | --- | --- |
| cebdf1f4, 9 nodes | 595 | Not recorded | Not recorded |
| With [the new shard rule](shard-growth.md) | 690 | 748; 397 | 121 |
| Also with fewer snapshots in a bulk load (894886cf), beside a compiler on 12 cores | 408 | 295; 0 | 13 |

The slow loads used only 8 cores, and their rate fell as the state grew, from 530,000 to under 300,000/s: forced snapshots rewrote the whole state again and again. The last one wrote 165 GB.
The transfers ended with that change, but also on another machine; C's vCPUs waited 375 s for the host in its load. So their cause is not proven.

**Not run:** `node-fault`, unpinned nodes, 973d2c8, etcd, and the commits after 327bfcce.

## Earlier series, without PGO or a prepared machine

**Result at that time.** With 200M entries, 420,000/s met all 14 valid windows of a run of 300 s, and 20 of all 30. With 16 void windows that run does not count, so no rate is established at that size.
With 20M entries the lookup p99 at 600,000/s fell from 19-168 ms to 2.5-4.8. The aim of 900,000/s is above the capacity that we measured, 870,000/s.

### Machines

Each series had a new virtual machine of 32 AMD EPYC cores: 8 pinned real-time nodes of two threads, 15 generators, 25,000 clients, and no profile-guided optimization. Those that we identified were Zen 3.
The bare echo held 1,500,000/s with a p99 under 2 ms on one of them, and had 3.7 to 63 ms on the others. We gave back six more after the echo alone, for 7.5 to 49 s of steal time in 12 s.
No run had a wrong answer. Times are in ms.

### All runs

| Build | Entries | Rate, seconds | Lookup p99 | Write p99 | Node / generator µs | Windows met; void | Steal, s | Note |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The prototype | 200M | 600k, 130 | 3,892 | 11,409 | 26.5 (with spinning) / 23.1 | 0 of 13; 5 | 14 | 235,869 failures; 24 shards, 1.22 attempts an operation |
| The same | 200M | 750k, 40 | 5,838 | 12,281 | 23.7 (with spinning) / 21.2 | 0 of 4; 0 | 0.9 | 670k served, 65,534 failures |
| About 6a952966 | 100M | 480k, 120 | 3.8 | 11.6 | 24.7 / 22.4 | 0 of 12; 12 | 54 | |
| The same | 100M | 580k, 60 | 9.2 | 19 | 22.6 / 20.6 | 0 of 6; 6 | 35 | Snapshot steps 12 ms apart |
| The same | 10M | 600k, 20 | 2.2 | 6.7 | 20.0 / 18.3 | 0 of 2; 0 | 1.0 | |
| The same | 10M | 600k to 800k, ten short runs | 4 to 801 | 6.9 to 63 | 17.0-20.8 / 15.6-19.0 | 0 | 0 to 3.5 | Spoiled: after `hot-read`, one node led no shard |
| 6a952966, variants | 40M | 600k, 130; 700k, 120 | 20; 59 | 19; 24 | 21.8 / 19.7; 19.5 / 17.7 | 0 of 25; 13 | 68; 6.9 | |
| fcf0ff44, 16 nodes | 20M | 450k, 20 | 2.5, 1.9, 1.7 | 12.8, 10.9, 8.2 | 27.5 / 23.9 | 2 of 6; 5 | 2.4 to 6 | Alternating with the next rows |
| The same | 20M | 600k, 20 | 55, 19, 168 | 12.6, 7.8, 13.2 | 23.2 / 20.3 | 0 of 6; 2 | 0.2 to 2.4 | |
| About af6772f8 | 20M | 450k, 20 | 1.7, 1.5, 1.6 | 8.0, 6.3, 13.8 | 22.8 / 21.4 | 4 of 6; 1 | 0.6 to 2.6 | |
| The same | 20M | 600k, 20 | 2.8, 4.8, 2.5 | 13.8, 15.4, 15.3 | 19.8 / 18.7 | 0 of 6; 3 | 0.4 to 2.3 | The write p99 is worse than in 0.2.0 |
| The same, variants | 20M | 620k, 90 | 3.0 | 9.0 | 19.6 / 17.7 | 4 of 9; 3 | 5.6 | |
| 3cb84900, factor 4, fewer polls | 20M | 450k; 600k twice, 20 | 3.1; 17, 33 | 15; 21, 28 | 23.4 / 21.6 at 450k | 1 of 6; 0 | 1.3 | The route queries below |
| 661bbe54 | 200M | 500k, 300 | 604 | 520 | 25.2 / 22.1 | 2 of 30; 28 | 300 | The two valid windows had 1.5 to 1.7 and 5.5 to 6.9 |
| 661bbe54 | 200M | 420k, 300 | 1.9 | 7.9 | 26.3 / 23.1 | 20 of 30; 16 | 40 | |

The last two ran one after the other, after a restart of the loaded cluster. Only the prototype failed a request.

### Each change by itself

Separate runs differ by more than any of these changes. So one run switched its variant every second, in random order. A cell is the median percentage of a second's lookups that took over 2 ms.
The first two columns have 10 to 12 seconds for each variant and quartiles that overlap widely; the third has 22.

| Variant | 600k, 40M, much steal | 700k, 40M | 620k, 20M | Decision |
| --- | --- | --- | --- | --- |
| Unchanged | 12 | 19 | 1.4 | |
| No [idle threads](idle-spinning.md) | 36 | 29 | | They stay |
| A busy loop polls every 100 µs, not 50 | 3.0 | 11 | 1.0 | **Kept.** It frees about 0.15 cores |
| Cost factor 2 for receiving, not 8 | 9.8 | 8.6 | | |
| Factor 4 | | | 0.9; 0.5 with the fewer polls | Not kept: three overload scenarios of the simulator fail with it. It deserves another attempt |
| Node interval 50 µs; 70 µs | 4.2; 16 | -; 12 | | Costs 1.1; 0.3 to 0.6 cores |
| Node interval 150 µs | | 18 | | Frees 0.45 cores |
| Rounds every 300 µs; 600 µs | 13; 12 | -; 18 | | No gain |
| Commits every 1.2 ms; 3 ms | 14 | 12 | | No clear gain, for writes either |
| Urgent commits for renames | 14 | | | No clear gain for writes |
| The I/O thread may queue 400 replies, not 96 | 22 | 31 | | Worse. So was 32, in a separate run |

[Batching by senders](batching-by-senders.md) and the generators' touched heap were not measured alone. `lookup` and `create` alone, `node-fault`, the first version and etcd were not run, nor was any run unpinned.

### Causes of missed windows

- **Steal time.** All ten misses at 420,000/s were void. In the seven that we traced, the worst second had 0.3 to 0.6 s of steal, with slow tasks, wake-ups and syncs on most nodes at once. At 500,000/s, steal of 1 to 2 s in a second made queues of over 100 ms.
- **One busy node.** With 10M to 40M entries, a node's busiest second has up to 1.7 times its mean, and it saturates near 125,000 lookups/s while the cluster has two idle cores. With 200M entries the ratio is 1.2 to 1.4.
- **The first second.** A change made each client load its routes at its second lookup, which is the run's first. The generators were 30 to 70 ms late, and no rate met the first window. A small table now comes with the first query again.
  A table of over 1,200 routes still has this cost.
- **The log's syncs.** In the traced window that writes missed without steal, syncs on all eight nodes took up to 16 ms. The nodes share one virtual disk. Whether the zero-filling of new segments causes this is open.
- Snapshots were not among the causes, as we had expected them to be. But the only quiet windows came five minutes after the load, so their effect directly after one is not measured.

The slowest lookups of 119 and 435 ms in earlier series were not reproduced at a rate that the cluster held: there the slowest took 10 to 40 ms, or 71 with the route queries.

**Open.** The load of 200M entries took 726 s, against 620 s for the prototype and 254 s for 100M, and used only 8 cores. By the end of the run at 500,000/s the logs had 864 snapshot transfers and 657 lines about leader changes, of which
that run saw 7 changes. Their cause is not traced.

### Where the CPU goes

Three nodes of one thread at 120,000/s, by call graph, as shares of the loop at 18.8 µs an operation:

| Part | Share |
| --- | --- |
| `sendmmsg` of replies, with their delivery on loopback | 37% |
| `recvmmsg`; keys and decryption; encryption | 7%; 4%; 2% |
| Lookups: routing, path resolution, the tree, the reply; queueing and sampling | 8%; 3% |
| Writes: admission, apply on three replicas, the tree's update | 8%, or 24 µs for each write |
| Peers' datagrams; their TLS connections | 11%; 5% |
| Sleeps, polls and yields; the log's commits | 9%; 1.5% |

No function of our own has over 1.3%. Half or more of both the nodes' and the generators' time is the kernel's, and the benchmark's own code is about 3% of a generator. Sleeps vanish at saturation. So the sum of both sides, 33 µs at saturation, has no
large part left to remove in user space; 900,000/s at 80% of 31 cores needs 27.5. The node's fixed cost and the cost of a write were not reduced. Untried: profile-guided optimization with this layout, and appends that are split into datagrams instead of using TLS.
