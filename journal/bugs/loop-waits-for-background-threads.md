# Event loops waited for threads of a lower priority, and for jemalloc's

**Found by** [a trace of the scheduler](../design/peak-tail.md) under `peak`.

**Symptom.** A real-time loop blocked on a futex for up to 56 ms, until the thread for snapshots or for arenas woke it. It also waited up to 4 ms for its core, behind a thread of jemalloc.

| Cause | Fix |
| --- | --- |
| The page heaps, the arena pool and the queues of background jobs have mutexes. A thread of nice 10 that is preempted with one runs again only when its core is idle | `PriorityMutex` inherits the waiter's priority |
| `pthread_cond_broadcast` of glibc 2.36 waits until earlier woken threads have run | `NonblockingCondition`, a bare futex |
| The loop shared one of four allocator arenas with those threads. This one is inferred: some blocked tasks take no mutex of ours | The loop has its own arena |
| jemalloc starts its threads before `main`, so they keep the process's real-time policy | A real-time node restarts them from its arena thread |

Three real-time nodes on a core each, 500,000 entries, `create` at 24,000/s, alternating, beside compilers:

| Measure | Before | After |
| --- | --- | --- |
| Longest wait for a lock, ms | 6.4, 4.1, 3.8 | 0.2, 0.2, 1.0 |
| Waits of over 0.2 ms behind jemalloc in 15 s | 38, 47, 37 | 0, 0, 0 |
| Time blocked for over 0.2 ms in those runs, ms | 0.5, 0.2, 4.2 | 0, 0, 10.4 |

The first row compares with 1ae1049a, and has the first three fixes together. The other two have the last fix alone. Its worse run may be its cost: a purging thread can now be preempted with a lock of jemalloc.

**Not for the default policy.** The kernel hands an inheriting mutex directly to a waiter, and boosts no thread for one of normal priority. In one pair of runs the longest wait was 1.8 ms with it and 0.9 without.
So only real-time processes use it, and the others can still wait for a preempted holder.

**Tests.** `PriorityMutexTest.HolderInheritsThePriorityOfARealTimeWaiter` and `test_allocator_threads_of_a_real_time_node_leave_its_policy`. None covers the arena, or that a notification does not block.
