# CPU for each operation of `peak`

## Problem

After read relays, write admission, address tokens and hedges, 16 nodes at 600,000/s took about 25 µs for each operation instead of 22.4, and the
generators 23 instead of 19.7. Part of that was excess hedging. The goal was to end below 0d4e733. **It was missed:** the generators are level, and the
nodes are about 1 µs above.

## Method

Four pinned real-time nodes and four generators, 1M entries, 6,000 clients, 120,000 or 130,000/s for 10 s. The host had a load average of 15 to 110 and no
hardware counters. Six runs of one build gave 24.5 to 28.6 µs, so totals cannot show one change. Each gain below is the change of the affected symbols in a
`cpu-clock` profile, from one to three pairs of runs.

## What was new

| Mechanism | µs for each operation |
| --- | --- |
| Spreading a hot shard's reads: a fifth more peer datagrams | About 0.8, from the totals below |
| Yields in a node, including the switches to the io_uring worker | 0.2 to 0.35 |
| Hedges and retries: 0.1 to 3% more attempts | Up to 0.5 on each side, estimated from the count |
| The reference count in `ClientOrigin` | 0.15 |
| The salt's key derivation, and the longer header | 0.1 in a node, 0.07 in a client |
| Write admission, its duplicate table and both directory detectors | 0.1 |
| Address tokens; the hot shard monitor; position rounds | 0.03; 0.03; 0.01 |
| The client's search of its read plans; its yields; its hedge timers | 0.2; 0.1; 0.04 |

## Changes

| Change | Gain, µs | Kept |
| --- | --- | --- |
| Replies leave from a socket outside the epoll set | 0.22 | Yes |
| Replies have no IP id, until a path needs fragments | 0.13 | Yes |
| The same two for peer datagrams | 0.10 | Yes |
| Consecutive requests of one certificate reuse its reference | 0.12; about half reappears in `ResolveTicket` | Yes |
| Prefetching the confirmed frames of a batch | 0.06 | Yes |
| Client: prefetching the read plans | 0.15, while a shard is hot | Yes |
| Client: prefetching the dispatcher before `recvmmsg` | 0.15 | Yes |
| A real-time loop yields often only after a preemption | 0.1 in a generator; none in a node that writes | Yes |
| The same, decided by the duration of a yield | Within the noise in a node | No: a fast io_uring worker would go unnoticed, and wait up to 4 ms |
| Prefetching the next free frame | 0.04 | No |
| Huge pages for the generator's heap | None in three pairs; a first pair had suggested 0.6 | No |
| AES-256-GCM written with intrinsics ([aes-gcm.patch](aes-gcm.patch), a prototype for x86-64) | 0.27 in a node, 0.2 in a client | No: 1% does not justify our own cipher code |

The fallback to fragments was checked by running the transport and peer datagram tests in a network namespace with an MTU of 1,000. No test in the suite does that.

Key expansion takes 0.1 µs on each side, so a cache of expanded keys would still cost more in misses than it saves. All decoding of requests takes 0.15 µs and
all of `memmove` 0.2, so the leader's second decode and its copies stay. zstd averaged 0.05 to 0.2 µs here; these runs are too small to judge packing and snapshots.

## Result

Alternating runs at 130,000/s, in µs:

| Build | Node | Generator | Peer datagrams, thousands |
| --- | --- | --- | --- |
| 0d4e733 | 21.2, 20.1, 20.5 | 18.2, 17.4, 18.0 | 234, 226, 230 |
| New | 21.3, 21.4, 21.9 | 17.9, 18.0, 18.1 | 313, 297, 325 |
| New, without the detection of hot shards | 20.7, 20.4, 21.1 | 17.4, 17.6, 18.5 | 260, 252, 260 |
| 0d4e733, an earlier series | 23.6, 22.5, 21.1, 21.1 | 20.9, 19.3, 18.6, 19.0 | 268, 237, 218, 226 |
| New, that series | 23.5, 23.0, 24.5, 22.7 | 20.4, 19.5, 20.2, 18.2 | 291, 285, 319, 291 |

Most of the remaining difference is the spreading of reads. Without it, the lookup p99 was 1.9 to 3.5 ms instead of 1.6 to 1.8; 0d4e733 had 1.4 to 1.6. Where relays
were used, a batch held a little over two reads. The run at 24.5 µs had 3% more attempts and a lookup p99 of 62 ms, whose cause was not traced.

## A second attempt

The targets of 15 µs in a node and 14 in a generator **are still missed.** A profile of 8 pinned nodes at 300,000/s, in µs for each operation:

| Node | µs | Generator | µs |
| --- | --- | --- | --- |
| Sending replies, in the kernel, with their delivery on loopback | 7.4 | `sendto` | 7.3 |
| `recvmmsg`, epoll and sleeps | 2.4 | `recvmmsg`, epoll and sleeps | 2.6 |
| Sending to peers | 1.9 | AEAD | 0.7 |
| AEAD and key derivation | 1.2 | Other user space; no line has over 0.14 | 4.6 |
| Other user space of the loop; no line has over 0.1 | About 5.3 | | |
| Packing and snapshots; arena thread; io_uring worker | 1.9; 0.5; 0.5 | | |

Against 0d4e733 on 10 nodes, the largest difference was the read relays. They carried 12% of the lookups in batches of 3.4, which added about
1.2 µs: a datagram between nodes costs 13 µs on both ends together.

Each variant below was switched on and off in a running cluster, every 0.5 s, through a mapped file. The error is about 0.3 µs.

| Variant | Effect, µs | Kept |
| --- | --- | --- |
| The generator polls its awaited sockets with `ppoll`, outside epoll | Node -0.5, generator +0.3 | No: it helps no real client |
| Followers apply 16 KB at a time | -0.2, and 0 in a second run | No |
| AES-GCM from Intel's `libipsec-mb` | -0.2 on each side, in the cipher's samples | No: 1% does not justify an x86 library of 13 MB |
| Rounds every 800 µs | -0.4; lookup p50 +0.18 ms | No |
| Appends with every round | +0.3; 1,400 more datagrams a second | No |
| Commits every 1 ms | +0.55; write p50 -0.3 ms | No |

Nettle's AES-GCM took 342 ns for a request, libsodium's 310, OpenSSL's 633 and `libipsec-mb`'s 181.

Doubling all periods on a saturated node would add about 5% to its capacity. It was not built: it would also add 0.4 ms to the lookups and 2 ms
to the writes of that node's other shards, and isolation has no such margin.

**Packing** took about 1 µs of steady traffic, 0.56 of it in zstd. A log is now packed only above 256 MiB or 1% of the free space, so small shards
take their snapshots first; the bulk thread fell from 1.0 to 0.3 µs in one pair of runs with 2M entries. Large shards still pack everything,
and gain only from the level:

| Compression of real records | Size | ms a MB |
| --- | --- | --- |
| zstd 1, before | 0.46 | 3.5 |
| **zstd -3** | 0.51 | 2.3 |
| LZ4 | 0.56 | 1.5 |

**`create`** took 27.9 µs on 6 nodes, 12.8 of them in the kernel. **`lookup-batch`** took 1.65 µs a path there. Its cost grows with the number of
shards, since a call of 256 paths sends at least one datagram to each. A **quiet lookup** took 0.38 ms. None of the three was changed.

In the end, `peak` at 260,000/s on 8 nodes of a busy host took 25.5 and 24.9 µs, against 24.9 and 26.5 for 0d4e733, in alternating runs. The
generators took 21.2 and 20.5, against 20.7 and 20.6. The builds are level within that noise.
