# The cost of the safety fixes after 0.2.0

The checks of copies and forks, the version gate, the quota allowances and the reading back of files all run on a loaded node. So `peak` ran on 8d5d1b33, which has them,
alternating with fcf0ff44 (0.2.0). **No cost is measurable, no request failed, and no answer was wrong.** Neither build met the SLO in every window.

32 AMD EPYC cores, 16 nodes and 15 generators, pinned and real-time; 25,000 clients, 10M entries, 20 s, no profile-guided optimization. Each run of 450,000/s had a new cluster, and started 8 s after its load.
Before each pair, a bare confirming echo held 1,500,000/s with a p99 of 1.5, 1.7 and 1.5 ms, and 8.3 to 8.6 µs of server CPU.

| Rate | Build | Lookup p99, ms | Write p99, ms | Server µs | Generator µs | Steal, s | Windows in the SLO, of 6 | Void |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 450,000 | fcf0ff44 | 1.9, 2.3, 2.5 | 11.7, 7.7, 12.8 | 27.2, 27.3, 26.9 | 23.7, 23.6, 23.3 | 5.6, 0.9, 1.0 | 1 | 2 |
| 450,000 | 8d5d1b33 | 1.5, 1.9, 2.3 | 10.0, 11.3, 8.8 | 27.0, 26.8, 27.8 | 23.6, 22.9, 23.9 | 1.2, 0.3, 2.0 | 2 | 1 |
| 400,000 | fcf0ff44 | 2.0, 1.8, 1.8 | 10.2, 7.7, 8.1 | 29.3, 29.3, 29.3 | 25.4, 25.1, 25.2 | 12.5, 1.0, 1.4 | 4 | 2 |
| 400,000 | 8d5d1b33 | 1.6, 1.8, 2.0 | 10.0, 7.2, 7.1 | 29.0, 29.0, 30.0 | 25.1, 24.7, 25.8 | 2.4, 0.3, 5.6 | 2 | 3 |

An earlier series at 450,000/s, on another machine, had only part of the fixes (3719f655). Its lookup p99 was 1.7, 1.6 and 3.3 ms against 1.7, 1.8 and 1.7, with 3 against 2 windows, and
27.0 to 27.8 µs against 26.9 to 27.3.

In both series the slowest single lookup was the new build's: 119 against 39 ms, and 435 against 52 ms. Its other four runs at that rate stayed below 18 ms. These two were not traced.
