# A hot dataset leaves a node far above the mean load

**Found by** a reviewer of loosened tests, a model. The limit of a test with 1,000 nodes had been raised from 1.25 to 1.7 times the mean when [the planner](../design/planner.md) was replaced.

**Cause.** The planner discounts the relief of a node with spare capacity, and a split must repay its routes. The busiest node keeps one partition that is not worth splitting.

**Failed attempts.** On 200 nodes, three seeds ended at 1.54 to 1.64 times the mean.

| Change | Result |
| --- | --- |
| No discount while a node sheds load (1,000 nodes) | 1.68, as before |
| None after 10 s on a node that has ever shed load | 1.48 to 1.56 |
| None after 20 s | 1.40 to 1.43 |
| None at all, which made 2,549 useless moves in `peak` | 1.39 to 1.50 |

None reaches 1.25, so none was kept.

**Test.** `KnownBalancerIssueTest.HotDatasetLeavesANodeFarAboveTheMeanLoad` has the former limit, and is expected to fail.
