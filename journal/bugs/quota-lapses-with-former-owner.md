# A quota was not enforced after a former owner failed

Found by the second history tester, a model.

**Symptom.** A subdirectory migrated, and its former shard failed within one poll. 200 creates then passed a limit of 10.

**Cause.** The silent shard's last reply still completed the checksum of the partitions, so nothing searched for the new owner.

**Fix.** A silent shard starts a search too. Its reply leaves the sum once other shards report all its partitions.

**Test.** `QuotaTest.PartitionIsCountedOnceAfterItsFormerShardFallsSilent`.

**Cost.** Each quota with a silent shard polls all shards every 8 s.

A tester of the fix, a model, got `quota_exceeded` at 602 of 1,000 entries when the silent shard kept another partition. That is
[a bug of its own](quota-miscounts-handover.md).
