# The request path on separate machines

## Questions

One host cannot answer these, because its network has no queue, its nodes share one disk and one clock, and a kill closes sockets.

1. Does the request path with two threads hold where queues stand in the network, which a node does not see?
2. Which layout gives the most operations for each core: cores a host, nodes a host, threads, spinning, generator processes?
3. Does a checkpoint that grows with the cluster still split in time?
4. Does a power loss of a quarter of the hosts, one failure domain, fail no request? How long does the rebuild take?
5. Do cold clients or the load cause elections or write pauses? 0.2.0 had 1,626 elections in a load, and a pause of 1,058 ms.

The plan: some tens of cores for 1, 2, 4 and 5. A packet's cost grows with a host's peers, and a burst with the total rate, so 2 and 3 may need one larger cluster afterwards.

## 12 servers and 8 generators of 4 cores

Commit 9eda4d9b, without profile-guided optimization. The hosts are virtual machines with 16 GiB. Their network is a tunnel in user space with one thread on each host, so a host's packets are limited by one core.
The hypervisor withheld 10 to 18% of the cores, and that changed from minute to minute. Each row is one run, so only large differences count. Times are p50 / p99 in ms. No request failed, and no answer was wrong.

`peak` for 20 s with 12M entries and 2,400 clients. Each host has two nodes.

| Nodes; generator processes a host | Rate | Echo | Lookup | Write | Cores of the nodes; of their whole hosts | Generators' whole hosts | Slowest write at a checkpoint's start | Disk bytes a write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 threads; 3 | 150,000 | 3.9 / 72 | 9.8 / 100 | 11 / 112 | 11.2; 23.3 | 13.1 | 121 | 10,151 |
| The same | 250,000 | 5.3 / 81 | 14 / 124 | 17 / 135 | 12.5; 24.2 | 21.1 | 410 | 5,311 |
| The same | 350,000 | 6.9 / 78 | 18 / 139 | 21 / 225 | 12.9; 24.9 | 22.0 | 540 | 4,086 |
| The same | 500,000 | 8.7 / 80 | 24 / 138 | 26 / 252 | 14.1; 27.0 | 20.2 | 683 | 2,654 |
| 2 threads, pinned and spinning; 3, likewise | 350,000 | 8.7 / 45 | 28 / 91 | 29 / 101 | 26.9; 39.5 | 25.1 | 288 | 3,916 |
| The same | 500,000 | 12 / 56 | 35 / 120 | 35 / 117 | 26.3; 39.8 | 26.2 | 332 | 2,395 |
| 1 thread; 2 | 350,000 | 5.2 / 26 | 13 / 48 | 14 / 60 | 10.0; 24.1 | 15.4 | 330 | 3,785 |
| The same | 500,000 | 6.6 / 181 | 18 / 646 | 19 / 633 | 11.4; 26.2 | 17.3 | 2,373 | 2,880 |

- **Two threads hold.** At 42,000 operations/s a host, the lookup p99 stayed under twice the echo's, with 1.02 attempts an operation and no election. The last row's generators were up to 367 ms late, so it does not show the limit of one thread.
- **Spinning is no gain here.** We expected it to remove the steal time, as on one host. The steal stayed at 15%, and the medians rose by half, presumably because the tunnel's thread then shares a core with a pinned one. The tails were shorter, but so were those of the next row.
- **Most of a host's CPU time does not grow with the rate.** From 150,000/s to 500,000/s it rose by 16%, because everything batches more. Half of it is the tunnel, the sandbox and kernel workers. No host used more than 2.6 of its 4 cores without spinning.

### A quarter of the hosts lose power

240M entries, or 10M a shard, on nodes of one thread. `peak` ran at 240,000/s for 180 s with 25,000 cold clients. After 29 s, the three hosts of one failure domain were cut off silently, lost power, and stayed down.

| Measure | Result |
| --- | --- |
| Failed requests; mismatches in a ledger of 55,614 files | 0; 0 |
| New leaders | Within 0.4 s |
| Three replicas again | 14 of the 18 shards after 37 to 49 s, and the others after 75 to 107 s. The first 20 s are `replace_after_seconds` |
| Slowest lookup; write | 1.7 s; 1.5 s after the fault. 2.2 s in the first 10 s, in which the generators were 419 ms late |
| Lookup p99 by window | 160 before the fault, and 96 to 369 afterwards, beside an echo's of 28 to 131. 5.4% of all requests had a timeout |
| Elections | None in the first 10 s of the cold clients. Five followed the fault. Most of the other 25 were moves by the balancer |

The four slowest rebuilds moved only 6 to 10 MB/s, which led to [a change of the transfer's window](transfer-window.md). The lookup p99 stayed high after the rebuild. New clients on the same degraded cluster had 134 to 202 ms beside an echo's of 71 to 138,
so the old ones probably kept trying the dead nodes. That was not traced.

The load of 228M entries took 376 s, or 50,000 entries/s for each host. It had 82 elections, and its longest write pause was 434 ms.
On the nine remaining hosts, `du /` and `find / --server 17` took 3.7 s each, with about 1 s of client CPU time. `backup --parts` from one host of 4 cores wrote 2.2M entries/s at 1.9 cores, and was stopped after 70 s.

## Questions that this cluster left open

A host had 19 peers, and the total rate was at most 500,000/s. A run at 3.2M/s has about 280 peers, and a packet costs more with each. So one cluster of about a third of that size must show:

6. What does a host carry with about 100 peers, and so how many does 3.2M/s need?
7. Does a checkpoint split in time at 1 to 2M/s?
8. With 10M entries on each of over 100 shards: do cold clients, the load or the loss of a domain cause failures, and how long is the slowest rebuild now?
