# One broken link froze a node's map, and hid a shard from `status`

**Found by** the history tester, a model. With only the link between the controller's leader and a shard's leader down, migrations timed out or left a nested partition behind, and
`backup --skip-unavailable` omitted a shard that served.

**Cause.** Only direct calls had a way around a broken link. Reports use them, so the node stayed up. But it fetched the map only from the controller's leader, the controller's relayed calls got no proxy, and a status
query took a silent node for a missing leader.

**Fix.** A node whose fetch brings no progress also asks a random node, for 30 s. A relayed call that falls back to the direct path can use a proxy. A status query asks a silent node through two others.
Taking the controller's last report instead was rejected, since `status` would then show a killed leader as serving.

**Test.** `BrokenLinkTest`. **Cost.** `status` takes 100 ms longer while a killed node is still recorded as up.

A backup then still took its whole timeout, which is [a bug of its own](backup-waits-for-cut-off-replica.md).
