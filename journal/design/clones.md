# Clones, and the sweep of shared locations

## The problem

A second version of a dataset that named the objects of the first lost its data when the first was removed, because the garbage queue assumes one owner. Copying the data instead doubles the storage.

## Who decides that a shared location is free

| Option | Verdict |
| --- | --- |
| Reference counts | No. Each delete needs a write on another shard, and a recovery that loses one increment frees live data |
| A version holds back all garbage of its epoch | No. One old version fills the memory |
| All garbage goes through a sweep | No. Every delete would depend on a scan of the namespace |
| **Only the locations of marked files go through a sweep** | Yes. A cluster without clones pays one branch for each release |

Every error of this design is a leak or a delay, provided that two things hold: all owners of a location are marked, and a published copy's source had the location until the copy existed.

- The candidates are a second `GarbageQueue` in the same tree, whose sequences start at 2^62. So snapshots, digests, compaction and the memory account needed no change. The state is absent until the first candidate, which is the version gate.
- The sweep compares with all files, not only the marked ones. The shards could filter by the mark, and send far less. But a backup that predates a clone restores unmarked files whose locations are candidates.
- A sweep is fenced by a counter of suspensions on each shard. Holding a suspension itself would stop the ordinary garbage during each sweep, and leave one behind when it is killed.
- A location that two versions release is queued once. The first draft kept the first candidate of a page. A concurrent sweep with an earlier cut can drop just that one, which would leak the location, so it keeps the last.

## The clone

The plan had one staging directory for each seal, which a second call resumes: seal the staging directory, compare, unseal, correct, repeat, and check the incarnation of every shard. It needs all that because
two calls can write one directory. With a random name for each call, nobody else writes it. A repetition removes the earlier directories of its destination and starts again, and only skips the marks. What remains is one rule:
after the last create, walk both trees and compare an order-independent digest, which includes the marks. That covers a relocation under the seal, a recovery that has lost a mark or a copy, and a deleted copy.
The client holds a few chunks, whatever the size of the tree.

A staged copy can be created after its source has lost the location, so it can name freed data. It is never published. The simulator's object store calls it an orphaned copy.

## Programs that free data themselves

The plan refused sharing while the queue is off, unless a new setting allowed it. But an import of hard links precedes `garbage enable`. Instead the admin role may always share, other roles only with the queue on, and with
the queue off `delete` and `rename` return no locations of a shared file. So a program that follows the manual of 0.2.0 frees nothing that is shared, even with the new library. The leader refuses the removals of a client of 0.2.0.
That check is not at apply, because a logged write has no client version, and a flag in the batch header would split the batches of mixed clients. It misses the destination of a rename on another shard, whose result has no locations.

The `restore` of 0.2.0 ends its suspension before its first create if the queue has none of its locations, and knows no candidates. A concurrent sweep could then free restored data. So a shard with candidates refuses a restore's
suspension that has no fence.

A rename onto a shared file subtracts the locations that the new file keeps, so an unmarked file could take one over. The plan had missed that. Such a file now inherits the mark.

## Restores, recoveries and `garbage enable`

All three already searched for locations with several owners. The search now ignores a location whose owners are all marked, and marks the other owners of one that is partly marked. That is one rule for a backup that predates a
clone, a recovery that has lost marks, and a mirror that moves a shared location to a new file. `admin check` only reports them.

## Injected bugs

Each row is the first failing seed of the combinations with `--with clones garbage`, and with `trash`, `copies` or `backups` where the bug needs them.

| Bug | Seed | Checker |
| --- | --- | --- |
| `purge_frees_shared_locations`, `replacement_clears_shared_flag`, `sweep_ignores_trash` | 1 | A delivered object has an owner |
| `shared_flag_keeps_version` | 1 | A file has lost its mark |
| `clone_skips_comparison` | 1 | A clone has published an orphaned copy |
| `sweep_ignores_unmarked_files` | 8 | A delivered object has an owner |
| `search_ignores_partly_marked_locations` | 13 | The same, after a recovery |
| `sweep_ignores_suspension` | None in 200 s | Only a script that pauses the sweep during a whole restore. A restore that ends after the sweep cancels its locations anyway |

The rule that a restore keeps its suspension until its end existed already, and got no new bug. With clones, the combinations found no freed live object. They found a [stale link in a recovery](../bugs/recovery-keeps-a-renamed-link.md),
a crash of `find` after a stale route, and a change that the feed reported twice: a repeated mark was first a write without a new version. It now raises the version, as each update does.

They also found [two bugs of the feed and of quotas](../bugs/found-by-combinations-with-clones.md). After those fixes, 250 seeds with clones, the queue, the trash and a lost majority passed.

## Speed

Three cores of a host with a load of 45 to 70, one location for each file. These are far below the sizes of the targets, which are 10M files in 30 s on 16 nodes, and a sweep of 200M entries in 60 s.

| Operation | Cluster | Seconds | CPU seconds of the command; of the nodes |
| --- | --- | --- | --- |
| Clone of 2M files in one directory, six runs | 1 node | 17.4 to 19.8 | 13.9 to 16.5; 14.4 to 16.3 |
| Clone of 3M files in 3,000 directories, under `perf` | 3 nodes | 39.3 | 26.7; 49.2 |
| The same with the marks already set | 3 nodes | 18.9 | 11.6; 29.4 |
| `import` of those files, for comparison | 3 nodes | 13.8 | 8.8; 20.6 |
| Sweep of 20M entries, 1 candidate | 1 node | 1.1 | 0.1; 1.0 |
| The same with 2M candidates, three runs | 1 node | 10.7 to 11.8 | 7.2 to 7.6; 5.1 to 5.9 |
| The same with prefetched lookups, alternated with those | 1 node | 10.4 to 11.8 | 4.0 to 4.4; 5.2 to 5.6 |

**The clone misses its target.** Its one thread takes 7.5 µs for a file: two writes and three reads. So 10M files take at least 75 s on this host, with any number of nodes. The profile is flat, and is that of any batch of writes. Two changes could close the gap,
and neither is built: a command that marks a range of a partition on its shard, and several threads for the creates.

A sweep with few candidates extrapolates to 11 s for 200M entries on one core. Beyond 524,288 candidates the Bloom filter no longer fits a request, and every file goes to the command. Cache misses in its table were then two thirds of its time.
The prefetch did not shorten these runs, in which one shard's scan is the limit. It lowers the command's own limit for 200M entries from 74 s to 42 s, which is an extrapolation too.
