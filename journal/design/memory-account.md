# One memory account

## Problem

Only creates and the start of a copy checked the memory limit. Nodes reached up to twice that limit in four ways: the garbage of
renames, renames into a full shard, a restart that loaded its whole log, and a follower that received snapshots beside its old states.

## What the account counts

| Option | Result |
| --- | --- |
| A ledger, with a charge and a release in each subsystem | Not built. It misses the allocator's free space, pinned pages and whatever is added later, and one forgotten release refuses writes for ever |
| **The resident size, and a budget derived from it every 125 ms** | A leader deducts each reservation from that budget. The next measurement but one replaces a deduction, so nothing is ever released |

The price is that a migration's stated size is held only for 250 ms. So each of its chunks reserves again, and two large
imports into one node can both start and one of them fail.

A first version forgot its deductions at the next measurement. A follower's report is up to 125 ms old, so the same bytes were spent
twice, and a simulated migration reached 106% of the limit.

A leader used to learn of a full follower through the controller's map, as one bit. Followers now send their budget in bytes to their
leaders in the Raft packets.

## Renames into a full shard

Refusing every rename at 85% would stop them in a full cluster of three nodes, where a rename adds no memory at all. So small renames
have a reserve of 3%. Beyond it, a directory keeps its boundary, and a file's rename fails with `no_space`.

A refused directory prepares a second time in the same transaction, now as a boundary. A delayed duplicate of its first prepare may
succeed in between, and the participant would have returned that intent, with the copied entries, for the second prepare. Intents
therefore also differ by whether they have hints.

## A fifth way

With garbage bounded, 512 clients that renamed directories between two shards still took one node of 256 MiB to 222 MiB, while the
others stayed near 100. The first guess, that the low-priority thread which frees released trees was starved, was wrong: the trees'
arenas stayed at 20 MiB. The rest of the heap grew by 8 MB/s and dropped by 100 MiB at once. The balancer was migrating the busy
partition, and the queue of its later writes was limited to 4,096 chunks, each with up to twice its 16 KiB allocated. It is now limited in
bytes, to what the budget has left.

## Received snapshots

| Option | Result |
| --- | --- |
| Load beside the old state, one replica at a time | Still needs a whole state of spare memory |
| Drop the old state when the transfer starts | A transfer that fails leaves a replica that has to reload its own snapshot and log |
| **Store the file, drop the state, load the file** | The replica is then exactly as after a restart, so no new state exists. It costs one read of the file |

With three states of 120 MiB and a limit of 512 MiB, a returning follower peaked at 689 MiB before, and at 370 to 386 MiB in three
runs afterwards. A replica without a state still loads the blocks as they arrive.

## Pinned pages

A snapshot or a migration reads a copy of the tree, and each write duplicates its page until that ends. Above 85% only creates stop, so
updates and deletes during a slow copy could still double a shard. Only backups had a bound.

| Option | Problem |
| --- | --- |
| Refuse updates and deletes too | One slow follower would stop the shard, and deletes are the remedy for a full node |
| Send the snapshot file instead of the pinned tree | It does nothing for migrations, and makes a transfer depend on the leader's disk |
| **Above 95%, end each copy that has pinned more than its share of 5%** | A node that stays that full, with many writes and a slow link, may never finish the copy |

A snapshot file is not abandoned, because the log would then fill the disk. It is written without pauses instead, so its pages are
bounded only by the speed of the disk.

## Recovery

Recovery kept every record of every segment for a second pass. It now collects entries in one pass and frees them with the batch that
discards them. That alone leaves the live log, which may be half the size of the state, in memory twice. So committed commands are not
kept either: the replica reads them back in steps of 1 MiB after its snapshot has loaded. Each group reads the shared segments again,
and a replica campaigns only after its replay.

Three nodes restarted from copies of the same data, which the old version had written, on a busy host:

| Data | Version | Highest resident size, MiB | Until `status --wait` returns, s |
| --- | --- | --- | --- |
| An empty namespace, and 179 MiB of discarded entries | Old; new | 194; 28 | 1.3; 1.1 |
| 2M entries, killed directly after the load | Old | 265, 262, 233 | 1.1, 1.4, 1.8 |
| | New | 173, 174, 171 | 1.5, 1.6, 1.5 |

A restart with a log of hundreds of MiB for each shard was not timed.
