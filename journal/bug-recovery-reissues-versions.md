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

**Not solved.** A second recovery of the same files still adds the 5 bytes, without a reservation.

**Tests.** `RecoveryLastCopyTest.VersionsOfLostUpdatesAreNotIssuedAgain` and `RecoveredVersionTest`.

**Cost.** One commit for each 4,096 entries while the shard is offline: in one run with 2M files, the command took 9.3 s instead of 7.0 s.
