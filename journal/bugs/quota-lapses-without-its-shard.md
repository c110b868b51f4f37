# A quota below its limit was not enforced while its shard was down (partly open)

Found by the history tester, a model.

**Symptom.** With a limit of 100 entries and a usage of 91, a healthy shard accepted 12,000 creates.

**Cause.** Only the quota's shard knew the limits. The others reacted to its silence only if they already had a restriction.

**Fix.** The restriction that each partition stores includes the limits, even if it refuses nothing. So it survives failovers, splits and migrations, and the shard
asks a silent owner. Without an answer, it logs an unconfirmed restriction once its own usage has reached the limit.

**Rejected.** Refusing all growth during the silence would let one shard with a quota of `/` stop the cluster. A first version kept the limits in the leader's memory,
but the fault that takes one shard's majority often takes another's leader. A second added the other shards' usage from the last poll. A tester of that fix, a model, showed
that moved entries then counted twice, and stopped all creates at 60% of the limit (`OutdatedUsageOfOtherShardsRefusesNothing`).

**Test.** `SilentQuotaOwnerTest.OtherShardStopsAtTheLastKnownLimit`.

**Cost.** A change of limits takes one more call and log entry on each shard of the quota.

**What stays open.** The shards do not poll each other, so each may use the whole limit, and they react within 4 s instead of 2 s
(`SumOfAllShardsStopsAtTheLimit`, expected to fail). A full fix needs a substitute for the quota's shard.
