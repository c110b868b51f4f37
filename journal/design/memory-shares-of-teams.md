# Whom the trash and the queued locations count for

## Problem

One client's loop of removals purged the trash of all others, and its purged locations could fill the garbage queue and stop all creates. The rule to build was:
when memory is short, purge or refuse first the team that holds most of it. A removal must still free quota at once.

## What a team is

| Option | Result |
| --- | --- |
| The credential, which the trash path has | Misses teams that share one, and a team with many. Kept as the second level |
| The components of the former path | Breaks the order by age for a single user with trees of different sizes. Not built |
| The quota's depth in the trash path | Clients of earlier releases would show it as a part of the credential. Not built |
| A field in each trashed partition and chain | Two stored formats, and nothing for locations whose partition is gone. Not built |
| **Each replica keeps the paths of the quotas below which it has removed something** | Chosen. A former path resolves to its quota by the longest prefix. It is in snapshots but not in the digest, and decides no log entry |

A partition's own restrictions usually name its quota, but not before the first poll after a split. So the coordinator of a removal names the quota in the intent.
Wrong guess: that this was why `QuotaLimitsTheLocationsOfRemovedPartitions` still failed. Its short-lived partitions got no poll with the refusal; see below.

## Which tree goes

A large tree that a user removed by mistake, and the latest large tree of a loop, look the same in the trash. The undone fix told them apart by `mtime_ns`, which imports and clones keep.

| Option | Result |
| --- | --- |
| The largest holder first | A mistaken removal goes before the old checkpoints of any smaller holder |
| The tree with the most later trash of its own team | A loop with one large tree at a time displaces all small trees of others |
| Add what a team has lost to purges | It needs a history that a restart loses, and leaves a busy team no trash at all |
| **Oldest first among those with at least half of the largest share** | Chosen. A loop spares up to a third of the trash. A mistaken removal goes early only above two thirds, which [needed a further rule](../bugs/purge-order-takes-new-trees.md) for many holders |

The first three were rejected without being built. The same selection serves the limit of 4,096 trash partitions.

Second wrong guess: that this order suffices. With a garbage delay of a day, a purge frees only names. The loop's writes were refused, but the node still purged all other trees to restore its margin of 3%.
Now a quota that has only queued locations left still counts as the largest, until less than 0.5% is left for creates.

## Refusals

A shard counts the queued locations for each quota, and reports an excess to the quota's shard, whose polls spread it. Polls alone never reach a shard without a partition of the quota.
The reporting shard refuses at once too, since a partition that has just arrived gets no poll.

A nested quota cannot refuse the creates of its parent, but it can refuse the rename that brings their locations in. The manual already said that such a rename is refused if a create would be.

## Costs

- The index of the trash takes about 32 bytes more for each tree.
- With a backlog below a quota, each rename on that shard resolves its destination once more.
- A snapshot has the counts of queued locations in about 32 blocks. So after a restart a team can stay refused until a further 3% of the queue is collected.
