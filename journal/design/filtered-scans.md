# `find --server` and `du`

Goal: 20M entries/s without breaking the lookup SLO (p99 of 2 ms).

Setup: 10M entries of the benchmark's namespace, 6 nodes and 6 shards on one 32-core host that other
jobs kept at a load average of 30 to 55. Wall times are therefore noisy. CPU times are less so.

## What was wrong

My guess was throughput. It was not: one shard alone scanned 10M entries/s, and six together 14M to 26M/s
in the first runs, with the start of the command included. The gap was latency. With a `find` running
in a loop, the p99 of 10,000 lookups/s went from 0.8 ms to 3.2 ms. A client keeps 64 filtered pages in
flight, a page takes about 200 us, and lookups stood behind those pages in the replica's one FIFO queue.

A profile also showed `UnpackName` on top, at 17%, for names that a filtered scan discards.

## Changes

- **A.** A replica has two `ReadService` objects, one for frames that start with a scan. Each takes its own
  turn in a loop iteration, so a lookup waits for one page in each iteration.
- **B.** `EntryTree::Scan` takes a filter that sees the attributes first. A name is decoded only for a selected
  entry, a directory, or the end of a page.

Three alternating rounds, each after a restart. The host was least busy in the third.

| | Before | A | A and B |
| --- | --- | --- | --- |
| Lookup p50 during `find`, ms (without: 0.75, 0.36, 0.31) | 1.70, 1.02, 0.77 | 0.98, 0.97, 0.66 | 0.62, 0.56, 0.56 |
| Lookup p99 during `find`, ms (without: 8.1, 3.8, 1.6) | 9.5, 6.4, 1.7 | 6.6, 6.4, 1.3 | 4.4, 3.9, 1.2 |
| Server CPU for an entry, ns | 123, 100, 100 | 176, 118, 100 | 61, 91, 87 |
| M entries/s, whole command | 26, 37, 40 | 20, 25, 40 | 59, 35, 40 |

The p99 row is mostly the host's noise: in two rounds the SLO was missed with no `find` at all. The p50 row
has the same order in every round. A changes no CPU cost in principle, and its first two CPU figures
are unexplained. These figures should be taken again on a quiet host.

## Not done

- Fewer pages in flight would also shorten the queue, but would slow the scan on many shards, and would not
  protect lookups from several scanning clients.
- Scanning a pinned tree on a background thread would take pages off the event loop altogether. Each page
  would then need its own pin, and a second check of intents.
