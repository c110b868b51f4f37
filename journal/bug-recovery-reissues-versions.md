# A recovery issued the version of a lost update again

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** A client kept the version of an update that the recovery lost. The next update got the same version, and the client's conditional
update overwrote it.

**Cause.** A version is a hash of the id plus a counter in the entry, and the survivor's counter was behind.

**Fix.** While the shard is offline, repairs add 2^30 to the counter of each file, 4,096 entries at a time. The remaining work is replicated state,
so a second run continues it. A repair that moves entries starts it again; a file that is raised twice is harmless.

A new hash key, or a floor for the next update, would cost no memory. But a file can move to any shard, so either would have to apply to the whole
cluster, and would break the versions of files that lost nothing.

**Test.** `RecoveryLastCopyTest.VersionsOfLostUpdatesAreNotIssuedAgain`.

**Cost.** Up to 5 more bytes for each file of a recovered shard, and one commit for each 4,096 entries while it is offline.
In one run with 2M files of one location, the shard grew from 59.6 to 70.4 MB, and the command took 9.3 s instead of 7.0 s. That growth is not
reserved, so a full node comes close to its memory limit.
