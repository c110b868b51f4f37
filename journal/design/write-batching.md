# Batching of proposals and appends

At the target rate a node leads 3,500 writes a second, so nearly each had its own log entry, two appends and two acknowledgements.

0.1.0 allowed two small appends in flight to a follower. In the simulator, at 10,000 proposals/s, windows of 1, 2, 4 and 1,000 gave
0.45, 0.69, 1.00 and 2.38 packets for each entry. On a real disk the window also cost latency: entries waited for an acknowledgement,
and then missed the log commit that the follower had just started. A limit in time replaces it, for all groups of a node together.

`peak` at 450,000/s on 16 pinned nodes of one host, 3M entries, 4,000 clients, runs of 6 s with 0.1 to 0.8 s of steal. The balancer
was migrating in each run, so only the segment counts are more than an indication.

| Appends | TCP segments, thousands | Write p50 / p99 ms | Server µs for each operation |
| --- | --- | --- | --- |
| At once, without a window | 761, 812 | 4.5 / 25, 2.3 / 7.4 | 29.9, 31.1 |
| Every 0.5 ms | 785 | 2.4 / 39 | 31.5 |
| Every 1 ms | 756 (first run after the load), 641, 687 | 4.4 / 308, 3.2 / 13, 2.6 / 7.1 | 31.9, 31.2, 30.7 |
| Every 1 ms, and every fifth entry to the third replica | 530 | 2.6 / 6.9 | 29.6 |
| Release 0.1.0, with read rounds over TCP | 1,170 | 3.1 / 8.2 | 30.7 |

At this rate a node leads only 1,750 writes a second, so 1 ms collects fewer than I expected. The lazy third replica gained as much again,
and was adopted with a limit in time (4 ms). Its price is that a commit waits for two particular disks instead of any two of three,
for up to 4 ms. An earlier series, in runs of 4 s at 600,000/s, was overloaded in every variant and showed nothing.

With appends every 1 ms, before the lazy replica and with rounds 2 intervals apart, the profile still had about 6 µs of peer messages for
each operation: TCP 2.7, OpenSSL 0.7 and datagrams 2.6. These are now costs for each second, which a higher rate divides further, but
the budget of 1.2 µs at 900,000/s is not met. Small appends and their acknowledgements have since [moved to datagrams](peak-stalls.md).

## Transactions

The delays of a transaction's steps add up, so its commands are sent at once, and take the node's waiting writes with them. Only
transactions on a directory with its own partitions also skip the log's commit delay. Doing that for each rename across shards would
add several hundred log commits a second to each node. The number of commits in a row is unchanged: two for a file, and three or four for a
directory. The client was already answered at the decision. [A later change](directory-transaction-latency.md) made that three for every directory, none of which waits.

## One pacer, and its period on a real network

Read rounds and appends had a pacer each, and a rule that joined their sends. One `SendPacer` now sends appends with every second round.
A request can wait for three pacers: the poll, this one and the log's commit.

The period was an eighth of the round trip. With one node for each core, a node of a large cluster gets about 4,000 requests/s, which is below
the rate at which its loop batches. So nearly every second lookup had a round of its own. Calculated for 4,300 lookups/s:

| Round trip, ms | Old period, ms | New period, ms | Datagrams of rounds a second, old | New |
| --- | --- | --- | --- | --- |
| 1 | 0.13 | 0.5 | 7,700 | 3,800 |
| 2 | 0.25 | 0.71 | 6,100 | 2,800 |
| 5 | 0.63 | 1.1 | 3,100 | 1,800 |
| 20 | 2.5 | 2.2 | 800 | 890 |

No run on separate machines has compared the two. A quarter of the round trip was rejected: at 10 ms it alone exceeds the 2 ms that the SLO
allows beyond two round trips. Small appends are now datagrams on a quiet node too, so that they share a round's datagram.

## The parts of the write p99

4% of the writes of `peak` are renames across shards, with two commits in a row. So the write p99 is about their p75. One commit waits for the
append (0.4 ms on average), for the second replica's turn to commit (0.9 ms), and for its sync. Of the syncs, 48% took at most 0.5 ms, 89% 1 ms,
98.2% 2 ms and 99.6% 5 ms.

