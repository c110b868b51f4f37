# Sealed trees

## Problem

A tree of any size must become immutable in 100 ms, across splits, migrations and renames, at no cost to lookups and writes elsewhere.

| Option | Result |
| --- | --- |
| A flag in each entry | Its time grows with the tree, and it is not atomic |
| A flag in the directory, which a write checks in all ancestors | The ancestors may be on other shards |
| A list of sealed paths in the cluster's settings | Shards learn of it at different times, and each rename must change it |
| **The directory is a boundary, and each partition at or below it has the seal's id** | Chosen. A write checks one field of its partition |

The others were rejected without being built. The change is the transaction that a subtree's rename already uses, so its time grows with the partitions, and not with the entries.
With 2M files in one directory, on 3 local nodes with 3 shards and 43 partitions in all, 6 seals took 8 to 17 ms, and 6 unseals 6 to 13 ms. No larger cluster was measured.

## Consequences

- Each seal keeps a partition from merging, and a shard has a limit of partitions. Seals stop at 3,072 in a shard, so that splits remain possible.
- Seals do not nest, because a partition has one id.
- Sealing a sealed directory returns its id, so a retry is harmless. A new seal has a new id, so a job can detect an unseal.
- A recovery from a survivor may lose or bring back files. It removes the seal of such a tree and reports that, because the id would otherwise vouch for other contents.
- An administrator may change locations alone. Otherwise a dead storage server would force an unseal of every dataset.

## Tests

Six injected bugs each drop one of the checks, and `tests/cluster/namespace/test_seals.py` fails with each. The combination simulator publishes and removes versions among the other features.
Its quota checker first reported a write that waited for an undecided transaction as refused for no reason, and now exempts a path that a transaction has locked.
