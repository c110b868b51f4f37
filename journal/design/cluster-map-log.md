# The stored cluster map costs its changes

## Problem

On 384 nodes the map had 2.5 MB, and the nodes wrote 1.1 GB/s. After any change, each node loaded the file, applied the deltas and wrote two copies, every 5 ms times the node count.
The same delay made `recover-shard` [refuse a new shard](../bugs/recovery-refuses-a-new-shard.md).

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Write less often | The cost still grows with the map times the nodes, and a restart or a recovery knows less |
| Store no routes | The nodes and groups still take about 100 KB. After a restart without the controller, every client would go through the root's shard |
| One map for each host | Divides the cost by 8 to 32, but nodes would share files, and a moved data directory would lack its map |
| Put the deltas into the shared Raft log | Saves a sync. But the map would then hold back that log's compaction, and a full log could store no revocation |
| A log of deltas beside the map (chosen) | See below |

## Result

Six nodes with 9,600 routes (a map of 0.7 MB) ran 60 migrations in 20 s. All their disk writes, the Raft logs included, fell from 1,050 MB to 54 MB. That is one run of each.
Computed for 384 nodes: 200 appends a second of one or two blocks, and as many bytes for rewrites as for the deltas.

The network already carried only deltas, down the relay tree, so it is unchanged.

## Details

- The log has one copy, and replay ends at damage. That is safe because nothing that must not be forgotten depends on it: a revocation, a ticket key, the feature version or a revoked node rewrites the map.
  Release 0.2.0 therefore also sees the version that it must refuse.
- The issue time changes the settings every two minutes, and the lineage at each election. They are exempt; at 1,000 nodes and 12 MB, the first alone would write 200 MB/s.
- A crash between the map's write and the log's removal leaves an old log. Consecutive versions would not expose it after a recovery has lowered the version, so the checksums are seeded with the map's version and term.
- The first write after a start is the whole map, so no code has to continue a torn log.
- Below feature version 6 there is no log. Release 0.2.0 would start beside one, but from a map that may lack hours of joins and moves. The old cost stays under a hold.
- A new shard skips the delay. A survivor that is stopped within that one write, or that never received the change, still lacks it, as it lacks any other change that it has not synced.
