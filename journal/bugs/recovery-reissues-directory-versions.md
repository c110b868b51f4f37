# A recovery issued a directory's version twice

**Found by** a model as tester. An update of a directory was lost with the majority, and the next update got the same version. A stale `if_version` then overwrote the newer mode, and a watch missed the change.

**Cause.** The recovery raised the versions of files only. It predates the updates of directories.

**Fix.** From feature version 7 on, the shard raises each directory entry too. A boundary's version is also in its partitions, on any shard. No new step was needed for those: the next round finds that they lag behind the entry, and repairs them before the shard goes online.
A boundary whose entry is on a shard that lost nothing keeps its version, since that shard orders its updates.

**Cost.** Up to 7 bytes for each directory, and one repair for each partition of such a boundary. A survivor whose log is still at version 6 must apply the repair as 0.3.0 does, so the bug remains there.

**Test.** `VersionsOfLostDirectoryUpdatesAreNotIssuedAgain`.
