# An overloaded shard raised the lookup p99 of another (open)

**Found by** the [independent check](independent-check.md#an-attempt-to-run-it-in-ci), in one of two runs of 7b1cf93 on a busy host.

**Symptom.** The p99 rose from 0.6 to 1.6 ms in all three windows, which misses P5. The control's rose from 78 to 107 µs.

**Cause.** Not traced. The control runs on the client's core, so it misses a host that delays only the nodes.

**Failed attempt.** A second control ran on the cores of the observed leader and a follower. In one window on a loaded host, the lookups had a p99 of
4,159 µs, the first control 74 µs, and the second 3,817 µs. But a leader that the fault keeps busy delays that control too, so it
[excused real misses](review-of-loosened-tests.md#changes-since-7b1cf93).

**The simulator** did not show it while its nodes batched at random times. With the production pacer it shows a miss of its own, which needs many clients and so is not the one above. The lookup p99 of the other shards, in ms:

| Load of the other shards | Quiet | Overload, one; two threads | Checkpoint | Job start |
| --- | --- | --- | --- | --- |
| 100,000/s, at which their nodes batch | 0.82 | 0.96; 1.13 | 0.89; 0.82 | 0.96; 0.82 |
| 10,000/s | 0.39 | 0.86; 0.85 | 0.43; 0.40 | 0.81; 0.80 |
| 10,000/s, with a round trip of 60 µs | 0.16 | Not run; 0.65 | | |

The burst makes a quiet node batch, and all its reads then wait for the next poll and the next round. A light shard could start its round at once, but each extra round costs two nodes two packets, and one of them is overloaded.
The wait for the poll would remain. That was not built.

**Tests.** `BurstIsolationTest` has the first row, and four of its nine cases fail if the scheduler runs the job that became ready last. `QuietClusterIsolationTest` has the last row as an expected failure, and bounds the rise by 1 ms.
The measurement of `tests/independent/run` depends on the host, so CI still only prints it.
