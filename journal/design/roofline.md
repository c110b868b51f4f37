# The roofline of `peak`, and the distance to it

All runs: a fresh 32-vCPU VM, 16 nodes, 15 or 16 generator processes, 25,000 clients, 8M entries, 5 to 20 s.
Each figure is one run unless several are listed. "Steal" marks a run in which the host withheld more than 10
vCPU-seconds. The last section has the runs at 200M entries.

## Limits

| Resource | Cost | Limit |
| --- | --- | --- |
| Server kernel, one datagram each way | 5.1 to 5.2 µs (`ridgeway-bench floor`, 4 busy cores) | 3.1M/s on 16 cores |
| Client kernel | 7.0 to 7.5 µs | 2.2M/s on 16 cores |
| The same two with all 32 vCPUs busy | About 9 µs each, from the profile's shares | 1.8M/s |
| A message between nodes | About 7 µs to send and 3 µs to receive (estimated from the profile) | A read round is 2, a replicated entry 4 |
| A commit | 50 to 60 µs on the log thread, and two interrupts | All disk interrupts reach one core |
| Memory | 250 ns a miss | A lookup has several; prefetching overlaps only the tree's |

1.2M operations/s on 16 cores is 13.3 µs each. With 9 µs in the kernel, 4 µs remain for encryption, the lookup,
read rounds and a sixteenth of a replicated write. The generators have the same budget.

## Results

| Figure | Target | Measured |
| --- | --- | --- |
| `peak` within the SLO | 1.2M/s | Missed at every rate tried. Only one window, at 250,000/s, met it |
| `peak` at 300,000 to 400,000/s | | Lookup p50 0.9 ms, p99 1.95 to 2.06 ms (3.0 with steal); write p99 7.3 to 7.6 ms; lookup p99.9 19 to 37 ms |
| `peak` at 500,000/s | | Lookup p99 8 and 33 ms |
| `peak`, saturated | | 590,000 to 660,000/s, at 22 to 26 µs of server and of generator CPU |
| `lookup` | 1.5x the floor | 700,000/s within the SLO at 15.5 µs (3x); 13.4 µs at 970,000/s, where the generators saturate |
| `create` | 20 µs | 51 µs at 250,000/s; 45 µs when overloaded, at 370,000/s |
| `lookup-batch` | 1M paths/s a core | 0.33M/s a core at 3M paths/s; the generators saturate above that |
| Quiet lookup, p50 | 2.5 round trips, 204 µs | 346 µs, open loop at 1,000/s, the generator's own wake-up included |
| Quiet create, p50 | | 848 µs |
| Idle node | 2% of a core | 1.06% |

The server's profile at 700,000/s offered is flat: `sendmmsg` 38%, `recvmmsg` 9%, authenticating and queueing 7%,
path walks and the tree about 8%, applying writes 7%, peer messages 6%, the log thread 5%. In the generator a third is
`sendto`, and the rest is mostly cache misses on per-client state.

## Changes, each by itself

[Batching and pinning](batching.md) have their own entry.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| jemalloc with huge pages, `peak` saturated: server, generator | 22.7, 24.1 µs | 21.6, 22.3 µs | jemalloc |
| The same, `lookup` at 700,000/s | 16.0, 19.0 µs; p99 6.1 ms | 15.5, 17.4 µs; p99 1.7 ms | |
| Its huge pages alone, `peak` at 300,000, 400,000 and 500,000/s: server | 43.9, 34.6, 28.9 µs | 44.0, 34.9, 29.0 µs, and 10 to 19 more bytes an entry | No |
| Leases, `peak` at 400,000/s, 200 µs interval | 30.6 µs; p50 1.29 ms, p99 3.9 ms (steal) | 29.5 µs; p50 0.46 ms, p99 1.1 ms | Off: see [read confirmation](read-confirmation.md) |
| TCP, `peak` at 300,000/s with 500 clients: server, generator | 43.6, 27.3 µs; p99 3.0 ms | 49.9, 41.1 µs; p99 336 ms, connecting included | Datagrams |

Not measured by themselves: direct I/O for the log (but see [file I/O](file-io.md)), the thread that prefaults
arenas, the scheduling hints, and sending Raft messages before replies. With all of them, sampling every loop
iteration above 3 ms found none above 5 ms on 16 nodes in 18 s at 400,000/s.

