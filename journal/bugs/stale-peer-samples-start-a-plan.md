# Stale samples of the peers started a read plan

Found by CI: `QueuesOnAllNodesStartNoPlan` failed after unrelated changes had shifted its seed. It had [failed with other seeds before](../design/hot-read-start.md).

**Symptom.** When all load started at once, one ordinary shard got a plan, in 1 of 16 seeds.

**Cause.** A node stopped querying its peers once half of them had denied a shared rise. Their rates were still rising, but the node compared its own with those samples for another 100 ms, until its excess sufficed for a plan.

**Fix.** The queries continue until the plan starts or the excess ends. 0 of 24 seeds have a plan. So few seeds do not show that the rate has fallen; the trace of seed 2 shows the cause.

**Cost.** Four more queries in each 10 ms, while a node is above the hot rate and has no plan.

**Test.** `QueuesOnAllNodesStartNoPlan`.
