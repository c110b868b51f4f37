# One planner

## Problem

The [rules](balancer.md) for load, memory and shard size each had their own thresholds, and guards against each other. The load rule used fixed costs, so it
needed `balancer_cost_factor` by hand, and took all hosts to be equal. In 120 s of `peak` on 150 servers it made 225 moves, and the size rule 23 more. Half
of the 225 came from nodes under 1.4 times the mean, where read plans do not even start.

## CPU time is not proportional to load

In that run the median event loop ran for 47% of the time and waited for a core for 18%, at 0.22 cores of fixed costs. Within one node, the time of its tasks grew with
the 0.42nd power of its load (0.16 to 0.63 for four nodes in five). So measured time over load makes a busy host look fast, and an idle one slow.

The planner therefore keeps the fixed costs as the unit of load, scales them by the cluster's load-weighted utilization, and keeps a slowdown for each host.
I replayed the first two estimators on the recorded samples of those servers:

| Estimator of the slowdown | Result |
| --- | --- |
| Keep it while any exponent from 0.3 to 1 explains the utilization | A burst raised one host to 2.7, where it stayed above 2 to the end. By calculation, a host of half the speed gets only 1.2 |
| Work = u / (1.25 - u), a tolerance of 15%, a slow rise and an immediate fall | The highest was back at 1.5 within 15 s. In the trace model, noise made equal hosts differ by 10%, which caused late moves |
| The same with 1.3 and 25%, and twice the tolerance for "fast" (chosen) | Equal hosts mostly stay at 1. A host of half the speed is underestimated, at about 1.5 |

Two more faults showed later. A new leader took its first report for 3 s of evidence. And the mean of the waiting times included the saturated host
itself, which hid it among four nodes; it is now the median. And the immediate fall [made equal hosts seem fast](../bugs/host-taken-for-fast.md).

**A saturated leader hides its load.** On 10 real nodes at 250,000/s, one shared its core with three busy loops. It dropped datagrams, so at 0.24 times the
speed it was still predicted to be near the limit. It kept its leadership for 24 s, and 12,660 requests failed. Such a leader is now taken to be offered at
least a typical load. It then lost the leadership after 9 s, no request failed, and the p99 of writes fell from 1,577 ms to 16 ms. Each was one run.

## The cost function

A quadratic cost above a limit, times the age of the overload, against the cost of the move. That alone was not enough:

| Problem | Change | Effect by itself |
| --- | --- | --- |
| With a horizon of at most 20 s, partitions of 250,000 entries never repaid a move | The limit grows with the size cap | A hot shard of 4: from 2.3 to 1.55 times the mean, together with a fix of the trace model |
| A node stopped exactly where noise started it again | The gain counts six times for 15 s after a move | Last move off a slow host: from 282 s to 34 s. But moves in `peak` rose from 35 to 65 |
| 1,000 nodes at a third of their capacity made 2,549 moves, for no gain | The gain is weighed by the cube of the utilization | 312 moves; 150 unequal hosts: from 62 to 34 |
| On 142 real servers, the version without that weight made 158 moves for load in 120 s. No event loop was above 83% for 6 s | The weight is the slope of u / (1 - u) instead | 150 unequal hosts: from 34 to 9 |
| About 20 of those moved the fragments of a checkpoint, since writes had the full horizon at once | Pieces of a split by load count as transient | Not measured by itself |

My wrong guess was that the cost function would need no hysteresis. It has two devices: the one above, and half the horizon for an overload that has outlasted it.
The doubling cooldown, five watermarks and the guards between rules are gone. The size cap stays a constraint, and merges have their own search, with the same route cost.
Placement still evens out preferred leaders by count, and moves replicas off a node at 75% of its memory, since that must work with the balancer off.

## Old against new

Moves / returns within 5 minutes / mean ratio of the busiest node to the mean, relative to each host's capacity. Loads are fixed costs for each node: 0.22 is
the run above, and 0.4 is 85% utilization. The trace model's relays are idealized: they start at once, and leave a leader 1.3 times the normal load.
On 150 nodes that gives the old rules half of their real moves.

