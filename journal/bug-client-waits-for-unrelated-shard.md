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

**Not fixed.** A blocked rename still stalls the same client's later renames on that shard, once their results fill its quota, and all its writes if the quota is under 256 results. A control request that starts at a
paused node waits for that attempt's timeout. `KnownPausedShardIssueTest` shows both.
