# One client's loop of removals purged the trash of all others

Found by the history tester, a model. On three nodes of 128 MiB, a job that created and removed 222 trees left none of the three trees that another credential had
removed half a minute earlier.

## Cause

A shortage purged the oldest trees, whoever had caused it.

## A fix that was undone

9da95b6b built the following. It was undone because the manual promises that trees are purged oldest first, and every fix that refuses no create must
break that order. It also chose what to destroy by an `mtime_ns` that clients can set, and no tester had tried it.

The index of the trash keeps each credential's trees and their size. If the oldest trees include one of another credential, the credential with the most
trash loses its oldest trees instead. A tree is purged out of order only if both hold:

- The later trees of its credential take over half of the node's trash.
- All its directories on the node were created after the other tree was removed.

With one credential the order is as before. No format or protocol changes, since a path in the trash already names the credential.

| Rejected option | Problem |
| --- | --- |
| Purge the largest credential first | A mistaken `rm -r` of a large dataset would go before old checkpoints |
| The first condition alone | So would `rm -r /datasets/*`, which adds no memory |
| An equal share for each credential | Many credentials with tiny trees would leave a busy one almost no trash |
| Refuse the loop's creates | Creates are promised not to fail because of the trash |
| Group by quota | A node that has only a fragment of a tree does not know its former quota. That needs a new stored field |

## Its tests

`TrashCredentialTest` in `tests/simulation/scenarios/trash_memory_test.cc`. Two of its tests fail without the fix, and the other two describe the first two rejected options.
On real nodes of 128 MiB, the three trees outlasted loops with trees of 40, 3,000 and 20,000 files, the last in three fragments.

## Its cost

The index takes about 32 bytes more for each tree. A busy credential keeps as little as half of the trash that it kept before.

## The fix

The order by age is no longer promised between teams. [The design](../design/memory-shares-of-teams.md) has the rule, which needs no time that a client can set, and groups by quota first.

The tests are `QuotaProtectsTheTrashOfOthers`, `RestartedNodesKnowTheQuotaOfTrashedPartitions`, `RemovalLoopDuringALongDelayAffectsNoOtherTeam`, `PartitionLimitPurgesTheQuotaWithMostPartitions` and the new `TrashCredentialTest`.
Clients that share both a credential and a quota are one team, and displace each other's trees.
