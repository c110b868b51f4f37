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

## Second version: selection, staleness and the HTTP server

| Problem | Options | Choice |
| --- | --- | --- |
| Each refresh replaced all rows, which dropped the selected text and the focus | Pause while something is selected; a framework; merge the new rows into the old | Merge, by key, in 45 lines. A paused page would show old data as current |
| A hung node went unnoticed for up to 12 s | A shorter request timeout; a timer from the last new snapshot | The timer. A timeout would also discard a slow but good answer, and a second viewer gets the cached snapshot promptly, so its requests never time out |
| After a restart the page got 403, because the token was random | Store the token; derive it from the node's private key | Derive it. The cost is that a former administrator who can log in to the host keeps read access until the node has new credentials |
| The page had 100 of 4,096 events, and the node had fetched only the controller's newest 256 | Send all each second; send those after the page's last one | The latter |
| CivetWeb has a thread for each connection, so two idle ones blocked `/metrics`, and the installed build refused IPv6 | More threads; Boost.Beast, which was already a dependency | Beast. More threads only raise the number of idle connections that it takes |

The tests moved from `chromium --dump-dom` to Selenium, because they now have to click, resize and wait.
