# A real-time loop slept while a snapshot waited for the disk

Found by a model that read the code for the reason why all loops of a load were 75% busy.

**Cause.** `SnapshotSleepPolicy` makes a saturated loop sleep for 1.2 ms in each 4 while a step of a snapshot has taken over 20 ms. It assumes that the step lacks a core. In a load a step writes 4 MiB, which took about 28 ms on the busy disk,
and a node of two threads had an idle core. Every client writes to every shard, so one slow node slows all.

**Fix.** Only a node of one thread has the policy.

**No test shows it,** because it needs real-time priority, a saturated loop and a slow disk together. Its share of the idle time was not measured by itself; see [the load's design entry](../design/load-on-two-threads.md).
