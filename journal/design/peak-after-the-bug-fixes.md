# `peak` at 200M entries after the bug fixes: c0e66d99

**Question.** The manual's figures were of 4580e126, two rounds of bug fixes earlier. Did the fixes cost speed?

**Result.** The CPU time of an operation and the median latencies are unchanged. The tail was worse than in the one run of 4580e126 with similar steal time, mostly in the first window, and the load took 9% longer.
**The runs did not alternate:** there is one of c0e66d99, on another machine and day. So it neither shows nor excludes a regression of the tail or the load.

**Method.** The steps of `scripts/measure-peak -v 200000000 300 750000`, with profile-guided optimization, on 32 AMD EPYC threads (Zen 3). The run followed the load, a pause of 60 s and the warm-up.
[Those of 4580e126](where-the-time-goes.md#after-the-speed-work-4580e126) each followed a restart and a pause of 30 s instead. No request failed and no answer was wrong in any of them; each final pass verified 10.1M names.

| | c0e66d99 | 4580e126, run 1 | Run 2 | Run 3, with a collector |
| --- | --- | --- | --- | --- |
| The load, s | 315 | 289 | The same load | The same load |
| Windows met; missed; void | 23; 7; 0 | 22; 2; 6 | 27; 3; 0 | 18; 7; 5 |
| Steal time, s; in the worst window | 5.4; 0.6 | 94; 35 | 6.7; 0.5 | 14; 2.0 |
| Lookup p50 / p99 / p99.9 / slowest, ms | 0.80 / 7.1 / 306 / 2,292 | 0.81 / 3,322 / 4,043 / 4,968 | 0.81 / 1.63 / 8.3 / 49 | 0.83 / 5.8 / 85 / 742 |
| Write, the same | 2.4 / 8.2 / 79 / 500 | 2.5 / 3,339 / 4,077 / 4,444 | 2.4 / 5.0 / 9.8 / 57 | 2.5 / 10 / 65 / 233 |
| The generators' lateness, the same | 0.04 / 0.26 / 68 / 135 | 0.05 / 3,322 / 4,027 / 4,181 | 0.04 / 0.15 / 1.5 / 18 | 0.04 / 0.24 / 56 / 105 |
| µs an operation: nodes; with the idle threads; generators | 17.3; 21; 16.2 | 17.3; 21; 16.3 | 17.6; 21; 16.4 | 18.2; 21; 16.5 |
| Attempts that timed out | 270,331 | 1,360,265 | 62,851 | 274,941 |
| Leader changes; migrations | 1; 30 | 0; 30 | 0; 28 | 0; 28 |

An entry took 62.4 resident bytes in each replica, and the cluster had 39 GiB of files after the run.
Each window's lookup p99 in ms follows, for the slower class, with its steal time in s. A line is one checkpoint cycle, and `*` marks a miss.

```text
 516* (0.6)   4.52* (0.5)   4.69* (0.5)   2.06* (0.3)   1.50 (0.2)   1.36 (0.1)
4.06* (0.2)   2.06* (0.2)   1.52  (0.1)   1.19  (0.1)   1.29 (0.1)   1.32 (0.1)
1.66  (0.1)   2.04* (0.3)   1.51  (0.1)   1.31  (0.1)   1.36 (0.1)   1.33 (0.1)
1.74  (0.2)   1.66  (0.2)   1.61  (0.1)   1.37  (0.1)   1.29 (0.1)   1.22 (0.1)
1.55  (0.2)   1.22  (0.2)   1.25  (0.2)   1.16  (0.1)   1.16 (0.1)   1.74 (0.1)
```

- The median window had 1.5 ms, against 1.30 and 1.59 in the valid windows of runs 1 and 2.
- The first window's worst second was its first, with 640,014 slow lookups and 454,824 arrivals that the generators sent late. All clients are new then, and a checkpoint and a release begin. Its write p99 was 110 ms.
  That window had 2.7 ms in run 2, and was void in the other two. **The cause is not known.** Its steal time is about that of run 2. The missing restart, the leader change and the fixes are all candidates; the nodes' stages were not kept.
- In the worst seconds of the next two windows, the generators were up to 52 and 41 ms late, and the slowest lookups took 55 and 51 ms. That fits a stall of the generators or the host.

**What went wrong.** Two or three runs were planned within 33 minutes of the machine. The build took 433 s, and the first touch of the free memory 338 s, for which we had allowed about 60. Only one run fitted.

**Next.** Alternate the two commits on one machine, with a restart before each run, and compare their first windows and their loads. Commits after c0e66d99 were not measured.
