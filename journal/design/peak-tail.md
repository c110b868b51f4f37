# The tail of `peak`

**The question for a borrowed machine of 32 cores.** At 750,000/s, what do the lookups that take over 2 ms wait for, and does removing each cause
bring every window within the SLO? The development machine is shared with compilers, so it cannot show a p99.

**Result.** The first half is answered, and the second is not. Four stalls and one mistake of the balancer were found and removed. No borrowed machine stayed quiet for a whole run, so **their effect on the p99 is not measured**,
and neither is any run at 200M entries with them.

## Method

A BPF program on the scheduler's tracepoints recorded each real-time thread that waited over 200 µs for its core, with the thread that had it; each that blocked for that long, with its waker; and each late timer.
A temporary patch logged long tasks and every fourth lookup over 2 ms, with its shard and generator. Slow lookups were grouped into episodes, and each episode was compared with the events of its milliseconds.

Of ten virtual machines, four ran `peak`; the others were returned for their steal time. Together they took 32 core-hours. All runs had 8 pinned real-time nodes of two threads, 15 generators, 25,000 clients and no profile-guided optimization.
The disk of 24 GB limited the size to 90M entries. No answer was wrong. The last runs on C and D failed 1.2M and 2.3M requests, with generators 10 s late.

| Machine (all Zen 4) | Build | Entries | Rate, seconds | Windows met | Steal in a window, s |
| --- | --- | --- | --- | --- | --- |
| A | 1ae1049a | 90M | 400k, 10; 600k, 60 | 1 of 1; 5 of 6 | 0.3 to 1.1 |
| A | The same | 90M | 750k, 180 | 8 of 18 | 0.2 to 6.6 |
| A | The same | 90M | 750k, 60 | 0 of 6 | 0.7 to 35 |
| B | With the new locks and the balancer's fix | 50M | 750k, 40; 600k, 50 | 0 of 9 | 7 to 36 |
| C | The same | 30M | 700k, 50; 700k, 80 | 0 of 13 | 2 to 106 |
| D | Also jemalloc's threads | 30M | 650k, 80 | 0 of 8 | 20 to 92 |

In the run of 180 s, **every window with at most 0.41 s of steal time met the SLO, and every window with 0.57 s or more missed it.** A window is void only above 1 s.
Our mistakes: the patch made the generators start 200 to 300 ms late, so the first windows of A to C say nothing. An unlisted run on A collapsed with fewer ephemeral ports than clients. On B, a process that touched all memory overlapped the load, and was killed.

## What the lookups waited for

From that run of 180 s.

| Cause | Evidence | Change |
| --- | --- | --- |
| The host | Timers of single cores were up to 28 ms late. All cores stopped together for 2.5 ms, always at the same offset in a period of 100 ms, which caused up to 30% of a quiet window's slow lookups. That suggests a CPU quota | None possible |
| One generator falls behind | Its clients' lookups to all shards were slow while no node had a queue; up to 1 s | None. It is 80% busy, so it needs four times as long as a stall to catch up |
| One node falls behind | Episodes of 30 to 100 ms on one shard, without a long task. The busiest loop had about 1.15 times the mean busy time | None; see below |
| The spinning thread ran ahead of a saturated loop | 2,650 waits of about 1 ms | [Its spin now ends with the wait](idle-spinning.md) |
| Locks of background threads | 780 waits of over 0.2 ms, at most 56 ms; 618 ms in the collapsed run | [Priority inheritance](../bugs/loop-waits-for-background-threads.md) |
| jemalloc's real-time threads | 1,012 waits of over 0.2 ms, at most 3 ms | The same entry |
| The log's io_uring worker, on the loop's core | 2,700 waits of over 0.2 ms, of which 68 took over 1 ms | None. It takes 3% of that core |

In [the run with 200M entries](where-the-time-goes.md), the nodes got 46,000 to 133,000 reads a second. [The balancer's leader transfers](../bugs/leader-transfer-under-read-plans.md) were one cause of that.

## Snapshots: a wrong guess

We expected the snapshot's thread or its page copies. On C, snapshots were forced all the time, and their steps ran or paused in random periods of 0.5 s. Cells are quartiles of 46 and 47 periods.

| Steps | Lookups over 2 ms, % | Mean loop busy, % | Mean time in a node, ms |
| --- | --- | --- | --- |
| Run | 1.4 / 3.4 / 16.6 | 60.6 / 63.5 / 65.3 | 0.66 / 0.72 / 1.13 |
| Paused | 0.8 / 4.2 / 9.9 | 59.9 / 62.0 / 65.7 | 0.64 / 0.72 / 0.92 |

So the writing has no effect above this noise, which would hide one of 1%. The tree stayed pinned in both variants, so the page copies were not compared. What a snapshot does cause is the lock waits and the purges above:
its buffers are freed at each step, and its old pages are freed under the heap's mutex. A longer pause between steps was therefore not built.

**Fewer snapshots are not possible within the manual's bound.** One is due at a log of 0.5 to 0.625 times the state, and overdue at 1.25 times that, which is the documented 0.8. Waiting until then would save a fifth.
The cluster wrote three in those 180 s, and about one a minute with 200M entries, one at a time, for 34 to 53 s each.

## Not kept: read plans for a node that is merely busy

A plan starts at 1.4 times the typical rate, or at a queue of 5 ms. A node at 1.25 times has neither, and less margin for a stall. A prototype started a plan after 0.3 s above 1.15 times, on a loop that was over half busy.
It alternated with the unchanged rule every 5 s:

| Machine | Busiest node's reads over the mean, without; with | Busiest loop, %, without; with |
| --- | --- | --- |
| C | 1.23; 1.23 | 89; 90 |
| D | 1.37; 1.26 | 84; 84 |

Both hosts were saturated by steal time, so this shows no gain and refutes none. By calculation the gain is at most 8% of the busiest loop, because each follower that serves reads adds a round to both nodes.

## What stands in the way

At 750,000/s the loops are 55 to 80% busy, depending on the host's other tenants, and the generators about 80%. A stall of 2.5 ms then delays 2,000 to 3,500 lookups, and a window allows 70,000.
So the SLO needs either under 0.4 s of steal time in each window, or less CPU time for each operation on both sides.
