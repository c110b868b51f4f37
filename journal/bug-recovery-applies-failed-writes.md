# A recovery applied a write that had failed

**Found by** the core tester, a model, from a lead of the membership tester.

**Symptoms.** A partitioned leader logged a delete. Its successor answered the retry with `not_found`, because the file had been renamed to
another shard. A recovery from the old leader applied the delete, and a collector got the live file's location.

**Cause.** The survivor commits its whole log. It must, since the end of a log can hold acknowledged writes, and it cannot tell by itself which.

**Fix.** A leader reports the index of its term's first entry, and the cluster map keeps those of the last four terms. That entry is committed,
so no entry of an earlier term from its index on ever was. The survivor discards them, unless it suspects a divergence. The recovery also removes
all live locations from the queues.

**Not solved.** If no surviving map has the next term, because the controller was lost too or four more terms have passed, the write is still applied.

**Test.** `RecoveryLastCopyTest.WriteThatALaterLeaderHasRefusedIsNotApplied`.

**Cost.** About 50 bytes in the map for each group.
