# A removed container counted as a lost host

**Found by** a model that read the code, and confirmed in the simulator.

**Symptom.** A cluster of containers on one machine had removed one of them. From the machine's next reboot on, each restart began the garbage delay and the trash's 24 hours again.

**Cause.** A removed node's record keeps its boot id, so that [the last host](last-host-trusts-its-clock.md) distrusts its clock. After a reboot, that id looked like another machine's.

**Fix.** The controller drops the boot id of a removed node if a node that is up has the same one. The last node of a host keeps it.

**Test.** `RemovedContainerIsNoLostHostAfterARebootOfItsMachine`.

**Cost.** None. A container that last ran before a reboot, and is removed after it, cannot be told from a lost host, so data then still expires late.

A related lead, that a last host whose clock goes back delivers no garbage, did not reproduce: `ClockThatGoesBackStopsNoDelivery` passes without a change.
