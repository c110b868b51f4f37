# Paths that renames make long

## Problem

Every request is limited to 4,096 bytes, but moving a directory below a new chain adds up to 4 KB to every path in it,
and a client can repeat that. After five rounds `du /`, `find`, `export` and `restore` failed for the administrator.
After about 150 rounds, with 30 partitions in the chain, two of three nodes of 0.1.0 had exited.

## Options

| Option | Result |
| --- | --- |
| Raise the limit of scans | A client passes any limit in seconds |
| Scan by directory key, at any depth | An entry has no pointer to its parent, so a shard cannot check the grant, the locks or the ownership of a key. An export is also quadratic in the depth, since each line has a whole path |
| Walk the subtree at each rename to a longer path | Publishing a checkpoint of 6M files would take time in proportion to them |
| One bound for each partition, measured again in the background | One tenant's deep path would block its neighbours' renames |
| A bound in each directory that has received a renamed directory | Chosen, with a higher limit of scans for existing data |

A path that was created in place is at most 4,096 bytes longer than any of its ancestors. So creates record nothing,
and only the ancestors of a directory rename's destination store 2 bytes. They are in the destination's partition, so
no other shard takes part. A rename above a partition already prepares on its shard, which checks the partition's own
bound there. Entries that 0.1.0 logged replay without the check and without the record, so replicas that start from
different snapshots agree.

The limit is 32 KiB and not 4,096 bytes, since the bound overestimates by up to 4,096 bytes, and since 0.1.0
documented paths of 16 KiB.

## Wrong guesses

A bound that only rises looked sufficient. But two directories that take turns as the other's parent raise each other's
bound without end, and tests of rename cycles do exactly that. So the bound is measured again before it refuses. That
measurement enters only directories with a record, and stops after 16,384 entries.

The first version lost the bound of a directory when its partition merged into the parent. The simulator's scenario
passed; a reading of the diff found it, and a unit test now covers it.

`du` of a chain of 13,184 one-byte names took 21.7 s. A full page left a continuation for each enclosing directory,
also for the finished ones, and each cost a request that resolved the whole path. Without those it takes 0.34 s.

## Import

`import` must accept what `export` prints, and should still refuse a path that is too long by mistake. A marker field
in the export would exclude the exports of 0.1.0. So a long path is accepted after the line of its parent.

## Measurements

Release 0.1.0 wrote each namespace on 3 nodes. The host was busy with builds, and each figure is one run. The exports
after the restore and the import were equal to the original's.

| Namespace | `du` | `export` | `backup` | `restore` | `import` |
| --- | --- | --- | --- | --- | --- |
| 600 files at 226 KB, below 962 directories | 0.2 s | 0.9 s | 0.2 s | 8.5 s | 9.1 s |
| 20,000 files at 26 KB | 0.07 s | 2.3 s | 0.1 s | 12 s | 10 s |
| A chain of 13,184 directories | 0.34 s | 0.7 s | 0.5 s | 103 s | 111 s |

A restore needs one commit for each level, and sends each whole path.
