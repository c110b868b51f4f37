# A node with a stale map adopted the map of a fork

Found by a model as tester. A model that reviewed the [adoption of another map](../design/adoption-of-another-map.md) as a whole found the other three faults.

**Symptom.** A node was down while all voters of the controller were replaced. It returned beside a fork of the former voters, one of which had an empty disk, and could not reach the intact nodes. It adopted the fork's map, and kept it when the partition ended.

**Cause.** It judged by the controller's replicas in its own map. That was true evidence about a membership which had ended long before.

**Fix.** `AdoptionSurvey` asks every member of the local map before an adoption. A later map is fetched, and silence means waiting. Only the operator's removal of a member in the other history excuses its silence.

| Also found | Cause | Fix |
| --- | --- | --- |
| A stale node adopted the map of a recovered fork | The same | The same |
| With five voters, the nodes outside the controller lost a credential's revocation while the witness still ran, after another voter's disk was replaced | [The earlier fix](witness-adopts-the-map-of-a-fork.md) protected only the witness | Without a recovery, the survey waits while a member may be a witness of the controller |
| A member of the history that remained discarded its files | The abandoned history had revoked it. A node that adopted the other map kept that revocation in memory, and its notice then had an agreeing lineage | An adoption clears the revocations, and takes those of the new map |

The first version of the second fix used the answer's `has_log_conflict`, and failed in 2 of 20 seeds: a restarted witness answers before it knows of its divergence. The answer now says whether its replica of the controller lacks a leader.
The second version also waited for the witness of only a shard. That made [an older fault](second-witness-blocks-repairs.md) worse.

**What remains.** If the controller has moved to nodes that the stale map lacks, and each member of that map is in the fork, no answer can show it (`KnownIssueStaleNodeThatKnowsOnlyTheForkDoesNotFollowIt`). Nor can one if [a minority](dead-node-of-a-lost-history-blocks-the-adoption.md) is silent.

**Cost.** An adoption takes 3 s longer, and waits for a dead member until the operator removes or replaces it.

**Tests.** `StaleNodeDoesNotFollowAForkWithAnEmptyNode`, `StaleNodeDoesNotFollowARecoveredFork`, `FiveVoterWitnessTest` and `RevocationOfTheLostHistoryEndsWithItsMap`.
