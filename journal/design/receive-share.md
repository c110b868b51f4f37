# The share of receiving, and overloads of half as much again

## Receiving

**Problem.** A job that receives reads had an eighth of the share of one that applies the log. That keeps an overloaded shard from accepting more than it answers, but it also made reads wait in the kernel
during a burst of writes. A cost factor of 4 [helped `peak`](main-job.md#each-change-by-itself), and failed scenarios of the simulator.

**Why they failed.** Both that failed again are about read plans: `QueueOfOneShardNearCapacityIsSpreadAtOnce` (p99 115 ms against 20) and `PlanIsStableWhileTheLoadLastsAndEndsAfterIt`. A plan starts from the backlog of the shard's
socket, and is sized by it. With a larger share, a part of that backlog stands behind the socket. This is from reading, and agrees with the result below.

**Choice.** The factor is 2, and 8 while a job of the same shard has reads to answer. So an overloaded shard behaves as before, and all scenarios pass.

A simulated checkpoint that saturates its shard, on four nodes of two threads; p99 in ms, three seeds:

| Factor for reads; for writes | Lookups | Other writes | Scenarios |
| --- | --- | --- | --- |
| 8; 8 | 4.5, 42, 58 | 4.9, 15, 20 | |
| 4 or 8; 8 | 3.3, 16, 19 | 5.6, 26, 108 | Not run |
| **2 or 8; 8** | 3.1, 17, 18 | 5.9, 36, 40 | Pass |
| 2 or 8; 4 or 8 | 2.6, 15, 27 | 5.2, 21, 64 | Not run |
| 2 or 8; 2 or 8 | 3.4, 32, 44 | 5.5, 14, 15 | A checkpoint raises the lookup p99 2.9 times |

So in a saturated node the gain is paid by writes, whose SLO allows five times as much. One real node on one core, with a checkpoint of 30,000/s beside 40,000/s, had a background lookup p99 of 21, 9.3 and 7.1 ms, against 43, 15 and 7.6
in the run before each. Its write p99 was no worse. The host was busy, and the generators were late by half of those figures.

## Offered 1.5 times the capacity for 10 s

The capacity is the rate of `peak`'s mix that saturates the nodes while each call has a frame of its own.

| Nodes | Clients for each 1,000/s of a node's capacity | Served, of the capacity | Failed |
| --- | --- | --- | --- |
| Three real ones of one thread, on one core | 200 | 155% | 0 |
| Three real ones of two threads, on one core | 225 | 150% | 0.5% |
| Simulated, one thread | 250 | 148% | 0 |
| Simulated, two threads, at 1.35 times | 120 | 136% | 0 |
| Simulated, two threads | 735 | 133% | 0.2% |
| Simulated, one thread | 1,560 | 96% | 7% |

The throughput holds, because send intervals make calls share frames. The failures begin where the longest interval, 750 ms, admits more frames than a node reads. The calls of the overload's first seconds then become overdue, get few
attempts, and lose those in the full socket. `KnownIssueOldestCallsTimeOut` shows it. Attempts on the node, with 750 clients for each 1,000/s; failed lookups of 188,000:

| Variant | Failed | Why not |
| --- | --- | --- |
| Unchanged | 675 | |
| The factor 2 for receiving, without regard to overdue reads | 977 | Those reads were accepted and then shed. They now count as unanswered |
| That, with the factor 8, 4 or 1 for overdue work in place of 32 | 288; 258; 225 | With 8, new listings wait 3.8 s for the backlog of an overload. Even 16 fails that scenario |
| A socket for overdue reads, with the factor 32, 16 or 8 | 1,437; 321; 322 | No gain |

None reaches zero, since the client decides which of its calls it sends.

**The client sent its newest overdue lookup first.** A call that had been sent went to the front of the overdue queue, and in an overload each has been sent. Now one that is newer than the whole queue goes to its end.
Failed lookups and answers a second, on four seeds, with 3,600/s as the capacity:

| Variant | 700 clients | 1,200 clients |
| --- | --- | --- |
| Before | 184 to 389; 4,384 to 4,745 | 3,115 to 4,431; 3,479 to 3,732 |
| **The oldest first** | 64 to 206; 4,453 to 4,682 | 1,235 to 2,258; 3,455 to 3,862 |
| That, and the node answers small frames of overdue lookups like new ones | 47 to 342; 4,096 to 4,539 | 1,851 to 3,029; 2,659 to 3,065 |

The three real nodes of two threads then failed no request in two runs at 65,000/s, against 3,026 and 6,000 before. Other changes of the client came between those builds too.

The last row looked best on one larger run, with 31 failures against 301, and was nearly kept. The same order for writes changed nothing in `KnownIssueSuddenOverloadFailsWritesUntilTheBalancerActs`.
