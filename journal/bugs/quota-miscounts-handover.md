# A quota miscounted moved entries if a shard failed just after their handover

Found by a tester of an earlier fix, a model. The fixer, a model, found the case of a failed destination.

**Symptom.** With the source silent, the entries counted twice, and creates below the limit failed with `unavailable`. With the destination silent, they
did not count, and creates passed the limit.

**Cause.** The silent shard's last reply predated the handover.

**Fix.** Each replica keeps its last migrations in memory and in its snapshots (`HandoverLog`). A poll names the shard's tiling checksum in the last complete sum, and the reply lists
the handovers since then. The aggregator applies them to the other shard's outdated reply, but only if the checksums then add up. A partition that
migrates before its count takes the usage of its copy along.

**Rejected.** The usage of each partition in each poll fails if the split is as recent as the migration, as it is for `admin migrate` of a plain directory and for a hot split.

**Test.** `QuotaHandoverTest.MovedEntriesCountOnceWhileAShardIsSilent` replaces the expected failure `SumThatRepeatsAPartitionRefusesOnlyAsRetryable`.

**The first fix was incomplete.** The records were in no snapshot, so the miscount returned if the surviving shard restarted before a poll
(`QuotaRestartTest`). They stay out of the audit's digest, because a replica that loaded an older snapshot lacks some. A first version of that test restarted every node, and passed without the fix:
two leaders then shared a node, whose local calls the test's network filter does not see.

**Cost.** Up to 128 records for each replica. The corrected usage is an estimate, which errs by the writes between the last poll and the handover.
