# Verified delivery of garbage

**Problem.** A shard delivered a location by time alone, so [any second owner lost its data](../bugs/queue-frees-live-locations.md). No rule in a command can close that: a command can be killed,
be old, or lack a right. Only an index of locations or a scan can, and an index would need a transaction for each write.

**Decision.** A gate in the servers: a shard returns only the entries that a scan of a cut, after their delay, found no holder for. `docs/transactions.md` has the protocol. It replaces nothing.
An exhaustive model of two shards found a loss or a leak without the import's guard, without either reset, without each kind of holder, and without the cut.

## What the implementation added to the model

| Question | Choice | Why |
| --- | --- | --- |
| Who names a verification? | Each shard's leader, with a new random id in each log entry | With one id from the coordinator, a late copy of a begin would revive it after a suspension, and the finish would then verify an imported location |
| When is the due end computed? | At the proposal. The command has the settings' version and the suspension count, and fails if either has changed | A raise of the delay may be ahead of it in the log |
| A candidate is a holder | It moves to the queue before the scan replies | The first version [leaked](../bugs/sweep-and-verification-drop-each-other.md). The model, with a sweep of two steps and this rule, passes its 68 cases |
| Where is the image? | On the leader only, with the tree, the roots and the two queues | A backup's image also copies the retry table, on every replica, and is dropped when memory is short. The backlog may be that shortage |
| Exact set | A sorted array of 16 bytes for each entry, behind a filter of 16 to 32 bits | Equal locations are adjacent, and the size is known in advance. A hash table was not measured |
| A pin meets a handover | The pin is refused | Other cuts cancel the migration, but these come all the time |
| A shard is added during the cut | Each scan ends by comparing the known shards again | A pin can wait for a lock after its leader has checked that |
| Replication | Nothing new | A finish precedes its `raise_deliverable_end`, which waits for all voters. A new leader holds no image, so that verification fails |
| Recovery | Nothing new | It suspends all shards, which resets them. A lost holder leaks its object |

## Cost

3 nodes and the client on 4 cores of a host with a load average above 100, delay 0, files with 3 locations. One run of each release, so the latencies are rough.

| | 0.3.0 | Verified |
| --- | --- | --- |
| `read_garbage` after a delete, empty cluster (median of 7) | 3.8 ms | 24 ms |
| The same with 6M files | 4.4 ms | 189 ms |
| CPU time of that read, on all nodes | | 0.33 s, or 0.055 s for each million files |
| Draining 3M locations beside those files | 1.05 s, 0.9 core-seconds | 3.14 s, 6.7 core-seconds |
| 140 writes/s, and a collector that polls every 10 ms: cores of all nodes | 0.53 | 1.09 |
| Their p99, without and with the collector | 10 and 7 ms | 9 and 15 ms |

The scan estimates its CPU time from its counts, at 60 ns for such a file. Its wall time on a thread of low priority would have stretched the interval to minutes on a loaded host.

## Pacing

A cluster whose loops are below 10% verifies at once, and any other after 50 times the slowest scan and at least 5 s. A shortage of memory or a full verification skips that.

**A wrong guess:** that cuts could take a tenth of the time on an idle cluster. A model as tester gave one shard syncs of 100 ms, and the write p99 of shards on other nodes rose from 8 to 127 ms.
Spacing the cuts by the last cut's length would have stopped the delivery for minutes after one failover. So the begin, which holds no write, measures the present commit time. If that exceeds 20 ms
and clients write, the cut waits until 200 such times have passed since the last one. `SlowShardSpacesTheCutsWhileClientsWrite` tests it.

Each import aborts a verification, so the next one [waits for a starved collector](../bugs/imports-starve-the-collector.md).

The [filter and the pauses within a scan](verification-pacing.md) came later, and replaced the sorted array.
