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
