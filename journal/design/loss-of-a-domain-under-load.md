# The loss of a failure domain under load

## Questions

At 65% of its capacity, 0.3.0 failed 645,098 requests while it rebuilt a lost domain. [The clients' choice of replicas](../bugs/clients-prefer-empty-learners.md), [the restarts of transfers](transfer-outlives-term.md)
and [congested links](congested-links.md) have been changed since. One host never showed the failures, with real nodes or in the simulator: they need nodes near their limit, queues in the network and many slow clients. So only separate machines can answer these:

1. What is the highest rate of `peak` without a failed request on 16 servers of 2 cores in four domains, with 200M entries and 25,000 clients?
2. At 65% of it, does the power loss of one domain fail no request and restart no transfer? Does the last rebuild end within 1.5 times the median? What does 0.3.0 do on the same hosts?
3. Why did 31 of a ledger's 32 writers each fail one write, despite a timeout of 60 s?
4. Does steal time make a node take its link for congested, and does that cost requests?

The smallest cluster known to show the failures has those 16 servers and 11 generators of 4 cores.

## Set-up

The servers had one node of one thread each, and there were 12 generators. The network is a tunnel in user space, which with the sandbox took 0.9 cores of each server; the steal time was 0.3 on average, and 1.0 on single hosts for minutes.
A node got 0.3 to 0.5 cores. The builds had no profile-guided optimization. Each row is one run, and all ran on the same hosts, in the order N1, O1, O2, N2, N3, N4, O3. 0.3.0 had its own cluster, on the root disk instead of a loop device.

| `peak` for 30 s, fcdc4874 | 175,000/s | 200,000 | 225,000 | 250,000 | 325,000 | 400,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Failed | 0 | 0 | 0 | 2,505 | 1,014,210 | 1,776,412 |
| Slowest request, s | 1.1 | 2.0 | 7.4 | 10 | 16 | 14 |
| Goodput | 175,004 | | | 249,091 | 259,820 | 290,144 |

So the capacity was 225,000/s, and 65% of it is 146,000. The capacity of 0.3.0 was not measured on these hosts.

## The fault

After 31 s, the four servers of one domain, with a seed among them, are cut off silently and then lose power. The rebuild starts 20 s later, with 12 or 13 transfers of about 690 MB. No answer was wrong in any run, and no ledger had a mismatch.

| Run | Build | Failed | Slowest request, s | Stale datagrams | Three replicas, s after the fault: median; last | Restarted transfers |
| --- | --- | --- | --- | --- | --- | --- |
| O1 | 0.3.0 | 34,090 | 10 | 1,059,744 | 66; 106 | 2 |
| N1 | fcdc4874 | 953 | 10 | 644,640 | 66; 84 | 0 |
| N2 | The changes below, yielding from a delay of 50 ms | 0 | 9.5 | 337,760 | 107; 118 | 0 |
| N3 | **The changes below** | 0 | 4.2 | 134,528 | 77; 90 | 0 or 1 |
| N4 | The same | 0 | 4.6 | 86,432 | 66; 86 | 0 |
| O3 | 0.3.0 at 191,000/s (85%) | 636,391 | 10 | 5,478,176 | 78; over 120 | 1 |

O1 and N1 lasted 180 s, O3 140 s and the others 150 s. In N3, a leader with 1.0 cores of steal lost an election 3.6 s into its transfer, and its successor offered a snapshot. The logs could not show whether the receiver kept the first one, so it now logs `receiving_snapshot`.

## What still failed

All 953 failures of N1 started in the rebuild's first 7 s. The transfers then had only 8 to 10 MB/s, and the cluster carried twice that 20 s later without a failure. So the cause was the sudden step, and what amplified it.

| N1, each second | Before the rebuild | Its seconds 0.5 to 2.5 | 2.5 to 4.5 | 18.5 to 20.5 |
| --- | --- | --- | --- | --- |
| Lookups served | 138,000 | 118,000 | 152,000 | 143,000 |
| Datagrams received; dropped as stale | 151,000; 0 | 258,000; 105,000 | 245,000; 57,000 | 160,000; 2,300 |
| Route queries | 960 | 12,400 | 18,900 | 410 |
| Datagrams sent that answer no request | 7,700 | 43,000 | 33,000 | 4,600 |
| Seconds in the 12 loops: receiving; background jobs | 1.5; 0.08 | 3.4; 0.97 | 3.4; 0.98 | 1.3; 1.0 |

A regression over all samples gave 62 to 72 µs for a route query, against about 30 for a whole lookup. The datagrams without a request were presumably notices, which leaves 26 µs for each.
So the queries and the notices each took about as much of the loops as the transfers did.

| Change | Its own effect, in the simulator |
| --- | --- |
| [A transfer starts slowly, and yields to a backlog](../bugs/rebuild-starts-a-retry-storm.md) | An overloaded node sends 2 to 4 blocks in 100 ms instead of 11 |
| A retry gets a notice at once only after a change of leader | After a change of members, 4 notices for 64 retries instead of 64 |
| A general overload causes no route query for 3 s | 2,320 queries for 49,000 timeouts instead of 4,935; the lookup p99 is 4.5 s instead of 4.7 |

The machines ran only all three together. They cut the route queries of a run from 10.6 to 4.2 for each 1,000 requests.

| Option for the pace | Result |
| --- | --- |
| Yield from a standing delay of 50 ms, and recover in 2 s (N2) | **A wrong guess.** Each stall of a host leaves such a queue, so all transfers ran at the guaranteed rate. They took twice as long, had no credit left for a real backlog, and all receivers loaded their snapshots together |
| From 150 ms, near the clients' retry, and recover in 1 s | Chosen |
| Start the transfers one after another | Not built. Each node already receives about one, so the rebuild would take a multiple of the time |
| A fixed least rate instead of a credit | Not built. It must exceed the 4 MiB/s at which the controller gives up a destination, and the storm had only twice that |
| Yield without a limit | Not built. A lasting overload would leave shards with two replicas |

## The ledger's 31 failed writes

**Not reproduced, and so not traced.** `record` now prints and keeps each error. Seven runs had two ledgers each, of 29,000 to 59,000 files, and no write failed. Three ran 0.3.0: O1, O3, and O2, which overloaded the 12 remaining nodes with 210,000/s for 85 s and failed 244,000 other requests.
In O3 and N2 to N4, the ledgers' directory was on a shard whose leader was lost. So neither a general overload nor the loss of that leader is enough by itself. One failure for each writer suggests one outage of about 60 s in both clients, and not starvation.

## Steal time and congested links

The nodes logged `link_congested` 77 times until N3, mostly the hosts with much steal time. Their tunnels do delay packets. An episode lasted 0.5 s on average and 7.5 s at most, and N3 failed no request with 13 of them. On 304 nodes such episodes [can hide a real fault](../bugs/delayed-leader-cannot-hand-over.md).

## Bandwidth

At 148,000 operations/s, the 12 nodes received 59 MB/s and sent 41, with IP headers: 400 and 280 bytes an operation. In the rebuild, a node received up to 28 MB/s and sent up to 44.

## What remains

- At 65%, the slowest requests take over 4 s, at the start of a checkpoint during the rebuild. The changed code did not run at 85%, where the 12 remaining nodes are above their capacity.
- A receiver loads its snapshot without pacing.
