# A killed node with an unchanged memory limit refused to start

**Found by** a model as tester of the check of the snapshots' sizes at a start. A node of 256 MiB purged one shard's trash to make room for another shard's replica, and stored
that 2 s before it had rewritten the first shard's snapshot. After a kill in between, its files did not fit, and it exited with 2. Before that check it started, with a peak of 300 MiB.

**Cause.** `HasMemoryForState` counted the live states. Creates already wait for the memory that a restart would need again, but receptions did not.

**Fix.** A reception counts the other replicas' `GetReplayExcessBytes` too. A repair without a leader does not wait, because nothing else may restore that shard.

**Cost.** A rebuild onto a full node starts one snapshot later.

**Test.** `ReplayMemoryTest.ReceptionWaitsForTheSnapshotAfterARemoval`. The tester's scripts for a catch-up and a drain passed once each; they depend on timing.
