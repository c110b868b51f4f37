# A check passed a snapshot that was added to a replica without one

Found by a model as tester.

**Symptom.** Another cluster's `snapshot-1` was copied to running nodes whose shard 1 had no snapshot yet. `admin check` and the stops exited with 0. After the restart, the shard had the other cluster's files.

**Cause.** Only a replica with a snapshot got a check. The start accepts a snapshot beyond the log, since a reception leaves one.

**Fix.** A replica without a snapshot checks that no file has its name. One that exists is damage, and the usual repair overwrites it. A damaged file that the start ignored, because the log was whole, is now reported and replaced too.

**Cost.** One failed `open` for each such replica and pass.

**Open at the time,** and [fixed later](start-loads-a-foreign-snapshot.md). A snapshot named no cluster. So the start loads a foreign one that arrived while the node was stopped, or after the last check before a crash. The check also passes one between a cancelled write or reception, which may have published its own file, and the next snapshot.
The cluster's id in the header would close all three. We did not try that: it changes a format that nodes also send to each other, too late before the release to test it with mixed versions.

**Tests.** `CheckRepairsASnapshotThatWasAddedToAReplicaWithoutOne`, `GracefulStopRepairsASnapshotThatWasAddedToAReplicaWithoutOne`.
