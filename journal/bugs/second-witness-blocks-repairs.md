# With two witnesses, the procedure cost intact shards their majority

Found by a model as tester.

**Symptom.** After a rollback, one node was the witness of the controller, and another only of a shard. The operator emptied the first, and no replica was rebuilt. Emptying the second left the shards that the two had shared without a majority.
`status` also listed every node as conflicting with "this side", so the sides could not be found. And it showed intact shards without a leader, since it ignored each leader on a node with the other map.

**Cause.** [Any diverged replica](witness-adopts-the-map-of-a-fork.md) made a node keep the abandoned map. Its reports named all nodes of the other history as conflicting, so placement had no destination. `status` joined the lists of both sides in the same way.

**Fix.** Only a replica of the controller without a leader prevents an adoption, since only from that can the controller continue. The shard's witness keeps its log, as after a fork of that shard alone.
`status` takes no list from a node that conflicts with the asked one. It counts a leader with the other map if that has the recorded entry, and the shard has no other. The manual gives the order of the witnesses.

Placement still counts both sides, so no repair starts before the operator has chosen.

**Tests.** `ShardsAreRepairedBeforeTheWitnessOfOnlyAShardIsEmptied`, `StatusListsOnlyTheNodesOfTheOtherSide` and `StatusCountsTheLeaderOfAnIntactShardOnANodeWithTheOtherMap`.
