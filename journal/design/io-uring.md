# epoll against io_uring

## Problem

Under `peak` a node spends 39% of its CPU in `sendmmsg`, 8% in `recvmmsg`, 6% on the log thread and 1% in epoll. io_uring
could replace all four. A variant had to save 5% of the server CPU without hurting latency, since it adds a dependency and
a second code path: containers often forbid io_uring, so the present path would have to stay.

## Decision

**epoll and the log thread stay.** For datagrams io_uring saves nothing. For the log, the better variant saves 3 to 4% on
`peak`, which is within the noise, and its median write was slower there.

The log later moved to `log-dsync` after all; see [log-packing.md](log-packing.md#the-cost-of-a-commit).

## What was built

[io-uring.patch](io-uring.patch) applies to `f3b7a4d` and needs Debian's `liburing-dev` (2.3). `RIDGEWAY_IO_URING`, a
comma-separated list in a node's environment, selects the variants, so one binary served all runs.

| Variant | Design |
| --- | --- |
| `receive` | A multishot `recvmsg` for each receive queue, with its own 32 provided buffers, which keeps the queues isolated and bounded. The loop waits in the ring (`SINGLE_ISSUER`, `DEFER_TASKRUN`), and the ring polls the epoll instance for the other descriptors |
| `send` | One `sendmsg` entry for each reply, on a registered socket, and one system call for the batch. Only a failure has a completion |
| `log-link` | The loop submits a direct write and a linked `fdatasync`. An eventfd reports the completion |
| `log-dsync` | The same with one write that has `RWF_DSYNC` |

A short write or a full disk falls back to the log thread, and any other error is fatal; no run exercised either. The patch is
an experiment: it has no tests, aborts where io_uring is unavailable, and does not cancel its operations at shutdown.

## Method

Linux 7.3 in the 32-vCPU VM. 4 pinned nodes on 4 cores, 8 pinned generators under `chrt --fifo 1`, 10,000 clients, 1M entries,
4 s for each run. The variants alternated three times, each on a new cluster. The higher rate of each workload is near
saturation. No run had a wrong answer or a failed request.

Latencies are those of lookups, or of writes for `create`. Steal is summed over the 12 cores. Compilers and simulations used the same
cores at a lower weight, so **differences under about 5% are noise**, and the p99 is noisier still. The log variants on `lookup`
show this: that workload commits nothing, yet they differ from the baseline by up to 6%. The baseline's first round was the slowest
of the series, which favours every variant.

The sync of `log-dsync` runs in a kernel workqueue, outside the node's CPU time. The change in parentheses includes that workqueue's
threads, which were identified by name, so it is approximate.

## Results

| Load | Variant | Server CPU, µs | Change of the mean | p50, ms | p99, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, 100,000/s | **epoll, log thread** | 32.2, 28.5, 27.9 | | 0.74, 0.54, 0.53 | 6.1, 3.4, 4.0 | 0.11, 0.00, 0.00 |
| | receive, send | 33.4, 31.0, 29.8 | +6% | 0.74, 0.55, 0.58 | 5.9, 2.5, 4.5 | 0.00, 0.00, 0.02 |
| | log-link | 29.6, 28.6, 30.1 | 0% | 0.60, 0.55, 0.60 | 3.4, 4.1, 4.1 | 0.01, 0.00, 0.01 |
| | log-dsync | 28.1, 26.2, 28.0 | -7% (-5%) | 0.55, 0.49, 0.54 | 1.6, 1.4, 2.2 | 0.01, 0.02, 0.01 |
| `peak`, 200,000/s | **epoll, log thread** | 19.7, 17.6, 16.0 | | 60.29, 0.84, 0.65 | 759.2, 5.3, 3.7 | 0.05, 0.00, 0.00 |
| | receive, send | 18.8, 17.5, 18.2 | +2% | 1.38, 0.94, 1.23 | 249.6, 67.6, 63.2 | 0.01, 0.01, 0.01 |
| | log-link | 17.4, 16.5, 17.5 | -4% | 0.87, 0.90, 0.81 | 21.6, 40.6, 57.1 | 0.00, 0.00, 0.00 |
| | log-dsync | 17.3, 16.9, 16.9 | -4% (-3%) | 0.74, 0.66, 0.66 | 6.0, 5.4, 4.7 | 0.01, 0.01, 0.01 |
| `lookup`, 150,000/s | **epoll, log thread** | 21.4, 17.6, 17.7 | | 0.61, 0.46, 0.46 | 3.7, 0.9, 1.0 | 0.12, 0.00, 0.02 |
| | receive, send | 20.2, 18.0, 18.9 | +1% | 0.56, 0.47, 0.50 | 3.9, 1.9, 1.1 | 0.00, 0.01, 0.01 |
| | log-link | 18.5, 17.8, 19.2 | -2% | 0.48, 0.47, 0.51 | 1.1, 1.0, 1.1 | 0.02, 0.00, 0.00 |
| | log-dsync | 18.9, 17.4, 18.3 | -4% | 0.49, 0.46, 0.48 | 1.7, 2.8, 1.1 | 0.01, 0.02, 0.00 |
| `lookup`, 300,000/s | **epoll, log thread** | 13.3, 11.6, 11.1 | | 90.70, 0.64, 0.59 | 666.9, 5.6, 2.9 | 0.03, 0.01, 0.00 |
| | receive, send | 12.3, 12.1, 12.6 | +2% | 0.76, 0.71, 1.20 | 54.5, 48.0, 21.9 | 0.00, 0.02, 0.12 |
| | log-link | 11.9, 10.9, 12.4 | -2% | 0.70, 0.58, 0.83 | 28.6, 2.1, 4.9 | 0.00, 0.00, 0.00 |
| | log-dsync | 12.0, 10.7, 11.2 | -6% | 0.69, 0.54, 0.59 | 65.3, 2.9, 2.5 | 0.00, 0.01, 0.00 |
| `create`, 60,000/s | **epoll, log thread** | 54.9, 51.1, 45.8 | | 3.28, 2.75, 1.93 | 15.7, 9.9, 6.3 | 0.00, 0.00, 0.00 |
| | receive, send | 51.4, 48.1, 52.2 | 0% | 3.00, 2.29, 3.42 | 51.6, 9.6, 11.7 | 0.03, 0.00, 0.04 |
| | log-link | 51.9, 46.7, 48.1 | -3% | 2.21, 1.89, 2.02 | 9.4, 8.7, 7.0 | 0.00, 0.01, 0.01 |
| | log-dsync | 43.9, 44.4, 43.0 | -13% (-12%) | 4.49, 4.46, 4.26 | 11.4, 10.0, 13.8 | 0.01, 0.00, 0.00 |
| `create`, 120,000/s | **epoll, log thread** | 30.9, 28.7, 26.6 | | 5.67, 3.92, 2.88 | 48.0, 59.8, 55.8 | 0.03, 0.01, 0.00 |
| | receive, send | 29.6, 30.0, 34.1 | +9% | 4.92, 4.69, 5.77 | 213.9, 168.8, 1275.1 | 0.00, 0.00, 0.05 |
| | log-link | 29.3, 27.1, 26.5 | -4% | 4.14, 2.98, 2.34 | 35.1, 14.1, 10.7 | 0.00, 0.00, 0.01 |
| | log-dsync | 27.9, 26.8, 29.4 | -2% (0%) | 6.03, 5.83, 6.65 | 209.7, 21.1, 86.0 | 0.00, 0.01, 0.01 |

A second series separates the two directions, repeats the log variants in another order, and adds a quiet cluster.

| Load | Variant | Server CPU, µs | Change of the mean | p50, ms | p99, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, 100,000/s | **epoll, log thread** | 28.6, 30.5, 29.9 | | 0.55, 0.61, 0.62 | 2.8, 4.0, 1.7 | 0.01, 0.01, 0.01 |
| | receive | 29.7, 29.6, 31.9 | +2% | 0.60, 0.56, 0.69 | 1.2, 1.2, 4.3 | 0.11, 0.02, 0.15 |
| | send | 30.3, 29.4, 31.3 | +2% | 0.57, 0.58, 0.66 | 3.7, 1.3, 2.8 | 0.00, 0.03, 0.09 |
| | log-link | 28.9, 29.7, 29.8 | -1% | 0.57, 0.68, 0.65 | 2.6, 3.9, 3.1 | 0.01, 0.07, 0.02 |
| | log-dsync | 28.9, 27.9, 27.9 | -5% (-3%) | 0.56, 0.55, 0.57 | 1.6, 4.8, 2.1 | 0.02, 0.00, 0.03 |
| `peak`, 200,000/s | **epoll, log thread** | 17.1, 18.4, 18.5 | | 0.72, 1.10, 1.10 | 2.6, 39.3, 46.4 | 0.04, 0.02, 0.07 |
| | receive | 17.9, 17.4, 18.7 | 0% | 0.85, 0.76, 1.11 | 7.3, 20.2, 20.2 | 0.02, 0.00, 0.10 |
| | send | 17.8, 17.8, 18.0 | -1% | 0.89, 0.85, 0.93 | 12.6, 15.9, 4.0 | 0.00, 0.01, 0.02 |
| | log-link | 17.8, 17.6, 18.1 | -1% | 0.84, 0.87, 0.94 | 11.3, 79.2, 7.8 | 0.01, 0.01, 0.02 |
| | log-dsync | 17.7, 16.6, 17.4 | -4% (-3%) | 0.79, 0.64, 0.80 | 11.5, 50.9, 12.1 | 0.01, 0.00, 0.01 |
| `create`, 60,000/s | **epoll, log thread** | 48.9, 50.7, 51.6 | | 2.02, 2.56, 2.54 | 6.7, 46.4, 8.3 | 0.04, 0.00, 0.12 |
| | receive | 52.2, 45.7, 52.4 | -1% | 3.19, 2.34, 2.92 | 13.9, 10.4, 10.4 | 0.02, 0.02, 0.11 |
| | send | 52.0, 49.9, 51.7 | +2% | 2.67, 2.65, 3.03 | 8.3, 10.5, 11.3 | 0.00, 0.01, 0.02 |
| | log-link | 51.1, 47.7, 49.5 | -2% | 2.28, 2.39, 2.11 | 7.7, 9.6, 10.3 | 0.00, 0.02, 0.00 |
| | log-dsync | 45.1, 45.8, 49.3 | -7% (-5%) | 4.52, 4.49, 2.15 | 9.9, 10.2, 27.5 | 0.00, 0.02, 0.07 |
| `create`, 2,000/s | **epoll, log thread** | 523.5, 530.4, 585.7 | | 1.09, 0.95, 0.94 | 7.9, 29.6, 2.9 | 0.01, 0.00, 0.11 |
| | receive | 662.5, 561.6, 620.1 | +12% | 1.25, 0.81, 0.98 | 7.4, 2.9, 2.1 | 0.01, 0.02, 0.02 |
| | send | 618.7, 638.5, 643.3 | +16% | 1.16, 1.02, 0.99 | 7.7, 7.2, 7.3 | 0.01, 0.02, 0.03 |
| | log-link | 467.8, 564.9, 462.4 | -9% | 1.17, 1.06, 0.93 | 7.9, 9.5, 7.7 | 0.01, 0.03, 0.03 |
| | log-dsync | 460.9, 382.1, 441.9 | -22% (-8%) | 1.08, 1.85, 0.87 | 7.0, 9.0, 3.5 | 0.00, 0.03, 0.05 |

A third series checked the one large gain, on a host with more steal.

| Load | Variant | Server CPU, µs | Change of the mean | p50, ms | p99, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `create`, 60,000/s | **epoll, log thread** | 52.8, 54.4, 53.2 | | 3.57, 2.92, 3.38 | 28.3, 15.6, 17.7 | 2.48, 0.28, 1.98 |
| | log-dsync | 51.8, 52.0, 53.5 | -2% (+2%) | 2.16, 2.26, 2.28 | 32.5, 8.2, 60.6 | 1.71, 1.44, 1.68 |

Over the six runs of the first two series, `log-dsync` saved 4% of `peak` at 100,000/s and 3% at 200,000/s, the workqueue included.
The median of the runs' write p50 rose from 1.8 to 2.0 ms, and from 2.6 to 2.8 ms. `log-link` saved 1 and 2%.
On the quiet cluster both saved 8 to 9%, but the runs of one variant differ by up to 20%. Below saturation a loop stays busy, with smaller
batches, so those rows can understate a saving for each request.

## Why datagrams gain nothing

The time is in the UDP stack, which both interfaces call once for each datagram. The batch already shares the system call.
Shares of the nodes' profile, `peak` at 180,000/s, one run each:

| | epoll | receive, send |
| --- | --- | --- |
| `udp_sendmsg`, with the delivery on loopback | 34.6% | 35.9% |
| `udp_recvmsg` | 6.1% | 5.9% |
| The rest of `sendmmsg`, `recvmmsg`, `epoll_pwait2` and `io_uring_enter` | 6.3% | 8.0% |

So an interface without any cost would save 6%. A separate single-threaded program agrees. It sent and received 200-byte datagrams on
loopback, alternating the interfaces 5,000 times. These are medians of CPU µs for each datagram, in three runs:

| Batch | `sendmmsg` | Ring `sendmsg` | `epoll_wait` and `recvmmsg` | Multishot `recvmsg` |
| --- | --- | --- | --- | --- |
| 1 | 4.29, 4.86, 4.85 | 4.45, 5.08, 5.06 | 1.91, 2.15, 2.16 | 1.70, 2.03, 2.00 |
| 4 | 4.43, 4.21, 4.39 | 4.66, 4.43, 4.61 | 1.04, 0.94, 1.01 | 1.07, 1.00, 1.06 |
| 16 | 4.40, 3.75, 3.77 | 4.61, 3.95, 3.95 | 0.75, 0.59, 0.60 | 0.81, 0.61, 0.61 |

The ring adds 0.2 µs to each send. It wins only for a lone received datagram, by 0.1 to 0.2 µs.

## Wrong guesses

- That a multishot receive would save much of `recvmmsg`'s 8%. Three quarters of that is `udp_recvmsg`.
- That io_uring removes the log's thread. A sync always blocks some thread: `log-link` moves it to an `iou-wrk` thread of the
  process, and `log-dsync` to a kernel workqueue, because this disk has a write cache and no FUA.
- That `log-dsync` saves 13% of `create` at 60,000/s, as the first series suggests. In the five runs with a large gain the p50 was
  4.3 to 4.5 ms, against 1.9 to 3.6 for the log thread; slower commits are fewer and larger. In the other four the p50 was 2.2 to
  2.3 ms, and the gain was gone once the workqueue is counted. The slow runs may be those in which another job held the core that takes
  the disk's interrupts, where the workqueue runs; that is not proven.
- That `SCHED_IDLE` keeps other jobs off the measured cores. With `kernel.sched_autogroup_enabled` each session gets an equal share
  whatever its policy. In the trial runs, which are not listed, generators at about half utilization were up to 7 s late, partly beside another
  benchmark. Hence `chrt`, and a nice value of -20 for the nodes' autogroups.

## Not tried

`SQPOLL` spins a kernel thread, which costs a core for each loaded node. Zero-copy sends do not pay for replies of a few hundred bytes, and
loopback copies anyway. The peers' TLS connections (5% of the profile) stayed on epoll. `log-dsync` deserves a new
measurement on a disk with FUA or without a volatile cache, where it needs no thread at all.

## The loop must not start the write

`log-dsync` submitted its write with `RWF_NOWAIT`, and we assumed that the call could then not block. It can: ext4 updates the file's
time under a journal handle whatever that flag says. With a stalled disk, the loop stopped in `io_uring_enter`, and so did all lookups.

| Option | Result |
| --- | --- |
| Avoid the time update | No flag of `open` does that. `lazytime` is the operator's choice, and fixes one wait of one file system |
| The log thread | Three wake-ups for each commit, and it missed the write SLO on pinned real-time nodes |
| The log thread submits to the ring | The completion's task work wakes the submitter, so two wake-ups. Not built |
| `IOSQE_ASYNC` | One wake-up: a worker starts the direct write and sleeps, and the loop gets the completion |
| **The same, with the worker of a pinned real-time loop on that loop's core, and `sched_yield`** | Chosen. The worker inherits the loop's priority, so it could not preempt a loop on any other core |

Three pinned real-time nodes, `peak` at 60,000/s for 3 s, three alternating rounds. Compilers kept all 32 cores busy, so only the CPU
time of the helper thread is a firm result. The generators had no real-time priority, and the tails are omitted.

| Variant | Helper thread, µs a commit | Mean commit, ms | Write p50, ms | Server CPU, µs |
| --- | --- | --- | --- | --- |
| The loop starts the write | 0 | 1.62, 1.44, 1.56 | 5.8, 4.9, 3.7 | 23.9, 29.2, 25.0 |
| **Worker on the loop's core** | 55, 65, 53 | 1.54, 1.69, 1.50 | 4.0, 7.9, 4.1 | 26.1, 27.7, 27.5 |
| Worker on any core | 74, 68, 53 | 1.55, 2.06, 1.25 | 4.9, 5.1, 5.5 | 28.5, 24.5, 24.5 |
| Log thread | 144, 159, 136 | 0.49, 0.60, 0.50 | 2.5, 2.9, 2.9 | 28.1, 29.1, 24.6 |

The worker's time includes the submission, which the loop did before. At 500 commits a second it is at most 3% of a core. These runs
cannot show what pinning the worker gains, since 29 cores had no real-time thread.

Unexpected: on this saturated host the log thread committed three times faster than any io_uring variant. The likely cause is that the
flush of `RWF_DSYNC` runs in a kernel worker of normal priority, while the log thread is real-time. That was not traced.

Two more calls of the same kind were on the loop. The last `close` of a file can free blocks, so a short-lived thread now makes it.
And `io_uring_setup` under systemd's `SystemCallFilter` ends the process with `SIGSYS`. Disabling io_uring under every filter would
penalize each container, so a forked child tries the three calls first.

## A lost completion

After commits moved to a worker (`IOSQE_ASYNC`), a node's log sometimes stopped for ever: in 4 of 9 runs of a minute with 24,000 creates a
second. The node gave up its leaderships, so nothing failed until a second node of a group had stopped. It first showed as an `admin split`
that never returned.

With `IORING_SETUP_DEFER_TASKRUN`, the eventfd announces pending work, and the loop must ask the kernel to run it. The first guess was
that the loop skipped this request while it had no write in progress. That explains only a part. Two standalone programs wrote to a memfd:

| Ring | Completions without an event |
| --- | --- |
| `DEFER_TASKRUN`, as in the product | 7 of 0.3M |
| `DEFER_TASKRUN`, with the request at every event | 4 of 11.7M |
| **Without `DEFER_TASKRUN`** | 0 of 12.0M |

The flag is gone. A commit now interrupts the loop's thread once; that cost was not measured. The unit test finds the old fault in about
one run of six.

A poll every 10 ms had been added for the same fault. It and the eventfd are gone too: the loop watches the ring's own descriptor, which is
level-triggered and readable exactly while a completion waits.
