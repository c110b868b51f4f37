# The baseline

The tag `baseline` is commit `973d2c8`: the first version that ran the main job end to end, with authentication and the
balancer on and with no tuning.

    ridgeway cluster start --directory DIR --nodes 12
    ridgeway-bench run peak --entries 10000000 --clients 25000 --rate 220000 --duration 120

One run on a 32-core EPYC VM that was also compiling and running other clusters (load average up to 63), so the latencies
say little about the system:

| Measure | Value |
| --- | --- |
| Achieved | 219,966 operations/s |
| Wrong answers, failed requests | 0, 0 |
| Splits and migrations, none by hand | 246 and 248, of which 4 and 32 during the run |
| Server CPU | 35.6 µs an operation, 7.8 cores |
| Resident memory | 100 bytes an entry replica |
| Lookup p50, p99 | 126 ms, 4.0 s; the generators alone were 96 ms and 4.0 s late. The SLO was missed |
| Longest write hold | 1,184 ms |
| Loading | 456,000 entries/s |

## Against the tuned version

`baseline` and `b412143` ran alternately, three times each, on one otherwise idle 32-vCPU VM, with 8M entries, 16 nodes
pinned to cores 0-15 and 15 generators pinned to cores 16-30 ([the commands](batching.md#pinning)). `baseline` has no
`--pin`, so `taskset` pinned the same threads. Each run used a new cluster for three workloads in a row. The build step
touched and freed 90 GiB. No run had a wrong answer or a failed request, and each achieved its offered rate.

Latencies are p50 / p99 / p99.9 in ms. CPU is µs an operation. Steal is in vCPU-seconds.

`peak`, 300,000/s, 25,000 clients, 20 s:

| Version | SLO | Lookup | Write | Server CPU | Generator CPU | Generator lateness (max) | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | Missed | 0.67 / 5.87 / 44.8 | 2.36 / 21.0 / 75.0 | 53.2 | 36.4 | 0.04 / 0.76 / 21.4 (64) | 5 |
| `baseline` | Missed | 0.62 / 2.93 / 24.4 | 2.09 / 8.22 / 25.2 | 53.1 | 36.0 | 0.03 / 0.49 / 13.6 (43) | 1 |
| `baseline` | Missed | 0.77 / 4.65 / 35.4 | 3.10 / 13.0 / 38.5 | 49.4 | 36.8 | 0.04 / 1.31 / 19.8 (58) | 28 |
| Tuned | Missed | 0.81 / 1.86 / 14.9 | 2.26 / 8.13 / 20.1 | 44.2 | 30.3 | 0.05 / 0.25 / 6.5 (43) | 2 |
| Tuned | Missed | 0.86 / 2.25 / 19.9 | 2.46 / 8.32 / 26.0 | 44.5 | 31.2 | 0.06 / 0.52 / 10.4 (54) | 7 |
| Tuned | Missed | 0.83 / 2.00 / 18.0 | 2.31 / 7.27 / 19.8 | 44.1 | 30.5 | 0.05 / 0.25 / 10.0 (47) | 1 |

`lookup` at 500,000/s for 4 s, and `create` at 100,000/s for 3 s, with 1,000 clients. Every run met the SLO:

| Version | Lookup | Server, generator CPU | Lateness p99 | Create | Server, generator CPU | Lateness p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 0.44 / 1.57 / 4.95 | 29.1, 24.9 | 0.24 | 2.41 / 5.54 / 10.8 | 110.5, 58.6 | 0.23 |
| `baseline` | 0.42 / 1.07 / 6.00 | 29.2, 24.8 | 0.14 | 2.25 / 6.42 / 21.8 | 112.8, 58.4 | 0.28 |
| `baseline` | 0.45 / 1.61 / 6.78 | 29.3, 25.0 | 0.33 | 2.47 / 5.80 / 8.22 | 105.7, 59.1 | 0.26 |
| Tuned | 0.72 / 1.10 / 1.64 | 22.5, 19.6 | 0.17 | 2.05 / 4.03 / 5.18 | 113.2, 57.6 | 0.14 |
| Tuned | 0.76 / 1.38 / 2.67 | 23.1, 20.6 | 0.19 | 2.34 / 6.65 / 12.5 | 108.8, 59.3 | 0.25 |
| Tuned | 0.74 / 1.22 / 2.15 | 22.9, 20.1 | 0.18 | 2.42 / 5.73 / 8.85 | 106.5, 59.9 | 0.16 |

By the medians, tuning cut server CPU by 17% on `peak` and 22% on `lookup`, and `peak`'s lookup p99 from 4.65 to 2.00 ms.
It raised the lookup p50 by 24% on `peak` and 68% on `lookup`. `create` did not change: at 6,250 requests/s for each
node it is below the rate at which batching starts.

## The baseline against 0.1.0

`peak` at 130,000/s for 20 s, 4M entries and 10,000 clients, on 6 pinned nodes with 7 pinned real-time generators; each version with its own
generator. The second version is `6287b40`. Other checks ran on the remaining cores. Runs are in their order, and none had a wrong answer.

| Version | Lookup | Write | Server CPU | Generator CPU | Bytes | Redirects | Windows in the SLO, of 2 | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 0.39 / 2.18 / 11.3 | 1.36 / 114 / 170 | 41.2 | 36.0 | 91 | 38,545 | 0 | 0.3 |
| 0.1.0 | 0.56 / 1.23 / 2.3 | 1.85 / 19.9 / 33.8 | 33.7 | 28.7 | 82 | 1,751 | 0 | 0.3 |
| `baseline` | 0.47 / 2.49 / 10.1 | 1.42 / 11.0 / 21.2 | 42.0 | 37.3 | 90 | 47,014 | 0 | 0.4 |
| 0.1.0 | 0.61 / 1.83 / 3.8 | 1.86 / 5.4 / 8.6 | 34.1 | 28.7 | 82 | 2,619 | 1 | 3.7 |
| `baseline` | 0.74 / 6.91 / 45.1 | 2.65 / 12.6 / 46.9 | 41.2 | 38.8 | 92 | 13,388 | 0 | 23 |
| 0.1.0 | 0.86 / 6.19 / 25.2 | 3.26 / 11.3 / 25.6 | 36.0 | 31.8 | 82 | 753 | 0 | 37 |

By the medians, server CPU fell by 17%, the generators' by 23% and the lookup p99 from 2.5 to 1.8 ms. The lookup p50 rose by 30%, from batching.
