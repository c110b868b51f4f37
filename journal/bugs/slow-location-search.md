# `admin check` took minutes on a large cluster with the queue on

Found by a model in the full-size measurement: with 200M entries it had not ended after 329 s.

**Cause.** The command read every file three times on one thread: for a backlog that exceeded the shards' filter, for the shared locations, and for the paths of those, which [the benchmark's markers](checkpoint-markers-share-locations.md) were. Over half of the second pass was an external merge sort. The backlog was in a hash set in memory.

**Fix.** The backlog and the files go into one counter, in one pass. It divides the locations into 1,024 partitions by hash, in the same temporary file, and finds the repeated ones of a partition with two bitmaps and a small map. The pass for the paths sends the shards a filter of the listed locations. The other commands that search for shared locations use the counter too.

3 nodes and the command on 4 cores of a busy host, alternating runs:

| | Before | After |
| --- | --- | --- |
| 9M entries, a backlog of 3M, one shared location: time (s) | 20.7, 22.9, 23.7 | 9.2, 11.3, 12.8 |
| The command's CPU time (s) | 14.2, 14.7, 14.7 | 3.4, 3.9, 4.0 |
| Its memory (MB) | 157 | 141 |
| 10M entries, no backlog: CPU time (s) | 8.3, 8.4 | 4.1, 4.5 |

With `--skip-locations` it took 4.4 to 5.6 s. The memory no longer grows with the backlog.

**Not measured.** 200M entries. In proportion, the search takes 85 s of one core there instead of 320, and 8 GB in `TMPDIR` as before.

**Tests.** `SharedLocationsTest`, for the results. None bounds the time.
