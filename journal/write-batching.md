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
directory. The client was already answered at the decision.
