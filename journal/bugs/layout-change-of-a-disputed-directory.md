# A migration or split of a disputed directory aborts nodes, or loses a file

Found by a model as tester.

**Symptom.** `admin migrate` or `admin split` moved one copy of a disputed directory to the shard of the other. Its nodes aborted in the partition table, again after each restart. If the other copy was inside a partition, an imported file overwrote an acknowledged one.

**Cause.** A dispute stopped only the calls of clients and the balancer.

**Fix.** The node that executes a layout change refuses it, before each round, if the path is at, above or below a disputed directory, or if a dispute names the source or a destination. The second condition covers directories at other paths that have the same ids.

We did not refuse all changes during a dispute. An operator who chooses the witness's history must first move directories off the shards that would lose their majority.

**Open.** Between the rollback and the node's receipt of the dispute, such a migration is still started, also by the balancer. From feature version 7 on, [its destination refuses it](migration-merges-directories-with-one-id.md) if it has entries of the directory, or a part of the partition. An empty copy inside a partition is not found.

**Tests.** `ErasedMigrationTest.LayoutOfADisputedDirectoryCannotChange` and `DisputeStopsOnlyTheMigrationsThatAffectIt`.
