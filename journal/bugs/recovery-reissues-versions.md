# A recovery issued the version of a lost update again

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** A client kept the version of an update that the recovery lost. The next update got the same version, and the client's conditional
update overwrote it.

**Cause.** A version is a hash of the id plus a counter in the entry, and the survivor's counter was behind.

**Fix.** While the shard is offline, repairs add 2^30 to the counter of each file, 4,096 entries at a time. The remaining work is replicated state,
so a second run continues it. A repair that moves entries starts it again; a file that is raised twice is harmless.

A new hash key, or a floor for the next update, would cost no memory. But a file can move to any shard, so either would have to apply to the whole
cluster, and would break the versions of files that lost nothing.

My first version stored the raised counter as it was, in 5 more bytes. I measured that 2M files grew from 59.6 to 70.4 MB, and wrongly accepted that. A
tester of the fixes, a model, then took nodes from 79% of their limit to 300 of 256 MiB. The record's header has no free bit, but a directory never has
location bits. That combination now marks a file whose counter omits 2^30, so the first recovery adds nothing.

A second recovery of the same files still added the 5 bytes. Now the base of each run of records can hold the omitted offset, in 6 bytes, and a run
is encoded again when a file arrives whose version is over 2^30 above it. A base has no free bit either, so a slash before the name template marks it.
Directories with one file, and those that mix files from before and after an earlier recovery, still grow. So the offline leader refuses to raise
further versions if the tree has grown by 2% and its node has no memory budget left.

**Tests.** `RecoveryLastCopyTest.VersionsOfLostUpdatesAreNotIssuedAgain`, `RecoveredVersionTest` and `RecoveryMemoryTest`.

**Cost.** One commit for each 4,096 entries while the shard is offline: in one run with 2M files, the command took 9.3 s instead of 7.0 s.
A lookup tests one more byte of the base, which was not measured. A shard that grows on a full node stays offline until its limit is raised.
