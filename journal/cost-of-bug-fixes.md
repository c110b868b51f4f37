# The cost of the bug fixes since 95d95ac

Measured on 2027-01-08: `scripts/measure-peak 10000000 20 450000`, with 16 nodes
on one host of 32 cores and `--quick` builds. 95d95ac and eea8d4c ran
alternately, three times each. No run had a wrong answer or a failed call.

| Each run, in order | 95d95ac | eea8d4c |
| --- | --- | --- |
| CPU per operation, µs | 27.5, 27.7, 27.1 | 28.0, 27.8, 27.2 |
| Lookup p50, ms | 0.85, 1.02, 0.89 | 0.86, 1.01, 0.84 |
| Lookup p99, ms | 2.4, 4.3, 2.6 | 3.6, 4.5, 2.1 |
| Lookup p99.9, ms | 10, 13, 4.3 | 134, 29, 5.1 |
| Write p99, ms | 14.3, 13.4, 9.6 | 14.6, 12.5, 7.3 |

The median CPU time per operation rose from 27.5 to 27.8 µs, about 1%, which is
less than the spread between runs of one commit.

The benchmark marked every window of both commits void because of CPU steal, so
the latencies are no valid measurement. The lookup p99.9 was higher with the
fixes in all three pairs, and the slowest lookup of the first run of eea8d4c
took 561 ms. The cause is unknown: these runs do not rule out a regression.
