# A process with thousands of clients polls the sockets that await a reply

**Problem.** At 750,000/s on 32 cores, epoll's callbacks took 0.72 µs an operation in the nodes, which deliver each reply on loopback, and 0.43 µs in the generators, where each send runs one too.
`epoll_pwait2` took 0.6 µs more. Every callback takes the lock of the generator's one epoll instance, which so moves between 17 cores. Clients on separate hosts share no such lock: it is the overhead of putting 1,667 in a process.

**Choice.** A batching loop removes a client's socket from epoll, and checks those that await a reply with one `poll` in each iteration (`DirectPoller`). Each client keeps its socket, and its system calls for sending and receiving.
Only the benchmark's generators run clients on a batching loop, so an application's client is unchanged.

[An earlier attempt](client-cpu.md) polled each socket from its send on, and was dropped, since it cost the generator 0.3 µs. This one differs in two rules:

- The first poll is delayed until it finds a third of the replies. That adds latency only to the fastest third, which the benchmark counts.
- A socket that has waited for 10 ms returns to epoll for a second. The earlier limit of 128 sockets moved all at once, in the middle of a stall.

## Measurements

A node of two threads, two followers and one generator, on four cores beside compilers. One run switched the variant every 0.5 s. Figures are µs an operation from `perf`, with the first poll at an eighth of the replies.

| Part | 45,000/s: epoll | `poll` | 40,000/s: epoll | `poll` |
| --- | --- | --- | --- | --- |
| Generator: `sendto` | 7.04 | 6.57 | 6.41 | 5.96 |
| Generator: `epoll_pwait2` and `poll` | 0.61 | 1.28 | 0.51 | 1.08 |
| Node: `sendmmsg` on the I/O thread | 3.82 | 3.34 | 4.00 | 3.69 |

So the node gains 0.3 to 0.5 µs, and the generator loses 0.1 to 0.2. At saturation, the I/O threads took 0.83 cores at 80,100 lookups/s, against 0.92 at 82,000.

**No gain.** Without a second thread that shares the table of descriptors, the kernel counts no references. The 0.39 µs of `__fget_files` then moved to `fdget`: it is a cache miss, and not the atomic operation.

**On 32 cores,** at 700,000/s with much steal time, one run switched it off and on: the nodes took 11.88 and 11.53 cores, or 0.5 µs an operation less, and the generators 11.62 and 11.66. The lookup p50 was 1.00 and 0.97 ms.
