# A cluster with syncs of 300 ms never settled

**Found by** a developer, a model, who reproduced a lead in the simulator. After a restart of one node, its leadership never returned.

**Cause.** A sync of 240 ms counts as a stall, and a stalled leader of an idle group appends an entry to find a working disk. The sync of that entry was
the next stall, so the entries never ended. A stalled node accepts no leadership.

**Fix.** A leader whose last two writes each took 80 ms or more appends no such entry. Under steady writes, such disks still count as stalled.

**Test.** `LaggingVoterTest.ClusterWithSlowSyncsSettles`. **Cost.** If such a disk stops, an idle group changes its leader only at its next write.
