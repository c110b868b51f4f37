# A change of leader restarted a rebuild from zero

Found by a model as tester, on 16 servers that lost a failure domain under load, and by a model's review.

**Symptom.** Three runs restarted 17 transfers, after up to 85 s of progress. The balancer caused 10, and the controller's return of a leadership 3. One shard restarted six times and took 284 s, against a median of 102.
On four nodes, a rebuild took 59 s over a link that carries its snapshot in 30.

**Cause.** A transfer ended with its term, and any header replaced the reception. Neither the balancer nor the controller looked for a transfer. It was a loop: the transfer loads the leader, and that load moves the leadership.

**Fix.** A transfer outlives its term, a leader refuses requested handovers while it sends, and the balancer plans none for a shard with a learner. See [the design](../design/transfer-outlives-term.md).

**Tests.** `TransferHandoverTest`, `RebuildLeaderChangeTest`, `SaturatedHostKeepsItsLeadershipWhileTheShardHasALearner`.
