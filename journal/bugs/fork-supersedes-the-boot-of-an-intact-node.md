# A fork supersedes the boot of an intact node whose id it issues again

Found by a model, when a new test of forks failed in 5 of 25 seeds. Open.

**Symptom.** After the fork was stopped, the intact side had no leader: one of its two nodes had logged `old_disk_detected`, and waited for all voters. No file was lost.

**Cause.** The fork received a message of the intact node 2 before it had issued that id, so no join token contradicted it, and it recorded that boot. Its own node 2 later took the record for a boot that it had forgotten, and superseded it.
The intact node 3 merged the superseded boots of the fork's first node, and passed them on. The contact must be one-way, or a delayed packet: otherwise the fork learns of its own rollback first.

**Why it is open.** Boots are recorded by node id. They need the join token too, which changes the stored metadata and the evidence that nodes exchange. Ignoring the boots of nodes that the map lacks would discard the evidence of each new node.

**Test.** The expected failure `KnownIssueForkThatReissuesTheIdOfAnIntactNodeLeavesItsDiskTrusted`.
