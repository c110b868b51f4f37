# A client with intact seeds reached a fork

## Problem

A rolled-back node can be the quorum of an old membership, and also a voter in the intact map. Clients [did not compare histories](fork-damages-intact-nodes.md#referrals-led-new-clients-to-the-fork), and had four ways to that node:

| Way | Who |
| --- | --- |
| A seed's referral | One new client in three, with three nodes |
| A hedge or a retry, since the node is in the shard's location | Every client |
| A later route query or admin request, which goes to any known node | Every client |
| The host's cache, after a client has reached the fork | Every new client of that host with the same seeds |

## Options

| Option | Result |
| --- | --- |
| Omit conflicting nodes from referrals and locations | Not built. It helps only clients that start after the detection, and it once made two serving nodes isolate each other |
| The client sends its map's version and term, and the node compares lineages | Not enough alone: a shard can fork under one map |
| A replica that lacks its own map's entry refuses all clients | Not built. The operator exports the fork's writes through it, and a node whose log alone was rolled back would serve nobody |
| The map's position in the ticket | Not built. The envelope has no spare byte, and a ticket is renewed by any node |
| During a conflict, only seeds answer route queries | Not built. The fork is often the first host, and so the seed |
| **Each frame names a committed entry that its receiver must have** | The rule of [calls between shards](calls-cross-between-histories.md). It needs no detection, so it holds while the fork is cut off from all other nodes |

The entry is a prefix of the frame and no field of a request, so nothing is logged or forwarded, and the node checks it in one place. It takes 3 to 21 bytes in a frame and one hash lookup; a location takes 2 to 20 bytes more.

## Details

- A shard's entry is only as good as the map that it came from. So control frames name the map's term and version, and a client takes no entry from the redirect of a node that knows of a conflict.
- A new client has no entry, and its first query goes to a referred node. It discards the reply of such a node if that knows of a conflict, and asks a seed.
- A client must be able to leave its history: the operator may restore a cluster on purpose, or stop the side that the client follows. After 0.5 s of refusals, or four failed attempts of a control request, it takes the history of a seed.
  So the seeds decide, and a client with a seed on each side can still use either.
- A replica that only lags is refused too. Otherwise a fork's replica would queue a read before its election, and answer it afterward.
- The first version failed `test_old_disks.py`: two nodes whose logs were rolled back kept the later map, so no leader had its entries, and no controller updated it. During a conflict, such a node now requires nothing. That replaces a client's entry only if it has asked the seeds.
- A [relay](../../docs/hot-reads.md) names the entry of its own map in each batch. During a conflict, it serves only clients with that same entry.

## What remains

A client that has not heard from the cluster since before the snapshot knows only entries that the fork has too. And a seed can refer a new client to a fork that no node has detected yet. Both look like a legitimate restore.
