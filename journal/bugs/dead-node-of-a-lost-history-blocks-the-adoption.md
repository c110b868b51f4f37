# A dead node of a lost history blocked every adoption

Found by a model as tester of the [survey before an adoption](stale-node-adopts-the-map-of-a-fork.md), which caused it.

**Symptom.** A node had joined the history that the operator gave up, and was down. No node adopted the remaining map, so no replica of the emptied witness was rebuilt. `admin remove` answered `not_found`.

**Cause.** Only a removal in the other map excused a member's silence, and that map had no record to remove.

**Fix.** Silent members that the other map lacks are excused if they are fewer than a quorum of the controller. For more, `admin remove` accepts the id of another history during a conflict of maps, and writes a removed record without an address.

| Option | Verdict |
| --- | --- |
| Excuse every member that the other map lacks | To a stale node beside a fork, those are the intact controller's voters |
| Only `admin remove` | No risk, but a step that nothing in `status` asks for, and whose omission costs majorities |
| A timeout | A partition can outlast it |

**Cost.** A stale node can follow a fork if it knows only a minority of the intact controller's voters, and reaches no intact node. It keeps its files. If both histories have issued the ids, only empty nodes at the addresses help.

**Tests.** `DeadNodeOfTheLostHistoryBlocksNoAdoption` and `RemovalOfDeadNodesOfTheLostHistoryPermitsTheAdoption`.
