# Retries, backoff and outages in the client

## Problem

A killed leader must stall a client for under 100 ms, which needs quick retries. A 10 s network cut must cost at
most 1.2 attempts for each operation, which needs almost none. One sick shard must not slow the others.

## What each mechanism gains

Simulated, one client with 50 lookups a second over three shards of a fake cluster (`tests/unit/client`), one seed.

| Attempts and route queries | 9 s cut, 453 requests | Every reply `overloaded` for 20 s, 1,000 requests |
| --- | --- | --- |
| Backoff and congestion window only | 6,887 (15.2 each) | 69,109 attempts |
| With a retry budget for each shard | 1,181 (2.6 each) | 1,525 attempts |
| With the outage detector too | 492 (1.09 each) | 1,525 attempts |

State for each shard cannot reach 1.2: a client sends about one request a second to a shard, so each request is
the first to find it silent, is lost, and is sent again. Only the client as a whole has enough evidence. When six
nodes in a row (more than one shard has) or all nodes are silent for 100 ms, it holds everything and probes a
random node. If only shards are sick, the first probe is answered and nothing waits.

After an outage the backlog would be 10 s of the whole cluster's load within a second. Each shard's backlog goes
at one random time, in shared frames, within half the outage's duration (at most 20 ms for each waiting request,
so a lone blocking call does not wait). The cost: a request that starts after the network is back but before the
next probe counts as backlog. One took 1.45 s in the run above. This collapsed with 25,000 real clients, and was
replaced: see `overload.md`.

## Failover

The backoff limit is a quarter of the time that the request has been failing. It is exponential in the number of
attempts, yet adds at most a quarter to a stall, where doubling adds up to the whole of it. With an election 50 ms
after a kill a write took 58 ms; with one 250 ms after a pause, 254 ms.

The timeout is the measured round trip with its margin plus a fixed slack (15 ms for lookups, 30 ms for writes),
because a few samples say nothing about scheduler or disk stalls. Request ids carry the attempt number, so a late
reply is still an exact sample. One-way delays of 0.5 to 5 ms cause no retransmission.

Suspicion of a replica is kept for each shard. Keeping it for each node would find a paused node sooner, but an
overloaded shard would then divert its neighbours' requests.

## Budget

A plain budget (a tenth of a token for each success) would stall a batch for seconds after one lost frame of 100
requests, since no new successes arrive to pay for the retries. A retry that succeeds therefore gets its token
back: only retries that fail too use up the budget.
