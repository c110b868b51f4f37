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

## 64 servers and 40 generators of 4 cores

Commit 894886cf, without profile-guided optimization. Two nodes of two threads on each server, unpinned, in four failure domains. 1.28 billion entries, or 10M a shard, and 25,000 cold clients in two processes on each generator. The steal time was 4 to 5%.
No answer was wrong, and every acknowledged write was verified.

**The load** took 424 s, or 47,000 entries/s for each host, nearly as on 12 hosts. Its longest write pause was 358 ms. It had 135 elections, and no node was marked as down. Over the cluster's life, the logged causes were 200 moves by the balancer and three local faults.

| Run of `peak` | Failed | Echo | Lookup | Write | Windows in the SLO | Servers' busy cores, of 256; the nodes' | Disk bytes a write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.28M/s, 60 s | 0 | 14 / 50 | 29 / 209 | 31 / 221 | 2 of 6 | 153; 74 | 4,046 |
| The same without its first 10 s | | 14 / 41 to 49 | 29 / 70 to 93 | 30 / 75 to 105 | 2 of 5 | | |
| 2M/s, 30 s | 143,971 | 21 / 2,919 | 47 / 10,133 | 49 / 10,268 | 0 of 3 | 160; 77 | 2,753 |
| 1.28M/s, 130 s; 16 hosts lose power after 25 s | 0 | 14 / 72 | 37 / 310 | 40 / 252 | 1 of 13 | 132; 64 | 8,469, with the rebuild |

- **More peers cost latency.** At 20,000 operations/s a server, the echo's median was 14 ms, against 5 with 19 peers.
- **The generators saturate first.** At 50,000/s each, five of the 40 fell 5 to 10 s behind, and their own echo with them. Their two processes took 1.5 to 1.7 cores, beside 0.4 of steal and a tunnel at 0.85. All but 316 failures are arrivals that they never sent. The servers' CPU time rose by only 4%.
  Those slow clients caused four handovers. At 32,000/s each, the generators were under 10 ms late at p99 after the first window.
- **The SLO is missed narrowly, by construction.** It allows a lookup 2 ms plus two round trips at p99. A lookup takes two, one to the leader and one for its confirmation, and the lookup p99 was 1.6 to 2.2 times the echo's. A quieter echo does not help.
- **A checkpoint splits in time when the clients are warm.** In the run without a fault, the second checkpoint's slowest early write took 340 ms, against the limit of 500. With a domain down it took 1.0 and 1.9 s.
- **Cold clients cause no election, but miss the first window.** Its first 2 s had lookups of up to 2.4 s, while the generators were up to 0.7 s late. Each client made five route queries.
- **The loss of a domain failed no request,** and a ledger of 34,380 files had no mismatch. All 96 shards had three replicas again after 110 s; half of them after about 65. The lookup p99 was 174 to 375 ms to the end, with timeouts for 2.8% of the run's requests.
  The controller does not replace its lost replica, since that would put two into one domain, so `status` keeps a warning.

On the 48 remaining hosts, `du /` took 1.7 s, and `find / --server 17` 4.4 s for 4.3M lines. 0.2.0 needed 665 and 793 s for 4 billion entries.

**A wrong guess:** that a hand-written poll for the load's end needed no test. It never succeeded, and 416 cores idled for its whole timeout. The step `wait --entries` replaces it.

## The remaining question

Clients have since learned a shard's new replicas from their first hedge. That was tested only in the simulator, whose network has no queues.

9. On the small cluster, do the timeouts end after a silent loss of a domain, and does the later code still fail no request?

Commit aac6cc91, which also sends a peer's messages in bundles. 12 servers and 8 generators of 5 cores, 48M entries, 240,000/s for 120 s, 25,000 clients. The domain was lost after 31 s, and rebuilt 43 s later.
These hosts were the worst so far: 18% steal time on the servers, and up to 2.9 cores on one.

| Seconds | Echo p99 | Lookup p99 | |
| --- | --- | --- | --- |
| 0 to 30 | 92, 55, 50 | 150, 84, 75 | Before the fault. The cold clients' first window now met the lookups' SLO, with 627 routes |
| 30 to 80 | 57 to 133 | 220 to 392 | Until the rebuild ended |
| 80 to 90 | 39 | 78 | **The tail ends with the rebuild,** which it had not done before. This is one window |
| 90 to 120 | 172 to 252 | 780 to 2,533 | **2 of the run's 28.8M requests failed** |

Both failures were timeouts on one generator, from which the hypervisor then withheld 2.6 cores, and whose 3,125 clients were up to 1.4 s late. On the other seven, the slowest request of the whole run took 2.3 s, and 4.6% had a timeout.
So one starved generator can fail a run, and the summary now names the hosts with the most steal time.

### Why a delay of 1.4 s became one of 10 s

Those clients had 3.5 times the timeouts of the others. **A wrong guess:** that the timeouts were false ones of a late event loop, and exhausted the retry budgets. The loop postpones its timers while sockets are ready.
The host's own echo shows the cause. In the last 20 s it lost 1,325 of 3,000 requests a window, against 750 before, which went to the hosts without power. So the starved tunnel lost 26% of the round trips to running hosts.

On one host, 300 clients at the same 9.6 requests/s each had these faults for 30 s of a run of 40 s, with 8 nodes at c71dc75d. No request failed. Each row is one run.

| Fault | Lookup p99 / p99.9 / slowest, ms | Attempts an operation |
| --- | --- | --- |
| 10% of the requests are dropped | 213 / 277 / 643 | 1.12 |
| 26% | 348 / 608 / 2,218 | 1.32 |
| 40% | 1,124 / 2,902 / 6,554 | 1.55 |
| All, for 0.5 s in every 1.9 s | 763 / 1,116 / 1,673 | 1.45 |
| 26%, and the generator gets `SIGSTOP` for 0.05 to 0.65 s after every 0.1 s. It was up to 1.4 s late | 1,946 / 3,355 / 8,814 | 1.34 |

The last row has the same tail, among a seventh of the requests. A stalled client makes about one attempt a second, and 0.26 to the power of 10, times the 600,000 requests of those 20 s, is about one failure.
So the client was not changed: more attempts would have needed the CPU time that the host lacked.
