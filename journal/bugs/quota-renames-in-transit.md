# Renames within a quota falsified its exact usage

Found by the history and lifecycle testers, both models.

**Symptom.** With directories moving between two shards, 92 of 100 exact sums were wrong, and 465 creates passed a full quota.

**Cause.** The sum added replies of different instants, and ignored intents. An entry that had left its source and not yet reached
its destination counted nowhere, and such a sum lifted the restriction at once.

**Fix.** A destination reports whether such a transfer was in progress since its last reply. A round's sum is exact only if none
was, from the round before to the round after. When a reader or the decision needs an exact sum, destinations pause transfers for
about 0.1 s. A poll also passes the read barrier, and waits for the intents that it finds. An estimate lifts a restriction only if
its upper bound does.

**Other options.** Replicated counters of sent and received usage would need no pause. But they are per quota, must start on both
shards with the same transaction, and must outlive the partitions. Upper and lower bounds alone never decide while a large file
keeps moving. Neither was built.

**Test.** `QuotaTest.RenamesWithinTheQuotaNeitherChangeItsUsageNorLiftItsLimit`.

**Cost.** `get` may take one or two more rounds of 20 ms. In a quota at its limit, renames between its shards pause up to a
quarter of the time.

**On a slow network.** No exact sum was wrong with random latencies of up to 60 ms. But from 20 ms on, none of 20 calls was exact, because three rounds
outlasted the pause. It now grows with the round trip too (`ExactUsageIsCorrectDuringRenamesOnASlowNetwork`). At 60 ms its limit of 400 ms can still leave an estimate.
