# When a recovery of the controller refuses a survivor

A shard delivers a location only when all its voters have logged the release. So a survivor has a file with freed data only if the lost controller replaced it. The command accepted any survivor if some remaining node had reached the controller within `replace_after_seconds` or the garbage delay, and printed a warning.
A review of the known bugs, by a model, objected that a warning is no fix. The newest map often shows that this time is not the right one.

| The newest map shows | What the lost controller may have done | Rule |
| --- | --- | --- |
| The survivor is down | Its replacement delay began before the last contact of the others, and so did the garbage delay of the releases that it has missed | The time counts from the survivor's own last contact, or from the newest write that it has applied, if it has restarted |
| The survivor is draining, or no target voter of one of its shards | Completed the move within seconds | Only the garbage delay counts |
| A lower garbage delay on any remaining replica | | The lowest counts, as before |

If the controller is recovered by a command of its own, the evidence of any node that holds a configured queue marks all shards, since the new controller's map loses it.

Refusing each survivor that is down in the map was the first plan. That is the usual order of a double failure, so the option would have become routine, and operators would pass it unread. The newest write bounds the downtime instead. An idle cluster has no recent write, so it is refused sooner than necessary.
The bound trusts the survivor's clock, and a node that reaches its shards but not the controller looks connected for longer than it was. Nodes of earlier releases report no such evidence.

## Without evidence

Take three nodes, and cut one off at time 0. In one run the other two are destroyed at 0. In the other, an administrator adds a node, removes the cut one, and a collector frees a file; all three are destroyed at 10 s. The survivor has received the same messages in both, so no command can tell them apart.

- Refusing both makes `--accept-freed-data` necessary for each recovery of a controller in a cluster with a queue. The option would then say nothing, and would also disable the checks that do find freed files.
- Making the second run impossible means that no delivery follows a removal or a lowered delay until the former voter confirms it or `replace_after_seconds` has passed. That helps only a recovery within those 20 s by default, and no operator is that fast: after them the command refuses anyway, unless the garbage delay covers the time.
- What remains in practice is a long garbage delay that an administrator lowers, while all remaining nodes are cut off. Closing it would make a lowered delay wait for the old one whenever a node is down. Lowering the delay is the remedy for a full cluster, so that would trade a triple failure for an outage.

So that case stays in the fault model, and the report warns of it.

**Tests.** `RecoveryWithRecentMapTest`.
