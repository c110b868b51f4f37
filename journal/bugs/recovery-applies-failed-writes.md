# A recovery applied a write that had failed

**Found by** the core tester, a model, from a lead of the membership tester.

**Symptoms.** A partitioned leader logged a delete. Its successor answered the retry with `not_found`, because the file had been renamed to
another shard. A recovery from the old leader applied the delete, and a collector got the live file's location.

**Cause.** The survivor commits its whole log. It must, since the end of a log can hold acknowledged writes, and it cannot tell by itself which.

**Fix.** A leader reports the index of its term's first entry, and the cluster map keeps those of the last four terms. That entry is committed,
so no entry of an earlier term from its index on ever was. The survivor discards them, unless it suspects a divergence. The recovery also removes
all live locations from the queues.

Four further terms evicted that evidence, so the map now keeps the oldest ones while a voter is down.

**Not solved: if no map has the next term, because the controller was lost too.** The commit index is not synced before a reply. So its disk is the same in
two runs: in one, a follower had the entry and the write was acknowledged; in the other, none had it, and the successor refused the retry. That holds for a
delete, a create and a conditional update alike. I built the other choice, which discards everything beyond the survivor's applied index. It fixed this case,
and broke 8 tests: among them, a committed rename and a migration lost their last copies. Only a second sync before each reply, or refusals that wait for
the controller, could tell the runs apart. The first doubles the latency of all writes, and the second ends failover without the controller.

**A second attempt, undone.** A leader that had not restarted discarded its own entries beyond its commit index, since it had acknowledged none.
But its successor may have. A tester of the fix, a model, lost an acknowledged create that way, and the last copy of a renamed file. That is worse
than applying a refused write, and the survivor cannot tell the two apart.

**Tests.** In `RecoveryLastCopyTest`: `WriteThatALaterLeaderHasRefusedIsNotApplied`, `RefusedWriteIsNotAppliedAfterManyFurtherTerms`, and the
expected failure `RefusedWriteIsNotAppliedWithoutTheController`. `TimeOfLossIgnoresTheUncommittedWritesOfADeposedLeader` fails with the second attempt.

**Cost.** About 50 bytes in the map for each group, and up to 200 while a voter is down.
