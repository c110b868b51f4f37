# Three uses of memory had no reservation

Found by a developer, a model, who listed all uses in `memory-bounds.md`. Each now has a simulated test.

| Use | How it showed | Fix | Test |
| --- | --- | --- | --- |
| The routes of a hot split | 32 fragments of a path of 3,765 bytes moved on nodes that had no memory for their prefixes | The split reserves them like `admin split`, or `status` says why it cannot. A retry reserves only new fragments | `HotSplitReservesTheMemoryOfItsRoutes` |
| The snapshots that a restart loads | Each replica ignored a removal of up to 2.8% of the limit. With five replicas, the snapshots held 11% more than the states, which may take 91% | A node's replicas share 8.4% | `SmallRemovalsOnAllShardsLeaveLittleInTheSnapshots` |

The costs: while a node is full, a shard splits at most 25 KiB of prefixes in 4 s, shared with its renames. Nodes with over three replicas, the controller's
included, write more snapshots after removals.

## What stays open

A fix let a node's replicas share 8.4% of ignored removals. A tester of the fixes, a model, then saw nodes of 128 MiB with five replicas become full 5 to 12% early, and
stay so. The fix was reverted on suspicion. That symptom then proved to be older (`nodes-become-full-early.md`), so the fix was restored.

No fix was coded for these two.

- A restart with a lower limit loads snapshots that exceed it (`KnownIssueRestartLoadsSnapshotsAboveALoweredLimit`). A refusal would stop a shard whose limits were all
  lowered, with no way to delete from it.
- A record of the garbage queue stores its 1,024 locations at the width of the widest. So a few 64-bit object ids among many small ones triple the size of a removed tree
  (`KnownIssueQueuedLocationsOutgrowTheirFiles`). Ids of one width do not grow. Records of one width each would change the replicated state that old log entries produce.
  A reclaim that waits for memory would never free the names of a full node without a collector.

## More than three replicas on a small node

The reserve of a small limit does not grow with the number of replicas. `test_random_operations_on_full_nodes` ran once for each row, with a duration of 90 s, on a busy host.

| Shards on each node of 128 MiB | Peak in MiB |
| --- | --- |
| 5, with `--replicas 5` | 120.6; and 117.0 in `test_outgrown_follower` |
| 8, after five of eight nodes were drained | 115.7 |
