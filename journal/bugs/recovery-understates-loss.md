# The report of a recovery understated the loss

**Found by** the membership tester, a model, in two ways.

**A late time.** The survivor was a paused leader. When it resumed, it logged new writes before it stepped down. The recovery took the newest
write of the whole log as the time of loss, 13 s after the first lost write. The first command now carries the newest issue time of the state that the
survivor had applied, which is committed.

**Lost findings.** They were in the command's memory, and a repair destroys their evidence. After Ctrl-C, no run printed `entries_lost`. An offline
shard now stores each finding before its repair. The command prints the report, acknowledges it to the shards, and only then resumes the delivery
of garbage, whose suspension tells a second run that work remains.

**Tests.** `RecoveryLastCopyTest.TimeOfLossIgnoresTheUncommittedWritesOfADeposedLeader` and `LaterRunReportsTheFindingsOfAnEarlierOne`.

**Cost.** The reported time can be one write earlier than necessary.
