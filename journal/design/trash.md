# The trash

## Problem

`remove_tree` was final. A trash must hold a tree that spans shards, decide once between restore and purge, take no path from users, and
cost `peak` nothing. `peak` removes a checkpoint every 60 s, which at the customer's rate has millions of entries and a fragment on every shard.

## Where a removed tree goes

| Option | Result |
| --- | --- |
| Rename into one directory `/.trash` | Not built. It takes a name that a user may have. Every removal would be a transaction with one shard, and small trees would be copied to it |
| A table of detached partitions, with its own restore and purge messages | Not built. It needs a second commit protocol, and a second way to scan for backups and `find --server`. The table is copied on the event loop at each snapshot, so it needs a bound of some thousands, and a loop over 100,000 directories is the very mistake to undo |
| A partition `/../trash-SHARD` on each shard | Built. `..` was never a legal name. The entry stays on its shard, so a small tree takes one log entry. Restore and purge are the existing rename and removal |

The record of a tree is a chain of directories: `NUMBER/DEPTH-CREDENTIAL/original/path`. So it is in the copy-on-write tree, in snapshots
and in backups with no new code, and the grants can be checked from a request's path alone. It costs one entry for each component.
The number is the issue time, so a shard that has only a fragment knows the tree's age from its prefix.

The first plan dated a tree by the wall time and expired it by the watermark. The watermark follows the issue time, which stays ahead
for ever after most clocks have once jumped forward. Every later tree would then have expired at once.

## Trashed partitions do not merge

The original plan was to merge them. That would copy each checkpoint to one shard every minute, for data that is almost never read again,
and one shard would reach the limit of a tenth long before the others. What a partition costs is its route, its load reports and its place in
the balancer's model and in the shard's limit. So a trashed partition keeps its shard and loses all of those. It still costs a record in
each snapshot, which the limit of 4,096 on a shard bounds. One checkpoint a minute makes 1,440 in a day.

`peak` on 5 local nodes, 1M entries, 150,000 operations/s:

| Time, s | Partitions | In the trash | Trashed entries | Migrations so far |
| --- | --- | --- | --- | --- |
| 60 | 54 | 0 | 0 | 46 |
| 90 | 62 | 0 | 0 | 49 |
| 105 | 58 | 4 | 93,758 | 49 |
| 135 | 61 | 4 | 93,758 | 52 |
| 150 | 57 | 8 | 187,516 | 54 |

The host had a load average of about 50 on 32 cores, and 69,642 requests of that run timed out. A run at 60,000/s had no failure. Neither had
a wrong answer. No run without the trash was made for comparison, because the noise of this host far exceeds 1%.

## CPU

Measured directly instead: the CPU time of all 5 nodes in the 4 s after a removal of 1M files in 10 fragments, less that of 4 idle seconds.

| Run | Permanent removal, ms | To the trash, ms | Its purge, ms |
| --- | --- | --- | --- |
| 1 | 689 | 391 | 501 |
| 2 | 362 | 98 | 261 |
| 3 | 569 | 376 | 627 |

So the trash adds 0 to 0.43 µs for each file, on three replicas together: one background walk. `peak` runs 96 operations of about 22 µs for each
file that it removes, so that is at most 0.02%. A larger tree also makes snapshots up to a tenth of the memory limit larger; that was not measured.
A test checks that the removal takes no more log entries than a permanent one.

## Who enforces the limits

A share of the limit for each shard would purge a tree of a thirtieth of the memory on a node with three replicas. So each node adds up its
replicas, followers included, and asks for purges until its own parts are gone. The sizes need no replication, and survive a change of leader.

Pages store differences, so an entry has no size. The first estimate, 16 bytes plus the name plus 10 for each location, purged too early.

| Files | Measured, bytes | First estimate | 12 + name / 2 + 10 for each location |
| --- | --- | --- | --- |
| Numbered, no location | 26.7 | 31 | 19 |
| Numbered, 3 random locations | 55.5 | 72 | 55 |
| Numbered, 3 sequential locations | 35.8 | 61 | 49 |
| 64 random hex digits, 1 location | 64.4 | 90 | 54 |
| Numbered, 14 random locations | 165.7 | 167 | 157 |

An underestimate is safe, because memory pressure is measured. A node that is emptying its trash says so in its memory report, and leaders then
answer a create with a retryable refusal in place of `no_space`. The purge starts at 1% of free memory and not earlier: the resident size
need not fall after a purge, so a wide margin could switch the trash off on a node that is far from full.

## Many small trees

On 3 local nodes, 100,000 trees of one file were created and removed in 7 s. They took 174 bytes each. `trash ls` took 0.5 s, a backup 1 s and
`trash purge` 10 s. `find / --server` took 68 s with one walk for each tree, so it now walks each shard's trash as a whole, in 0.5 s. Below another
path it still walks the matching trees one by one, at 0.7 ms each.

## A removal during a migration

The destination must drop its copy of the tree. The existing effect for that assumes that the directory keys are never used again, but a
restored tree can migrate there later, and the reclaimer would then erase live entries. So this has its own effect, which makes the copy
migrated garbage. Cancelling the migration was the alternative, and frequent removals would have starved it.

## Restoring into a live tree

The first `restore --merge` cancelled the queued locations of every file of the backup, and let the importer find out which files exist. A review
found two faults. A file that was deleted between those steps came back with queued locations. A file that had been updated lost its old
locations from the queue, and they leaked. Now the files that exist in the cut are only compared.

## Events

Clients can remove thousands of trees a second, and the controller keeps 4,096 events. So nodes pace them, in a queue apart from
administrators' events, and they displace one another first. A durable audit log was not built: the nodes' logs have every event.

## Injected bugs

| Bug | Caught by |
| --- | --- |
| `local_removal_skips_trash` | Seed 7: not linearizable |
| `import_keeps_trashed_copy` | Seed 10: unreachable entries |
| `purge_ignores_restore` | A scenario test. 300 seeds missed it, because the leader also checks the lock before it proposes a purge |
