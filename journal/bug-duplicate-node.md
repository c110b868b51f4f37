# A moved node and its original both vote

**Found by** the history tester, a model. **Open:** no fix has been tried, for lack of time.

**Symptom.** A node moves to a new address with a copy of its disk, and the original starts again. Both vote under one id, and `status` is settled. A
partition then gave two majorities in 2 of 2 runs: both acknowledged a create of one name, and an acknowledged create vanished.

**Probable cause.** The exchange of evidence treats a concurrent boot as a rollback, from which the node recovers. Nothing stops either process.

**Test.** `tests/cluster/test_known_issues_duplicate_node.py`, an expected failure, shows that both processes go on running.
