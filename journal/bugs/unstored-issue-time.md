# A restart directly after a clock step blocked running clients

**Found by** simulation seed 782, with a change that was not kept ([duplicate-node.md](duplicate-node.md)), and by seed 304870 on b785a15, the only failure of 20,000.
The first guess, a livelock of concurrent restores, was wrong. After the faults had ended, five attempts of a `restore_tree` ended with `outcome_unknown`.

**Cause.** Two of three clocks were wrong, and the issue time stepped 30 days ahead. The clients copied it. All nodes restarted within half a second, and returned to the
earlier issue time: the controller stores a step only in its periodic work. A shard answers "overloaded" to a write that is dated over 24 hours ahead, and `ClusterClock`
ignores an earlier time until its copy is 3 minutes old. After that, the seed's restores succeeded.

**Fix.** After a step of over 12 hours, a node reports no issue time to clients until its cluster map has the step, for at most 5 s. Running clients keep their
copy, which shards accept for five more minutes. The nodes' own clocks and the date of each write are unchanged, so expiry and at-most-once execution are too.

**Rejected on paper.**

| Option | Problem |
| --- | --- |
| Withhold the time without a limit | Writes would need the controller |
| The client gives a refused write an earlier date | A delayed copy with the later date would outlive the write's record, and could run after the next step |
| The client adopts the earlier time for later writes only | The first write still fails, and a node that is behind would set clients back |
| Shards accept any date | A client could occupy the retry table for years |

**Still open.** The step is lost as before if neither the controller nor a shard logs it, and a client asks more than 5 s after it.

**Tests.** `ClientWritesAfterAPowerLossErasesAClockStep`, and the expected failure `KnownIssuePowerLossErasesAReportedClockStep`. Seeds 782 and 304870 pass.

**Cost.** After such a step, or an outage of over 12 hours, a new client's first write waits for the controller's next periodic work (0.25 to 1 s). If the controller
has stored nothing for 12 hours, a node that restarts reports no time for 5 s.

## The timeout is gone

The 5 s existed only so that writes do not need the controller. But any disk is evidence enough, since after a restart all nodes adopt the highest time. So a node now writes such a step to its own file `issue-time`,
and reports it once either that file or the map has it. While all disks stall, no node reports it, and no write could succeed anyway.

**Tests.** `ClientWritesAfterAPowerLossErasesALongUnstoredClockStep`, the former expected failure, and `ReportedClockStepOutlastsAPowerLossWithoutTheController`.

**Limits.** A node whose write of the file fails, as on a full disk, reports the step regardless, because deletes need the time. The step is also lost if the nodes that stored it stay down.
