# Worker processes

A training host has about 64 loader processes, which fork again for every epoch. Each made its own TLS handshake (1 ms of node CPU)
and route queries, all with the seeds. Of 32,000 that started in one second, 31% timed out.

All numbers below are from four nodes on a shared 32-core host with a load average of 14 to 40. Counts are reliable; times are not.

## Sharing the ticket and the routes

| Option | Verdict |
| --- | --- |
| Inherit over `fork` only | Misses `spawn` and the command line. Kept as the fallback for an unusable directory |
| A daemon on each host | One more service on 25,000 hosts, and one more hop. Not built |
| TLS session resumption | Still a connection for each worker, and no routes. Not built |
| Sealed files in a private directory | Chosen |

- Workers that start together all miss a cold cache, so a file lock elects one to fetch. It expires after 500 ms, because a blocking
  client's loop does not run between calls.
- Each answer to a route query is a record of its own, so a worker decodes one scope before its first request, and not the whole table.
  The route feed brings the changes since then. A write never starts from a shared scope: it could not leave a paused former owner.
- A restored cluster can have the old addresses and credentials, and another hash seed. The first seed from a node overrides the cache.
- A shared session key would let a worker accept a sibling's reply, so each client derives its key with a salt in the header.
- The TLS context is created at the first handshake, and a forked child does not decode the certificate again.

`job-start` with 100 hosts of 64 workers and two seeds, one run each:

| Cache | Handshakes by node, with 7 or more of the generators | Route queries for each worker | Slowest first answer |
| --- | --- | --- | --- |
| Off | 1,695, 1,696, 1,523, 1,525 | 2.3 | 2.26 s |
| On | 37, 33, 17, 28 | 0.07 | 0.13 s |

A forked Python worker's first answer fell from 7 ms to 1.5-1.9 ms. It takes about 110 page faults. The nodes' CPU time for it could
not be told from that of one isolated lookup.

## Spreading handshakes

A new host knows only its seeds, and an authenticated list of nodes would need the very handshake that is to be moved. So a seed answers
the existing empty probe connection with two addresses. The client probes those too, or a paused node would delay its share of clients
by 200 ms. The cost is two more probes, and that node addresses are public.

Handshakes stay at normal priority on a real-time node: at the loop's priority, each would delay lookups on an unsaturated node too.
Wrong guess: that the sleeps of [core sharing](core-sharing.md) suffice. Only the cache made commands against a saturated node fast
(0.10 s). Without it the slowest took 2.3, 2.5 and 3.4 s, and the runnable handshake thread got 1% to 6% of the core. The loop's sleep
now grows to a quarter of the time while that thread uses it (`HandshakeSleepPolicy`): 0.5, 0.7 and 1.3 s.

## Batches

Each batch of 96 or more paths for a shard used TCP. A node evicts connections above 4,096, and the client noticed only after 250 ms.
Now a lost frame on an evicted connection is retried at once, and only sustained bulk work opens a connection (`BulkRateMeter`).
Datagrams alone would be simpler, but 16 pages do not fit into a default receive buffer. With 320 clients and 256 connections, a batch
takes 0.5 ms.

## Python

Nanoseconds for each path of `lookup_many` of 4,096 with `.locations`:

| Version | Time |
| --- | --- |
| pybind11 class, and `Location(...)` called for each location (on another host) | 5,650 |
| `Entry` and its locations through the C API | 2,300-2,400; redis-py's `mget` 1,800-1,950 |
| Also one group of 1,024 in each loop iteration, and cached integers | 1,750-1,800; `mget` 1,950-2,000 |

In an interleaved run, the groups alone gained 10%. Wrong guess: smaller groups would stay in the cache, but 512 and 768 were no faster.
With more runnable threads than cores, Ridgeway fell to half of redis-py, since a batch waits for several nodes. Batches of 256 remain slower
than redis-py.

### Against a current redis-py

The `mget` above matches Debian's redis-py 4.3. Version 7.4 with hiredis 3.3 is twice as fast, and Ridgeway lost again: 572,000 paths/s against 813,000 with unpacking.

| Change | Gain by itself |
| --- | --- |
| Prefetch the shuffled strings, and copy them into one buffer | Their cache misses fell from 11% of the profile to 4% |
| Reuse `Location` tuples that the program has released, as `zip` does | Reading `.locations` from about 270 to 160 ns |
| Keep the replies encoded in one buffer, and store locations inside the `Entry` object | Best of 7 rounds, alternating: 861, 728 and 1,149 ns before; 666, 670 and 599 after |
| Segmentation offload for request datagrams | Generator CPU in `job-start` from 10.4 to 9.6 µs, in one run each and together with the next section's change. None at 4,096 paths |

Then it was 817,000 against 638,000 with unpacking, and 832,000 without, in one run on six nodes. On 16 nodes, before the third change, it was 492,000 and 662,000
against 653,000 and 752,000.

## Redirects of batches

`job-start` had passed once. With two seeds and 3M entries, the other clients' p99 was 1,090 ms during the batches. Wrong guess: the seeds; handshakes were even over all nodes.
The balancer had made 20 migrations, and a worker that is idle for 10 s hears of none. Every path of its next batch got a redirect with all fragments and their addresses:
740 bytes a path for 16 fragments. The former owner sent four datagrams for each one that it received.

A frame now carries each correction once. On 12 nodes with 22,400 workers, one run each:

| | Redirects | Attempts that timed out | Slowest lookup of other clients | Batch p99 |
| --- | --- | --- | --- | --- |
| Before | 474,000 | 253,000 | 249 ms | 369 ms |
| After | 696,000 | 6,400 | 8.7 ms | 11 ms |

## The first answer

A new worker sent 1.9 datagrams for its first lookup: the reply brought routes or read plans, exceeded the limit for an unvalidated address, and caused a challenge. The handshake
has already proved the address, so its token now comes with the ticket. The gain in CPU time was not measured.

Wrong guess: that a new worker costs a node more than another client. Its first lookup took 50 to 61 µs of all nodes together, and one of an old client 63 to 69 at twice the rate. At these
rates a node wakes up for almost each request.

After `fork`, about 110 page faults remain, half of them in `malloc` and in the interpreter. `std::random_device` took 67 µs in a virtual machine, and 2 µs with `getentropy`.

## Attribution

Summing the reported clients by credential would still show 6 of 512 workers, so each replica has a sketch for credentials and one for
hosts. Slowdown events share the controller's 4,096 events, hence the low rate; the node's log has them every 10 s.
