# A fork whose controller was recovered revokes intact nodes

Found by a model as tester. Open.

**Symptom.** The operator ran `recover-shard 0` through a fork while the intact nodes were paused, which the manual forbids. Although they knew of the conflict, one exited as revoked and renamed its files. The manual said that no such revocation is accepted.

**Cause.** Lineages of different incarnations never conflict. The first message of the recovered fork thus ends the conflict that made the node ignore revocations.

**Why it is open.** We considered keeping a conflict when the peer only has a later incarnation, and did not build it. A node cannot tell which side it is on, so a fork would then also survive its revocation by the intact side, which the documented recovery relies on.
We corrected the manual.

**Test.** The expected failure `KnownIssueRecoveryOfTheControllerOnTheForkRevokesNoIntactNode`.
