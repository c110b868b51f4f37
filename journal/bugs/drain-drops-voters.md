# A drain deleted replicas that nothing had replaced

**Found by** the membership tester, a model. The destinations of a drain failed and were removed, and the shards shrank to one replica.

**Cause.** Placement dropped a removed node from the target voters when no node could replace it. The leader then removed the draining voter, which was outside the target.

**Fix.** A present voter that is outside the target takes the removed node's place, so the drain waits.

**Test.** `PlacementTest.DrainingVotersStayIfTheirReplacementsAreRemoved`. **Cost.** None.
