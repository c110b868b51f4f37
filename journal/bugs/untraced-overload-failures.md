# Failures in overloads that were seen once

**Found by** single benchmark runs. Each was tried again once, on a shared host of 32 cores. No run had a wrong answer.

| First seen | New run | Result |
| --- | --- | --- |
| [`publish`](../design/published-directories.md) had 2.4M failures, and no split for 60 s | 8 nodes, 2,000 clients, 130,000/s for 60 s | 192,260 of 7.8M writes timed out, all in the first 20 s. The first split came after 6 s |
| [A shard failed writes for 40 s](../design/runs-on-many-hosts.md) after a partition | `node-fault --faults cut_all,cut_peers`, 4 nodes, 3,000 clients, 100,000/s | No failure. The slowest write took 958 ms |
| [Requests stalled](../design/fault-tests.md) for seconds | Both runs | The slowest lookups took 469 and 1,231 ms. The second was not traced |

**Cause of the failures of `publish`.** It starts at its full rate on one shard, in directories of 163 files on average. Few of those live long enough for a leader's split of a hot directory. So the
controller relieves the shard, and it moves nothing in the first 4 to 16 s of an overload. Its events show the split of the staging directory after 6 s, and of one fragment after 17 s.
97% of the failed calls ended as `unavailable`. That delay is the balancer's documented policy, so nothing was changed.
`KnownIssueSuddenOverloadFailsWritesUntilTheBalancerActs` shows it on slow simulated nodes: about 3,000 of 45,000 writes fail, with each of 12 seeds. In a run of 40 s, none
failed that started after 10 s. On nodes that were 2.5 to 5 times slower still, the failures often lasted for all 40 s; that was not traced.

**Wrong guess: an earlier split would end those failures.** We let the planner act once a node had been saturated for 1 s, with a write p99 above 100 ms. It split after 1.5 s in place of 6. Failed writes of 45,000, on four seeds:

| Variant | Failed |
| --- | --- |
| Unchanged | 2,326 to 3,689 |
| The earlier split | 3,704 to 5,023 |
| That, and the node counts as offered a whole core, so that more pieces leave at once | 4,891 to 9,744 |
| Overdue work with the cost factor 8 in place of 32 | 3,558 to 11,726 |
| All three | 3,194 to 10,220 |

None was kept. One shard served 2,700 of the 3,500 writes a second, because its send interval made them share frames. After the split they shared fewer, and the clients made over two attempts for each write, which saturated
four nodes. A refusal costs as much as an answer in this scenario. The overdue writes then found no spare capacity anywhere. So the remedy must lower the number of attempts.

**The normal priority for old writes trades failures for a longer overload.** An overdue write that had used half of its timeout lost its overdue flag, and kept its window and its need for tokens.
Failed writes fell from 3,595 to 904, or to 1,811 if that started after 7 s. In a general overload of four nodes they fell from 379 to 65. But the backlog then competes with new writes:
2 s after an overload of 5 s, their p99 was 6.2 s, where `NewWritesDoNotWaitForTheBacklogOfAnOverload` requires 100 ms. That breaks F3, so it was not kept. Not tried: only one such attempt for each write.

**Overdue writes share the frames of new ones.** A count of the frames showed why the oldest writes failed. The new writes' frames alone filled the node, and overdue writes were the only calls that could not share them, so nearly all of their 1,000 frames a second
were dropped. While a shard states a send interval, a backlog of under 16 now fills a new write's frame up to eight calls, which adds no frame. That is kept.

| Variant | Failed writes of 45,000, by seed | Failed lookups of `KnownIssueOldestCallsTimeOut` |
| --- | --- | --- |
| Before | 3,391 | 536 |
| **Sharing, for a short backlog** | 104 to 162 | Not affected |
| Sharing for any backlog | 95 to 207 | 536 |
| That, and a retry that follows a hint obeys the interval too | 42 to 102 | 426, without the sharing |
| Sharing for any backlog, and intervals of up to 1 s | 0 to 9 | 148 |
| The same with 1.5 s | 17 to 29 | 88 |
| No sharing, but the normal priority after half of the timeout, for a backlog of up to eight | 724; 743 | 517; 798 |
| No sharing, but one frame of retries in each interval without tokens | 3,286 | 472 |

- Without the bound on the backlog, real nodes failed 591,000 writes in place of 863,000 at over twice their capacity, but new writes then stayed slow for about 4 s longer. One run each.
- The interval of 1 s only moves the limit from 1,000 clients to 1,300, which happens to suffice for this test. With 1.5 s, `NewWritesDoNotWaitForTheBacklogOfAnOverload` fails, so F3 leaves no room.
- Ending the exemption of hints raised the delay that P4 limits from 1,191 to 1,419 ms, so it stays.

Real nodes, four on one core with 3,000 clients, six times 10,000 creates/s for 10 s, both versions at the same time: 13,741 and 0 writes failed before, and 0 and 17 after. The speed of the cores varied by a third, so that only shows no harm. At ten times 12,000/s both failed about 300,000.

**Not reproduced.** The 60 s without a split, and the shard that did not recover. They have no test. Batches in an overload were not run again.
