# Emptying a witness costs an intact shard its majority

Found by a model as tester. Partly open.

**Symptom.** The abandoned history had moved a replica of an intact shard to the node that was then rolled back. When the operator emptied the witness, the shard had one replica left.

**Cause.** The rolled-back node was a voter without a replica, and refused to create one for a leader whose map conflicted with its own.

**Fix.** It accepts the replica if its own map has it as a voter and that peer as the leader. The rule against [replicas on a fork's nodes](fork-receives-replicas.md) is about new dependencies, and the group depends on its voters already. Of nine combinations of cluster size and drained node, five lost a shard before, and none does now.

**Open.** If the abandoned history has also replaced a voter of the controller, there are two witnesses of the controller. While the second runs, each side names the other's nodes as conflicting, so no replica is rebuilt. A shard with a majority on both witnesses then loses it.
We tried to make a witness hand over its leaderships. The new leader followed the kept map, but that only removed the rolled-back node from the shard, and the rebuild still waited. We reverted it.

**Tests.** `MovedReplicaTest`, with one expected failure.
