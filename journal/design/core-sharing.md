# Nodes that share a core

## Problem

With the three nodes of an overloaded shard on one core, a neighbouring shard's p99 rose 36 times. The scheduler in a node was fair. The
delay arose between the processes: a real-time loop kept the core for 4 ms, and a lookup needs the leader, a follower and the leader again.

## Runs

`isolation --rate 6000 --overload-rate 130000 --duration 9`, 6 nodes, 600,000 entries, the target's nodes on one core. The host had a load
average of 60 to 80. Lookups of all shards that share a node with the target, in ms, one run for each figure:

| Policy | Variant | Quiet p99 | p99 in the overload | Slowest |
| --- | --- | --- | --- | --- |
| Real-time | Before | 1.4 | 9.6 | 26 |
| Real-time | `sched_yield` every 100 µs | 1.3, 1.1 | 2.5, 9.9 | 44, 51 |
| Real-time | Also a common sleep of 300 µs in each 4 ms (kept) | 1.3 | 2.7 | 4.7 |
| Real-time | The same, with read relays and the new client | 4.5, 3.5, 2.0 | 5.6, 3.8, 2.9 | 28, 6.6, 5.6 |
| Default | Before | 3.8 | 22 | 44 |
| Default | A preempted job without a backlog is charged one slice (kept) | 4.6 | 16 | 34 |
| Default | Also reading the thread's CPU clock every 100 µs | 2.9, 3.4 | 15, 16 | 24, 25 |
| Default | `sched_yield` every 100 µs instead | 1.8 | 7.7 | 12 |

Yielding alone left stalls of up to 50 ms, which fits the kernel's limit of 95% for real-time threads. Each loop was idle at times while the core never
was, so none slept. A loop now infers from the time that its yields take that its core is shared, and all such loops sleep at the same multiples of 4 ms.
At first a saturated loop with its own core slept as long. That takes about 5% of its capacity exactly in an overload, so it keeps the old 50 µs.

Under the default policy, `perf` showed a saturated node running for 3.5 ms, up to the kernel's tick, despite its slice of 500 µs. I guessed that reading
the CPU clock would make the kernel check the slice; it changed nothing. `sched_yield` halved the p99, but the overloaded shard's p50 rose from
about 150 to 755 ms, and a yield forfeits CPU time to any other busy process. Not kept: with that policy, nodes on one core still miss the factor of 2.

## A control with the same share of the CPU

16 real-time nodes, `isolation --rate 16000 --overload-rate 130000 --duration 9`, the three nodes of shard 2 on one core; one run each.
The lookup p99 of all shards that share a node with the target rose from 1.1 to 2.7 ms. The control had no overload, but a real-time busy loop
on that core, which yields and sleeps like a node: 2.3 ms. The ratio over the control is 1.2. Shards that share two nodes were not reported apart.
