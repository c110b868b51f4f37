# Imports in close succession stopped the delivery of garbage

Found by a model as tester in the first version of the [verified delivery](../design/verified-delivery.md), which was never released. With 4M files and one-line imports 0.1 s apart, a collector got
0 of 3,000 locations in 30 s, and `status` had no warning.

**Cause.** Each import's suspension aborts the verification, which took longer than the pauses.

**Fix.** A shard's leader remembers since when a polling reader has waited for due entries. If that is 3 s and a suspension has intervened, its status asks for a pause. An import or a restore
waits for that before it suspends, for at most 5 minutes. The pause ends with the delivery of those entries, 10 s after the first delivery, or when the reader has missed two polls.
After a minute, `status` reports the shard as suspended. The same script now gets all 3,000 locations after 4.6 s (one run).

**Cost.** One more status request for each guarded command. Beside a starved collector, a command waits for one verification, with its pacing, and for the collector's next poll.

| Alternative | Why not |
| --- | --- |
| The shards refuse or delay the suspension | The other shards have it by then, which stops the verification that all wait for. A recovery must never wait |
| The command waits while due entries are unverified | Without a collector, every import would wait 5 minutes |
| A suspension does not abort the verification | The model of the design finds a loss |

**Tests.** `test_import_waits_for_a_collector_that_earlier_imports_have_starved`, `SuspensionsInShortSuccessionStopNoDelivery` and `StarvedReaderIsReportedUntilItStopsPolling`.
