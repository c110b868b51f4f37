# A node measures the queue of its link

**Found by** a model as tester. After a burst of 5 s on limited links, the goodput stayed at 3 to 16% and shards had no lasting leader. The queue stands in the network,
where no node measured it. Fixed timeouts failed reads and deposed leaders, and the retries kept the links full.

## Design

`LinkMonitor` probes the node's peers, once in 25 client frames and at most every 10 ms. `LinkCongestion` takes the least of six round trips, each less its peer's minimum and the lateness of both loops.
Lost probes count only beside a standing delay, and not for 500 ms after a probe has had under a quarter of the mean delay. Four things follow from that one signal:

- Replies state a send interval. It is at most 20 times the delay above 50 ms unless the queue overflows, because a transfer over TCP keeps a queue that clients cannot shorten.
- Raft's timeouts for a leader, a quorum and a read grow, on the node and on its peers, to which each probe states the delay. `DetectPossibleRollback` and `quorum_time` do not use it, and no answer depends on it.
- Read rounds and appends are paced as on a network with that round trip, and a repeated round has no second copy over TCP.
- Lost health probes are no fault of the node, unless its link alone stays congested for 10 s. They never triple its datagrams.

After 10 s of delay without overflow, the minimums are measured again, since the route may have become longer.

| Option for when to probe | Verdict |
| --- | --- |
| From 1,000 served requests a second | The first version. A slow link collapsed below that, and a collapse serves nothing |
| Only after a missed ping of `DatagramMonitor` | Free, but by calculation too late: a queue of 0.1 s drops heartbeats 150 ms into a burst. It also has no minimum to compare with |
| Always | An idle cluster would pay, and every simulated seed would change |
| By received frames | Chosen. The first probes leave after 25 frames, before a burst has built a queue |

## Measurements

The simulator: 6 nodes with links of 1 MB/s, 1,000 clients, 17,000 requests/s, three times that for 5 s, and 15 s more. One run each, with the first version.

| Queue | Version | Growth of terms | Failed calls | Of those, started 10 s or more after the burst | Attempts a call |
| --- | --- | --- | --- | --- | --- |
| 0.5 s | Before the [leader search](leader-search.md) | 35 | 425,486 | 20,334 | 5.5 |
| | With it | 32 | 441,868 | 29,122 | 5.5 |
| | Only the send interval | 36 | 486,293 | 70,718 | 2.5 |
| | Only the timeouts | 0 | 8,442 | 0 | 3.1 |
| | **Both** | 0 | 5,161 | 0 | 1.2 |
| 0.1 s | With the leader search | 20 | 41,073 | 0 | 3.3 |
| | **Both** | 0 | 1,260 | 0 | 1.2 |
| | Both, and heartbeats as three datagrams | 1 | 182,537 | 33,542 | 1.7 |
| 0.01 s | With the leader search | 50 | 26,648 | 691 | 3.8 |
| | **Both** | 0 | 20,208 | 0 | 1.5 |
| | Both, and heartbeats as three datagrams | 0 | 170,262 | 11,799 | 1.7 |

The timeouts end the collapse, and the interval drains the backlog. Reusing `MarkLinkLossy` for heartbeats was a wrong guess.

Counting the bytes by kind then showed that **Raft's read rounds took half of each link,** whatever the clients did. The gain of pacing them, by itself:

| Case | Failed calls | Goodput in the burst | Growth of terms |
| --- | --- | --- | --- |
| 10,000 clients, 11,000/s, 0.1 s | 3,117 to 94 | 14,600 to 18,200/s | 1 to 0 |
| 1,000 clients, 14,000/s, 0.01 s | 6,522 to 2,468 | 27,300 to 29,900/s | 4 to 0 |

Ten seconds into a congestion, a node used to call its lost probes a local fault and send each Raft datagram three times. Ending that, together with the copies over TCP, took a link of 0.3 MB/s from 2,123 failed calls to 54.

| Later change | Its gain |
| --- | --- |
| Both sides subtract the lateness of their loops | With three busy processes on each core of real nodes, `link_congested` had been logged 24 times in 8 s. With six, it is still logged 3 times |
| For 10 s after an overflow, a loss of 2% keeps the longer timeouts, and is no fault | A queue of 0.01 s is often empty while the backlog drains, and still drops. The terms grew by 4 to 6 after the burst, and now by 0 in three seeds |
| Without a standing queue, the interval also falls by 30% a second; a probe with a quarter of the mean delay counts as an empty queue. Not measured apart | Latency is normal 2 s after the burst (0.5 s, 14,500/s). With 15% loss and 40 ms of jitter on unlimited links, the median falls from 1,200 to 120 ms |

## Results

A burst of three times the rate for 5 s. *Late* calls start 10 s or more after it. Single runs, except where a range is given.

| Simulated | Growth of terms | Failed calls | Late ones | Seconds until the p99 is under 100 ms |
| --- | --- | --- | --- | --- |
| 1,000 clients, 14,500/s, 0.5 s | 0 | 0 | 0 | 2 |
| 12,000/s, 0.01 s, three seeds | 0 | 0 to 155 | 0 | 4 to 8 |
| The same on one link | 0 | 0 | 0 | 0 |
| 10,000 clients, 11,000/s, 0.1 s | 0 | 7 | 0 | 7 |
| The same, 0.01 s | 0 | 6,491 | 0 | 9 |
| Links of 0.3 MB/s, 1,200/s, 0.5 s | 0, and 4 in the test | 27 | 0 | 10 |
| Twice 14,500/s for 120 s, 0.1 s | 0 | 0 | 0 | 0 |
| 10,000 clients, twice 11,000/s for 60 s, 0.5 s | 0 | 2,636 | 0 | 0 |

The last two served the whole doubled rate, because paced rounds raise the capacity. So they do not show an overload that lasts.

| Real: four nodes, 36 Mbit/s, 10,000 clients, 51,000/s (85%) | Elections | Failed calls | Late ones |
| --- | --- | --- | --- |
| 0.5 s | 0 | 0 | 0 |
| 0.1 s | 0 | 0 | 0 |
| 0.01 s | 0 | 2 | 0 |
| 0.01 s, with real-time priority for all processes | 4 | 25,606 | 0 |

The nodes shared two cores of a busy host, and the generators were up to 2.4 s late. In the last run `local_fault` was logged four times, of a kind that was not kept, and calls were still slow 14 s after the burst.

## The plan that blocked the first version

`PlanIsStableWhileTheLoadLastsAndEndsAfterIt` published three plans in place of two. The probes were not the cause: it failed with 4 of 20 seeds without them, and 2 of 20 with them. A renewal that met a queue of 5 ms
took the leader's reads away, and another plan returned them 10 ms later. A renewal now needs a queue of 20 ms for that, and 40 of 40 runs pass.

## Costs

- A busy node sends and answers 100 probes a second.
- In a congestion the election timeout grows by up to 4 s, and that falls by 0.5 s a second. It delays the replacement of a killed leader too.
- The longest interval takes 5 s to fall to zero on an idle link, and 13 s beside a standing queue.
- A lossy network with much jitter still causes intervals of up to about 1 s without need.
- A link that loses a tenth of its packets and always delays them by over 3 ms looks like a full queue. Its node hands over after 10 s in place of 2 s.
