# The migration of a deep partition below a quota stalled its replicas' nodes

**Found** by a model as tester, with a legal path of 14,000 components. Each attempt blocked every replica's loop for 0.4 s, which caused 42 elections in 15 s.

**Cause.** `VisitStoredQuotas` called `FindByKey` for each ancestor, and that searches all ancestors again.

**Fix.** `PartitionTable::FindFirstFragment` looks at one prefix. The result is equal, so it needs no feature version. The first idea was to continue above the partition that `FindByKey` had found. That would skip a split directory
whose first fragment, with the quota, is on this shard, while the fragment that leads to the path is not.

**Test.** `SearchForTheQuotasAboveADeepPartitionTakesLinearTime`: under 1 ms, against 913 ms.