The background traffic of `peak` at 450,000/s, on 16 pinned nodes of an idle host with 10M entries. One run switched the variant every 0.3 s,
in random order, for 9 s each. CPU is the median of the loops and their io_uring workers, with an error of about 0.4 µs. A few slow syncs move
a p99 by over 1 ms, so the p95 is the better guide. Latencies are in ms.

| Variant | Write p50 / p95 / p99 | Rename to another directory, p50 / p95 | Lookup p99 | Node µs |
| --- | --- | --- | --- | --- |
| Before | 2.6 / 4.8 / 8.0 | 4.8 / 7.4 | 1.49 | 27.1 |
| **The source appends a prepared rename at once** | 2.6 / 4.4 / 6.5 | 4.5 / 7.0 | 1.44 | 27.2 |
| Also, both steps are `kUrgent` | 2.4 / 3.9 / 8.0 | 2.8 / 5.4 | 1.61 | 27.4 |
| The same, and other commits every 3 ms | 2.6 / 4.5 / 6.2 | 2.8 / 5.4 | 1.55 | 26.7 |
| Both steps halve the commit interval instead | 2.4 / 3.8 / 5.7 | 3.2 / 5.6 | 1.51 | 27.4 |
| A period of 300 µs | 2.6 / 4.7 / 7.3 | 4.7 / 7.5 | 1.40 | 27.0; 16% more peer datagrams |
| A round is repeated after 0.6 ms | 2.6 / 4.6 / 7.3 | 4.7 / 7.3 | 1.48 | 26.6 |
| Slices of 8 lookups | 2.6 / 4.5 / 7.2 | 4.7 / 7.2 | 1.56 | 27.0 |
| Four times the share for receiving | 2.6 / 4.5 / 6.8 | 4.8 / 7.2 | 1.45 | 26.8 |

Urgent renames are 2 ms faster, but were not kept. A commit costs a node 70 µs, and `rename` near saturation took 91 µs with them instead
of 83, and 86 with the halved interval. Where CPU is plentiful, change `kPrompt` to `kUrgent` in `GetPriority` and `WriteService::Propose`.

A second trial used 4 pinned real-time nodes of one thread, 2M entries and 8,000 clients, in three alternating runs of 6 s. Compilers shared the disk, and each run had 0.1 to 1.8 s of steal time, so the tails are weak evidence.

| Workload | Renames of files across shards | Write p50, ms | Write p99, ms | Node µs | Disk bytes for each write |
| --- | --- | --- | --- | --- | --- |
| `peak`, 120,000/s | **`kPrompt`** | 2.5, 2.4, 2.8 | 5.9, 5.9, 29 | 21.3, 22.4, 23.4 | 1,600, 2,400, 1,800 |
| | `kUrgent` | 3.1, 2.3, 2.4 | 9.5, 9.9, 7.8 | 23.4, 21.6, 21.6 | 3,100, 3,800, 3,800 |
| `rename`, 25,000/s | **`kPrompt`** | 3.0, 2.0, 2.9 | 19, 63, 42 | 133, 137, 137 | 3,700, 2,800, 2,400 |
| | `kUrgent` | 1.7, 1.6, 1.6 | 8.7, 6.9, 8.3 | 137, 140, 141 | 4,800, 3,600, 3,100 |

Urgent renames help a load of renames alone. In `peak` they nearly double the log's writes and show no gain, so they stay off. The guess that the commit interval sets the tail was wrong: on a quiet host, 0.25% of the writes
took over 10 ms with an interval of 2 ms, and 0.53% with 1 ms. [Delayed kernel workers](idle-spinning.md#the-spinning-thread-delayed-the-logs-syncs) made the syncs slow.

Profiles of `create` at 40,000/s and `rename` at 30,000/s on those nodes showed no cheap cut of a write's CPU time. The kernel has 62% and 49% of the loops' samples, and no function of ours has over 2%.
The check of a call's history and Protocol Buffers, which we suspected, are not among the large items: the library has 2% of `rename`.

In an overloaded run at 600,000/s, commits in phase on all nodes raised the write p50 from 3.2 to 3.6 ms, with the appends in phase or not.
