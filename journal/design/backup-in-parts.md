# A backup in parts

## The problem

One process wrote one zstd stream, at 2.2 to 2.5 million entries a second: half an hour for 4 billion. The restore of one file decoded the whole stream at least twice. And a restore
with the garbage queue kept 24 bytes for each location, even in an empty cluster.

## Decisions

**A part is a shard.** Its partitions know their prefixes, so a host needs only the cut's id to write one. Parts by subtree would have needed sizes in advance.
Reachability, which the single walk proves as it goes, is checked at the end: each part lists the boundaries that it met.

**The order is in the index.** A restore needs each directory before its children, and no part has that alone. Sorting the pages by the depth of their first directory gives it,
because a directory's record is in the page of its children or in a shallower one.

| Index for `--path` | Verdict |
| --- | --- |
| Sorted paths | Needs a sort of the whole backup |
| A Bloom filter of paths for each page | 5 GB at 4 billion entries, computed |
| The page's directory and its range of name hashes | Chosen. The scan has both anyway, and it finds one file in a directory of any size. About 800,000 pages at 4 billion entries, computed |

**Hosts agree through files.** A claim file only saves work. Each attempt at a part has its own name, and the manifest names one with its checksum. With one name for each part, a slow host
could have replaced a part after the manifest was written. So the first host can repeat any part after a short wait, and needs no failure detector.

**A restore has explicit steps,** since the backup may be read-only and cannot hold claims. The ids must be raised before the first create, and quotas and seals set after the last. A directory
in the cluster records the finished shares, so `finish` cannot complete a restore that lacks one. Counting the files instead would have accepted a client's files for a missing share.

**An empty cluster has no other owners.** Its restore now skips the list of locations, and relies on the search that ends its suspension.

## Results

12 million entries on 3 nodes, which shared 3 cores with the command, on a host with other work.

| Operation | One file, seconds | Parts, seconds |
| --- | --- | --- |
| `backup`, two alternating runs | 5.1, 5.1 | 3.9, 3.6 |
| `restore --verify-only` | 3.7 | 2.7 |
| `restore --path` of one file | 5.3 | 0.05 |
| `restore` into a new cluster, at 280 to 300 MB of memory | 92 | 92 |

The three cores are the limit of the first and the last row, so they show no parallelism. A backup takes 0.5 µs of the command's CPU for each entry, and a restore 4.2 µs and about 18 µs of the nodes'.
Computed for 200 million entries: 7 s with 16 threads, and 150 s on 30 cores. Neither was measured, and no run had a second host or NFS.

Left as it was: `--merge` with the queue off still reads the whole backup, a restore into a cluster in use keeps its locations in memory, and the search for all shared locations sorts them in one command.

## Where a restore's time goes

3 million entries, on three cores for the nodes and the command together.

| Run | Seconds | CPU of the command | CPU of each node | Entries on a shard |
| --- | --- | --- | --- | --- |
| The benchmark's loader, 3 nodes | 20.7 | 10.5 s | 9.7 to 14.8 s | |
| `restore`, 3 nodes | 19.7 | 12.0 s | 10.8 to 11.2 s | 896,000 to 1,112,000 |
| `restore`, 16 nodes | 31.0 | 14.5 s | 3.6 to 5.6 s | 164,000 to 211,000 |

The guess was that a new cluster takes the load on few shards, and should be partitioned from the backup's index first. It was wrong at this size: the importer's splits already spread it evenly.
A restore costs what [any bulk load](bulk-load.md) does, and no function of the nodes has 4% of their profile. Computed for 200 million entries on 16 nodes with a core each: 140 to 280 s for the creates.

Before the first create, one thread verified the backup, which computes to another 50 s. Each of `--threads` now verifies a share of a backup in parts, unless locations are compared.
With three threads, 3 million entries took 0.55, 0.48 and 0.31 s instead of 0.84, 0.91 and 0.69 s, in alternating runs. The 300 s remain unmeasured.

## Quotas on one shard

A restore of 2,850 quotas on three shards left 2,317, 268 and 266 partitions. From 1,024 partitions on, a new quota first splits its directory off and migrates it, at about 35 a second.
Probably the 64 concurrent requests were repeated meanwhile, found the boundary, and set their quotas in place; that was read from the code, not traced.

| Option | Result |
| --- | --- |
| One quota at a time, as the original cluster got them | Even, but 169 s |
| Split the directories that lead to many quotas, then set as many at once as every shard has room for | Chosen: 929, 954 and 971 partitions, in 3.0 s instead of 15.7 |
