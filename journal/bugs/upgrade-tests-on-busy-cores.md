# The upgrade tests timed out on busy cores

**Problem.** The rolling test and the test under faults failed on oversubscribed cores, and passed alone. Two copies of each on the same four cores failed 4 of 4 times,
all with `status --wait` timing out after 120 s: "replicas or leaders are not yet on their final nodes". The clusters were serving, and no replica lagged.

**Cause.** `settled` requires that each shard has its preferred leader. A node of 0.2.0 declines leaderships while its loop is runnable half of the time and gets under a
quarter of that, and it does not report so. Its logs had `leader_starved` 61 times in one run. In another, the two upgraded nodes led all six shards.
The controller retries with a backoff of up to 60 s, and all six shards must have their preferred leaders at one moment.

**Wrong guess.** We suspected the recent protocol changes, such as the bundles of peer datagrams and the history prefix. But one of the four runs failed before its first restart,
when all six nodes still ran 0.2.0. For the same reason no change of the current nodes can fix it: an old node both declines and computes `settled`.

| Option | Result |
| --- | --- |
| A longer timeout, or less load | The node declines for as long as the shortage lasts. Less load weakens the tests |
| Let `status --wait` ignore the leaders while an old node runs | Changes what operators and scripts wait for, on healthy hosts too |
| Never wait for the leaders in these tests | On idle cores, restarted nodes would rarely lead before the next step |
| **Wait 10 s for `settled`, and then for full replication** | Only while the load runs and a node runs 0.2.0. The current release excuses its own declining nodes after the same time |

Full replication means that all six nodes are up with their new process ids, and that every group has a leader, one voter in each failure domain, no learner and no lagging replica.
That is what makes the restart of the next domain safe. No limit on requests changed. Tests without load, and clusters without an old node, still require `settled`.
A new test without load requires that leaderships return from old nodes to new ones and the reverse, which the two tests no longer prove.

**Still open.** The known issue stays: an operator's `status --wait` can time out in the same way. With only current nodes, three tests on four cores settled within about 55 s, against the limit of 120 s.
