# Quotas

One team's loop of creates filled a shard, and another team's creates failed with `no_space`. A quota must sum a subtree that may lie on
hundreds of shards, act within 2 s, nest, and follow renames. A write may touch only its own shard, and must not need the controller.

## Where the usage is counted

| Option | Verdict |
| --- | --- |
| A periodic `du` for each quota | About 10M entries/s for each core: 200M entries would take ten cores for a period of 2 s. Not built |
| Recursive sums in every directory's entry, as in CephFS | Each create would rewrite all its ancestors, also without quotas. Not built |
| A project id in each entry, as in XFS and Lustre | A rename between projects must rewrite the subtree, or fail. Not built |
| A counter for each partition, in the leader's memory | Each failover and migration would need a count of up to 16M entries before it could enforce anything. Not built |
| A counter for each partition, in the replicated state. The quota's directory is a boundary | Chosen |

A boundary makes each partition wholly inside or outside a quota, so nesting needs nothing more. The limits are in the directory's first
fragment, and so reuse all that migrates, renames, trashes and snapshots a partition. The record in the parent was the other candidate, but the root has none, and a
rename would have had to carry it. The price is a route for each quota.

Apply cannot count a large subtree that a split, a rename or a removal moves. It counts up to 256 entries, and otherwise marks both partitions as
estimates, whose sum is still right. The leader counts them in a pinned tree, and logs the *differences*, so writes go on meanwhile.

## How the shards learn of it

| Option | Verdict |
| --- | --- |
| Through the controller's load reports and the cluster map | Enforcement would stop with the controller, and a renamed path would be stale |
| Each partition reports to its parent | The delay grows with the depth of the partition tree, in both directions |
| Each shard leases a share of the remaining quota | No overshoot, but refusals below the limit, and a write would wait for another shard |
| The quota's shard polls the shards below it every 250 ms | Chosen. The poll also carries the decision |

The poller must know that it has each partition exactly once, while they migrate. Listing them, as a transaction does, would make each round as
large as the route table. Instead a reply has a checksum of fixed size in which ranges and boundaries cancel. If the sum is wrong twice in a row, the poller
asks all shards, with a backoff.

A sum with an estimate or a wrong checksum changes the decision only after 700 ms. Otherwise a migration could count a partition twice, and refuse a team that is
below its limit.

A restriction is logged, so it survives failovers and migrations. It expires after 15 s without a poll: a lost shard should not block the writes of
healthy ones for good. (That was a bug; see [../bugs/quota-stale-restrictions.md](../bugs/quota-stale-restrictions.md).)

## Measurements

Six nodes on a host with a load average of 40, so the times are upper bounds.

| What | Result |
| --- | --- |
| The first `quota set` above 3M entries, until the usage is exact | 0.16 s, and equal to `du` |
| Three processes create in batches until they are refused, in one partition | The limit exactly, in 2 of 2 runs |
| The same on 2 to 6 shards, twice with a split of the hot directory | The last accepted batch returned 0.09 to 0.77 s after the limit; 6,500 to 21,700 entries too many |
| `peak` at 250,000/s on 8 real-time nodes: server CPU without quotas; with 116 nested ones, the root included | 24.8 and 25.2 µs; 24.9 and 26.9 µs |
| `quota set` on 3,034 new directories, 64 at a time | 3.8 s |

A review found that a team's usual `rm -r` and `mkdir` of its own directory ended the quota silently. The coordinator now aborts such a transaction unless the
client may write the parent. The participant that has the limits reports them in its vote, so nothing more is logged.

Wrong guess: that refusing quotas at 3,072 partitions left enough room. The home directories of one parent all start on one shard, which then passed the balancer's
limit of 2,048, and a restore would have failed the same way. From 1,024 partitions on, the directory now first migrates to a random shard.
