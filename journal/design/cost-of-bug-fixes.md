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

## The second set of fixes

The same method, with 95d95ac and 6386e36. Each run then added `isolation` with
one overloaded shard, 5,000 clients and 100,000 operations/s for 18 s. No run had
a wrong answer or a failed call. The host's cores waited for 1 to 12 s in total
during a run of 76 s; we did not record whether the benchmark voided a window.

| Each run, in order | 95d95ac | 6386e36 |
| --- | --- | --- |
| CPU per operation, µs | 27.0, 26.5, 26.9 | 27.0, 26.6, 26.7 |
| Lookup p50, ms | 0.83, 0.78, 0.80 | 0.81, 0.79, 0.78 |
| Lookup p99, ms | 2.3, 1.6, 1.5 | 1.8, 2.0, 1.5 |
| Lookup p99.9, ms | 6.2, 9.0, 3.6 | 8.1, 12.4, 5.6 |
| Slowest lookup, ms | 18, 16, 11 | 23, 34, 32 |
| Write p99, ms | 11.3, 10.3, 8.5 | 12.6, 11.3, 8.8 |
| `isolation`: lookup p99 ratio of colocated shards | 1.40, 1.46, 1.44 | 1.15, 1.22, 1.15 |
| Their write p99 ratio | 2.10, 2.97, 1.46 | 0.57, 1.84, 2.02 |
| A new client's lookup p99 ratio | 2.9, 2.8, 2.7 | 4.0, 3.1, 2.7 |

CPU time is unchanged. The lookup p99.9, the slowest lookup and the write p99 were
higher with the fixes in all three pairs, for an unknown cause. New clients miss
P5's factor of 2 in every run of both commits, and writes in one run with the fixes.

## The third set of fixes

The first method, with 95d95ac and 05a6e68, on 2027-01-09. No run had a wrong
answer or a failed call, and none met the SLO in every window. A mistake in the
command lost the percentiles.

| Each run, in order | 95d95ac | 05a6e68 |
| --- | --- | --- |
| CPU time of the host, with the load and the generators, s | 798, 781, 803 | 824, 832, 837 |
| Longest stall, ms | 58, 39, 61 | 37, 22, 223 |
| Total wait of the host's cores, s | 51, 30, 22 | 2, 15, 17 |

The median CPU time rose by 4%, and was higher in all three pairs. Neither that
nor the stall of 223 ms is traced.

## Release 0.2.0

The first method, with 95d95ac and df54d801, on 2027-01-09. No run had a wrong
answer or a failed call.

| Each run, in order | 95d95ac | df54d801 |
| --- | --- | --- |
| CPU per operation, µs | 26.9, 27.4, 27.3 | 27.3, 27.8, 27.8 |
| CPU time of the host, s | 826, 826, 821 | 832, 834, 834 |
| Lookup p50, ms | 0.85, 0.86, 0.86 | 0.91, 0.90, 0.90 |
| Lookup p99, ms | 2.7, 2.3, 2.4 | 2.9, 3.1, 3.2 |
| Lookup p99.9, ms | 5.9, 12.2, 5.8 | 6.5, 15.6, 21.9 |
| Write p99, ms | 13.0, 11.1, 9.2 | 11.1, 9.6, 9.7 |

All fixes together cost 1.7% of the CPU time per operation. CPU steal voided every
window of both commits, but each lookup percentile was higher with the fixes in all
three pairs. That is not traced.

A set with d14736b3 had much more steal: 25 to 27 µs per operation before the fixes
and 26 to 28 after, with a lookup p99 of 18 to 700 ms before and 587 to 1,275 after.
