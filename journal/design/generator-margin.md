# The generator's margin at 750,000/s

**Problem.** At full size, a generator took 13.8 µs an operation and was about 75% busy. Single virtual CPUs ran slower by a third for seconds, and their generators then fell behind by up to a second.
Of those 13.8 µs, the kernel had 9.3: the send 6.0, the receive 1.3, epoll 0.6 and the sleeps 1.0, which vanish under a backlog. No function in user space had over 0.22.

**Method.** One generator with 1,667 clients and three nodes, on four cores beside compilers. The host's speed varied by a third between runs, so one run switched the variant every 40 to 300 ms where that was possible.

## Changes

| Change | Gain by itself |
| --- | --- |
| The heap returns to huge pages after the fork | User time, as a fraction of the unchanged kernel time: 0.61 and 0.54 before, 0.53 and 0.48 after. About **0.5 µs** |
| The loop receives the first reply of every ready client, and then runs their handlers | At saturation, 0.4, 5.0, 2.4, 4.9 and 1.5% more lookups. About **0.3 µs**, of which `recvmsg` in place of `recvmmsg` is a quarter (-0.4, 1.3 and 1.2%) |
| Histograms are written in batches | Their samples fell from 0.7 to 0.9 of those of the cipher's set-up, which did not change, to 0.3. About 0.08 µs |
| [Direct polling](direct-polling.md) | None here; 0.3 to 0.5 µs in the nodes |
| [The spinning thread](idle-spinning.md#the-spinning-thread-took-4-from-a-saturated-loop) | 3% at saturation |

**The huge pages were missing where they mattered.** The generator asked for them, and 85% of its heap had them. But it is a forked child, and its first allocations reuse 14 MB of the parent's heap, whose huge pages
the first write splits. The clients were there. The sign was that the profile's hottest instructions were prefetches, which wait only for a TLB miss. In this virtual machine, a dependent load from one of 16,384 pages took
180 to 430 ns, against 23 to 58 in huge pages.

## No gain

| Idea | Result |
| --- | --- |
| The programs' code in huge pages | User time of the loops 13.2 and 13.0 µs; of the generator 6.51 and 6.49 |
| The node's heap in huge pages, with 3M entries | User time as a fraction of kernel time: 1.13 and 1.15. The tree has them already |
| A cache of AES key schedules, from a request to its reply | Not built. It could save 0.11 µs a side, but 90 schedules in flight need a table that leaves the second-level cache |

## What is left

About 1.7 µs of a send are serial cache misses on the kernel's file and socket of a client that last ran 30 ms ago, which user space cannot prefetch. Another 1.9 µs are the delivery to the node, which loopback charges to the sender.
