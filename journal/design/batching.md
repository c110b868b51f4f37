# Batching and pinning

## Problem

On this VM a wake-up costs more than a lookup. A loop that each packet wakes is 85% busy at 12,000 requests/s, and
30% of its profile is the scheduler. The setup of the runs is in [the roofline](roofline.md).

## Decision

Above 10,000 requests/s a loop sleeps outside epoll until its next poll time, so senders wake nobody, and the log
commits once in ten intervals. A quiet loop is unchanged. A few synchronous clients would slow down under batching;
that lowers the rate, which ends the batching, and the pacer then backs off for 500 ms.

| Interval | Rate of `peak` | Server CPU | Lookup p50 | Lookup p99 |
| --- | --- | --- | --- | --- |
| Off, unpinned | 600,000/s offered, 588,000 achieved | 25.7 µs | Saturated | |
| 200 µs, unpinned | 600,000/s offered, 563,000 achieved | 26.3 µs | Saturated | |
| 200 µs | 400,000/s | 30.6 µs | 1.29 ms | 3.9 ms (steal) |
| **100 µs** | 400,000/s | 34.6 to 34.9 µs | 0.88 to 0.98 ms | 2.0 to 2.2 ms; 8.2 with steal |

Wrong guess: that batching would raise the peak rate. A saturated loop never sleeps, so it batches anyway. Batching
saves CPU only below saturation, and the pinned run without it, which would show how much, was not made.

A read takes about five intervals: it waits for a poll, for the previous round, for the follower's poll and for the
leader's next. Leases remove all but the first. Several rounds in flight remove one, for more messages.

## First attempts at a shorter tail

`peak` at 400,000/s for 20 s, pinned, on `b412143` with each setting; every run is listed. All missed the SLO, and none
had a wrong answer or a failed request. The 50 µs interval applied to nodes and generators, with commits still 1 ms
apart. Latencies are in ms.

| Rounds in flight | Interval | Server CPU, µs | Lookup p50 | p99 | p99.9 | Write p99 | Attempts timed out | Note |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **1** | **100 µs** | 35.1 | 0.93 | 2.10 | 27 | 7.5 | 619 | |
| **1** | **100 µs** | 34.7 | 0.96 | 4.08 | 38 | 10.4 | 20,055 | |
| **1** | **100 µs** | 31.3 | 1.52 | 15.7 | 138 | 30.8 | 62,897 | Steal |
| 2 | 100 µs | 37.2 | 0.86 | 2.95 | 44 | 8.5 | 80 | |
| 2 | 100 µs | 38.4 | 0.96 | 9.83 | 64 | 37.7 | 25,457 | Migration chunks of 64 entries, not 256; 179 migrations, not 31 to 51 |
| 4 | 100 µs | 37.4 | 0.78 | 2.49 | 39 | 8.1 | 52 | |
| 4 | 100 µs | 36.9 | 0.79 | 2.54 | 53 | 9.4 | 21,664 | |
| 4 | 100 µs | 33.6 | 1.16 | 5.73 | 48 | 17.7 | 101 | Steal |
| 1 | 50 µs | 36.9 | 0.70 | 2.29 | 40 | 8.0 | 34 | |
| 1 | 50 µs | 37.2 | 0.74 | 21.6 | 164 | 43.8 | 103,185 | |
| 1 | 50 µs | 36.3 | 0.79 | 3.82 | 44 | 14.4 | 9,128 | Steal |
| 2 | 50 µs | 38.3 | 0.67 | 61.1 | 234 | 78.6 | 208,907 | |
| 4 | 50 µs | 38.8 | 0.60 | 2.34 | 36 | 9.0 | 10,813 | |
| 4 | 50 µs | 38.9 | 0.69 | 38.3 | 152 | 76.0 | 104,798 | |

Wrong guess: that the p99 follows the median. Four rounds cut the p50 by 17% and the shorter interval by 24%, each for
about 6% more server CPU, but no run beat the default's best p99. Two kinds of stall set the tail:

