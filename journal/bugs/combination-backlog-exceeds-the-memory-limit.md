# A combination never settled, because a shard was larger than the memory limit

**Found by.** Seed 3012 with `memory_limits garbage_backlog garbage lost_majority`: "the cluster has not settled".

**Cause.** The simulator. Its nodes report a resident size of 0 during a recovery, so they refused no write. The feature `garbage_backlog` grew one shard to 2.27 MB
with a limit of 2.07 MB. The controller then placed no new replica of that shard, which is correct.

**Fix.** While the nodes report 0, the feature stops once a shard's backlog takes half the limit. At other times, and without a limit, it is unchanged.

**Tests.** None of its own. The seed failed without the fix, and passed with it.
