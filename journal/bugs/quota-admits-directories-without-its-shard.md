# A directory entered a quota whose shard was down

It is what [the allowances](quota-limit-granted-to-each-shard.md) left open. A tester, a model, found both cases.

## A directory from outside

**Symptom.** During the outage, a rename or a restore brought in a directory of any size. The other shards kept their allowances, so 100 or more creates passed a headroom of 60.

**Rule.** A directory enters only if its usage is known to fit into the allowance of the destination's shard, or the quota's shard answers a query that the destination's leader
sends for this prepare. Without an answer the vote is a conflict, so the client retries through a failover. Once the shard counts as silent, the vote is `unavailable`.

- A rename within one shard ran in apply, which cannot wait. It now becomes a transaction if a directory with children enters a quota that another shard stores.
- The vote must precede the coordinator's timeout, or the destination would become a suspected shard. On a slow network the answer then comes too late each time, so it is kept for the client's retry.

| Rejected | Why |
| --- | --- |
| Log the silence, and refuse in apply | Any directory passes in the 1.5 s until the silence is noticed |
| Refuse each directory in an outage | A job that renames a small staged directory into its quota would stop, although it has allowance |
| The quota's shard withdraws all allowances before it answers | It would also cover a failure just after the rename. But each such rename would log on every shard of the quota, and wait for the slowest, while it holds its locks |

**Open.** A directory that enters up to 2 s before the outage has lowered no other allowance, like the creates of that interval. It has an expected failure.

We looked for one rule again, and changed nothing. The rename would have to withdraw all allowances first, as in the last row above, since nobody knows the size of a large directory before it has entered. That gives no
tighter bound: a healthy quota admits a directory of any size below its limit, so the same creates *before* the same rename reach the same usage. But each such rename would need every shard of the quota to be up.

A third look built nothing either. The withdrawal would also have to cover a destination on the quota's own shard, and so turn its local renames into transactions. Every restore from the trash
enters a quota of `/`, so a failure of that shard just after one would stop all growth in the cluster.

## A loop of replacements

**Symptom.** `create a/tmp; rename b/final` across shards got `unavailable` in its 16th round, at a constant usage. The ceiling moved with the file, and the replaced file's stayed on the destination.

**Fix.** The ceiling that moves is the moved usage minus the replaced usage. Both shards know the latter from the destination's vote, so no message changed.

**Tests.** `QuotaAdmissionTest`, and `RenameOutAndBackIsRefused`, `RenameWaitsForAShortOutage` and `ReplacementOnAnotherShardReturnsTheAllowance` of `QuotaCeilingTest`.
