# `set_quota` returned no limits if its directory migrated

Found by the second history tester, a model.

**Symptom.** About one call in eight returned an empty quota during migrations, and the next create could follow the former limit.

**Cause.** The retry after "the quota moved" goes to the shard that issued its stamp, which found the change applied and the quota
absent.

**Fix.** The node then reads the quota from its present shard, which also waits for the enforcement.

**Test.** `QuotaTest.ChangeReturnsItsQuotaWhileTheDirectoryMigrates`.

**Cost.** One more call in that case, and for a `quota clear` of a directory without a quota.
