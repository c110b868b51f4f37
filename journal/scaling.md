# Scaling on real machines

The results are in `docs/scaling.md`. This file has the choices and the bottlenecks. Every figure is a single run on virtual
machines whose speed varies by up to a factor of 2, so no small difference here means anything.

## Choosing the hosts

The plan was 30,000 requests/s for each core, so 128 server hosts of 4 cores looked ample for 6.4M/s. Wrong: the tunnel's capacity
belongs to the host, not to the core, and it falls with the number of peers.

| Server hosts | Nodes a host | Requests/s a host | Lookup p50 | Limit |
| --- | --- | --- | --- | --- |
| 6 of 8 cores, MTU 1500 | 4 | 67,000 | Overloaded | The tunnel's process at 88-97% of a core, nodes at 45-69% |
| 8 of 4 cores | 1 | 50,000 | 55 ms | The node, at 90% |
| 8 of 4 cores | 2 | 50,000 | 35 ms | |
| 8 of 4 cores | 2 | 75,000 | 175 ms | The host, 14% idle |
| 64 of 4 cores | 2 | 34,000 answered | 162 ms | Echo between servers at 40 ms, host 22% idle |
| 128 of 4 cores | 2 | 17,800 answered | 1.9 s | Echo at 49 ms, nodes under 50% |

Larger hosts would not have helped, and more hosts add peers. 6.4M/s was therefore never offered: half of it was an overload already.

## Why a lookup took 14 ms over a 2.5 ms round trip

The node's own histogram had 12 ms of it, so the time is in the confirmation round. I suspected BBR, the hosts' default, which paces
and shrinks its window. With `TCP_CONGESTION` set to CUBIC the median went from 8.5 to 7.4 ms at 16,000/s and from 31 to 19 ms at
200,000/s, but the bare echo between servers fell in the same proportion (5.0 to 3.8 ms, 9.4 to 4.7 ms), and the first runs had more
migrations. Inconclusive, so not adopted.

What I had missed: I measured the echo from a generator. Between two loaded servers it had medians of 3 to 13 ms and a p99 near 20 ms.
A read waits for the round in flight and then for its own. Leader leases would remove both, at the price of trusting clocks; a second
round in flight would remove part of the first, at the price of more packets. Neither was tried.

## The first shards all went to three nodes

During formation the controller's membership changes, to separate its failure domains, and with it the leader. The new leader had
reports from a few of 24 nodes, took the others as suspect, and created every shard on those few: 17 replicas on one node, and 1 at the
median. Rebalancing repaired that later. The first shards now wait until every node has reported. The next formations, of 8 to 256
nodes, had exactly three replicas on each node.
