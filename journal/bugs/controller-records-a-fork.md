# The intact controller recorded a fork beside running voters

CI found it as a rare failure of `test_fork_that_is_still_a_voter_is_reported_and_leaves_the_other_side_intact`. A model as tester found the cause, and showed the loss.

**Symptom.** Two intact voters stopped with SIGTERM, and restarted beside an old copy of the third. With first syncs of about 0.12 s, a tenth to a fifth of the runs failed. A rename between shards then committed in the fork,
and left the file at neither path. `read_garbage` returned a live location. After the documented procedure, a shard could stay unavailable while `status` said `serving`.

**Cause.** `MayLeadFork` protected a record only while one of its voters was `up` in the map. After a graceful stop none is, not even the controller's own leader, until its report arrives. The fork's report could arrive first.
The fork's term is usually the later one, and `UpdateGroup` ignored every earlier term, so the record never returned to the intact history. `status` did not compare a leader with the record.

**Fix.** [Only a removal ends a history](../design/evidence-that-a-history-has-ended.md). An earlier term replaces a record whose voters were removed. The controller's leader always records itself, and never a later term of its own group.
`status` does not count a leader that lacks the entry which clients must name, and says so.

**Tests.** `GracefulForkRestartTest` restarts the voters with 16 sync latencies; two of them failed before the fix. `RecordedHistoryTest` has each rule, and `ReplacedVotersForkTest` the status for an earlier and a later term.
The injected bug is `fork_replaces_stopped_voters`.
