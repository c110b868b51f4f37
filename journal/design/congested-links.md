# A node measures the queue of its link (not merged)

After a burst on limited links, a queue stands in the network, where no node measures it. Fixed timeouts fail reads and depose leaders, and the retries keep
the links full. `KnownIssueClusterStaysCollapsedAfterABurst` shows it.

The design below was built and measured, but **is not in the product**. With it, `PlanIsStableWhileTheLoadLastsAndEndsAfterIt` published three plans where it
allows two, and the cause was not traced in time. The probes shift the simulator's random numbers, and cost a little CPU time. The other scenarios, the
simulated cluster's tests, Raft's tests and the fixed fault seeds passed.

A prototype on real processes had shown that timeouts must follow
the delay, and that nodes must state a send interval for their links. It failed with queues of 0.01 s, ignored losses, took a longer route for
congestion forever, and fed the time that `DetectPossibleRollback` uses for safety.

## Design

`LinkMonitor` sends health probes, which 0.3.0 answers too, and only while its node serves 1,000 requests/s. `LinkCongestion` takes the least of six
round trips, each less its peer's minimum. Lost probes count only beside a standing delay. The interval is at most 20 times the delay above 50 ms, unless
the queue overflows, because a transfer over TCP keeps a queue that clients cannot shorten. After 10 s of delay without overflow, the minimums are measured again.

Raft gets one duration, which lengthens the timeouts of elections, of the leader's quorum check, and of reads. `DetectPossibleRollback` and `quorum_time` are unchanged.

## Measurements

The simulator: 6 nodes with links of 1 MB/s, 1,000 clients, 17,000 requests/s, three times that for 5 s, and 15 s more. One run each.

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

The timeouts end the collapse. The interval drains the backlog: 14 s after the burst, the p99 was 0.5 s with it and 2.6 s without. Reusing `MarkLinkLossy`
for heartbeats was a wrong guess, and made everything worse.

| Other runs, with both | Result |
| --- | --- |
| Twice the rate for 40 s, queue of 0.1 s | All served, with no failure and no election |
| 5,000 clients, with which the base rate already fills the links; 0.5 s and 0.01 s | 0 and 1 elections, and 0 and 4 late failures. The p99 was still 2 and 5 s at the end |
| Only one link limited, 0.1 s | No failure. The terms grew by 3, and by 2 before. The p99 reached 2.4 s for some seconds, against a lasting 0.7 s before |
| Links of 0.3 MB/s, with 830 requests/s on each node | Collapsed as before: no node counts as busy |

On real processes, with four nodes, links of 36 Mbit/s and a burst of 5 s, the goodput returned to 100% with no late failure: for 320 clients and a queue
of 0.5 s, and for 10,000 clients at 85% load and one of 0.1 s. That is one run each, of a build during which a header was edited.

## Costs

- The election timeout grows by up to 4 s, and that falls by 0.5 s a second. It delays the replacement of a killed leader too.
- The interval falls by 0.15 s a second, so calls stay slow for up to 13 s after a burst.
- By reading: on a network that loses a tenth of the round trips and also varies by over 3 ms, a busy node states intervals of up to 2 s without need.
- With four or more voters, `DetectPossibleRollback` still deposes a leader after 480 ms without a quorum.

[congested-links.patch](congested-links.patch) has the code. It conflicts with the expected failure in `congested_link_test.cc`, which it replaces.
