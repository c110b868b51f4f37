# Bulk loading, and the costs of the other features

**Goal:** 1M entries/s through the ordinary write path. **Not reached.** The host's 32 cores were shared, at a load
average of 20 to 100, so CPU times are inflated and rates are rough.

## Where the time goes

The first guess was that migrations eat the capacity: a load of 10M entries on 12 nodes causes 325 of them. Wrong: on 3 nodes
they moved 0.38 entries for each one loaded. The second guess was the client, which needs 3 to 5 µs an entry; but the loader's
threads were at 20% while the nodes were at 60% to 90%. The nodes spend 13 to 21 µs on an entry, over three replicas and all
threads, and the profile is flat: cache misses in the tree 21%, TLS and TCP 17%, `malloc` 9%, log and snapshot files 14%. So
the rate is the number of server cores over about 19 µs, and 1M/s needs about 20 nodes.

| Change | Before | After |
| --- | --- | --- |
| The migrations of one split run concurrently; an empty directory into 12 fragments, with the CLI's 20 ms | 806, 260, 204 ms | 153, 125, 124 ms |
| 2,048 pending writes in a batch instead of 8,192; 3M entries on 12 nodes, one run each | 332,000/s | 381,000/s |
| The same: share of the nodes' profile for inserting retry records out of order (12 nodes before, 3 after) | 6.9% | 0.6% |
| Both together: sorted import, 250,000 entries a subtree | 284,000/s | 580,000/s |
| Prefetching the leaves of 16 writes to one directory; user CPU of 3 nodes for 5M entries, both versions running at once | 53.1, 57.1, 55.7 s | 50.9, 52.9, 52.4 s |

With 8,192 pending, 16 loader threads queued 131,000 writes, a third of a second of work, in front of the commits of each
migration: the longest write pause was 558 ms in a load of 10M entries, and 153 ms in one of 20M afterwards.

Later, with [batched path walks](entry-tree.md#walking-a-batch-of-paths) and compaction, 20M entries on 3 nodes took 13.4 µs each
instead of 14.8 (one run each, other changes included), and 10M on 16 nodes 20 µs, on 14 contended cores. Applying a sorted create takes
1.2 µs in one process, so three replicas explain under a third of that. The profile is still flat: no function of ours has over 4%.

Not built: a request that carries packed leaves of one directory, which the shard would link into its tree whole. It would
avoid the path, the retry record and the leaf rewrite for each entry, but needs its own rules for existing names, ids and holds.

## Renames across shards

`IntentTable` scanned all open intents for each request, on the assumption that there are few. With 512 renames in flight
that is quadratic. With indexes by path and by transaction a rename took 128 µs instead of 156 µs; with 64 in flight, 274 µs and
272 µs (one run each). The rest is the protocol: four log entries on two shards and two calls, against one entry for a create.
The latency is 3 to 4.5 times a create's, and the CPU 5 to 6 times, where the goal was 3. [A later change](transactions.md#a-files-rename-without-a-begin-entry) removed one entry.

## Deep paths

At depth 1,000 a batch ran at 2,000 to 5,000 entries/s. The cost was linear, but every step was a tree descent: the directory
cache had one slot for 32 entries, so 32 slots in a nearly empty shard. It now has at least two slots for each entry, up to 4,096.

| Two alternating runs, entries/s | Before | After |
| --- | --- | --- |
| `CreateMany` | 2,150, 3,080 | 8,890, 6,410 |
| `LookupMany` | 4,560, 4,910 | 15,060, 14,340 |

## Restart

The expectation was that page faults and log replay would exceed 5 s for 10M entry replicas. They took 2.5 to 4.4 s at a load
average of 22, so nothing was changed for it: two snapshots already load at a time, and a group's log is at most 0.375 times its
snapshot. A lower `snapshot_log_ratio` would shorten the replay, and cost snapshot writes all the time. At a load average of 89
the same restarts took 4.4 to 11.2 s. The loading threads run at nice +10, which probably matters there; that was not isolated.
