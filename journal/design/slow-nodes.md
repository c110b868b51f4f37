# Reads avoid slow nodes

## Problem

4677b40 had a far worse lookup tail than 0d4e733: at 450,000/s on one host, the slowest lookup took about 900 ms instead of 30. On 150
hosts, three nodes stayed saturated for 15 s ([the collapse](../bugs/collapse.md)).

Both had one cause. A leader with a queue stated a send interval, and its clients held their lookups although the followers were idle. The held
lookups also hid the demand from the hot shard detector, which measures arrival rates. The `busy` flag of 0d4e733 had instead moved each
client that saw a queue to the followers for 5 s. It worked like congestion marking: few replies need to be late, because each has a long effect.

The logs of the three saturated nodes showed more. They held the replicas of the same three shards. The retry and hedge budgets belong to the whole
client, so 25,000 clients could spend 380,000 attempts a second on these nodes, and retries after the first ignored the read plan.

## Options

| Signal | Sees a queue in the network | Cost | Built |
| --- | --- | --- | --- |
| A flag in the reply, as in 0d4e733 | No | A fixed threshold suits one network only | Before |
| A queue starts a read plan | No | Plans in every reply; it collapsed on 150 hosts | Before |
| A bitmap of busy nodes in every reply | No | A second broadcast beside the plans | No |
| The client's own first timeout | Yes | About 1% of lookups mark a healthy node | **Chosen** |

The hard part was a general overload, where avoiding nodes only harms. `ClusterAt90PercentRecoversFromASurge` allows a p99 of 20 ms:

| Variant | p99 ms, in the last 250 ms | Other effects |
| --- | --- | --- |
| Keep the newest marks, for a quarter of the nodes | 958 | All clients avoid the same node, so the queue moves in a circle |
| Keep the oldest marks | 503 | The same |
| Forget all marks when one more arrives; obey the second interval in a row | 8 | Still failed over the whole second |
| Obey an interval when two nodes in a row state one | 10 | `--surge 1`: 1.39 attempts a request instead of 1.07, and 3.8 s to drain instead of 0.7 |
| On overflow, avoid nothing for 32 datagrams | 8 | 1.07 attempts. Marks from the overload caused a new queue of 27 ms afterwards |
| **The same, and forget the marks at its end** | Passes | |

A wrong guess was that a follower on a saturated node would state an interval too. Each shard has its own queue and a fair share of the loop, so
reads at a follower overtake that node's own overloaded shard, and look healthy.

Eight hedge tokens instead of four, with hedges to slow nodes, failed two tests near capacity. So a lookup whose node dies still waits 200 ms if its
client has no token.

## Results

Ten real-time nodes on a shared host, single runs, lookups as p99 / slowest in ms.

| Workload | 0d4e733 | First variant | Final |
| --- | --- | --- | --- |
| `peak`, 420,000/s | 24 / 96 | 20 / 84 | |
| `hot-read`, 375,000/s, moving subtree | | | 66 / 702 |

## Leaders in plans

With 25,000 clients, one timeout for each is 0.6% of a window's lookups, which leaves little of the p99. Clients also learned a new leader only from
a write, so they returned to a dead one every 5 s. Reports and leaders in the read plans cut `not_leader` replies from 15,554 to 4,070 and attempts
from 1.024 to 1.012, over a pause and a partition at 260,000/s. Steal time hid any effect on latency there. A stall of 25 ms took a healthy node out of
use for 5 s, so a node now withdraws the report about itself.

## Hedges and relays near capacity

On an idle host with 16 nodes, the start of `peak` at 600,000/s still had a lookup p99 of 55 to 300 ms, against 1.6 to 4.7 at 0d4e733. The
generators were 35 ms late, which 0d4e733 never was. A hedge slack of 10 ms instead of 3 did not end that. The variants below have that slack. They
ran for 10 s each, which holds two cycles, in random order on one cluster, and three times. Steal was at most 0.9 s, but 2.3 s in one run.

| Variant | Lookup p99 ms | Attempts |
| --- | --- | --- |
| Three saved hedges; at most five slow nodes | 629, 317, 63 | 1.021 to 1.045 |
| Eight slow nodes | 570, 192, 17 | 1.016 to 1.036 |
| One saved hedge | 342, 103, 16 | 1.008 to 1.013 |
| Both | 254, 28, 74 | 1.008 to 1.017 |
| Both, and no read plans | 46, 62, 7.1 | 1.004 to 1.010 |
| **Both, and plans without relays** | 59, 26, 13 | 1.005 to 1.008 |
| Eight slow nodes, and no hedges | 57, 14, 13 | 1.001 |

A budget of 2% is small, but 25,000 clients with three tokens each add a fifth to the load for half a second. And 12% of all lookups were relayed, in
batches of 3.4, at 10 µs extra each; a read at a follower costs 2 µs extra. So on a fast network, relays now start only above one node's capacity.

## Timeouts after a stall of the client

On 142 servers, a few lookups took 1.0 to 1.3 s. I suspected send intervals, but the logs showed none above 190 ms. A trace in the clients showed the
cause: a generator's host stalled for about 400 ms and dropped datagrams, and the late replies raised the RFC 6298 deviation. The next lost attempt then waited
650 to 900 ms. A timeout is now at most the mean round trip plus the 200 ms after which a node drops a request.

## The remaining tail at 600,000/s

On an idle host with 16 nodes, `peak --rate 600000 --duration 20` still has a lookup p99 / slowest of 8 / 544 and 30 / 389 ms, against 3.2 / 179 and
3.2 / 51 at 0d4e733. The cause is unknown, and none of these variants was adopted. Each ran for 10 s on each of three clusters, in random order. Steal
was 0.2 to 1.4 s on the first cluster, and at most 0.14 s on the others. Attempts are from `ridgeway-simulate-burst --background 0.5 --surge 1`.

| Variant | Lookup p99 ms | Slowest ms | Attempts in the surge |
| --- | --- | --- | --- |
| Unchanged | 88, 95, 33 | 725, 1056, 185 | 1.058 |
| Lookups obey no send interval | 151, 9.8, 75 | 505, 37, 678 | 1.587 |
| A: only an interval above 100 ms holds lookups or suspends avoidance | 38, 127, 19 | 297, 955, 163 | 1.083 |
| B: a slow node keeps a third of the reads | 191, 52, 6.2 | 1077, 659, 74 | 1.056 |
| C: every round trip above 3 ms marks its node | 185, 51, 12 | 1459, 876, 105 | 1.052 |
| D: no route query on a stale client's first timeout | 26, 11, 23 | 285, 61, 193 | 1.065 |
| A to D together | 261, 41, 57 | 1822, 883, 1155 | 1.063 |

The guess that send intervals cause the slowest lookups was at best incomplete: without them, lookups still took 505 and 678 ms.

Only D had a lower p99 on all three clusters, and it cut route queries from 2,515 to 7,129 to at most 363. That may be noise: the combination had few
queries too and was no better, and on both quiet clusters the first run was the best, whatever its variant. D also fails
`OldRouteToAPausedShardIsServedWithin100Milliseconds` and `OutageShorterThanTheTimeoutFailsNoRequest`. A repetition with twelve pairs of runs was
invalid: its host had 39 to 145 s of steal in each run, which overloaded 0d4e733 as well.
