# A node led no shard after a bulk load

**Found by** one of three runs of `create` on 8 equal nodes. After a load of 20M entries, one node led no shard for all 24 s, and the other loops were 94% busy. That run's events were not kept, so the cause below is the likeliest, and not proven for it.

**Cause.** The planner lowered a host's slowdown at once, to as little as 0.5, but raised it with a time constant of 10 s and a tolerance of 25%. In the first seconds of a load the nodes do different work for the same reported cost.
We logged the planner's model during two loads of 20M entries. In one, a host had 0.50 in the third second, 0.68 after 12 s and 0.79 at the end, while another had 1.16. In the other load the lowest was 0.87. Neither moved a leadership.

In the trace model such a host receives the leadership of a neighbour whose shard is hot. With two shards it is still not predicted to be overloaded, and the cooldown bars the return for 5 minutes.

**It is an old bug.** The test fails with the same figures without the [rule for transfers under read plans](leader-transfer-under-read-plans.md), which we had suspected. That rule only refuses transfers.

**Fix.** A slowdown falls below 1 with a time constant of 30 s. It still falls to 1 at once. The lowest and highest slowdown in the first 10 s of a load, in six alternating runs of 8 nodes that shared 8 busy cores:

| | Lowest | Highest |
| --- | --- | --- |
| Before | 0.99, 0.60, 0.63, 0.97, 0.58, 0.84 | 1.07 to 1.48 |
| After | 1.00 in each | 1.10 to 1.37 |

None of these runs moved a leadership. The high values remain; a node that seems slow can still lose its leadership.

**Cost.** A host that is really twice as fast is known to be so after about a minute of load, instead of at once. Until then it gets a typical share.

**Tests.** `PolicyTest.HostThatBrieflySeemedFastGetsNoSecondLeadership` had one transfer and a busiest node at 1.37 to 1.41 times the mean without the fix. `HostThatStaysFastKeepsMoreLoad` checks that the speed is still learned.

**Another possible cause.** A leader whose disk stalls hands its shard over, and placement returns it after 3 s, 24 s and then 30 s. A load of 200M entries had seven changes of leader that the planner had not ordered; we did not trace their cause. Six returned within 4 s, and the seventh was a shard's second loss.
After 8 s of rest, that rule explains at most 22 s of the 24. It is unchanged.
