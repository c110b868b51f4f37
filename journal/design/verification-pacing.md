# The filter and the pacing of the garbage verification

**Problem.** The first [verification](verified-delivery.md) took at most 1M locations, in an exact array of 20 bytes each, and scanned at full speed. The target has 150,000 due locations a second and 12M entries on
each shard. That would have meant a full scan every 7 s, and continuous scans had raised the lookup p99 from 0.9 to 2.5 ms. Four tasks of the loop also grew with the range: the list of its pages, the held bits,
the finish, and the release of the array.

**Decision.** A blocked Bloom filter of 32 bits for each location, a second pass for the exact comparison, and pauses that follow the load of the loop. No rule of the protocol changed.

## The filter

A leader reads all due entries into the filter, scans its holders, and keeps those that pass. If there are any, it reads the entries again and compares them exactly. If the matches fill their memory, it
compares early and goes on, so the result is exact with any memory. A test bounds the false positives at 0.004%.

| Alternative | Why not |
| --- | --- |
| Keep the exact array | 3% of a 4 GiB node holds 6M locations, not 21M |
| Send the matches to the shards that have the entries | It saves the second read, but the matches of an `export`, `rm -r` and `import` are the whole range. They would need their own flow control |
| Take a false positive as held | It leaks the object |
| Keep the entries if they fit | Two code paths, and the simulator would run only the small one. The second pass of a small range costs little |

The filter, the held bits and the matches take 6 bytes for each location. The leaders of a node share 3% of its limit, or 1% near the soft limit. The account counts that as transient, so a filter purges no trash.

## The pacing

Each step takes about 1 ms on the scan thread. The pause is that of a backup's pages, capped at 32 times the step.

| Question | Choice | Why |
| --- | --- | --- |
| A threshold of 10%, as for the interval? | A quadratic curve | The reads of an idle cluster's drain load its loops, so a threshold would slow that drain 32 times |
| Measured or estimated steps? | Estimated: 100 ns for a file with 3 locations, 40 ns for an entry in each pass | The wall time of a thread of low priority, times 32, could stop the delivery |
| What bounds the backlog? | A full verification that began with no fewer due entries than the last halves the cap | A fixed 3% drains at most 390,000 locations a second, however small the namespace. `PausesShrinkUntilTheBacklogStopsGrowing` tests it |
| Faults during a scan of minutes | A long verification that fails halves the cap. One that succeeds and is not full doubles it | Any change of a leader aborts a verification |
| A shortage of memory, or a waiting import | No pauses on any shard, from the next second on | The backlog may be the shortage, and an import would wait for minutes |
| Pinned pages | No pauses above half of their limit | At the limit, writes wait |
| The interval | From the start of the last verification | From its end, the period would be 82 scans instead of 50 |

The loop now serves chunks of 2,048 entries, searches the start of only every 128th page of a long range, sends 32 KiB of held bits at a time, and logs one page of the finish at a time.

## Measurements

`peak` with 10M entries at 32,000/s. 3 nodes on one real-time core each, about 55% busy, with their data in memory, on a host with a load average above 40. Each run has four windows.

| Run | Windows met | Lookup p99, p99.9 (ms) | Write p99, p99.9, slowest (ms) | Scan threads (s) | Due backlog |
| --- | --- | --- | --- | --- | --- |
| No collector | 3 | 1.28, 3.5 | 2.3, 4.1, 17 | 0 | |
| Collector | 3 | 1.03, 2.6 | 2.1, 2.9, 16 | 2.6 | Up to 14,484 |
| No collector | 4 | 1.33, 3.6 | 2.4, 4.5, 8 | 0 | |
| Collector | 3 | 1.30, 4.0 | 2.3, 4.6, 14 | 2.6 | Up to 15,966 |
| Collector, with a backlog of 6M | 2 | 1.25, 2.8 | 2.4, 3.5, 16 | 3.8 | 17,805 after 36 s |
| The same before this change, on a newly loaded cluster | 1 | 1.43, 7.8 | 2.8, 32, 44 | 10.7 | 0 after 28 s |

Each missed window of the first five runs had only a checkpoint's write of 14 to 17 ms, as did one without a collector. The slowest write bounds the pause of a cut.
During the drain, the longest task of a loop was 2.2 ms, and 6.0 ms before. The longest applies, presumably acknowledgements of 16,384 locations, took 1 ms. The last run also lacks other changes of that day, and each drain ran once.

On the shared disk, the write p99 of a window was 6 to 35 ms with or without a collector, so those runs show nothing.
The scan took 125 to 160 ns for each entry there, beside compilers on the sibling threads; the matcher was 30% of that. So the first estimate of 60 ns was raised to 100.

**Cost.** A busy cluster delivers later: up to 8 s for each million entries of its largest shard. A leader has a pinned tree for two thirds of the time, during which its heap is not compacted.
After a single import, a paced verification of over a minute makes `status` report the delivery as suspended until it ends.

## The searches of the commands

`garbage enable`, `garbage resume` and a repeated restore search for second owners, and for queued locations of existing files, at every feature version. The searches hold the whole backlog in memory and
sort all locations, and one duplicate of any team leaves the delivery of all suspended.

216846b3 omitted them from feature version 7 on, since the verification drops such an entry and the model of the design has no such search. That [lost data](../bugs/killed-restore-frees-data-with-the-queue-off.md), and was reverted.

## Not measured

200M entries, a cut of hundreds of shards, and a range above 6M locations.

## The bound of the backlog

With a scan of S seconds, a verification starts every 50 S and takes 33 S, so the due backlog peaks at the releases of 83 S. The full-size run had 25M entries on a shard, or S = 2.5 s, and 27,000 releases a second.
That gives 5.6M locations, and 6.3M were measured. So that peak was the top of a cycle, as far as one cycle can show. Above about 380,000 releases a second, the passes over the entries lengthen each cycle until it is full, and the pauses then shrink.

`DueBacklogOfABusyClusterStaysBelowTwoIntervalsOfReleases` runs about ten cycles in the simulator: the peak of each 20 s is between 5 and 13 s of releases, for a predicted 10. It passed without a change, so the pacing stays.
Starting each verification at the end of the last would give 66 S, and cost half as much CPU time again. Whether the scan costs `peak` latency windows at full size is still not measured.
