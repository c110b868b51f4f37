# Overdue lookups got few attempts

## Problem

`peak` [failed requests](../design/main-job.md) under steal time and just above its capacity, and [two failed on a starved generator](../design/layout-on-separate-machines.md).
The guess was that starved clients time out spuriously, use up their retry budgets, and wait until the deadline.

**That guess was wrong.** A late reply ends its call whatever the budget, so a spurious timeout costs little. Six real nodes, 1,667 clients and 30,000/s for 25 s, with `SIGSTOP` for 20 s:

| Paused processes: mean pause / run, ms | Failed | Slowest, s | Generator late by, s |
| --- | --- | --- | --- |
| The generator: 100 / 50 | 0 | 1.4 | 1.3 |
| The generator: 700 / 350 | 0 | 6.7 | 6.3 |
| The generator: 20 / 10; all nodes: 50 / 50 | 0 | 2.4 | 2.2 |
| Two nodes: 300 / 30 | 0 | 3.5 | 0 |
| The generator: 100 / 120; all nodes: 250 / 50 | 557 | 12.8 | 4.8 |
| All nodes: 300 / 40 | 31,076 | 10.5 | 1.4 |

A starved generator alone fails nothing until it is 10 s late, and then counts `not_sent`. That probably explains most of the 652,711 failures of the run with 901 s of steal time, but its causes were not kept.

Failures need lost attempts, here those that a node drops after 200 ms. A trace of each slow call showed **2 to 8 attempts in 10 s** for most failed lookups, at a loss of a third to a half. One had a single attempt, in a backlog of 16.

- The retry budget lasts up to a loss of about a quarter. Beyond that, retries depend on sharing the frames of new lookups. But a retry that had timed out asked for another replica, so it did not fit that frame, and it blocked all retries behind it.
- A lookup that had timed out again returned to the front, so newer ones kept overtaking older ones.
- A frame took two retries unless the shard stated an overload. That limit was meant for the backlog of an outage.

## Options

Failed lookups in `ridgeway-simulate-burst`, which can now starve processes and lose requests. Single runs, and seeds differ by a factor of two or more, so only the direction across columns counts.
A has 3 nodes of one thread and 1,200 clients at 1.5 times their capacity for 10 s. The others have 8 nodes of two threads and 750 clients, above their capacity:
B by a surge of 10 s (two seeds), C by one of 25 s, D by three nodes that run 29% of the time, and E by pauses of 15 ms in all processes.

| Variant | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 2,536 | 38,367; 90,007 | 166,005 | 29,905 | 18,978 |
| A retry takes the node of the new lookups' frame | 472 | 25,925; 68,790 | 151,703 | 19,980 | 5,150 |
| And seven share a frame, except after an outage | 442 | 38,894; 49,512 | 95,981 | 17,367 | 4,368 |
| And overdue ones take the node of a frame of retries | | 20,722; 49,529 | 122,134 | 16,121 | 4,159 |
| **And the oldest go first** | 526 | 15,670; 42,726 | 44,842 | 13,254 | 6,160 |

| Rejected, each beside the first change or alone | A |
| --- | --- |
| Round robin instead of oldest first | 672 |
| A forced retry fills its frame, alone | 1,684, with 2.8 attempts a request instead of 2.5 |
| Tokens may be used while the overdue window is in use, alone | 4,152 |
| Retries also share each other's frames for free, with seven | 652, with 3.6 attempts |

On real nodes that were paused for 300 ms and ran for 45, failures fell from 6,181 to 1,469, in one run each.
**Real overloads show no clear gain.** Four nodes shared one core of a host that was compiling, and `peak` ran for 10 s at or slightly above their capacity, which varied with that other work:

| Load | Failed before the change | After it |
| --- | --- | --- |
| 70,000/s, 5,000 clients | 0; 0 | 0; 1,552 |
| 85,000/s, 3,000 clients, alternating | 0; 0; 0; 6; 9; 441; 1,037; 2,422 | 0; 0; 0; 0; 0; 1,586; 1,964; 11,466 |

Of the second row's runs, five before and two after had failures with `unavailable`, which are mostly lookups. The worst run is one after the change, and its generators were 2.5 s late; it was not traced.
In the other two, nearly all failures are [overdue writes](untraced-overload-failures.md), which get almost no CPU time until the overload ends.

With 200 clients for each node, 1.5 times the capacity for 10 s fails nothing in the simulator, before or after. The slowest lookup fell from 5.6 to 1.8 s. `blip` on real nodes did not change.

## Cost and what remains

In an overload, a request has 2.7 attempts instead of 2.1 (B), but the added ones share datagrams. Failed writes did not fall, and in C they rose from 1,010 to 3,173: more lookups are served, from the same CPU time.

**Requests still fail when a third or more of all attempts are lost for 10 s.** A client with many shards rarely has a new lookup whose frame a retry could share, so the change helps it little.
Not tried: a node that has been paused could serve its old datagrams instead of dropping them.

**Test.** `ClientRetryTest.OverdueLookupsFillTheFrameOfEachNewOneOldestFirst`.
