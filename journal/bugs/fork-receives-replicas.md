# A fork's node received replicas of intact shards

**Problem.** The controller [avoided a node](fork-damages-intact-nodes.md#placement-moved-intact-replicas-onto-the-fork) only after a report had named it. A move that had started earlier went on, a new shard could get
a follower there, and no report had to name a fork's follower. The operator stops all nodes of a fork at once, so an intact shard could lose its majority.

**Rule.** Before a node creates a replica on a peer's message, it asks that peer for its lineage. It accepts once its own map agrees and has that version, unless one of its replicas follows a leader
that lacks the entry which this map records. The first part covers a fork of the controller. The second covers a fork of a shard, and is checked against a map that has the move. A move starts about one heartbeat later.

The controller already replaces a destination that does not catch up, after 20 s. It now does so at once for a conflicting one, and a node with a forked replica names itself in its report.
A new shard has no leader that could replace a voter, so it waits until all its voters are available. Before, it could also get a follower on a node that had just gone silent.

| Option | Why not |
| --- | --- |
| Refuse while any conflict is known | Intact nodes know of it too, for an hour, so nothing would be repaired |
| Refuse a peer that is known to conflict | The first append can precede that knowledge |
| Accept only a replica that the node's own map assigns to it | A fork's old map assigns it groups whose replicas it has since lost |
| Cancel moves in the planner only | The learner is promoted within milliseconds |

**A test that could not fail.** `ShardOnANodeOfTheForkRenamesIntoTheIntactHistory` looked for an intact leader on a fork's node, and found the leader of a second forked shard. None of its calls reached
the check that it was written for. Its successor sends an intact leader's calls to the fork, and asserts the coverage mark.

**Tests.** `NodesOfTheForkRefuseTheReplicasOfMovesInProgress`, for both kinds of fork, and `ConflictPlacementTest`. A test of a whole repair beside a fork passed without the rule, and was not kept.
