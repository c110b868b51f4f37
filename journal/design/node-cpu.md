# What separates a node from the bare echo

**Problem.** `peak` took 20 µs an operation at 600,000/s, against a target of 14, and [an earlier entry](main-job.md) put the rest down to the kernel. **The target is still missed.** These changes gain about 0.5 µs.

**Method.** Four cores of a busy virtual machine without hardware counters, so `cpu-clock` samples with call graphs. Three nodes at 22,000/s each had an interval of 400 µs, which gives the batches of a node at 88,000/s.
Totals varied by 10% between runs; the sample counts of one part are steadier.

| Part | µs | In the echo |
| --- | --- | --- |
| Sending the reply, with its delivery | 4.4 to 5.0 | Yes |
| Receiving, with the key derivations | 1.2 to 1.5 | The system call |
| Sleeps and polls | 1.1 to 1.4 | Yes |
| Peers' messages | 1.6 | Only the rounds |
| Lookups; apply on three replicas; commits; load samples | 1.1; 1.1; 0.5; 0.3 | No |
| AES-GCM; all else, with no function above 0.06 | 0.55; 1.8 | No |
| All samples | 14.2 to 15.1 | 10.5 of CPU time, with the same interval |

## Changes

| Change | Gain by itself |
| --- | --- |
| [Bundles](peer-bundles.md) | 0.3 µs |
| The loop polls the I/O thread's rings from a timer, in place of an eventfd, and the thread polls a quiet socket one time in four | Two system calls and an epoll callback fewer in each 100 µs, by estimate 0.2 µs. One node at 90,000/s took 13.6, 12.6 and 11.5 µs before, and 12.7, 11.9 and 12.4 after, which shows nothing |
| `LocationCache`, for redirects and route queries under load | **None shown.** With 3 shards and 5,000 redirects in a run, it mostly missed: 5.0, 3.1 and 5.7 µs a redirect before, and 2.6, 5.8 and 6.8 after. It is meant for 25,000 redirects in a second, where building the locations took 29% of one loop on 32 cores. Remove it if such a profile shows no gain |

The shifted seeds exposed a false flood. After a general overload, overdue frames that were older than a shard's backlog counted as arriving within 1 ms, or 760,000 a second, and started a read plan in 2 of 12 seeds.
The rate is now taken over the span of the arrivals.

## Ideas without gain

One thread sent batches of 16 to 8,000 sockets in another core's epoll set, with the variants in random order. Medians of two runs, in µs a datagram:

| Default | `IP_PMTUDISC_DO`, as the node has | `IP_PMTUDISC_PROBE` | `SO_NO_CHECK` | Wildcard address | `SO_DONTROUTE` | `SO_BINDTODEVICE` | `sendto` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4.41, 4.97 | 4.30, 4.79 | 4.26, 4.65 | 4.28, 4.66 | 4.27, 4.62 | 4.30, 4.78 | 4.33, 4.74 | 4.34, 4.71 |

Over half of a send is the receiver's side: the lookup of its socket, its queue, and its epoll callback. No option of the sender reaches that.

| Idea | Result |
| --- | --- |
| `fallocate` for the segments of large commits, which now extend their file | 24 KiB with its sync: 67 to 85 µs of CPU when appended, 72 to 81 after `fallocate`, and 31 to 45 as an overwrite. Zero-filling those segments too would save about 6% of `create`, and double its log's disk writes. Not done |
| Zero-filling as the cause of slow syncs | Eight writers had a p99 of 4.9 to 5.4 ms beside each of five ways of filling, and 5.5 beside none. The disk was shared with compilers, so this is open for a quiet one |
| A cache of the clients' derived keys | Not built: at most 0.3 µs, less a cache miss, for 4 MB in each reader |

## Untried

- Appends leave every 0.8 ms, but a follower commits every 2 ms. If its acknowledgement named its next commit, one append just before that would replace 2.5, and a write would wait once instead of twice.
- A follower could apply several entries in one prefetched group. An entry of `peak` has only a few writes.
- A rename across shards waits twice for the commit interval, and decides the write p99. Half the interval should cut it by over 1 ms, for about 0.4 µs. The write p99 was not changed.
