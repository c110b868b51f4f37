# The start of a checkpoint

## Problem

On one host the slowest create of a checkpoint took 1.2 s, although the split ended within 25 ms. On 150 hosts the first checkpoint of a run
split in three stages, over 1.3 s.

## The staged split

The nodes' logs of that run showed the cause. The rate rose over about 100 ms, probably as the `mkdir` calls of the 94 generators returned. The leader decided after
512 writes, at 11,043 writes/s, and so made 4 fragments. Each of those split again 0.1 to 0.3 s later, and four of theirs after another 0.8 s. The second
checkpoint was measured at 17,979/s, passed a threshold that quadrupled the estimate, and got 32. On one host the same detector logged 33,000 to
62,000/s for 150,000 to 260,000/s.

A rate that is measured in the first 10 ms is only a lower bound. Waiting for it to settle costs more than it can save, so a burst now always gets 32
fragments. Only a rate that has lasted 0.8 s decides the count. The cost: a burst that stays just above the threshold gets 32 fragments instead of 4.

## The redirects

Metrics of each node, read every 100 ms, showed where the rest of the time went. At 10 requests a second, a client's first request after the split is
often a write, so 14,000 of 16,000 clients needed a redirect, within about 100 ms. One costs 13 µs on loopback. The leader's queue passed the clients' timeout
of 35 ms, so **each of its replies came after the client had asked a follower.** The followers' queues then passed the timeout too. The writes of the
fragment that the source kept, and all other writes of the shard, waited in the same sockets.

12 pinned real-time nodes on a shared host, 2M entries, 16,000 clients, `checkpoint --rate 150000 --background-rate 150000`. The steps are cumulative, and
unrelated changes landed between them. Where two runs used one cluster, the second was faster.

| Step | Slowest create, ms | Slowest other write | Timeouts |
| --- | --- | --- | --- |
| Before (the first at 170,000 and 140,000/s) | 710; 1,280 | 608; 859 | 62,000; 114,000 |
| The source keeps no fragment, and its leader drops a late first attempt that is fenced | 517; 142 | 424; 86 | 57,000; 19,000 |
| An attempt at a follower gets 100 ms, and newer writes stay unsent meanwhile | 147; 110 | 90; 42 | 15,000; 6,500 |

`ridgeway-simulate-burst --nodes 16 --round-trip-ms 0.2 --background 0.15 --checkpoint 3 --burst-seconds 0.6` gave 963 ms before and 353 after. With a round trip of
15 ms and `--checkpoint 4`, the slowest create did not improve: 543 ms before (one seed), and 611 to 665 after. There the three replicas need 0.3 s of CPU time for the
writes that were sent before any client could know of the split.

A later run of the last step had 273 ms, and 365 for other writes. Traces in the simulator showed that the hold of newer writes lapsed when the third attempt went back to the leader.
The slowest create in ms, three seeds each:

| Variant | The case above | 3,000 nearly idle clients, `--checkpoint 5` | Round trip of 15 ms |
| --- | --- | --- | --- |
| 100 ms at a follower | 281-330 | 753-939 | 578-607 |
| 200 ms | 299-333 | 640-692 | 565-757 |
| 100 ms, and the hold lasts until a reply | 282-312 | 585-719 | 568-611 |
| 150 ms, and that hold (kept) | 297-317 | 618-682 | 612-654 |

The longer timeout was kept for the other writes of the first case: 285-428 ms against 448-550.

On 142 separate servers, `peak` at 3.2M/s moved the 32 fragments of its two checkpoints in one step each, in 166 and 103 ms. Its slowest write took 891 ms. That build lacked the last row.

## What did not work, or was not built

- **A cheaper redirect.** The kernel has 60% of the source's samples, and protobuf with its allocations about a tenth. Only the allocations were removed.
- **No send interval from a follower's own queue.** Traces showed it holding a write for 300 ms on its way to an idle leader. But without it, the write p99 2 s after a general
  overload was 442 ms instead of under 10.
- **A second split onto the source.** It halved one fragment of eleven, which relieved no other, and the fence redirected each of its writes once for 2 s. A fragment now splits again
  only if there is about one free shard for each.
- **Sending the routes to all recent clients.** It would save about 60% of the redirects, by calculation. It needs state for each client on the nodes, and misses idle clients.
- **Idle clients are still slow.** With 260,000 creates/s beside 30,000 other requests, the slowest create took 547 to 1,310 ms in four runs before the last change. Each client then asks the source at least once, within 60 ms.

## One detector

A second detector found the directories that dominate a standing queue, in intervals of 10 ms, with six constants. The logs of the 150 hosts have four splits at 1,700 to
3,800 writes/s, which only it or the rule for concurrent bursts can have caused. Its case, a log that is the limit at a low rate, is not urgent. So it is now a condition
on the two intervals of 400 ms that the first detector already had.
