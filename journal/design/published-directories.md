# Directories that are renamed to another shard

## Problem

In 0.1.0 a rename carried up to 256 entries. A larger directory stayed on its shard and became a boundary. Only the
balancer removed those: two at a time, after a second, and never into a parent above 3/4 of the size cap, which a shared
output directory soon is. At 4,096 partitions the shard refused such renames until they timed out.

A client could also make boundaries with no data: put an existing boundary into a new directory and rename that. Even a
rename that failed left one.

## Options

| Option | Route changes for each rename | Verdict |
| --- | --- | --- |
| Raise the limit, or speed up the balancer's rule | 1 to 3 | Not built. Renames would still fail with the balancer off or the controller down |
| Carry more entries in the prepare | 0 | Not built. One log entry would apply 10,000 entries, an estimated 8 ms on every replica |
| Make the boundary, and let the shard merge it back | 1 to 2 | Built. Not enough alone: a shard imports one partition at a time, in about nine commits, and 53 to 85 a second were measured. `publish` at 200,000 writes/s has 117 directories above 256 entries a second. Each boundary also cancels a migration of its parent, and invalidates the parent's measured size |
| The same, with the route kept out of the cluster map | 0 | Not built. A boundary that cannot merge, because its parent's shard is down or full, could be reached only through that shard, and `admin split` could not find it |
| Stream the entries under the rename's lock | 0 | Built. Not enough alone: the lock lasts as long as the copy, a directory with a boundary below it needs a subtree intent, and shards of 0.1.0 are full already |

So a rename streams up to 64 chunks, about 16,000 entries, and the shard merges back what is left.

## Decisions

**A stream is not an import.** Its directories get new keys, so its entries cannot collide with garbage, and a shard can
take many streams at once. An aborted stream is ordinary garbage.

**A busy destination declines, and the rename makes a boundary.** The first design queued streams. But 1,000 writers that
publish 10,000 files each in one second would then wait longer than their timeout, where 0.1.0 answered at once. A boundary
is the buffer for such a burst. It is also the answer to a destination that is short of memory.

**The leader decides, after the begin entry.** Counting 16,000 entries in apply would stall every replica, and apply cannot
know whether the destination is busy. The boundary therefore has its own log entry, which costs those renames one commit.
Entries of 0.1.0 still delegate in apply, so that they replay to the same state.

**Every such boundary merges, whatever its size.** With the balancer on, a directory that was not a boundary is below the size
cap. Merging it and splitting the parent later gives fewer routes than keeping it, for at most one more copy. A split or a
migration that names the boundary makes it permanent.

**A merge leaves nothing behind.** The destination merges in the entry that commits the migration, so it never announces a
route. The source logs no fence, since those stay for minutes and the table has 1,024. Migrations for merges pause at 256
forwarding records. They are exempt from the partition limit, or two full shards would wait for each other.

## A wrong guess: that refusals only slow the renames

At the limit a rename was simply refused, and its client retried. With 32 writers that made boundaries faster than they
merged, 7 timed out after 10 s, although about 28 renames a second succeeded. A client's backoff grows with its wait, so each
free partition went to the newest rename. Waiting in a queue would keep the sources locked, and so starve backups. The
leader now remembers the order of the refused directories instead. In the scenario test, 34 of 768 renames time out without
that, and none with it. On the real cluster none failed in two runs, and the slowest took 3.6 and 1.6 s.

At the limit, with those retries, a shard merges only 10 to 40 boundaries a second, against about 100 without them. In a
profile, 57% of its leader's CPU time went to reports for the controller, which visit every partition after each route change.
18 points were a load report that `Reporter::OnMapChanged` built and discarded, and are gone. A log of route changes would
remove most of the rest.

## The balancer had the same leak

It never merged a directory with entries into a parent above 3/4 of the cap. A child that was split while it was write-hot
therefore kept a partition for ever, even with one file left. Directories up to 1/64 of the cap now merge into any parent.

## Measurements

`ridgeway-bench run publish --entries 10000 --clients 500 --rate 60000`, four nodes, the balancer on, one run each. The 32-core
host was also building, with load averages of 50 to 75 at times, so the latencies say little.

| | 0.1.0, 170 s | Now, 300 s |
| --- | --- | --- |
| Renames that succeeded, and failed | 51,544 and 5,027 | 109,562 and 0 |
| Other failed requests | 1,773,680 | 0 |
| Partitions at 60, 120, 170, 240 and 300 s | 1,983; 3,244; 4,130 | 3; 44; 120; 127; 127 |
| Rename p50 and p99 | 275 ms, 9.2 s | 18 ms, 118 ms |

No rename of the second run made a boundary. Its partitions are the balancer's splits of 17.8 million entries by size.

| Case, on three nodes | Result |
| --- | --- |
| Two shards that 0.1.0 left with 4,096 partitions each, each holding the other's children; killed; the balancer off | Renames that need a boundary succeeded at once. All 8,190 boundaries were gone after 77 s |
| 400 directories of 20,000 files in 70 s, the balancer on | No failure; 328 merges; 140 partitions for 8 million entries |

## After the speed work

One run each at `528c200`, with 2,000 clients.

| Nodes, offered rate, duration | Renames succeeded / failed | Rename p99 | Partitions |
| --- | --- | --- | --- |
| 4, 60,000/s, 290 s | 105,138 / 0 | 92 ms | Level at 133 |
| 8, 130,000/s, 150 s, beside other tests | 103,142 / 5,333 | 8.8 s | Level at 266 |

The second run also had 2.4M failed requests, and no split in its first 60 s. All creates go to the staging directory's shard, so that shard was
probably overloaded; this was not traced. Neither run had a wrong answer, and `admin check` passed after both.
