# A rollback whose only witness was away

**Found by** the tester of the documented caveats, a model. **Partly fixed.**

**Symptom.** Nodes 1 and 2 acknowledge writes. Node 1 is rolled back, and starts with node 3, so the writes are lost. When node 2 returned,
nothing reported it, the replicas differed silently, and in 3 of 9 runs two nodes aborted at the check of the map version.

**Why the loss cannot be prevented.** Take run A as above. In run B all nodes stop when the image is taken, node 2 is destroyed, and nodes 1
and 3 start. Their disks and their messages are the same in both runs. In B they are a majority with its disks, which must resume. So they
resume in A too. Only a counter outside the disk, or waiting for all voters, would separate the runs.

**Cause of the rest.** Both histories elected a leader in the same term, so different entries had the same term and index. A follower also
skipped the comparison of its committed entries.

**Fix.** A replica that resumes without all voters, and finds no lasting leader, skips to a term that is derived from the wall time, or by a random
number if that is too low. Appends, votes and recovery
replies are compared with the committed entries. A contradicted follower is durably *diverged*: it keeps its data and stays out. A snapshot or a
removal has no entry to compare, so the rolled-back node also tells the witness that it had resumed. `status`, `/health`, a metric and an
alert report it, and `recover-shard` can continue from the witness.

**Failed attempts.** On paper, freezing the witness at the notice alone deadlocks: the rolled-back node takes the witness's log as its vote
floor, and then only the frozen replica could lead. In the first version, 1 of 800 random runs froze a healthy replica, because a witness
delivered its evidence of a restored copy long after the recovery. The notice now needs evidence from after the last change of the epoch.
Skipping terms only if no peer named a leader missed a paused leader, which claims to lead for 80 ms after it resumes.
With random terms alone, a witness with a higher term and a compacted log won the election, and overwrote the newer history.

A tester of the fixes, a model, then had the witness replaced and the rolled-back node restarted. The witness deleted its log without a warning,
because the absent voters were known only in memory. They are now stored with the boot, and a replica without a leader delays its removal by one election timeout.

Two gaps had only been reasoned about, and simulator tests then reproduced both. While the rolled-back node was down, nobody sent the notice, and the witness accepted a snapshot or its removal. And with five voters, a paused
leader kept its term with the rolled-back node, so a witness with a later term and a compacted log could not be told from an ordinary newer replica. In both, compaction had removed the entries to compare. A replica now keeps the
first and last position of its latest 32 terms with its committed membership, and sends them with snapshots, removals, requests for votes and recovery replies.

After 32 further terms, the boundary at which the histories separated was dropped, and the witness accepted its removal. That boundary is a skip of terms, so replicas now also keep their 1,024 largest skips
(`WitnessRefuses*AfterManyTerms*`, `TermBoundariesTest`). Each costs about 20 bytes in snapshots, group metadata, removals and recovery replies. Treating a replica that cannot compare as diverged was rejected:
it would freeze every node that had merely been down for 32 elections.

With five voters, a paused leader that kept its term left no skip. The next election reused the witness's term, and while the rolled-back node was down, the witness joined the other history unreported. Such a leader
now steps down after a pause of 480 ms (`FiveVoterRollbackTest`), which costs an election if all voters pause together.

That first version assumed that three voters were safe, and that only a pause mattered. A review by a developer, a model, refuted both in the simulator (`*SkipsTheTermOfTheWitness`). Replies that wait in a paused
leader's socket make its quorum look recent, and a leader without a spare voter outlasts a partition of 1.9 s. So 480 ms without a quorum now count like a pause, and a leader of up to three voters then steps down if a voter is in recovery.
That costs an election when the only follower restarts, or when one of the last three of five voters stalls for 480 ms.
A tester of the fixes, a model, measured it: with five voters and syncs of 400 ms, a common pause of 0.7 s delays creates by 5.5 to 7.5 s instead of 1.5 s. Stepping down only after a voter has restarted could avoid that, and was not tried.

**Still open.** The loss itself. By reasoning, a leader cannot notice a pause that also stops its monotonic clock.

**Tests.** `FiveVoterRollbackTest`, `UnwitnessedRollbackTest`, whose `KnownIssue` cases are the expected failures, and `tests/cluster/recovery/test_old_disks.py`.

**Cost.** Larger terms, and up to about 700 bytes in each of those messages. After a rollback that was detected late, a witness that merely lags can be reported as diverged.
