# Running nodes followed a fork that had named their controller as lost

Found by a model, as the remainder of [an earlier fix](intact-nodes-keep-an-abandoned-map.md).

**Symptom.** `recover-shard 0` ran through a fork while the intact controller's voters did not answer it. The other intact nodes adopted the recovered map, and stopping the fork did not bring them back.

**Cause.** A recovery that names a quorum of the node's controller as lost was enough evidence. A recovery from a witness looks the same in both maps.

**Fix.** The two differ in what the node has seen. The procedure for a witness stops the nodes that have the other map, and starts them after the recovery, so they never reach their former controller.
A node that has reached its controller since its start therefore takes no recovery as evidence. One that has just started gets 3 s for that.

| Option | Verdict |
| --- | --- |
| Ask the voters whether they run | They exit at their first contact with the recovered history, so they are silent in both cases |
| The voters stay if they have a quorum | A fork would then keep serving after a recovery of the intact side has named it as lost |
| Require empty nodes at the voters' addresses after a recovery too | It would remove the remaining case, but the documented procedure would no longer end if those hosts are gone |

**Still open.** A node that starts while the recovered fork runs and the intact voters are down gets exactly the messages of the procedure for a witness.

Nodes that have joined a fork also keep running after a recovery of the intact side. The recovered map has no record of them, and neither has that of a recovered fork of the newer intact nodes. One rule decides both, and
we chose the one under which an intact quorum keeps serving.
A node could instead exit if the recovered history lacks it and has revoked a quorum of its controller. We rejected that by reasoning: after a recovery from a witness, such nodes can hold the majority of an intact shard, and must be emptied one at a time.

**Cost.** A node that was not stopped for a recovery from a witness needs a restart.

**Tests.** `NoRunningNodeFollowsAForkThatNamesTheIntactControllerAsLost`. The expected failures are `KnownIssueNoRestartedNodeFollowsAForkThatNamesItsControllerAsLost` and `KnownIssueNodeThatJoinedAForkExitsAfterARecovery`.
