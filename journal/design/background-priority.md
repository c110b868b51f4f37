# The priority of background work

## Problem

Snapshots, log reads for a lagging follower and rebuilds all ran on one thread at nice +10. On a saturated host that thread ran for
0.3 s and waited 6.7 s during one rebuild, while the shard had two copies.

## Measurement

A small program on one core: a thread like the event loop, with a burst every 200 µs, and a `SCHED_BATCH` thread that always has
work. Each cell is the background thread's share, and the loop's p99 delay in ms. One run of 3 s each.

| Background thread | Loop needs 50% | 75% | 100% |
| --- | --- | --- | --- |
| Nice +10 | 36%, 0.17 | 16%, 0.69 | 10%, 0.70 |
| Nice +10, slices of 200 µs | 36%, 0.25 | 16%, 0.28 | 10%, 0.40 |
| Nice +5, slices of 200 µs | 36%, 0.32 | 24%, 21 | 24%, 0.42 |
| Nice +3, slices of 200 µs | 37%, 0.33 | 33%, 353 | 33%, 0.42 |
| Nice 0 | 48%, 0.79 | 46%, 884 | 47%, 1.00 |

In the last column the loop is closed, so its delay is that of one burst. At 75% the loop falls behind as soon as the other thread's
share reaches the remainder. No single priority both guarantees more and leaves a busy node alone.

## Decision

Periodic snapshots stay at +10. Work that a replica waits for (`BackgroundLane::kRecovery`) gets +5, a quarter of a saturated core,
and all background threads get short slices. An unprivileged thread cannot lower its nice value again, so the bulk lane has a second
thread, which takes over the queue while it holds recovery work. The queue stays one, because log reads must precede the recycling
of their segments, and a received snapshot must follow the cancelled write of the same file. That also lends the priority to the
jobs in front.

The price: during a rebuild, a sender or receiver whose loop needs more than 75% of its only core falls behind.

## Not confirmed on a cluster

An attempt with 3 nodes on one core each and 3M entries did not reproduce the starvation: every rebuild took 0.8 to 2.0 s, at any
nice value, with or without busy loops beside the nodes. The busy loops were in another scheduling autogroup, where nice values
do not compete, and the load may have started late. So the gain of 2.4 times is that of the table above.
