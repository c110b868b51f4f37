# A restart directly after a clock step blocks running clients (open)

**Found by** simulation seed 782, with a change that was not kept (bug-duplicate-node.md), and by seed 304870 on b785a15, the only failure of 20,000.
The first guess, a livelock of concurrent restores, was wrong. After the faults had ended, five attempts of a `restore_tree` ended with `outcome_unknown`.

**Cause.** Two of three clocks were wrong, and the issue time stepped 30 days ahead. The clients copied it. All nodes restarted within half a second, and returned to the
earlier issue time: the controller stores a step only in its periodic work. A shard answers "overloaded" to a write that is dated over 24 hours ahead, and `ClusterClock`
ignores an earlier time until its copy is 3 minutes old. After that, the seed's restores succeeded.

**Fix.** None tried. A node could withhold a large step from clients until the controller has stored it. Or a client could adopt a time that is over
24 hours earlier, which needs an argument for its writes in doubt.

**Test.** `ClientWritesAfterAPowerLossErasesAClockStep` expects the failure, and that writes resume after 3 minutes.
