# A restart directly after a clock step blocks running clients (open)

**Found by** simulation seed 782, with a change that was not kept (bug-duplicate-node.md). After the faults had ended, five attempts of a `restore_tree` ended with `outcome_unknown`.

**Cause.** Two of three clocks were wrong, and the issue time stepped 30 days ahead. The clients copied it. All nodes restarted within half a second, and returned to the
earlier issue time: the controller stores a step only in its periodic work. A shard answers "overloaded" to a write that is dated over 24 hours ahead, and `ClusterClock`
ignores an earlier time until its copy is 3 minutes old. After that, the seed's restores succeeded.

**Fix.** None tried. A node could withhold a large step from clients until the controller has stored it.

**Test.** `KnownIssueRestartDirectlyAfterAClockStepBlocksAClient`, which does not need that change. With 2 s between the step and the restart, the write succeeds.
