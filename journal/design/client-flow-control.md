# Flow control stated by the server

This replaces most of `client-retries.md` and of the client's part of `overload.md`.
[Backlogs](../bugs/backlogs.md) replaces its last two sections.

## Problem

Each of 25,000 clients sends a shard less than one request a second, so estimators, budgets and suspicions for each shard had no samples.
The pacer inferred overload from losses, and held lookups for seconds after a short burst.

## Decision

The replica computes a send interval from its standing delay. The client keeps its round trips, one budget and its circuit breakers for the
whole cluster (`RetryPolicy`), and a window for each shard. The outage detector and its backlog stay: by an estimate, a backlog that only the
budget limits saturates 16 nodes for over 3 s after a cut of 10 s.

All figures are single runs. Simulated ones have 6 nodes of about 5,000 datagrams/s each.

## Wrong guesses

| First version | Result | Change | Result |
| --- | --- | --- | --- |
| A minimum retry rate for each shard; every answered retry refunded; a gap of 24 ms between frames read as an empty queue | 3,000 clients, lookups at 3x for 10 s: 2.76 attempts each, normal after 5 s | One minimum rate for each client; no refund or suspicion in a stated overload; gaps judged by arrival. Not measured apart | At 3x for 6 s, with cheaper receives and bytes: 1.29 attempts, no failure, normal after 2 s |
| A timed-out write went to a follower and back | Writes at 3x for 6 s: 3.8 attempts, 4,289 failed | The follower states its leader's delay as an interval, and retries free their window slots | 1.48 attempts, no failure, normal after 1 s |
| Writes waited for tokens after a failover | Slowest 422 ms | The new leader's first answer resends them | 257 to 375 ms |
| Only datagrams were dropped after 200 ms | TCP lookups at 3x: a third failed | Drop them in the replica too, with a larger minimum window | No failure, normal after 3 s |
| Send intervals for listings | Real nodes, 2 s after 3x for 10 s: p50 2.6 s | No interval; retries refused at 5 ms, new listings at 100 ms. No interval alone gained nothing at 2 s | p50 163 ms, p99 6.2 s, no failure; normal after 10 s |
| Hedges priced as retries, and refunded | 16 real nodes at 85%: 1.20 attempts, p99 1.7 s for the whole run | Five tokens, no refund; probes 200 ms apart | Simulated at 90%: 1.015 attempts and p99 5.5 ms, 2 s after a surge |
| Read samples capped at the timeout | A step in the round trip at 62% CPU: p50 196 ms | Cap only the samples of writes | 84 ms, before hedges had their price |

With a paused leader the slowest lookup takes 8 ms. An old route to a shard that does not answer costs 31 ms, for a write too.

## Tails on a slow network

`ridgeway-simulate-burst --stall-ms 100 --round-trip-ms 25 --clients 700 --delayed-share 0.02`, slowest request. The main cause was not the
empty budget itself: a queue without tokens slept until its forced retry, for up to 3.75 s, although replies had refilled the budget. Now
replies wake the waiting queues in turn, and hedges have their own budget.

| Burst | Before | After |
| --- | --- | --- |
| `--checkpoint 4 --hot-read 3`, 1 s | 2.3 s | 1.15 s |
| `--checkpoint 8 --hot-read 8`, 1 s | 3.1 s | 2.1 s |
| `--loss clients`, 0.25 s | 4.0 s | 0.9 s |
| `--loss shard`, 1 s | 1.8 s | 1.5 s |
| `--loss node`, 2 s | 0.9 s | 1.0 s |
| `--loss clients`, 2 s (the outage backlog is spread on purpose) | 5.9 s | 5.4 s |

| Option | Result |
| --- | --- |
| Hedges at the p99 (kept) | In a surge, 1.05 attempts for each request instead of 1.17 |
| A lookup without a hedge is retried after 60 ms | Near capacity, 1.19 attempts instead of 1.07: the copy wins the race and is refunded. With 200 ms for all early copies (kept), 1.036 |
| Every first timeout suspects the node | With the 200 ms, p99 69 ms after a surge at 90%. If only hedged ones do (kept), 6 ms |
| Replies with a send interval are not measured | One shard no longer raised all timeouts to 500 ms, but near capacity 1.31 attempts, and a collapse on real nodes. Reverted, so that inflation remains |
| Send intervals of at most 300 ms, a slower integral term, retries that ignore the interval, a backoff that doubles only to 200 ms | No gain beyond the noise of two seeds |

## The backlog of an overload

Requests that start 2 to 3 s after three times the capacity, p50 / p99, simulated. Normal latency is still not reached.

| Step | Result |
| --- | --- |
| A flag in the request id lets replicas refuse overdue reads at 5 ms | Alone, nothing: listings 39 ms / 7.1 s |
| Overdue calls use only the upper half of the budget | Listings 52 / 555 ms |
| They have their own list, take no window slot, and retries fill their frames (they held 3 calls) | Listings 18 / 112 ms; batches of 30 clients from 720 ms / 7.3 s to 365 ms / 1.2 s |
| The pages after an overdue page are overdue | Listings of 4 fragments from 1.3 / 6.9 s to 0.6 / 1.7 s |
| No overdue lookups under a send interval (dropped) | No gain |

## Earlier attempts at batches

A batch needs all of its datagrams, so random drops spoil nearly every batch. With 5,000 real clients at 3x for 10 s, even one window a second
from each exceeds the capacity. Of the paths that started 2 to 4 s afterwards, this share failed:

| Variant | Failed |
| --- | --- |
| Before this change | 57% |
| Retries replace first attempts; minimum window 128 | 57% |
| The same with a window of 32 | 50% |
| Window 128, and overdue calls need tokens (kept) | 38% |

The generators were late by seconds in the last run. One untested guess is that a backlog reaches the threshold for TCP, so that handshakes
take the node's time. Untried: admitting whole batches in the client.
