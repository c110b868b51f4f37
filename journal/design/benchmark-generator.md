# The cost of the load generator

## Problem

1.2M operations/s from 16 cores allows 13 us for each, with the client library and the kernel. Every figure below comes from a
32-core machine at a load average of 25 to 55, so they are pessimistic and noisy.

## Measurements

| What | CPU for each operation |
| --- | --- |
| `floor`: a send and a receive on one of 1,560 sockets | 7.8 and 13.7 us in two runs |
| `peak`, one saturated process with 1,560 clients | 20 to 23 us in six runs |
| `peak` at 15,000/s for each process | 41 us |
| `peak` at 5,000/s | 65 us: nearly every request costs two sleeps |
| `lookup-batch` | 4.3 us for each path |

**The goal is missed on this machine.** In a profile of a saturated process the kernel has 50%, and the functions of `bench/` with
their hashing and formatting 6%. The rest is spread over the client library and the allocator, with no function above 2.3%. That
suggests cache misses on each client's cold state, but no counter confirmed it.

Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), alternating: 19.9, 20.7 and 21.4 us without; 18.6, 20.7 and
20.2 us with. That is within the noise, so it was not adopted.

## Wrong guesses

- One process for each 40,000 requests/s assumed 13 us. At 33,000/s the processes were 88% busy. It is now 25,000.
- `blip` was first sized like steady traffic. With 5,000 clients at 4,000/s in one process, arrivals were 2 s late and the report
  blamed the client for 1.65 attempts for each answer. With two processes, and 256 arrivals in an iteration instead of 64, lateness
  was 12 ms at most and the figure was 1.006. The two changes were not measured apart.
- `blip --variant restart` in one process spent its time in 2,000 TLS handshakes: all clients were served after 6.2 s. With nine
  processes it was 1.1 s in one run, and 3.9 s in another, beside a second benchmark, whose 2 s of lateness remain unexplained.

## Loading

16 threads with batches of 16,384 files loaded 190,000 to 310,000 entries/s into four nodes with no balancer, whether or not the
root was split. The loader used 4.5 us of CPU for each entry, about 1.4 cores, so it was not CPU-bound. The goal of 1M entries/s
was not shown.
