# The second run with four billion entries

## Questions

In [the first run](four-billion-entries.md), single servers saturated and did not recover, and the loss of a domain left shards without a leader. The client's flow control, the measurement of links and the rebuild have changed since,
and [16 servers now lose a domain without a failed request](loss-of-a-domain-under-load.md). Bursts, a host's peers and the number of simultaneous transfers grow with the cluster, and 4 billion entries take 768 GB. So only the full size can answer these:

1. Does `peak` with 25,000 cold clients fail no request at 3.2M/s, or at the highest rate at which the hosts carry the bare echo? Does a saturated server recover?
2. Does the loss of a domain fail no request, leave every shard a leader, and restart no transfer? When do the rebuilds end?
3. Where does the time go?

The cluster is that of the first run, for comparison: 152 servers and 104 generators of 5 cores. The plan is 12 minutes for the servers' start and the load, near whose end the generators start, then 2 for the echo, 4 for a run and 7 for the fault: about 500 core-hours.

## Answers

| Target | Result | First run |
| --- | --- | --- |
| No failed request at 3.2M/s | **Missed.** 1,206,538 of 283M, or 0.43% | 0.37% |
| No failed request at 2.0M/s | **Missed,** by 8 writes of the cold clients' first 10 s. None in the next 40 s | 0.06%, on starved generators |
| None while a domain is lost at 2.0M/s | **Missed.** 8,393,367 of 340M in 170 s, or 2.5% | Lost |
| Every shard keeps a leader | **Missed.** Up to 6 had none at a time | 11 to 18 |
| No restarted transfer | **Missed.** 1 of 229, after 144 s, under a new leader | 208 |
| The last rebuild within 1.5 times the median | **Missed.** 275 s against 74 | 36 shards were left after 254 s |
| No wrong answer | Met. The final passes verified 44M names, and two ledgers of 145,137 files had no mismatch and no failed write. Two checkpoints were abandoned | Met |
| The load in 7 minutes and 4 TB | **Missed.** 461 s and 6.0 TB | 529 s and 6.46 TB |

## Setup

