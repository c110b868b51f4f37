# What stays in the fault model

A model as reviewer doubted seven rows of the [fault model](../../docs/guarantees.md#fault-model). The test for a row is that two runs give the program the same inputs, and that it must succeed in one of them.
"Refusing would be inconvenient" does not pass it. A case that fails the test is a bug, and belongs in the README's known issues.

| Case | Could a program do better? | Result |
| --- | --- | --- |
| A fork before its first contact with a witness | No. It is a majority that restarts while the others are down | Stays |
| A fork after that contact | Yes. It cannot stop only the fork, but it could stop both sides. We [chose not to](../bugs/fork-damages-intact-nodes.md): one restored VM would stop the cluster. The delivery of garbage does stop on both | Known issue |
| A damaged file, and then a crash | No. It equals damage just after the crash | Stays |
| A damaged file, and then a stop that cannot repair it | Yes, since the node knows. [It could refuse to exit](remaining-losses.md) | Known issue. It had been in both lists |
| A truncated listing for `--mirror` | Yes | [Fixed](../bugs/mirror-removes-more-than-its-plan.md) |
| A recovery of the controller from survivors that missed an early replacement or a lowered garbage delay | Yes. It could always require `--accept-freed-data`, or a lowered delay could wait while a node is down. [Both were rejected](evidence-of-an-early-replacement.md) for their cost, which is a trade-off and no impossibility | Known issue |
| Two recoveries that do not know of each other issue the same ids | Yes. Ids have 64 bits, of which a recovery uses 53, so the chance could be 2,048 times smaller | Known issue |
| A new client's first contact is a revoked node | No. It equals a valid node with the other seeds down. A second opinion would end "one reachable seed is enough" | Stays. The row now says that a stolen key can forge answers, since the test covers only an unmodified node |
| A full copy-on-write disk stores no revocation | No. The disk takes no write, and the command says so | Stays |

Neither of the two recovery cases was fixed. Wider ids would pass 2^53, which `jq` and JavaScript round, and would only lower a chance that needs two disasters. The other would make each recovery of a controller need an option that also disables the exact checks.

## A replica whose state differs is never replaced

This was in neither list. `KnownIssueReplicaWhoseStateDiffersIsReplaced` shows that it still holds: the controller does not read the report at all. A replacement would be safe for a replica that two equal peers have outvoted.
But [the stored mark does not say whether it was](../bugs/periodic-state-comparison.md), and for two replicas that only differ, a replacement would delete a state that may be the right one. It would also have to keep the node with the bad memory from getting the next replica.
That is new machinery in placement, for a fault that `status` and an alert report and that one `admin drain` repairs. It was not built.

## Tests

| Test | Shows |
| --- | --- |
| `KnownIssueSurvivorThatMissedALoweredDelayIsRefused` | The recovery succeeds, and the file is back although its location was delivered |
| `KnownIssueRecoveriesThatAreWholePeriodsApartIssueDifferentIds` | Two recoveries that are 2^19 s apart give their first files one id |
| `NodeWithAFullCopyOnWriteDiskConfirmsItOnlyOnceItHasSpace` | The answer from which `revoke` names a node. It fails if the node reports the version in its memory. `test_revocation.py` covers the command's output for unconfirmed nodes |

Each passed with 30 seeds.
