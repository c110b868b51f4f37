# `status --wait` returned while a follower was far behind

**Found by** the storage tester, a model. In the documented rolling restart, a create waited 2 to 5 s.

**Cause.** `settled` considered only membership and leaders.

**Fix.** A leader reports the voters that lack entries from an election timeout ago, and a node its replicas that load, recover or are behind in apply.
`settled` requires that there is none, and that the answering node has the controller's version of the map. The test for promotion allows
only two ticks of lag, which one slow sync exceeds, so it was not reused.

**Test.** `tests/simulation/cluster/lagging_voter_test.cc`.

**Cost.** A cluster with a follower whose disk is stalled is not settled.
