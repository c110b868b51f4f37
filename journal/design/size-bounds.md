# A bound for every message and log entry

## Problem

A client with one write grant could abort nodes. It made 4,090 partitions by renames and then renamed their ancestor
to a path of 4 KB. The shard's next report had more than 16 MiB of routes, the controller proposed them as one entry,
and the assertion in `Propose` failed. The next leader got the same report, after a restart too. A migration of a
partition with 4,200 boundaries did the same to the destination, through its last chunk.

Both sizes were a count times a path length. The counts had limits, and nobody had multiplied them. The oversized entry
never reached a log, so a stopped cluster needs no repair: it only needs a sender that divides its work.

## Options for routes

| Option | Result |
| --- | --- |
| Raise the limit of an entry | Prefixes had no bound, so no limit suffices. One entry also takes the loop for its whole length |
| Refuse the rename | It is a legitimate operation, and the stopped clusters have committed it already |
| Compress common prefixes | A client chooses prefixes that share nothing |
| Publish only the first 1 MiB of each shard's routes | Routes are hints, so requests work. But `route` would name a wrong owner for ever, and the balancer would not see the rest |
| Send a change in deltas of 256 KiB | Chosen |

A delta is computed against the reporter's copy of the map, and the controller accepts it only against the same base.
A partial delta cannot take the shard's new version, so the base is now (version, part count). The reporter keeps no
state, and a new leader of either group continues from the map. Routes with a prefix above 4,096 bytes stay out of the
map, since no lookup or write can name them.

## Options for boundaries

Dividing only the last chunk would send 17 MB inside a hold of 250 ms. So the boundaries are sent after the entries,
and only their changes are sent in the hold. Recording those changes as effects would need a hook at each place that
edits a boundary or its hints; comparing with a copy needs none. With 4,200 boundaries of 4 KB, `admin migrate` took
0.35 s and 1.0 s in two runs, with write pauses of 40 ms and 76 ms, on a host that was busy with builds.

## Audit

A model read every assertion, abort and throw in `src` and `python`, and each message. Two assertions on a size could
be reached from input: the one in `Propose`, and the one on a backup block. Both are now errors. Those on names,
locations and cursors follow the decoder's checks. The recursion of a scan page ends at 1,024 bytes of relative path.

| Message or entry | Bound | Where |
| --- | --- | --- |
| Request frame | 64 KiB; one request of an administrator with a path of up to 2 MiB | `Replica::HandleFrame`, `Responder` |
| Write batch | 12 KiB and one request | `WriteService::Propose` |
| Prepare of a carried directory | 256 entries and 4,096 locations, so four files with 1,024 each; about 130 KiB | `CanCarryDirectory` |
| Prepare of a delegated directory | Two paths and 1,024 hints without prefixes | `PartitionExecutor::Split` |
| Reply to a subtree prepare or probe | About 40 bytes for each partition, boundary fragment and forwarding record. It had every prefix | `DescribeSubtree` |
| Decision | A few ids for each shard, and one replaced entry | Shard count |
| Resolve batch; finish; status query | 64 transactions; one number for each of 1,024 open transactions | `CommitSender`, `WriteService::IsOverloaded` |
| Migration chunk | 16 KiB and one entry, one boundary, or the effects of one log entry | `Migration` |
| Reply to a describe request | The fragments of one directory. It had all routes of the shard | `AnswerDescribe` |
| Route delta in a report | 256 KiB, one route, and about 20 bytes for each removal | `ClusterMap::DiffRoutes` |
| Load in a report | 256 partitions, 18 keys and 6 split plans, with paths of up to 4,096 bytes. The paths of a plan had no bound | `LoadTracker`, `WalkPartition` |
| Report batch | 1 MiB and one child's batch | `ReportRelay::Submit` |
| Controller command, map delta | 1 MiB and one edit; an edit above 4 MiB is logged and dropped | `MapEditor::AdmitEdit` |
| Map update | 1 MiB of deltas, or one delta | `MapRelay` |
| Full map | Parts of 1 MiB. Above 64 MiB it was dropped, so a node could never catch up | `MapTransfer` |
| Map file | 2 GiB. It was 64 MiB | `WriteAtomicFile` |
| Block of a shard's snapshot | About 1 MiB. All partitions were one block, which could not be sent above 64 MiB | `ShardSnapshotSource` |
| Block of the controller's snapshot | 1 MiB and one shard's routes, about 17 MiB; the first also has 4,096 events | `ControllerState` |
| Redirect, route correction | All fragments if they fit 12 KiB, and otherwise one. The correction had no bound, and its datagram reply was dropped | `CanListAllFragments` |
| Route scope, route feed | 1,024 and 24 packed routes | `ScopeEncoder`, `RouteFeed` |
| Scan page | 24 KiB and one entry; about 8 MiB once the client has expanded its paths | `PageScanner` |
| Scan cursor | One name | `DecodeCursor` |
| Description and audit of a cut | No prefixes; parts of 1 MiB | `CutStore` |
| Any control reply | An error above 64 MiB. It was dropped | `ControlService::Respond` |
| Any proposal | An error above 16 MiB | `HostedReplica::Propose` |
| Any message between nodes | Logged and dropped above 64 MiB, so its call times out | `LinuxPeerNetwork::Send` |

The audit found two more faults. A shard's metadata above 2 GiB failed to serialize, and `ReadBlock` reported that as
the end of the snapshot; it now returns an error. `admin check` kept the whole path of every pending subdirectory on
the node, which is 4 GB for a million siblings at a depth of 4 KB.

## What remains

The whole map has no bound below 17 MiB for each shard, and each node keeps it in memory more than once. The reply to
`list_routes` and the dashboard read the route table in pages of 128 KiB.

The cache of client identities holds 32 MiB. A pending request points to its identity for an unbounded time, so eviction by age would
be unsafe. Each `ClientOrigin` holds a reference count instead.
