# One node's stale map hid a shard

Found by the history, lifecycle and connector testers, all models. While a node was cut off and a shard was added, a quarter of the
`list_trash` calls returned nothing, `restore_trash` denied that a tree existed, and `read_garbage` returned an empty batch.

## Cause

Each took the number of shards from the map of whichever node answered.

## Fix

A shard gets data only from other shards. So each logs the highest shard that it knew when it sent a partition away, and reports that with its
node's count. If none of the shards 1 to N reports more than N, no other has data. The controller could answer directly, but no request may need it.

| Caller | Now |
| --- | --- |
| `list_trash`, `trash purge`, `find --server` | Starts at shard 1, and each page names the highest known shard |
| `restore_trash`, `purge_trash` | Lists the whole trash before it denies a shard above the node's count |
| `read_garbage` | An empty batch becomes `unavailable` if a probe names an unknown shard, and the client asks another node |
| `quota ls` | Takes its shards from the garbage status, which already made this check |
| `admin migrate`, relayed requests | The node makes that check before it says that a shard does not exist |
| `backup`, `admin check`, a recovery's inventory | A cut followed boundaries, which missed a new shard that had only trash. A leader now refuses a cut with too few shards |

`status`, `top` and `route` still show one node's view.

## Test

`tests/simulation/scenarios/stale_map_test.cc`.

## Cost

One log entry at a shard's first migration after the cluster has grown. A request for a shard that does not exist fails with `unavailable` while
any shard is down.
