# A controller that was recovered from a replaced voter never reported

**Found by** the random combinations. Every run of `recover-shard` ended with "node 3 has not learned of the new leader of shard 0".

**Cause.** The map learns a group's leader from that leader's report, the controller's too. A node searches for the controller among the replicas that the map names. The survivor
was none of them, so it did not ask itself. The other nodes got the controller's probes, which hid the cause.

**Wrong guesses.** The first seed had a wrong clock, but the second had none. I then took the survivor for a removed node, whose reports are ignored; a replaced node is not removed.

**Fix.** A search for the controller that has had no answer for a second also probes the local node.

**Test.** `CombinationRegressionTest.ControllerIsRecoveredFromAReplacedVoter`.

**Cost.** One local message in each round of such a search.
