# The client's CPU: 0.2 µs less, and what did not help

**Goal.** 13 µs of generator CPU for each operation of `peak`, instead of 17 to 19. **It was not reached.** On 32 cores at 750,000/s, a generator took 17.1 µs and the bare echo 12.4.
The kernel had 9.6 µs against the echo's 8.5, and user space 5.8 against 0.4.

## Method

One generator with 1,667 clients at 50,000/s, and three nodes, beside compilers. Separate runs differed by 2 µs, so there were two other measures:

- One process switched its variant every 80 or 400 ms. A figure is the median difference from the neighbouring period.
- `perf` gave each part's samples for 100 of the kernel's other work, about 8.7 µs, which no change touched.

## System calls, in a bare echo

A lookup makes one `sendto` and one `recvmmsg`, and no receive fails. IPv4 ids and dual-stack sockets were already avoided. Differences are in µs, with their quartiles.

| Variant | Generator | Server |
| --- | --- | --- |
| `recvmsg` for `recvmmsg` | -0.11 (-0.32 to 0.36) | |
| `recvfrom` | -0.09 (-0.57 to 0.29) | |
| Edge-triggered epoll | -0.26 (-0.64 to 0.33) | |
| No epoll: one `poll` of the sockets that await a reply | -0.42 (-0.74 to 0.15) | -0.74 (-1.58 to 0.09) |

## In the client

| Change | Gain | Decision |
| --- | --- | --- |
| Edge-triggered sockets | epoll's samples fell from 6.0, 6.2, 6.2, 7.3 to 4.5, 4.5, 4.7, 4.8: **0.16 µs** | Kept. It also replaces a time-based guess of how many datagrams to read |
| Loading the client, its call and its queue before the receive | -0.22 (-1.11 to 0.49) by switching. User samples were 49.3 before and 49.1 after, so the stalls may only have moved | Kept, but within the noise |
| [`poll` for epoll](client-direct-polling.patch) | Against the row above: +0.3 in the generator, -0.2 to +0.3 in the nodes | Not kept |
| A descriptor table of its own for the halt inhibitor, so that no call counts references | 5.5 to 5.0 samples: 0.04 µs. Any other thread ends the gain | Not kept |

**Wrong guess:** that the echo's gain from `poll` would carry over. Real replies take longer, writes above all, so a socket is polled more often, and the client's own work evicts it between two polls.

An edge-triggered socket is read once, and again only if the client still awaits a reply. A late duplicate can therefore stay unread until the next reply, which is harmless.

## What is left

User space has about 4.3 µs here, and is flat. The largest parts are the cipher's key set-up (0.31), the clock (0.26), the route search (0.35), the benchmark's choice of a client and its histograms (0.26),
and glibc's cancellation points (0.1). Even all of those would leave over 15 µs on 32 cores. The 13 µs need a kernel path that is cheaper than the echo's.

## Restarts of all clients

In `blip --variant restart`, each restarted client took about 0.7 ms of libcrypto in the generator, and 0.9 ms of libcrypto and libssl in the node, with OpenSSL 3.0. Nothing was changed, and the target of 4 s for 25,000 clients was not measured again.
