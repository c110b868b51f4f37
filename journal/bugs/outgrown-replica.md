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

## The peak still reached the limit

With those fixes, `test_outgrown_follower` peaked at 120 to 129 MiB of 128, and failed now and then. A trace of each measurement, with the allocator's
statistics and the sizes of the page heaps, showed no leak, but a cycle. The follower stopped at 119 MiB. After 2 s the arena pool unmapped 4 MiB of spare arenas, so
the follower resumed. Then 1.3 MiB of entries took up to 9 MiB: the spares again, an arena of 2 MiB for each replica, and 2 MiB of log reads for each. These amounts do not
shrink with the limit, while the 7% above the threshold do.

| Attempt | Peak in MiB, 4 to 8 s after the suspension |
| --- | --- |
| None | 122.8 to 126.5, in 12 starts |
| Resuming only with 13 MiB free (rejected) | 125 to 129, in 4 runs |
| No spare arenas within 64 MiB of the limit, and a reserve of up to 8 MiB for limits below 256 MiB | 111.5 to 121.5, in 24 starts |
| Also log reads of 256 KiB on small nodes | 112.8 to 120.3, in 58 starts |

The follower now resumes only below 111 MiB. It then adds at most about 6 MiB of arenas and 6 MiB of log entries.

The peaks of `test_random_operations_on_full_nodes` fell from 118–120 to 110–113 MiB. A node of 128 MiB holds 3% fewer entries. Within 64 MiB of its limit, any node's event
loop takes the page faults of new arenas itself. The reserve does not grow with the number of replicas.

## Tests

`test_outgrown_follower` in `tests/cluster/operations/test_memory_limit.py`, `KeepsNoSpareArenaNearTheLimit`, `ReplayHasNoHeadroomNearTheLimit`,
`OutgrownFollowerReplicatesTheLongestLogWithinItsLimit`, `StatusWarnsOfAnOutgrownFollower` and
`RemovedTreeKeepsItsMemoryUntilTheSnapshot`.

## What stays open

No fix was coded for these two. Each test is expected to fail.

- A log that fits no reachable replica (`ReplayThatFitsNoReplicaStaysWithinTheLimit`). An earlier release reserved nothing for its replay. A committed state must pass
  through some replica's memory before a leader can shrink it, so the only alternative is a shard that never serves again.
- A suspended follower's log (`OutgrownFollowerCompactsItsLog`). Its entries count toward majorities, so only a snapshot may replace them. It would have to store
  a snapshot without loading it. A restart and `recover-shard` both load any stored snapshot, so that would turn a growing log into a node that cannot start within its limit.

## A received snapshot had no reservation against the other replicas

`test_outgrown_follower` failed about once in 30 runs, with 128.3 and 133.2 MiB. We suspected the scrubber's buffers, but 0.2.0 has the same peaks: 113 to 118 MiB
in ordinary runs of both, and the outlier of 133.2 was its own. 40 traced starts had no outlier, and none had received a snapshot.

A follower that has applied any entry stores a snapshot first, and loads it afterwards. The snapshot's size counted against other snapshots from the offer on, but against
the other replicas' logs only from the load on. So those took its memory during the transfer. `test_outgrown_follower_receives_a_snapshot_beside_logs` forces that order.

| Change | Peak in MiB of 128 |
| --- | --- |
| None | 127, 137, 145 |
| During a load, the ceiling assumes 32 MiB beside the states, where it measured the 18 MiB of a new process (our first guess) | 129, 136, 144, 146 |
| Also, the reservation starts with the offer | 113, 113, 115, 116 |

The first change stays, for a snapshot that is loaded while it arrives: its ceiling was 89 MiB, against 75 with all buffers. No run has shown that case by itself.

## Later

The log that fits no replica is fixed in `restart-exceeds-the-memory-limit.md`. The suspended follower's log stays open. Two designs were rejected on paper:

- Storing a snapshot without loading it. A node now refuses to start with such a file, so this needs a replica that has a snapshot and no state, in elections, transfers and `recover-shard` too.
- Declining entries above some size of the log. That bounds it, but takes the follower out of the majority while its disk still has space. One more failure would then stop the deletes that free its memory.
