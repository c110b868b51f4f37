# A witnessed rollback went undetected

**Found by** the storage tester, a model.

**Symptom.** A node with a rolled-back disk voted although a running peer had seen its later state, and 50 to 100 acknowledged files were
`not_found`. There were three triggers: a second rollback, a witness that had seen at most eight syncs, and 30 restarts after the rollback.
A fourth was only suspected, and a test confirmed it: four short boots evicted the witness's evidence.

**Cause.** The witness judged by three counters of the node's present boot. Restarts raise two of them, and the third declared all
evidence of a boot spent, including what followed the recovery. Small advances were never saved, so that idle peers would not save for
each other's saves.

**Fix.** The node stores the nonce and the final position of each of its boots, and judges the evidence itself. Evidence is spent only by
the write that also changes the disk epoch, and a witness drops it only when the node has confirmed that write. Packets carry the
position of the last commit with group data, and any advance of it is saved. Evidence now travels at any time, not only during a recovery.

**Rejected.** Repairing the counters one at a time: no counter tells two branches of a disk's history apart. Recording every boot: a crash
loop would overflow the history, so a boot is recorded at its first packet from a peer.

**Tests.** `RollbackTest` in `tests/unit/raft/rollback_test.cc`. Four cases failed before; two others check that honest restarts stay available.

**Cost.** Two more commits for each start, and a new format of the node metadata. A witness that missed 1,024 boots causes a needless recovery.
