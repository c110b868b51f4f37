# Where a lookup waits under load

**Problem.** At 750,000/s an undisturbed window had a lookup p50 of 0.9 to 1.1 ms and a p99 of 1.5, so a small disturbance missed the limit of 2 ms. A lookup's own work is 0.03 ms.

**Method.** An experimental build kept a histogram for each stage, and switched its variant every 50 to 400 ms, in random order. It ran in two layouts:

- **Large:** 8 nodes of two threads and 15 generators on 32 Zen 4 threads, with 10M entries at 700,000/s. One run, with 98 s of steal time in 130 s, so its p99 says nothing.
- **Small:** one leader of two threads, two followers on one core, and one generator, at 42,000 to 58,000/s beside compilers. A busy wait for each lookup and reply emulated a higher load.

## The stages

Medians in µs, before the changes below. A stage in a node is the difference of two medians.

| Waiting for | Large | Small |
| --- | --- | --- |
| The generator's next iteration | 55 | 55 |
| The I/O thread's poll, and then the loop's | 165 | 70 and 75 |
| The next round, which starts every 400 µs | 245 | 215 |
| The round: the follower's poll, and the leader's | 150 | 120 |
| The lookup's slice | In the last row | 30 |
| The I/O thread's poll for the reply | 90 | 60 |
| The sends of its batch, and the generator's poll | 265 | 180 |
| All | 970 | 805 |

A sleep ends about 22 µs late, so polls were 127 µs apart, and not 100.

## Changes

**A round follows the receive jobs.** A comment said that it did, but its timer is often due before that of the rings, and on a busy loop its job has the least virtual time. So a quarter to a half of the rounds started while reads were
waiting for their job, and those waited a whole period. Now each receive job gets one slice first, if it is within one slice's charge of its share. Without that limit, frequent rounds would lift the restraint that keeps an overload in the kernel's queue.

**A pinned loop with idle time polls every 60 µs.** Its core would only spin otherwise. A loop that was idle for less than a fifth of the last 10 ms keeps 100 µs: its batches should stay large, and snapshots and the kernel's workers need what is left of its core.

Small layout, one run for each of three loads. A cell is before and after, in µs:

| Change | p50 | p90 | p99 | CPU time |
| --- | --- | --- | --- | --- |
| The round's order | 805, 770; 855, 795; 820, 775 | 1,090, 1,035; 1,160, 1,080; 1,165, 1,070 | 1,530, 1,535; 1,710, 1,565; 1,720, 1,465 | The same |
| Shorter polls | 820, 690; 890, 735; 850, 710 | 1,135, 975; 1,275, 1,085; 1,160, 1,005 | 1,835, 1,485; both over 5,000; 1,620, 2,055 | 0.02 to 0.07 cores more for each thread |

A prototype of the first change gained nothing in two of ten runs, both at the highest load. The p99 on that host is mostly noise.

**Cost.** The shorter polls raise the reported CPU time below saturation: in the large layout, without the limit on idle time, by 0.9 µs an operation in the nodes and 0.7 in the generators. That is time taken from the spinning threads.

## Other variants

Large layout; the unchanged build had a p50 of 970 µs and a p90 of 1,430, with 11.5 cores in the nodes and 11.7 in the generators.

| Variant | p50 | p90 | Cores of the nodes | Decision |
| --- | --- | --- | --- | --- |
| All polls every 60 µs | 815 | 1,165 | 12.1 | Kept, as above |
| Only the generators' | 925 | 1,350 | 11.6 | |
| Rounds every 300 µs | 910 | 1,280 | 11.7 | Not kept. The follower pays too, and it may be the busiest node, which decides the p99 |
| Rounds every 200 µs | 865 | 1,355 | 11.9 | The same. With the shorter polls, the p50 is 685 |
| The loop waits in epoll, so that a peer wakes it | 865 | 1,340 | 12.5 | Not kept: shorter polls gain more for less |
| The idle loop sends replies from 16 waiting ones, not 32 | 960 | 1,345 | 11.6 | It only moves work to the loop |
| A round goes to both followers if the last one is 1.5 round trips old | 980 | 1,375 | 11.6 | Not kept; see below |
| Without [direct polling](direct-polling.md) | 1,000 | 1,470 | 11.9 | |

**The leader does not use the faster follower for each round,** but only after one is 1 ms overdue. We expected that to be a source of the tail. Even with that much steal time, 18 of about 18,000 rounds a second were overdue, and 4 with
the earlier hedge. Each delays about 40 lookups, so the hedge could remove at most 0.1 of the 6 percentage points over 2 ms. A node's own stalls and backlogs matter far more.

Without gain in the small layout: polling the rings again just before a round, running lookups before all other jobs, sending 32 replies between two polls of the sockets, and a limit of 40 queued replies.

## Open

In a trace at full size, the start of a checkpoint made backlogs of 10 to 25 ms in the sockets of several nodes, without a long task. Reads do not have priority there: their receive job pays the factor 8 whenever a lookup job is ready,
which on a busy loop is often. A prototype applied that factor only after four full slices of lookups. Beside a burst of creates on one shard, the p99 until a read was received fell from 3.0 to 0.9 ms, but the share of lookups
over 2 ms was 4.7 and 5.1% at one load, and 52 and 46% at a higher one. That is too little evidence for a change of the shares.