| Trace | Load | Old rules | Planner |
| --- | --- | --- | --- |
| Recorded `oscillate`, without relays | 0.22 | 16 / 2 / 1.45 | 9 / 0 / 1.48 |
| | 0.4 | 15 / 0 / 1.35 | 18 / 0 / 1.32 |
| Recorded `oscillate`, with relays | 0.22 | 10 / 0 / 1.20 | 0 / 0 / 1.23 |
| | 0.4 | 24 / 1 / 1.22 | 10 / 0 / 1.23 |
| Recorded `peak`, without relays | 0.22 | 11 / 0 / 1.26 | 5 / 0 / 1.39 |
| | 0.4 | 13 / 0 / 1.24 | 12 / 0 / 1.25 |
| Recorded `peak`, with relays | 0.22 | 7 / 0 / 1.22 | 0 / 0 / 1.23 |
| | 0.4 | 7 / 0 / 1.19 | 21 / 0 / 1.18 |
| One of 16 hosts has half the speed | 0.22 | 0 / 0 / 1.94 | 4 / 0 / 1.54 |
| | 0.4 | 0 / 0 / 1.94 | 8 / 0 / 1.33 |
| One of 16 nodes has a fifth of a core | 0.22 | 0 / 0 / 4.10 | 11 and a leader / 0 / 1.37 |
| Generated `peak` for 120 s with relays, 150 equal hosts | 0.22 | 101 / 2 / 1.27 | 0 / 0 / 1.23 |
| The same, with speeds that differ by up to 2 times | 0.22 | 101 / 2 / 1.59 | 9 / 0 / 1.55 |
| The same, 1,000 equal hosts at 3.2M/s | 0.035 | 64 / 0 / 2.84 | 256 / 0 / 2.84 |
| The same at 6.4M/s | 0.07 | 2,230 / 1 / 1.63 | 30 / 0 / 1.60 |

The new planner is kept. It relieves slow and saturated hosts, returns nothing, and mostly moves far less where relays run. It is worse in three ways. Nodes with spare capacity
stay less even. A nearly saturated small cluster makes more moves under `peak`. And on 1,000 nearly idle nodes, the leaders of hot shards shed partitions in vain. A steady skew of 15 times on 1,000 nodes ended at 1.68 after 45 s, where
its test had required 1.25.

**1,000 nodes miss the goal of 1.5.** The hottest directories cannot be split, so relays set the ratio. At 3.2M/s a node is so idle that they start only at three times
the mean. At 6.4M/s the version without the utilization weight reached 1.50, with 1,531 moves in 120 s. I chose the few moves.

## Real clusters on one busy host

10 pinned real-time nodes with 3M entries, at 330,000/s: `peak` made 2 moves for load in 24 s, and `oscillate` 4 in 34 s, with no return and no failed request.

Ten minutes of `oscillate` on 6 nodes at 100,000/s, at default priority beside a load average of 30 to 70, made 9 moves. No partition returned, the holds were 0.027%,
and the busiest node had 1.07 times the mean CPU time. One move came 145 s into the steady phase. Real-time runs starved these nodes at times, so 34,357 requests failed.
Two leaderships returned, although the planner moved none: placement restores a leader after an election.

## Rounds off the event loop

| Option | Result |
| --- | --- |
| A job in slices of 50 µs | Not built: every loop of the planner would need a cursor, and the map changes between slices |
| The existing thread for walks | Not built: a round would delay the copy of a hot directory |
| An own thread, with copies of the map and the reports (chosen) | Copies share routes and reports, so their cost follows the nodes only. `top` uses it too |

With 18,433 routes and one `top` a second, that thread took 7% of a core. A node's report [was bounded later](../bugs/event-loop-stalls.md#a-nodes-report). Above 64 nodes,
the controller's event loop still copies all reports for `top`, with at most 256 partitions for each shard.

## `balancer_write_capacity`

The fault test of hot splits used a cost factor of 50 to make a directory hot at 330 writes/s. This key replaces that use. It gains nothing in production,
where the capacity is measured.
