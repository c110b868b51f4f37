# Intact nodes keep the map of a history that the operator has given up

Found by a model as tester.

**Symptom.** The controller had diverged in a cluster of five nodes, and two nodes had no replica of it. After either choice of "A diverged replica", they stayed in conflict for good if they had the other history's map.
Shards that never forked were unavailable, `recover-shard` refused, and no garbage was delivered. The only exit was to discard those nodes' intact replicas.

**Cause.** A node counted as a part of the history whose map it had fetched. Release 0.3.0 had one exit, by accident: any recovered map replaced any other. [Our fix of that](recovered-fork-revokes-intact-nodes.md) closed it, so the case with `recover-shard 0` was our regression.
The case without a recovery is older. There, the emptied witness could also fetch the lost map from a seed.

**Fix.** A node [adopts the other map](../design/adoption-of-another-map.md) once the controller of its own cannot continue.

The first version failed in the simulator and passed with real programs. A node that joined below feature version 6 has its join token only in the map, and the check had used that of its identity.
The check of a revocation by another history had the same mistake, so such a node of a fork would not have exited.

`recover-shard 0` refuses while nodes with both maps run, and its message could advise to stop the witness. The message and the manual now say which nodes to stop.

**Still open.** A recovery through a fork that names a quorum of the intact controller as lost has the same evidence, so intact nodes that [start afterwards](running-nodes-follow-a-recovered-fork.md) follow it. They keep their files.

**Tests.** `WitnessProcedureTest`, `MapAdoptionTest`, and three in `ReplacedVotersForkTest`. One checks that no intact node follows a recovered fork, and one is the expected failure.