- The [generators' stalls](roofline.md#open-the-generators-stall), in every run.
- In 9 of the 14 runs, over 9,000 attempts timed out and some got `not_leader`. That includes the three runs with a p99
  above 20 ms, all at 50 µs and without steal. The cause was not found.

Not tried: shorter turns for list pages and reclamation, and skipping the batching sleep during a round.

## Pinning

The kernel of this VM packs waking threads onto few cores. At 400,000/s the generators' p99 lateness was 212 ms
unpinned and 2.1 ms pinned (both with steal), and 0.3 ms pinned on a quiet host.

Pinning is not a safe default. One core takes all disk interrupts (the last one here; see `/proc/interrupts`), and a
generator pinned there fell 7 s behind at 250,000/s. The runs leave that core free:

```sh
ridgeway cluster start --directory DIR --nodes 16 --pin
taskset -c 16-30 ridgeway-bench run peak --rate 400000 --clients 25000 --entries 8000000 --processes 15 --pin
```

## Real-time priority removes the generators' stalls

In these runs one generator at a time was off the CPU for about 50 ms, every 3.1 to 3.2 s, even with no steal. Touching
memory beforehand and a private network namespace changed nothing. Four more runs of `peak`, at 300,000/s for 20 s,
varied the priority of `ridgeway-bench` alone. None had a wrong answer or a failed request.

| Priority | Rounds in flight | Steal, vCPU-s | Maximum lateness | Lookup p50 / p99 / p99.9 | Write p99 | Server CPU, µs | SLO |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 1 | 173 | 80 | 2.02 / 8.91 / 50.9 | 22.4 | 35.4 | Missed |
| Nice -20 | 1 | 152 | 61 | 1.60 / 6.29 / 41.9 | 19.9 | 37.3 | Missed |
| `chrt --fifo 1` | 1 | 55 | 10 | 0.82 / 5.73 / 13.8 | 19.0 | 43.6 | Missed; the second window's p99 was 1.75 |
| `chrt --fifo 1` | 4 (not in the product) | 0 | 7 | 0.62 / 1.13 / 2.80 | 7.4 | 46.0 | Met |

The periodic stall was in all 16 instrumented runs without `chrt` and in neither run with it, so it is scheduling inside
the VM, not steal. Which task takes the core is not proven. Two were busy enough in a 12.6 s sample: a supervisor
process of the VM (0.39 s, nearly all in the kernel) and one `ridgeway-bench` process, probably the monitoring parent
(2.0 s). Run the generators as `chrt --fifo 1 taskset -c 16-30 ridgeway-bench ...`.

These stalls hid any effect of the settings above on the p99, so that comparison should be repeated under `chrt`. The
last row is one run, and has no counterpart with one round on a quiet host.

## Rounds, intervals and priorities on a quiet host

`peak` with 20M entries for 20 s, after the [route feed](client-routing.md#the-route-feed), on a host with steady CPU. Generators and
event loops had real-time priority, and the log threads did not, except in the last row. Cells are lookup p50 / lookup p99 / write p99 in
ms, and server CPU in µs. Each is one run; * marks more than 1 vCPU-second of steal, and bold a run within the SLO.

| Rounds | Interval | Commits | 250,000/s | 350,000/s | 450,000/s |
| --- | --- | --- | --- | --- | --- |
| 1 | 100 µs | 1 ms | **0.75 / 1.7 / 8.1; 50.8*** | **0.78 / 1.3 / 8.1; 37.6*** | 0.81 / 1.5 / 13; 30.2 |
| 2 | 100 µs | 1 ms | **0.66 / 1.5 / 8.5; 53.6*** | 0.71 / 2.1 / 14; 39.5* | 0.85 / 230 / 3,490; 33.2* |
| 2 | 100 µs | 2 ms | **0.62 / 1.0 / 7.3; 51.1** | **0.66 / 1.1 / 9.0; 38.5** | 0.69 / 1.2 / 11; 30.8 |
| 2 | 50 µs | 2 ms | 0.45 / 0.9 / 13; 58.4 | 0.47 / 1.0 / 20; 41.9 | 0.51 / 1.3 / 28; 33.2 |
| 4 | 50 µs | 1 ms | 0.43 / 1.2 / 17; 59.3* | 0.47 / 1.6 / 73; 43.4* | Saturated* |
| 2, no real-time priority | 100 µs | 1 ms | **0.68 / 1.5 / 6.3; 52.3** | 0.75 / 1.5 / 7.2; 39.0 | 0.83 / 1.9 / 8.5; 31.5 |

Two rounds are kept: 15% off the median for 2% more CPU, and more on a network with a real round trip. Spinning instead of sleeping
cut the median to 0.48 ms at 300,000/s, for 16 busy cores instead of 12.

Without real-time priority, a stall of 60 to 70 ms every few seconds missed the p99.9 in two windows of six. The only other busy task
in a profile was the kernel's `kdamond`, this VM's memory monitor. With it, the log threads waited for a loop to sleep, which the shorter
interval made worse. So under a real-time policy the log thread now runs one priority above the loops, and long work leaves that policy.

## The client's cache misses

A generator spends half of its CPU in user space, mostly on cache misses, as a real client does between two requests. `lookup` at
130,000/s, alternating:

| Generator CPU, µs | Runs | Kept |
| --- | --- | --- |
| Before | 29.1, 28.0, 28.6 | |
| Prefetching whole objects, inline vectors, flushing one lane | 27.4, 28.3, 27.8 | Yes |
| Also huge pages | 26.1, 26.1, 26.4 | No: their faults raised the p99.9 from 2 to 9 ms |

## A saturated real-time loop stalls every node's disk

With real-time priority, one overloaded shard raised the write p99 of all shards from 5 to 772 ms, and a checkpoint's start took 1.7 to
3.5 s. A loop that never sleeps starves the kernel workers of its core, and any node's sync may need them. Such a loop now sleeps for 50 µs
after each busy millisecond: the same test gave 12 ms.

The other task of the periodic stalls is probably not `kdamond` but the VM's supervisor, which runs at nice -10.
