# A healthy node reported its own snapshot as replaced

Found by a model as tester. The [check against memory](check-passes-files-of-another-node.md) had introduced it; no release has it.

**Symptom.** After drains during a periodic pass, a node logged `file_damaged`, rewrote its snapshot, and `status` advised checking its disk for 24 hours. Nothing was lost.

**Cause.** A pass creates all checks at its start. A failed check looked its replica up by the group's id, and took an equal count of snapshots for the same file. A replica that was removed and added again counts from 0.

**Fix.** The replica creates the check, and its callback guard ends the check with it. Comparing positions too would have covered this case, but not the [check of a missing file](check-passes-an-added-snapshot.md), which has no position.

**Two leads that were wrong.** A reception's last block, and an expedited write of the map, run on `kRecovery`, and the checks on `kBulk`. These are two threads with one queue: `BackgroundThread` runs one job at a time, and posts the completions in that order.
So no check overlaps `TrackWrite`, and the count of snapshots rises before a later step reports its failure. We established this by reading.

**Test.** `CheckOfARemovedReplicaDoesNotReportTheSnapshotOfItsSuccessor`.
