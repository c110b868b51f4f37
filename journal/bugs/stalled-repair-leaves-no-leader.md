# A shard had no leader for a minute after a snapshot's sender had failed

**Found by** a model as tester of `stalled-reception-blocks-a-rebuild.md`. The bug is older than that fix.

**How it showed.** A replica with a damaged snapshot was receiving a new one when the sender failed. The third replica had a shorter log, so neither could lead. The shard had no leader for 61 s instead of 1.9 s.

**Cause.** Without a leader, such a replica asks its peers for a snapshot, but not during a reception, and the abandoned one lasted until its timeout of 60 s.

**Fix.** It also asks once no block has arrived for 2 s, which is when a leader's offer would replace the reception.

**What the fix broke.** With two live senders and repeated gaps of over 2 s, each request restarted the transfer. A model as tester measured 17 to over 57 s without a leader, against 13 s before, with five replicas and repeated outages of 3 s.
Each such request now doubles the gap that counts as a stall, until the replica has its state. After five of them, only the reception's own timeout applies, as before the fix.

Another tester then measured 13 to 17 s for those outages, and 5 s for the original case.

**Open.** Requests to peers that are down double it too. With both down for 3 s, the repair took 19.5 s, against 64 s before either change and 7.7 s without the doubling. `KnownIssueReplicaAsksAPeerSoonAfterItsReturn` is an expected failure.

**Tests.** `InterruptedSnapshotRepairTest`, and `SlowSnapshotRepairTest`, which fails without the doubling.
