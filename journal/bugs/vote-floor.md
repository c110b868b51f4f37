# A vote floor that no log reached

**Suspected in** old-disks.md, and reproduced in the simulator by its developer, a model.

**Symptom.** A group of two voters never elected a leader again.

**Cause.** A recovering replica took a peer's last position as its vote floor. A power loss then dropped the peer's unsynced tail.

**Fix.** A reply that can become a floor waits until the entries that it names are synced. Reporting the synced position instead
would be unsafe: the replica may have acknowledged a later entry, which the leader still counts.

**Test.** `RollbackTest.VoteFloorExcludesEntriesThatAPowerLossDrops`.

**Cost.** The recovery from an old disk waits for one sync of its peers. An ordinary restart does not.
