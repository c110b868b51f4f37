# A witness adopted the map of the fork

Found by a model as tester in the first version of the [adoption of another map](../design/adoption-of-another-map.md), which was never released. The disk of one more replica of a forked controller
was replaced, and the empty node joined the fork. `recover-shard 0` from the witness then succeeded with the fork's map, so a credential that the witness's history had revoked worked again.

**Cause.** The rule took each voter of both maps for a part of the other controller's quorum. The witness is such a voter, so it concluded that its own history had ended.

**Fix.** A node with a diverged replica, or with a replica of the controller that has no leader, adopts only the map of a recovered controller. The first condition alone was not enough:
the tester restarted the witness while the fork's voters were down, so that it did not know of its divergence. It was [removed later](second-witness-blocks-repairs.md), since the second covers the controller's witness.

**Test.** `MapAdoptionTest.WitnessKeepsItsMapAfterAnotherReplicaIsReplaced` checks the rule. `FiveVoterWitnessTest` runs the sequence in the simulator.
