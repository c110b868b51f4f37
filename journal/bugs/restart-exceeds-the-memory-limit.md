# A restart, a replay and the garbage queue took a node above its memory limit

Found by models as developers and testers; `outgrown-replica.md` and `unreserved-memory.md` had left these three cases open.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node with a lowered limit loaded snapshots that exceeded it | Nothing compared their size with the limit | The node exits with 2 before it starts a replica, and names a sufficient limit | `RestartRefusesSnapshotsAboveALoweredLimit`, `test_restart_with_a_limit_below_the_snapshots_is_refused` |
| A log that fit no replica was replayed regardless | After 3 s without a leader, and for a single voter, no bound applied | Those replicas may use the memory up to 98% of the limit. Then they stay suspended, and log `event=replay_exceeds_memory_limit` | `ReplayThatFitsNoReplicaStaysWithinTheLimit`, `ReplayThatOnlyFitsTheLimitItselfEnds` |
| A removed tree with a few wide object ids tripled in size | A record of the queue has the width of its widest location | From feature version 7 on, the queue divides each 1,024 locations into the records that take the least space | `QueuedLocationsOfMixedWidthsStayWithinTheLimit`, `RecordsByWidthKeepTheOrderAndTakeLessSpace` |

Three real nodes that needed 192 MiB for their logs were restarted together with lower limits, once for each row:

| Limit in MiB | 128 | 150 | 160 | 170 | 180 | 400 |
| --- | --- | --- | --- | --- | --- | --- |
| Highest peak | 119 | 145 | 153 | 163 | 173 | 192, and it served |

**Cost.** Such a shard or node is unavailable until an operator raises a limit. Before, it served if its machine had the memory, and was otherwise killed at each start.
The earlier expected failure demanded both the limit and a lookup, which no replica can give: a committed state must pass through some memory.

**Rejected: starting with the snapshot unloaded.** The node would be full, and so refuse the creates of all its shards, while a node that is down gets replaced. `recover-shard` and the
election of a replica with the longest log would each need a new case.

**A wrong first version.** The setting for the records is derived from the feature version, and is not saved. `RestartBacklogDelay` rebuilt the queue from its saved state, and so lost it on the running
replicas only. Combination seed 86 showed replicas that differed. That function now clears the timestamps in place.

**Limits.** The check at the start takes a file's size for its size in memory, and adds 32 MiB. A limit within a few percent of that sum can still be exceeded by the load.
Below feature version 7, the queue keeps its former records.

**What the fix broke.** In CI, `test_update_to_wider_locations_is_refused_at_the_memory_limit` restarted a node with a limit of 16 MiB. The process alone had 21, so it suspended the replay of a state of 170 KB for good, and kept no limit by that.
A limit of at most 64 MiB, twice the process's own size, then stopped neither a start nor a required replay. A model's review found that too broad: such a node loaded snapshots of any size.
For these two checks, a lower limit now counts as 64 MiB. `test_restart_with_a_limit_below_the_snapshots_is_refused` also tries 16.
