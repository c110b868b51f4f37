# The I/O thread works only under load, and takes no decision

**Problem.** [The prototypes](request-path-choice.md) showed that 8 nodes of two threads hold a rate at which 16 of one thread queue. They had two copies of the send and receive code,
a thread that polled all the time, shares that ignored its work, and no tests.

## Decisions

| Question | Choice | Not chosen, and why |
| --- | --- | --- |
| What crosses the threads? | Authentic, decrypted requests, in a ring of four batches for each socket; plaintext replies, in one ring. `RequestReader` and `ReplyWriter` are the only code for either direction, and each thread has one of each | One ring for all sockets would take the sharing among shards away from the scheduler |
| Who checks a ticket? | The loop, when it takes the request: expiry, revocation, retirement of the key, and the limit on amplification. The thread sees only an immutable `TicketKeyRing`, which it fetches after each receive | A check in the thread would pass requests that wait in a ring during a revocation. Keys fetched before the receive could lack that of a new ticket |
| A quiet lookup | The thread is inactive until the loop batches and datagrams take a fifth of a core, and again below a tenth (`OffloadPolicy`). An inactive thread blocks without a timeout | A permanent thread adds two wake-ups or two polling intervals to each request |
| The handover of sockets | None is needed: both threads may read a socket, because frames may be reordered. The loop only drops its watches | |
| Waking the loop | One write to an edge-triggered eventfd for each pass over the sockets | The prototype's hook in the loop needed a protocol against lost wake-ups, and saved one system call in 100 µs |
| The thread's own loop | A `LinuxEventLoop`, for its batching sleep, its throttle and its posted tasks | |
| Shares | A batch carries its measured time, and a reply costs the recent mean. `ChargeOffloadedTime` adds both to the running job, so the scheduler's factors and the simulator's one-thread costs keep their meaning | New factors for two threads would be wrong while the thread is inactive |
| Balance | The loop sends replies itself while 96 wait, and reads a socket itself if a full batch has no successor yet | That alone was not enough; see the last section |
| Overload | The thread reads a socket only into a free slot, so the excess stays in the kernel. It drops stale batches unopened, by the loop's rule | |
| Load reports | The busy time follows the busier thread, and the CPU utilization is divided by the thread count, so 1 still means a full node and no message changes | |

The cache of credential keys went: each reader keeps only the last one, and another credential costs one more HChaCha20.

## Measurements

One node with one replica on two cores, real-time, `peak` with 4,000 clients and 500,000 entries for 8 s, beside compilers:

| Threads | Offered | Lookup p50 / p99, ms | Node CPU, µs an operation |
| --- | --- | --- | --- |
| 2 | 80,000/s | 0.70 / 1.5 | 14.5 |
| 2 | 110,000/s, under a profiler | 0.86 / 10 | 12.9 |
| 1 | 110,000/s, under a profiler | 25 / 119 | 8.7, saturated |

At 110,000/s, `sendmmsg` took 52% of the node's CPU time, half of that for the loopback's delivery to the client. `recvmmsg` took 7%, the thread's sleeps 5%, and all cryptography 7%.

## The default

New nodes get two threads if the host has two cores for each, and added nodes follow the existing ones. Two steps of the manual of 0.2.0 limit this. It ran `host configure` and then enabled one unit for each core,
so that command keeps one thread unless it gets `--threads` or `--nodes`. And its `--initial-nodes 96` would have waited forever for 48 nodes, so without those options the number counts cores.

## The idle loop sends replies too

With the bound of 96 alone, the thread could saturate beside a half idle loop. A lower bound is no remedy: at 700,000/s on 8 nodes, 32 gave a lookup p99 of 800 ms against 27 to 50, because it loaded a loop
that was already the bottleneck. With 400, 31% of the lookups took over 2 ms, against 19%.

So the loop now also takes the oldest replies from the ring while 32 wait, but only in the time that it would sleep before its next poll. A mutex that both threads only try makes its holder the ring's consumer.

One node with one replica on two cores, real-time, `peak` at 125,000/s for 8 s, alternating:

| | Lookup p50, ms | p99 | p99.9 | Node CPU, µs an operation |
| --- | --- | --- | --- | --- |
| Without | 0.91, 0.85, 0.92 | 15, 8.7, 8.8 | 34, 14, 14 | 11.6, 11.1, 11.3 |
| With | 0.71, 0.71, 0.67 | 1.9, 1.2, 1.2 | 8.8, 2.0, 4.4 | 11.2, 11.3, 10.7 |

The loop sent about 30% of the replies. It was not measured with three replicas, where a loop has less idle time, and so less to gain.
