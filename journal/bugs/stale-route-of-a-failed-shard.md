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

**A rejected attempt without the controller.** A node probed the shard of a slow call, and after 500 ms of silence asked the parent's shard, dropped an obsolete route
from its own table, and told all nodes to check too. It passed the scenario and cluster simulations. A review of the code, by a model, rejected it:

- It checked one path of a shard at a time, and none for 5 s after a valid one. Most slow calls to a failed shard are for its valid routes, so under load the
  obsolete one is seldom checked. The test's shard had one route.
- The first write still timed out.
- An overloaded shard can miss the probe too. Each node then adds log entries to the parent's healthy shard, against P5.
- The node's route table no longer followed from its map, so a restart brought the route back.

That is too little for 110 lines, in a case that needs the controller and a second group to lose their majorities together.
