# Permanent boundaries used up the room for temporary ones

Found by the namespace tester, a model.

**Symptom.** With 1,030 quotas on a shard, about 800 of 1,200 directory renames timed out.

**Cause.** The limit of 1,024 optional boundaries counted all partitions.

**Fix.** It counts the temporary ones, up to seven eighths of the shard's limit in all.

**Test.** `PublishScenarioTest.PermanentBoundariesLeaveRoomForABurst`.

**Cost.** One pass over the partitions for each such boundary, above 1,024.
