# The cost of a cold client

## Problem

The generators of `peak` saturated before the nodes, at 22 to 24 µs of CPU for each operation. Each of 25,000 clients sends
36 requests a second, so none of its memory is in a cache or in the TLB. A lookup followed about 15 dependent pointers: the client,
its call, the path buffer, the route map's control bytes, slot and fragments, the channel table, the channel, the frame buffer, a
shared pointer for the deferred flush, and two transports. `RouteCache::FindRoute` and `Router::FindChannel` alone took 2 µs.

## Decision

- Memory that holds no protocol state is shared by the clients of a loop, and so stays in the cache: calls, the timer, the frame
  buffer and the flush list (`CallScheduler`).
- What a client must own is loaded in stages, for up to 16 calls at a time (`RouteSearch`, `PrefixTable`).
- A call's wake time is appended to a list, which is sorted only when its first call is due.
- A socket's consecutive datagrams share a `sendmmsg`, and an idle client's `recvmmsg` asks for one datagram.
- The generator starts the arrivals of 100 µs together, and draws clients and files ahead of their use.

## Measurements

The 32-vCPU VM, 16 nodes, 10M entries in about 380 routes, 1,667 clients a generator. Other guests made the host's speed vary by a third
within minutes. A figure is one run.

Four saturated generators, both versions within one minute, in µs of generator CPU:

| Load | Before | After |
| --- | --- | --- |
| `peak`, for each operation | 16.3, 15.9 | 11.8, 12.1 |
| `lookup-batch`, for each path | 4.1, at 0.43M paths/s | 2.2, at 1.75M paths/s |

Fifteen generators:

| Load | Before | After |
| --- | --- | --- |
| `peak` at 500,000/s: CPU µs, with the sleeps | 24.2 | 20.8 |
| The same: user space without AEAD, from `perf` | 9.8 (200M entries) | 4.4 |
| The same: the busiest generator; lateness p99 | 87%; 32 ms | 60%; 0.19 ms |
| `lookup` at 800,000/s: CPU µs | | 15.2 |
| `lookup` at 851,000/s, saturated, on a slower host | | 16.9; the bare echo just before took 12.8 at 900,000/s |
| `lookup-batch` at 2.5M paths/s: CPU µs; timeouts; p99 | 5.5; 437,565; 864 ms | 3.2; 0; 24 ms |
| `lookup-batch` at 3.5M paths/s: CPU µs; failures | | 3.6; 0 |

With all 32 cores busy, an operation costs 30 to 40% more than with four generators. With saturated nodes, `peak` at 600,000/s
had 15% retransmissions, cost 24 µs, and the generators were 1 to 2 s late. `peak` at 900,000/s was not measured.

Most changes were measured together. By themselves:

| Change | Gain |
| --- | --- |
| Everything but the generator's loop | `peak` at 500,000/s: 24.2 to 21.1 µs; lateness p99 from 32 to 11 ms |
| Arrivals in groups, with one poll for each interval. They had run one or two at a time, with a poll for each | User space from 6.0 to 4.4 µs, of which 0.2 is the loop's cached clock; lateness p99 from 11 to 0.19 ms |
| Counting a batch's paths against the limit of an iteration. A late generator had started 65,536 calls at once | An overloaded `lookup-batch` no longer falls to 1.0M paths/s at 6.4 µs |
| That limit: 256, 64 or 32 requests | 12.2 and 12.6 µs; **11.8 and 12.1**; 12.8 |

### The number of routes

A separate program, on a busy host: 1,667 caches, the partitions of a namespace of 200M entries, and shuffled paths. Times are in ns for each
search, and include reading the cold path.

| Routes | Before | `RouteSearch` alone | In groups of 6 | Queries for the whole table, before | After |
| --- | --- | --- | --- | --- | --- |
| 940 | 835 | 990 | 594 | 1 | 1 |
| 1,903 | 1,540 | 1,165 | 633 | 3 | 1 |
| 4,803 | 1,779 | 1,364 | 673 | 8 | 3 |
| 20,426 | 2,079 | 1,296 | 571 | 24 | 11 |

A scope had at most 1,024 routes in an aligned hash range. Most routes are fragments of 7 bytes, so replies were a third full. Scopes are now
filled up to 19,000 bytes. One reply for the whole table would need TCP, and a TLS handshake costs more than the ten further queries.

## Wrong guesses, and what was left out

- **That lateness came from bursts of work,** such as route changes or a checkpoint's listing. A trace in bins of 50 ms showed the same three or four vCPUs
  late together, about every 450 ms, mostly without page faults or preemption. Their profile had the same shape as the others', with
  slower memory accesses, which suggests another guest on their cores. The only remedy is headroom. As precautions, not measured,
  each client's table grows at another load factor, and the monitoring process runs at a low priority.
- **Huge pages** (`MALLOC_CONF=thp:always`) halved the time of the route search, but the total was 15.2 µs with and without them.
- **That the client decides a quiet lookup's latency.** At 1,000/s the p50 was 0.42 ms before and 0.44 ms after, although a request now leaves before the loop
  polls. Polling for the last 120 µs before an arrival cut the lateness p50 from 0.05 to 0.04 ms, and was removed.
  The blocking client's two allocations for each call stay: they are far below that noise.
- **A lazy message for `not_found`** would change the public `Status`. The cost was `QuoteText`, which decoded each byte as UTF-8. With a fast path for
  ASCII it is 0.1% of the profile.
- **Sharing route tables** among the clients of a process would make them dependent, which the benchmark forbids.
- **Sockets outside epoll.** Its callbacks cost the generator 0.5 µs for each datagram, and the node 0.8 µs. Calling `poll` on only the sockets that await a
  reply could save that, but only for a process with thousands of clients on the nodes' host. Not built.
- The IPv4 id of a datagram that may be fragmented comes from a counter that all cores share. It took 0.18 µs on each side; the client now avoids it.
