# Catch-ups, replays and elections took a replica above its memory limit

Found by testers of the earlier memory fixes, all models. A follower of 128 MiB behind larger leaders peaked at 129 MiB in its catch-up, and at 131 MiB in its replay.

| Cause | Fix | Cost |
| --- | --- | --- |
| The state kept a headroom of 5% at any resident size, on the assumption that the rest is transient. A replay even kept the ceiling of the empty process. This also left `test_random_operations_on_full_nodes` only 3 MiB | From 93%, a follower gets no allowance, and writes get their minimum budget. Each measurement grants half the headroom | Followers pause during such a peak |
| A leader sized its window of appends by its own limit, so three leaders sent 12 MiB at once | A follower below 512 MiB asks for a window of 1 MiB | The flag `kSmallWindow` |
| A suspended follower with the longest log applied it in order to lead | It leads without its state until a majority has the log, and steps down | The election takes 1 s. If no replica has the memory, it takes several seconds longer than before |
| Other shards took the memory of a removed tree before the snapshot, so a replay needed both. A cancelled snapshot also forgot that it was due | The peak since the last written snapshot stays reserved | Creates on a refilled node wait for that snapshot |
| `status` showed a suspended replica only as lagging | A warning | A field of the node's report |

The first fix alone still reached 127 MiB. A trace of the allocator showed the windows.

## Tests

`test_outgrown_follower` in `tests/cluster/test_memory_limit.py`, `OutgrownFollowerReplicatesTheLongestLogWithinItsLimit`, `StatusWarnsOfAnOutgrownFollower` and
`RemovedTreeKeepsItsMemoryUntilTheSnapshot`.

## What stays open

No fix was coded for these two. Each test is expected to fail.

- A log that fits no reachable replica (`ReplayThatFitsNoReplicaStaysWithinTheLimit`). An earlier release reserved nothing for its replay. A committed state must pass
  through some replica's memory before a leader can shrink it, so the only alternative is a shard that never serves again.
- A suspended follower's log (`OutgrownFollowerCompactsItsLog`). Its entries count toward majorities, so only a snapshot may replace them. It would have to store
  a snapshot without loading it. A restart and `recover-shard` both load any stored snapshot, so that would turn a growing log into a node that cannot start within its limit.
