# A fork made intact voters delete their logs

Found by a model as tester.

**Symptom.** All nodes crashed within 0.1 s after two replicas were added. An old copy of the first node then answered their pre-votes with a removal, and one or both deleted a log with acknowledged writes.

**Cause.** A replica compares another history only with its committed entries, and stored its commit index only at a tick. A new replica thus restarted with 0, and nothing conflicted.

**Fix.** Two independent rules:

- A replica writes its commit index before each membership entry, in the same commit. Two quorums need at least two changes of members after their branch, so the stored index lies beyond it. That also protects the log from the fork's appends and snapshots.
- The node accepts a removal only if the sender has the entry that the cluster map records, and its map is not known to conflict. A removed replica asks the recorded leader each second, so a stale sender only delays it.

**The other messages.**

| Message of a conflicting node | Before | Now |
| --- | --- | --- |
| Any with a later incarnation, after `recover-shard` on the fork | Deleted the log | The node's map must continue the sender's |
| Revocation notice | The node exited, and renamed its files at the next start | Ignored. It renews the conflict, since the sender no longer answers lineages |
| Leader transfer, route announcement, addresses of moved nodes | Applied | Ignored |
| Map update or snapshot, digest answer | Compared by lineage or term | Unchanged |
| Superseded boots | Name a boot by its random nonce, so only a disk and its own copy replace each other | Unchanged |
| Probe of the controller | Redirects calls to the controller for up to a second | Unchanged: after a rollback of only the controller, every node must answer it |

We did not drop all Raft messages of such a node. That was [tried before](fork-damages-intact-nodes.md), and isolated two serving nodes. We also did not require an agreeing lineage for a removal: its answer lasts a second, and a removal can arrive every two.

A recovery of the fork's *controller* starts a new lineage, which is no conflict by design. It can still revoke intact nodes, which keep their files under other names.

**Cost.** One record of about 20 bytes for each change of members, and no further sync.

**Tests.** `ForkRestartTest`, with the injected bug `fork_removes_new_replica`, and `RevocationByTheControllerOfTheForkStopsNoIntactNode`.
