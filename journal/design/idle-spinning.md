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

## The spinning thread delayed the log's syncs

"Any other thread preempts it" was wrong. `SCHED_IDLE` ranks a thread only within its scheduling group. With `kernel.sched_autogroup_enabled`, or a CPU cgroup, the group competes with the kernel's workers
at its full weight. A worker that has just run is not eligible to preempt it, and then waits for the next tick, which comes every 4 ms. Each log sync needs two such workers on a disk without FUA: one of nice 0 on the
core of the disk's interrupt, which starts the flush, and `kblockd` of nice -20. The symptom under `peak` was that 1.4 to 3.7% of the syncs took over 4 ms, with maxima of 8.7 and 12.5 ms on all nodes at once.

A standalone program pinned a spinning thread and a waking one of another session to one core. The latter slept for 20 to 220 µs and worked for 10 to 70 µs. Three runs of 2 s, about 10,000 wake-ups each, beside compilers of idle priority:

| Spinning thread | Wake-ups over 1 ms late, nice 0 | Maximum, ms | The same, nice -20 | Maximum, ms | Median delay, µs |
| --- | --- | --- | --- | --- | --- |
| None | 0.00 to 0.01% | 0.5 to 1.2 | 0.00% | 0.2 to 0.8 | 31 to 36 |
| Only spins | 0.97 to 1.08% | 6.6 to 6.7 | 0.00 to 0.02% | 0.4 to 5.1 | 17 to 23 |
| Also reads its CPU time every 20 µs, as before | 0.99 to 1.02% | 6.2 to 6.7 | 0.01% | 3.6 to 4.7 | 16 to 24 |
| **Also calls `sched_yield`** | 0.00 to 0.03% | 0.5 to 1.2 | 0.00% | 0.1 to 0.4 | 17 to 32 |
| Also has a slice of 100 µs | 0.00% | 0.1 to 0.2 | 0.00% | 0.1 to 0.6 | 17 to 31 |

The short slice without the yield was worse than nothing: in a series with a third of that work, 0.3% of the wake-ups were late instead of 0.06%. No test covers the yield, since its effect needs a quiet core.

## The spinning thread took 4% from a saturated loop

In a run at full size, a generator that was a second late still had only 94.5% of its core. It waited for the core for 4.5%, and its spinning thread ran for 5.2%.

The kernel gives starved normal threads 50 ms in each second, ahead of real-time ones. We had guarded against that by ending the spin in `EndWait`. But each iteration called `BeginWait`, even one that would not sleep. That woke the
spinning thread, which preempted the loop, so that it never reached `EndWait`, and spun for its full millisecond. Until the 50 ms were used up, the loop ran one iteration for each millisecond, just when it had a backlog.

`BeginWait` now precedes only a real wait, and the spinning ends 40 µs after that wait's timeout. One saturated generator, which switched the variant every 2 s:

| | CPU time | Waiting for the core | Lookups/s |
| --- | --- | --- | --- |
| Before | 96% | 4% | 57,800 |
| After | 99% | 1% | 59,700 |

A loop's iteration without a wait also saves the wake-up of that thread.
