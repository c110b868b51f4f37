# Queued locations escape quotas

Found by the history tester, a model. With a garbage delay of a day, a client with a quota of 10 entries replaced its files' locations in a loop.
After 35 s the queue had filled nodes of 256 MiB. Another team's trash was purged, and all creates failed with `no_space`.

A quota counts live entries and their sizes. The queue is one sequence for each shard, and does not record the directory of a location. A loop of
creates and deletes does the same, and one of creates and removals displaces the others' trash without any queue.

## Fix

Charging the queue to the present limits would break two promises: that the usage equals the entries below the directory, and that a delete makes room at once.
So each replica counts, outside the replicated state, the queued locations that the writes of each partition with a quota have released. When they take twice the
free memory, the leader refuses that partition's writes with locations. One loop thus leaves a third of the memory that was free. The refusal is logged like a
probed error, so no format changes.

The tests are `QuotaLimitsTheQueuedLocations` and `WritesResumeAfterTheCollection` in `tests/simulation/scenarios/trash_memory_test.cc`.

The cost is that such a directory gets `no_space` before the node is full. A loaded snapshot, a migration or a new partition starts a new count, after which the loop
can take two thirds of the remainder.

## Renames between shards, and removed trees

The history tester, a model, got past that fix with the staging pattern: create on one shard, and rename over a file on another. The commit of such a rename attributed
nothing, and the partition that queued the locations was not the one that took the creates. Now the commit attributes them, and a poll's reply tells the quota that
its share on that shard is exceeded. The next polls make all its shards refuse locations. Only the nearest quota of a partition counts, or a quota of `/` would let
one team stop all. Nested quotas refuse too: a tester of the fix, a model, got past it with a quota on the staging directory. The threshold is four times the free memory, so that a loop within one partition still stops only that partition. The test is `StagedGarbageTest`.

A range that awaits its reclaim now carries its former partition, outside the persistent state, so a permanent removal counts too (`QuotaLimitsTheLocationsOfRemovedTrees`).

## Removed partitions, and nested quotas

A removed partition belonged to no partition with a quota, and its shard got no poll. A nested quota could not stop the creates of its parent.
Now a shard counts for each quota and reports an excess by itself, and the nested quota refuses the rename. See [the design](../design/memory-shares-of-teams.md).

The tests are `QuotaLimitsTheLocationsOfRemovedPartitions`, `QuotaLimitsTheLocationsThatANestedQuotaQueues` and `GarbageShareRefusesOnlyRenamesThatBringLocationsFromOutside`.

**Still open, by a reading of the code (a model as tester of the garbage queue).** `GarbageAttribution::RemoveCollected` derives the oldest queued sequence from the queue's length. A cancellation of newer entries, by a restore,
`garbage disable` or a verification, therefore removes the oldest blocks, and the cancelled ones stay charged. Skipped sequences also remove the oldest blocks. No fix was built, and no test shows it.
The likely fix passes each removed range, and drops the overlapping blocks that have no queued location left.
