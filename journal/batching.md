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
leader's next. Leases remove all but the first. Several rounds in flight would remove one, for more messages; that
was not built.

## Pinning

The kernel of this VM packs waking threads onto few cores. At 400,000/s the generators' p99 lateness was 212 ms
unpinned and 2.1 ms pinned (both with steal), and 0.3 ms pinned on a quiet host.

Pinning is not a safe default. One core takes all disk interrupts (the last one here; see `/proc/interrupts`), and a
generator pinned there fell 7 s behind at 250,000/s. The runs leave that core free:

```sh
ridgeway cluster start --directory DIR --nodes 16 --pin
taskset -c 16-30 ridgeway-bench run peak --rate 400000 --clients 25000 --entries 8000000 --processes 15 --pin
```
