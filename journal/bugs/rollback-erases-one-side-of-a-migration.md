# A rollback erases one side of a migration

Found by a model as tester. Partly open.

**Symptom.** The operator kept the writes since an unwitnessed rollback, and `status` was settled, but:

1. A directory had moved from a rolled-back shard to an intact one. Both owned it, and the later route hid the writes since the rollback.
2. A directory had moved the other way. It had no owner, and its calls timed out.
3. A shard that only the lost history had created returned when the next join reused its id, with the effect of 1. Or it collided with the new group, which then had no leader.

**Cause.** Only `recover-shard` reconciles a shard with the others. Shard ids have no gaps, and an adoption keeps all replicas.

**Fixed.** `status` names each directory with two owners, and is not settled. It compares only shards whose routes in the map are current and that have no open transaction, so a running migration does not count.
A node creates no replica of a shard that its map lacks: the lost shard had spread to the rolled-back node. The manual has a repair with `recover-shard`, which we ran for 1 and 2. It put the hidden file into `/lost+found-ID`, and gave the other directory an empty partition.

**Open.** The entries are hidden until that repair, and only `admin check` finds a missing owner, since the map has no boundaries. We rejected these by reasoning, and built none:

| Option | Verdict |
| --- | --- |
| An adoption discards the shards that the new map lacks, or the new shard starts in a later incarnation | Such a shard can have the only copy of directories that intact shards have moved to it |
| A shard refuses a range that another has in the map | The map looks the same after each migration whose source has not reported, so an outage of the source would spread |
| `recover-shard` accepts a shard with a leader | Its followers are a quorum of the old incarnation unless they are revoked. A recovery without a new incarnation needs a new log entry, and is the next thing to try |

**Tests.** `ErasedMigrationTest`, with three expected failures, and `LostShardTest`.
