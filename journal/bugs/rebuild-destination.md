# A rebuild chose a full disk, and never chose again

**Found by** the storage tester, a model. The shard had two replicas and a learner after 60 s, although another node had space.

**Cause.** Placement knew only memory, and replaced a destination only if it was down.

**Fix.** Within the best failure domains, a node that refuses creates or lacks three times the shard's size on disk comes last, and gets no
optional move. A destination that is no voter after 20 s plus 1 s for each 4 MiB is replaced, if a better one exists. That timeout doubles each
time. Excluding full nodes was rejected: a cluster that is short of memory everywhere must still rebuild.

**Tests.** The two `FullDiskTest.Rebuild` cases. **Cost.** A transfer below 4 MiB/s can start again on another node.
