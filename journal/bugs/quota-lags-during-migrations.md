# A quota did not follow its usage while its partitions migrated

**Symptom.** In 2 of 180 seeds of the combination simulator, a quota answered `quota_exceeded` for over 2 s after its usage had fallen. A later change shifted those seeds,
and about 350 further ones with `quota_teams` did not show it.

A direct scenario did: migrate one directory in a loop, and move the usage across the limit. It failed in 7 of 15 pairs of directory and pause, and in **both directions**.
With the quota's own directory migrating every 30 ms, the quota never became full.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A change of the restriction needs two or three rounds of polls, and the first began at the new shard's next tick. A migration of the quota's directory discards the rounds, even at one migration in 200 ms | Such a migration first runs the rounds, and begins when the last sum agrees with the restriction, or after 1 s |
| A sum with a held partition is an estimate, which must persist for 0.7 s. Each sum that lacked the moving partition, and each first consistent sum, restarted that period | Such a sum is no evidence: it neither restarts the period nor ends it. A gap that has lasted 0.7 s counts as before |
| A shard kept the time of its last poll after its last partition had left. When one arrived again, it took the quota's shard for silent, and refused with `unavailable` | The contact ends with the last partition |

120 seeds with those fixes found two more, both with another shard down:

| Cause | Fix |
| --- | --- |
| A poll is only a prompt, and the shard asked the quota's shard by its routes. Without the controller those led through a silent shard. The polls kept the ceiling from applying, so the shard grew without a limit | A poll names its sender, and the query goes there first |
| A new leader dropped the `is_unconfirmed` of its restriction until a poll had timed out. For that second, a quota with 3 of 11 entries answered `quota_exceeded` | The mark stays until a sum is complete |

A later seed found a path around the first fix:

| Cause | Fix |
| --- | --- |
| The split of a hot directory begins its migrations in one log entry, without that wait. With a silent shard, a change needs 0.7 s of rounds. One such split discarded 0.4 s of them, and `quota_exceeded` lasted 2.01 s. With a split every 30 or 100 ms, the quota did not become full | While a change is pending, the plan omits the fragment that stores the quota. Waiting instead would delay the relief of an overloaded shard by up to 1 s, and the plan would be out of date by then |

The cause was read from that seed's trace. The seed did not fail again on a rebuild of its commit, so only the directed test shows the fix.

**Wrong guess.** We suspected the change that withholds shares during an estimate. It caused only the third row, by enforcing the ceiling from the age of the contact.

**Rejected.** A minimum stay of 1 s on each shard would delay every migration after a failover. Replicating the pending change would still need a round on each shard.

**Tests.** `RestrictionFollowsTheUsageWithinTwoSeconds` (of `QuotaMigrationTest` and `QuotaHotSplitTest`), `RestrictionNeedsNoRouteToTheOwner` and `RefusalStaysRetryableAfterAMigration`.
