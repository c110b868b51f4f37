# A recovery refused a shard that had just been created

**Found by** a run of `.ci/run`, in the set-up of `test_revocation_that_only_lost_nodes_knew_stays`: "the cluster has no shard 1".

**Cause,** from the logs and the code. The survivor was stopped about 100 ms after it had joined. A node stores its cluster map at most every 100 ms,
or every 5 s in a large cluster, so its stored map had no shards.

**Not fixed,** and no fix was tried. The two tests that stop their survivor that early are about other things, and now first wait until it has stored its map.
