# One deadline for each write

## Problem

P4 gives a write 500 ms until its answer or a retryable refusal. The write queue, the lock queue and the renames each had a timer for that, and a write in the log
had none. With a destination whose syncs took 300 ms, `migration_delay_test.cc` saw no reply for 889 to 913 ms.

## Decision

A write in the log cannot be withdrawn, but a refusal need not be final. So `WriteService` refuses every write that is unanswered after 450 ms, and keeps it pending. The same
cases now get their first reply after 451 to 477 ms, and their result no sooner than before.

That made two mechanisms redundant. A slow rename was refused, forgotten, and replayed when its prepare succeeded; now it stays pending. The write queue swept its flows every 5 ms;
now it refuses overdue work when the flow gets new work or its turn. A first version refused only on arrivals, and so kept its backlog after the last one.

Replying only to retransmissions would need no timer, but a client's timeout grows to 2 s on a slow shard.

## What remains

Simulated, with one shard at three times its capacity for single writes, and a migration:

| Clients | Longest time to an answer or a refusal |
| --- | --- |
| 10 | 56 ms |
| 300 | 314 ms |
| 3,000 | 1,175 ms |

With 3,000 clients the shard's send interval reaches 0.9 s, so a write waits that long in its client. The shard cannot do better: a refusal costs as much as an answer. The library
could return `unavailable` for a write that is unsent after 500 ms, but the caller would only repeat it, and a write whose datagram was dropped is in doubt.

## Recovery from an overload of writes

4 real-time nodes on a shared host; 6,000 clients offered 290,000 creates/s for 8 s, beside 30,000/s from 1,000 others. That was about four times the capacity, since the host had 2 to 7 s of steal time in
each window. One run each, with the latency of the other clients' writes from 2 s after the end:

| Build | Goodput | p50 / p99 |
| --- | --- | --- |
| f3952c7 | 86,000/s | 692 ms / 9.4 s |
| 6477cb3 | 95,000/s | 312 ms / 7.0 s |

Both miss the target of normal latency. The cause was not traced. A new write that waits for a send interval may become overdue, and then follows the whole backlog.
