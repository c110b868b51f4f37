# Each failed join stayed in the cluster map

**Found by** the membership tester, a model.

**Symptoms.** A node with a full disk was admitted, exited, and was restarted. After 4,000 starts the map had 129 kB, and repairs were slower.

**Cause.** Each process got a record, and nothing erased records.

**Fix.** A join erases an earlier record with its address that has never reported. If that node reports after all, because the join request was
an old one, it gets its record back.

The first version kept one record for each address, and so gave a repeated request a new id, which `RepeatedJoinGetsTheSameId` caught. Two are kept.

Giving the new process the old id was rejected: two disks could then hold one identity.

**Tests.** `FailedJoinTest`.

**Cost.** Failed joins still use up ids.
