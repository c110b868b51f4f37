# `admin check` passed a diverged replica

**Found by** the operations tester, a model, after a rolled-back disk had made a replica diverge. The check printed `unchecked: ... has not applied
cut 2`, and then `ok`.

**Cause.** A cut's id is the replica's own counter of intents. A diverged replica with a lower counter looked as if it lagged, and one with a
higher counter as if it had dropped the cut.

**Fix.** Each replica remembers which id its last 64 pinning log entries gave. The check asks each replica that lacks the cut about the entry
with which the others pinned it. Another id is a problem. The log index as the id, which the tester proposed, would have had to pass through
the transaction's records.

**Test.** `CutStoreTest.AnotherIdForTheSameLogEntryIsCorruption`. No cluster test shows it, since a rollback no longer makes replicas diverge that way.

**Cost.** A check waits 3 s longer for a paused node.
