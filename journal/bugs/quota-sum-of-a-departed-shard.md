# A quota reported an exact usage that it never had

## The problem

In combination seed 5382 at 539abd0c, `get_quota` returned 14 entries and 4,367 bytes as exact. That was shard 3 before a file arrived, plus shard 1 after a later update. Shard 1 had answered late, since it waited for an old intent.

Such a sum is normal. The next round verifies it, and a read calls it exact only if at most one shard reports a change. But before that round, the tree with shard 3's only partition went to the trash. A shard without
partitions leaves the aggregator, and its changes left with it. One changed shard remained, so the sum counted as atomic.

## The fix

A round in which a shard leaves the sum verifies no earlier sum. That holds for a shard that answers without partitions, and for a silent one whose reply is dropped. The usage is exact one round later, 20 ms for a waiting reader.

Counting the departed shard as changed would also have been right. But a read that had already waited 250 ms would then return an estimate after a mere migration.
