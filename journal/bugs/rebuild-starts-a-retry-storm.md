# The start of a rebuild caused a retry storm

Found by a model as developer, on 16 servers that lost a failure domain at 65% of their capacity.

**Symptom.** 953 requests timed out, all from the rebuild's first 7 s. The nodes received 258,000 datagrams a second instead of 151,000, and served fewer lookups.

**Cause.** All transfers began at their full rate in one instant, and ignored the nodes' queues. The step in latency made 25,000 clients spend their saved retry tokens. Two things multiplied the cost of each timeout.
The new learners had changed the recorded entry of most shards, so each retry got a location notice. And a client that had been idle for 250 ms, or had waited for a second, sent a route query.

**Fix.** A transfer on a busy node starts at a tenth of its rate, and yields while either end has a standing delay of 150 ms, down to a guaranteed average rate. A retry gets a notice at once only if the term has changed.
A timeout in a general overload causes no route query for 3 s. See [the measurements](../design/loss-of-a-domain-under-load.md).

**Costs.** A rebuild under load takes 4 s longer, and in a lasting overload runs at about 10 MiB/s. In a general overload, a stale route to a silent shard is corrected up to 3 s later.
A client learns later that a lost follower has been replaced.

**Tests.** `BacklogOfRequestsSlowsTheTransfer`, `TransferPacerTest`, `BacklogMeterTest`, `EachRetryGetsANoticeOnlyAfterAChangeOfLeader`, `FewTimeoutsCauseARouteQuery`.