[io_uring](io-uring.md), for the network and for the log, was built and not kept.

Not built: link-time optimization; cached AEAD state (the key schedule and
derivation are about 1% of the profile).

## Open: the generators stall

In each 20 s run some generator is late by 50 to 65 ms a few times, which alone breaks the p99.9 limit. The nodes do
not stall. Backtraces during the stalls are spread over unrelated code. Wrong guesses: the checkpoint's listing
(pacing it changed nothing), and khugepaged (it collapsed no page, and the stall stays without huge pages).

One more run printed each generator's resource usage for every 100 ms in which it was over 5 ms late (200M entries, 150,000/s). The
long stalls were single loop iterations of 35 to 85 ms, in one generator at a time. The thread used no extra CPU in them, had at most
one involuntary context switch and almost no page faults. The VM's steal time rose by 0.76 s during that 14 s run. Wrong guess: that the host did
not run that vCPU.

A second cause is in the product. In the first second all 25,000 clients load their routes, about 1,500 each, which makes the
generators 100 to 260 ms late. The first window misses the SLO at any rate for that reason.

Later runs found the long stalls periodic and present without steal, and
[real-time priority removed them](batching.md#real-time-priority-removes-the-generators-stalls).

## 200M entries

The figures are in `docs/performance.md`. The namespace loaded in 448 s beside other jobs. The runs at 100 bytes an entry were made before a
restart; the three of them at 200,000 and 300,000/s had longest stalls of 218 ms, 5.8 s and 211 ms. The 5.8 s run began just after gigabytes
had been deleted on the same disk, and its background writes were slow too, but that cause is a guess. An earlier run, during the last
migrations and at a load average of 69, had 3 failed requests. The 300 s run had one change of leader that no fault explains, 181 migrations
(30 for each checkpoint), and a longest stall of 1.8 s. Quiet lookups at 200M entries had a p50 of 0.76 ms, in a 3 s run that began while
the nodes were still busy with the preceding `create` run.

## 200M entries with 0.1.0

A fresh VM with steady CPU, just before `7b40df4`. The load took 672 s, and the nodes were restarted before each group of runs. The runs of
300 s are in `docs/performance.md`. The runs of 20 s, with real-time priority, all missed both windows:

| Offered /s | Lookup p50 / p99 | Generator lateness p99, ms | Steal |
| --- | --- | --- | --- |
| 100,000 | 0.52 / 3.0 | 0.8 | 24 |
| 200,000 | 0.87 / 81 | 44 | 44 |
| 300,000 | 0.98 / 146 | 120 | 30 |
| 400,000 | 1.03 / 215 | 197 | 2 |
| 450,000 | 1.08 / 265 | 250 | 0 |
| 500,000 | 1.25 / 279 | 265 | 1 |

The p99 is the generators' lateness. On another VM the same namespace had 879 partitions, which fit one route scope, and 300,000/s had a
lateness of 0.3 ms. So the guess is that this load left more than 1,024, and that the clients load scopes during the run; the count was not
recorded. The run of 300 s at 250,000/s had a p99.9 of 325 ms with only 4,056 timeouts, which also points at the generators, in 18 windows.
Those runs had 2 to 10 changes of leader, probably placement evening out after the restart. With a node killed at 280,000/s, the slowest
request took 655 ms, in a run whose generators were 447 ms late at p99.

With 20M entries, on that kind of VM, and before saturated real-time loops learnt to sleep, runs of 30 s at 400,000, 450,000 and 500,000/s
had lookup p99s of 3.8, 3.1 and 2.6 ms and write p99s of 15, 60 and 40 ms, with 131 s of steal in all. At 550,000/s the generators
collapsed: 500,000/s were answered, and 377,000 requests failed.

The count is over 1,024, but the restart causes that, and not the load. In a further run of 300 s at 250,000/s, the cluster had 797 partitions
before its restart and 1,550 after the run, of which only 10 splits fell in the run. Its first window was late in the same way, with 47,755 route
queries. The run without lateness was the only one without a restart. Why the balancer splits after a restart was not diagnosed then ([it is now](balancer.md#unknown-sizes-after-a-restart)); a size cap
computed before all shards have reported would explain it.

After the first window no lookup took over
26 ms in a missed window; 22 windows missed, 22 of them by a write p99 of 10 to 39 ms and 4 by a lookup p99 of 2.0 to 2.7 ms.
