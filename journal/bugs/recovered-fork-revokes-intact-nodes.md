# A fork whose controller was recovered revokes intact nodes

Found by a model as tester.

**Symptom.** The operator ran `recover-shard 0` through a fork while the intact nodes were paused, which the manual forbids. Although they knew of the conflict, one exited as revoked and renamed its files. The manual said that no such revocation is accepted.

**Cause.** Lineages of different incarnations never conflict. The first message of the recovered fork thus ends the conflict that made the node ignore revocations.

**Fix.** A recovery keeps the lineage of the newest map in `former_lineages`, and lineages are compared in each incarnation. A revocation notice carries its sender's lineage, so a node that has never met the fork sees the conflict too.
It never discards its files for that history, and installs its map only once [its own has ended](intact-nodes-keep-an-abandoned-map.md).

The first attempt had stopped at an objection: a fork must still exit when the intact side is recovered, and no node can tell which side it is on. But the two runs differ in what the operator has said.

| The recovered history | The node | Reason |
| --- | --- | --- |
| Has no record with the node's join token; the id is in its skipped range | Keeps serving, and reports the conflict | The command never named it. A fork does not know the nodes that joined after its snapshot |
| Has revoked its record | Exits, and keeps its files | The operator has declared it lost, which is right for a fork and wrong for an intact node. The exit ends a fork's wrong answers, and can be undone |

The survivor's own log does not supply the former lineage: a recovery commits its tail, which a later leader may have overwritten, so ordinary lost nodes would look like a fork.

**Cost.** After a recovery of the intact side, a fork's nodes no longer rejoin by themselves; the operator moves their files aside, as for any fork. Nodes that joined the fork do not exit. The settings grow by up to four lineages, and each notice carries them.

**Still open.** Below feature version 7 the recovery's apply must equal that of 0.3.0, so it keeps no lineage.

**Tests.** `ForkRecoveryTest`, and the expected failure in `ForkRecoveryBeforeUpgradeTest`.
