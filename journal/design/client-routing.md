# How a client learns routes

## Problem

A client of the main job sends 8 to 50 requests a second over hundreds of partitions. If it learned one
route for each miss, a large share of its first minutes' requests would be sent twice, and each miss would land
on an ancestor's shard, which breaks isolation. 25,000 such clients also share a few generator processes, so a
route must be small.

## Options

| Option | Verdict |
| --- | --- |
| Learn from redirects only | One extra request for each partition and client, all through ancestors. Kept as the fallback that always converges |
| A reply lists the boundaries directly below one prefix, with a "complete" flag | Not built. A directory with 50,000 boundary children is never complete, and then each distinct name below it needs its own query |
| The whole table in one reply | 16,000 routes at full scale do not fit a reply, and grants would need a table for each credential |
| **Scopes**: all boundaries below (directory, hash range of its children) | Chosen |

The node picks the shortest readable prefix of the path, and the widest aligned hash range around the next
component that has at most 1,024 routes. If one child alone is too large it descends into that child. A table of
up to 1,024 routes is thus one scope and one query. Encodings are cached until the table changes.

Measured in the unit tests: 500 partitions need 1 query and no redirect; 6,001 routes, nearly all below one
child of the root, need at most 30 queries of under 20 KiB each.

Scopes were later cut by their size in bytes, which halved the queries; see [cache misses](client-cache-misses.md). [Cold clients](cold-clients.md) has their present form.

A 64-bit hash stands for the prefix, on the wire and in the cache (48 bytes for a directory with one fragment).
A collision is a wrong hint and costs redirects.

## Corrections

First plan: `not_owner` removes the route that was used. That is wrong for an ancestor's redirect, whose route
is still right for every other path: the client would drop the root's route each time it met a new boundary.
The rule now is: apply the corrections, and remove the route only if the cache would choose it again. After a
removal the same reply is applied once more, so that during a handover the table's older route leads back to the
source instead of to an ancestor.

Stale tables can reinsert removed routes for ever (two nested prefixes that were both renamed point at each
other's shards). The client ignores table routes that a shard denied in the last 2 s, up to 16 of them. That is
only an optimization. The guarantee is that from its tenth redirect a request bypasses the cache and follows only
the shards' own routes from the root. The limit is not lower because the root's shard may be down.

A client that was idle during many changes reloads its scope after 8 redirects. The threshold doubles when a
reload changes fewer routes than that, so steady churn does not cause steady reloads. This heuristic has not been
measured by itself.

A slow request asks for its route again, but without the scope: every client of a paused shard asks, and 25,000
replies of 15 datagrams each would slow the healthy nodes.

One query is in flight for each client, not for each prefix. Any node answers it and one answer covers many
prefixes, so a cold batch of 4,096 directories sends one query and not 4,096.

## The route feed

Each migration cost one redirect for each client, at the shard that had shed the partition for being busy. In `peak` that was 1% of all
requests (38,500 of 4M), and a redirected lookup takes twice as long, so it alone decided the p99.

Wrong guess: that a version for the whole table must cause refresh storms. That holds if clients ask for the changes. Here a request
carries the client's position, and the reply, from any shard, carries up to 24 newer routes. No request is added, and no node keeps
state for a client. A client that is too far behind skips what the feed has dropped, and falls back on redirects.

Rejected: announcing only hot directories for a fixed time. Every reply would carry them, known or not, and ordinary moves would
still cost redirects.
