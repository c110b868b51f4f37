# A snapshot of an earlier incarnation was loaded

**Suspected by** the storage tester, a model, and reproduced in the simulator.

**Symptom.** A replica that had joined a recovered shard restarted at index 1,003 of the lost history, while its leader was at index 8.

**Cause.** A replica discards its state of an earlier incarnation in the log, and removes the snapshot file later and without a sync. After
a crash the file was back, and any snapshot at or above the base of the log was loaded.

**Fix.** A snapshot of an earlier incarnation is loaded only if the log contains its position. Syncing the removal would not
do, because the process can die before the removal starts.

**Test.** `RollbackTest.SnapshotOfAnEarlierIncarnationIsNotLoaded`. **Cost.** None.
