# How a cluster finds the directories that a rollback has left inconsistent

A rollback can [erase a migration from one of its shards](../bugs/rollback-erases-one-side-of-a-migration.md). The rule must end the wrong answers, and must never refuse a call in a cluster without a fork.

| Option | Verdict |
| --- | --- |
| Take each forked shard offline when its witness is emptied | Complete, but most rollbacks erase no migration, and each would become an outage. No node knows which side was rolled back |
| Refuse the ranges that overlap in the map | The map has no boundaries. It misses an erased split, which is the balancer's usual move, and a missing owner. A shard whose route version has gone back reports no routes at all |
| Each shard stores the log position of every partner of a transaction | It would also find lost renames of files, but changes the log, the snapshots and the path of every rename |
| Take the shards of an overlap offline automatically | A wrong finding would need an operator, and a fork could stop an intact shard |
| The controller compares partitions and boundaries, and lists disputes in the map | Chosen. It needs no evidence from the lost history, changes no shard, and a dispute ends by itself when the shards agree |

Two independent conditions protect an ordinary cluster. The audit runs only after a report has shown a conflict. And a finding must repeat in two consecutive rounds with equal route versions on all shards and no lock on its path, so that its partitions have existed at one instant.

We tested each condition alone with a patched build:

| Run | Result |
| --- | --- |
| All of `simulation_cluster_test`, printing when the audit is enabled | Only in tests with a rollback or a block-level clone. Disputes only in `ErasedMigrationTest` |
| All 989 tests of `scenario_test`, with the audit forced on at an interval of 20 ms | Never enabled by a report. 33 findings of a single round, and no dispute. Eight tests of timing and large route sets failed under that load |
| All of `combination_test` likewise | Never enabled by a report. 157 findings of a single round, and no dispute |

A write is refused with `outcome_unknown`, because a node cannot tell whether another attempt of it was applied.

For a shard of the abandoned history, we first meant to always start the new shard in a later incarnation. That deletes the only copy of a directory that an intact shard has moved there. Always continuing the former group leaves an empty shard without a leader, which is the most common case.
So the rule depends on what the replicas hold. In 24 combinations of cluster size, witness and contents, 8 ended unsettled or without the directory's files before, and 1 does now: there the operator empties the last node that has them.

**Cost.** None without a fork, except a timer on the controller's leader and a test for each frame. After one, a call to each shard in each report interval while a conflict lasts, and for a minute after each election of the controller or new shard.
