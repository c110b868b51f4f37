# When the controller adds shards

**Problem.** Nine nodes of two threads had 27 shards after a load of 200M entries, and eight had 24. The rule was: add shards when one has 16M entries and all have 8M.
During a load the old shards gain entries as fast as they export them, so the rule held again as soon as the new shards were half full. The balancer was still filling the third set
200 s after the load. Release 0.2.0 never met this at 200M: its 16 nodes of one thread had 12.5M entries a shard.

**Decision.** Shards are added when their mean size reaches 32M. The mean falls at once when shards are added, so the rule cannot repeat. The limit is doubled because a host now runs half as many nodes.

| 200M entries, different hosts | Old rule, 9 nodes | New rule, 8 nodes |
| --- | --- | --- |
| Shards | 27 | 8, of 24M to 26M entries |
| Migrations in the first run after the load | 286 in 300 s | 7 in 120 s, for checkpoints |
| Disk writes in that run | 294 MB/s | 57 MB/s |
| Node CPU for an operation, near 650,000/s | 21.3 µs | 19.7 µs |
| Load | 595 s | 690 s |

The runs with the old rule also had [a generator on the disk's interrupt core](main-job.md), so their latencies are not comparable.

**A wrong guess.** We expected the rule to explain the slow load too. It does not: [the main job](main-job.md) has the load's trace.

**Cost.** A snapshot or a transfer of one shard is up to twice as large, about 1.6 GB, and a node with one shard hands all of its load to one peer when it fails. Neither was measured apart.
A mean of 16M was not run. It would give 16 shards here, and copy about half of the namespace once.
