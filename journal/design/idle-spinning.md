# A loaded, pinned core does not halt

**Problem.** A batching loop sleeps up to 10,000 times a second. Each sleep halts its virtual CPU, and the hypervisor resumes it late: in earlier traces, nodes had about 1,800 sleeps
of over 0.5 ms in 20 s, and 95 to 295 with a spinning process on each core.

| Option | Result |
| --- | --- |
| Polling in the real-time loop | It starves the kernel's workers and the snapshots: lookup p99 51 ms against 2.2 |
| The guest's halt polling | A setting of the host, which is off on the machines that we use, and needs root |
| **A `SCHED_IDLE` thread on the same core** | Any other thread preempts it, and the kernel treats its core as idle when it places a waking thread |

`HaltInhibitor` exists only for a pinned loop. It spins only while that loop batches and waits, for at most 1 ms after the wait began, and otherwise blocks on a futex without a timeout. So an idle node
takes no more CPU than before. The limit to the loop's waits matters: the kernel lets a starved thread preempt real-time ones for up to 50 ms.

Its CPU time is no load. A prototype reported it, and the balancer then saw every node at over 110%. The node subtracts it, and the benchmark reports it apart as `spin_cores`.

[The main job](main-job.md#each-change-by-itself) has its gain.
