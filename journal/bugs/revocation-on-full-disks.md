# A full disk could not store a revocation

**Found by** the tester of the operator's tools, a model.

**Symptoms.** With all disks full, `revoke` exited with 1. After a restart of all nodes, the revoked client deleted files for about 0.3 s.

**Cause.** The controller's log has reserved space, but the cluster map was always written to a new file. A node starts with the stored map.

**Fix.** The map's two copies are padded by 4 KiB. After `no_space` they are overwritten in place, one at a time, and a damaged one first. A spare
file was rejected: the program that fills the disk would take each block that a rename frees.

On btrfs an overwrite needs space too, so the files are created without copy-on-write, like the log's segments. That is tested on the simulated disk only.

**Limit.** A map that grows by more than the padding still makes `revoke` fail. So does a full ZFS, or btrfs after a snapshot
(`KnownIssueFullDiskThatAlwaysCopiesOnWriteRefusesARevocation`). There each write needs a free block, and a program cannot keep one for itself.

**Test.** `ClusterMapFileTest.RevocationsAreStoredOnAFullDiskDespitePowerLosses`. **Cost.** 8 KiB in each write of the map.
