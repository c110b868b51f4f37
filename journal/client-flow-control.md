# Flow control stated by the server

This replaces most of `client-retries.md` and of the client's part of `overload.md`.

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

## Unsolved: batches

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
