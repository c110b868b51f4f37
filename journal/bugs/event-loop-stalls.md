# Two stalls of the event loop: route changes and the text log

## A rename above many routes

A rename above 24 directories of 1,024 fragments each blocked every node for 0.9 s. For each changed route, `RouteTable` scanned all
reports of its directory four times, twice comparing prefixes. Resolving a directory searched them again for each fragment.

A directory now has an ordered index of its reports and a count for each prefix, so a change is logarithmic. In one run with 8 nodes on a
host with a load average near 70, the longest task took 94 ms, the slowest unrelated lookup 137 ms, and no leader was deposed.

Four more tasks grew with the routes:

| Task | Now |
| --- | --- |
| Applying a delta of 1 MiB | A batch ends after the report that takes it to 64 KiB. A job copies the changes to the route table, 256 in a slice |
| Copying the map for a snapshot, its file or a new controller leader | Copies share each shard's routes, and a background thread encodes them |
| Sending and installing a map snapshot | Each part of 128 KiB is built and applied by itself. The same job updates the route table |
| Encoding a scope after a change | An index in hash order gives the at most 16,384 routes around the queried hash |

Building a second route table on a background thread was rejected: that thread has a low priority, and a node needs its map to follow
leaders. Scopes with aligned bounds would be simplest, but about 30% empty, so only the encoder's range is aligned.

A balancer round and `top` are linear in the routes of the cluster, and [now run on a background thread](../design/planner.md#rounds-off-the-event-loop).

## A series of large splits

`admin split --fragments 1024` on 8 nodes slowed from 2.3 s to 14.7 s by the 15th directory. Every migration asked for an urgent report, and
a report and its reply visit all partitions of the node's leaders several times. Urgent reports are now 20 µs apart for each partition. With
that and the changes above, the last 13 of 24 splits took 2.4 to 3.1 s. The host was busy, and each version ran once. The splits that never
ended had [another cause](../design/io-uring.md#a-lost-completion).

## A node's report

A report and its reply visited all partitions of the node's leaders in three places.

| Task | Now |
| --- | --- |
| Ranking the partitions | Only those with load are ranked. The others rotate with a cursor, at most 256 in a report |
| Comparing the routes with the map | A namespace logs the keys of its last 1,024 changes, and the delta visits only those |
| Planning the sizer's walks | A job visits 128 partitions in a slice |

With 18,433 routes on 6 idle nodes and the balancer off, the first change alone cut the samples of these functions in `perf` from 1.4 ms to
0.2 ms for each report. With the balancer on, 92% of the background slices took under 100 µs. The delta was not measured by itself. Each figure
is from one run of 10 s at a load average over 100, where preemption makes any task exceed 1 ms at times. A temporary assertion found each
delta equal to the full comparison in 500 simulator seeds and in the recovery scenarios.

Slices for the comparison were rejected, because the routes change between them during a series of migrations. The full comparison
remains for more than 1,024 changes, for a delta of several parts, and for changes that precede a snapshot or a recovery. Two smaller passes also remain: a shard with
quotas counts them in each report, and the sizer hashes all boundaries of a partition that it visits.

## The text log

| Option | Problem |
| --- | --- |
| `O_NONBLOCK` on standard error | No effect on a regular file, and it changes a descriptor that other processes share |
| spdlog's asynchronous logger | Bounded in lines and not in bytes, and its flush does not wait, so a fatal error's line could be lost |
| A sink with a 1 MiB queue and its own thread | Chosen. It counts dropped lines, and an exit waits up to 2 s for it |

Lines that are queued when the process aborts or is killed are lost.

## Lookups during a freeze of all disks

With the new sink, one run still had a lookup that waited for the whole freeze of 3 s. It did not recur in 13 runs, and its logs are gone.
The simulator gives the same stall if followers do not confirm reads without the leader. The leader of an *idle* group noticed its stalled
disk through another group's write, and handed over to a follower that had not tried to write yet. That election needs a sync.
Such a leader now appends an empty entry, and hands over only to a follower that has synced it.
