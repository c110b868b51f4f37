# A node's own load got it replaced

**Found by** a model's review, by reading.

**Symptom.** In the simulator, a node whose syncs were slow only during its own snapshots lost all replicas after 20 s of such time. Their transfers are more of the same load, on the next node.

**Cause.** Only the CPU score excluded a node's own work. Slow syncs and lost probes counted whatever caused them.

**Fix.** While a node writes, sends or receives a snapshot, and for 4 s more, it reports a local fault without naming one. So it hands over its leaderships, and the controller avoids it but adds up no fault time. That ends after 2 minutes without a break in the fault.
Probes that are lost on a link that clients have [congested](../design/congested-links.md) do not count at all.

| Option | Verdict |
| --- | --- |
| Count a fault only after the node has lost its leaderships | The review's remedy. A fault that ends with the leadership already moved nothing (`FaultThatEndsWithEachLeadershipMovesNoReplica`), followers write snapshots too, and an only voter never hands over |
| Excuse only a fault that began during a snapshot | Built, and failed the test: the first slow sync outlasted a short snapshot, and that suspicion never ended |

**Test.** `SyncsThatItsOwnSnapshotsDelayMoveNoReplica`. It was not tried on a real disk.

**Cost.** A failing disk or link of a node that keeps copying snapshots is named and replaced up to 2 minutes later.
