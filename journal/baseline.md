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
