# A shard at its partition limit refused the commands that relieve it

Found by the namespace and core testers, both models.

**Symptom.** `admin merge`, `admin migrate` and `quota clear` failed with `no_space`. A restore took the reserve, or timed out
above it.

**Cause.** Each layout change starts with a split request, which was checked against the limit even if it added nothing.

**Fix.** Only added partitions count. A restore above 4,096 fails with `no_space`.

**Test.** `PublishScenarioTest.ShardAtItsPartitionLimitRefusesARestoreAndAcceptsAMerge`.

**Cost.** Such a restore needs a merge first.
