# Dashboard and latency metrics

## Who may see paths

| Option | Result |
| --- | --- |
| TLS with the admin certificate in the browser | Each operator must import a certificate and trust the CA, and the HTTP server needs the revocation list. Not built |
| A bearer token | A new kind of secret, sent in clear text on the metrics port. Rejected |
| Loopback only, with an SSH tunnel from elsewhere | Chosen. Its cost: every user of a node's host can read prefixes |

Loopback alone is not enough, because a web page can rebind its own host name to 127.0.0.1. So the `Host`
header must be `localhost` or a loopback address too. Names enter the page only as text nodes, and the
content security policy allows no inline script, as a second barrier.

## Data

The page reuses the reports behind `status` and `top`, so a cluster that nobody watches pays nothing. The
event loop only copies; an HTTP thread joins routes with loads and writes the JSON. The copy of the route
table is linear in its size, and has not been measured beyond a few hundred routes. One result serves all
pages for a second, and only one HTTP thread ever waits for the cluster, which leaves the other to `/health`.

## What the first screenshot showed

- With a linear time axis, 200 actions in 25 s were one solid bar at the edge of a 12-minute span. The axis
  is now logarithmic in age.
- All hot directories looked alike, because a narrow cell cut off their last name. It now cuts the parent.
- Colours alone did not identify shards, so tiles have the shard's number.

## Latency

`EventLoop::Now` reads the clock, which is a visible part of a batched lookup's cost, so one request in 17
is sampled. The histograms have no `shard` label: with it, 1,000 nodes would export several hundred
thousand series.
