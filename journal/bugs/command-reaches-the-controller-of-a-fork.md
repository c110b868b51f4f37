# A command reached the controller of a fork

Found by a model that [listed the messages of a conflicting node](fork-removes-intact-replicas.md).

**Symptom.** A command that was sent to an intact node was executed by the fork's controller. In the simulator, `admin events` got the fork's events 0.2 s after the first contact.

**Cause.** A controller probes the nodes that do not report, and a probe redirects all calls to the controller. A conflict resets that only once a second. The reports must follow the probe, since only the controller may have been rolled back.

**Fix.** Each command carries the lineage of the forwarding node. A leader whose map does not continue it answers as no leader, so the node goes on with its search. That also covers the query by which a drained node confirms credentials.
Reports and joins carry none: an emptied witness must be able to join through a node that has the lost map.

A check on the caller's side would need a detected conflict, and the first command can precede that.

**Cost.** Up to 2 KB in a command. A node with the map of an abandoned history forwards no command until it has adopted the other. A fork that runs 0.3.0 ignores the field.

**Test.** `NoCommandThroughAnIntactNodeReachesTheControllerOfTheFork`.

**The error.** A command through a node with the abandoned map then failed without naming the conflict. A node that knows of one now adds it to each `unavailable` of a control request (`FailedCommandThroughANodeWithTheLostMapNamesTheConflict`).