The code of fcdc4874 with the [rebuild's changes](../bugs/rebuild-starts-a-retry-storm.md) and other fixes of that hour, without profile-guided optimization. Two nodes of two threads on each server, in four domains, and three processes on each generator.
Each row is one run. The cluster took 571 core-hours.

**These hosts carried the bare echo at none of the rates that were tried.** It lost 0.06% at 2.0M/s, 0.45% at 2.6M/s and 0.34% at 3.2M/s, with a p99 of 457, 663 and 956 ms. Lower rates were not tried.
In run A, the steal time was 0.5 of 5 cores on the median server, and over 2 on 15 of them.

| Run | Servers | Rate, seconds | Echo, p50 / p99 ms | Lookup | Write | Failed | Attempts an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 152 | 3.2M, 90. Two generators began too late, so 3.14M was offered | 21 / 6,510 | 42 / 8,389 | 44 / 9,127 | 1,206,538 | 1.18 |
| F, from 10 to 50 s, by window | 152 | 2.0M | 10 / 147 to 243 | 22 / 242 to 344 | 24 / 268 to 516 | 0 | |
| F, whole | 38 lose power after 50 s | 2.0M, 220 | 13 / 17,717 | 34 / timeout | 36 / timeout | 8,393,375 | 1.24 |
| B | 114, rebuilt | 2.3M, 70 | 20 / 6,677 | 52 / 3,859 | 57 / timeout | 580,206 | 1.18 |
| C, after a restart with [a reverted change of the nodes' health](../bugs/delayed-leader-cannot-hand-over.md) | The same | 2.3M, 70 | 23 / 6,208 | 60 / timeout | 62 / timeout | 1,816,492 | 1.27 |

The longest write pause of a migration was 743 ms in the load, and 3.8 s by the end of F.

## Where the time goes

Cores are means for each server, from the kernel's counters, up to about the 90% mark; for the rebuild, up to the end of the requests. A host's two nodes have two event loops, whose times are wall times.

| | The load | Requests of run A | The rebuild of run F |
| --- | --- | --- | --- |
| Time | 461 s | A lookup takes 42 ms, and 8.4 s at p99 | 275 s after the fault |
| The limit | About 140 s: the nodes' and loaders' CPU time of 1.7 cores for 400 s, spread over all 5 cores | Two round trips, for the request and its confirmation: 4 ms on the idle network, and 42 ms at the echo's median | 42 s: 20 s until the replacement, and 700 MB at the 32 MiB/s of a busy node |
| Half; 90%; last | About 375; 390; 420 s of a loader's own work | | 74; 187; 275 s. The requests ended after 170 s |
| Computing: the nodes; the loaders | 1.33; 0.38 | 1.15, or 54 µs an operation | 1.27 |
| In the loops: peer messages and timers; receiving; lookups; writes and applying; transfers | Not measured | 0.40; 0.10; 0.14; 0.13; 0 | 0.47; 0.13; 0.14; 0.13; 0.05 |
| Sending: the tunnel; the sandbox; kernel workers | 0.46; 0.38; 0.27 | 0.62; 0.72; 0.32 | 0.64; 0.73; 0.33 |
| Steal time | 0.39 | 0.71 | 0.69 |
| Idle | 1.9 | 1.8 | 1.6 |
| Disk | 85 MB/s | 5 MB/s. A sync takes 1.6 ms | 14 MB/s; 1.7 ms |
| Why the last were last | Not traced | The tunnels of starved hosts | Not traced for each shard. The shards that lacked a leader longest had a replica on a host with a saturated tunnel |

So the median request waits for the network, and takes the echo's two round trips. The hosts are a third idle. The tail and nearly all failures appear to come from a few hosts whose tunnel, which has one thread and no limit on its queue, cannot keep up.

## What stands in the way

**A host whose network saturates stays saturated.** After the fault, the echo's p99 rose from 0.2 s to 45 s within a minute, and stayed there for another. A third more load and the transfers were the trigger. Retries kept it so:

| One server with 1.4 to 2.1 cores of steal, in F | Before the fault | 10 to 30 s after it | 30 to 50 s | 90 to 110 s |
| --- | --- | --- | --- | --- |
| Packets received a second | 18,000 | 47,000 | 46,000 | 49,000 |
| Lookups served a second | 11,000 | 20,000 | 8,000 | 38,000 |
| MB/s sent | 4 | 24 | 33 | 53 |

The clients had 102M timeouts for 8.4M failed calls. Each client's budget allows a tenth more attempts, for the whole cluster. That is 200,000 a second in all, which can all go to a few hosts that each carry about 40,000.
A shard that has lost a replica cannot avoid such a host, since every read and write needs both others.

| Option | Result |
| --- | --- |
| The slow node hands over, and is then emptied | [Two bugs, fixed since, prevented that.](../bugs/delayed-leader-cannot-hand-over.md) Run C had an attempt at one of them, and was worse than B. Other hosts were starved in it, so one run says little. It cannot help a shard with two replicas |
| A retry budget for each node | Not built. A client sends a node one request in four seconds, so even one probe a second from each client multiplies its load. It needs a signal from the cluster, such as a node's mark in the map |
| Transfers yield to `link_congested` too | Not built. Their guaranteed rate is what a host with three to five transfers already sent |
| A larger least window for transfers | Not built, for the same reason as before: it adds traffic to the hosts that are the limit |

Dedicated hosts, whose links drop instead of queueing for a minute, have not been measured at this size.

## Mistakes

The generators were added after the load had ended instead of near its end, which idled the servers for about 3 minutes. The start delay of 20 s was too short for two starved generators, so run A's results were merged from the other 102.
That change went to the machines before it had a test in the simulator, which would have shown in two seconds that it was not enough.
