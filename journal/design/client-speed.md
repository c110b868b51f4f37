# The client's CPU cost and latency

All figures: one client thread, 6 local nodes, one directory in 12 fragments, 3 locations a file. The 32-core host
was shared with builds and other clusters (load average 9 to 40), so runs of one version differ by up to 1.5x.

## Pending items of a batch

First guess: the more items pending, the larger the frames and the lower the cost. So a batch kept 16,384 pending.
The profile was flat and full of cache misses (the slot lookup alone had 9%): 16,384 calls take about 10 MB.

| Pending lookups | Transport | Client CPU for each path in three alternating rounds, sorted (ns) |
| --- | --- | --- |
| 16,384 | TCP | 1,719, 1,885, 2,179 |
| 4,096 | TCP | 1,230, 1,253, 1,805 |
| **2,048** | TCP | 1,145, 1,309, 1,595 |
| 2,048 | datagrams only | 1,095, 1,356, 1,897 |
| 1,024 | TCP from 32 calls | 1,164, 1,321, 1,553 |

2,048 was chosen; writes first kept 8,192, and now 2,048 too ([bulk loading](bulk-load.md)). Second wrong guess: TCP would be much
cheaper than datagrams for bulk work. For the client they are equal within the noise; the nodes' side was not
measured. TCP stays for 96 or more calls at once, since thousands of replies could overflow a datagram socket.

## Results

| Operation | Rate or latency | Client CPU |
| --- | --- | --- |
| `LookupMany`, 1M paths | 0.79M to 0.83M/s (goal: 1M/s, missed); 0.36M/s once under `perf` at load 40 | 1.2 µs a path |
| Python `lookup_many`, 1M paths | 0.65M to 0.83M/s | |
| `CreateMany`, 1M files | 0.29M to 0.32M/s | 2.8 to 3.3 µs a file |
| `List`, 2M entries | 3.0M to 4.5M/s; 1.4M and 2.2M/s under `perf` | 0.2 to 0.5 µs an entry |
| `GetDiskUsage`, 2M entries | 38M to 74M/s | |
| Blocking lookup from Python, p50 | 252 µs, 2.6 times the 96 µs of a bare UDP round trip just before | |
| Longest call of 8 threads, one node killed / stopped (one run each) | 52 ms / 249 ms | |

What is left: a call is about 600 bytes, and its timer entry is a red-black tree node (about 6% of the profile).
One timer entry for each frame and a smaller call are the next steps.

## No thread hand-off in the blocking client

A background loop thread would add two wake-ups to each call. Instead one of the waiting callers runs the loop for
all. That variant was not built and measured; a wake-up on this host costs about half of the 96 µs round trip. The
price is that nothing runs between calls, so a prefetched page can pass its deadline unnoticed. A scan therefore
requests such a page again, and fails only if a request times out while its reader waits.
