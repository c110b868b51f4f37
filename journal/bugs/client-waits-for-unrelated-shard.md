# A client waited for a shard or node that its request did not need

**Found by** the namespace tester (the first three), the storms tester (the fourth) and the core tester (the last), all models. The tests are in `paused_shard_test.cc`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A directory is renamed or removed, and created again. While its former shard is paused, all requests below it time out | Only a reply of the route's own shard removed a cached route | The answer to a route query removes the cached routes that hide the owner. The feed also names withdrawn routes, so a write confirms such a route first, and a read asks after one timeout |
| One write to a paused shard fails an idle client's 100 other writes | They shared its confirming lookup, even after that had left their shard | They get another lookup when it leaves, or after two timeouts, which covers a path in doubt |
| The trash of a healthy shard needs the shard of `/` | Only a redirect derived the owner from `/../trash-N` | The route search does |
| A paused seed delays a third of the new clients by 100 to 200 ms | A route query had no hedge | One after 10 ms, at most every 5 s, and only with a ticket. A first lookup's timeout is 25 ms instead of 30 |
| One rename into a paused shard stalls its client's creates after 80,000 | The shard retains all results from the oldest write in doubt on | Once such a write retains 256 results, creates, updates and deletes use a second client id and sequence |

**Rejected.** Deleting a route when the feed withdraws it: the source of a migration may report before the destination, and all clients would go to the ancestor's shard meanwhile.
Taking a new client id once the quota is full: the refused writes are in doubt under the old one. Always using the second id for renames: that halved the clients that a
retry table holds, and 4 of 300 random runs with small tables then failed.

**Cost.** Such a client takes two entries of 160 bytes in a shard's retry table. A node's lagging table can remove a right route of a slow shard, which costs a redirect.

## Three further cases

| Symptom | Fix | Cost |
| --- | --- | --- |
| A blocked rename stalled the client's other renames, once their results filled its quota | While the first session is blocked, renames use one session for each destination shard | 160 bytes of the retry table for each, and a second route search for each rename |
| A control request that started at a paused node waited 2 or 10 s | It first sends a probe, or its request for a stamp. Neither has an effect, so they move on after 50 ms. Each expiry quadruples that time | One round trip, unless a node answered in the last 10 ms |
| An overloaded shard delayed hedges and retries to others by its own latency | A second round-trip estimate omits the one or two shards that stated a send interval in the last 3 s | 80 bytes for each client |

Hedging the control request itself was rejected: a copy of `read_garbage` takes a batch that nobody receives.

At first, any number of overloaded shards had a separate estimate. That passed the tests, but
`ridgeway-simulate-burst --nodes 16 --background 0.5 --surge 1` rose from 1.08 to 1.10 attempts for each request to 1.15 to 1.34 (8 seeds). With three overloaded shards, a client
therefore uses one estimate for all, which gives 1.08 to 1.10 again.

`QueueOfAnOverloadedShardDelaysNoHedgeToAnother` is an ordinary test again, with two changes. Its limit of 6 ms was the hedge's slack plus 3 ms, and the slack has since become
10 ms, so it is 13 ms. And its overload lasts 6 s instead of 2, because the first lookup spends the one hedge that a slow client saves in 5 s.

**Limits.** A node that pauses between the probe and the request still costs 2 s.

## The minimum retry quota

A table that is half full leaves a client 512 bytes, about ten results. Those fill before a rename counts as blocked, and a refused write cannot change its session.

**Fix.** While a rename into another shard may retain over four results, or 256 bytes, all other kinds of write use further sessions, whatever its age.

**Cost.** A client that mixes such renames with concurrent writes takes another 160 bytes of the table, also without a fault.

**Tests.** `MinRetryQuotaTest`, whose first case was an expected failure. It gets the minimum quota from a small table, and not from other clients' results.

**Renames into a third shard** still waited. The same rule would give each client with concurrent renames a session for each destination, in a table that is short
of space. So they leave the first session only if its oldest write is a rename into another shard that is 30 ms old, or if the last four writes have all ended before it.
And they share one further session, that of `rmdir` and `remove_tree`. 2,000 random runs pass, three tenths of them with small tables.

**Open.** Over ten concurrent renames that start within those 30 ms join the first session, and wait (`KnownIssueBlockedRenameDelaysABurstThatDirectlyFollowsIt`).
To end that, a client must release results above a write in doubt, which changes the protocol and the stored table.
