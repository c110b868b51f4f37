# A failed shard blocked a path that it had just given up

**Found by** the history tester, a model.

**Symptoms.** `/staging` was renamed, and the shard of its entries lost its majority before it had reported that. No client could create `/staging`
again, although the healthy shard of `/` owned the path.

**Cause.** Only a route's own shard withdrew it from the cluster map.

**Fix.** Once a shard has had no leader for 8 report intervals, the controller asks the owner of each of its directories' entries, and removes the
routes whose directory is gone from its path. A report from the transaction's coordinator would be faster, but is lost while the controller is down.

**Test.** `StaleRouteTest`.

**Cost.** One log entry on the parent's shard for each route of a failed shard, at 32 in a report interval. The path is still blocked until then,
and while the controller has no leader.

**Expected failure.** `LeaderlessControllerTest.KnownIssueFailedShardBlocksTheFormerPathOfItsDirectory`. Dropping the calls to the controller does not
show it: the test must stop the controller's majority.

**An attempt without the controller** is in `route-verifier.patch`, and is not applied. A node probes the shard of a slow call, and after 500 ms of silence
asks the parent's shard and drops an obsolete route. The scenario and cluster simulations pass, but no random seeds or real clusters ran. A write that
was already sent to the failed shard still times out.
