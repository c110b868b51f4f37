# Reads avoid slow nodes

## Problem

4677b40 had a far worse lookup tail than 0d4e733: at 450,000/s on one host, the slowest lookup took about 900 ms instead of 30. On 150
hosts, three nodes stayed saturated for 15 s ([the collapse](collapse.md)).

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
