# The balancer gave a busy node a second shard

**Found by** reading the logs of [`peak` with 200M entries](../design/where-the-time-goes.md), which had nine leader changes without a fault.

**Symptom.** On eight nodes with a shard each, the balancer moved a leadership to a node that was about as busy. That node was then overloaded, and passed a leadership on. There were 12 transfers in five minutes.

**Cause.** The planner divided a shard's load among its replicas as they served it. Under a read plan the followers have a large part, so a transfer seemed to exchange two similar shares.
But a plan exists only while its leader is overloaded, and ends with the leadership.

**Fix.** A transfer is refused if the new leader, with the whole load of all shards that it leads, would be above both the limit and the old leader. A slow or saturated host still loses its leadership.
Overloaded runs of 130 s afterwards made no transfer.

**Test.** `PolicyTest.ReadPlanDoesNotJustifyASecondLeadershipOnABusyNode` made three transfers without the fix.
