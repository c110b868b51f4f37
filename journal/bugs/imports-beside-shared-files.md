# Imports, restores and recoveries beside shared files

The sweep relies on one invariant: if one owner of a location has the mark `is_shared`, all have it.
The delete of an unmarked owner queues the location at once, or returns it to the program if the queue is off.
Tests of clones together with the other commands found four ways to break the invariant, and one missing check.

| Case | Cause | Rule now |
| --- | --- | --- |
| Export `/v1`, clone it, remove it, import the export. Or `import --update` moves a shared location to a new file | The import searched for owners only if its *input* had marks | Each guarded import searches for the owners of its locations |
| The same with a backup and `restore`, with the queue off | The search ran only with the queue on | A restore searches unless the cluster is new |
| `recover-shard` loses the marks of a clone's source, and the queue was never configured | The command returned before the search | It searches |
| A sweep runs across `garbage disable`, and an import takes a candidate's location | A queue that is off and empty needed no guard | Candidates require the guard, whose suspension fails the sweep |
| An import is stopped, its suspension is ended, a collector frees a location of the input, and the import continues | After a lapse the guard checked the age of a backup, which an import lacks | It repeats the check of the deliveries before it gets a new fence |

The first four use `MarkOwnersOfSharedLocations`. It only marks: copies of which none is shared stay accepted where they were before.

## When to search

| Option | Result |
| --- | --- |
| Only if a shard has ever had a candidate | The first guess. It is wrong: a shared file that is deleted with the queue off leaves no candidate, and a restored cluster has marks but no candidates |
| A count of shared files in each shard | Exact and cheap, but it changes the stored state and the protocol. Not built |
| Always, with the shards' location filter | Chosen. One filtered scan for each import, and an unfiltered one for a restore or a recovery with the queue off. The sort runs only if that scan meets a marked file |

The scan's cost was not measured on a large namespace. The count would remove it for clusters without clones.

## Still open

An import without a guard searches nothing: one without the admin role, or with a queue that is off and has no backlog, deliveries or candidates.
A guard there would make the first load of a cluster need every shard and read its input twice. The count would solve this too, for the admin role.
`garbage enable` marks such files, so the queue does not free their data; a program that frees what `delete` returns does.

`tests/cluster/garbage/test_shared_file_imports.py` has a test for each row, all seen to fail before the change, and an expected failure for the queue that is off.
The test of the fourth row checks that the guard runs; it does not pause a sweep.
