# A revocation just after a crash stopped the cluster

**Found by** the membership tester, a model.

**Symptoms.** Node 2 of 3 was killed, and node 3 was revoked 0.3 s later. The revocation was not refused, and no shard had a majority.

**Cause.** The check counted the nodes that the map records as up, which lags by 4.5 report intervals.

**Fix.** The controller defers the revocation of a node's credentials until each node has reported after the request, or is recorded as down.

**Test.** `RevocationTest.IsRefusedRightAfterAnotherVoterHasCrashed`.

**Cost.** Such a revocation takes one or two report intervals longer, and up to six after a crash.
