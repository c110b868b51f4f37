# Send intervals outlasted an overload

**Found by** a developer, a model, whose change of a message's size failed `LookupsRecoverFromAnOverload`. It failed for 1 to 3 seeds in 48: two seconds after
the overload, the p99 was still 3 to 30 times the normal one.

**Cause.** The queues emptied after about 1 s, and the interval of 750 ms then shrank at three quarters of the speed of time. So the waits that were stated during that second all
ended in its last 250 ms. With the backlog's retries, that burst saturated the nodes, and built a second queue, which raised the interval again.

**Fix.** An interval that has reached 400 ms is not stated once the queue has been short for 50 ms, and then shrinks at twice the speed of time. What remains of it applies if the queue returns.

| Variant | Result |
| --- | --- |
| Suspend any interval | No failure in 96 seeds. But in a steady overload of 300 clients, the slowest write took 339 to 644 ms instead of 250 to 444, which breaks P4 |
| Suspend only while it is above 400 ms | One seed in 48 failed: the backlog's queue brought back 300 ms, which was then not suspended |
| Suspend until it is zero, and shrink faster (kept) | No failure in 128 seeds. The worst p99 was 1.33 times the normal one |

**Test.** `MostLookupsHaveNoSendIntervalSoonAfterAnOverload`.

**Cost.** Goodput in that overload fell from about 49,300 to 48,500 lookups/s. With the fixes of the [backlogs](calls-wait-for-backlog.md), `ridgeway-simulate-burst --surge 2` on 12 nodes
needs 1.36 attempts for each request instead of 1.31. The checkpoint and hot-read bursts did not get worse.
