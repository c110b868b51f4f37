# Plain use took nodes above their memory limit

Found by the overload tester, a model.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| 1.5M subdirectories took an idle leader from 62 to 294 of 256 MiB | The walk that measures a partition kept each directory's name, and stacked all siblings | It reads in slices, and keeps only the ancestors of samples and of pending directories. The trash's walk is sliced too | None |
| A restart took 448 of 256 MiB | A removal logs almost nothing, so the snapshots kept trees that were long gone | A snapshot is due once the state has shrunk by an eighth and by 4 MiB | More snapshots after removals |
| Renames to longer names reached 257 of 128 MiB | Only renames between shards checked the budget | A new flag of the write batch refuses them once the reserve is used | Such a rename can get `no_space` |
| A full node returned from a pause of 8 s with 140 of 128 MiB | Its report expired after 1 s, and catching up has no check | The report of a full node lasts 30 s | Its shards refuse creates that much longer |

## Tests

`tests/simulation/scenarios/memory_limit_test.cc` and `tests/cluster/operations/test_wide_directory_memory.py`.

The tester's script for the restart removes its trees to the trash, and waits for a purge by size, which no longer happens. With permanent
removals it peaks at 195 of 256 MiB. A reviewer, a model that wrote neither fix, confirmed that [the trash's fix](trash-purged-with-free-memory.md) rightly stops
that set-up: the tree stays in the trash on nodes at 179 of 256 MiB. With an added `purge_trash`, the script peaks at 191 MiB, and at 353 MiB with 95d95ac.
`RestartDoesNotLoadARemovedTree` tests the case.

## The second fix

Testers, all models, had shown four more ways. The list in `memory-bounds.md` and a random test, `tests/cluster/operations/test_memory_limit.py`, found the rest.
That test reached 154 of 128 MiB within 10 s before these fixes.

| How it showed | Fix | Cost |
| --- | --- | --- |
| Random updates during a snapshot: 292 of 256 MiB | Pinned pages are counted exactly. A leader admits no write above their limit, and no replica applies one | Writes wait for a snapshot. Copies end from 92% instead of 95%, so backups of full nodes fail sooner |
| A nearly full follower returned from a pause | It is suspended, and keeps the entries only on disk | It serves no reads, and its log is not compacted |
| A long path above 2,700 partitions: 187 of 128 MiB | The cluster map has each node's spare memory, and the rename reserves from the smallest | `no_space` |
| Updates to wider locations: 160 of 128 MiB. Wider sizes and times, and names of equal length, did the same | Two new flags of the write batch | `no_space` from 85% and 91% |
| `admin check` and a quota's count took 72 and 35 MiB for 500,000 subdirectories | Slices, and passes over ranges of directory keys | A check scans the tree at least once more |
| A snapshot transfer from a full node never ended under updates | The attempt after an abort sends the snapshot file | It reads the leader's disk |
| Random test: jemalloc kept up to 40 MiB of freed pages | Within 64 MiB of the limit, it returns them at once | System calls; not measured |
| Random test: an urgent snapshot's writes of 4 MiB took over 10 MiB of buffers | These, Raft's buffers and the request queues follow the limit | Smaller queues below 2 GiB |
| Random test: a received snapshot was loaded while a background thread still freed the old state | The load waits, and the replica drops its cuts | Milliseconds |
| Random test, in runs of 5 minutes: 138 of 128 MiB. After a restart, the first replica's replay and cuts took the memory of those that were still loading | The sizes of the snapshot files are reserved from the start | One more `open` for each replica |
| A tester of the fixes, a model: failing renames with long paths reached 159 of 128 MiB | The smaller queues | As above |
| The same tester: small updates of wide files during a migration reached 146 of 128 MiB | The writes in flight are limited by the size of recent results | About 100 such updates in flight at 128 MiB, and 1,600 from 2 GiB |
| By the code: a node that passed 85% while it loaded a snapshot took the other states for its capacity, which would purge its trash | The capacity is not set during a load | None |

The tests are `follower_memory_test.cc`, `memory_limit_test.cc` and `pinned_pages_test.cc` in `tests/simulation/scenarios`, `tests/unit/node/memory_account_test.cc`,
and `test_wider_locations.py` and `test_wide_directory_memory.py` in `tests/cluster`.

### Wrong guesses

- The first fix held that pinned pages cannot be bounded, because a signal to the leaders comes too late. No signal is needed: a replica can stop applying.
- A follower that merely stops applying also stops acknowledging. After one more fault, its shard could not commit the deletes that would relieve it.
- A suspended follower may have the longest log of those that are left. So after 3 s in which a reachable peer has no leader either, it applies that log regardless.
- A replay's first allowance was computed before its snapshot had loaded, so a restarted follower reached 121%.
- The minimum for routes was a fraction of the leader's own limit, which let a large leader overflow a small node.

### Regressions

A tester of these fixes, a model, restarted nodes whose compressed logs each held a large tree and its removal. The peaks of the replays overlapped.

- Suspended replays without a leader looked like a lasting shortage, and purged the trash. They now count as loading.
- A lagging peer ignored a suspended replica's requests, so that replica never applied its log, and nobody led. The peer now refuses them.
- The replays reached 224 of 128 MiB. A snapshot is now also due when the state is 3% of the limit below its peak since the last one.

`tests/simulation/scenarios/replay_memory_test.cc` shows the three.

## What stays open

- The rows in bold of `memory-bounds.md`, and the last section of `outgrown-replica.md`.
- `backup-with-full-trash.md` and `garbage-escapes-quotas.md`.
