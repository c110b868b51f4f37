# Nodes with two threads reported half of their load

Found by a model's review.

**Symptom.** A node whose event loop was 72% busy reported a CPU utilization of 0.42. By reading, the hints for hot directories then took a saturated loop for half idle, and the health monitor took a loop that was late from its own work for a starved one.

**Cause.** The daemon divided the CPU time of the process by `thread_count`. Only the loop applies writes, so the two threads are rarely equally busy.

**Fix.** `BusiestThreadClock` adds, for each sample, the larger of the loop's CPU time and that of the other threads. `status`, the balancer and the health monitor all read that one figure.

**Tests.** `BusiestThreadClockTest`.
