# The cost of lookups, writes and a bulk load in a shard's state

## Problem

With 200M entries a shard has 12.5M, and nearly every access misses the cache and the TLB. A load of that size took 440 s. A review
also found steps that block the event loop for milliseconds.

## Method

`shard_state_benchmark` holds three replicas of the benchmark's namespace in one process. The host was compiling during most runs.
Even when it was idle, **one binary differed by 25% between two cores**. So the runs below are pairs that ran at the same time and
swapped their cores ten times a second. Differences under 10% mean nothing. These runs predate two corrections of the benchmark: the
arena thread, and a prefetch of the paths. So they include page faults and a miss for the path, in both versions.

## Changes

Times are nanoseconds for each path or entry, before and after. Each cell lists every paired run.

| Change | Measure | Result |
| --- | --- | --- |
| A directory's primary cache bucket depends only on its name, so all components of a path load at once. Inner pages have their own arenas. Tags are matched with SSE2. Not measured apart | Random directory, alone | 3,400 to 2,690 |
| | Random directory, batches of 8 | 1,380 to 1,030; 1,030 to 890 |
| | Random file, alone | 2,950 to 2,580; 1,920 to 1,840 |
| | Random file, batches of 8 | 1,150 to 1,090; 810 to 800 |
| | Random file, batches of 16 | **840 to 940; 610 to 700** |
| A write splices one record into its leaf, resizes the block in place if it can, and takes no lock unless the tree has a copy. Writes to one directory share a walk | Creates in the order of a load | 1,610 to 1,410; 1,350 to 1,190 |
| A single write is prefetched like a group, and the retry table in three steps | Random create, delete; alone | 3,830 to 3,280; 3,700 to 2,300 |
| | The same, 4 in a log entry | 2,530 to 2,280; 2,120 to 1,700 |
| | The same, 16 in a log entry | **1,880 to 2,150;** 2,260 to 1,760 |
| An import links whole leaves into the tree | Import | 730 to 270 |
| Reclamation decodes no file | Reclamation | 89 to 21 |

The gain for lookups is small, and large batches of files lose 12%. Most files are in a few large directories, whose components are in
the cache anyway, and the new walk has more instructions. It stays because single requests come in small batches, and because of the
first stall below. A lookup still has five dependent misses: the directory cache, two inner pages, the leaf's index and the record.

Resizing in place leaves more holes: 54.4 bytes of arenas for each entry instead of 53.4. That is below the threshold of compaction,
which a real load reaches in either case. Imported leaves take 51.0 bytes instead of 53.1.

## Stalls

These were found by reading the code. Their lengths are estimates.

| Stall | Change |
| --- | --- |
| The directory cache doubled by emptying itself and initializing up to 16 MiB. A fresh huge page takes up to 4 ms | Linear hashing adds two buckets for each insert, and keeps the entries |
| Dropping a pinned copy of a tree visited up to 400,000 reference counts | The arena thread does it |
| Every 15 s, expiry read the 3 MB of all clients of the retry table | Each bucket has a lower bound of its clients' times, and is skipped until the watermark passes it |
| A compaction step of 64 cold pages took up to 200 µs | 24 pages, at the same rate |

In a saturated load, apply still has slices of 2 to 4 ms every few seconds. That is the time of a huge page's first write, so the
arena thread probably falls behind or holds the core. It was not traced.

## The load

The first 25 to 35 s of files of `ridgeway-bench load --entries 200000000`, on 16 pinned nodes of an idle host, one run each:

| Version | Entries/s | Disk, MB/s | Nodes' idle time |
| --- | --- | --- | --- |
| Before, 7 loader threads | 645,000 | 840 to 1,300 | 35% |
| The changes of the tree above | 680,000 | 810 to 1,230 | 35% |
| And LZ4 for batches of writes, 30 loader threads, a varint decoder without a loop, and fewer snapshots | 1,057,000 | 620 to 700 | 18% |

Apply was not the limit. A create took about 230 bytes in each of three logs, most of them the same directory, and seven threads kept
only about seven shards busy. The last row's changes were not measured apart. Its shards had 1.49M to 1.71M entries in 28 to 34
partitions. LZ4 takes 2% of the nodes' CPU. A byte of compressed log takes longer to replay, which matters for a restart just after a load.

The load tracker now samples as few as one request in 256, instead of one in 32, so a busy replica keeps to 500 samples a second.
An [earlier profile](entry-tree.md#walking-a-batch-of-paths) gave the samples 10% of a batched lookup. The gain was not measured.

## Failures and wrong guesses

- The walk seemed to be the main cost of a batched lookup, with 45% of the samples. In a cluster, large directories are partitions, so
  walks are short and the descent dominates.
- Half of a batched descent's samples are on the first prefetch of each page, which waits for the page table. Issuing those in a
  tight loop gained nothing above the noise.
- The first version shrank a leaf's block before it moved the data, so the heap wrote a header into the last records. The model test
  found it at once.

## Options rejected without being built

- A cache from the whole parent path to its directory has one miss, but needs 256 bytes a slot, and a rename must find the descendants.
- Buckets indexed by a hash of the path load at once too, but an erase does not know the path under which an entry was cached.
- A shared prefix for the paths of a batch would leave about 125 bytes of a create, and needs more code than one call of LZ4.
