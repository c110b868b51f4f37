# What made `peak` miss its windows at 200M entries

All runs: 16 pinned real-time nodes and 15 generators on one 32-vCPU VM, 25,000 clients, one run each. That VM usually had 2 to 8 s of
steal time in each window, and the bare echo with a peer confirmation took 12.7 µs at 900,000/s, with a p99 of 1.9 to 5.5 ms. So the
runs show collapses and CPU, but only the few windows without steal say anything about a p99 of 2 ms.

## The parts were faster, and the whole was not

With the scheduler, confirmation by datagram, batched appends and the new log, 500,000/s cost 28.3 µs, as in 0.1.0, and had 976,000
timeouts in 30 s. Each node was 90% busy: lookups 35%, receiving and rounds 16%, peer messages and timers 22%, apply 8%, writes 5%.

Three mechanisms add work exactly when a node is short of CPU:

1. A standing queue of 0.5 ms made clients spread their reads. Followers then need rounds of their own, and end the lazy replica's delay.
2. The leader answered a follower's read request over TLS, at about 44 µs a message on both sides together, against 17 for a datagram.
3. A real-time loop slept after each busy millisecond. The sleep of 50 µs takes about 100 here.

The next run had a threshold of 3 ms, read replies and appends as datagrams, a sleep after 4 ms, and 2 ms before a round is repeated (not
kept). It cost 24.6 µs, with 39,000 timeouts in 120 s. These changes were not measured apart, except in single windows:

| Change, in one window of 10 s | Rate | Result |
| --- | --- | --- |
| Appends over TLS again | 500,000/s | Nodes 76% busy, against 77 and 78%: no gain shown |
| The threshold of 0.5 ms again | 620,000/s | Lookup p99 6.3 ms, against 3.1 and 1.8 ms in the neighbouring windows |
| The sleep and the repetition after 1 ms again | 620,000/s | 7.3 ms, but the generators were late too |
| Polls every 150 µs instead of 100 | 620,000/s | The same CPU; lookup p50 1.05 ms against 0.86 |
| Polls every 200 µs, rounds every 600 µs, a lazy interval of 8 ms | 500,000/s | 65% busy against 72%; p50 1.2 ms against 0.86. Not kept, for the latency |
| Log commits in phase on all nodes | 620,000/s | Write p99 8.7 ms against 7.8 without. Not kept |
| The log thread instead of io_uring | 500,000/s | The same CPU and steal. Wrong guess: that the submission from the loop caused the steal |

Appends as datagrams stay because they cut OpenSSL from 3.5% to 1.2% of the nodes' samples. They need an alternating comparison on a quiet host.

## Tried on the lookup path, without gain

`lookup` at 750,000/s with 4M entries. A sender takes two locks for a socket that is in an epoll set. So I polled busy sockets outside epoll, and sent
replies from a socket that nobody watches.

| Variant | Server µs | Generator µs |
| --- | --- | --- |
| Unchanged | 15.2, 15.5 | 14.8, 15.6 |
| Polled sockets | 16.6, 15.9 | 14.4, 15.5 |
| Also huge pages for the heap | 14.8 | 15.2 |

Of the 15 µs, `sendmmsg` takes 7.6, `recvmmsg` 1.7, rounds 1.3, encryption 1.1, TCP 0.8 and the rest of user space 2.5. Huge pages may be worth
1 µs, but cost 20 MB a node, which the smallest memory limits do not have.

## The windows

| Window | Cause | Change | Result |
| --- | --- | --- | --- |
| The first: lookup p99 230 ms, 456,000 timeouts | The first checkpoint puts 19,000 creates/s on one node. Its decayed rate took 280 ms to reach the threshold | Correct a new key's rate for its age | p99 10 ms, 32,000 timeouts; the slowest create still 1,355 ms |
| The same | 10 of 15 migrations timed out in the write hold. Each dialed its bulk connection there, on a low-priority thread, about 40 ms apiece | Dial before the hold, keep the connections of a small cluster open, and unpin the tree after the copy | The split takes 50 ms, and the slowest create 36 ms |
| The checkpoint's listing: p99.9 30 to 55 ms | It saturated one generator | List on a thread of its own | Lateness p99.9 from 26-52 ms to 2 ms. That thread has a low priority, so it lists 0.25M entries/s where the loop listed 1.1M |
| After 90 s | All clients refreshed their time in the same second | 16 s of jitter | Not measured |
| All, for a minute after the load | The balancer passed a surplus leader from node to node, and each move has a cooldown | Transfer only to a node that leads at least two shards fewer | Not measured |

The load used to end with 31 shards on 16 nodes, after steps of 20 and 25. Shards now grow to 16M entries, and are added in multiples of the node count.

## Against 0.1.0, on a VM with steadier CPU

`7dd3d6c` and `5ab390d` alternated, each on a new cluster with 20M entries, at 500,000/s for 30 s. Before each run the echo took 9.5 to 10.0 µs
at 1.2M/s, with a p99 of 0.8 to 1.0 ms in four runs, and 4.1 and 64 ms in the first two.

| | 0.1.0 | `5ab390d` |
| --- | --- | --- |
| Server µs | 28.9, 29.0, 29.1 | 23.9, 23.4, 24.0 |
| Generator µs | 23.7, 23.9, 24.1 | 21.4, 21.0, 21.7 |
| Lookup p99, ms | 2.7, 3.8, 18.7 | 2.0, 1.5, 2.4 |
| Write p99, ms | 8.8, 9.8, 11.0 | 11.4, 8.0, 12.1 |
| Slowest request, ms | 177, 132, 141 | 71, 42, 60 |
| Windows in the SLO, of 3 | 0, 0, 0 | 2, 2, 0 |
| Steal, s | 4.2, 5.9, 2.9 | 3.2, 1.3, 14.0 |
| Load, s; disk, GB | 26, 28, 27; 8.7 | 23, 22, 21; 5.0 |

The write p99 did not improve. The two runs with 200M entries are in `docs/performance.md`. At 600,000/s the first seven windows had a write p99
of 13 to 20 ms, and most later ones 7 to 10; snapshots left from the load are the likely cause. Five later valid windows missed only by a lookup
p99 of 2.0 to 2.4 ms. At 500,000/s the one valid miss was a lookup p99 of 2.1 ms, at the start of a release and a checkpoint. The disk took
3.2 KB for each write there, against 1.5 to 2.0 KB in shorter runs without a snapshot.

Single short runs with 200M entries on the noisy VM, without profile-guided optimization: a kill at 420,000/s gave a slowest request of 147 ms.
With that node still down, `lookup-batch` took 3.9 µs a path at 2.5M paths/s, `create` 33 µs at 400,000/s, and a quiet lookup 0.57 ms.

## Open

- At 620,000/s, windows with under 0.5 s of steal had a lookup p99 of 1.8 to 2.2 ms outside the two cases above, and a write p99 of 8 to 9 ms. There is no margin.
- A commit takes 1.8 ms with 16 logs on one virtual disk. The checkpoint's rename and removal take 6 to 14 ms, and each must stay below 10.
- The first touch of a huge page keeps the arena thread on a node's core for about 10 ms. Single apply slices of 10 to 50 ms in the first seconds after a restart are probably
  the same faults on the loop; that was not traced.
- A round of the balancer takes 1 ms of the controller's leader.
