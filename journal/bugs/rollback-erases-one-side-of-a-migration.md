# A rollback erases one side of a migration

Found by a model as tester.

**Symptom.** The operator kept the writes since an unwitnessed rollback, and `status` was settled, but:

1. A directory had moved from a rolled-back shard to an intact one. Both owned it, and the later route hid the writes since the rollback.
2. A directory had moved the other way. It had no owner, and its calls timed out.
3. A shard that only the lost history had created returned when the next join reused its id, with the effect of 1. Or it collided with the new group, which then had no leader.

**Cause.** Only `recover-shard` reconciles a shard with the others. Shard ids have no gaps, and an adoption keeps all replicas.

**Fix.** The controller [audits the owners](../design/disputed-directories.md) after a conflict, and the nodes refuse calls to a directory on which the shards disagree. `recover-shard` takes a shard of such a dispute offline without a new incarnation, and reconciles it.
A new shard continues the group of an abandoned history if that may have entries, and otherwise starts in a later incarnation.

The fix found five more faults:

- **The former repair lost entries.** Both histories issue the same ids, and a reconciliation removes each entry whose id another shard has. So a file that was created since the rollback was removed as the duplicate of an unrelated one, in any directory of the shard. An update was lost likewise. Such entries now get new ids.
- Three places took an incarnation of 0 to mean that a shard had never been offline. One would have omitted the offline state from snapshots, and one would have advanced the issue time by five minutes.
- `recover-shard` refused a shard whose answering majority included a voter without a log, and could not revoke a voter that only the abandoned history had admitted.
- `recover-shard` could choose a learner over a voter with the same log, and then demanded `--accept-freed-data`.
- `recover-shard` probed the address `[::]:0` for a peer whose address was unknown.

**Open.** Both owners serve until a node reports the conflict and the controller has had two rounds. The audit does not compare entries, so a lost rename of a file between two shards leaves it at both paths or at none; `admin check` [finds the first only with the garbage queue on](check-misses-a-file-at-both-paths.md).
A shard of the abandoned history is noticed only on the nodes that report when its number is issued again. Below feature version 7, `status` only names overlapping routes.

**Tests.** `ErasedMigrationTest`, `AbandonedShardTest` and `LostShardTest`.
