# A quota that was set during a shard's outage stayed full

Found by the core tester, a model. A quota of 20 entries was set while one of its shards had no majority. The other shard reached the limit, and the files were deleted.
Creates still got `quota_exceeded`, while `get_quota` reported 2 entries.

## Cause

A sum that lacks a partition could begin a restriction, but not end it. The restriction did not become unconfirmed either, because only a shard that had once replied
counted as silent.

## Fix

A restriction that began without some partitions ends when the sum without the same partitions falls below the limit. A new leader does not know how the restriction began.
If its own sum is below the limit and a shard does not answer, it refuses growth with `unavailable`, until that shard returns.

`UnreportedShardQuotaTest` in `tests/simulation/scenarios/quota_test.cc` shows both. The fix costs nothing.
