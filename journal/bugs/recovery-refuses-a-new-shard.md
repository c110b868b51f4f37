# A recovery refused a shard that had just been created

**Found by** a run of `.ci/run`, in the set-up of `test_revocation_that_only_lost_nodes_knew_stays`: "the cluster has no shard 1".

**Cause,** from the logs and the code. The survivor was stopped about 100 ms after it had joined. A node stores its cluster map at most every 100 ms,
or every 5 s in a large cluster, so its stored map had no shards.

**Fix.** A node now [writes a new shard without that delay](../design/cluster-map-log.md). `MapLogTest.NewShardIsStoredAtOnce` checks it, and the test above no longer waits for the map.
