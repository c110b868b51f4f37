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

A rename onto a shared file subtracts the locations that the new file keeps, so an unmarked file could take one over. The plan had missed that. Such a file now inherits the mark.

## Restores, recoveries and `garbage enable`

All three already searched for locations with several owners. The search now ignores a location whose owners are all marked, and marks the other owners of one that is partly marked. That is one rule for a backup that predates a
clone, a recovery that has lost marks, and a mirror that moves a shared location to a new file. `admin check` only reports them.
