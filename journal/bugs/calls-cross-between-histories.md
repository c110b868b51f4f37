# Calls crossed between a fork and the intact shards

## Problem

After the [automatic stop](fork-damages-intact-nodes.md) was deleted, both histories kept running, and nobody had tested transactions beside a fork. `ForkedShardCallTest` rolls back the three former
voters of one shard in a cluster of nine. Without a fix, on two seeds each:

| Action on the fork | Effect on the intact history |
| --- | --- |
| Rename into another shard | A second owner of the file's locations appeared there |
| Migration to another shard | The fork's old entries replaced the current ones: an acknowledged rename was undone |
| Delete, with the garbage queue on | The fork's three nodes, members of the intact cluster, delivered the location of a live file |
| More entries than the map's recorded index, then an election | The controller recorded the fork as the shard (one seed), and new clients lost an acknowledged file |

A call finds its leader through the local replica, or through whichever replica answers first, so it had no notion of a history. Quota calls use the same path.

## Options

| Option | Result |
| --- | --- |
| Drop all calls of a node whose map conflicts | Built earlier, and reverted. A node's map says nothing about its shards: after a rollback of only the controller, every other node has the conflicting map. And a shard can fork under one map |
| Put the map's version and term into each call | Not built, for the same reasons. It would also delay calls at each election of the controller, since a term of a fork looks like a future one |
| Compare the caller's term with the map's | Not built. A fork usually has the higher term, as a healthy new leader has |
| Compare the start of the caller's term with the recorded index | The controller did that. The last row above defeats it |
| A leader must have the entry that the other side's map records (chosen) | Raft's leader completeness says that every later leader has it, so a healthy cluster loses only the calls of replaced leaders |

The request has both checks, so nothing is executed before a refusal, and replies are unchanged. It costs up to about 250 bytes in a call, and in a leader's full report. The fields are
never logged, and 0.2.0 ignores them, so they need no version gate. The idle traffic of the busiest of 80 nodes is 48,958 bytes/s.

One exception was needed. `test_old_disks.py` rolls back a node's log but not its map. That node's leaders all lack the entries of its map, and must still work with each other. So a leader that
fails the check against its own map requires nothing of others. The other side still checks it.

Calls *to* the controller are not checked, since a lone witness must reach the controller that serves. But intact nodes that had found the fork's controller during their own election sent it
their `fork_detected` event, which failed `test_copied_cluster.py` on a busy host. So during a conflict, a node returns to the leader of its own replica or map each second, and before that event.
We first thought that such nodes stay with the fork. A simulation of that passed without the change, probably since the intact controller probes a silent node. A command in that first second can still reach the fork's controller.

## What remains

The [fault model](../../docs/guarantees.md#fault-model) has the two cases that look like a legitimate restore. Route announcements and requests to transfer a leadership still cross; both are hints.
