# A fork supersedes the boot of an intact node whose id it issues again

Found by a model, when a new test of forks failed in 5 of 25 seeds.

**Symptom.** After the fork was stopped, the intact side had no leader: one of its two nodes had logged `old_disk_detected`, and waited for all voters. No file was lost.

**Cause.** The fork received a message of the intact node 2 before it had issued that id, so no join token contradicted it, and it recorded that boot. Its own node 2 later took the record for a boot that it had forgotten, and superseded it.
The intact node 3 merged the superseded boots of the fork's first node, and passed them on. The contact must be one-way, or a delayed packet: otherwise the fork learns of its own rollback first.

An emptied witness likewise got the id of a node that had joined the abandoned history. The nodes that adopted the other map had that node's boots under the same id. By a reading of the code, the new node then superseded them, which stops the other; the simulator showed only the equal ids.

**Fix.** The controller issues no id that a node has seen. Each node reports the highest id among the peers whose boots it has stored and in the maps that conflict with its own, if its map has not issued that id. Both are stored already, so no format changes.

| Option | Verdict |
| --- | --- |
| Store the join token with each boot, and send a node only its own | Unsafe. Memberships name ids too, so the new node is a voter in the other's place, with an empty log. The foreign boots are what makes it recover before it votes, and what stops the other process |
| Drop the Raft packets of nodes that the map lacks | Two voters whose stored maps are stale could not elect a controller |
| Random ids | Operators type them |

**What remains.** A history can issue an id before any contact, or before the report of the node that has seen it arrives. The join token then keeps the two nodes apart, and after an adoption the supersession should; only the equal ids are tested (`KnownIssueHistoriesWithoutContactIssueDifferentIds`).

**Tests.** `ForkDoesNotReissueTheIdOfAnIntactNodeThatHasReachedIt` and `EmptiedWitnessDoesNotGetTheIdOfANodeThatJoinedTheLostHistory`.
