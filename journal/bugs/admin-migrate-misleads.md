# `admin migrate` misled the operator

**Found by** the storms tester and the membership tester, both models.

It printed "/data is on shards [2]" while half of the subdirectories were elsewhere, since it moved only the directory's own fragments. The
command now also migrates each partition that starts below the path, which gives each its cooldown too. Naming them in the output would have
been no fix, since the manual promises the subtree. `test_nested_migration.py` shows it.

A migration that outlasted the command's timeout took effect without an event, since only a success was recorded. A migration, split, merge or
quota change that times out now has an event that says so. `CooldownTest.MigrationThatTimesOutHasAnEvent` shows it.

**Cost.** The command moves more data than before. To keep a subdirectory on another shard, migrate it afterwards.

**A new nested partition was missed,** as a developer, a model, found by reading. The command listed the partitions in one node's route table, which
may lag. It now asks the destination, with a linearizable read, for the boundaries of each directory that it has moved. That costs one request for each.
`LaggingNodeTest.MigrationMovesANewNestedPartition` runs that code through a node that lacks the route.

**A renamed nested partition was missed,** as a developer, a model, found by reading. The command skipped a path that had gone, and its listings of several
directories were not atomic. It now ends with one listing, by the destination, of all boundaries in the subtree that have a fragment elsewhere, and follows those by
directory id. It fails if its own directory has gone. Repeating until that listing is empty was rejected: it would never end while clients rename
directories into the subtree. So only the first two listings add ids. `NestedMigrationTest` shows it. It costs at least one more request.

## Deeper levels under constant renames

A tester of the fix, a model, renamed 30 partitions in a loop. The command exited with 0 and left up to three of their nested partitions, because it took new
boundaries only from its first two listings. It now takes them from each listing that follows an obsolete path (`MovesAllLevelsAlthoughRenamesHideEach`).
The cost: if directories are both published and renamed without a pause, the command may end with `unavailable` at its timeout.
