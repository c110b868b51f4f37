# When a node adopts the map of another history

A node with intact shards can [hold the map of an abandoned history](../bugs/intact-nodes-keep-an-abandoned-map.md). No node can tell which history was rolled back, so it needs evidence of the operator's choice.

| Option | Verdict |
| --- | --- |
| Any recovered map wins | Release 0.3.0. A recovered fork takes over the intact nodes, and revokes those that it does not know |
| A recovered map wins if it lists the node as a member | The tester's idea. A fork of replaced voters lists every older node, so it would take them from a controller that still runs. It also does nothing without a recovery |
| The node's controller has lost its quorum to the other history | That holds before the operator has chosen. The nodes would leave the witness's history, and with it the record of which entries each shard must have |
| The other map has removed the controller's replicas | Without a recovery, a fork can remove nodes that still run |
| A command or flag that drops a node's map | A step for each node, and no safe default |
| The other map has the node as a member, and the procedure has ended the node's controller | Chosen. Both procedures supply the evidence: a recovery names a quorum of its voters as lost, or empty nodes join at the addresses of its last replicas |

Without a recovery the other map can have the lower version, and the peers refuse an ordinary fetch. The node therefore asks with version 0 and a term that contradicts nothing, which needs no new message.

Two cases appeared only in tests. An emptied witness can fetch the lost map before that of the history which it has joined; a map without its own record is never a node's own.
And the voters of the fork can themselves have fetched the lost map, so that only their log has the other history. Their leader adopts its committed map, and the others follow.

**Cost.** Nothing without a conflict. During one, each node also sends its lineage to the controller's replicas once a second. A node that sees part of the evidence downloads the other map once a second until it has all.

**What remains.** A recovery through a fork that names a quorum of the intact controller as lost takes along the nodes that [start afterwards](../bugs/running-nodes-follow-a-recovered-fork.md). To them it looks like a recovery from a witness. They keep their files.
`admin remove` of a witness is no evidence, so an empty node must start at its address. Nodes of release 0.3.0 adopt nothing without a recovery.
A node judges by the replicas in its own map. That may be stale, so it first [asks all members](../bugs/stale-node-adopts-the-map-of-a-fork.md).
[A possible witness](../bugs/witness-adopts-the-map-of-a-fork.md) adopts nothing without a recovery.
