# A quota forgot a silent shard's usage at a failover

Found by the lifecycle tester, a model.

**Symptom.** Creates stopped at 1,900 entries with a limit of 1,000.

**Cause.** The last replies were only in the leader's memory.

**Fix.** The leader logs them when they have changed.

**Test.** `QuotaTest.UsageOfASilentShardSurvivesAFailoverOfTheOwner`.

**Cost.** Up to four log entries a second for each changing quota that spans partitions.

**A wrong first version.** It kept the logged replies when the quota shrank to one partition. A tester of the fix, a model, showed that a
removed tree then counted again (`LoggedUsageOfARemovedTreeDoesNotReturn`).
