# A damaged snapshot blocked every election

**Found by** the storage tester, a model.

**Symptom.** Two of three replicas ran with every acknowledged write between them, and had no leader after 45 s.

**Cause.** The replica with the longer log had no state, so it could not campaign, and it refused the shorter log. Only a leader sent snapshots.

**Fix.** While it has no leader, such a replica asks the members for a snapshot, one at a time. A member whose log has the base of
the requester's log commits up to there, and sends its state. If no member reaches that base, the entries in between exist nowhere.
A tester of the fixes, a model, noted that a snapshot above 85% of the memory waits for a purge by the leader. A repair now skips that limit.

**Test.** `tests/unit/raft/snapshot_repair_test.cc`. **Cost.** One more message type.
