# A full trash that cannot free its memory refuses creates (open)

Found by a tester of the trash's fixes, a model. `trash-purged-with-free-memory.md` has the reserve and the timeouts that limit both cases.

| Case | Why no purge helps | Test, expected to fail |
| --- | --- | --- |
| A long garbage delay | A purged location must stay in memory for the delay, and a purge before the shortage is not permitted. Only a queue on disk would free it | `FullTrashRefusesNoCreateDuringALongDelay` |
| The trash's shard has no leader | A purge is a write. The missing replicas may have restored the tree, and `recover-shard` needs the survivor's whole state. Only unloading that replica would free it | `TrashOfALeaderlessShardBlocksNoOtherShard` |

Neither of those two designs was coded. The trash of a leaderless shard now shares the reserve of 4% with the delayed locations, unless a replica
is loading. That bridges a short outage, and the purge after it returns the memory. In a long one, creates still fail once they have used the reserve, as the test shows.

An attempt to exempt all of a leaderless shard's trash did not pass that test either: the trash stays resident, so all writes end at 91%. Unloading the replica is unsafe too.
Creates would take its memory, and it may be the only survivor, which must be loaded again before anything can purge its trash.

Since [the shares of teams](../design/memory-shares-of-teams.md), a quota on the removing team confines the first case to that team (`RemovalLoopDuringALongDelayAffectsNoOtherTeam`). Without a quota it is unchanged.
