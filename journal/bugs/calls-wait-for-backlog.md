# Calls waited for a backlog, or expired unsent

**Found by** the storms tester and the overload tester, both models. On an idle cluster, an outage of 8 s failed 20 creates that were never sent, and creates that
started after an outage took 3 s. From 2 to 6 s after an overload of writes, new writes had a p99 of 8 s.

| Cause | Fix |
| --- | --- |
| A new write shared a route confirmation that was held with the backlog | Only writes that start within 50 ms share one |
| New writes stayed unsent while the oldest write in doubt had two timeouts, although that write was held or overdue | Timeouts do not count if an outage or an overload explains them, or if the shard has replied since |
| Each queue's closed window needed a forced retry, and a client has only two a second | An answer to an overdue call, without a send interval, pays for the next queue's attempt |
| The hold was computed from the first overdue call, which need not be the oldest, and without the attempts in flight | It uses the oldest of all |
| Overdue writes filled the socket of new writes with a queue of 200 ms. Their frames are large, so no send interval limited them | They have their own socket, with the share of overdue work |

The last two showed only in the simulator: the hold in 3 seeds of 24, and the socket with a backlog of 100,000 writes.

**Failed attempt.** Charging the retry budget when an overdue write follows a hint back to its leader made more writes expire (27,000 against 25,500).

**Tests.** `BacklogRecoveryTest`. On real nodes, the p99 after the overload is 36 ms, and the outage fails nothing.

**Cost.** One more socket for each replica, so 84 replicas of a node have their own instead of 126. New writes now take their share first: of a simulated backlog
that exceeds what the shard can apply in time, 25,500 writes expire instead of 22,000.
