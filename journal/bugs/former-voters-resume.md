# Former voters resumed from their copies

**Found by** the core tester, a model.

**Symptom.** A cluster of one host was backed up with `cp -a`, and grew to four hosts. The first host failed, its replicas were rebuilt, and it returned from the backup.
Its three nodes elected a leader within 0.3 s, served stale lookups, and added the current voters as learners, which marked themselves diverged. 4 of 4 runs.

**Cause.** A recovery ended once all voters of the newest known membership had replied. That finds the next membership only if one of them has an intact disk.

**Fix.** A recovery reply says whether the sender's disk may be old too. After such a reply, a replica stays in recovery for the first 3 s of its process, in which the controller
contacts absent nodes and the seeds answer. If the cluster map then has a later position, the map's voters must reply too, without a time limit. This replaces the wait of a group's only voter,
which was shorter than the controller's interval.

**Still open.** The old disks name no newer node. So without contact, the copies get the messages of a whole cluster that has moved to new disks, which must resume. After a block-level
rollback, they get those of an ordinary restart, and resume at once. The same wait would narrow that case, but delay every restart of a whole group by 3 s. It was not tried.
Two controllers then publish different maps under one version. Nodes match deltas by version alone, so intact nodes adopt the old controller's map if its version is higher.
In 1 of 3 runs of such a case, the restored node aborted in `map::at`, also after a restart. That was not traced. A later reading found a likely cause: placement looked up each reported voter with `at`, and the controller then recorded voters that its map lacked. It now ignores such reports. A hash chain over the deltas would detect the mix, but was not built.

**Tests.** `FormerVotersTest`, with an expected failure for each open case.

**Cost.** A group with several copied disks and no leader, or with only a copied voter, starts after 3 s. One more flag in the recovery reply, which earlier builds ignore.
